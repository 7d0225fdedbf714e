package io.sitemirror.worker.source;

import static java.util.Objects.requireNonNull;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.CopyRequest;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.offsetsync.log.CopiedBatchFilter;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads one segment of a copy in log order, and accepts only the records that provably continue the target's copy.
 * docs/data-lane.md lists the rules. It has no I/O.
 */
final class CopyScan {
    enum Status {
        /** The scan has not reached the first record at or after the target's position. */
        LOCATING,
        /** The copy continues the target's. */
        SERVING,
        /** The next record is also the origin's next one, so the copy holds nothing that the origin has lost there. */
        SAME_AS_ORIGIN,
        /** The next record cannot be proved to be the target's next one. */
        REFUSED
    }

    private final CopyRequest request;
    private final boolean compacted;
    private final Segment segment;
    private final CopiedBatchFilter filter;
    private OffsetMap map;
    private Status status = Status.LOCATING;
    private long nextCopyOffset;

    /** Whether every copy offset since the previous record or the segment's start has been seen. */
    private boolean contiguous;

    /** The last record below the target's position. */
    private @Nullable OriginHeader predecessor;

    private boolean hasLastRecord;

    private int leaderEpoch;
    private long nextOriginOffset;

    CopyScan(CopyRequest request, boolean compacted, OffsetMap map, Segment segment, long startOffset) {
        this.request = request;
        this.compacted = compacted;
        this.map = map;
        this.segment = segment;
        filter = new CopiedBatchFilter(() -> this.map);
        nextCopyOffset = startOffset;
        contiguous = startOffset == segment.copyOffset();
        leaderEpoch = request.position().leaderEpoch();
        nextOriginOffset = request.position().offset();
    }

    Status getStatus() {
        return status;
    }

    Segment getSegment() {
        return segment;
    }

    long getNextCopyOffset() {
        return nextCopyOffset;
    }

    /** Returns the origin position after the accepted records. */
    LogPosition getPosition() {
        return new LogPosition(leaderEpoch, nextOriginOffset);
    }

    /** Continues with a later map of the same writer, and returns false if that no longer has the segment. */
    boolean updateMap(OffsetMap newMap) {
        boolean valid = newMap.getVersion().hasSameOwner(map.getVersion()) && newMap.indexOfSegment(segment) >= 0;
        map = valid ? newMap : map;
        return valid;
    }

    boolean isInLastSegment() {
        return getSegmentIndex() == map.segments().size() - 1;
    }

    long getCopyEndOffset() {
        return CopySegments.getCopyEndOffset(map, getSegmentIndex());
    }

    OriginPosition getOriginEnd() {
        return map.getSegmentEnd(getSegmentIndex());
    }

    /** Passes the copy offsets below {@code copyOffset}, which compaction or retention has removed. */
    void skipTo(long copyOffset) {
        if (copyOffset > nextCopyOffset) {
            contiguous = false;
            nextCopyOffset = copyOffset;
        }
    }

    /** Reads {@code batch} up to the first record at or after the target's position, which is examined but not passed. */
    void locateInBatch(LogBatch batch) {
        scanBatch(batch, (record, header) -> {
            if (header.offset() < nextOriginOffset) {
                predecessor = header;
                hasLastRecord |= RecordFingerprint.of(header, record).equals(request.lastRecord());
                return true;
            }
            status = judgeFirstRecord(record, header);
            return false;
        });
    }

    /** Adds the accepted records of {@code batch} to {@code output}, as batches in origin coordinates. */
    void readBatch(LogBatch batch, List<LogBatch> output) {
        List<OriginRun> runs = new ArrayList<>(1);
        scanBatch(batch, (record, header) -> {
            if (!isNextRecord(record, header)) {
                status = Status.REFUSED;
                return false;
            }
            if (runs.isEmpty() || header.leaderEpoch() != leaderEpoch) {
                runs.add(new OriginRun(record.offset(), header));
            }
            runs.get(runs.size() - 1).extendTo(record.offset(), header.offset());
            leaderEpoch = header.leaderEpoch();
            nextOriginOffset = header.offset() + 1;
            return true;
        });
        runs.forEach(run -> output.add(run.createBatch(batch, runs.size())));
    }

    /** Handles the end of the last segment, where a following stream starts or passes the origin's trailing markers. */
    void finishSegment() {
        OriginPosition end = getOriginEnd();
        if (status == Status.LOCATING) {
            status = continuesTarget() ? Status.SERVING : Status.REFUSED;
        } else if (end.offset() > nextOriginOffset
                && end.leaderEpoch() >= leaderEpoch
                && !map.progress().endsWithLoss()
                && provesEmptyRange(end.offset(), nextCopyOffset)) {
            leaderEpoch = end.leaderEpoch();
            nextOriginOffset = end.offset();
        }
    }

    private int getSegmentIndex() {
        return map.indexOfSegment(segment);
    }

    /** Passes each copied record to {@code handler}, until that returns false. */
    private void scanBatch(LogBatch batch, BiPredicate<LogRecord, OriginHeader> handler) {
        skipTo(batch.baseOffset());
        CopiedBatchFilter.Verdict verdict = filter.classifyBatch(batch);
        if (batch.isMarker()) {
            nextCopyOffset = batch.lastOffset() + 1;
            return;
        }
        if (verdict == CopiedBatchFilter.Verdict.UNKNOWN) {
            status = Status.REFUSED;
            return;
        }
        try (RecordIterator records = batch.openValidRecords()) {
            for (LogRecord record = records.readNext(); record != null; record = records.readNext()) {
                skipTo(record.offset());
                if (verdict == CopiedBatchFilter.Verdict.COPIED && !scanRecord(record, handler)) {
                    return;
                }
                nextCopyOffset = record.offset() + 1;
            }
        }
        skipTo(batch.lastOffset() + 1);
    }

    private boolean scanRecord(LogRecord record, BiPredicate<LogRecord, OriginHeader> handler) {
        OriginHeader header = OriginHeader.find(record.headers()).orElse(null);
        if (header == null || !header.topicId().equals(request.position().topicId())) {
            status = Status.REFUSED;
            return false;
        }
        boolean passed = handler.test(record, header);
        contiguous |= passed;
        return passed;
    }

    private Status judgeFirstRecord(LogRecord record, OriginHeader header) {
        if (!continuesTarget() || header.leaderEpoch() < request.minLeaderEpoch()) {
            return Status.REFUSED;
        }
        CopyRequest.Successor successor = request.originSuccessor();
        if (successor != null && !isLostAtOrigin(RecordFingerprint.of(header, record), successor)) {
            return Status.SAME_AS_ORIGIN;
        }
        return isNextRecord(record, header) ? Status.SERVING : Status.REFUSED;
    }

    /** A record that the origin has merely compacted is not served, because its tombstone may be gone too. */
    private boolean isLostAtOrigin(RecordFingerprint candidate, CopyRequest.Successor successor) {
        if (!compacted && successor.record() != null) {
            return !candidate.equals(successor.record());
        }
        if (!successor.lacksRecord(candidate)) {
            return false;
        }
        long firstReplacedOffset = successor.record() == null ? successor.offset() + 1 : successor.offset();
        if (!compacted || candidate.coordinates().offset() >= firstReplacedOffset || !isInLastSegment()) {
            return true;
        }
        OriginPosition epochEnd = map.findCopiedEpochEnd(successor.leaderEpoch() - 1, segment.copyOffset());
        return epochEnd != null && epochEnd.offset() > successor.offset();
    }

    private boolean continuesTarget() {
        RecordFingerprint lastRecord = request.lastRecord();
        if (lastRecord != null) {
            // The origin may have compacted later records before the target passed them. Only one of another leader
            // epoch can belong to another history.
            return hasLastRecord
                    && requireNonNull(predecessor).leaderEpoch()
                            == lastRecord.coordinates().leaderEpoch();
        }
        if (leaderEpoch == OriginPosition.UNKNOWN_EPOCH) {
            return true;
        }
        if (request.minLeaderEpoch() > OriginPosition.UNKNOWN_EPOCH) {
            // The target has returned to a point of divergence. An earlier record would follow an earlier divergence.
            return predecessor == null && (contiguous || segment.start().offset() == nextOriginOffset);
        }
        return predecessor == null || predecessor.leaderEpoch() <= leaderEpoch;
    }

    private boolean isNextRecord(LogRecord record, OriginHeader header) {
        if (header.offset() < nextOriginOffset || header.leaderEpoch() < leaderEpoch) {
            return false;
        }
        return header.offset() == nextOriginOffset
                || (provesEmptyRange(header.offset(), record.offset())
                        && map.mayContainRecord(record.offset(), header));
    }

    private boolean provesEmptyRange(long endOriginOffset, long copyOffset) {
        return contiguous
                && map.provesEmptyRange(
                        new OriginPosition(request.position().topicId(), leaderEpoch, nextOriginOffset),
                        endOriginOffset,
                        copyOffset);
    }
}
