package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.proto.FeedRequest;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Identifies an origin record even if a restore from a snapshot has reused its coordinates. */
public record RecordFingerprint(OriginHeader coordinates, long timestamp, int checksum) {
    public RecordFingerprint {
        // A copy stores every negative timestamp as -1.
        timestamp = Math.max(timestamp, -1);
    }

    public static RecordFingerprint of(OriginHeader coordinates, LogRecord record) {
        return new RecordFingerprint(coordinates, record.timestamp(), computeChecksum(record.key(), record.value()));
    }

    public static RecordFingerprint of(Uuid topicId, OriginRecord record) {
        return new RecordFingerprint(
                new OriginHeader(topicId, record.leaderEpoch(), record.offset()),
                record.timestamp(),
                computeChecksum(record.key(), record.value()));
    }

    public static RecordFingerprint fromProto(Uuid topicId, FeedRequest.LastRecord message) {
        return new RecordFingerprint(
                new OriginHeader(topicId, message.getLeaderEpoch(), message.getOffset()),
                message.getTimestamp(),
                message.getChecksum());
    }

    /** Returns whether the record has the leader epoch of {@code position} and a lower offset, and so its history. */
    public boolean isInHistoryOf(OriginPosition position) {
        return coordinates.leaderEpoch() == position.leaderEpoch() && coordinates.isBefore(position);
    }

    FeedRequest.LastRecord toProto() {
        return FeedRequest.LastRecord.newBuilder()
                .setLeaderEpoch(coordinates.leaderEpoch())
                .setOffset(coordinates.offset())
                .setTimestamp(timestamp)
                .setChecksum(checksum)
                .build();
    }

    private static int computeChecksum(@Nullable ByteBuffer key, @Nullable ByteBuffer value) {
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
