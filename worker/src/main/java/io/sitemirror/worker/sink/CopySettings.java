package io.sitemirror.worker.sink;

import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.topic.RemoteTopic;
import java.util.Map;
import org.apache.kafka.common.config.TopicConfig;

/**
 * What the catalog and the configuration say about one copy.
 *
 * @param retentionMs the origin topic's retention time, or {@link Long#MAX_VALUE} if it is unlimited
 */
record CopySettings(RemoteTopic topic, boolean paused, StartPosition start, long retentionMs) {
    static CopySettings create(RemoteTopic topic, boolean paused, StartPosition start) {
        Map<String, String> configs = topic.origin().configs();
        long retentionMs = parseRetention(configs.getOrDefault(TopicConfig.RETENTION_MS_CONFIG, "-1"));
        boolean deletes = configs.getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE)
                .contains(TopicConfig.CLEANUP_POLICY_DELETE);
        return new CopySettings(topic, paused, start, deletes && retentionMs >= 0 ? retentionMs : Long.MAX_VALUE);
    }

    /** The value comes from another site and stays in the catalog, so an exception would recur at each start. */
    private static long parseRetention(String value) {
        try {
            return Long.parseLong(value.strip());
        } catch (NumberFormatException e) {
            return -1;
        }
    }

    /** Returns whether records of {@code partition} should be requested from the origin. */
    boolean isEnabled(int partition) {
        return topic.exported() && !paused && partition < topic.origin().partitionCount();
    }

    /** A partition that is added to a mirrored topic has no history to skip. */
    StartPosition getStart(int partition) {
        return partition < topic.getInitialPartitionCount() ? start : StartPosition.EARLIEST;
    }

    /** Returns whether records are lost if the first subscription of {@code partition} starts above offset 0. */
    boolean expectsAllOffsets(int partition) {
        return partition >= topic.getInitialPartitionCount()
                || (topic.history().newTopic() && start.equals(StartPosition.EARLIEST));
    }
}
