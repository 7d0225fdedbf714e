package io.sitemirror.worker.feed;

import io.sitemirror.worker.proto.FeedEvent;
import org.apache.kafka.common.Uuid;

/**
 * The origin's last committed record before a subscribed position, if that is at another offset than the target's.
 * Only the copy shows whether compaction or a restore from a snapshot is the cause.
 *
 * @param firstUnverifiedOffset the origin has nothing below this offset that the target can lack
 */
public record OtherLastRecord(RecordFingerprint fingerprint, boolean tombstone, long firstUnverifiedOffset) {
    static OtherLastRecord fromProto(Uuid topicId, FeedEvent.OtherLastRecord message) {
        return new OtherLastRecord(
                RecordFingerprint.fromProto(topicId, message.getRecord()),
                message.getTombstone(),
                message.getFirstUnverifiedOffset());
    }

    public long getOffset() {
        return fingerprint.coordinates().offset();
    }

    public FeedEvent.OtherLastRecord toProto() {
        return FeedEvent.OtherLastRecord.newBuilder()
                .setRecord(fingerprint.toProto())
                .setTombstone(tombstone)
                .setFirstUnverifiedOffset(firstUnverifiedOffset)
                .build();
    }
}
