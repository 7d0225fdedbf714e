package io.sitemirror.worker.source;

import static io.sitemirror.worker.history.OriginHistory.UNKNOWN_OFFSET;
import static java.util.Objects.requireNonNull;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.CopyListener.End;
import io.sitemirror.worker.feed.CopyRequest;
import io.sitemirror.worker.feed.CopyStart;
import io.sitemirror.worker.feed.OriginState;
import io.sitemirror.worker.feed.OriginState.Verdict;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.feed.TargetCopy;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.source.CopyScan.Finding;
import io.sitemirror.worker.source.CopyScan.Hole;
import io.sitemirror.worker.source.CopyScan.Match;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a local copy continues a target's. It finds the <em>anchor</em>, the segment that has the target's last
 * record, and offers the rest of that segment and then the later ones. The package comment lists the rules.
 */
final class CopyMatcher implements CopySearch {
    enum Purpose {
        /** Is the segment the anchor? */
        ANCHOR,
        /** May it be the anchor, although it no longer has the record, and no ID proves that? */
        ASSUMED_ANCHOR,
        /** The target lacks the segment from the position on. */
        RECORDS,
        /** So it seems by leader epochs, which the first record must confirm. */
        RECORDS_BY_EPOCHS,
        /** It lacks them, but only the first record's timestamp shows whether they follow its last one. */
        RECORDS_IF_LATER,
        /** Which record is the first one that was written after the target's last? */
        LATER_RECORD,
        /** The segment ends in a lost tail that parts from the target's records before their end. */
        TAIL,
        /** The same, if a timestamp shows that the tail is later than the target's last record. */
        TAIL_IF_LATER,
        /** Which record is the segment's last, if a cleaner has removed those at its end? */
        LAST_REMAINING_RECORD
    }

    /** Asks for the records around {@code position} in the segment {@code index}. */
    record Probe(Purpose purpose, int index, OriginPosition position) {
        boolean skipsEarlierRecords() {
            return purpose == Purpose.LATER_RECORD || purpose == Purpose.TAIL_IF_LATER;
        }

        boolean comparesLastRecord() {
            return purpose == Purpose.ANCHOR || purpose == Purpose.ASSUMED_ANCHOR;
        }
    }

    /** {@code holePolicy} gets each hole of the stream, and the origin offset that ends it. */
    record Answer(CopyStart start, BiPredicate<Hole, Long> holePolicy) {}

    private final Deque<Probe> probes = new ArrayDeque<>();

    private final BitSet offeredParents = new BitSet();

    /** The segments whose records the target has found in its copy. */
    private final BitSet declinedSegments = new BitSet();

    private final OffsetMap map;
    private final CopyLineage lineage;
    private final boolean compacted;
    private final boolean servedByOrigin;
    private final CopyRequest request;
    private final TargetCopy target;
    private final OriginState origin;
    private final OriginPosition position;

    /** The target has passed the offsets up to this one, or the anchor has no record there. */
    private long passedOffset;

    /** Whether the later segments follow the target's position, and not only its last record. */
    private boolean followsPosition;

    /** Whether {@link #addUnanchoredProbes} is due after the last probe for an anchor. */
    private boolean unanchored;

    private boolean hasUnservedRecords;
    private int anchorIndex = -1;

    /** The segments below this index have been examined for a lost tail. */
    private int nextTailIndex;

    CopyMatcher(CopyStates.State state, boolean compacted, CopyRequest request) {
        map = state.map();
        servedByOrigin = state.servedByOrigin();
        this.compacted = compacted;
        this.request = request;
        target = request.target();
        origin = request.origin();
        position = request.position();
        passedOffset = position.offset();
        lineage = new CopyLineage(map, state.history(), target);
        RecordFingerprint lastRecord = target.lastRecord();
        if (lastRecord == null) {
            followsPosition = true;
            addFirstRecordProbes();
        } else {
            addAnchorProbes(lastRecord.coordinates());
            unanchored = true;
        }
    }

    @Override
    public @Nullable Probe takeProbe() {
        if (probes.isEmpty() && unanchored) {
            unanchored = false;
            addUnanchoredProbes();
        }
        if (probes.isEmpty()) {
            addTailProbes(map.segments().size());
        }
        return probes.poll();
    }

    @Override
    public End getEnd() {
        return hasUnservedRecords ? End.UNSERVED_RECORDS : End.COMPLETE;
    }

    @Override
    public void refuse() {
        finish();
        nextTailIndex = map.segments().size();
        hasUnservedRecords = true;
    }

    @Override
    public @Nullable Answer judgeFinding(Probe probe, Finding finding) {
        if (probe.purpose() == Purpose.LATER_RECORD) {
            OriginHeader predecessor = finding.predecessor();
            OriginPosition start = predecessor == null ? getStart(probe.index()) : predecessor.getNextPosition();
            if (finding.next() != null
                    && (isTopicGone() || mayBeLost(probe.index()) || isReplacedBefore(probe.index(), start.offset()))) {
                if (isTopicGone() || start.equals(getStart(probe.index())) || reachesEpochOf(start)) {
                    probes.addFirst(new Probe(Purpose.RECORDS, probe.index(), limitToHeldEpoch(probe.index(), start)));
                }
            }
            return null;
        }
        if (probe.purpose() == Purpose.TAIL_IF_LATER) {
            if (finding.next() != null) {
                probes.addFirst(new Probe(Purpose.TAIL, probe.index(), probe.position()));
            }
            return null;
        }
        if (!probe.comparesLastRecord()
                && finding.next() != null
                && target.declinedRecords().contains(finding.next())) {
            declinedSegments.set(probe.index());
            return null;
        }
        if (probe.purpose() == Purpose.TAIL) {
            return judgeTail(probe, finding);
        }
        return probe.comparesLastRecord() ? judgeAnchor(probe, finding) : judgeRecords(probe, finding);
    }

    /** Returns false if the target's map no longer shows how much it has of the leader epoch of {@code start}. */
    private boolean reachesEpochOf(OriginPosition start) {
        return (target.segmentHasRecord() && target.segmentStartOffset() >= start.offset())
                || target.epochEnds().stream().anyMatch(end -> end.leaderEpoch() <= start.leaderEpoch());
    }

    /** An earlier timestamp does not show that the target has a record: it may have left that leader epoch before it. */
    private OriginPosition limitToHeldEpoch(int index, OriginPosition start) {
        return target.epochEnds().stream()
                .filter(end -> end.topicId().equals(start.topicId()) && end.leaderEpoch() <= start.leaderEpoch())
                .max(Comparator.comparingInt(OriginPosition::leaderEpoch))
                .filter(end -> end.offset() < start.offset())
                .map(end -> end.offset() > getStart(index).offset() ? end : getStart(index))
                .orElse(start);
    }

    private void addFirstRecordProbes() {
        IntStream ofTopic = listSegments().filter(index -> hasTopic(index, position.topicId()));
        if (!target.startsAtEarliest()) {
            // Nothing relates a start position to a lost tail that begins before it.
            ofTopic.takeWhile(index -> origin.verdict() == Verdict.ACCEPTED || !replacesAdoptedRecords(index))
                    .filter(index -> getStart(index).offset() < position.offset() || isFirstOfTopic(index))
                    .max()
                    .ifPresent(index -> probes.add(new Probe(Purpose.RECORDS_BY_EPOCHS, index, position)));
        } else if (origin.verdict() == Verdict.ACCEPTED) {
            ofTopic.findFirst().ifPresent(this::addSegmentProbes);
        } else {
            addSegmentProbes(0);
        }
    }

    /** Returns whether the segment starts before the first one of its topic. The target may have adopted the same lost records. */
    private boolean replacesAdoptedRecords(int index) {
        OriginPosition start = getStart(index);
        return !isFirstOfTopic(index)
                && start.offset() < position.offset()
                && IntStream.range(0, index)
                        .noneMatch(earlier -> hasTopic(earlier, start.topicId())
                                && getStart(earlier).offset() <= start.offset());
    }

    private void addAnchorProbes(OriginHeader lastRecord) {
        OriginPosition start = target.segmentHasRecord() ? position : lastRecord.getNextPosition();
        listSegments()
                .filter(index -> mayContainRecord(index, lastRecord))
                .mapToObj(index -> new Probe(Purpose.ANCHOR, index, start))
                // Several segments have the record if it was copied again. An earlier one may end in a lost tail.
                .forEach(origin.verdict() == Verdict.ACCEPTED ? probes::addLast : probes::addFirst);
    }

    /** The target may be ahead in a history that the origin has lost, and that this copy has left earlier. */
    private void addUnanchoredProbes() {
        for (int index = 0; index < map.segments().size(); index++) {
            if (isOfLaterTopic(index) && (!hasUnservedRecords || origin.verdict() == Verdict.GONE)) {
                addSegmentProbes(index);
                hasUnservedRecords = false;
                return;
            }
            Probe probe = createForkProbe(index);
            addProbe(probe);
            boolean relevant = hasTopic(index, position.topicId()) ? isLastOfTopic(index) : isLast(index);
            hasUnservedRecords |= probe == null && relevant && mayLackSegment(index);
        }
    }

    /** Returns a probe for a segment that does not continue the target's last record, or null. */
    private @Nullable Probe createForkProbe(int index) {
        if (!hasTopic(index, position.topicId())) {
            return isTopicGone() && !target.hasTopic(getStart(index).topicId())
                    ? createProbe(Purpose.RECORDS_IF_LATER, index, getStart(index))
                    : null;
        }
        long passedEnd = Math.max(lineage.findPassedEnd(index), findProvenEnd(index));
        HistoryPosition recordEnd = requireNonNull(target.getLastRecordEnd());
        if (!lineage.isComparable(index, recordEnd)) {
            if (!target.segmentHasRecord()
                    && origin.start() != null
                    && getStart(index).offset() <= position.offset()
                    && lineage.isCurrent(index)) {
                return new Probe(Purpose.RECORDS, index, position);
            }
            if (index > 0
                    && hasTopic(index - 1, position.topicId())
                    && lineage.hasPosition(index - 1, recordEnd)
                    && map.getSegmentEnd(index - 1).offset() <= recordEnd.offset()) {
                // The target has the history from which the segment parts.
                return createProbe(Purpose.RECORDS_IF_LATER, index, getStart(index));
            }
            if (!target.segmentHasRecord() && getStart(index).offset() == position.offset() && !isTopicGone()) {
                return new Probe(Purpose.RECORDS_BY_EPOCHS, index, position);
            }
            return ((isLastOfTopic(index) && !mayBeLost(index))
                            ? isTopicGone() && mayLackSegment(index)
                            : isPositionLost())
                    ? new Probe(Purpose.LATER_RECORD, index, getStart(index))
                    : null;
        }
        boolean follows = lineage.compareWithLastRecord(index) > 0
                || lineage.isCurrent(index)
                || (target.segmentHasRecord() && lineage.hasPosition(index, recordEnd));
        passedEnd = limitByReusedId(index, passedEnd);
        if (passedEnd >= map.getSegmentEnd(index).offset() || !(follows || isPositionLost())) {
            return null;
        }
        return createProbe(
                follows ? Purpose.RECORDS : Purpose.RECORDS_IF_LATER, index, lineage.findPosition(index, passedEnd));
    }

    /**
     * Lowers {@code passedEnd} to the segment's start if the target may have an earlier segment's records under the same ID. It
     * drops the records that it holds.
     */
    private long limitByReusedId(int index, long passedEnd) {
        boolean ambiguous = index != anchorIndex
                && !declinedSegments.get(index)
                && lineage.lacksPosition(index, requireNonNull(target.getLastRecordEnd()))
                && lineage.reusesEarlierId(index);
        return ambiguous ? Math.min(passedEnd, getStart(index).offset()) : passedEnd;
    }

    /** The origin has lost the target's position, and this copy may not have learnt that it has lost its last segment too. */
    private boolean mayBeLost(int index) {
        return lineage.isLost(index)
                || (origin.verdict() == Verdict.DIVERGED
                        && isLast(index)
                        && !servedByOrigin
                        && !lineage.isOnChain(index));
    }

    /** Adds probes for the lost tails below {@code endIndex} that the target lacks. A returned tail breaks the order of the IDs. */
    private void addTailProbes(int endIndex) {
        for (; nextTailIndex < endIndex && target.lastRecord() != null; nextTailIndex++) {
            int index = nextTailIndex;
            int order = index == anchorIndex ? 1 : lineage.compareWithLastRecord(index);
            boolean unsent = isLostTail(index) || (origin.verdict() == Verdict.NONE && origin.start() == null);
            long provenEnd =
                    unsent && hasTopic(index, position.topicId()) ? limitByReusedId(index, findProvenEnd(index)) : -1;
            if (provenEnd >= 0 && provenEnd < map.getSegmentEnd(index).offset()) {
                probes.add(new Probe(
                        order > 0 && (index == anchorIndex || !lineage.precedesLastRecord(index))
                                ? Purpose.TAIL
                                : Purpose.TAIL_IF_LATER,
                        index,
                        provenEnd == getStart(index).offset()
                                ? getStart(index)
                                : lineage.findPosition(index, provenEnd)));
            }
        }
    }

    private boolean isLostTail(int index) {
        return !lineage.isOnChain(index)
                && (!isLast(index) || (!servedByOrigin && (lineage.isLost(index) || isTopicGone())));
    }

    /**
     * Returns an offset in the segment up to which the target certainly has its history, or -1. The target drops the later
     * records that it holds.
     */
    private long findProvenEnd(int index) {
        OriginPosition start = getStart(index);
        long end = Math.max(
                declinedSegments.get(index) ? map.getSegmentEnd(index).offset() : lineage.findProvenEnd(index),
                index == anchorIndex ? requireNonNull(target.getLastRecordEnd()).offset() : -1);
        if (end >= start.offset()) {
            return end;
        }
        List<Integer> parents = lineage.listPossibleParents(index);
        if (!parents.isEmpty()) {
            return parents.stream().allMatch(parent -> findProvenEnd(parent) >= start.offset()) ? start.offset() : -1;
        }
        return start.offset() == 0 && !isFirstOfTopic(index) ? 0 : -1;
    }

    private @Nullable Answer judgeTail(Probe probe, Finding finding) {
        int index = probe.index();
        RecordFingerprint next = finding.next();
        OriginState.Successor successor = origin.successor();
        // A tail that is later than the origin's next record has its turn at a later gap.
        if (next == null
                || (target.segmentHasRecord() && continuesPosition(probe.position(), next))
                || (request.inquiry() != null && (!isLostTail(index) || isEndHeld(index)))
                || (successor != null
                        && (next.equals(successor.record())
                                || (next.coordinates().leaderEpoch() >= successor.leaderEpoch()
                                        && !lineage.isReplacedBy(index, successor))))) {
            return null;
        }
        boolean lost = isLostTail(index);
        boolean ambiguous = lineage.mayHaveSecondIds(index);
        return createAnswer(
                probe.position(),
                next,
                finding.hole(),
                (kind, endOffset) -> mayPassHole(index, kind, endOffset) || (lost && !(ambiguous && isLoss(kind))));
    }

    private boolean mayPassHole(int index, Hole hole, long endOffset) {
        return hole == Hole.NONE
                || hole == Hole.DELETED_AT_ORIGIN
                || (hole == Hole.COMPACTED && request.acceptsCompaction())
                || originLacks(getStart(index).topicId(), endOffset);
    }

    /** Timestamps are the last evidence of an order. They count only if the origin cannot give a better one. */
    private boolean isPositionLost() {
        return origin.verdict() == Verdict.DIVERGED || isTopicGone();
    }

    private boolean isTopicGone() {
        return originLacks(position.topicId(), Long.MAX_VALUE);
    }

    private void addSegmentProbes(int firstIndex) {
        IntStream.range(firstIndex, map.segments().size())
                .mapToObj(this::createSegmentProbe)
                .forEach(this::addProbe);
    }

    private @Nullable Probe createSegmentProbe(int index) {
        OriginPosition start = getStart(index);
        if (isFirstOfTopic(index)) {
            start = new OriginPosition(start.topicId(), OriginPosition.UNKNOWN_EPOCH, 0);
        }
        long passedEnd = lineage.findPassedEnd(index);
        if (!isFirstOfTopic(index) && !(target.segmentHasRecord() && origin.verdict() == Verdict.ACCEPTED)) {
            // A restored origin can give new records a former ID, so only its validation of the position counts.
            passedEnd = origin.verdict() == Verdict.ACCEPTED ? Math.min(passedEnd, position.offset()) : UNKNOWN_OFFSET;
        }
        return createProbe(
                Purpose.RECORDS, index, passedEnd > start.offset() ? lineage.findPosition(index, passedEnd) : start);
    }

    private @Nullable Probe createProbe(Purpose purpose, int index, OriginPosition start) {
        boolean sameTopic = start.topicId().equals(position.topicId());
        if (origin.verdict() == Verdict.ACCEPTED
                && (!sameTopic || (target.segmentHasRecord() && start.offset() < getMinContinuationOffset()))) {
            // The origin still has the target's last record, so the segment has not replaced that.
            return null;
        }

        return new Probe(purpose, index, start);
    }

    private void addProbe(@Nullable Probe probe) {
        if (probe != null) {
            probes.add(probe);
        }
    }

    private @Nullable Answer judgeAnchor(Probe probe, Finding finding) {
        int index = probe.index();
        HistoryPosition recordEnd = requireNonNull(target.getLastRecordEnd());
        if (finding.match() == Match.DIFFERENT) {
            lineage.markDifferent(index, recordEnd);
            return null;
        }
        if (finding.match() == Match.UNKNOWN && lineage.lacksPosition(index, recordEnd)) {
            return null;
        }
        boolean fitsEpochs =
                finding.fitsEpochs(requireNonNull(target.lastRecord()).coordinates());
        boolean identified =
                lineage.hasPosition(index, recordEnd) || (lineage.hasEntry(index, recordEnd) && fitsEpochs);
        if (finding.match() == Match.UNKNOWN && probe.purpose() == Purpose.ANCHOR && !identified) {
            // A wrong assumption cannot pass records that the origin has.
            if (fitsEpochs
                    && (origin.verdict() == Verdict.ACCEPTED
                            || originLacks(recordEnd.topicId(), recordEnd.offset())
                            || isReplacedBefore(index, recordEnd.offset()))) {
                probes.addLast(new Probe(Purpose.ASSUMED_ANCHOR, index, probe.position()));
            } else if (fitsEpochs
                    && compacted
                    && origin.verdict() == Verdict.DIVERGED
                    && !(isLast(index) && servedByOrigin)) {
                // The whole segment passes no record, whichever history it has. The target drops those that it still
                // holds.
                probes.addLast(new Probe(Purpose.TAIL_IF_LATER, index, getStart(index)));
            }
            return null;
        }
        List<Probe> remaining = List.copyOf(probes);
        probes.clear();
        addTailProbes(index);
        boolean tailsPrecede = !probes.isEmpty();
        if (tailsPrecede) {
            probes.add(probe);
        }
        probes.addAll(remaining);
        if (tailsPrecede) {
            return null;
        }
        List<Probe> laterAnchors = probes.stream()
                .filter(other -> other.purpose() == Purpose.ANCHOR && other.index() > index)
                .toList();
        finish();
        probes.addAll(laterAnchors);
        anchorIndex = index;
        boolean held = isHeldTail(index, finding);
        if (target.segmentHasRecord() && leadsToPosition(index, finding) && !held) {
            followsPosition = true;
            addSegmentProbes(index + 1);
            // If the origin has lost only the markers after the last record, a record of a later leader epoch can be
            // current.
            boolean followsLostEntry = position.offset() == recordEnd.offset()
                    || finding.next() == null
                    || finding.next().coordinates().leaderEpoch() == position.leaderEpoch()
                    || lineage.isLost(index);
            return offerRecords(
                    index,
                    position,
                    finding,
                    origin.verdict() == Verdict.DIVERGED
                            && followsLostEntry
                            && !(isLast(index) && servedByOrigin)
                            && !lineage.isCurrent(index));
        }
        // What the target has passed after its last record belongs to another history, unless it was compacted or
        // deleted.
        Probe fork = target.segmentHasRecord()
                        && !held
                        && !compacted
                        && !target.endsWithLoss()
                        && finding.match() == Match.EQUAL
                ? new Probe(Purpose.RECORDS, index, recordEnd.toOriginPosition())
                : createForkProbe(index);
        if (fork != null && fork.position().offset() >= recordEnd.offset()) {
            probes.add(fork);
        }
        addSegmentProbes(index + 1);
        return null;
    }

    /** A target that has returned to a point before the divergence meets the start of its own lost tail again. */
    private boolean isHeldTail(int index, Finding finding) {
        RecordFingerprint next = finding.next();
        if (next == null || origin.verdict() != Verdict.ACCEPTED) {
            return false;
        }
        long passedEnd = lineage.findPassedEnd(index);
        return passedEnd == UNKNOWN_OFFSET
                ? next.coordinates().leaderEpoch() < target.minLeaderEpoch()
                        && (finding.match() != Match.EQUAL || isEndHeld(index))
                : passedEnd > next.coordinates().offset();
    }

    private boolean isEndHeld(int index) {
        return target.segmentEnds().stream()
                .anyMatch(end -> end.toOriginPosition().equals(map.getSegmentEnd(index)));
    }

    /** Returns whether the offsets that the target has passed after its last record are those of the anchor's history. */
    private boolean leadsToPosition(int index, Finding finding) {
        HistoryPosition end = target.segmentEnds().get(target.segmentEnds().size() - 1);
        OriginHeader lastRecord = requireNonNull(target.lastRecord()).coordinates();
        RecordFingerprint next = finding.next();
        if (next != null && next.coordinates().leaderEpoch() < position.leaderEpoch()) {
            return false;
        }
        if (position.offset() == lastRecord.offset() + 1
                || (map.getSegmentEnd(index).offset() >= position.offset() && lineage.hasPosition(index, end))) {
            return true;
        }
        // The origin may have compacted later records before the target passed them.
        OriginHeader predecessor = finding.predecessor();
        if (position.leaderEpoch() != lastRecord.leaderEpoch() && lineage.lacksPosition(index, end)) {
            return false;
        }
        if (predecessor == null || predecessor.offset() <= lastRecord.offset()) {
            return true;
        }
        if (target.endsWithLoss()) {
            return isLastOfTopic(index);
        }
        if (!compacted) {
            return false;
        }
        // Another leader epoch may be that of another history, which matters only if the origin still has its records.
        return predecessor.leaderEpoch() == lastRecord.leaderEpoch()
                || (origin.successor() != null && predecessor.leaderEpoch() <= position.leaderEpoch());
    }

    private @Nullable Answer judgeRecords(Probe probe, Finding finding) {
        RecordFingerprint next = finding.next();
        if (probe.purpose() == Purpose.RECORDS_IF_LATER
                && (next == null
                        || next.timestamp()
                                <= requireNonNull(target.lastRecord()).timestamp())) {
            if (isPositionLost()
                    && hasTopic(probe.index(), position.topicId())
                    && !lineage.isComparable(probe.index(), requireNonNull(target.getLastRecordEnd()))) {
                probes.addFirst(new Probe(Purpose.LATER_RECORD, probe.index(), probe.position()));
            }
            return null;
        }
        if (probe.purpose() == Purpose.RECORDS_BY_EPOCHS) {
            OriginHeader predecessor = finding.predecessor();
            if ((next != null
                            && next.coordinates().leaderEpoch()
                                    < Math.max(target.minLeaderEpoch(), position.leaderEpoch()))
                    || (predecessor != null
                            && position.leaderEpoch() >= 0
                            && predecessor.leaderEpoch() > position.leaderEpoch())) {
                hasUnservedRecords |= isLast(probe.index()) && mayLackSegment(probe.index());
                return null;
            }
            finish();
            addSegmentProbes(probe.index() + 1);
        }
        return offerRecords(probe.index(), probe.position(), finding, false);
    }

    /**
     * Offers the segment's records after {@code start}.
     *
     * @param diverged whether the origin has lost {@code start}, and thus all later records of the segment
     */
    private @Nullable Answer offerRecords(int index, OriginPosition start, Finding finding, boolean diverged) {
        RecordFingerprint next = finding.next();
        if (next != null
                && origin.verdict() == Verdict.ACCEPTED
                && next.coordinates().offset() < getMinContinuationOffset()) {
            // The origin has confirmed the target's records below that offset, whatever their IDs are.
            return null;
        }
        OriginPosition end = map.getSegmentEnd(index);
        boolean continues = continuesPosition(start, next);
        OriginPosition from = continues ? position : start;
        long nextOffset = next == null ? end.offset() : next.coordinates().offset();
        Hole hole = nextOffset <= from.offset() ? Hole.NONE : finding.hole();
        OriginState.Successor successor = origin.successor();
        if (next != null
                && (originSends(next) || (successor != null && !isLostAtOrigin(index, next, hole, successor)))) {
            finish();
            return null;
        }
        // The origin may still have the records of a hole if only ambiguous IDs say that it has lost them.
        boolean lost = isReplacedBefore(index, from.offset())
                || ((diverged || (next != null && successor != null))
                        && !(isLoss(hole) && lineage.mayHaveSecondIds(index)));
        BiPredicate<Hole, Long> mayPass = (kind, endOffset) -> lost || mayPassHole(index, kind, endOffset);
        if (next != null
                && request.inquiry() != null
                && !holdsLostRecords(index, nextOffset, diverged || successor != null)) {
            return null;
        }
        if (next == null && !(request.follow() && isLast(index))) {
            if (!isLast(index) && !mayPass.test(hole, end.offset())) {
                refuse();
            } else if (continues && !isLoss(hole)) {
                passedOffset = Math.max(passedOffset, end.offset());
            }
            return null;
        }
        int parent = continues || !start.equals(getStart(index)) ? -1 : findLackedParent(index);
        if (parent >= 0) {
            long provenEnd = findProvenEnd(parent);
            refuse();
            if (provenEnd >= 0 && provenEnd < start.offset() && !offeredParents.get(parent)) {
                offeredParents.set(parent);
                probes.add(new Probe(Purpose.TAIL, parent, lineage.findPosition(parent, provenEnd)));
                probes.add(new Probe(Purpose.RECORDS, index, start));
            }
            return null;
        }
        if (!continues
                && start.topicId().equals(position.topicId())
                && start.offset() > position.offset()
                && hasStarted()
                && !holdsReturnedTail(index, start)) {
            if (!followsPosition) {
                // The target has left that history at an earlier offset.
                return null;
            }
            return createAnswer(null, next, Hole.TRIMMED, mayPass);
        }
        return createAnswer(continues ? null : start, next, hole, mayPass);
    }

    /** Returns the segment with the returned tail that the segment {@code index} continues if the target lacks that, or -1. */
    private int findLackedParent(int index) {
        OriginPosition start = getStart(index);
        int parent = lineage.findParent(index);
        if (parent < 0 || anchorIndex < 0 || declinedSegments.get(parent) || findProvenEnd(index) >= start.offset()) {
            return -1;
        }
        // A returned tail continues at its end. Leader epochs do not identify the parent of another start.
        OriginPosition previousEnd = map.getSegmentEnd(index - 1);
        boolean partsFromPrevious = start.offset() <= previousEnd.offset()
                && (start.leaderEpoch() <= previousEnd.leaderEpoch() || previousEnd.leaderEpoch() < 0);
        if ((partsFromPrevious || map.getSegmentEnd(parent).leaderEpoch() == start.leaderEpoch())
                && parent >= anchorIndex) {
            return -1;
        }
        OriginPosition anchorStart = getStart(anchorIndex);
        boolean precedesAnchor = start.offset() <= anchorStart.offset()
                && (start.leaderEpoch() <= anchorStart.leaderEpoch() || anchorStart.leaderEpoch() < 0);
        boolean heldByEpochs = target.segmentEnds().stream()
                .anyMatch(end -> end.topicId().equals(start.topicId())
                        && end.leaderEpoch() == start.leaderEpoch()
                        && end.offset() >= start.offset()
                        && !lineage.isComparable(index, end));
        return precedesAnchor || heldByEpochs ? -1 : parent;
    }

    /** Returns whether an earlier segment of the target leads to {@code start}, as after a second unclean election. */
    private boolean holdsReturnedTail(int index, OriginPosition start) {
        return Math.max(lineage.findPassedEnd(index), findProvenEnd(index)) >= start.offset()
                || (followsPosition
                        && !isFirstOfTopic(index)
                        && start.equals(getStart(index))
                        && target.segmentEnds().stream()
                                .anyMatch(end -> end.topicId().equals(start.topicId())
                                        && end.leaderEpoch() >= start.leaderEpoch()
                                        && end.offset() >= start.offset()
                                        && !lineage.isComparable(index, end)));
    }

    private @Nullable Answer createAnswer(
            @Nullable OriginPosition restart,
            @Nullable RecordFingerprint next,
            Hole hole,
            BiPredicate<Hole, Long> mayPass) {
        // Only its first record shows whether the target already holds a segment.
        if (next == null && (isLoss(hole) || (restart != null && target.lastRecord() != null))) {
            return null;
        }
        OriginPosition lossEnd = null;
        if (next != null) {
            OriginHeader record = next.coordinates();
            if (!mayPass.test(hole, record.offset())) {
                refuse();
                return null;
            }
            lossEnd = isLoss(hole) ? new OriginPosition(record.topicId(), record.leaderEpoch(), record.offset()) : null;
        }
        if (!request.acceptsGap()
                && (lossEnd != null || (restart != null && (hasStarted() || !restart.equals(position))))) {
            refuse();
            return null;
        }
        CopyStart start =
                !hasStarted() && lossEnd != null ? new CopyStart(lossEnd, null) : new CopyStart(restart, lossEnd);
        return new Answer(start, mayPass.and((kind, endOffset) -> !isLoss(kind)));
    }

    /** Returns whether records from {@code start} on, which begin with {@code next}, extend the target's last segment. */
    private boolean continuesPosition(OriginPosition start, @Nullable RecordFingerprint next) {
        return hasStarted()
                && start.topicId().equals(position.topicId())
                && start.offset() >= getMinContinuationOffset()
                && start.offset() <= passedOffset
                && (next == null
                        ? start.offset() >= position.offset()
                                || (!target.segmentHasRecord() && start.offset() == target.segmentStartOffset())
                        : next.coordinates().offset() >= position.offset()
                                && next.coordinates().leaderEpoch() >= position.leaderEpoch());
    }

    private long getMinContinuationOffset() {
        RecordFingerprint lastRecord = target.lastRecord();
        if (lastRecord == null) {
            return 0;
        }
        return target.segmentHasRecord() ? lastRecord.coordinates().offset() + 1 : target.segmentStartOffset();
    }

    private boolean originSends(RecordFingerprint record) {
        OriginPosition start = origin.start();
        return start != null
                && start.topicId().equals(record.coordinates().topicId())
                && record.coordinates().offset() >= start.offset();
    }

    /** Returns whether the origin is known to have no record of {@code topicId} below {@code endOffset}. */
    private boolean originLacks(Uuid topicId, long endOffset) {
        OriginPosition start = origin.start();
        if (origin.verdict() == Verdict.GONE
                || (start != null && (!start.topicId().equals(topicId) || endOffset <= start.offset()))) {
            return true;
        }
        boolean passedByLoss = target.endsWithLoss() || (target.lastRecord() == null && hasStarted());
        return (listSegments().anyMatch(index -> hasTopic(index, topicId))
                        && !hasTopic(map.segments().size() - 1, topicId))
                || (passedByLoss && topicId.equals(position.topicId()) && endOffset <= position.offset());
    }

    /** Returns whether the origin lacks a record of the segment at or after {@code offset}, or has yet to confirm them after a loss. */
    private boolean holdsLostRecords(int index, long offset, boolean replaced) {
        OriginPosition end = map.getSegmentEnd(index);
        if (originLacks(end.topicId(), offset + 1)) {
            return true;
        }
        return isLast(index)
                ? !servedByOrigin
                        && (replaced
                                || lineage.isLost(index)
                                || (origin.verdict() == Verdict.DIVERGED && !lineage.isCurrent(index)))
                : replaced || isReplacedBefore(index, end.offset() - 1) || lineage.isLost(index);
    }

    /** Returns whether a later segment shows that the origin has lost the segment's records from {@code offset} on. */
    private boolean isReplacedBefore(int index, long offset) {
        return IntStream.range(index + 1, map.segments().size())
                .anyMatch(later -> hasTopic(later, getStart(index).topicId())
                        && getStart(later).offset() <= offset);
    }

    /** A record that the origin has merely compacted is not served, because its tombstone may be gone too. */
    private boolean isLostAtOrigin(int index, RecordFingerprint candidate, Hole hole, OriginState.Successor successor) {
        if (candidate.equals(successor.record())) {
            return false;
        }
        if ((!compacted && successor.record() != null && hole == Hole.NONE)
                || lineage.isReplacedBy(index, successor)
                || lineage.hasOtherEpochAt(index, successor)
                || (lineage.isTruncated(index) && successor.lacksRecord(candidate))) {
            return true;
        }
        if (!successor.lacksRecord(candidate)) {
            return false;
        }
        long firstReplacedOffset = successor.record() == null ? successor.offset() + 1 : successor.offset();
        if (!compacted || candidate.coordinates().offset() >= firstReplacedOffset || !isLast(index)) {
            return true;
        }
        OriginPosition epochEnd = map.findCopiedEpochEnd(
                successor.leaderEpoch() - 1, map.segments().get(index).copyOffset());
        return epochEnd != null && epochEnd.offset() > successor.offset();
    }

    /** Returns whether the segment's topic has replaced the target's. */
    private boolean isOfLaterTopic(int index) {
        Uuid topicId = getStart(index).topicId();
        if (topicId.equals(position.topicId())) {
            return isFirstOfTopic(index)
                    && !topicId.equals(
                            requireNonNull(target.lastRecord()).coordinates().topicId())
                    && target.segmentEnds().stream()
                                    .filter(end -> end.topicId().equals(topicId))
                                    .count()
                            == 1;
        }
        return !target.hasTopic(topicId)
                && (topicId.equals(origin.newTopicId())
                        || lineage.compareWithLastRecord(index) > 0
                        || IntStream.range(0, index).anyMatch(earlier -> hasTopic(earlier, position.topicId())));
    }

    private boolean mayLackSegment(int index) {
        OriginPosition end = map.getSegmentEnd(index);
        long passedEnd = lineage.findPassedEnd(index);
        if (lineage.compareWithLastRecord(index) < 0
                || end.offset() == getStart(index).offset()) {
            return false;
        }
        return passedEnd != UNKNOWN_OFFSET
                ? passedEnd < end.offset()
                : target.segmentEnds().stream()
                        .noneMatch(held -> !lineage.isDifferent(index)
                                && held.topicId().equals(end.topicId())
                                && held.offset() >= end.offset()
                                && (held.leaderEpoch() >= end.leaderEpoch() || held.leaderEpoch() < 0));
    }

    private boolean mayContainRecord(int index, OriginHeader record) {
        OriginPosition end = map.getSegmentEnd(index);
        return hasTopic(index, record.topicId())
                && (getStart(index).offset() <= record.offset() || isFirstOfTopic(index))
                && record.offset() < end.offset()
                && (record.leaderEpoch() <= end.leaderEpoch() || end.leaderEpoch() == OriginPosition.UNKNOWN_EPOCH);
    }

    private static boolean isLoss(Hole hole) {
        return hole == Hole.TRIMMED || hole == Hole.DELETED_AT_ORIGIN;
    }

    private void finish() {
        probes.clear();
        unanchored = false;
        hasUnservedRecords = false;
    }

    private boolean hasStarted() {
        return !target.segmentEnds().isEmpty();
    }

    private IntStream listSegments() {
        return IntStream.range(0, map.segments().size());
    }

    private OriginPosition getStart(int index) {
        return map.segments().get(index).start();
    }

    private boolean hasTopic(int index, Uuid topicId) {
        return getStart(index).topicId().equals(topicId);
    }

    private boolean isLast(int index) {
        return index == map.segments().size() - 1;
    }

    private boolean isFirstOfTopic(int index) {
        return IntStream.range(0, index)
                .noneMatch(earlier -> hasTopic(earlier, getStart(index).topicId()));
    }

    private boolean isLastOfTopic(int index) {
        return IntStream.range(index + 1, map.segments().size())
                .noneMatch(later -> hasTopic(later, getStart(index).topicId()));
    }
}
