package io.sitemirror.worker.topic.admin;

import io.sitemirror.worker.kafka.KafkaClients;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/** Blocking appends to an internal topic with one partition. Thread-safe. */
public final class TopicAppender {
    /** A null {@code value} deletes the key. */
    @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
    public record Entry(String key, byte @Nullable [] value) {}

    private static final int APPEND_TIMEOUT_MS = 15_000;

    private final KafkaClients clients;

    private final String topic;

    public TopicAppender(KafkaClients clients, String topic) {
        this.topic = topic;
        this.clients = clients;
    }

    /**
     * Writes {@code entries} in order, and returns the offset after them.
     *
     * <p>Each call has its own producer, because an idle one would auto-create a deleted topic without compaction.
     */
    public long appendRecords(List<Entry> entries) {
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
            entries.forEach(entry -> results.add(sendRecord(producer, entry.key(), entry.value())));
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
        Future<RecordMetadata> result = producer.send(new ProducerRecord<>(topic, 0, key, value));
        if (result.isDone()) {
            // Without metadata every further send would block for the timeout too.
            TopicAdmin.getResult(result);
        }
        return result;
    }
}
