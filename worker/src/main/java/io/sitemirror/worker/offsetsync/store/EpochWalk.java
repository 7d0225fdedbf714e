package io.sitemirror.worker.offsetsync.store;

import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicIdPartition;

/** Reads a log's leader epochs from the newest one backwards, until one has a history ID or the log starts. */
final class EpochWalk implements Cancellable {
    /**
     * The epochs that have records and no ID.
     *
     * @param starts each epoch with its start offset, oldest first
     * @param previousEpoch the epoch before those is at most this one, which is -1 if the first starts at offset 0
     */
    record Result(List<LogPosition> starts, int previousEpoch) {}

    private final List<LogPosition> starts = new ArrayList<>();
    private final LogReader reader;
    private final TopicIdPartition partition;
    private final IntPredicate hasId;
    private final Consumer<Result> onResult;
    private Cancellable lookup;

    /** Lookups are retried until they succeed. The result is empty if {@code leaderEpoch} is not the log's. */
    EpochWalk(
            LogReader reader,
            TopicIdPartition partition,
            int leaderEpoch,
            IntPredicate hasId,
            Consumer<Result> onResult) {
        this.reader = reader;
        this.partition = partition;
        this.hasId = hasId;
        this.onResult = onResult;
        lookup = reader.listOffset(
                partition.topicPartition(),
                LogReader.EARLIEST_TIMESTAMP,
                IsolationLevel.READ_UNCOMMITTED,
                logStartOffset -> lookUpEpochEnd(leaderEpoch, end -> visitEpoch(end, logStartOffset)),
                error -> {});
    }

    @Override
    public void cancel() {
        lookup.cancel();
    }

    private void visitEpoch(LogPosition end, long logStartOffset) {
        int epoch = end.leaderEpoch();
        if (epoch < 0
                || end.offset() <= logStartOffset
                || hasId.test(epoch)
                || starts.size() == OriginHistory.MAX_ENTRY_COUNT) {
            finishWalk(end.offset() > 0 ? epoch : LogReader.UNKNOWN_EPOCH);
        } else if (epoch == 0) {
            starts.add(0, new LogPosition(0, 0));
            finishWalk(LogReader.UNKNOWN_EPOCH);
        } else {
            lookUpEpochEnd(epoch - 1, previousEnd -> {
                long startOffset = Math.max(0, previousEnd.offset());
                if (startOffset < end.offset()) {
                    starts.add(0, new LogPosition(epoch, startOffset));
                }
                visitEpoch(previousEnd, logStartOffset);
            });
        }
    }

    /** The answer for an epoch below all that the log knows can name a later one, on which the walk would not advance. */
    private void lookUpEpochEnd(int epoch, Consumer<LogPosition> onEnd) {
        lookup = reader.findEpochEndByTopicId(
                partition,
                epoch,
                end -> onEnd.accept(new LogPosition(Math.min(epoch, end.leaderEpoch()), end.offset())),
                error -> {});
    }

    private void finishWalk(int previousEpoch) {
        onResult.accept(new Result(List.copyOf(starts), previousEpoch));
    }
}
