package io.sitemirror.gateway.site;

import io.sitemirror.gateway.log.Provenance;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;

/** The incarnations of the records of one origin partition, from all history entries that a site has stored. Immutable. */
final class Incarnations {
    static final Incarnations EMPTY = new Incarnations(Map.of(), HistoryEntry.NO_ID);

    /** Beyond this, the entries that the workers have forgotten are dropped too. */
    private static final int MAX_ENTRY_COUNT = 256;

    private final Map<Long, HistoryEntry> entries;
    private final Map<Uuid, IntSummaryStatistics> incarnationsByTopicId;
    private final long headId;

    private Incarnations(Map<Long, HistoryEntry> entries, long headId) {
        this.entries = entries;
        this.headId = headId;
        incarnationsByTopicId = entries.values().stream()
                .collect(Collectors.groupingBy(
                        HistoryEntry::topicId, Collectors.summarizingInt(HistoryEntry::incarnation)));
    }

    /** Returns these incarnations with the entries and the head of {@code history}. No entry's incarnation decreases. */
    Incarnations addHistory(OriginHistory history) {
        Map<Long, HistoryEntry> merged = new HashMap<>(entries.size() < MAX_ENTRY_COUNT ? entries : Map.of());
        for (HistoryEntry entry : history.listEntries()) {
            merged.put(
                    entry.id(),
                    entry.raiseIncarnation(
                            entries.getOrDefault(entry.id(), entry).incarnation()));
        }
        return new Incarnations(merged, history.getHeadId());
    }

    /** Returns the last entry of the origin's current history. */
    long getHeadId() {
        return headId;
    }

    boolean hasOnlyFirstIncarnation() {
        return incarnationsByTopicId.values().stream().allMatch(incarnations -> incarnations.getMax() == 0);
    }

    /**
     * Returns the incarnation of a record, or {@link Provenance#UNKNOWN_INCARNATION}. Without any entry it is 0.
     *
     * @param chainHeadId supplies the last known entry of the history that has the record. It is needed only after a
     *     restore, which gives one topic ID several incarnations.
     */
    int findIncarnation(Uuid topicId, int leaderEpoch, long offset, LongSupplier chainHeadId) {
        IntSummaryStatistics incarnations = incarnationsByTopicId.get(topicId);
        if (incarnations == null) {
            return entries.isEmpty() ? 0 : Provenance.UNKNOWN_INCARNATION;
        }
        if (incarnations.getMin() == incarnations.getMax()) {
            return incarnations.getMin();
        }
        HistoryEntry entry = entries.get(chainHeadId.getAsLong());
        if (entry == null || !entry.topicId().equals(topicId)) {
            return Provenance.UNKNOWN_INCARNATION;
        }
        for (int count = 0; entry != null && count < entries.size(); count++) {
            if (entry.leaderEpoch() <= leaderEpoch && entry.startOffset() <= offset) {
                return entry.incarnation();
            }
            entry = entries.get(entry.predecessorId());
        }
        return incarnations.getMin();
    }
}
