package io.sitemirror.worker.topic;

import io.sitemirror.client.OriginPartition;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/** Compares adopted records with their origin by digests. Thread-safe and non-blocking. */
@FunctionalInterface
public interface PrefixAuditor {
    /**
     * Completes with nothing if {@code prefix} has all that the origin retains below its progress, and otherwise with why
     * that is not known. Failures are retried until the result is cancelled.
     */
    CompletableFuture<Optional<String>> findDoubt(OriginPartition origin, TopicPartition copy, AdoptedPrefix prefix);
}
