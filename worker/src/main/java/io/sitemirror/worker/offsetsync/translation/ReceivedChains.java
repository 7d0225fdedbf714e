package io.sitemirror.worker.offsetsync.translation;

import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * The history chains that checkpoints have brought. A connection sends each chain only once, so they are stored again
 * after the stored histories were deleted or rolled back.
 */
final class ReceivedChains {
    /** The latest first. No chain of a partition is contained in a later one. */
    private final Map<TopicPartition, List<List<HistoryEntry>>> chainsByPartition = new HashMap<>();

    void addChain(TopicPartition partition, List<HistoryEntry> chain) {
        List<List<HistoryEntry>> chains = chainsByPartition.computeIfAbsent(partition, unused -> new ArrayList<>(1));
        if (chains.stream().noneMatch(known -> known.containsAll(chain))) {
            chains.removeIf(chain::containsAll);
            chains.add(0, chain);
            if (chains.size() > OriginHistory.MAX_ENTRY_COUNT) {
                chains.remove(chains.size() - 1);
            }
        }
    }

    void forEachChain(BiConsumer<TopicPartition, List<HistoryEntry>> action) {
        chainsByPartition.forEach((partition, chains) -> chains.forEach(chain -> action.accept(partition, chain)));
    }

    void retainTopics(TopicCatalog catalog) {
        chainsByPartition.keySet().removeIf(partition -> !hasTopic(catalog, partition));
    }

    /** Removes the chains of the topics in {@code catalog}, and passes them to {@code action}, the earliest first. */
    void drainTopics(TopicCatalog catalog, BiConsumer<TopicPartition, List<HistoryEntry>> action) {
        chainsByPartition.forEach((partition, chains) -> {
            for (int index = hasTopic(catalog, partition) ? chains.size() - 1 : -1; index >= 0; index--) {
                action.accept(partition, chains.get(index));
            }
        });
        chainsByPartition.keySet().removeIf(partition -> hasTopic(catalog, partition));
    }

    private static boolean hasTopic(TopicCatalog catalog, TopicPartition partition) {
        return catalog.exportedTopics().containsKey(partition.topic())
                || catalog.remoteTopics().containsKey(partition.topic());
    }
}
