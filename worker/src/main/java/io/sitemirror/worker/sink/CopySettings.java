package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.MigrationConfig.AdoptionChoice;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.sink.divergence.AdoptionProbe;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.CopyRetention;
import io.sitemirror.worker.topic.RemoteTopic;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog and the configuration say about one copy.
 *
 * @param configured whether the configuration copies the topic to this site, even if its origin has deleted it
 * @param retentionMs the origin topic's retention time, or {@link Long#MAX_VALUE} if it is unlimited
 * @param retentionBytes its size limit, or {@link Long#MAX_VALUE} if it is unlimited
 * @param tombstoneRetentionMs its {@code delete.retention.ms}, or {@link Long#MAX_VALUE} if it was never compacted
 */
record CopySettings(
        RemoteTopic topic,
        boolean configured,
        boolean paused,
        StartPosition start,
        AdoptionChoice adoptionChoice,
        long retentionMs,
        long retentionBytes,
        long tombstoneRetentionMs) {
    static CopySettings create(
            RemoteTopic topic, boolean configured, boolean paused, StartPosition start, AdoptionChoice adoptionChoice) {
        return new CopySettings(
                topic,
                configured,
                paused || topic.aclsMissing(),
                start,
                adoptionChoice,
                topic.origin().getRetentionMs(),
                topic.origin().getRetentionBytes(),
                CopyRetention.getTombstoneRetentionMs(topic));
    }

    /** Returns whether records of {@code partition} should be requested from the origin. */
    boolean isEnabled(int partition) {
        return topic.exported() && !paused && partition < topic.origin().partitionCount();
    }

    /** Returns whether records may be requested from peers, which also hold deleted topics. */
    boolean isEnabledForPeers() {
        return configured && !paused;
    }

    /**
     * Returns the adopted prefix that ends at {@code position}, unless that end is known to belong to the origin's topic. A copy gets
     * a history ID only from a subscription, which follows the {@link AdoptionProbe}.
     */
    @Nullable
    AdoptedPrefix findUnconfirmedPrefix(int partition, @Nullable OriginPosition position, PartitionRecorder recorder) {
        AdoptedPrefix prefix = topic.adoptedPrefixes().get(partition);
        return prefix != null
                        && prefix.originEnd().equals(position)
                        && (prefix.maxTimestamp() >= 0 || adoptionChoice != AdoptionChoice.RESUME)
                        && recorder.getHistoryId() == HistoryEntry.NO_ID
                ? prefix
                : null;
    }

    AdoptionProbe.Settings getAdoptionSettings() {
        return new AdoptionProbe.Settings(start.equals(StartPosition.EARLIEST), adoptionChoice);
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
