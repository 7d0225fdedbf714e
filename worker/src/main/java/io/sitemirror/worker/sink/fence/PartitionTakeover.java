package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.runtime.Cancellable;
import java.util.function.Function;

/** Fences or claims one partition, and then opens its offset syncs, which give the resume position. */
public final class PartitionTakeover implements Cancellable {
    /** Receives the two steps' results. */
    public interface Listener {
        void onFenced(FenceScan.Result fence);

        void onRecovered(FenceScope scope, FenceScan.Result fence, long startNanos, PartitionRecorder recorder);
    }

    private final FenceScope scope;
    private final Listener listener;
    private final long startNanos;
    private final boolean claims;
    private Cancellable operation;
    private int fenceLeaderEpoch;
    private boolean scanned;
    private boolean recovered;

    public PartitionTakeover(FenceScope scope, long misplacedOffset, long adoptedEndOffset, Listener listener) {
        this.scope = scope;
        this.listener = listener;
        startNanos = scope.context().scheduler().getNanoTime();
        fenceLeaderEpoch = scope.appender().getLeaderEpoch();
        claims = needsClaim();
        Function<FencePlan, FenceScan> scanFactory =
                plan -> new FenceScan(scope, plan, misplacedOffset, adoptedEndOffset, this::openSyncs);
        operation = claims ? new PartitionClaim(scope, scanFactory) : new EpochFence(scope, scanFactory);
    }

    /** Returns whether the partition has the marker of the session's own epoch. */
    public boolean isFenced() {
        return scanned && !claims;
    }

    /** Returns whether another takeover must replace this one. */
    public boolean isObsolete() {
        if (scanned && !recovered && scope.appender().getLeaderEpoch() > fenceLeaderEpoch) {
            // The new leader may lack the marker that the recovery reads up to.
            return true;
        }
        return claims ? !scope.session().isPrimaryStalled() : !scanned && needsClaim();
    }

    @Override
    public void cancel() {
        operation.cancel();
    }

    private boolean needsClaim() {
        return scope.session().isPrimaryStalled() && scope.appender().findWriteError() == null;
    }

    private void openSyncs(FenceScan.Result fence) {
        scanned = true;
        // A claim still has its timer.
        operation.cancel();
        listener.onFenced(fence);
        LogPosition end = fence.end();
        fenceLeaderEpoch = Math.max(fenceLeaderEpoch, end.leaderEpoch());
        operation = scope.context()
                .syncs()
                .open(
                        scope.appender().getPartition(),
                        end.offset() - 1,
                        end.leaderEpoch(),
                        fence.tail().getCopiedEndOffset(),
                        recorder -> {
                            recovered = true;
                            listener.onRecovered(scope, fence, startNanos, recorder);
                        });
    }
}
