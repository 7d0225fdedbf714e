package io.sitemirror.worker.history;

import static io.sitemirror.worker.history.HistoryEntry.NO_ID;

import io.sitemirror.client.OriginPosition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * What a site knows about the histories of one origin partition, over all incarnations of its topic. The entries form
 * trees by their predecessor IDs. The <em>chain</em> of an entry is its path from the root.
 *
 * <p>IDs decide every comparison for which they are evidence. Where there is none, because a position has no ID, is
 * older than the retained entries, or the origin has lost all of its IDs, leader epochs and offsets decide, as they do
 * for a Kafka consumer.
 *
 * @param chain the origin's current history as last known here, oldest first; at most {@link #MAX_ENTRY_COUNT} entries
 * @param lostEntries the latest {@link #MAX_ENTRY_COUNT} other entries, of lost tails and former topics, oldest first
 */
public record OriginHistory(List<HistoryEntry> chain, List<HistoryEntry> lostEntries) {
    public static final int MAX_ENTRY_COUNT = 16;
    public static final OriginHistory EMPTY = new OriginHistory(List.of(), List.of());

    /** The result of {@link #findCommonEnd} if a history ID is not known. */
    public static final long UNKNOWN_OFFSET = -1;

    private static final Comparator<HistoryEntry> EPOCH_ORDER =
            Comparator.comparingInt(HistoryEntry::incarnation).thenComparingInt(HistoryEntry::leaderEpoch);
    private static final Comparator<HistoryEntry> ENTRY_ORDER =
            EPOCH_ORDER.thenComparingLong(HistoryEntry::startOffset).thenComparingLong(HistoryEntry::id);

    /** Returns the history whose chain ends with {@code headId}. Of entries with one ID, the highest incarnation counts. */
    public static OriginHistory of(Collection<HistoryEntry> entries, long headId) {
        Map<Long, HistoryEntry> remaining = new LinkedHashMap<>();
        for (HistoryEntry entry : entries) {
            remaining.merge(entry.id(), entry, (first, second) -> first.raiseIncarnation(second.incarnation()));
        }
        List<HistoryEntry> chain = new ArrayList<>();
        for (HistoryEntry entry = remaining.remove(headId);
                entry != null;
                entry = remaining.remove(entry.predecessorId())) {
            chain.add(0, entry);
        }
        return new OriginHistory(
                copyLatestEntries(chain),
                copyLatestEntries(
                        remaining.values().stream().sorted(ENTRY_ORDER).toList()));
    }

    private static List<HistoryEntry> copyLatestEntries(List<HistoryEntry> entries) {
        return List.copyOf(entries.subList(Math.max(0, entries.size() - MAX_ENTRY_COUNT), entries.size()));
    }

    /** Returns the last entry of the chain, or null if that is empty. */
    public @Nullable HistoryEntry getHead() {
        return chain.isEmpty() ? null : chain.get(chain.size() - 1);
    }

    /** Returns the ID of the last entry of the chain, or {@link HistoryEntry#NO_ID}. */
    public long getHeadId() {
        return chain.isEmpty() ? NO_ID : chain.get(chain.size() - 1).id();
    }

    /** Returns the lost entries, followed by the chain. */
    public List<HistoryEntry> listEntries() {
        List<HistoryEntry> entries = new ArrayList<>(lostEntries);
        entries.addAll(chain);
        return entries;
    }

    public @Nullable HistoryEntry findEntry(long id) {
        HistoryEntry entry = findEntry(chain, id);
        return entry != null ? entry : findEntry(lostEntries, id);
    }

    private static @Nullable HistoryEntry findEntry(List<HistoryEntry> entries, long id) {
        for (int index = entries.size() - 1; index >= 0; index--) {
            if (entries.get(index).id() == id) {
                return entries.get(index);
            }
        }
        return null;
    }

    /** Returns the known part of the chain that ends with {@code id}, oldest first. It is empty if that ID is unknown. */
    public List<HistoryEntry> listChain(long id) {
        if (id == getHeadId()) {
            return chain;
        }
        List<HistoryEntry> result = new ArrayList<>();
        for (HistoryEntry entry = findEntry(id);
                entry != null && !result.contains(entry);
                entry = findEntry(entry.predecessorId())) {
            result.add(0, entry);
        }
        return result;
    }

    /**
     * Returns the entries of earlier topics, followed by the chain that ends with {@code id}. A position's gaps name no ID, so
     * a copy needs the former to see that a leader epoch of such a topic was reused.
     */
    public List<HistoryEntry> listChainWithFormerTopics(long id) {
        List<HistoryEntry> idChain = listChain(id);
        List<HistoryEntry> entries = new ArrayList<>(lostEntries);
        entries.removeIf(entry -> idChain.isEmpty()
                || entry.topicId().equals(idChain.get(0).topicId())
                || entry.incarnation() >= idChain.get(0).incarnation());
        entries.addAll(idChain);
        return entries;
    }

    /**
     * Returns the entry of the record before {@code endOffset}, which has {@code leaderEpoch}, in the chain that ends
     * with {@code headId}. Returns null if that chain has no such leader epoch.
     */
    public @Nullable HistoryEntry findRecordEntry(long headId, int leaderEpoch, long endOffset) {
        HistoryEntry result = null;
        for (HistoryEntry entry : listChain(headId)) {
            if (entry.leaderEpoch() == leaderEpoch && (result == null || entry.startOffset() < endOffset)) {
                result = entry;
            }
        }
        return result;
    }

    /** Adds the ID that {@code position} has in the chain that ends with {@code headId}, or {@link HistoryEntry#NO_ID}. */
    public HistoryPosition identifyPosition(long headId, OriginPosition position) {
        HistoryEntry entry = findRecordEntry(headId, position.leaderEpoch(), position.offset());
        return HistoryPosition.of(
                position, entry != null && entry.topicId().equals(position.topicId()) ? entry.id() : NO_ID);
    }

    /**
     * Returns the position in the chain after its last record that {@code position} follows too, or null if the chain is
     * empty or of another topic, or the ID of {@code position} is unknown.
     */
    public @Nullable OriginPosition findRetainedEnd(HistoryPosition position) {
        HistoryEntry head = getHead();
        if (head == null || !head.topicId().equals(position.topicId())) {
            return null;
        }
        long offset = findCommonEnd(
                position, new HistoryPosition(head.topicId(), head.leaderEpoch(), Long.MAX_VALUE, head.id()));
        if (offset == UNKNOWN_OFFSET || offset == position.offset()) {
            return offset == UNKNOWN_OFFSET ? null : position.toOriginPosition();
        }
        return findChainPosition(head.id(), head.topicId(), offset);
    }

    /** Returns the position of {@code offset} in the chain that ends with {@code headId}. */
    public OriginPosition findChainPosition(long headId, Uuid topicId, long offset) {
        int leaderEpoch = OriginPosition.UNKNOWN_EPOCH;
        for (HistoryEntry entry : listChain(headId)) {
            leaderEpoch = entry.startOffset() < offset ? entry.leaderEpoch() : leaderEpoch;
        }
        return new OriginPosition(topicId, leaderEpoch, offset);
    }

    /** Returns this history with {@code entries} added, and with the chain that ends with {@code headId}. */
    public OriginHistory addEntries(Collection<HistoryEntry> entries, long headId) {
        List<HistoryEntry> all = listEntries();
        all.addAll(entries);
        OriginHistory result = of(all, headId);
        return result.equals(this) ? this : result;
    }

    /** Returns this history of an origin with all entries that a peer knows. Those that its chain lacks are lost. */
    public OriginHistory addEntriesAtOrigin(Collection<HistoryEntry> entries) {
        OriginHistory merged = addEntries(entries, getHeadId());
        return merged.raiseIncarnations((entry, other) -> entries.stream().anyMatch(known -> known.id() == other.id())
                && entries.stream()
                        .noneMatch(known -> known.id() == entry.id() && known.incarnation() < other.incarnation()));
    }

    /** Like {@link #addEntriesAtOrigin}, for entries that do not show which of the chain preceded another topic. */
    public OriginHistory addChainAtOrigin(Collection<HistoryEntry> entries) {
        return addEntries(entries, getHeadId()).raiseIncarnations();
    }

    /** Returns this history of a copy with a peer's entries. The head advances to the latest one that continues it. */
    public OriginHistory addEntriesAtCopy(Collection<HistoryEntry> entries) {
        OriginHistory merged = addEntries(entries, getHeadId());
        long headId = entries.stream()
                .filter(entry -> chain.isEmpty() || findChildIndex(merged.listChain(entry.id()), getHeadId()) >= 0)
                .filter(entry -> findEntry(entry.id()) == null)
                .max(ENTRY_ORDER)
                .map(HistoryEntry::id)
                .orElse(getHeadId());
        return merged.addEntries(List.of(), headId);
    }

    /**
     * Returns this history with a new head, as the origin creates it.
     *
     * @param predecessorId {@link HistoryEntry#NO_ID} if the preceding log entry does not exist or has no ID
     */
    public OriginHistory startEpoch(long id, Uuid topicId, int leaderEpoch, long startOffset, long predecessorId) {
        HistoryEntry predecessor = findEntry(predecessorId);
        int incarnation = predecessor != null
                ? predecessor.incarnation()
                : listEntries().stream()
                        .filter(entry -> entry.topicId().equals(topicId))
                        .mapToInt(HistoryEntry::incarnation)
                        .max()
                        .orElse(0);
        HistoryEntry head = new HistoryEntry(id, topicId, leaderEpoch, startOffset, predecessorId, incarnation);
        return addEntries(List.of(head), id).raiseIncarnations((entry, other) -> entry.id() == id);
    }

    /**
     * Returns this history with incarnations by which each entry of the chain that replaced a lost entry follows it.
     * Only the origin calls this, after it has added the entries that a peer knows.
     */
    public OriginHistory raiseIncarnations() {
        return raiseIncarnations((entry, other) -> false);
    }

    /** {@code followsTopic} says whether an entry of the chain is later than a lost one of another topic of the same cluster. */
    private OriginHistory raiseIncarnations(BiPredicate<HistoryEntry, HistoryEntry> followsTopic) {
        List<HistoryEntry> raised = new ArrayList<>(chain);
        for (HistoryEntry lost : lostEntries) {
            int index = findReplacementIndex(lost, followsTopic);
            if (index < raised.size()) {
                HistoryEntry first = raised.get(index);
                boolean restarts = !first.topicId().equals(lost.topicId()) || first.leaderEpoch() <= lost.leaderEpoch();
                raised.set(index, first.raiseIncarnation(lost.incarnation() + (restarts ? 1 : 0)));
            }
        }
        for (int index = 1; index < raised.size(); index++) {
            HistoryEntry previous = raised.get(index - 1);
            boolean restarts = raised.get(index).leaderEpoch() <= previous.leaderEpoch();
            raised.set(index, raised.get(index).raiseIncarnation(previous.incarnation() + (restarts ? 1 : 0)));
        }
        return raised.equals(chain) ? this : new OriginHistory(List.copyOf(raised), lostEntries);
    }

    /** Returns the index of the first entry of the chain that replaced {@code lost}, or the chain's size. */
    private int findReplacementIndex(HistoryEntry lost, BiPredicate<HistoryEntry, HistoryEntry> followsTopic) {
        if (chain.isEmpty()) {
            return 0;
        }
        List<HistoryEntry> lostChain = listChain(lost.id());
        if (!chain.get(0).topicId().equals(lost.topicId())) {
            // A restore can undo a recreation. The chain's first entries then precede the lost topic.
            long rootId = chain.get(0).predecessorId();
            boolean mayBeLater = rootId != NO_ID
                    && rootId == lostChain.get(0).predecessorId()
                    && lost.incarnation() > chain.get(0).incarnation();
            return !mayBeLater
                    ? 0
                    : IntStream.range(0, chain.size())
                            .filter(index -> chain.get(index).incarnation() > lost.incarnation()
                                    || followsTopic.test(chain.get(index), lost))
                            .findFirst()
                            .orElse(chain.size());
        }
        // A partition that was empty or absent in a backup starts again without a predecessor.
        if (chain.get(0).predecessorId() == NO_ID
                && lostChain.get(0).predecessorId() == NO_ID
                && lostChain.get(0).id() != chain.get(0).id()) {
            return 0;
        }
        int index = chain.size() - 1;
        while (index >= 0 && findChildIndex(lostChain, chain.get(index).predecessorId()) < 0) {
            index--;
        }
        return index < 0 || lostChain.contains(chain.get(index)) ? chain.size() : index;
    }

    /** Orders two positions of this partition. With equal history IDs and leader epochs, the offsets decide. */
    public HistoryOrder comparePositions(HistoryPosition first, HistoryPosition second) {
        if (!first.topicId().equals(second.topicId())) {
            return HistoryOrder.DIVERGED;
        }
        long commonEnd = findCommonEnd(first, second);
        if (commonEnd == UNKNOWN_OFFSET) {
            return HistoryOrder.UNKNOWN;
        }
        if (commonEnd == first.offset()) {
            return commonEnd == second.offset() ? HistoryOrder.EQUAL : HistoryOrder.BEFORE;
        }
        return commonEnd == second.offset() ? HistoryOrder.AFTER : HistoryOrder.DIVERGED;
    }

    /**
     * Returns the offset below which both positions follow the same records, or {@link #UNKNOWN_OFFSET}. That is 0 for
     * different topic IDs.
     */
    public long findCommonEnd(HistoryPosition first, HistoryPosition second) {
        long maxOffset = first.topicId().equals(second.topicId()) ? Math.min(first.offset(), second.offset()) : 0;
        if (maxOffset == 0 || (first.historyId() == second.historyId() && first.historyId() != NO_ID)) {
            return maxOffset;
        }
        if (isUnknown(first) || isUnknown(second)) {
            return UNKNOWN_OFFSET;
        }
        long firstId = resolveId(first);
        long secondId = resolveId(second);
        List<HistoryEntry> firstChain = listChain(firstId);
        List<HistoryEntry> secondChain = listChain(secondId);
        // The latest common ancestor may be evicted, and known only as the predecessor of both chains.
        for (int index = firstChain.size(); index >= 0; index--) {
            long ancestorId =
                    index == firstChain.size() ? firstId : firstChain.get(index).predecessorId();
            int secondIndex = ancestorId == secondId ? secondChain.size() : findChildIndex(secondChain, ancestorId);
            if (ancestorId != NO_ID && secondIndex >= 0) {
                return limitToStarts(secondChain, secondIndex, limitToStarts(firstChain, index, maxOffset));
            }
        }
        return first.leaderEpoch() <= second.leaderEpoch()
                ? findCommonEndByEpochs(first, second, secondChain)
                : findCommonEndByEpochs(second, first, firstChain);
    }

    /** Returns whether {@code position} has an ID that is neither known nor older than the chain. */
    public boolean isUnknown(HistoryPosition position) {
        if (position.historyId() == NO_ID || findEntry(position.historyId()) != null) {
            return false;
        }
        HistoryEntry oldest = chain.isEmpty() ? null : chain.get(0);
        return oldest == null
                || !oldest.topicId().equals(position.topicId())
                || (oldest.leaderEpoch() <= position.leaderEpoch() && oldest.predecessorId() != position.historyId());
    }

    /** A position without an ID is in the only known entry that has its leader epoch, if there is one. */
    private long resolveId(HistoryPosition position) {
        if (position.historyId() != NO_ID) {
            return position.historyId();
        }
        List<HistoryEntry> candidates = listEntries().stream()
                .filter(entry -> entry.leaderEpoch() == position.leaderEpoch()
                        && entry.topicId().equals(position.topicId()))
                .toList();
        return candidates.size() == 1 ? candidates.get(0).id() : NO_ID;
    }

    private static long findCommonEndByEpochs(
            HistoryPosition earlier, HistoryPosition later, List<HistoryEntry> laterChain) {
        long offset = Math.min(earlier.offset(), later.offset());
        if (earlier.leaderEpoch() < 0 || earlier.leaderEpoch() == later.leaderEpoch()) {
            return offset;
        }
        for (HistoryEntry entry : laterChain) {
            offset = entry.leaderEpoch() > earlier.leaderEpoch() ? Math.min(offset, entry.startOffset()) : offset;
        }
        // The record before the later position has the later leader epoch, so the earlier position cannot follow it.
        return Math.min(offset, later.offset() - 1);
    }

    /** Returns the index of the entry whose predecessor is {@code id}, or -1. */
    private static int findChildIndex(List<HistoryEntry> entries, long id) {
        int index = id == NO_ID ? -1 : entries.size() - 1;
        while (index >= 0 && entries.get(index).predecessorId() != id) {
            index--;
        }
        return index;
    }

    private static long limitToStarts(List<HistoryEntry> entries, int firstIndex, long maxOffset) {
        long offset = maxOffset;
        for (HistoryEntry entry : entries.subList(firstIndex, entries.size())) {
            offset = Math.min(offset, entry.startOffset());
        }
        return offset;
    }
}
