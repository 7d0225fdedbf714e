package io.sitemirror.worker.source;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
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

/** Reads one segment of a copy in log order: up to an origin position, and then its records in origin coordinates. It has no I/O. */
final class CopyScan {
    enum Status {
        /** The scan has not reached the first record at or after the position. */
        LOCATING,
        /** That record is the next one. */
        LOCATED,
        SERVING,
        /** The next record cannot be proved to follow the previous one. */
        REFUSED
    }

    /** Why a copy has no record in a range of origin offsets. */
    enum Hole {
        /** The origin had none either. */
        NONE,
        /** The copy's cleaner may have removed records that later ones supersede. */
        COMPACTED,
        /** The map was rebuilt from headers, which do not tell a loss from markers. */
        UNPROVEN,
        /** The copy's retention has deleted the records, or the segment starts after them. */
        TRIMMED,
        /** The origin had deleted them before they were copied. */
        DELETED_AT_ORIGIN
    }

    /** What a segment has at the offset of the target's last record. */
    enum Match {
        EQUAL,
        DIFFERENT,
        /** The record may have been removed, or cannot be compared. */
        UNKNOWN
    }

    /**
     * What a segment has around the position.
     *
     * @param previous the last record before it
     * @param next the first record at or after it, or null at the segment's end
     * @param hole the range from the position up to {@code next}, or else to the segment's end
     */
    record Finding(
            Match match,
            @Nullable RecordFingerprint previous,
            @Nullable RecordFingerprint next,
            Hole hole) {
        @Nullable
        OriginHeader predecessor() {
            return previous == null ? null : previous.coordinates();
        }

        /** Returns whether the leader epochs around the position admit {@code record} there. */
        boolean fitsEpochs(OriginHeader record) {
            OriginHeader predecessor = predecessor();
            return (predecessor == null
                            || predecessor.offset() > record.offset()
                            || predecessor.leaderEpoch() <= record.leaderEpoch())
                    && (next == null || next.coordinates().leaderEpoch() >= record.leaderEpoch());
        }
    }

    private final @Nullable RecordFingerprint lastRecord;
    private final boolean compacted;
    private final Segment segment;
    private final CopiedBatchFilter filter;
    private OffsetMap map;
    private Status status = Status.LOCATING;
    private long nextCopyOffset;
    private long logStartOffset;

    /** The copy offset after the previous record, or one that precedes the scan if there was none. */
    private long holeStartOffset;

    /** Whether every copy offset since the previous record or the segment's start has been seen. */
    private boolean contiguous;

    private @Nullable Match match;
    private @Nullable RecordFingerprint previous;
    private @Nullable RecordFingerprint next;
    private BiPredicate<Hole, Long> mayPassHole = (hole, endOffset) -> false;
    private boolean skipsEarlierRecords;
    private boolean suspectsSkippedOffsets;
    private int leaderEpoch;
    private long nextOriginOffset;

    /** The scan starts at the copy offset {@code startOffset}, and compares {@code lastRecord} if it passes that. */
    CopyScan(
            OffsetMap map,
            Segment segment,
            long startOffset,
            OriginPosition position,
            @Nullable RecordFingerprint lastRecord,
            boolean compacted) {
        this.lastRecord = lastRecord;
        this.compacted = compacted;
        this.map = map;
        this.segment = segment;
        filter = new CopiedBatchFilter(() -> this.map);
        nextCopyOffset = startOffset;
        contiguous = startOffset == segment.copyOffset();
        holeStartOffset = contiguous ? startOffset : startOffset - 1;
        leaderEpoch = position.leaderEpoch();
        nextOriginOffset = position.offset();
    }

    Status getStatus() {
        return status;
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

    /** Locates the first record that has a later timestamp than the target's last one. */
    void skipEarlierRecords() {
        skipsEarlierRecords = true;
    }

    /** Sets whether the offsets that this copy never got count as compacted, because they may have had a tombstone. */
    void setSuspectsSkippedOffsets(boolean suspects) {
        suspectsSkippedOffsets = suspects;
    }

    void setLogStartOffset(long offset) {
        logStartOffset = offset;
    }

    boolean isInLastSegment() {
        return getSegmentIndex() == map.segments().size() - 1;
    }

    long getCopyEndOffset() {
        return map.getSegmentEndOffset(getSegmentIndex());
    }

    OriginPosition getOriginEnd() {
        return map.getSegmentEnd(getSegmentIndex());
    }

    long getHistoryId() {
        return map.segments().get(getSegmentIndex()).historyId();
    }

    /** Passes the copy offsets below {@code copyOffset}, which compaction or retention has removed. */
    void skipTo(long copyOffset) {
        if (copyOffset > nextCopyOffset) {
            contiguous = false;
            nextCopyOffset = copyOffset;
        }
    }

    /** Reads {@code batch} up to the first record at or after the position, which is examined but not passed. */
    void locateInBatch(LogBatch batch) {
        scanBatch(batch, (record, header) -> {
            compareLastRecord(record, header);
            if (header.offset() < nextOriginOffset
                    || (skipsEarlierRecords && lastRecord != null && record.timestamp() <= lastRecord.timestamp())) {
                previous = RecordFingerprint.of(header, record);
                return true;
            }
            next = RecordFingerprint.of(header, record);
            status = map.mayContainRecord(record.offset(), header) ? Status.LOCATED : Status.REFUSED;
            return false;
        });
    }

    /** Requires the status {@link Status#LOCATED}, or that the scan is at the segment's end. */
    Finding getFinding() {
        long endOffset =
                next == null ? getOriginEnd().offset() : next.coordinates().offset();
        return new Finding(
                match == null ? Match.UNKNOWN : match, previous, next, findHole(nextOriginOffset, endOffset));
    }

    /** Continues at {@code position}. {@code holePolicy} gets each later hole and the origin offset that ends it. */
    void startServing(OriginPosition position, BiPredicate<Hole, Long> holePolicy) {
        status = Status.SERVING;
        leaderEpoch = position.leaderEpoch();
        nextOriginOffset = position.offset();
        mayPassHole = holePolicy;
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

    /** Passes the origin's markers that follow the last record of the last segment. */
    void passTrailingMarkers() {
        OriginPosition end = getOriginEnd();
        if (end.offset() > nextOriginOffset
                && end.leaderEpoch() >= leaderEpoch
                && !map.progress().endsWithLoss()
                && findHole(nextOriginOffset, end.offset()) == Hole.NONE) {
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
        if (record.offset() < nextCopyOffset) {
            return true;
        }
        OriginHeader header = OriginHeader.find(record.headers()).orElse(null);
        if (header == null || !header.topicId().equals(segment.start().topicId())) {
            status = Status.REFUSED;
            return false;
        }
        boolean passed = handler.test(record, header);
        if (passed) {
            contiguous = true;
            holeStartOffset = record.offset() + 1;
        }
        return passed;
    }

    /** Decides {@link #match} at the first record that is not before {@link #lastRecord}. */
    private void compareLastRecord(LogRecord record, OriginHeader header) {
        if (match != null
                || lastRecord == null
                || header.offset() < lastRecord.coordinates().offset()) {
            return;
        }
        RecordFingerprint found = RecordFingerprint.of(header, record);
        long offset = lastRecord.coordinates().offset();
        if (lastRecord.isInferred() || found.isInferred()) {
            match = Match.UNKNOWN;
        } else if (header.offset() == offset) {
            match = found.equals(lastRecord) ? Match.EQUAL : Match.DIFFERENT;
        } else {
            // The origin may have compacted the record before this site read it.
            match = compacted || findHole(offset, header.offset()) != Hole.NONE ? Match.UNKNOWN : Match.DIFFERENT;
        }
    }

    private boolean isNextRecord(LogRecord record, OriginHeader header) {
        if (header.offset() < nextOriginOffset || header.leaderEpoch() < leaderEpoch) {
            return false;
        }
        // The search has judged the offsets before the located record, which can precede the segment.
        return header.offset() == nextOriginOffset
                || (next != null && header.equals(next.coordinates()))
                || (mayPassHole.test(findHole(nextOriginOffset, header.offset()), header.offset())
                        && map.mayContainRecord(record.offset(), header));
    }

    /** Classifies the given origin offsets, which lie between the previous record and {@link #nextCopyOffset}. */
    private Hole findHole(long startOffset, long endOffset) {
        if (endOffset <= startOffset) {
            return Hole.NONE;
        }
        if (startOffset < segment.start().offset()
                || (!contiguous && (!compacted || logStartOffset > holeStartOffset))) {
            return Hole.TRIMMED;
        }
        if (map.losses().stream()
                .anyMatch(loss -> loss.copyOffset() >= segment.copyOffset()
                        && loss.copyOffset() <= nextCopyOffset
                        && loss.gap().end().topicId().equals(segment.start().topicId())
                        && loss.gap().start().offset() < endOffset
                        && loss.gap().end().offset() > startOffset)) {
            return Hole.DELETED_AT_ORIGIN;
        }
        if (nextCopyOffset < map.completeFromOffset()) {
            return Hole.UNPROVEN;
        }
        return contiguous && !suspectsSkippedOffsets ? Hole.NONE : Hole.COMPACTED;
    }
}
