package io.sitemirror.worker.topic.catalog;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.topic.TopicNames;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/** Blocking access to the catalog topic, or another one in its format. Thread-safe. */
public final class CatalogLog {
    public static final String TOPIC = TopicNames.INTERNAL_PREFIX + "catalog";
    static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);

    private static final int APPEND_TIMEOUT_MS = 15_000;

    private final KafkaClients clients;

    private final String topic;

    CatalogLog(KafkaClients clients, String topic) {
        this.topic = topic;
        this.clients = clients;
    }

    /**
     * Writes tombstones for {@code deletions} and then {@code entries}, in order, and returns the offset after them.
     *
     * <p>Each call has its own producer, because an idle one would auto-create a deleted catalog without compaction.
     */
    long appendEntries(Collection<? extends CatalogEntry> entries, Collection<? extends CatalogEntry> deletions) {
        Map<String, Object> properties = clients.createProperties("catalog");
        properties.putAll(Map.of(
                ProducerConfig.ACKS_CONFIG,
                "all",
                ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG,
                false,
                ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION,
                1,
                ProducerConfig.BATCH_SIZE_CONFIG,
                256 << 10,
                ProducerConfig.LINGER_MS_CONFIG,
                0,
                ProducerConfig.MAX_BLOCK_MS_CONFIG,
                APPEND_TIMEOUT_MS,
                ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG,
                APPEND_TIMEOUT_MS / 3,
                ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG,
                APPEND_TIMEOUT_MS,
                ProducerConfig.METRIC_REPORTER_CLASSES_CONFIG,
                "",
                ProducerConfig.ENABLE_METRICS_PUSH_CONFIG,
                false));
        KafkaProducer<String, byte[]> producer = clients.createProducer(properties, new StringSerializer());
        try {
            List<Future<RecordMetadata>> results = new ArrayList<>();
            deletions.forEach(entry -> results.add(sendRecord(producer, entry.getKey(), null)));
            entries.forEach(
                    entry -> results.add(sendRecord(producer, entry.getKey(), CatalogCodec.encodeEntry(entry))));
            return results.stream()
                    .mapToLong(result -> TopicAdmin.getResult(result).offset() + 1)
                    .max()
                    .orElse(0);
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    private Future<RecordMetadata> sendRecord(
            KafkaProducer<String, byte[]> producer, String key, byte @Nullable [] value) {
        Future<RecordMetadata> result = producer.send(new ProducerRecord<>(topic, PARTITION.partition(), key, value));
        if (result.isDone()) {
            // Without metadata every further send would block for the timeout too.
            TopicAdmin.getResult(result);
        }
        return result;
    }
}
