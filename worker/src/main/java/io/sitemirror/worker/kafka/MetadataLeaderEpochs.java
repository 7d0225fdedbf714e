package io.sitemirror.worker.kafka;

import org.apache.kafka.common.TopicIdPartition;

/** The leader epochs in an event loop's metadata cache. */
public record MetadataLeaderEpochs(TopicMetadata metadata) implements LeaderEpochs {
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
