package io.sitemirror.worker.position.model;

import io.sitemirror.client.OriginPosition;
import java.util.Objects;
import org.apache.kafka.common.Uuid;

/**
 * Holds a checkpoint by value. An advance then stores no reference to a new object in an old one, which the garbage
 * collector would have to track and copy; see journal/position-speed.md.
 */
public class CheckpointCell {
    private Generation generation;
    private Uuid topicId;
    private String metadata;
    private int leaderEpoch;
    private long offset;

    public CheckpointCell(Checkpoint checkpoint) {
        generation = checkpoint.generation();
        topicId = checkpoint.position().topicId();
        metadata = checkpoint.metadata();
        setCheckpoint(checkpoint);
    }

    public final Checkpoint getCheckpoint() {
        return new Checkpoint(generation, new OriginPosition(topicId, leaderEpoch, offset), metadata);
    }

    public final void setCheckpoint(Checkpoint checkpoint) {
        if (!equalsExceptOffset(checkpoint)) {
            generation = checkpoint.generation();
            topicId = checkpoint.position().topicId();
            metadata = checkpoint.metadata();
            leaderEpoch = checkpoint.position().leaderEpoch();
        }
        offset = checkpoint.position().offset();
    }

    public final Generation getGeneration() {
        return generation;
    }

    public final long getOffset() {
        return offset;
    }

    public final void setOffset(long newOffset) {
        offset = newOffset;
    }

    public final boolean equalsExceptOffset(Checkpoint checkpoint) {
        return Objects.equals(generation, checkpoint.generation())
                && Objects.equals(topicId, checkpoint.position().topicId())
                && metadata.equals(checkpoint.metadata())
                && leaderEpoch == checkpoint.position().leaderEpoch();
    }
}
