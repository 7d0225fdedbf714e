package io.sitemirror.worker.source;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.CopyListener.End;
import io.sitemirror.worker.feed.CopyRequest;
import io.sitemirror.worker.feed.OriginState;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import io.sitemirror.worker.offsetsync.map.RetentionLoss;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last record of each segment that the origin may have lost, unless history IDs prove that the target holds it. A
 * copy that has a record also has its predecessors, so the target needs only those to learn whether it lacks any.
 */
final class CopyAudit implements CopySearch {
    private final List<RecordFingerprint> lastRecords = new ArrayList<>();
    private final CopyStates.State state;
    private final OffsetMap map;
    private final CopyRequest request;
    private final CopyLineage lineage;
    private final Deque<CopyMatcher.Probe> probes;
    private boolean refused;

    CopyAudit(CopyStates.State state, CopyRequest request) {
        this.state = state;
        this.request = request;
        map = state.map();
        lineage = new CopyLineage(map, state.history(), request.target());
        probes = createProbes();
    }

    /** Returns whether the copy has records in the gap at which the target waits. The map shows that without a broker. */
    boolean holdsRecordsInGap() {
        return IntStream.range(0, map.segments().size()).anyMatch(this::reachesIntoGap);
    }

    private boolean reachesIntoGap(int index) {
        OriginPosition position = request.position();
        OriginPosition end = findRecordsEnd(index);
        HistoryPosition targetEnd = request.target().getLastRecordEnd();
        if (end == null
                || targetEnd == null
                || !end.topicId().equals(position.topicId())
                || end.offset() <= position.offset()
                || lineage.lacksPosition(index, targetEnd)
                || findHeldEnd(index) >= end.offset()) {
            return false;
        }
        OriginState origin = request.origin();
        OriginState.Successor successor = origin.successor();
        if (successor != null) {
            return end.leaderEpoch() < successor.leaderEpoch()
                    ? successor.record() != null && end.offset() > successor.offset()
                    : lineage.isLost(index);
        }
        return origin.start() != null
                || (origin.verdict() == OriginState.Verdict.DIVERGED
                        && (end.leaderEpoch() == position.leaderEpoch() || lineage.hasPosition(index, targetEnd)));
    }

    @Override
    public CopyMatcher.@Nullable Probe takeProbe() {
        return probes.poll();
    }

    /** An origin that has deleted a copy's position cannot validate it, so a lost tail can also precede a loss. */
    private Deque<CopyMatcher.Probe> createProbes() {
        Deque<CopyMatcher.Probe> result = new ArrayDeque<>();
        for (int index = 0; index < map.segments().size(); index++) {
            List<OriginPosition> ends = new ArrayList<>();
            for (RetentionLoss loss : map.losses()) {
                if (map.findSegmentIndex(loss.copyOffset() - 1) == index) {
                    ends.add(loss.gap().start());
                }
            }
            OriginPosition recordsEnd = isLast(index) && state.servedByOrigin() ? null : findRecordsEnd(index);
            if (recordsEnd != null) {
                ends.add(recordsEnd);
            }
            for (OriginPosition end : ends) {
                if (end.topicId().equals(map.getSegmentEnd(index).topicId())
                        && lineage.findProvenEnd(index) < end.offset()) {
                    result.add(new CopyMatcher.Probe(CopyMatcher.Purpose.RECORDS, index, end));
                }
            }
        }
        return result;
    }

    @Override
    public CopyMatcher.@Nullable Answer judgeFinding(CopyMatcher.Probe probe, CopyScan.Finding finding) {
        RecordFingerprint record = finding.previous();
        if (record == null && probe.purpose() == CopyMatcher.Purpose.RECORDS) {
            probes.addFirst(
                    new CopyMatcher.Probe(CopyMatcher.Purpose.LAST_REMAINING_RECORD, probe.index(), probe.position()));
        } else if (record != null
                && !record.isInferred()
                && lineage.findProvenEnd(probe.index()) <= record.coordinates().offset()) {
            lastRecords.add(record);
        }
        return null;
    }

    @Override
    public void refuse() {
        refused = true;
    }

    /** {@link End#UNSERVED_RECORDS} stands for no decision. */
    @Override
    public End getEnd() {
        return refused ? End.UNSERVED_RECORDS : End.COMPLETE;
    }

    List<RecordFingerprint> getLastRecords() {
        return lastRecords;
    }

    private boolean isLast(int index) {
        return index == map.segments().size() - 1;
    }

    /** Returns the offset up to which the target has the segment's history. Where IDs do not show that, leader epochs do. */
    private long findHeldEnd(int index) {
        OriginPosition end = map.getSegmentEnd(index);
        return request.target().segmentEnds().stream()
                .filter(held -> !lineage.isComparable(index, held)
                        && held.topicId().equals(end.topicId())
                        && held.leaderEpoch() == end.leaderEpoch())
                .mapToLong(HistoryPosition::offset)
                .reduce(Math.max(lineage.findPassedEnd(index), findHeldChildStart(index)), Math::max);
    }

    /** A tail that has returned to the origin has another ID there, but a later segment continues it. */
    private long findHeldChildStart(int index) {
        return IntStream.range(index + 1, map.segments().size())
                .filter(child -> lineage.findParent(child) == index)
                .mapToLong(child -> Math.min(
                        lineage.findPassedEnd(child),
                        map.segments().get(child).start().offset()))
                .max()
                .orElse(-1);
    }

    /** Returns the position after the segment's last record, its end if the ranges do not show that, or null if it is empty. */
    private @Nullable OriginPosition findRecordsEnd(int index) {
        OriginPosition end = map.getSegmentEnd(index);
        long startOffset = map.segments().get(index).copyOffset();
        long endOffset = map.getSegmentEndOffset(index);
        OffsetRange last = null;
        long emptyFromOffset = map.getRecordsEndOffset();
        for (OffsetRange range : map.progress().ranges()) {
            if (range.copyOffset() >= endOffset) {
                emptyFromOffset = range.emptyFromOffset();
                break;
            }
            last = range;
        }
        if (Math.min(emptyFromOffset, endOffset) <= startOffset) {
            return null;
        }
        return last != null && last.getCopyEndOffset() == emptyFromOffset
                ? new OriginPosition(end.topicId(), last.originLeaderEpoch(), last.getOriginEndOffset())
                : end;
    }
}
