package io.sitemirror.worker.offsetsync;

import com.google.protobuf.InvalidProtocolBufferException;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.proto.StoredSyncBatch;
import io.sitemirror.worker.proto.StoredSyncProgress;
import io.sitemirror.worker.proto.StoredSyncSegment;
import io.sitemirror.worker.proto.StoredSyncSnapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;

/** The stored format of offset syncs. The decoders reject every value that violates an {@link OffsetMap} invariant. */
final class SyncCodec {
    private static final byte FORMAT_VERSION = 1;
    private static final int KEY_SIZE = 21;
    private static final int VALUES_PER_RANGE = 5;
    /** Leaves room for sums of offsets without overflow. */
    private static final long MAX_OFFSET = 1L << 61;

    private SyncCodec() {}

    static byte[] encodeKey(CopyId copy) {
        byte[] key = new byte[KEY_SIZE];
        ByteBuffer.wrap(key)
                .put(FORMAT_VERSION)
                .putLong(copy.topicId().getMostSignificantBits())
                .putLong(copy.topicId().getLeastSignificantBits())
                .putInt(copy.partition());
        return key;
    }

    static CopyId decodeKey(ByteBuffer key) throws InvalidProtocolBufferException {
        ByteBuffer buffer = key.duplicate();
        checkBounds("key size", buffer.remaining(), KEY_SIZE, KEY_SIZE);
        checkFormatVersion(buffer.get());
        return new CopyId(new Uuid(buffer.getLong(), buffer.getLong()), buffer.getInt());
    }

    static byte[] encodeSnapshot(OffsetMap map) {
        StoredSyncSnapshot.Builder snapshot = StoredSyncSnapshot.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setProgress(encodeProgress(map.progress()));
        for (Segment segment : map.segments()) {
            snapshot.addSegments(StoredSyncSegment.newBuilder()
                    .setCopyOffset(segment.copyOffset())
                    .setOriginTopicId(TopicIds.toProto(segment.start().topicId()))
                    .setStartLeaderEpoch(segment.start().leaderEpoch())
                    .setStartOffset(segment.start().offset())
                    .setPreviousEndLeaderEpoch(segment.previousEnd().leaderEpoch())
                    .setPreviousEndOffset(segment.previousEnd().offset()));
        }
        return snapshot.build().toByteArray();
    }

    static OffsetMap decodeSnapshot(ByteBuffer value) throws InvalidProtocolBufferException {
        StoredSyncSnapshot snapshot = StoredSyncSnapshot.parseFrom(value.duplicate());
        checkFormatVersion(snapshot.getFormatVersion());
        SyncProgress progress = decodeProgress(snapshot.getProgress());
        checkBounds("segment count", snapshot.getSegmentsCount(), 0, OffsetMap.MAX_SEGMENT_COUNT);
        List<Segment> segments = new ArrayList<>();
        long copyOffset = 0;
        for (StoredSyncSegment segment : snapshot.getSegmentsList()) {
            copyOffset = checkBounds("segment offset", segment.getCopyOffset(), copyOffset, progress.copyEndOffset());
            segments.add(new Segment(
                    copyOffset,
                    new OriginPosition(
                            TopicIds.fromProto(segment.getOriginTopicId()),
                            segment.getStartLeaderEpoch(),
                            checkBounds("start offset", segment.getStartOffset(), 0, MAX_OFFSET)),
                    new LogPosition(segment.getPreviousEndLeaderEpoch(), segment.getPreviousEndOffset())));
        }
        return new OffsetMap(List.copyOf(segments), progress);
    }

    static byte[] encodeBatch(List<Map.Entry<CopyId, SyncProgress>> entries) {
        Map<Uuid, StoredSyncBatch.Topic.Builder> topics = new LinkedHashMap<>();
        for (Map.Entry<CopyId, SyncProgress> entry : entries) {
            topics.computeIfAbsent(
                            entry.getKey().topicId(),
                            topicId -> StoredSyncBatch.Topic.newBuilder().setTopicId(TopicIds.toProto(topicId)))
                    .putPartitions(entry.getKey().partition(), encodeProgress(entry.getValue()));
        }
        StoredSyncBatch.Builder batch = StoredSyncBatch.newBuilder().setFormatVersion(FORMAT_VERSION);
        topics.values().forEach(batch::addTopics);
        return batch.build().toByteArray();
    }

    static List<Map.Entry<CopyId, SyncProgress>> decodeBatch(ByteBuffer value) throws InvalidProtocolBufferException {
        StoredSyncBatch batch = StoredSyncBatch.parseFrom(value.duplicate());
        checkFormatVersion(batch.getFormatVersion());
        List<Map.Entry<CopyId, SyncProgress>> entries = new ArrayList<>();
        for (StoredSyncBatch.Topic topic : batch.getTopicsList()) {
            Uuid topicId = TopicIds.fromProto(topic.getTopicId());
            for (Map.Entry<Integer, StoredSyncProgress> entry :
                    topic.getPartitionsMap().entrySet()) {
                entries.add(Map.entry(new CopyId(topicId, entry.getKey()), decodeProgress(entry.getValue())));
            }
        }
        return entries;
    }

    private static StoredSyncProgress encodeProgress(SyncProgress progress) {
        long copyOffset = progress.copyEndOffset();
        long originOffset = progress.originEnd().offset();
        StoredSyncProgress.Builder stored = StoredSyncProgress.newBuilder()
                .setFenceLeaderEpoch(progress.version().fenceLeaderEpoch())
                .setFenceOffset(progress.version().fenceOffset())
                .setSegmentCount(progress.version().segmentCount())
                .setSequence(progress.version().sequence())
                .setLocalLeaderEpoch(progress.localLeaderEpoch())
                .setCopyEndOffset(copyOffset)
                .setOriginEndLeaderEpoch(progress.originEnd().leaderEpoch())
                .setOriginEndOffset(originOffset)
                .setEndsWithLoss(progress.endsWithLoss());
        for (int index = progress.ranges().size() - 1; index >= 0; index--) {
            OffsetRange range = progress.ranges().get(index);
            stored.addRanges(copyOffset - range.getCopyEndOffset())
                    .addRanges(originOffset - range.getOriginEndOffset())
                    .addRanges(range.recordCount())
                    .addRanges(range.copyOffset() - range.emptyFromOffset())
                    .addRanges(range.originLeaderEpoch());
            copyOffset = range.copyOffset();
            originOffset = range.originOffset();
        }
        LastRecord last = progress.lastRecord();
        if (last != null) {
            stored.addLastRecord(last.producerId()).addLastRecord(last.producerEpoch()).addLastRecord(last.timestamp()).addLastRecord(last.checksum());
        }
        return stored.build();
    }

    private static SyncProgress decodeProgress(StoredSyncProgress stored) throws InvalidProtocolBufferException {
        int rangeCount = Math.min(stored.getRangesCount() / VALUES_PER_RANGE, OffsetMap.MAX_RANGE_COUNT);
        checkBounds("range value count", stored.getRangesCount(), 0, (long) rangeCount * VALUES_PER_RANGE);
        long copyOffset = checkBounds("copy end offset", stored.getCopyEndOffset(), 0, MAX_OFFSET);
        long originOffset = checkBounds("origin end offset", stored.getOriginEndOffset(), 0, MAX_OFFSET);
        long emptyCount = 0;
        int valueIndex = 0;
        OffsetRange[] ranges = new OffsetRange[rangeCount];
        for (int index = rangeCount - 1; index >= 0; index--) {
            copyOffset -= checkBounds("range distance", stored.getRanges(valueIndex++), emptyCount, copyOffset);
            originOffset = checkBounds("origin offset", originOffset - stored.getRanges(valueIndex++), 0, MAX_OFFSET);
            long recordCount =
                    checkBounds("record count", stored.getRanges(valueIndex++), 1, Math.min(copyOffset, originOffset));
            copyOffset -= recordCount;
            originOffset -= recordCount;
            emptyCount = checkBounds("empty offset count", stored.getRanges(valueIndex++), 0, copyOffset);
            int leaderEpoch = (int) checkBounds("leader epoch", stored.getRanges(valueIndex++), -1, Integer.MAX_VALUE);
            ranges[index] =
                    new OffsetRange(copyOffset - emptyCount, copyOffset, originOffset, recordCount, leaderEpoch);
        }
        return new SyncProgress(
                new SyncVersion(
                        stored.getFenceLeaderEpoch(),
                        stored.getFenceOffset(),
                        stored.getSegmentCount(),
                        stored.getSequence()),
                stored.getLocalLeaderEpoch(),
                stored.getCopyEndOffset(),
                new LogPosition(stored.getOriginEndLeaderEpoch(), stored.getOriginEndOffset()),
                stored.getEndsWithLoss(),
                List.of(ranges),
                stored.getLastRecordCount() < 4 ? null : new LastRecord(stored.getLastRecord(0), (short) stored.getLastRecord(1), stored.getLastRecord(2), (int) stored.getLastRecord(3)));
    }

    private static void checkFormatVersion(int version) throws InvalidProtocolBufferException {
        checkBounds("format version", version, FORMAT_VERSION, FORMAT_VERSION);
    }

    private static long checkBounds(String name, long value, long min, long max) throws InvalidProtocolBufferException {
        if (value < min || value > max) {
            throw new InvalidProtocolBufferException("%s is %d, expected %d to %d".formatted(name, value, min, max));
        }
        return value;
    }
}
