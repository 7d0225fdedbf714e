package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.PartitionHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;

/**
 * The read position in one partition at one site. A {@code read_committed} fetch also returns the aborted batches, so the
 * cursor derives from it what consumers of both isolation levels receive, and passes that to the checker without a copy.
 */
final class FetchCursor {
    private final HistoryChecker checker;
    private final PartitionHistory partition;
    private final int site;
    private long offset;

    /** When the last fetch was sent that reached the end of the log. Unread records have arrived since then. */
    private int completeMs;

    FetchCursor(HistoryChecker checker, PartitionHistory partition, int site, int nowMs) {
        this.checker = checker;
        this.partition = partition;
        this.site = site;
        completeMs = nowMs;
    }

    TopicPartition getTopicPartition() {
        return partition.getTopicPartition(site);
    }

    long getOffset() {
        return offset;
    }

    /** Applies the result of a successful fetch at {@link #getOffset}, and returns whether it has reached the end of the log. */
    boolean applyFetch(PartitionData data, int sentMs, BufferSupplier buffers) {
        if (FetchResponse.recordsSize(data) > 0) {
            applyBatches(data, buffers);
            partition.recordReadOffset(site, offset);
        }
        if (offset < data.lastStableOffset()) {
            return false;
        }
        completeMs = sentMs;
        partition.recordReadTime(site, sentMs);
        partition.recordUnstableOffsets(site, data.highWatermark() - data.lastStableOffset());
        return true;
    }

    /** Lets the unread records count as lag until {@code timeMs}, because no fetch has reached the end of the log since. */
    void recordOverdueRead(int timeMs) {
        partition.recordReadTime(site, Math.max(completeMs, timeMs));
    }

    private void applyBatches(PartitionData data, BufferSupplier buffers) {
        List<AbortedTransaction> abortedTransactions =
                new ArrayList<>(Objects.requireNonNullElse(data.abortedTransactions(), List.of()));
        abortedTransactions.sort(Comparator.comparingLong(AbortedTransaction::firstOffset));
        Set<Long> abortedProducerIds = new HashSet<>();
        int nextIndex = 0;
        for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
            batch.ensureValid();
            while (nextIndex < abortedTransactions.size()
                    && abortedTransactions.get(nextIndex).firstOffset() <= batch.lastOffset()) {
                abortedProducerIds.add(abortedTransactions.get(nextIndex++).producerId());
            }
            boolean aborted = batch.isTransactional() && abortedProducerIds.contains(batch.producerId());
            try (CloseableIterator<Record> records = batch.streamingIterator(buffers)) {
                while (records.hasNext()) {
                    Record record = records.next();
                    if (batch.isControlBatch()) {
                        if (ControlRecordType.parse(record.key()) == ControlRecordType.ABORT) {
                            abortedProducerIds.remove(batch.producerId());
                        }
                    } else if (record.offset() >= offset) {
                        checker.recordStoredRecord(partition, site, record, aborted, completeMs);
                    }
                }
            }
            offset = Math.max(offset, batch.nextOffset());
        }
    }
}
