package io.sitemirror.gateway.site;

import io.sitemirror.gateway.log.Provenance;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** The incarnations of the records of one origin partition. Immutable. */
final class Incarnations {
    private final Map<Long, HistoryEntry> entries = new HashMap<>();
    private final Map<Uuid, IntSummaryStatistics> incarnationsByTopicId;

    /** An entry of {@code history} gets the higher incarnation if {@code otherEntries} has it too. */
    Incarnations(OriginHistory history, List<HistoryEntry> otherEntries) {
        history.listEntries().forEach(entry -> entries.put(entry.id(), entry));
        otherEntries.forEach(other ->
                entries.computeIfPresent(other.id(), (id, entry) -> entry.raiseIncarnation(other.incarnation())));
        incarnationsByTopicId = entries.values().stream()
                .collect(Collectors.groupingBy(
                        HistoryEntry::topicId, Collectors.summarizingInt(HistoryEntry::incarnation)));
    }

    /** Returns the lowest and highest incarnation of a topic, or null if no entry names it. */
    @Nullable
    IntSummaryStatistics findRange(Uuid topicId) {
        return incarnationsByTopicId.get(topicId);
    }

    /** Returns whether a restore has given one topic ID several incarnations. */
    boolean hasRestore() {
        return incarnationsByTopicId.values().stream().anyMatch(range -> range.getMin() != range.getMax());
    }

    /** Returns whether an entry of {@code earlier} has another incarnation here. */
    boolean renumbers(Incarnations earlier) {
        return earlier.entries.values().stream()
                .anyMatch(entry -> entries.getOrDefault(entry.id(), entry).incarnation() != entry.incarnation());
    }

    /**
     * Returns the incarnation of a record, or {@link Provenance#UNKNOWN_INCARNATION}.
     *
     * @param chainHeadId supplies the last known entry of the history that has the record. It is needed only after a restore.
     */
    int findIncarnation(Uuid topicId, int leaderEpoch, long offset, LongSupplier chainHeadId) {
        IntSummaryStatistics range = incarnationsByTopicId.get(topicId);
        if (range == null) {
            return Provenance.UNKNOWN_INCARNATION;
        }
        if (range.getMin() == range.getMax()) {
            return range.getMin();
        }
        HistoryEntry entry = entries.get(chainHeadId.getAsLong());
        if (entry == null || !entry.topicId().equals(topicId)) {
            return Provenance.UNKNOWN_INCARNATION;
        }
        // A record that is older than the retained chain gets its oldest number. A lower one could fall below a
        // position.
        for (int count = 0; count < entries.size(); count++) {
            HistoryEntry predecessor = entries.get(entry.predecessorId());
            if (predecessor == null || (entry.leaderEpoch() <= leaderEpoch && entry.startOffset() <= offset)) {
                break;
            }
            entry = predecessor;
        }
        return entry.incarnation();
    }
}
