/**
 * Access to the local Kafka cluster. Only this package and its subpackages use classes of kafka-clients that are not
 * public API; they expose narrow interfaces that a simulation can implement.
 */
package io.sitemirror.worker.kafka;
