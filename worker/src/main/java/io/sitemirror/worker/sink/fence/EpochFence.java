package io.sitemirror.worker.sink.fence;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.runtime.Cancellable;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Fences one partition with the session's own primary epoch. */
final class EpochFence implements Cancellable {
    private final FenceScope scope;
    private final MarkerWriter writer;
    private final Function<FencePlan, FenceScan> scanFactory;
    private final @Nullable Runnable onMarked;
    private Cancellable operation;
    private boolean cancelled;

    /** {@code onMarked} runs instead of a scan if the epoch is used, and this session's earlier marker can be the cause. */
    EpochFence(FenceScope scope, Function<FencePlan, FenceScan> scanFactory, @Nullable Runnable onMarked) {
        this.onMarked = onMarked;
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
        TopicPartition partition = scope.appender().getPartition().topicPartition();
        Set<TopicPartition> markedPartitions = scope.session().getMarkedPartitions();
        if (!ProducerState.isEpochUsed(states, primary)) {
            markedPartitions.add(partition);
            operation =
                    scanFactory.apply(new FencePlan(writer, primary, 0, primary.epoch() - 1, endOffset, states, null));
        } else if (onMarked != null
                && markedPartitions.contains(partition)
                && requireNonNull(states.get(primary.producerId())).epoch() == primary.epoch()
                && !writer.isExhausted()) {
            onMarked.run();
        } else {
            scope.restartProducerSession("already has producer epoch " + primary.epoch() + " or a later one");
        }
    }
}
