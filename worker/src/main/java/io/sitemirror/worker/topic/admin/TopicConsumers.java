package io.sitemirror.worker.topic.admin;

import io.sitemirror.worker.kafka.KafkaClients;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Blocking reads of local topics with stock consumers, each confined to the thread that creates it. */
public final class TopicConsumers {
    private static final Map<String, Object> DISABLED_METRICS =
            Map.of(ConsumerConfig.ENABLE_METRICS_PUSH_CONFIG, false, ConsumerConfig.METRIC_REPORTER_CLASSES_CONFIG, "");

    private final KafkaClients clients;

    public TopicConsumers(KafkaClients clients) {
        this.clients = clients;
    }

    /** Returns a consumer without a group that reads {@code partitions} from their start. */
    public KafkaConsumer<byte[], byte[]> createConsumer(
            Collection<TopicPartition> partitions, IsolationLevel isolation) {
        KafkaConsumer<byte[], byte[]> consumer =
                clients.createConsumer(Thread.currentThread().getName(), isolation, DISABLED_METRICS);
        consumer.assign(partitions);
        return consumer;
    }

    /** Closes {@code consumer} without waiting for its pending fetch, also on an interrupted thread. */
    public static void closeConsumer(KafkaConsumer<?, ?> consumer) {
        boolean interrupted = Thread.interrupted();
        consumer.close(CloseOptions.timeout(Duration.ZERO));
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
