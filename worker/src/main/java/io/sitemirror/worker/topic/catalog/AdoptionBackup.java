package io.sitemirror.worker.topic.catalog;

import com.google.protobuf.ByteString;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.topic.TopicNames;
import io.sitemirror.worker.topic.admin.InternalTopics;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Adoption;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Local;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the adoptions in a second topic, because a deleted catalog cannot derive them again. The topic exists only at a site that has adopted a copy.
 * Not thread-safe.
 */
final class AdoptionBackup {
    static final String TOPIC = TopicNames.INTERNAL_PREFIX + "adoptions";
    private static final Logger LOG = LoggerFactory.getLogger(AdoptionBackup.class);

    private final Map<String, Adoption> adoptionsByName = new HashMap<>();
    private final KafkaClients clients;
    private final InternalTopics internalTopics;
    private final CatalogLog log;
    private @Nullable Future<TopicDescription> creation;
    private @Nullable Uuid loadedTopicId;

    AdoptionBackup(KafkaClients clients, InternalTopics internalTopics) {
        this.clients = clients;
        this.internalTopics = internalTopics;
        log = new CatalogLog(clients, TOPIC);
    }

    /** Returns the adoptions of existing topics that only the backup has. */
    List<Adoption> findLostAdoptions(CatalogState state) {
        Local topic = state.getLocal(TOPIC);
        if (topic == null || !topic.topicId().equals(loadedTopicId)) {
            adoptionsByName.clear();
            loadedTopicId = null;
            if (topic != null) {
                readTopic();
                loadedTopicId = topic.topicId();
            }
        }
        return adoptionsByName.values().stream()
                .filter(adoption -> {
                    Local copy = state.getLocal(adoption.name());
                    return copy != null
                            && copy.topicId().equals(adoption.topicId())
                            && state.findAdoption(adoption.name(), adoption.topicId()) == null;
                })
                .toList();
    }

    /** Stores the adoptions that {@link #findLostAdoptions} has not read, or starts creating the topic for a later call. */
    void storeAdoptions(CatalogState state) {
        List<Adoption> missing = state.getEntries(Adoption.class).stream()
                .filter(adoption -> !adoption.equals(adoptionsByName.get(adoption.name())))
                .toList();
        if (missing.isEmpty()) {
            return;
        }
        if (loadedTopicId != null) {
            log.appendEntries(missing, List.of());
            missing.forEach(adoption -> adoptionsByName.put(adoption.name(), adoption));
        } else if (creation == null || creation.isDone()) {
            creation = internalTopics.ensureTopic(TOPIC, 1, Map.of());
        }
    }

    private void readTopic() {
        try (RangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_UNCOMMITTED)) {
            reader.readRanges(reader.getLogRanges(List.of(new TopicPartition(TOPIC, 0))), (partition, record) -> {
                ByteBuffer value = record.value();
                try {
                    if (value != null
                            && CatalogCodec.decodeEntry(ByteString.copyFrom(value.duplicate())
                                            .toByteArray())
                                    instanceof Adoption adoption) {
                        adoptionsByName.put(adoption.name(), adoption);
                    }
                } catch (IOException e) {
                    LOG.warn("Skipping offset {} of {}: {}", record.offset(), TOPIC, e.getMessage());
                }
                return true;
            });
        }
    }
}
