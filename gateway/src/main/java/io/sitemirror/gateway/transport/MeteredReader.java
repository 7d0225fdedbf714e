package io.sitemirror.gateway.transport;

import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Estimates the heap that a request occupies until it is answered, and stops its parser at a limit. Two bytes on the wire can
 * become several objects, so a request's length bounds nothing.
 */
final class MeteredReader extends ByteBufferAccessor {
    /** A field's share of its object, and of the local request and the response that are derived from it. */
    static final int FIELD_BYTES = 48;

    /** A string can be a topic, whose name is then derived and described once per site. */
    private static final int STRING_BYTES = 512;

    /** The parser allocates an array of any announced length up to {@link #remaining}. */
    private static final int MAX_ARRAY_LENGTH = 1 << 20;

    private long heapBytes;

    MeteredReader(ByteBuffer buffer) {
        super(buffer);
    }

    long getHeapBytes() {
        return heapBytes;
    }

    @Override
    public int remaining() {
        return Math.min(super.remaining(), MAX_ARRAY_LENGTH);
    }

    @Override
    public short readShort() {
        addBytes(FIELD_BYTES);
        return super.readShort();
    }

    @Override
    public int readInt() {
        addBytes(FIELD_BYTES);
        return super.readInt();
    }

    @Override
    public long readLong() {
        addBytes(FIELD_BYTES);
        return super.readLong();
    }

    @Override
    public int readUnsignedVarint() {
        addBytes(FIELD_BYTES);
        return super.readUnsignedVarint();
    }

    @Override
    public byte[] readArray(int size) {
        addBytes(2L * Math.min(size, super.remaining()));
        return super.readArray(size);
    }

    @Override
    public String readString(int length) {
        addBytes(length > 0 ? STRING_BYTES : 0);
        return super.readString(length);
    }

    private void addBytes(long bytes) {
        heapBytes += bytes;
        if (heapBytes > Limits.MAX_PARSED_REQUEST_BYTES) {
            throw new RecordTooLargeException(
                    "The request has too many topics or partitions: it would occupy more than "
                            + Limits.MAX_PARSED_REQUEST_BYTES + " bytes when parsed");
        }
    }
}
