package io.sitemirror.worker.source;

import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.topic.OriginTopic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicIdPartition;

/** Looks up the last stable offsets of partitions that flow to one target. */
final class EndOffsetLookup {
    private static final Duration TIMEOUT = Duration.ofMillis(1_500);

    private final List<Cancellable> operations = new ArrayList<>();
    private final List<Long> endOffsets;
    private final Consumer<List<Long>> onResult;
    private int pendingCount;

    private EndOffsetLookup(int partitionCount, Consumer<List<Long>> onResult) {
        endOffsets = new ArrayList<>(Collections.nCopies(partitionCount, -1L));
        this.onResult = onResult;
    }

    /** Passes one offset per partition to {@code onResult}: -1 if it does not flow there, or if its lookup timed out. */
    static void start(
            SourceContext context,
            String targetSite,
            List<TopicIdPartition> partitions,
            Consumer<List<Long>> onResult) {
        EndOffsetLookup lookup = new EndOffsetLookup(partitions.size(), onResult);
        for (int index = 0; index < partitions.size(); index++) {
            if (isExported(context, targetSite, partitions.get(index))) {
                lookup.listOffset(context.reader(), partitions.get(index), index);
            }
        }
        lookup.operations.add(context.scheduler().schedule(TIMEOUT, lookup::finishLookup));
    }

    static boolean isExported(SourceContext context, String targetSite, TopicIdPartition partition) {
        OriginTopic topic = context.catalog().get().exportedTopics().get(partition.topic());
        return topic != null
                && topic.topicId().equals(partition.topicId())
                && partition.partition() >= 0
                && partition.partition() < topic.partitionCount()
                && context.config().get().hasFlow(context.site(), targetSite, partition.topic());
    }

    private void listOffset(LogReader reader, TopicIdPartition partition, int index) {
        pendingCount++;
        operations.add(reader.listOffsetByTopicId(
                partition,
                LogReader.LATEST_TIMESTAMP,
                IsolationLevel.READ_COMMITTED,
                offset -> {
                    endOffsets.set(index, offset);
                    if (--pendingCount == 0) {
                        finishLookup();
                    }
                },
                error -> {}));
    }

    private void finishLookup() {
        operations.forEach(Cancellable::cancel);
        onResult.accept(endOffsets);
    }
}
