package io.sitemirror.worker.source;

import static io.sitemirror.worker.history.HistoryEntry.NO_ID;
import static io.sitemirror.worker.history.OriginHistory.UNKNOWN_OFFSET;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.OriginState;
import io.sitemirror.worker.feed.TargetCopy;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** What history IDs prove about the segments of a local copy, which are named by index, and a target's copy. */
final class CopyLineage {
    private final OffsetMap map;
    private final TargetCopy target;
    private final OriginHistory localHistory;

    /** The segments that have another record in place of the target's last one. */
    private final BitSet differingIndexes = new BitSet();

    /** Those of them for which not even two IDs of one leader epoch's start explain that. */
    private final BitSet refutedIndexes = new BitSet();

    /** The entries of both sites. */
    private final OriginHistory history;

    CopyLineage(OffsetMap map, OriginHistory localHistory, TargetCopy target) {
        this.map = map;
        this.target = target;
        this.localHistory = localHistory;
        history = localHistory.addEntries(target.history().listEntries(), localHistory.getHeadId());
    }

    /** Records that a comparison of records has contradicted the segment's IDs, if those show the target's last record. */
    void markDifferent(int index, HistoryPosition lastRecordEnd) {
        long provenEnd = findCommonEnd(index, lastRecordEnd, true);
        refutedIndexes.set(index, provenEnd == UNKNOWN_OFFSET || provenEnd >= lastRecordEnd.offset());
        differingIndexes.set(index, !lacksPosition(index, lastRecordEnd));
    }

    boolean isDifferent(int index) {
        return differingIndexes.get(index);
    }

    /** Returns whether the segment's history leads to {@code position}, if it is extended that far. */
    boolean hasPosition(int index, HistoryPosition position) {
        long commonEnd = findCommonEnd(index, position);
        return commonEnd != UNKNOWN_OFFSET
                && commonEnd
                        == Math.min(position.offset(), map.getSegmentEnd(index).offset());
    }

    /** Returns whether the segment's chain has the ID of {@code position}, which also applies if its last records have none. */
    boolean hasEntry(int index, HistoryPosition position) {
        List<HistoryEntry> chain = history.listChain(map.segments().get(index).historyId());
        int entryIndex = chain.stream().map(HistoryEntry::id).toList().indexOf(position.historyId());
        return entryIndex >= 0
                && (entryIndex == chain.size() - 1 || chain.get(entryIndex + 1).startOffset() >= position.offset());
    }

    boolean isComparable(int index, HistoryPosition position) {
        return findCommonEnd(index, position) != UNKNOWN_OFFSET;
    }

    boolean lacksPosition(int index, HistoryPosition position) {
        return isComparable(index, position) && !hasPosition(index, position);
    }

    /** Returns the offset up to which the target has passed the segment's history, or {@link OriginHistory#UNKNOWN_OFFSET}. */
    long findPassedEnd(int index) {
        return findPassedEnd(index, false);
    }

    /** Like {@link #findPassedEnd}, but takes two IDs of one leader epoch's start for two histories, so it can be too low. */
    long findProvenEnd(int index) {
        return findPassedEnd(index, true);
    }

    /**
     * Returns whether an earlier segment of the target has more of this one than its last record follows. The target has then left
     * this history, even if a reused ID makes it look like a later one.
     */
    boolean precedesLastRecord(int index) {
        HistoryPosition recordEnd = target.getLastRecordEnd();
        long commonEnd = recordEnd == null ? UNKNOWN_OFFSET : findCommonEnd(index, recordEnd, true);
        return commonEnd != UNKNOWN_OFFSET && findProvenEnd(index) > commonEnd;
    }

    private long findPassedEnd(int index, boolean separatesEqualStarts) {
        List<HistoryPosition> ends = target.segmentEnds();
        // The origin may not have confirmed the position of a segment without records.
        return Stream.concat(
                        Stream.ofNullable(target.getLastRecordEnd()),
                        ends
                                .subList(0, target.segmentHasRecord() ? ends.size() : Math.max(0, ends.size() - 1))
                                .stream())
                .mapToLong(end -> findCommonEnd(index, end, separatesEqualStarts))
                .max()
                .orElse(UNKNOWN_OFFSET);
    }

    /**
     * Returns whether IDs say that the previous nonempty segment has some from this one's start on. They were copied again
     * because the origin has given other records the same ID, or may have. A returned tail overlaps a segment before that one.
     */
    boolean reusesEarlierId(int index) {
        int previous = index - 1;
        while (previous >= 0
                && map.getSegmentEnd(previous).offset()
                        == map.segments().get(previous).start().offset()) {
            previous--;
        }
        return previous >= 0
                && findCommonEnd(index, identifyEnd(previous))
                        > map.segments().get(index).start().offset();
    }

    /** Returns the earlier segment that most likely has the entry before the segment's start, or -1. */
    int findParent(int index) {
        List<Integer> parents = listPossibleParents(index);
        // A returned tail continues at its end, while leader epochs admit any segment that spans the start.
        return parents.stream()
                .filter(parent -> map.getSegmentEnd(parent)
                        .equals(map.segments().get(index).start()))
                .findFirst()
                .orElse(parents.isEmpty() ? -1 : parents.get(0));
    }

    /** Returns the earlier segments that may have that entry, latest first, up to the first one whose ID shows its leader epoch. */
    List<Integer> listPossibleParents(int index) {
        List<Integer> parents = new ArrayList<>();
        OriginPosition start = map.segments().get(index).start();
        for (int parent = index - 1; parent >= 0; parent--) {
            OriginPosition parentStart = map.segments().get(parent).start();
            OriginPosition parentEnd = map.getSegmentEnd(parent);
            int chainEpoch = findPosition(parent, start.offset()).leaderEpoch();
            boolean identified = chainEpoch >= 0 && identifyEnd(parent).historyId() != NO_ID;
            boolean fitsEpochs = identified
                    ? chainEpoch == start.leaderEpoch()
                    : parentStart.leaderEpoch() <= start.leaderEpoch()
                            && (start.leaderEpoch() <= parentEnd.leaderEpoch() || parentEnd.leaderEpoch() < 0);
            if (parentStart.topicId().equals(start.topicId())
                    && parentStart.offset() < start.offset()
                    && start.offset() <= parentEnd.offset()
                    && (fitsEpochs || start.leaderEpoch() < 0)) {
                parents.add(parent);
                if (identified) {
                    break;
                }
            }
        }
        return parents;
    }

    OriginPosition findPosition(int index, long offset) {
        return history.findChainPosition(
                map.segments().get(index).historyId(), map.getSegmentEnd(index).topicId(), offset);
    }

    /** Returns whether the target knows the ID of the segment's end as a lost one. */
    boolean isLost(int index) {
        return isOffChain(index)
                && target.history().findEntry(identifyEnd(index).historyId()) != null;
    }

    /** Returns whether the segment ends on the origin's chain, in another entry than the target's last record. */
    boolean isCurrent(int index) {
        return isOnChain(index) && identifyEnd(index).historyId() != target.lastRecordHistoryId();
    }

    /** Returns whether the origin's chain, as the target knows it, has the segment's end. */
    boolean isOnChain(int index) {
        HistoryPosition end = identifyEnd(index);
        return end.historyId() != NO_ID
                && !isOffChain(index)
                && end.toOriginPosition().equals(target.history().findRetainedEnd(end));
    }

    /** Returns whether the segment's IDs may name records that the origin's chain has under other IDs. */
    boolean mayHaveSecondIds(int index) {
        List<HistoryEntry> originChain = target.history().chain();
        return history.listChain(map.segments().get(index).historyId()).stream()
                .anyMatch(entry ->
                        originChain.stream().anyMatch(other -> other.id() != entry.id() && hasSameStart(entry, other)));
    }

    private static boolean hasSameStart(HistoryEntry first, HistoryEntry second) {
        return first.topicId().equals(second.topicId())
                && first.leaderEpoch() == second.leaderEpoch()
                && first.startOffset() == second.startOffset();
    }

    private boolean isOffChain(int index) {
        long id = identifyEnd(index).historyId();
        return id != NO_ID && target.history().chain().stream().noneMatch(entry -> entry.id() == id);
    }

    /** Returns whether the origin's chain, as the target knows it, leaves the segment's last leader epoch before its end. */
    boolean isTruncated(int index) {
        return identifyEnd(index).historyId() != NO_ID && !isOffChain(index) && !isOnChain(index);
    }

    /** Returns whether the segment's chain has another leader epoch at the offset of the origin's next record. */
    boolean hasOtherEpochAt(int index, OriginState.Successor successor) {
        int leaderEpoch = findPosition(index, successor.offset() + 1).leaderEpoch();
        return successor.record() != null
                && successor.offset() < map.getSegmentEnd(index).offset()
                && identifyEnd(index).historyId() != NO_ID
                && leaderEpoch >= 0
                && leaderEpoch != successor.leaderEpoch();
    }

    /** Returns whether the segment has records that the origin replaced by {@code successor} or earlier. */
    boolean isReplacedBy(int index, OriginState.Successor successor) {
        HistoryEntry entry =
                history.findRecordEntry(target.history().getHeadId(), successor.leaderEpoch(), Long.MAX_VALUE);
        long commonEnd = entry == null
                ? UNKNOWN_OFFSET
                : findCommonEnd(
                        index,
                        new HistoryPosition(entry.topicId(), entry.leaderEpoch(), Long.MAX_VALUE, entry.id()),
                        true);
        return commonEnd == UNKNOWN_OFFSET
                ? entry != null && isOffChain(index)
                : commonEnd <= successor.offset()
                        && commonEnd < map.getSegmentEnd(index).offset();
    }

    /**
     * Returns a positive number if the segment ends in a later history than the target's last record, a negative one if
     * in an earlier history, and 0 if the IDs do not show that.
     */
    int compareWithLastRecord(int index) {
        HistoryEntry local = history.findEntry(identifyEnd(index).historyId());
        HistoryEntry remote = history.findEntry(target.lastRecordHistoryId());
        if (local == null || remote == null) {
            return 0;
        }
        if (isAncestor(remote, local) != isAncestor(local, remote)) {
            return isAncestor(remote, local) ? 1 : -1;
        }
        // The origin orders two histories once a site has told it the lost one, and then tells that site the order.
        boolean ordered =
                localHistory.findEntry(remote.id()) != null || target.history().findEntry(local.id()) != null;
        if (!ordered) {
            return 0;
        }
        return local.incarnation() != remote.incarnation()
                ? Integer.compare(local.incarnation(), remote.incarnation())
                : Integer.compare(local.leaderEpoch(), remote.leaderEpoch());
    }

    private boolean isAncestor(HistoryEntry ancestor, HistoryEntry entry) {
        return history.listChain(entry.id()).contains(ancestor);
    }

    /** A segment that ends with a loss has no leader epoch there. */
    private HistoryPosition identifyEnd(int index) {
        OriginPosition end = map.getSegmentEnd(index);
        return map.identifyPosition(history, index, end.leaderEpoch() < 0 ? findPosition(index, end.offset()) : end);
    }

    /** Unlike {@link OriginHistory#findCommonEnd}, this never decides by leader epochs. */
    private long findCommonEnd(int index, HistoryPosition position) {
        return findCommonEnd(index, position, false);
    }

    private long findCommonEnd(int index, HistoryPosition position, boolean separatesEqualStarts) {
        HistoryPosition end = identifyEnd(index);
        if ((separatesEqualStarts ? refutedIndexes : differingIndexes).get(index)
                || end.historyId() == NO_ID
                || position.historyId() == NO_ID) {
            return UNKNOWN_OFFSET;
        }
        List<HistoryEntry> first = history.listChain(end.historyId());
        List<HistoryEntry> second = history.listChain(position.historyId());
        boolean hasCommonRoot = separatesEqualStarts
                && !first.isEmpty()
                && !second.isEmpty()
                && first.get(0).predecessorId() != NO_ID
                && first.get(0).predecessorId() == second.get(0).predecessorId();
        if (!hasCommonRoot && first.stream().noneMatch(second::contains)) {
            return UNKNOWN_OFFSET;
        }
        // A backup can have an epoch's first records without its ID, after which the same records have two IDs.
        boolean ambiguous = first.stream()
                .filter(entry -> !second.contains(entry))
                .anyMatch(entry -> second.stream().anyMatch(other -> hasSameStart(entry, other)));
        return ambiguous && !separatesEqualStarts ? UNKNOWN_OFFSET : history.findCommonEnd(end, position);
    }
}
