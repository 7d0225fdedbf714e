package io.sitemirror.worker.position.model;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;

/** One site's latest position of a group in one partition, with the application's commit metadata. */
public record Checkpoint(CheckpointVersion version, OriginPosition position, String metadata) {
    /** Kafka's default for {@code offset.metadata.max.bytes}, which brokers compare with the length in characters. */
    public static final int MAX_METADATA_LENGTH = 4096;

    public Checkpoint withOffset(long offset) {
        return new Checkpoint(
                version, new OriginPosition(position.topicId(), position.leaderEpoch(), offset), metadata);
    }

    public Checkpoint withVersion(CheckpointVersion newVersion) {
        return new Checkpoint(newVersion, position, metadata);
    }

    public Checkpoint toRetired() {
        return withVersion(version.toRetired());
    }

    /** Returns whether this position has reached that of {@code other} in one history of the origin. */
    public boolean isAtOrAfter(Checkpoint other) {
        return position.topicId().equals(other.position.topicId())
                && position.leaderEpoch() >= other.position.leaderEpoch()
                && position.offset() >= other.position.offset();
    }

    public ConvertedCommit toConvertedCommit() {
        return new ConvertedCommit(
                position, version.details().exact(), version.details().gaps());
    }

    public String getSite() {
        return version.site();
    }
}
