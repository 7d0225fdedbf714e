package io.sitemirror.worker.topic.catalog;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.topic.admin.InternalTopics;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one type of entry in a second topic, because a deleted catalog cannot derive it again. The topic exists only at a site that has had such an entry.
 * Not thread-safe.
 */
final class CatalogBackup<T extends CatalogEntry> {
    private static final Duration CREATION_TIMEOUT = Duration.ofSeconds(3);

    private final Map<String, T> entriesByKey = new HashMap<>();
    private final String topic;
    private final Class<T> type;
    private final KafkaClients clients;
    private final InternalTopics internalTopics;
    private final CatalogLog log;
    private @Nullable CompletableFuture<Uuid> creation;
    private @Nullable Uuid loadedTopicId;

    CatalogBackup(String topic, Class<T> type, KafkaClients clients, InternalTopics internalTopics) {
        this.topic = topic;
        this.type = type;
        this.clients = clients;
        this.internalTopics = internalTopics;
        log = new CatalogLog(clients, topic);
    }

    /** Returns the entries of the backup topic that {@code state} lists. */
    List<T> loadEntries(CatalogState state) {
        CatalogEntry.Local local = state.getLocal(topic);
        return loadEntries(local == null ? null : local.topicId());
    }

    /** Reads each {@code topicId} once. It is null if the topic does not exist. */
    List<T> loadEntries(@Nullable Uuid topicId) {
        if (topicId == null || !topicId.equals(loadedTopicId)) {
            entriesByKey.clear();
            loadedTopicId = null;
            if (topicId != null) {
                try (RangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_UNCOMMITTED)) {
                    CatalogReader.readState(reader, new TopicPartition(topic, 0))
                            .getEntries(type)
                            .forEach(entry -> entriesByKey.put(entry.getKey(), entry));
                }
                loadedTopicId = topicId;
            }
        }
        return List.copyOf(entriesByKey.values());
    }

    /** Stores those of {@code entries} that are not loaded. A slow creation of the topic leaves that to a later call. */
    void updateEntries(Collection<T> entries, Collection<T> deletions) {
        if (loadedTopicId == null && !entries.isEmpty() && (creation == null || creation.isDone())) {
            creation = internalTopics.ensureTopic(topic, 1, Map.of()).thenApply(TopicDescription::topicId);
            loadEntries(creation.copy()
                    .completeOnTimeout(null, CREATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join());
        }
        List<T> missing = entries.stream()
                .filter(entry -> !entry.equals(entriesByKey.get(entry.getKey())))
                .toList();
        if (loadedTopicId != null && !(missing.isEmpty() && deletions.isEmpty())) {
            log.appendEntries(missing, deletions);
            deletions.forEach(entry -> entriesByKey.remove(entry.getKey()));
            missing.forEach(entry -> entriesByKey.put(entry.getKey(), entry));
        }
    }
}
