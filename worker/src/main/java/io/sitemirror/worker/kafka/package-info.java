/**
 * Access to the local Kafka cluster. Only this package and its subpackages use classes of kafka-clients that are not
 * public API; they expose narrow interfaces that a simulation can implement.
 *
 * <p>One metadata service per worker polls two brokers, and replaces one that is later than the other. A slow cluster
 * or a paused worker therefore replaces none. When the controller fences a broker, every event loop closes its
 * connections to it, which ends their requests without a timeout.
 *
 * <p>A worker normally has 48 connections per broker, which {@code ConnectionRange} divides. A connection carries one
 * request per replicated write, so a worker opens up to 480 while commits queue, or as many as its
 * {@code DescriptorBudget} has for each broker. It stays within 48 if a connection limit of the broker is below 4,800 or
 * unreadable.
 */
package io.sitemirror.worker.kafka;
