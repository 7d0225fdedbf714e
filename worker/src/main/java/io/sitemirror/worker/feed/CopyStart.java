package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.proto.FeedEvent;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What lies between a target's position and the first block of a peer's stream.
 *
 * @param restart where another topic or history starts, or null if the stream continues the target's
 * @param lossEnd the end of the offsets that follow, which neither the origin nor the peer can send; or null
 * @param lastRecords the last record of each segment that the target may lack, in answer to an audit
 * @param hasAllTombstones whether the stream ends rather than skip an offset that may have had a tombstone which the target needs
 */
public record CopyStart(
        @Nullable OriginPosition restart,
        @Nullable OriginPosition lossEnd,
        List<RecordFingerprint> lastRecords,
        boolean hasAllTombstones) {
    public CopyStart(@Nullable OriginPosition restart, @Nullable OriginPosition lossEnd) {
        this(restart, lossEnd, List.of(), false);
    }

    public CopyStart withAllTombstones() {
        return new CopyStart(restart, lossEnd, lastRecords, true);
    }

    /** Decodes the answer to a request for the records after {@code position}. */
    static CopyStart fromProto(FeedEvent.CopyFound message, OriginPosition position) throws ProtocolException {
        OriginPosition restart = message.hasRestart()
                ? CopyCodec.decodePoint(message.getRestart()).toOriginPosition()
                : null;
        OriginPosition start = restart == null ? position : restart;
        OriginPosition lossEnd =
                message.hasLossEnd() ? CopyCodec.decodePosition(start.topicId(), message.getLossEnd()) : null;
        if (lossEnd != null && lossEnd.offset() <= start.offset()) {
            throw new ProtocolException("A peer's loss ends at " + lossEnd + ", expected an offset after " + start);
        }
        PayloadReader.checkRange("last record count", message.getLastRecordsCount(), CopyCodec.MAX_SEGMENT_COUNT);
        List<RecordFingerprint> lastRecords = new ArrayList<>();
        for (FeedEvent.CopyFound.SegmentRecord last : message.getLastRecordsList()) {
            PayloadReader.checkRange("offset", last.getRecord().getOffset(), FeedProtocol.MAX_OFFSET);
            lastRecords.add(RecordFingerprint.fromProto(TopicIds.fromProto(last.getTopicId()), last.getRecord()));
        }
        return new CopyStart(restart, lossEnd, lastRecords, message.getHasAllTombstones());
    }

    public FeedEvent.CopyFound toProto() {
        FeedEvent.CopyFound.Builder message = FeedEvent.CopyFound.newBuilder().setHasAllTombstones(hasAllTombstones);
        if (restart != null) {
            message.setRestart(CopyCodec.encodePoint(restart));
        }
        if (lossEnd != null) {
            message.setLossEnd(CopyCodec.encodePosition(lossEnd));
        }
        lastRecords.forEach(last -> message.addLastRecordsBuilder()
                .setTopicId(TopicIds.toProto(last.coordinates().topicId()))
                .setRecord(last.toProto()));
        return message.build();
    }

    /** Returns where the first block starts, given the target's {@code position}. */
    public OriginPosition getBlockStart(OriginPosition position) {
        if (lossEnd != null) {
            return lossEnd;
        }
        return restart == null ? position : restart;
    }
}
