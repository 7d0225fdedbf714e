package io.sitemirror.client;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;

/**
 * The origin coordinates of a copied record, stored as its last header.
 *
 * <p>Format version 1, big-endian: version (1 byte), topic ID (16), leader epoch (4), offset (8).
 *
 * @param topicId incarnation of the origin topic
 * @param leaderEpoch leader epoch of the record at its origin
 * @param offset offset of the record at its origin
 */
public record OriginHeader(Uuid topicId, int leaderEpoch, long offset) {
    /** The header key. */
    public static final String KEY = "sitemirror.origin";

    /** The length of the header value in bytes. */
    public static final int SIZE = 29;

    private static final byte VERSION = 1;

    /**
     * Decodes a header value.
     *
     * @throws IllegalArgumentException if {@code value} has an unknown version or a wrong length
     */
    public static OriginHeader decode(byte[] value) {
        if (!hasKnownFormat(value)) {
            throw new IllegalArgumentException(
                    "Invalid %s header: expected version %d with %d bytes, found version %s with %d bytes"
                            .formatted(KEY, VERSION, SIZE, value.length == 0 ? "none" : value[0], value.length));
        }
        ByteBuffer buffer = ByteBuffer.wrap(value, 1, SIZE - 1);
        return new OriginHeader(new Uuid(buffer.getLong(), buffer.getLong()), buffer.getInt(), buffer.getLong());
    }

    /**
     * Returns the coordinates in the last of a record's {@code headers}, or nothing if that is not a valid origin header.
     * Only a record of a remote topic has coordinates: an application may have forwarded the header to another topic.
     */
    public static Optional<OriginHeader> find(Header[] headers) {
        if (headers.length == 0 || !KEY.equals(headers[headers.length - 1].key())) {
            return Optional.empty();
        }
        byte[] value = headers[headers.length - 1].value();
        return value != null && hasKnownFormat(value)
                ? Optional.of(decode(value))
                        .filter(header -> header.offset >= 0 && header.leaderEpoch >= OriginPosition.UNKNOWN_EPOCH)
                : Optional.empty();
    }

    private static boolean hasKnownFormat(byte[] value) {
        return value.length == SIZE && value[0] == VERSION;
    }

    /** Returns the header value. */
    public byte[] encode() {
        byte[] value = new byte[SIZE];
        ByteBuffer.wrap(value)
                .put(VERSION)
                .putLong(topicId.getMostSignificantBits())
                .putLong(topicId.getLeastSignificantBits())
                .putInt(leaderEpoch)
                .putLong(offset);
        return value;
    }

    /** Returns whether a consumer at {@code position} has passed this record, and not one that it replaced. */
    public boolean isBefore(OriginPosition position) {
        return topicId.equals(position.topicId())
                && leaderEpoch <= position.leaderEpoch()
                && offset < position.offset();
    }

    /** Returns the position directly after this record. */
    public OriginPosition getNextPosition() {
        return new OriginPosition(topicId, leaderEpoch, offset + 1);
    }
}
