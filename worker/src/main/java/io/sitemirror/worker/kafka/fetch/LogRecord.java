package io.sitemirror.worker.kafka.fetch;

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
        Header[] headers) {}
