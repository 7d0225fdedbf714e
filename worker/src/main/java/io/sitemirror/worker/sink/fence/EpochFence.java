package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.runtime.Cancellable;
import java.util.Map;
import java.util.function.Function;

/** Fences one partition with the session's own primary epoch. */
final class EpochFence implements Cancellable {
    private final FenceScope scope;
    private final MarkerWriter writer;
    private final Function<FencePlan, FenceScan> scanFactory;
    private Cancellable operation;
    private boolean cancelled;

    EpochFence(FenceScope scope, Function<FencePlan, FenceScan> scanFactory) {
        this.scope = scope;
        this.scanFactory = scanFactory;
        writer = scope.session().getPrimaryWriter();
        // This also proves that the leader has created the log. An earlier marker can stall the coordinator.
        operation = scope.findHighWatermark(this::findProducerStates);
    }

    @Override
    public void cancel() {
        cancelled = true;
        operation.cancel();
    }

    private void findProducerStates(long endOffset) {
        operation = scope.findProducerStates(states -> writer.awaitIdentity(
                () -> cancelled,
                scope.boundary().guardTask(() -> startScanIfEpochIsUnused(states, endOffset)),
                scope.onError()));
    }

    private void startScanIfEpochIsUnused(Map<Long, ProducerState> states, long endOffset) {
        ProducerIdentity primary = writer.getIdentity();
        if (ProducerState.isEpochUsed(states, primary)) {
            scope.restartProducerSession("already has producer epoch " + primary.epoch() + " or a later one");
        } else {
            operation =
                    scanFactory.apply(new FencePlan(writer, primary, 0, primary.epoch() - 1, endOffset, states, null));
        }
    }
}
