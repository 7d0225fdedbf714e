package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.offsetsync.DeletedEpochEnd;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.offsetsync.SyncRecorder.DeletedRecord;
import io.sitemirror.worker.runtime.Cancellable;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.jspecify.annotations.Nullable;

/** Fences or claims one partition, and then opens its offset syncs, which give the resume position. */
public final class PartitionTakeover implements Cancellable {
    private static final Duration ADOPTED_END_POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration METADATA_POLL_INTERVAL = Duration.ofMillis(20);

    /** Receives the two steps' results. */
    public interface Listener {
        /** Producer states showed that the copy had lost stored records before this takeover's first marker. */
        void onTruncationStored(DeletedEpochEnd loss);

        void onFenced(FenceScan.Result fence);

        /** Passes the last of {@code records}, or null, to {@code onResult}. Returns null instead if the origin cannot be asked. */
        @Nullable
        Cancellable findLastRecord(UnstoredRecords records, Consumer<@Nullable RecordFingerprint> onResult);

        void onRecovered(FenceScope scope, FenceScan.Result fence, long startNanos, PartitionRecorder recorder);
    }

    private final FenceScope scope;
    private final Listener listener;
    private final long startNanos;
    private final long misplacedOffset;
    private final long adoptedEndOffset;
    private Cancellable operation = () -> {};
    private Cancellable timer = () -> {};
    private @Nullable ProducerIdentity primary;
    private boolean started;
    private boolean epochFenced;
    private boolean claims;
    private boolean claimsAsStalled;
    private boolean predecessorUnfenced;
    private int fenceLeaderEpoch;

    /** The states before this takeover's first marker in {@link #statesLeaderEpoch}. Each marker changes them. */
    private Map<Long, ProducerState> initialStates = Map.of();

    private int statesLeaderEpoch = Integer.MIN_VALUE;
    private boolean scanned;
    private boolean recovered;

    public PartitionTakeover(FenceScope scope, long misplacedOffset, long adoptedEndOffset, Listener listener) {
        this.scope = scope;
        this.listener = listener;
        startNanos = scope.context().scheduler.getNanoTime();
        fenceLeaderEpoch = scope.appender().getLeaderEpoch();
        this.misplacedOffset = misplacedOffset;
        this.adoptedEndOffset = adoptedEndOffset;
        scope.session()
                .getObsoleteTakeovers()
                .remove(scope.appender().getPartition().topicPartition());
        if (adoptedEndOffset > 0) {
            checkAdoptedEnd();
        } else {
            storeTruncation();
        }
    }

    /** Returns whether the partition has the marker of the session's own epoch. */
    public boolean isFenced() {
        return scanned && !claims;
    }

    /** Returns whether a producer's last entry before this takeover is later than {@code timestampMs}. */
    public boolean hasEntryAfter(long timestampMs) {
        return initialStates.values().stream().anyMatch(state -> state.lastTimestamp() > timestampMs);
    }

    /** Returns whether another takeover must replace this one. */
    public boolean isObsolete() {
        if (scope.session()
                .getObsoleteTakeovers()
                .contains(scope.appender().getPartition().topicPartition())) {
            return true;
        }
        if ((!started || (scanned && !recovered))
                && fenceLeaderEpoch >= 0
                && scope.appender().getLeaderEpoch() > fenceLeaderEpoch) {
            // The new leader may lack the marker that the recovery reads up to.
            return true;
        }
        if (scope.session().isPrimaryStalled()) {
            return started && !scanned && !claimsAsStalled && needsClaim();
        }
        // Only markers of the primary ID end a producer ID whose epochs are exhausted.
        MarkerWriter writer = scope.session().getPrimaryWriter();
        return claims
                && (writer.isExhausted()
                        || (primary != null
                                && writer.hasIdentity()
                                && (!writer.hasProducerId(primary.producerId())
                                        || primary.epoch() >= MarkerWriter.FIRST_RESERVED_EPOCH)));
    }

    @Override
    public void cancel() {
        operation.cancel();
        timer.cancel();
    }

    /**
     * Copying continues after the adopted records, so it would leave a gap. A marker would hide that from a successor.
     */
    private void checkAdoptedEnd() {
        operation = scope.findHighWatermark(endOffset -> {
            if (endOffset >= adoptedEndOffset) {
                storeTruncation();
            } else {
                scope.onError()
                        .accept(new OffsetOutOfRangeException("The copy has lost its adopted offsets %d to %d."
                                .formatted(endOffset, adoptedEndOffset - 1)));
                operation = scope.boundary().schedule(ADOPTED_END_POLL_INTERVAL, this::checkAdoptedEnd);
            }
        });
    }

    private void storeTruncation() {
        if (scope.appender().getLeaderEpoch() < 0) {
            KafkaException error = scope.appender().findWriteError();
            if (error != null) {
                scope.onError().accept(error);
            }
            timer = scope.boundary().schedule(METADATA_POLL_INTERVAL, this::storeTruncation);
            return;
        }
        fenceLeaderEpoch = scope.appender().getLeaderEpoch();
        Cancellable check = scope.context()
                .syncs
                .storeTruncation(
                        scope.appender().getPartition(),
                        scope.appender().getLeaderEpoch(),
                        loss -> scope.boundary().runTask(() -> {
                            if (loss != null) {
                                listener.onTruncationStored(loss);
                            }
                            startTakeover();
                        }));
        operation = started ? operation : check;
    }

    private void startTakeover() {
        started = true;
        if (needsClaim() || scope.session().prefersClaims()) {
            startClaim();
        } else {
            startEpochFence();
            timer = scope.boundary().scheduleRepeatedly(PartitionClaim.COORDINATOR_TIMEOUT, () -> {
                if (scope.session().getPrimaryWriter().hasIdentity()) {
                    timer.cancel();
                } else if (scope.appender().findWriteError() == null) {
                    startClaim();
                }
            });
        }
    }

    private void startClaim() {
        cancel();
        claims = true;
        claimsAsStalled = scope.session().isPrimaryStalled();
        operation = new PartitionClaim(scope, this::startScan, this::startEpochFence);
    }

    private void startEpochFence() {
        cancel();
        claims = false;
        claimsAsStalled = false;
        operation = new EpochFence(scope, this::startScan, predecessorUnfenced ? null : this::startClaim);
    }

    private FenceScan startScan(FencePlan plan) {
        primary = plan.primary();
        if (statesLeaderEpoch != scope.appender().getLeaderEpoch()) {
            statesLeaderEpoch = scope.appender().getLeaderEpoch();
            initialStates = plan.producerStates();
        }
        return new FenceScan(scope, plan, misplacedOffset, adoptedEndOffset, predecessorUnfenced, this::onScanned);
    }

    /** A predecessor that may have another producer ID needs both markers: it stops only at that of a claim. */
    private void onScanned(FenceScan.Result fence) {
        predecessorUnfenced =
                !fence.predecessors().fenced() && fence.plan().primary().epoch() < MarkerWriter.FIRST_RESERVED_EPOCH;
        epochFenced |= !claims;
        if (predecessorUnfenced && !claims) {
            startClaim();
        } else if (predecessorUnfenced && !epochFenced && !claimsAsStalled) {
            startEpochFence();
        } else {
            openSyncs(fence);
        }
    }

    private boolean needsClaim() {
        return scope.session().isPrimaryStalled() && scope.appender().findWriteError() == null;
    }

    private void openSyncs(FenceScan.Result fence) {
        scanned = true;
        // A claim still has its timer.
        operation.cancel();
        listener.onFenced(fence);
        fenceLeaderEpoch = Math.max(fenceLeaderEpoch, fence.end().leaderEpoch());
        findUnstoredRecords(fence);
    }

    private void findUnstoredRecords(FenceScan.Result fence) {
        if (scope.isForeignRecordUnstored(fence.tail().getForeignOffset())) {
            operation = scope.boundary().schedule(FenceScope.INCIDENT_POLL_INTERVAL, () -> findUnstoredRecords(fence));
            return;
        }
        UnstoredRecords unstored = fence.unstoredRecords();
        Cancellable probe = unstored == null
                ? null
                : listener.findLastRecord(unstored, record -> {
                    if (record == null) {
                        openRecorder(fence, null);
                    } else {
                        openRecorder(
                                fence.withDeletedRecord(record),
                                new DeletedRecord(unstored.endOffset() - 1, record.coordinates()));
                    }
                });
        if (probe == null) {
            openRecorder(fence, null);
        } else {
            operation = probe;
        }
    }

    private void openRecorder(FenceScan.Result fence, @Nullable DeletedRecord deletedRecord) {
        LogPosition end = fence.end();
        operation = scope.context()
                .syncs
                .open(
                        scope.appender().getPartition(),
                        end.offset() - 1,
                        end.leaderEpoch(),
                        fence.tail().getCopiedEndOffset(),
                        deletedRecord,
                        initialStates,
                        scope.boundary().guardCallback(recorder -> {
                            recovered = true;
                            listener.onRecovered(scope, fence, startNanos, recorder);
                        }));
    }
}
