package io.sitemirror.worker.position.wire;

import io.sitemirror.client.OriginPosition;
import java.util.Objects;
import org.apache.kafka.common.Uuid;

/** Holds a connection's last checkpoint of one position by value, so that an advance stores no reference to a new object. */
class WireCell {
    /** The heap use of a cell and of its table entry, without the metadata. */
    static final int SIZE_BYTES = 68;

    private WireVersion version;
    private Uuid topicId;
    private String metadata;
    private int leaderEpoch;
    private long historyId;
    private long offset;

    WireCell(WireCheckpoint checkpoint) {
        version = checkpoint.version();
        topicId = checkpoint.position().topicId();
        metadata = checkpoint.metadata();
        leaderEpoch = checkpoint.position().leaderEpoch();
        historyId = checkpoint.historyId();
    }

    final WireCheckpoint getCheckpoint(long transactionTimeMs) {
        return new WireCheckpoint(
                version, new OriginPosition(topicId, leaderEpoch, offset), metadata, historyId, transactionTimeMs);
    }

    /** {@code sharedVersion} equals the version of {@code checkpoint}. */
    final void setDetails(WireVersion sharedVersion, WireCheckpoint checkpoint) {
        version = sharedVersion;
        topicId = checkpoint.position().topicId();
        metadata = checkpoint.metadata();
        leaderEpoch = checkpoint.position().leaderEpoch();
        historyId = checkpoint.historyId();
    }

    final int getMetadataLength() {
        return metadata.length();
    }

    final long getOffset() {
        return offset;
    }

    final void setOffset(long newOffset) {
        offset = newOffset;
    }

    final boolean equalsExceptOffset(WireCheckpoint checkpoint) {
        return Objects.equals(version, checkpoint.version())
                && Objects.equals(topicId, checkpoint.position().topicId())
                && metadata.equals(checkpoint.metadata())
                && leaderEpoch == checkpoint.position().leaderEpoch()
                && historyId == checkpoint.historyId();
    }
}
