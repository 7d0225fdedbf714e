package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.feed.PackedRecords;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.RawHeader;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.offsetsync.map.GapHeader;
import io.sitemirror.worker.sink.fence.PendingRecords;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** The consecutive records that will form one batch. */
final class RecordSelection implements PendingRecords {
    private static final String NO_CODEC = "none";
    private static final byte[] ORIGIN_HEADER_KEY = OriginHeader.KEY.getBytes(StandardCharsets.UTF_8);
    private static final int MIN_BOUNDARY_COUNT = 200;
    private static final int MIN_FULL_BATCH_BOUNDARY_COUNT = 8;
    /** Key, value and their lengths, plus one byte each by which the header count and record length can grow. */
    private static final int ORIGIN_HEADER_SIZE = OriginHeader.KEY.length() + OriginHeader.SIZE + 4;

    private static final int GAP_HEADER_OVERHEAD = GapHeader.KEY.length() + OriginHeader.SIZE + 6;

    /** A part of a block, so that a queued batch has no objects per record. */
    private record Range(PackedRecords records, int startIndex, int endIndex) {}

    /** Which boundaries between records a batch may span. */
    enum Merging {
        NONE,
        CODECS,
        CODECS_AND_NEGATIVE_TIMESTAMPS
    }

    private final List<Range> ranges = new ArrayList<>(1);

    private final int maxSize;
    private final Merging merging;
    private final byte @Nullable [] encodedGaps;
    private final int addedHeaderSize;
    private String blockCodec = NO_CODEC;
    private int boundaryCount;
    private Uuid topicId = Uuid.ZERO_UUID;
    private String codec = NO_CODEC;
    private int size = ProduceBatch.HEADER_SIZE;
    private int recordCount;
    private int leaderEpoch;
    private boolean hasKeylessRecord;
    private boolean followsNegativeTimestamp;
    private boolean full;
    private boolean endsAtBoundary;
    private boolean hasRecordWithoutTimestamp;
    private long maxTimestamp = -1;

    /** Another thread may encode the batch. */
    private volatile int encodedSize;

    /** Creates a selection of up to {@code maxSize} bytes before compression, or of one larger record. */
    RecordSelection(int maxSize, Merging merging) {
        this(maxSize, merging, null);
    }

    /** Each record gets a {@link GapHeader} with {@code encodedGaps}, unless those are null. */
    RecordSelection(int maxSize, Merging merging, byte @Nullable [] encodedGaps) {
        this.encodedGaps = encodedGaps;
        addedHeaderSize = ORIGIN_HEADER_SIZE + (encodedGaps == null ? 0 : GAP_HEADER_OVERHEAD + encodedGaps.length);
        this.merging = merging;
        this.maxSize = maxSize;
    }

    /** Adds the records of {@code block} from {@code firstIndex} on, and returns whether all of them fit. */
    boolean addRecords(RecordBlock block, int firstIndex) {
        topicId = block.nextPosition().topicId();
        PackedRecords records = block.records();
        int index = firstIndex;
        for (; index < records.size(); index++) {
            int recordSize = ProduceBatch.getMaxRecordSize(records.getDataSize(index), records.getHeaderCount(index))
                    + addedHeaderSize;
            boolean negative = records.getTimestamp(index) < -1;
            if (recordCount > 0) {
                if (records.getLeaderEpoch(index) != leaderEpoch) {
                    // The peers are asked for a lost tail before the copy passes the end of an origin leader epoch.
                    break;
                }
                // Kafka's log cleaner fails if it has to rebuild a batch with a negative timestamp.
                boolean timestampBoundary = negative || followsNegativeTimestamp;
                boolean codecBoundary = !blockCodec.equals(block.codec());
                full = recordSize > maxSize - size;
                endsAtBoundary = (codecBoundary && merging == Merging.NONE)
                        || (timestampBoundary && merging != Merging.CODECS_AND_NEGATIVE_TIMESTAMPS);
                if (full || endsAtBoundary) {
                    break;
                }
                boundaryCount += timestampBoundary || codecBoundary ? 1 : 0;
            }
            leaderEpoch = records.getLeaderEpoch(index);
            followsNegativeTimestamp = negative;
            blockCodec = block.codec();
            codec = codec.equals(NO_CODEC) ? blockCodec : codec;
            recordCount++;
            hasKeylessRecord |= !records.hasKey(index);
            hasRecordWithoutTimestamp |= records.getTimestamp(index) < 0;
            size += recordSize;
            maxTimestamp = Math.max(maxTimestamp, records.getTimestamp(index));
        }
        ranges.add(new Range(records, firstIndex, index));
        return index == records.size();
    }

    /** Returns whether a selection that merges more could have further records. */
    boolean endsAtBoundary() {
        return endsAtBoundary && !full;
    }

    /** Returns whether separate batches would need so many round trips that the partition falls behind. */
    boolean justifiesMerging() {
        return boundaryCount >= (full ? MIN_FULL_BATCH_BOUNDARY_COUNT : MIN_BOUNDARY_COUNT);
    }

    boolean hasKeylessRecord() {
        return hasKeylessRecord;
    }

    /** Returns an upper bound of the batch's size before compression. */
    int getSize() {
        return size;
    }

    @Override
    public long estimateOriginSize() {
        return (long) encodedSize * (size - recordCount * addedHeaderSize) / size;
    }

    @Override
    public int getRecordCount() {
        return recordCount;
    }

    @Override
    public long getMaxTimestamp() {
        return maxTimestamp;
    }

    @Override
    public boolean hasRecordWithoutTimestamp() {
        return hasRecordWithoutTimestamp;
    }

    @Override
    public boolean matchesBatch(LogBatch batch) {
        try (RecordIterator copies = batch.openValidRecords()) {
            for (Range range : ranges) {
                for (int index = range.startIndex(); index < range.endIndex(); index++) {
                    LogRecord copy = copies.readNext();
                    RecordFingerprint expected =
                            RecordFingerprint.of(topicId, range.records().get(index));
                    if (copy == null
                            || OriginHeader.find(copy.headers())
                                    .filter(header ->
                                            RecordFingerprint.of(header, copy).equals(expected))
                                    .isEmpty()) {
                        return false;
                    }
                }
            }
            return copies.readNext() == null;
        }
    }

    @Override
    public ProduceBatch createBatch(ProducerIdentity producer, int baseSequence) {
        return new ProduceBatch(
                producer,
                baseSequence,
                recordCount,
                size,
                !codec.equals(NO_CODEC),
                buffer -> encodeBatch(producer, baseSequence, buffer));
    }

    /** Encodes the records, each with its origin coordinates as an additional last header. */
    private ByteBuffer encodeBatch(ProducerIdentity producer, int baseSequence, ByteBuffer buffer) {
        ProduceBatch.Builder batch = new ProduceBatch.Builder(producer, baseSequence, codec, buffer);
        for (Range range : ranges) {
            for (int index = range.startIndex(); index < range.endIndex(); index++) {
                encodeRecord(range.records().get(index), batch);
            }
        }
        ByteBuffer bytes = batch.buildBytes();
        encodedSize = bytes.remaining();
        return bytes;
    }

    private void encodeRecord(OriginRecord record, ProduceBatch.Builder batch) {
        int originCount = record.headers().length;
        Header[] headers = new Header[originCount + (encodedGaps == null ? 1 : 2)];
        System.arraycopy(record.headers(), 0, headers, 0, originCount);
        byte[] originValue = new OriginHeader(topicId, record.leaderEpoch(), record.offset()).encode();
        if (encodedGaps != null) {
            headers[originCount] =
                    ProduceBatch.createHeader(GapHeader.KEY, GapHeader.createValue(originValue, encodedGaps));
        }
        headers[headers.length - 1] = new RawHeader(ORIGIN_HEADER_KEY, originValue);
        batch.addRecord(record.timestamp(), record.key(), record.value(), headers);
    }
}
