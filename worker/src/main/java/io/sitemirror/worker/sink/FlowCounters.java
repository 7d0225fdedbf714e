package io.sitemirror.worker.sink;

import io.sitemirror.worker.feed.OriginRecord;
import java.nio.ByteBuffer;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** What this worker has appended for one origin since it started. */
final class FlowCounters {
    private long recordCount;
    private long byteCount;

    void addRecord(OriginRecord record) {
        recordCount++;
        byteCount += getLength(record.key()) + getLength(record.value());
        for (Header header : record.headers()) {
            byte[] value = header.value();
            byteCount += header.key().length() + (value == null ? 0L : value.length);
        }
    }

    long getRecordCount() {
        return recordCount;
    }

    long getByteCount() {
        return byteCount;
    }

    private static long getLength(@Nullable ByteBuffer buffer) {
        return buffer == null ? 0 : buffer.remaining();
    }
}
