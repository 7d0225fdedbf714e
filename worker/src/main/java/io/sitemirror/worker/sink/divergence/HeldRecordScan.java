package io.sitemirror.worker.sink.divergence;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.PackedRecords;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.offsetsync.log.CopiedBatchFilter;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.source.CopySeek;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;

/**
 * Finds the received records that earlier segments of the copy already hold. A second unclean election brings a lost tail
 * back, and a peer can have it under another history ID, so only a comparison of the records shows that.
 */
public final class HeldRecordScan implements LogListener, Cancellable {
    private final SearchScope scope;
    private final OffsetMap map;
    private final Uuid topicId;
    private final PackedRecords records;
    private final int firstIndex;
    private final IntConsumer onResult;
    private final Queue<Integer> segmentIndexes;
    private final CopiedBatchFilter filter;
    private Cancellable operation = () -> {};
    private long copyEndOffset;
    private int nextIndex;
    private int heldEndIndex;

    /** {@code onResult} gets the index after the last held record, or {@code firstIndex}. The copy has passed those before it. */
    public HeldRecordScan(
            SearchScope scope, List<Integer> segmentIndexes, RecordBlock block, int firstIndex, IntConsumer onResult) {
        this.scope = scope;
        this.segmentIndexes = new ArrayDeque<>(segmentIndexes);
        this.firstIndex = firstIndex;
        this.onResult = onResult;
        topicId = block.nextPosition().topicId();
        records = block.records();
        map = (OffsetMap) scope.recorder().getMap();
        filter = new CopiedBatchFilter(() -> map);
        heldEndIndex = firstIndex;
    }

    /**
     * Returns the segments that may hold {@code record} or a successor. There is none if it continues a segment with a record.
     *
     * @param restarts whether it starts another segment instead
     */
    public static List<Integer> findSegments(OffsetMap map, OriginHeader record, boolean restarts) {
        int segmentCount = map.segments().size() - (restarts ? 0 : 1);
        if (map.findSegmentIndex(map.getRecordsEndOffset() - 1) == segmentCount) {
            return List.of();
        }
        return IntStream.range(0, segmentCount)
                .filter(index -> {
                    OriginPosition end = map.getSegmentEnd(index);
                    return end.topicId().equals(record.topicId())
                            && end.offset() > record.offset()
                            && (end.leaderEpoch() >= record.leaderEpoch() || end.leaderEpoch() < 0)
                            && map.getSegmentEndOffset(index)
                                    > map.segments().get(index).copyOffset();
                })
                .boxed()
                .toList();
    }

    public void start() {
        scanNextSegment();
    }

    @Override
    public void cancel() {
        operation.cancel();
    }

    @Override
    public void onChunk(LogChunk chunk) {
        for (LogBatch batch : chunk.batches()) {
            if (filter.classifyBatch(batch) != CopiedBatchFilter.Verdict.NOT_COPIED && !compareBatch(batch)) {
                scanNextSegment();
                return;
            }
        }
        if (chunk.nextPosition().offset() >= copyEndOffset) {
            scanNextSegment();
        }
    }

    @Override
    public void onRecordsDeleted(long firstDeletedOffset, long logStartOffset) {
        if (logStartOffset >= copyEndOffset) {
            scanNextSegment();
        }
    }

    @Override
    public void onTruncation(long previousOffset, LogPosition position) {
        // The copy has a new leader epoch, for which its writer cancels the scan.
    }

    @Override
    public void onError(KafkaException error) {
        scope.onError().accept(error);
    }

    private void scanNextSegment() {
        operation.cancel();
        Integer index = segmentIndexes.poll();
        if (index == null || heldEndIndex == records.size()) {
            onResult.accept(heldEndIndex);
            return;
        }
        copyEndOffset = map.getSegmentEndOffset(index);
        nextIndex = firstIndex;
        CopySeek seek = new CopySeek(
                scope.reader(),
                scope.copy(),
                map,
                index,
                records.getOffset(firstIndex),
                offset -> operation = scope.reader()
                        .openCursor(scope.copy(), LogPosition.ofOffset(offset), IsolationLevel.READ_UNCOMMITTED, this));
        operation = seek;
        seek.start();
    }

    /** Returns whether the segment can hold further received records after {@code batch}. */
    private boolean compareBatch(LogBatch batch) {
        try (RecordIterator copiedRecords = batch.openValidRecords()) {
            for (LogRecord copied = copiedRecords.readNext(); copied != null; copied = copiedRecords.readNext()) {
                if (copied.offset() >= copyEndOffset || !compareRecord(copied)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Compaction may have removed records from either sequence. Two histories that have parted never join again. */
    private boolean compareRecord(LogRecord copied) {
        OriginHeader header = OriginHeader.find(copied.headers()).orElse(null);
        if (header == null || !header.topicId().equals(topicId)) {
            return true;
        }
        while (nextIndex < records.size() && records.getOffset(nextIndex) < header.offset()) {
            nextIndex++;
        }
        if (nextIndex < records.size() && records.getOffset(nextIndex) == header.offset()) {
            RecordFingerprint held = RecordFingerprint.of(header, copied);
            if (held.isInferred()) {
                return true;
            }
            if (!held.equals(RecordFingerprint.of(topicId, records.get(nextIndex)))) {
                return false;
            }
            heldEndIndex = Math.max(heldEndIndex, ++nextIndex);
        }
        return nextIndex < records.size();
    }
}
