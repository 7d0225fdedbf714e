package io.sitemirror.worker.position.model;

import io.sitemirror.client.OriginPosition;
import java.util.Objects;
import org.apache.kafka.common.Uuid;

/**
 * Holds a checkpoint by value. An advance then stores no reference to a new object in an old one, which the garbage
 * collector would have to track and copy; see journal/position-speed.md.
 */
public class CheckpointCell {
    private CheckpointVersion version;
    private Uuid topicId;
    private String metadata;
    private int leaderEpoch;
    private long offset;

    public CheckpointCell(Checkpoint checkpoint) {
        version = checkpoint.version();
        topicId = checkpoint.position().topicId();
        metadata = checkpoint.metadata();
        setCheckpoint(checkpoint);
    }

    public final Checkpoint getCheckpoint() {
        return new Checkpoint(version, new OriginPosition(topicId, leaderEpoch, offset), metadata);
    }

    public final void setCheckpoint(Checkpoint checkpoint) {
        if (!equalsExceptOffset(checkpoint)) {
            version = checkpoint.version();
            topicId = checkpoint.position().topicId();
            metadata = checkpoint.metadata();
            leaderEpoch = checkpoint.position().leaderEpoch();
        }
        offset = checkpoint.position().offset();
    }

    public final CheckpointVersion getVersion() {
        return version;
    }

    public final long getOffset() {
        return offset;
    }

    public final void setOffset(long newOffset) {
        offset = newOffset;
    }

    public final boolean equalsExceptOffset(Checkpoint checkpoint) {
        return Objects.equals(version, checkpoint.version())
                && Objects.equals(topicId, checkpoint.position().topicId())
                && metadata.equals(checkpoint.metadata())
                && leaderEpoch == checkpoint.position().leaderEpoch();
    }
}
