package io.sitemirror.gateway.api;

import io.sitemirror.gateway.log.LocalPosition;
import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.transport.Failures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.ApiException;
import org.jspecify.annotations.Nullable;

/** Reports why partitions are not served. Thread-safe. */
final class LookupFailures {
    /** A client's position is beyond the end of its origin. */
    static final class BeyondOriginException extends KafkaException {
        private static final long serialVersionUID = 1;

        final long endOffset;

        BeyondOriginException(PartitionLog log, long position, long endOffset) {
            super("The position " + position + " is beyond the end of its origin " + log
                    + ", which may have been recreated or restored");
            this.endOffset = endOffset;
        }
    }

    private LookupFailures() {}

    /** Also refreshes the metadata if the cause can be a leader change. */
    static void reportFailure(SessionContext context, Object subject, Throwable failure) {
        Throwable cause = Failures.unwrap(failure);
        if (cause instanceof ApiException) {
            context.getPartitions().refreshMetadata();
        }
        context.monitor()
                .reportLookupFailure(
                        subject instanceof PartitionLog log
                                ? log.getPartition().topicPartition().toString()
                                : subject.toString(),
                        cause);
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

    /** Returns the cause for which the completed {@code lookup} has failed, or null. */
    static @Nullable Throwable findFailure(CompletableFuture<?> lookup) {
        Throwable failure = lookup.handle((result, cause) -> cause).join();
        return failure == null ? null : Failures.unwrap(failure);
    }

    /**
     * Looks up a client's position. An origin cannot be behind a position of its own history, so waiting for it would pass
     * the records of a history that has no higher incarnation yet.
     */
    static CompletableFuture<LocalPosition> findClientPosition(
            SessionContext context, PartitionLog log, long position) {
        return context.site().lookup().findLocalPosition(log, position).thenApply(local -> {
            if (local.kind() == LocalPosition.Kind.BEYOND && !log.isCopy()) {
                throw new BeyondOriginException(log, position, local.offset());
            }
            return local;
        });
    }
}
