package io.sitemirror.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.testbed.checker.GroupHistory;
import io.sitemirror.testbed.checker.PartitionHistory;
import io.sitemirror.worker.runtime.ThreadPriority;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/** Reads the unclamped positions that one site stores. It reads nothing while the site has no such topic. */
final class UnclampedPositionReader implements ClientTask {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);
    private static final Map<String, Object> CONSUMER_PROPERTIES = Map.of(
            ConsumerConfig.AUTO_OFFSET_RESET_CONFIG,
            "earliest",
            ConsumerConfig.ISOLATION_LEVEL_CONFIG,
            "read_committed");

    private final LoadContext context;
    private final int site;
    private final Map<String, GroupHistory> groups = new HashMap<>();
    private final Map<TopicPartition, PartitionHistory> partitions = new HashMap<>();

    UnclampedPositionReader(LoadContext context, int site) {
        this.context = context;
        this.site = site;
        context.checker.getGroups().forEach(group -> groups.put(group.getGroupId(), group));
        context.checker
                .getPartitions()
                .forEach(partition -> partitions.put(partition.getTopicPartition(site), partition));
    }

    @Override
    public void run() throws InterruptedException {
        ThreadPriority.raiseCurrentPriority();
        KafkaConsumer<byte[], byte[]> consumer = context.createConsumer(site, "unclamped", CONSUMER_PROPERTIES);
        try {
            while (!context.closed) {
                if (consumer.assignment().isEmpty()) {
                    Thread.sleep(POLL_TIMEOUT.toMillis());
                    consumer.assign(listPartitions(consumer));
                } else {
                    context.checker.enableUnclampedAge();
                    consumer.poll(POLL_TIMEOUT).forEach(this::recordPosition);
                }
            }
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    private static List<TopicPartition> listPartitions(KafkaConsumer<?, ?> consumer) {
        try {
            return consumer.partitionsFor(ClampedPosition.TOPIC, POLL_TIMEOUT).stream()
                    .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
                    .toList();
        } catch (TimeoutException | TopicAuthorizationException e) {
            return List.of();
        }
    }

    private void recordPosition(ConsumerRecord<byte[], byte[]> record) {
        if (record.value() == null) {
            return;
        }
        ByteBuffer key = ByteBuffer.wrap(record.key()).position(1);
        byte[] groupId = new byte[key.getShort()];
        int partitionIndex = key.get(groupId).getInt();
        GroupHistory group = groups.get(new String(groupId, UTF_8));
        PartitionHistory partition =
                partitions.get(new TopicPartition(UTF_8.decode(key).toString(), partitionIndex));
        if (group != null && partition != null) {
            long originOffset =
                    ClampedPosition.decodeValue(record.value()).unclamped().offset();
            group.recordUnclampedOffset(site, partition, originOffset, context.clock.getTimeMs());
        }
    }
}
