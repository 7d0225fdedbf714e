package io.sitemirror.worker.source;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.CopyListener.End;
import io.sitemirror.worker.feed.CopyRequest;
import io.sitemirror.worker.feed.CopyStart;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Offers the lost tail or former topic that has a record which the target has passed, from where the target has left it. */
final class PassedSegmentSearch implements CopySearch {
    private final Deque<CopyMatcher.Probe> probes = new ArrayDeque<>();
    private final OffsetMap map;
    private final CopyRequest request;
    private final CopyLineage lineage;
    private final RecordFingerprint record;

    PassedSegmentSearch(CopyStates.State state, CopyRequest request, RecordFingerprint record) {
        this.request = request;
        this.record = record;
        map = state.map();
        lineage = new CopyLineage(map, state.history(), request.target());
        OriginHeader coordinates = record.coordinates();
        OriginPosition position =
                new OriginPosition(coordinates.topicId(), coordinates.leaderEpoch(), coordinates.offset());
        for (int index = 0; index < map.segments().size(); index++) {
            OriginPosition end = map.getSegmentEnd(index);
            if (end.topicId().equals(position.topicId()) && position.offset() < end.offset()) {
                probes.add(new CopyMatcher.Probe(CopyMatcher.Purpose.RECORDS, index, position));
            }
        }
    }

    @Override
    public CopyMatcher.@Nullable Probe takeProbe() {
        return probes.poll();
    }

    @Override
    public CopyMatcher.@Nullable Answer judgeFinding(CopyMatcher.Probe probe, CopyScan.Finding finding) {
        RecordFingerprint next = finding.next();
        if (probe.purpose() == CopyMatcher.Purpose.RECORDS) {
            OriginPosition start = record.equals(next) ? findUnheldStart(probe.index()) : null;
            if (start != null && start.offset() <= record.coordinates().offset()) {
                probes.addFirst(new CopyMatcher.Probe(CopyMatcher.Purpose.TAIL, probe.index(), start));
            }
            return null;
        }
        if (next == null) {
            return null;
        }
        OriginHeader first = next.coordinates();
        OriginPosition restart = CopyMatcher.isLoss(finding.hole())
                ? new OriginPosition(first.topicId(), first.leaderEpoch(), first.offset())
                : probe.position();
        // What follows a loss can be the origin's present history.
        return new CopyMatcher.Answer(new CopyStart(restart, null), (hole, endOffset) -> !CopyMatcher.isLoss(hole));
    }

    @Override
    public void refuse() {
        probes.clear();
    }

    @Override
    public End getEnd() {
        return End.UNSERVED_RECORDS;
    }

    /** Returns null unless the target is known to hold the segment's history up to a position in it, or nothing of its topic. */
    private @Nullable OriginPosition findUnheldStart(int index) {
        OriginPosition start = map.segments().get(index).start();
        long provenEnd = lineage.findProvenEnd(index);
        if (provenEnd > start.offset()) {
            return lineage.findPosition(index, provenEnd);
        }
        boolean startsTopic = map.segments().subList(0, index).stream()
                .noneMatch(earlier -> earlier.start().topicId().equals(start.topicId()));
        boolean precedesTarget = request.target().segmentEnds().stream()
                .noneMatch(end -> end.topicId().equals(start.topicId()) && end.offset() > start.offset());
        return provenEnd == start.offset() || (startsTopic && precedesTarget) ? start : null;
    }
}
