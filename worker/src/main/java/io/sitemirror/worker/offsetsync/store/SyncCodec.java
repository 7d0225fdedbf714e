package io.sitemirror.worker.offsetsync.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.LastRecord;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import io.sitemirror.worker.offsetsync.map.RetentionLoss;
import io.sitemirror.worker.offsetsync.map.Segment;
import io.sitemirror.worker.offsetsync.map.SyncProgress;
import io.sitemirror.worker.offsetsync.map.SyncVersion;
import io.sitemirror.worker.proto.StoredRangeBlock;
import io.sitemirror.worker.proto.StoredSyncBatch;
import io.sitemirror.worker.proto.StoredSyncProgress;
import io.sitemirror.worker.proto.StoredSyncSegment;
import io.sitemirror.worker.proto.StoredSyncSnapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;

/** The stored format of offset syncs. The decoders reject every value that violates an {@link OffsetMap} invariant. */
final class SyncCodec {
    private static final byte FORMAT_VERSION = 1;
    private static final int KEY_SIZE = 21;

    /** A snapshot's key followed by a slot. */
    static final int BLOCK_KEY_SIZE = KEY_SIZE + 1;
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
        checkBounds("key size", buffer.remaining(), KEY_SIZE, BLOCK_KEY_SIZE);
        checkFormatVersion(buffer.get());
        return new CopyId(new Uuid(buffer.getLong(), buffer.getLong()), buffer.getInt());
    }

    static byte[] encodeSnapshot(OffsetMap map) {
        StoredSyncSnapshot.Builder snapshot = StoredSyncSnapshot.newBuilder().setFormatVersion(FORMAT_VERSION);
        encodeProgress(map.progress(), snapshot.getProgressBuilder());
        map.segments().forEach(segment -> snapshot.addSegments(segment.toProto()));
        map.losses().forEach(loss -> snapshot.addLosses(loss.toSegment().toProto()));
        return snapshot.setCompleteFromOffset(map.completeFromOffset())
                .addAllSinkProducerIds(map.sinkProducerIds())
                .build()
                .toByteArray();
    }

    static OffsetMap decodeSnapshot(ByteBuffer value) throws InvalidProtocolBufferException {
        StoredSyncSnapshot snapshot = StoredSyncSnapshot.parseFrom(value.duplicate());
        checkFormatVersion(snapshot.getFormatVersion());
        SyncProgress progress = decodeProgress(new ValueReader(snapshot.getProgress()));
        checkBounds("segment count", snapshot.getSegmentsCount(), 0, OffsetMap.MAX_SEGMENT_COUNT);
        checkBounds("loss count", snapshot.getLossesCount(), 0, OffsetMap.MAX_LOSS_COUNT);
        List<RetentionLoss> losses = decodeSegments(snapshot.getLossesList(), progress).stream()
                .map(RetentionLoss::fromSegment)
                .toList();
        checkBounds("producer count", snapshot.getSinkProducerIdsCount(), 0, OffsetMap.MAX_PRODUCER_COUNT);
        return new OffsetMap(
                decodeSegments(snapshot.getSegmentsList(), progress),
                losses,
                List.copyOf(snapshot.getSinkProducerIdsList()),
                progress,
                snapshot.hasCompleteFromOffset()
                        ? checkBounds("complete offset", snapshot.getCompleteFromOffset(), 0, MAX_OFFSET + 1)
                        : progress.copyEndOffset());
    }

    private static List<Segment> decodeSegments(List<StoredSyncSegment> stored, SyncProgress progress)
            throws InvalidProtocolBufferException {
        List<Segment> segments = new ArrayList<>();
        long copyOffset = 0;
        for (StoredSyncSegment segment : stored) {
            copyOffset = checkBounds("segment offset", segment.getCopyOffset(), copyOffset, progress.copyEndOffset());
            checkBounds("start offset", segment.getStartOffset(), 0, MAX_OFFSET);
            segments.add(Segment.fromProto(segment));
        }
        return List.copyOf(segments);
    }

    static byte[] encodeBlockKey(CopyId copy, int slot) {
        byte[] key = Arrays.copyOf(encodeKey(copy), BLOCK_KEY_SIZE);
        key[KEY_SIZE] = (byte) slot;
        return key;
    }

    static int decodeSlot(ByteBuffer blockKey) {
        return Byte.toUnsignedInt(blockKey.get(blockKey.position() + KEY_SIZE));
    }

    static byte[] encodeBlock(RangeBlock block) {
        StoredRangeBlock.Builder stored = StoredRangeBlock.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setSequence(block.sequence())
                .setLocalLeaderEpoch(block.localLeaderEpoch());
        OffsetRange last = block.getLastRange();
        stored.getRangesBuilder().addValues(last.getCopyEndOffset()).addValues(last.getOriginEndOffset());
        encodeRanges(block.ranges(), last.getCopyEndOffset(), last.getOriginEndOffset(), stored.getRangesBuilder());
        return stored.build().toByteArray();
    }

    static RangeBlock decodeBlock(ByteString value) throws InvalidProtocolBufferException {
        StoredRangeBlock stored = StoredRangeBlock.parseFrom(value);
        checkFormatVersion(stored.getFormatVersion());
        ValueReader values = new ValueReader(stored.getRanges());
        long copyEndOffset = values.readBounded("copy end offset", 0, MAX_OFFSET);
        long originEndOffset = values.readBounded("origin end offset", 0, MAX_OFFSET);
        List<OffsetRange> ranges = decodeRanges(values, copyEndOffset, originEndOffset, RangeBlock.MAX_RANGE_COUNT);
        checkBounds("range count", ranges.size(), 1, RangeBlock.MAX_RANGE_COUNT);
        return new RangeBlock(
                checkBounds("sequence", stored.getSequence(), 0, MAX_OFFSET), stored.getLocalLeaderEpoch(), ranges);
    }

    /** Consecutive entries of one topic share its ID. */
    static byte[] encodeBatch(List<Map.Entry<CopyId, SyncProgress>> entries) {
        StoredSyncBatch.Builder batch = StoredSyncBatch.newBuilder().setFormatVersion(FORMAT_VERSION);
        Uuid topicId = null;
        StoredSyncProgress.Builder partitions = null;
        for (Map.Entry<CopyId, SyncProgress> entry : entries) {
            CopyId copy = entry.getKey();
            if (partitions == null || !copy.topicId().equals(topicId)) {
                topicId = copy.topicId();
                partitions = batch.addTopicsBuilder()
                        .setTopicId(TopicIds.toProto(topicId))
                        .getPartitionsBuilder();
            }
            encodeProgress(entry.getValue(), partitions.addValues(copy.partition()));
        }
        return batch.build().toByteArray();
    }

    static List<Map.Entry<CopyId, SyncProgress>> decodeBatch(ByteBuffer value) throws InvalidProtocolBufferException {
        StoredSyncBatch batch = StoredSyncBatch.parseFrom(value.duplicate());
        checkFormatVersion(batch.getFormatVersion());
        List<Map.Entry<CopyId, SyncProgress>> entries = new ArrayList<>();
        for (StoredSyncBatch.Topic topic : batch.getTopicsList()) {
            Uuid topicId = TopicIds.fromProto(topic.getTopicId());
            ValueReader values = new ValueReader(topic.getPartitions());
            while (values.hasNext()) {
                entries.add(Map.entry(new CopyId(topicId, (int) values.readNext()), decodeProgress(values)));
            }
        }
        return entries;
    }

    private static void encodeProgress(SyncProgress progress, StoredSyncProgress.Builder output) {
        long copyOffset = progress.copyEndOffset();
        long originOffset = progress.originEnd().offset();
        output.addValues(progress.version().fenceLeaderEpoch());
        output.addValues(progress.version().fenceOffset());
        output.addValues(progress.version().segmentCount());
        output.addValues(progress.version().sequence());
        output.addValues(progress.localLeaderEpoch());
        output.addValues(copyOffset);
        output.addValues(progress.originEnd().leaderEpoch());
        output.addValues(originOffset);
        output.addValues(progress.endsWithLoss() ? 1 : 0);
        encodeRanges(progress.ranges(), copyOffset, originOffset, output);
        LastRecord last = progress.lastRecord();
        output.addValues(last == null ? 0 : 1);
        if (last != null) {
            output.addValues(last.producerId());
            output.addValues(last.producerEpoch());
            output.addValues(last.timestamp());
            output.addValues(last.checksum());
            output.addNextSequences(last.nextSequence());
        }
    }

    private static void encodeRanges(
            List<OffsetRange> ranges, long copyEndOffset, long originEndOffset, StoredSyncProgress.Builder output) {
        long copyOffset = copyEndOffset;
        long originOffset = originEndOffset;
        output.addValues(ranges.size());
        for (int index = ranges.size() - 1; index >= 0; index--) {
            OffsetRange range = ranges.get(index);
            output.addValues(copyOffset - range.getCopyEndOffset());
            output.addValues(originOffset - range.getOriginEndOffset());
            output.addValues(range.recordCount());
            output.addValues(range.copyOffset() - range.emptyFromOffset());
            output.addValues(range.originLeaderEpoch());
            copyOffset = range.copyOffset();
            originOffset = range.originOffset();
        }
    }

    private static SyncProgress decodeProgress(ValueReader values) throws InvalidProtocolBufferException {
        SyncVersion version =
                new SyncVersion((int) values.readNext(), values.readNext(), values.readNext(), values.readNext());
        int localLeaderEpoch = (int) values.readNext();
        long copyEndOffset = values.readBounded("copy end offset", 0, MAX_OFFSET);
        LogPosition originEnd =
                new LogPosition((int) values.readNext(), values.readBounded("origin end offset", 0, MAX_OFFSET));
        boolean endsWithLoss = values.readNext() != 0;
        List<OffsetRange> ranges = decodeRanges(values, copyEndOffset, originEnd.offset(), OffsetMap.MAX_RANGE_COUNT);
        LastRecord lastRecord = values.readNext() == 0
                ? null
                : new LastRecord(
                        values.readNext(),
                        (short) values.readNext(),
                        values.readNextSequence(),
                        values.readNext(),
                        (int) values.readNext());
        return new SyncProgress(version, localLeaderEpoch, copyEndOffset, originEnd, endsWithLoss, ranges, lastRecord);
    }

    private static List<OffsetRange> decodeRanges(
            ValueReader values, long copyEndOffset, long originEndOffset, int maxCount)
            throws InvalidProtocolBufferException {
        OffsetRange[] ranges = new OffsetRange[(int) values.readBounded("range count", 0, maxCount)];
        long copyOffset = copyEndOffset;
        long originOffset = originEndOffset;
        long emptyCount = 0;
        for (int index = ranges.length - 1; index >= 0; index--) {
            copyOffset -= values.readBounded("range distance", emptyCount, copyOffset);
            originOffset = checkBounds("origin offset", originOffset - values.readNext(), 0, MAX_OFFSET);
            long recordCount = values.readBounded("record count", 1, Math.min(copyOffset, originOffset));
            copyOffset -= recordCount;
            originOffset -= recordCount;
            emptyCount = values.readBounded("empty offset count", 0, copyOffset);
            int leaderEpoch = (int) values.readBounded("leader epoch", -1, Integer.MAX_VALUE);
            ranges[index] =
                    new OffsetRange(copyOffset - emptyCount, copyOffset, originOffset, recordCount, leaderEpoch);
        }
        return List.of(ranges);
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

    /** Reads a repeated field without boxing. */
    private static final class ValueReader {
        private final StoredSyncProgress stored;
        private int index;
        private int sequenceIndex;

        ValueReader(StoredSyncProgress stored) {
            this.stored = stored;
        }

        boolean hasNext() {
            return index < stored.getValuesCount();
        }

        long readNext() throws InvalidProtocolBufferException {
            checkBounds("value index", index, 0, stored.getValuesCount() - 1L);
            return stored.getValues(index++);
        }

        int readNextSequence() {
            return sequenceIndex < stored.getNextSequencesCount() ? stored.getNextSequences(sequenceIndex++) : -1;
        }

        long readBounded(String name, long min, long max) throws InvalidProtocolBufferException {
            return checkBounds(name, readNext(), min, max);
        }
    }
}
