/**
 * Access to the local Kafka cluster. Only this package and its subpackages use classes of kafka-clients that are not
 * public API; they expose narrow interfaces that a simulation can implement.
 *
 * <p>One metadata service per worker polls two brokers, and replaces one that is later than the other. A slow cluster
 * or a paused worker therefore replaces none. When the controller fences a broker, every event loop closes its
 * connections to it, which ends their requests without a timeout.
 *
 * <p>A worker normally has 48 connections per broker, which {@code ConnectionRange} divides. A connection carries one
 * request per replicated write, so a worker opens up to about 220 while commits queue. It stays within 48 if a
 * connection limit of the broker is below 2,200 or unreadable.
 */
package io.sitemirror.worker.kafka;
