package io.sitemirror.testbed.checker;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.offsetsync.map.GapHeader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The identity that a generated record carries in its payload, with a checksum of the whole record, so that a reader
 * validates a record without storing the original.
 *
 * <p>The ID is the first JSON field of the value: 6 hexadecimal digits of partition ID, 8 of sequence and 8 of CRC-32C.
 * A record with a null or empty value carries the same bytes in its first header.
 *
 * @param partitionId the origin partition's index in the {@link HistoryChecker}
 * @param sequence the number of earlier committed records in that partition, or {@link #ABORTED}
 */
public record EventId(int partitionId, int sequence) {
    /** The sequence of every record in a transaction that the producer aborts. */
    public static final int ABORTED = -1;

    /** The encoded size in bytes. */
    public static final int SIZE = 30;

    /** In a compacted topic, a compactable record has the key of the one this many sequences later. */
    public static final int KEY_PERIOD = 16;

    private static final byte[] PREFIX = "{\"id\":\"".getBytes(StandardCharsets.US_ASCII);
    private static final int PARTITION_INDEX = 7;
    private static final int SEQUENCE_INDEX = 13;
    private static final int CHECKSUM_INDEX = 21;
    private static final int END_INDEX = 29;

    /** Writes this ID over the first {@link #SIZE} bytes of the value or of the first header. */
    public void writeTo(long timestamp, byte @Nullable [] key, byte @Nullable [] value, Header[] headers) {
        ByteBuffer valueBuffer = Utils.wrapNullable(value);
        ByteBuffer field = findIdField(valueBuffer, headers);
        if (field == null) {
            throw new IllegalArgumentException("Neither value nor headers[0] has " + SIZE + " bytes for the event ID");
        }
        field.put(0, PREFIX);
        writeHex(field, PARTITION_INDEX, SEQUENCE_INDEX, partitionId);
        writeHex(field, SEQUENCE_INDEX, CHECKSUM_INDEX, sequence);
        field.put(END_INDEX, (byte) '"');
        writeHex(
                field,
                CHECKSUM_INDEX,
                END_INDEX,
                computeChecksum(timestamp, Utils.wrapNullable(key), valueBuffer, headers));
    }

    /** Returns the ID, or null if the record differs from a generated one in more than one last origin header. */
    public static @Nullable EventId readFrom(ConsumerRecord<byte[], byte[]> record) {
        return readFrom(
                record.timestamp(),
                Utils.wrapNullable(record.key()),
                Utils.wrapNullable(record.value()),
                record.headers().toArray());
    }

    /** Like {@link #readFrom(ConsumerRecord)}, for heap buffers. */
    static @Nullable EventId readFrom(
            long timestamp, @Nullable ByteBuffer key, @Nullable ByteBuffer value, Header[] headers) {
        ByteBuffer field = findIdField(value, headers);
        if (field == null
                || readHex(field, CHECKSUM_INDEX, END_INDEX) != computeChecksum(timestamp, key, value, headers)) {
            return null;
        }
        return new EventId(
                readHex(field, PARTITION_INDEX, SEQUENCE_INDEX), readHex(field, SEQUENCE_INDEX, CHECKSUM_INDEX));
    }

    /** Returns whether compaction may remove this record of a compacted topic. All others have a unique key. */
    public static boolean isCompactable(int sequence) {
        return sequence % 2 != 0;
    }

    private static boolean isIdInHeader(@Nullable ByteBuffer value, Header[] headers) {
        return (value == null || !value.hasRemaining()) && headers.length > 0;
    }

    private static @Nullable ByteBuffer findIdField(@Nullable ByteBuffer value, Header[] headers) {
        ByteBuffer field = isIdInHeader(value, headers) ? Utils.wrapNullable(headers[0].value()) : value;
        return field != null && field.remaining() >= SIZE ? field : null;
    }

    private static int computeChecksum(
            long timestamp, @Nullable ByteBuffer key, @Nullable ByteBuffer value, Header[] headers) {
        boolean idInHeader = isIdInHeader(value, headers);
        CRC32C checksum = new CRC32C();
        addInt(checksum, (int) (timestamp >>> Integer.SIZE));
        addInt(checksum, (int) timestamp);
        addField(checksum, key, false);
        addField(checksum, value, !idInHeader);
        boolean copied = headers.length > 0 && headers[headers.length - 1].key().equals(OriginHeader.KEY);
        int originHeaderCount = headers.length - (copied ? GapHeader.countAddedHeaders(headers) : 0);
        for (int index = 0; index < originHeaderCount; index++) {
            Header header = headers[index];
            addField(checksum, ByteBuffer.wrap(header.key().getBytes(StandardCharsets.UTF_8)), false);
            addField(checksum, Utils.wrapNullable(header.value()), idInHeader && index == 0);
        }
        return (int) checksum.getValue();
    }

    private static void addField(CRC32C checksum, @Nullable ByteBuffer field, boolean holdsId) {
        addInt(checksum, field == null ? -1 : field.remaining());
        if (field != null) {
            int startIndex = field.arrayOffset() + field.position();
            if (holdsId) {
                checksum.update(field.array(), startIndex, CHECKSUM_INDEX);
            }
            int skippedSize = holdsId ? END_INDEX : 0;
            checksum.update(field.array(), startIndex + skippedSize, field.remaining() - skippedSize);
        }
    }

    private static void addInt(CRC32C checksum, int value) {
        for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
            checksum.update(value >>> shift);
        }
    }

    private static void writeHex(ByteBuffer field, int startIndex, int endIndex, int value) {
        for (int index = startIndex; index < endIndex; index++) {
            field.put(index, (byte) Character.forDigit((value >>> (4 * (endIndex - 1 - index))) & 0xf, 16));
        }
    }

    private static int readHex(ByteBuffer field, int startIndex, int endIndex) {
        int value = 0;
        for (int index = startIndex; index < endIndex; index++) {
            value = (value << 4) | Character.digit(field.get(field.position() + index), 16);
        }
        return value;
    }
}
