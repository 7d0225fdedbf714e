package io.sitemirror.worker.offsetsync;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.topic.InternalTopics;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** The {@link SyncTopic} in the site's Kafka cluster. */
final class BrokerSyncTopic implements SyncTopic, AutoCloseable {
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
    /** Small segments bound what a restarted worker reads; the lag lets running workers read each progress batch. */
    private static final Map<String, String> TOPIC_CONFIGS = Map.of(
            TopicConfig.SEGMENT_BYTES_CONFIG,
            Integer.toString(8 << 20),
            TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG,
            "15000");

    private final InternalTopics internalTopics;
    private final Producer<byte[], byte[]> producer;

    BrokerSyncTopic(KafkaClients clients, InternalTopics internalTopics) {
        this.internalTopics = internalTopics;
        Map<String, Object> properties = clients.createProperties("offset-syncs");
        properties.put(ProducerConfig.ACKS_CONFIG, "all");
        // Records carry versions, so duplicates are harmless. One request in flight keeps their order.
        properties.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, false);
        properties.put(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION, 1);
        properties.put(ProducerConfig.BATCH_SIZE_CONFIG, 256 << 10);
        properties.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, 0);
        // Without metadata a send fails at once, so it must not expire on an idle worker.
        properties.put(
                ProducerConfig.METADATA_MAX_IDLE_CONFIG, Duration.ofDays(3650).toMillis());
        producer = new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    }

    @Override
    public void ensureExists(Consumer<Uuid> onReady) {
        internalTopics
                .ensureTopic(NAME, PARTITION_COUNT, TOPIC_CONFIGS)
                .thenAccept(description -> onReady.accept(description.topicId()));
    }

    @Override
    public void append(int partition, byte[] key, byte @Nullable [] value, Consumer<@Nullable Exception> onCompletion) {
        producer.send(
                new ProducerRecord<>(NAME, partition, key, value), (metadata, error) -> onCompletion.accept(error));
    }

    @Override
    public void close() {
        producer.close(CLOSE_TIMEOUT);
    }
}
