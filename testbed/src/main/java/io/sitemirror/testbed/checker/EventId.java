package io.sitemirror.testbed.checker;

import io.sitemirror.client.OriginHeader;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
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
        byte[] field = findIdField(value, headers);
        if (field == null) {
            throw new IllegalArgumentException("Neither value nor headers[0] has " + SIZE + " bytes for the event ID");
        }
        System.arraycopy(PREFIX, 0, field, 0, PREFIX.length);
        writeHex(field, PARTITION_INDEX, SEQUENCE_INDEX, partitionId);
        writeHex(field, SEQUENCE_INDEX, CHECKSUM_INDEX, sequence);
        field[END_INDEX] = '"';
        writeHex(field, CHECKSUM_INDEX, END_INDEX, computeChecksum(field, timestamp, key, value, headers));
    }

    /** Returns the ID, or null if the record differs from a generated one in more than one last origin header. */
    public static @Nullable EventId readFrom(ConsumerRecord<byte[], byte[]> record) {
        Header[] headers = record.headers().toArray();
        byte[] field = findIdField(record.value(), headers);
        if (field == null
                || readHex(field, CHECKSUM_INDEX, END_INDEX)
                        != computeChecksum(field, record.timestamp(), record.key(), record.value(), headers)) {
            return null;
        }
        return new EventId(
                readHex(field, PARTITION_INDEX, SEQUENCE_INDEX), readHex(field, SEQUENCE_INDEX, CHECKSUM_INDEX));
    }

    /** Returns whether compaction may remove this record of a compacted topic. All others have a unique key. */
    public static boolean isCompactable(int sequence) {
        return sequence % 2 != 0;
    }

    private static byte @Nullable [] findIdField(byte @Nullable [] value, Header[] headers) {
        byte[] field = (value == null || value.length == 0) && headers.length > 0 ? headers[0].value() : value;
        return field != null && field.length >= SIZE ? field : null;
    }

    private static int computeChecksum(
            byte[] idField, long timestamp, byte @Nullable [] key, byte @Nullable [] value, Header[] headers) {
        CRC32C checksum = new CRC32C();
        addInt(checksum, (int) (timestamp >>> Integer.SIZE));
        addInt(checksum, (int) timestamp);
        addField(checksum, key, idField);
        addField(checksum, value, idField);
        for (int index = 0; index < headers.length; index++) {
            Header header = headers[index];
            if (index < headers.length - 1 || !header.key().equals(OriginHeader.KEY)) {
                addField(checksum, header.key().getBytes(StandardCharsets.UTF_8), idField);
                addField(checksum, header.value(), idField);
            }
        }
        return (int) checksum.getValue();
    }

    private static void addField(CRC32C checksum, byte @Nullable [] field, byte[] idField) {
        addInt(checksum, field == null ? -1 : field.length);
        if (field == idField) {
            checksum.update(idField, 0, CHECKSUM_INDEX);
            checksum.update(idField, END_INDEX, idField.length - END_INDEX);
        } else if (field != null) {
            checksum.update(field);
        }
    }

    private static void addInt(CRC32C checksum, int value) {
        for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
            checksum.update(value >>> shift);
        }
    }

    private static void writeHex(byte[] bytes, int startIndex, int endIndex, int value) {
        for (int index = startIndex; index < endIndex; index++) {
            bytes[index] = (byte) Character.forDigit((value >>> (4 * (endIndex - 1 - index))) & 0xf, 16);
        }
    }

    private static int readHex(byte[] bytes, int startIndex, int endIndex) {
        int value = 0;
        for (int index = startIndex; index < endIndex; index++) {
            value = (value << 4) | Character.digit(bytes[index], 16);
        }
        return value;
    }
}
