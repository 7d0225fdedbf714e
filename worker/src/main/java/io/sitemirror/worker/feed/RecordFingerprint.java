package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.proto.FeedRequest;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Identifies an origin record even if a restore from a snapshot has reused its coordinates. */
public record RecordFingerprint(OriginHeader coordinates, long timestamp, int checksum) {
    /** Marks an {@link InferredTombstone}, also in stored offset syncs. */
    private static final int INFERRED_CHECKSUM = 0x494E4644;

    public RecordFingerprint {
        // Copies that version 0.1.0 wrote have -1 for every negative timestamp.
        timestamp = Math.max(timestamp, -1);
    }

    public static RecordFingerprint of(OriginHeader coordinates, LogRecord record) {
        return new RecordFingerprint(
                coordinates, record.timestamp(), computeChecksum(record.key(), record.value(), record.headers()));
    }

    public static RecordFingerprint of(Uuid topicId, OriginRecord record) {
        return new RecordFingerprint(
                new OriginHeader(topicId, record.leaderEpoch(), record.offset()),
                record.timestamp(),
                computeChecksum(record.key(), record.value(), record.headers()));
    }

    public static RecordFingerprint fromProto(Uuid topicId, FeedRequest.LastRecord message) {
        return new RecordFingerprint(
                new OriginHeader(topicId, message.getLeaderEpoch(), message.getOffset()),
                message.getTimestamp(),
                message.getChecksum());
    }

    /**
     * Returns the fingerprint by which a copy that ends with {@code lastRecord} validates {@code position}. Unless that
     * record has the position's leader epoch and a lower offset, the origin may have lost it, and the result {@link
     * #isUnknown}. The start position of a copy without records needs no validation.
     */
    public static @Nullable RecordFingerprint selectForPosition(
            OriginPosition position, @Nullable RecordFingerprint lastRecord) {
        if (lastRecord == null || !lastRecord.coordinates.topicId().equals(position.topicId())) {
            return position.leaderEpoch() == OriginPosition.UNKNOWN_EPOCH ? null : createUnknownBefore(position);
        }
        return (lastRecord.coordinates.leaderEpoch() == position.leaderEpoch()
                        && lastRecord.coordinates.isBefore(position))
                ? lastRecord
                : createUnknownBefore(position);
    }

    /** Returns a fingerprint that {@link #isUnknown}, or null if no offset precedes {@code position}. */
    public static @Nullable RecordFingerprint createUnknownBefore(OriginPosition position) {
        OriginHeader coordinates =
                new OriginHeader(position.topicId(), OriginPosition.UNKNOWN_EPOCH, position.offset() - 1);
        return position.offset() > 0 ? new RecordFingerprint(coordinates, -1, 0) : null;
    }

    /** Returns the fingerprint of a record of which only the coordinates are known. It {@link #isInferred}. */
    public static RecordFingerprint createIncomparable(OriginHeader coordinates) {
        return new RecordFingerprint(coordinates, -1, INFERRED_CHECKSUM);
    }

    /** Returns whether this identifies no record, and asks the origin for an {@link OtherLastRecord}. */
    public boolean isUnknown() {
        return coordinates.leaderEpoch() == OriginPosition.UNKNOWN_EPOCH;
    }

    /** Returns whether this may be an {@link InferredTombstone}, which no other site can compare. */
    public boolean isInferred() {
        return checksum == INFERRED_CHECKSUM;
    }

    FeedRequest.LastRecord toProto() {
        return FeedRequest.LastRecord.newBuilder()
                .setLeaderEpoch(coordinates.leaderEpoch())
                .setOffset(coordinates.offset())
                .setTimestamp(timestamp)
                .setChecksum(checksum)
                .build();
    }

    private static int computeChecksum(@Nullable ByteBuffer key, @Nullable ByteBuffer value, Header[] headers) {
        if (InferredTombstone.matches(value, headers)) {
            return INFERRED_CHECKSUM;
        }
        CRC32C checksum = new CRC32C();
        if (key != null) {
            checksum.update(key.duplicate());
        }
        if (value != null) {
            checksum.update(value.duplicate());
        }
        return (int) checksum.getValue();
    }
}
