package io.sitemirror.worker.kafka.fetch;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/** The checksummed batches that one fetch returned for one partition. */
final class FetchedPartition {
    private final PartitionData data;
    private final LogPosition fetchPosition;
    private final List<LogBatch> batches = new ArrayList<>();

    /** Indexes of aborted batches, and of control batches that are not transaction markers. */
    private final BitSet omittedBatches = new BitSet(0);

    private @Nullable KafkaException corruption;

    FetchedPartition(PartitionData data, LogPosition fetchPosition, BufferSupplier buffers) {
        this.data = data;
        this.fetchPosition = fetchPosition;
        try {
            addBatches(((MemoryRecords) FetchResponse.recordsOrFail(data)).buffer(), buffers);
        } catch (KafkaException e) {
            // The valid prefix is delivered; the next fetch starts at the corrupt batch.
            corruption = batches.isEmpty() ? e : null;
        } catch (RuntimeException e) {
            corruption = batches.isEmpty()
                    ? new InvalidRecordException(
                            "The batch at offset " + fetchPosition.offset() + " cannot be parsed: " + e, e)
                    : null;
        }
        if (data.abortedTransactions() != null && !data.abortedTransactions().isEmpty()) {
            omitAbortedBatches();
        }
    }

    PartitionData getData() {
        return data;
    }

    boolean isEmpty() {
        return batches.isEmpty();
    }

    /** Returns the error if the first batch is corrupt. */
    @Nullable
    KafkaException getCorruption() {
        return corruption;
    }

    /** Returns the batches after {@code position}, or null if no batch boundary has its offset and leader epoch. */
    @Nullable
    LogChunk createChunk(LogPosition position) {
        int firstIndex = 0;
        LogPosition boundary = fetchPosition;
        while (boundary.offset() < position.offset() && firstIndex < batches.size()) {
            boundary = getPositionAfter(firstIndex++);
        }
        if (boundary.offset() != position.offset()
                || (boundary.leaderEpoch() != position.leaderEpoch()
                        && position.leaderEpoch() != LogReader.UNKNOWN_EPOCH)) {
            return null;
        }
        List<LogBatch> visibleBatches = new ArrayList<>(batches.size() - firstIndex);
        for (int index = firstIndex; index < batches.size(); index++) {
            if (!omittedBatches.get(index)) {
                visibleBatches.add(batches.get(index));
            }
        }
        int omittedIndex = omittedBatches.nextSetBit(firstIndex);
        return new LogChunk(
                visibleBatches,
                firstIndex == batches.size() ? position : getPositionAfter(batches.size() - 1),
                data.logStartOffset(),
                data.lastStableOffset(),
                data.highWatermark(),
                omittedIndex < 0 ? Long.MAX_VALUE : batches.get(omittedIndex).baseOffset());
    }

    private LogPosition getPositionAfter(int batchIndex) {
        LogBatch batch = batches.get(batchIndex);
        return new LogPosition(batch.leaderEpoch(), batch.lastOffset() + 1);
    }

    /** Kafka's classes parse markers and old formats, report corruption, and end the loop at a truncated batch. */
    private void addBatches(ByteBuffer records, BufferSupplier buffers) {
        int index = records.position();
        while (records.limit() - index >= Records.LOG_OVERHEAD) {
            int remainingSize = records.limit() - index;
            long size = (long) Records.LOG_OVERHEAD + records.getInt(index + Records.SIZE_OFFSET);
            // A copy, so that a batch that waits in a queue retains its own size and not the whole response.
            byte[] bytes = new byte[size < 0 || size > remainingSize ? 0 : (int) size];
            records.get(index, bytes);
            BatchHeader header = new BatchHeader(bytes);
            if (header.hasCurrentFormat() && !header.isControlBatch() && header.hasValidChecksum()) {
                if (header.getLastOffset() >= fetchPosition.offset()) {
                    addDataBatch(header, buffers);
                }
            } else {
                RecordBatch batch = MemoryRecords.readableRecords(records.slice(index, remainingSize))
                        .firstBatch();
                if (batch == null) {
                    return;
                }
                batch.ensureValid();
                if (batch.lastOffset() >= fetchPosition.offset()) {
                    addMarkerOrLegacyBatch(batch, bytes, buffers);
                }
            }
            index += bytes.length;
        }
    }

    private void addDataBatch(BatchHeader header, BufferSupplier buffers) {
        byte[] bytes = header.bytes();
        long firstOffset = fetchPosition.offset();
        batches.add(new LogBatch(
                header.getBaseOffset(),
                header.getLastOffset(),
                header.getLeaderEpoch(),
                header.getProducerId(),
                header.getProducerEpoch(),
                header.getBaseSequence(),
                header.isTransactional() ? LogBatch.Kind.TRANSACTIONAL : LogBatch.Kind.NON_TRANSACTIONAL,
                header.getCodec().name,
                bytes.length,
                header.getMaxTimestamp(),
                () -> BatchDecoder.openBatch(bytes, firstOffset, buffers, RecordSizeLimit.DEFAULT)));
    }

    private void addMarkerOrLegacyBatch(RecordBatch batch, byte[] bytes, BufferSupplier buffers) {
        LogBatch.Kind kind = batch.isTransactional() ? LogBatch.Kind.TRANSACTIONAL : LogBatch.Kind.NON_TRANSACTIONAL;
        long firstOffset = fetchPosition.offset();
        Supplier<RecordIterator> records = () -> RecordIterator.of(List.of());
        if (batch.isControlBatch()) {
            // Compaction can leave a control batch without its record.
            var iterator = batch.iterator();
            switch (iterator.hasNext() ? ControlRecordType.parse(iterator.next().key()) : ControlRecordType.UNKNOWN) {
                case COMMIT -> kind = LogBatch.Kind.COMMIT_MARKER;
                case ABORT -> kind = LogBatch.Kind.ABORT_MARKER;
                default -> omittedBatches.set(batches.size());
            }
        } else {
            records = () -> BatchDecoder.openBatch(bytes, firstOffset, buffers, RecordSizeLimit.DEFAULT);
        }
        // Kafka finds the base offset of an old format by decompressing the whole batch.
        long baseOffset = batch.magic() < RecordBatch.MAGIC_VALUE_V2 && batch.isCompressed()
                ? (batches.isEmpty()
                        ? firstOffset
                        : getPositionAfter(batches.size() - 1).offset())
                : batch.baseOffset();
        batches.add(new LogBatch(
                baseOffset,
                batch.lastOffset(),
                batch.partitionLeaderEpoch(),
                batch.producerId(),
                batch.producerEpoch(),
                batch.baseSequence(),
                kind,
                batch.compressionType().name,
                batch.sizeInBytes(),
                batch.maxTimestamp(),
                records));
    }

    private void omitAbortedBatches() {
        PriorityQueue<AbortedTransaction> transactions =
                new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
        transactions.addAll(data.abortedTransactions());
        Set<Long> abortingProducers = new HashSet<>();
        for (int index = 0; index < batches.size(); index++) {
            LogBatch batch = batches.get(index);
            while (!transactions.isEmpty() && transactions.element().firstOffset() <= batch.lastOffset()) {
                abortingProducers.add(transactions.remove().producerId());
            }
            if (batch.kind() == LogBatch.Kind.ABORT_MARKER) {
                abortingProducers.remove(batch.producerId());
            } else if (batch.kind() == LogBatch.Kind.TRANSACTIONAL && abortingProducers.contains(batch.producerId())) {
                omittedBatches.set(index);
            }
        }
    }
}
