package io.sitemirror.worker.feed;

import io.sitemirror.worker.kafka.RawHeader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * The records of one block, as its bytes and an index into them. A backlog keeps tens of thousands of records queued,
 * and a garbage collection pause grows with the number of their objects.
 *
 * <p>A span is a field's start in its high 32 bits and its size in the low ones, or {@link #NULL_SPAN}.
 */
public final class PackedRecords extends AbstractList<OriginRecord> implements RandomAccess {
    static final long NULL_SPAN = -1;

    private static final Header[] NO_HEADERS = {};

    // The columns of a record's row in the index. HEADERS is a span of headerSpans, which has two entries per header.
    private static final int OFFSET = 0;
    private static final int LEADER_EPOCH = 1;
    private static final int TIMESTAMP = 2;
    private static final int KEY = 3;
    private static final int VALUE = 4;
    private static final int HEADERS = 5;
    private static final int COLUMN_COUNT = 6;

    private final byte[] bytes;
    private final long[] rows;
    private final long[] headerSpans;
    private final int recordCount;

    private PackedRecords(byte[] bytes, long[] rows, long[] headerSpans) {
        this.bytes = bytes;
        this.rows = rows;
        this.headerSpans = headerSpans;
        recordCount = rows.length / COLUMN_COUNT;
    }

    /** Returns a copy of {@code records}. */
    public static PackedRecords packRecords(List<OriginRecord> records) {
        Builder builder = new Builder();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (OriginRecord record : records) {
            for (Header header : record.headers()) {
                byte[] value = header.value();
                builder.addHeader(
                        appendField(bytes, ByteBuffer.wrap(RawHeader.of(header).keyBytes())),
                        appendField(bytes, value == null ? null : ByteBuffer.wrap(value)));
            }
            builder.addRecord(
                    record.offset(),
                    record.leaderEpoch(),
                    record.timestamp(),
                    appendField(bytes, record.key()),
                    appendField(bytes, record.value()));
        }
        return builder.build(bytes.toByteArray());
    }

    private static long appendField(ByteArrayOutputStream bytes, @Nullable ByteBuffer field) {
        if (field == null) {
            return NULL_SPAN;
        }
        int start = bytes.size();
        byte[] content = new byte[field.remaining()];
        field.duplicate().get(content);
        bytes.writeBytes(content);
        return createSpan(start, content.length);
    }

    static long createSpan(int start, int size) {
        return (long) start << Integer.SIZE | size;
    }

    @Override
    public int size() {
        return recordCount;
    }

    @Override
    public OriginRecord get(int index) {
        int row = Objects.checkIndex(index, recordCount) * COLUMN_COUNT;
        return new OriginRecord(
                rows[row + OFFSET],
                (int) rows[row + LEADER_EPOCH],
                rows[row + TIMESTAMP],
                wrapSpan(rows[row + KEY]),
                wrapSpan(rows[row + VALUE]),
                decodeHeaders(rows[row + HEADERS]));
    }

    public long getOffset(int index) {
        return rows[index * COLUMN_COUNT + OFFSET];
    }

    public int getLeaderEpoch(int index) {
        return (int) rows[index * COLUMN_COUNT + LEADER_EPOCH];
    }

    public long getTimestamp(int index) {
        return rows[index * COLUMN_COUNT + TIMESTAMP];
    }

    public boolean hasKey(int index) {
        return rows[index * COLUMN_COUNT + KEY] != NULL_SPAN;
    }

    public int getHeaderCount(int index) {
        return getSize(rows[index * COLUMN_COUNT + HEADERS]) / 2;
    }

    /** Returns the bytes of a record's key, value, header keys and header values. */
    public int getDataSize(int index) {
        int row = index * COLUMN_COUNT;
        int size = getSize(rows[row + KEY]) + getSize(rows[row + VALUE]);
        long headers = rows[row + HEADERS];
        for (int spanIndex = 0; spanIndex < getSize(headers); spanIndex++) {
            size += getSize(headerSpans[getStart(headers) + spanIndex]);
        }
        return size;
    }

    private static int getStart(long span) {
        return (int) (span >>> Integer.SIZE);
    }

    private static int getSize(long span) {
        return Math.max(0, (int) span);
    }

    private @Nullable ByteBuffer wrapSpan(long span) {
        return span == NULL_SPAN ? null : ByteBuffer.wrap(bytes, getStart(span), getSize(span));
    }

    private byte[] copySpan(long span) {
        return Arrays.copyOfRange(bytes, getStart(span), getStart(span) + getSize(span));
    }

    private Header[] decodeHeaders(long span) {
        Header[] headers = getSize(span) == 0 ? NO_HEADERS : new Header[getSize(span) / 2];
        for (int index = 0; index < headers.length; index++) {
            long key = headerSpans[getStart(span) + 2 * index];
            long value = headerSpans[getStart(span) + 2 * index + 1];
            headers[index] = new RawHeader(copySpan(key), value == NULL_SPAN ? null : copySpan(value));
        }
        return headers;
    }

    /** Collects the index of one block at a time. */
    static final class Builder {
        private static final int MAX_RETAINED_ENTRY_COUNT = 32 << 10;

        private final LongArrayList rows = new LongArrayList();
        private final LongArrayList headerSpans = new LongArrayList();
        private int firstHeaderIndex;

        /** Adds a header of the next record. */
        void addHeader(long keySpan, long valueSpan) {
            headerSpans.add(keySpan);
            headerSpans.add(valueSpan);
        }

        void addRecord(long offset, int leaderEpoch, long timestamp, long keySpan, long valueSpan) {
            rows.add(offset);
            rows.add(leaderEpoch);
            rows.add(timestamp);
            rows.add(keySpan);
            rows.add(valueSpan);
            rows.add(createSpan(firstHeaderIndex, headerSpans.size() - firstHeaderIndex));
            firstHeaderIndex = headerSpans.size();
        }

        /** Returns the records, whose spans refer to {@code bytes}, and starts the next block. */
        PackedRecords build(byte[] bytes) {
            PackedRecords records = new PackedRecords(bytes, takeEntries(rows), takeEntries(headerSpans));
            firstHeaderIndex = 0;
            return records;
        }

        private static long[] takeEntries(LongArrayList list) {
            long[] entries = list.isEmpty() ? LongArrays.EMPTY_ARRAY : list.toLongArray();
            list.clear();
            list.trim(MAX_RETAINED_ENTRY_COUNT);
            return entries;
        }
    }
}
