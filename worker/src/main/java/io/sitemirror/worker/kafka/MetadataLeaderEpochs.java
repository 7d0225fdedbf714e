package io.sitemirror.worker.kafka;

import io.sitemirror.worker.kafka.LeaderEpochs.ElectionPolicy;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/** The leader epochs in an event loop's metadata cache. */
public final class MetadataLeaderEpochs implements LeaderEpochs {
    private static final String UNCLEAN_ELECTION_KEY = TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG;

    private final TopicMetadata metadata;
    private final ConfigCache configs;

    public MetadataLeaderEpochs(KafkaEventLoop eventLoop) {
        metadata = eventLoop.getBrokerClient().getMetadata();
        configs = new ConfigCache(eventLoop, ConfigResource.Type.TOPIC, List.of(UNCLEAN_ELECTION_KEY), () -> {});
    }

    @Override
    public @Nullable ElectionPolicy findElectionPolicy(TopicIdPartition partition) {
        MetadataResponse.PartitionMetadata state =
                metadata.partitionMetadataIfCurrent(partition.topicPartition()).orElse(null);
        if (state == null || state.leaderId.isEmpty()) {
            return null;
        }
        if (state.replicaIds.size() == 1) {
            return ElectionPolicy.SINGLE_REPLICA;
        }
        Map<String, Long> values = configs.getValues(partition.topic(), state.leaderId.get());
        if (values == null) {
            return null;
        }
        return values.getOrDefault(UNCLEAN_ELECTION_KEY, 1L) == 0
                ? ElectionPolicy.CLEAN_ONLY
                : ElectionPolicy.MAY_BE_UNCLEAN;
    }

    @Override
    public int getLeaderEpoch(TopicIdPartition partition) {
        metadata.addTopic(partition.topic());
        return partition.topicId().equals(metadata.topicIds().get(partition.topic()))
                ? metadata.currentLeader(partition.topicPartition()).epoch.orElse(-1)
                : -1;
    }

    @Override
    public void requestUpdate() {
        metadata.requestUpdate(false);
    }

    @Override
    public void addUpdateListener(Runnable listener) {
        metadata.addUpdateListener(listener);
    }

    @Override
    public void removeTopic(String topic) {
        metadata.removeTopic(topic);
    }

    @Override
    public long getRequestNanos() {
        return metadata.getAnsweredRequestNanos();
    }
}
