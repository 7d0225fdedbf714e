package io.sitemirror.gateway.api;

import io.sitemirror.gateway.log.LocalPosition;
import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.transport.Failures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.ApiException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why partitions are not served. Clients retry, so at most one line is written per interval. Thread-safe. */
final class LookupFailures {
    private static final Logger LOG = LoggerFactory.getLogger(LookupFailures.class);
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final AtomicLong NEXT_TIME_NANOS = new AtomicLong(System.nanoTime());

    private LookupFailures() {}

    /** Also refreshes the metadata if the cause can be a leader change. */
    static void reportFailure(SessionContext context, Object subject, Throwable failure) {
        Throwable cause = Failures.unwrap(failure);
        if (cause instanceof ApiException) {
            context.getPartitions().refreshMetadata();
        }
        long nextTimeNanos = NEXT_TIME_NANOS.get();
        long nowNanos = System.nanoTime();
        if (nowNanos - nextTimeNanos >= 0 && NEXT_TIME_NANOS.compareAndSet(nextTimeNanos, nowNanos + INTERVAL_NANOS)) {
            LOG.warn("Cannot serve {} now: {}", subject, cause.toString());
        }
    }

    /** Returns the result of the completed {@code lookup}, or reports its failure and returns null. */
    static <T> @Nullable T getResult(SessionContext context, Object subject, CompletableFuture<T> lookup) {
        try {
            return lookup.join();
        } catch (CompletionException e) {
            reportFailure(context, subject, e);
            return null;
        }
    }

    /**
     * Looks up a client's position. An origin cannot be behind a position of its own history, so waiting for it would pass
     * the records of a history that has no higher incarnation yet.
     */
    static CompletableFuture<LocalPosition> findClientPosition(
            SessionContext context, PartitionLog log, long position) {
        return context.site().lookup().findLocalPosition(log, position).thenApply(local -> {
            if (local.kind() == LocalPosition.Kind.BEYOND && !log.isCopy()) {
                throw new KafkaException("The position " + position + " is beyond the end of its origin " + log
                        + ", which may have been recreated or restored");
            }
            return local;
        });
    }
}
