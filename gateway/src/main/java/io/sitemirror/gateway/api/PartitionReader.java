package io.sitemirror.gateway.api;

import io.sitemirror.gateway.api.LookupFailures.BeyondOriginException;
import io.sitemirror.gateway.log.FetchCursor;
import io.sitemirror.gateway.log.LocalPosition;
import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.transport.Failures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One client connection's progress in one log: first the lookup of the client's position, then its cursor. */
final class PartitionReader {
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final SessionContext context;
    private final PartitionLog log;
    private final long initialPosition;
    private final CompletableFuture<LocalPosition> lookup;
    private @Nullable FetchCursor cursor;
    private boolean failed;
    private boolean followsFailure;
    private long retryTimeNanos;

    /** The origin's end when the position was found beyond it. The consumer has received no record from there on. */
    private volatile long maxLocalOffset;

    /** {@code previous} is the connection's last reader of the partition. */
    PartitionReader(SessionContext context, PartitionLog log, long position, @Nullable PartitionReader previous) {
        followsFailure = previous != null && previous.failed;
        this.context = context;
        this.log = log;
        initialPosition = position;
        maxLocalOffset = previous != null && previous.initialPosition == position && previous.hasEpochOf(log)
                ? previous.maxLocalOffset
                : Long.MAX_VALUE;
        lookup = LookupFailures.findClientPosition(context, log, position).whenComplete((local, failure) -> {
            if (failure != null && Failures.unwrap(failure) instanceof BeyondOriginException beyond) {
                maxLocalOffset = Math.min(maxLocalOffset, beyond.endOffset);
            }
        });
    }

    PartitionLog getLog() {
        return log;
    }

    CompletableFuture<?> getLookup() {
        return lookup;
    }

    /** A cursor implies the answer, which spares each idle partition of a fetch a cache miss. */
    boolean isLookupDone() {
        return cursor != null || lookup.isDone();
    }

    /** Returns whether a fetch at {@code position} of {@code currentLog} continues where this reader is. */
    boolean isAt(PartitionLog currentLog, long position) {
        return log == currentLog && position == (cursor == null ? initialPosition : cursor.getPosition());
    }

    /** A reader is kept during its lookup and for a while after a failure, which bounds the lookups that a client causes. */
    boolean needsSuccessor(PartitionLog currentLog, long position) {
        return isLookupDone() && (failed ? System.nanoTime() - retryTimeNanos >= 0 : !isAt(currentLog, position));
    }

    /** Returns whether the previous reader has failed, and no fetch has succeeded since. */
    boolean followsFailure() {
        return followsFailure;
    }

    /** Returns whether the records at the position were deleted, or those before it were replaced. */
    boolean isOutOfRange() {
        return cursor == null
                && lookup.isDone()
                && !lookup.isCompletedExceptionally()
                && (lookup.join().kind() == LocalPosition.Kind.DELETED || passesReplacedRecords());
    }

    /** Returns null until the lookup has found a position in or beyond the log, and after a failure. */
    @Nullable
    FetchCursor findCursor() {
        if (cursor == null && !failed && lookup.isDone() && !isOutOfRange()) {
            LocalPosition local = LookupFailures.getResult(context, log, lookup);
            if (local == null) {
                markFailed();
            } else {
                cursor = new FetchCursor(log, initialPosition, local);
            }
        }
        return failed ? null : cursor;
    }

    void markFailed() {
        failed = true;
        retryTimeNanos = System.nanoTime() + RETRY_DELAY_NANOS;
    }

    void markDelivered() {
        followsFailure = false;
    }

    /** An origin only grows within a leader epoch, so one that was behind the position was restored, and has written it again. */
    private boolean passesReplacedRecords() {
        return lookup.join().offset() > maxLocalOffset;
    }

    private boolean hasEpochOf(PartitionLog other) {
        return log.getPartition().equals(other.getPartition()) && log.getLeaderEpoch() == other.getLeaderEpoch();
    }
}
