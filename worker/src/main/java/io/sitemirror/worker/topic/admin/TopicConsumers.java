package io.sitemirror.worker.topic.admin;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.KafkaClients;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Blocking reads of local topics with stock consumers, each confined to the thread that creates it. */
public final class TopicConsumers {
    private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration INSPECTION_POLL_TIMEOUT = Duration.ofMillis(100);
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

    /** Returns whether the first record of any partition in {@code endOffsets} lacks the origin header. */
    boolean startsWithForeignRecord(Map<TopicPartition, Long> endOffsets) {
        Map<TopicPartition, Long> uninspected = new HashMap<>(endOffsets);
        if (uninspected.values().stream().allMatch(endOffset -> endOffset == 0)) {
            return false;
        }
        KafkaConsumer<byte[], byte[]> consumer = createConsumer(endOffsets.keySet(), IsolationLevel.READ_UNCOMMITTED);
        try {
            long deadlineNanos = System.nanoTime() + INSPECTION_TIMEOUT.toNanos();
            while (true) {
                uninspected
                        .entrySet()
                        .removeIf(end -> consumer.position(end.getKey(), INSPECTION_TIMEOUT) >= end.getValue());
                if (uninspected.isEmpty()) {
                    return false;
                }
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new TimeoutException("Cannot read the first record of every partition");
                }
                ConsumerRecords<byte[], byte[]> records = consumer.poll(INSPECTION_POLL_TIMEOUT);
                for (TopicPartition partition : records.partitions()) {
                    if (records.records(partition).get(0).headers().lastHeader(OriginHeader.KEY) == null) {
                        return true;
                    }
                    uninspected.remove(partition);
                    deadlineNanos = System.nanoTime() + INSPECTION_TIMEOUT.toNanos();
                }
                consumer.pause(records.partitions());
            }
        } finally {
            closeConsumer(consumer);
        }
    }
}
