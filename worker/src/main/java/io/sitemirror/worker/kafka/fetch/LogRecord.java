package io.sitemirror.worker.kafka.fetch;

import io.sitemirror.worker.kafka.RawHeader;
import java.nio.ByteBuffer;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * A record as a consumer sees it. Its buffers are shared and must not be modified.
 *
 * @param timestamp the batch's append time in a {@code LogAppendTime} topic
 */
@SuppressWarnings("ArrayRecordComponent") // Kafka's own representation of headers, which avoids a copy per record.
public record LogRecord(
        long offset,
        long timestamp,
        @Nullable ByteBuffer key,
        @Nullable ByteBuffer value,
        Header[] headers) {
    /** Returns the size that counts against a {@link RecordSizeLimit}. */
    public long getHeapSize() {
        long size = (long) RecordSizeLimit.RECORD_OVERHEAD
                + (key == null ? 0 : key.remaining())
                + (value == null ? 0 : value.remaining());
        for (Header header : headers) {
            size += RecordSizeLimit.HEADER_OVERHEAD + RawHeader.of(header).getDataSize();
        }
        return size;
    }
}
