package io.sitemirror.worker.sink;

import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.topic.CopyRetention;
import io.sitemirror.worker.topic.RemoteTopic;

/**
 * What the catalog and the configuration say about one copy.
 *
 * @param retentionMs the origin topic's retention time, or {@link Long#MAX_VALUE} if it is unlimited
 * @param retentionBytes its size limit, or {@link Long#MAX_VALUE} if it is unlimited
 * @param tombstoneRetentionMs its {@code delete.retention.ms}, or {@link Long#MAX_VALUE} if it is not compacted
 */
record CopySettings(
        RemoteTopic topic,
        boolean paused,
        StartPosition start,
        long retentionMs,
        long retentionBytes,
        long tombstoneRetentionMs) {
    static CopySettings create(RemoteTopic topic, boolean paused, StartPosition start) {
        return new CopySettings(
                topic,
                paused || topic.aclsMissing(),
                start,
                topic.origin().getRetentionMs(),
                topic.origin().getRetentionBytes(),
                CopyRetention.getTombstoneRetentionMs(topic.origin()));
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
