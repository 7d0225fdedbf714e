package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.junit.jupiter.api.Test;

class MaxLeaderEpochsTest {
    private final MaxLeaderEpochs maxEpochs = new MaxLeaderEpochs();
    private final List<String> decreases = new ArrayList<>();

    @Test
    void reportsADecreaseAfterTheTopicWasAbsent() {
        recordEpochs(1, 2, 7);
        recordEpochs(0);
        recordEpochs(1, 3, 5, 0);

        assertThat(decreases).containsExactly("orders-1 below 7");
    }

    @Test
    void ignoresUnknownEpochsAndRecreatedTopics() {
        recordEpochs(1, 2, 7);
        recordEpochs(1, -1, 7);
        recordEpochs(2, 0, 0);

        assertThat(decreases).isEmpty();
    }

    private void recordEpochs(long topicId, int... epochs) {
        MetadataResponseTopic topic =
                new MetadataResponseTopic().setName("orders").setTopicId(new Uuid(0, topicId));
        for (int index = 0; index < epochs.length; index++) {
            topic.partitions()
                    .add(new MetadataResponsePartition()
                            .setPartitionIndex(index)
                            .setLeaderEpoch(epochs[index]));
        }
        maxEpochs.recordTopic(
                topic, (partition, epoch) -> decreases.add(partition.topicPartition() + " below " + epoch));
    }
}
