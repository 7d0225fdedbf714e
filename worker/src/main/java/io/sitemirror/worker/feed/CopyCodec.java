package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.proto.FeedEvent;
import io.sitemirror.worker.proto.FeedPosition;
import io.sitemirror.worker.proto.FeedRequest;
import io.sitemirror.worker.proto.FeedRequest.CopyOptions;
import io.sitemirror.worker.proto.HistoryEntries;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Converts a {@link CopyRequest} to and from its Protobuf message. */
public final class CopyCodec {
    /** Far above the segments of an offset map. */
    static final int MAX_SEGMENT_COUNT = 256;

    private CopyCodec() {}

    /** Decodes a subscription that has copy options. */
    public static CopyRequest decodeRequest(FeedRequest.Subscribe subscribe) throws ProtocolException {
        Uuid topicId = TopicIds.fromProto(subscribe.getTopicId());
        CopyOptions options = subscribe.getCopy();
        return new CopyRequest(
                decodePosition(topicId, subscribe.getPosition()),
                decodeTarget(topicId, options),
                decodeOrigin(topicId, options),
                options.getAcceptsCompaction(),
                options.getAcceptsGap(),
                options.getFollow(),
                options.getInquiredSite().isEmpty()
                        ? null
                        : new CopyRequest.Inquiry(options.getInquiringSite(), options.getInquiredSite()),
                options.getAudit());
    }

    static CopyOptions encodeOptions(CopyRequest request) {
        CopyOptions.Builder options = CopyOptions.newBuilder()
                .setAcceptsCompaction(request.acceptsCompaction())
                .setAcceptsGap(request.acceptsGap())
                .setFollow(request.follow())
                .setAudit(request.audit());
        if (request.inquiry() != null) {
            options.setInquiringSite(request.inquiry().target())
                    .setInquiredSite(request.inquiry().peer());
        }
        encodeTarget(request.target(), options);
        encodeOrigin(request.origin(), options);
        return options.build();
    }

    public static FeedEvent.CopyEnd encodeEnd(CopyListener.End end, @Nullable OriginPosition adoptedEnd) {
        FeedEvent.CopyEnd.Builder message = FeedEvent.CopyEnd.newBuilder()
                .setHasUnservedRecords(end == CopyListener.End.UNSERVED_RECORDS)
                .setHasNextRecords(end == CopyListener.End.NEXT_RECORDS)
                .setUnreachable(end == CopyListener.End.UNREACHABLE);
        if (adoptedEnd != null) {
            message.setAdoptedEnd(encodePoint(adoptedEnd));
        }
        return message.build();
    }

    static CopyListener.End decodeEnd(FeedEvent.CopyEnd message) {
        if (message.getHasNextRecords()) {
            return CopyListener.End.NEXT_RECORDS;
        }
        if (message.getUnreachable()) {
            return CopyListener.End.UNREACHABLE;
        }
        return message.getHasUnservedRecords() ? CopyListener.End.UNSERVED_RECORDS : CopyListener.End.COMPLETE;
    }

    static OriginHistory decodeHistory(HistoryEntries message) throws ProtocolException {
        return OriginHistory.of(HistoryCodec.decodePeerEntries(message), message.getHeadId());
    }

    static OriginPosition decodePosition(Uuid topicId, FeedPosition position) throws ProtocolException {
        return new OriginPosition(
                topicId,
                PayloadReader.checkLeaderEpoch(position.getLeaderEpoch()),
                PayloadReader.checkRange("offset", position.getOffset(), FeedProtocol.MAX_OFFSET));
    }

    static FeedPosition encodePosition(OriginPosition position) {
        return FeedPosition.newBuilder()
                .setLeaderEpoch(position.leaderEpoch())
                .setOffset(position.offset())
                .build();
    }

    static HistoryPosition decodePoint(CopyOptions.Point point) throws ProtocolException {
        return HistoryPosition.of(
                decodePosition(TopicIds.fromProto(point.getTopicId()), point.getPosition()), point.getHistoryId());
    }

    static CopyOptions.Point encodePoint(OriginPosition position) {
        return encodePoint(HistoryPosition.of(position, HistoryEntry.NO_ID));
    }

    private static CopyOptions.Point encodePoint(HistoryPosition position) {
        return CopyOptions.Point.newBuilder()
                .setTopicId(TopicIds.toProto(position.topicId()))
                .setPosition(encodePosition(position.toOriginPosition()))
                .setHistoryId(position.historyId())
                .build();
    }

    private static TargetCopy decodeTarget(Uuid topicId, CopyOptions options) throws ProtocolException {
        PayloadReader.checkRange("declined record count", options.getDeclinedRecordsCount(), MAX_SEGMENT_COUNT);
        PayloadReader.checkRange("segment count", options.getSegmentEndsCount(), MAX_SEGMENT_COUNT);
        List<HistoryPosition> ends = new ArrayList<>();
        for (CopyOptions.Point end : options.getSegmentEndsList()) {
            ends.add(decodePoint(end));
        }
        HistoryPosition recordEnd = decodePoint(options.getLastRecordEnd());
        PayloadReader.checkRange("epoch end count", options.getEpochEndsCount(), MAX_SEGMENT_COUNT);
        List<OriginPosition> epochEnds = new ArrayList<>();
        for (FeedPosition end : options.getEpochEndsList()) {
            epochEnds.add(decodePosition(recordEnd.topicId(), end));
        }
        boolean hasRecord = options.hasLastRecord() && !ends.isEmpty();
        return new TargetCopy(
                ends,
                options.getSegmentStartOffset(),
                hasRecord ? RecordFingerprint.fromProto(recordEnd.topicId(), options.getLastRecord()) : null,
                recordEnd.historyId(),
                hasRecord && options.getSegmentHasRecord(),
                options.getEndsWithLoss(),
                options.getStartsAtEarliest(),
                options.getMinLeaderEpoch(),
                decodeHistory(options.getHistory()),
                options.getDeclinedRecordsList().stream()
                        .map(record -> RecordFingerprint.fromProto(topicId, record))
                        .toList(),
                epochEnds);
    }

    private static void encodeTarget(TargetCopy target, CopyOptions.Builder options) {
        target.segmentEnds().forEach(end -> options.addSegmentEnds(encodePoint(end)));
        target.epochEnds().forEach(end -> options.addEpochEnds(encodePosition(end)));
        target.declinedRecords().forEach(record -> options.addDeclinedRecords(record.toProto()));
        options.setSegmentStartOffset(target.segmentStartOffset())
                .setSegmentHasRecord(target.segmentHasRecord())
                .setEndsWithLoss(target.endsWithLoss())
                .setStartsAtEarliest(target.startsAtEarliest())
                .setMinLeaderEpoch(target.minLeaderEpoch())
                .setHistory(HistoryCodec.encodeHistory(target.history()));
        HistoryPosition recordEnd = target.getLastRecordEnd();
        if (target.lastRecord() != null && recordEnd != null) {
            options.setLastRecord(target.lastRecord().toProto()).setLastRecordEnd(encodePoint(recordEnd));
        }
    }

    private static OriginState decodeOrigin(Uuid topicId, CopyOptions options) throws ProtocolException {
        RecordFingerprint record =
                options.hasOriginRecord() ? RecordFingerprint.fromProto(topicId, options.getOriginRecord()) : null;
        return new OriginState(
                options.getOriginVerdict() == CopyOptions.Verdict.UNRECOGNIZED
                        ? OriginState.Verdict.NONE
                        : OriginState.Verdict.valueOf(options.getOriginVerdict().name()),
                options.hasOriginStart() ? decodePoint(options.getOriginStart()).toOriginPosition() : null,
                options.hasOriginLeaderEpoch()
                        ? new OriginState.Successor(options.getOriginLeaderEpoch(), options.getOriginOffset(), record)
                        : null,
                options.hasNewTopicId() ? TopicIds.fromProto(options.getNewTopicId()) : null,
                options.getOriginServes(),
                options.getCurrentAgeMs(),
                new TombstoneCoverage(options.getTombstonesSinceMs(), options.getTombstoneRetentionMs()));
    }

    private static void encodeOrigin(OriginState origin, CopyOptions.Builder options) {
        options.setOriginVerdict(CopyOptions.Verdict.valueOf(origin.verdict().name()))
                .setOriginServes(origin.serves())
                .setCurrentAgeMs(origin.currentAgeMs())
                .setTombstonesSinceMs(origin.tombstones().sinceMs())
                .setTombstoneRetentionMs(origin.tombstones().retentionMs());
        if (origin.start() != null) {
            options.setOriginStart(encodePoint(origin.start()));
        }
        if (origin.newTopicId() != null) {
            options.setNewTopicId(TopicIds.toProto(origin.newTopicId()));
        }
        OriginState.Successor successor = origin.successor();
        if (successor != null) {
            options.setOriginLeaderEpoch(successor.leaderEpoch()).setOriginOffset(successor.offset());
            if (successor.record() != null) {
                options.setOriginRecord(successor.record().toProto());
            }
        }
    }
}
