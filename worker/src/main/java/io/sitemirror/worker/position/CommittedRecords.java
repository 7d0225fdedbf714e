package io.sitemirror.worker.position;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The latest committed value of each key of a partition that is read uncommitted. Unlike a {@code read_committed} fetch, it can
 * pass a transaction whose outcome is known but whose marker is missing.
 */
final class CommittedRecords {
    private record Version(long offset, @Nullable ByteBuffer value) {}

    private final Map<ByteBuffer, Version> committed = new LinkedHashMap<>();
    private final Map<Long, Map<ByteBuffer, Version>> openTransactions = new HashMap<>();

    /** Ignores non-transactional batches. Workers write none, so they come from a misdirected producer. */
    void applyBatch(LogBatch batch) {
        if (batch.isMarker()) {
            endTransaction(batch.producerId(), batch.kind() == LogBatch.Kind.COMMIT_MARKER);
        } else if (batch.kind() == LogBatch.Kind.TRANSACTIONAL) {
            Map<ByteBuffer, Version> versions =
                    openTransactions.computeIfAbsent(batch.producerId(), unused -> new LinkedHashMap<>());
            for (LogRecord record : batch.readRecords()) {
                if (record.key() != null) {
                    versions.put(
                            copyBuffer(record.key()),
                            new Version(record.offset(), record.value() == null ? null : copyBuffer(record.value())));
                }
            }
        }
    }

    void endTransaction(long producerId, boolean commit) {
        Map<ByteBuffer, Version> versions = openTransactions.remove(producerId);
        if (commit && versions != null) {
            versions.forEach((key, version) -> committed.merge(
                    key, version, (previous, next) -> previous.offset() > next.offset() ? previous : next));
        }
    }

    /** Returns a view of the producer IDs that have an open transaction. */
    Set<Long> getOpenProducerIds() {
        return openTransactions.keySet();
    }

    /** Removes and returns the committed values, without tombstones. */
    Map<ByteBuffer, ByteBuffer> takeValues() {
        Map<ByteBuffer, ByteBuffer> values = new LinkedHashMap<>();
        committed.forEach((key, version) -> {
            if (version.value() != null) {
                values.put(key, version.value());
            }
        });
        committed.clear();
        return values;
    }

    private static ByteBuffer copyBuffer(ByteBuffer buffer) {
        return ByteBuffer.allocate(buffer.remaining()).put(buffer.duplicate()).flip();
    }
}
