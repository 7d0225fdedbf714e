package io.sitemirror.gateway.testing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.gateway.log.FetchedPartition;
import io.sitemirror.gateway.log.LocalPrefix;
import io.sitemirror.gateway.log.LogAccess;
import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.log.Provenance;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/** A partition in memory, which knows the expected virtual offset of each record. It is its own {@link Provenance}. */
public final class SimulatedLog implements LogAccess, Provenance {
    public static final long SINK_PRODUCER_ID = 7;

    /** A record, whose value is its virtual offset in decimal. */
    public record Entry(long localOffset, long virtualOffset) {}

    private record Batch(long endOffset, int epoch, ByteBuffer bytes) {}

    private final List<Batch> batches = new ArrayList<>();
    private final List<Entry> entries = new ArrayList<>();
    private final Set<Long> sinkProducerIds = new HashSet<>(Set.of(SINK_PRODUCER_ID));
    private final List<Long> segmentStarts = new ArrayList<>();
    private final boolean copy;
    private long startOffset;
    private long endOffset;
    private int leaderEpoch;
    private int originIncarnation;
    private int readBytes = 300;
    private int readCount;
    private int passedMarkerCount;
    private boolean convertsDeletedOffsets;
    private LocalPrefix prefix = LocalPrefix.NONE;

    public SimulatedLog(boolean copy) {
        this.copy = copy;
    }

    /** The low bits of an origin's topic ID are its incarnation. */
    public static Uuid getTopicId(int incarnation) {
        return new Uuid(1, incarnation);
    }

    /** Returns the virtual offset of a record in the first incarnation and leader epoch. */
    public static long toPosition(long originOffset) {
        return VirtualOffsets.encodeOffset(0, 0, originOffset);
    }

    /** Returns a log of the current leader epoch, with nothing cached. */
    public PartitionLog openLog() {
        return openLog(() -> this);
    }

    public PartitionLog openLog(Supplier<Provenance> provenances) {
        return new PartitionLog(
                new TopicIdPartition(getTopicId(0), 0, copy ? "north.orders" : "orders"),
                copy,
                0,
                leaderEpoch,
                new AtomicInteger(),
                provenances);
    }

    /** Returns the records from the log start on. */
    public List<Entry> listEntries() {
        return entries.stream()
                .filter(entry -> entry.localOffset() >= startOffset)
                .toList();
    }

    public long getEndOffset() {
        return endOffset;
    }

    public int getReadCount() {
        return readCount;
    }

    public void setReadBytes(int readBytes) {
        this.readBytes = readBytes;
    }

    public void electLeader() {
        leaderEpoch++;
    }

    /** Makes an empty origin the successor of a topic that had records. */
    public void addFormerTopic() {
        originIncarnation++;
    }

    public void deleteRecords(long offset) {
        startOffset = offset;
    }

    /** Empties a copy of the first incarnation and leader epoch, whose offsets the workers still convert. */
    public void expireRecords() {
        startOffset = endOffset;
        convertsDeletedOffsets = true;
    }

    /** Lets the workers convert the offsets after the last record to a position after an origin's marker. */
    public void passOriginMarker() {
        passedMarkerCount++;
    }

    /** Removes a batch that is not the last, and keeps the log start. */
    public void compactBatch(int index) {
        long baseOffset = index == 0 ? 0 : batches.get(index - 1).endOffset();
        long batchEndOffset = batches.remove(index).endOffset();
        entries.removeIf(entry -> entry.localOffset() >= baseOffset && entry.localOffset() < batchEndOffset);
    }

    public void truncateBatches(int batchCount) {
        batches.subList(batches.size() - batchCount, batches.size()).clear();
        endOffset = batches.isEmpty() ? 0 : batches.get(batches.size() - 1).endOffset();
        entries.removeIf(entry -> entry.localOffset() >= endOffset);
    }

    public void setPrefix(LocalPrefix prefix) {
        this.prefix = prefix;
    }

    /** Marks the end of a lost tail or a former topic in a copy. */
    public void startSegment() {
        segmentStarts.add(endOffset);
    }

    /** Appends a batch without origin headers, as an origin or an adopted topic has. */
    public void appendRecords(int count) {
        appendRecords(count, -1);
    }

    public void appendRecords(int count, long producerId) {
        MemoryRecordsBuilder builder = createBuilder(CompressionType.NONE, producerId);
        for (long offset = endOffset; offset < endOffset + count; offset++) {
            addRecord(builder, offset, VirtualOffsets.encodeOffset(0, leaderEpoch, offset), new Header[0]);
        }
        addBatch(builder.build(), count);
    }

    /** Appends a batch to a copy. A null header stands for a record that compaction has removed. */
    public void appendCopies(CompressionType compression, long producerId, List<OriginHeader> headers) {
        MemoryRecordsBuilder builder = createBuilder(compression, producerId);
        for (int index = 0; index < headers.size(); index++) {
            OriginHeader header = headers.get(index);
            if (header != null) {
                int incarnation = (int) header.topicId().getLeastSignificantBits();
                addRecord(
                        builder,
                        endOffset + index,
                        VirtualOffsets.encodeOffset(incarnation, header.leaderEpoch(), header.offset()),
                        new Header[] {
                            new RecordHeader("other", new byte[3]), new RecordHeader(OriginHeader.KEY, header.encode())
                        });
            }
        }
        builder.overrideLastOffset(endOffset + headers.size() - 1);
        addBatch(builder.build(), headers.size());
    }

    /** Appends copies of consecutive origin records of the first incarnation. */
    public void appendCopies(int originEpoch, long originOffset, int count) {
        appendCopies(
                CompressionType.NONE,
                SINK_PRODUCER_ID,
                LongStream.range(originOffset, originOffset + count)
                        .mapToObj(offset -> new OriginHeader(getTopicId(0), originEpoch, offset))
                        .toList());
    }

    public void appendMarker(long producerId) {
        addBatch(
                MemoryRecords.withEndTransactionMarker(
                        endOffset,
                        0,
                        leaderEpoch,
                        producerId,
                        (short) 0,
                        new EndTransactionMarker(ControlRecordType.ABORT, 0)),
                1);
    }

    /** Returns a broker's answer to a fetch. It has at least one batch if any exists, and can end within one. */
    public FetchedPartition fetchPartition(long offset) {
        FetchedPartition result = new FetchedPartition();
        result.highWatermark = endOffset;
        result.lastStableOffset = endOffset;
        if (offset < startOffset || offset > endOffset) {
            result.errorCode = Errors.OFFSET_OUT_OF_RANGE.code();
            return result;
        }
        ByteBuffer output = null;
        for (Batch batch : batches) {
            if (batch.endOffset() > offset && (output == null || output.hasRemaining())) {
                output = output == null
                        ? ByteBuffer.allocate(Math.max(readBytes, batch.bytes().limit()))
                        : output;
                output.put(batch.bytes()
                        .slice(0, Math.min(output.remaining(), batch.bytes().limit())));
            }
        }
        result.records =
                output == null ? FetchedPartition.NO_RECORDS : output.flip().slice();
        return result;
    }

    @Override
    public CompletableFuture<Long> fetchStartOffset(PartitionLog log) {
        return completedFuture(startOffset);
    }

    @Override
    public CompletableFuture<Long> fetchHighWatermark(PartitionLog log) {
        return completedFuture(endOffset);
    }

    @Override
    public CompletableFuture<Long> fetchEpochEnd(PartitionLog log, int epoch) {
        return completedFuture(
                epoch > leaderEpoch
                        ? -1
                        : batches.stream()
                                .filter(batch -> batch.epoch() <= epoch)
                                .mapToLong(Batch::endOffset)
                                .max()
                                .orElse(0));
    }

    @Override
    public CompletableFuture<ByteBuffer> readBatches(PartitionLog log, long offset) {
        readCount++;
        FetchedPartition result = fetchPartition(offset);
        assertThat(Errors.forCode(result.errorCode)).isEqualTo(Errors.NONE);
        return completedFuture(result.records);
    }

    @Override
    public int findIncarnation(long localOffset, Uuid originTopicId, int originEpoch, long originOffset) {
        return originTopicId.getMostSignificantBits() == 1
                ? (int) originTopicId.getLeastSignificantBits()
                : UNKNOWN_INCARNATION;
    }

    @Override
    public CompletableFuture<Void> refresh(Currency currency) {
        return completedFuture(null);
    }

    @Override
    public boolean isValid() {
        return true;
    }

    @Override
    public boolean isOutdated() {
        return false;
    }

    @Override
    public int predictIncarnation(int epoch, long offset) {
        return originIncarnation;
    }

    @Override
    public int findEpochBefore(long offset) {
        return batches.stream()
                .filter(batch -> batch.endOffset() >= offset)
                .mapToInt(Batch::epoch)
                .findFirst()
                .orElse(leaderEpoch);
    }

    @Override
    public OriginPosition decodePosition(long position) {
        long offset = position - VirtualOffsets.encodeOffset(0, leaderEpoch, 0);
        return VirtualOffsets.isSameEpoch(offset, 0) ? new OriginPosition(getTopicId(0), leaderEpoch, offset) : null;
    }

    @Override
    public long getLatestEpochStart() {
        long last = entries.isEmpty() ? 0 : entries.get(entries.size() - 1).virtualOffset();
        return entries.stream()
                .mapToLong(Entry::virtualOffset)
                .filter(offset -> VirtualOffsets.isSameEpoch(offset, last))
                .min()
                .orElse(originIncarnation == 0 ? VirtualOffsets.BEGINNING : toPosition(0));
    }

    @Override
    public Writer findWriter(long producerId, long baseOffset, long batchEndOffset) {
        return sinkProducerIds.contains(producerId) ? Writer.WORKER : Writer.UNKNOWN;
    }

    @Override
    public LocalPrefix getPrefix() {
        return prefix;
    }

    @Override
    public List<Long> listSegmentStarts() {
        return segmentStarts;
    }

    @Override
    public CompletableFuture<Conversion> fetchPositionBefore(long localOffset) {
        long offset = entries.stream()
                .filter(entry -> entry.localOffset() < localOffset)
                .mapToLong(entry -> entry.virtualOffset() + 1 - toPosition(0))
                .max()
                .orElse(0);
        offset += entries.stream().allMatch(entry -> entry.localOffset() < localOffset) ? passedMarkerCount : 0;
        return completedFuture(
                convertsDeletedOffsets
                        ? new Conversion(new OriginPosition(getTopicId(0), 0, offset), true)
                        : new Conversion(new OriginPosition(getTopicId(0), -1, 0), false));
    }

    @Override
    public void addMarkerProducer(long producerId) {
        sinkProducerIds.add(producerId);
    }

    private MemoryRecordsBuilder createBuilder(CompressionType compression, long producerId) {
        return MemoryRecords.builder(
                ByteBuffer.allocate(256),
                RecordBatch.MAGIC_VALUE_V2,
                Compression.of(compression).build(),
                TimestampType.CREATE_TIME,
                endOffset,
                RecordBatch.NO_TIMESTAMP,
                producerId,
                (short) (producerId < 0 ? -1 : 0),
                producerId < 0 ? -1 : 0,
                false,
                leaderEpoch);
    }

    private void addRecord(MemoryRecordsBuilder builder, long localOffset, long virtualOffset, Header[] headers) {
        builder.appendWithOffset(
                localOffset, virtualOffset % 1_000, null, Utils.utf8(Long.toString(virtualOffset)), headers);
        entries.add(new Entry(localOffset, virtualOffset));
    }

    private void addBatch(MemoryRecords records, int offsetCount) {
        endOffset += offsetCount;
        batches.add(new Batch(endOffset, leaderEpoch, records.buffer()));
    }
}
