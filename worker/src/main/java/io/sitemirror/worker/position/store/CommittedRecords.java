package io.sitemirror.worker.position.store;

import com.google.protobuf.ByteString;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The latest committed value of each key of a partition that is read uncommitted. */
final class CommittedRecords {
    private record Version(long offset, @Nullable ByteString value) {}

    private final Map<ByteString, Version> committed = new LinkedHashMap<>();
    private final Map<Long, List<LogBatch>> openTransactions = new HashMap<>();
    private final Set<Long> transactionalProducerIds = new LinkedHashSet<>();
    private long lastTransactionOffset = -1;
    private long sizeBytes;

    long getSizeBytes() {
        return sizeBytes;
    }

    void applyBatch(LogBatch batch) {
        if (batch.kind() == LogBatch.Kind.NON_TRANSACTIONAL) {
            commitBatch(batch);
        } else if (batch.kind() == LogBatch.Kind.TRANSACTIONAL) {
            transactionalProducerIds.add(batch.producerId());
            openTransactions
                    .computeIfAbsent(batch.producerId(), unused -> new ArrayList<>())
                    .add(batch);
        } else {
            List<LogBatch> batches = openTransactions.remove(batch.producerId());
            if (batches != null && batch.kind() == LogBatch.Kind.COMMIT_MARKER) {
                batches.forEach(this::commitBatch);
                lastTransactionOffset =
                        Math.max(lastTransactionOffset, batches.get(0).baseOffset());
            }
        }
    }

    /** Returns the committed records. A transaction without a marker counts as aborted. */
    FencedPartition.Content getContent(long endOffset) {
        Map<ByteString, ByteString> values = new LinkedHashMap<>();
        committed.forEach((key, version) -> {
            if (version.value() != null) {
                values.put(key, version.value());
            }
        });
        return new FencedPartition.Content(values, endOffset, lastTransactionOffset, transactionalProducerIds);
    }

    private void commitBatch(LogBatch batch) {
        for (LogRecord record : batch.readRecords()) {
            if (record.key() == null) {
                continue;
            }
            ByteString key = ByteString.copyFrom(record.key().duplicate());
            Version previous = committed.get(key);
            if (previous == null || previous.offset() <= record.offset()) {
                ByteString value = record.value() == null
                        ? null
                        : ByteString.copyFrom(record.value().duplicate());
                committed.put(key, new Version(record.offset(), value));
                sizeBytes += FencedPartition.estimateBytes(key, value)
                        - FencedPartition.estimateBytes(key, previous == null ? null : previous.value());
            }
        }
    }
}
