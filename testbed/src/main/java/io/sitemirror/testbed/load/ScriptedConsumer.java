package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.MoveHistory;
import io.sitemirror.testbed.checker.MoveHistory.Partition;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;

/** One run of a stock consumer of a {@link ScriptedGroup} at one site. It commits every second and when it stops. */
public final class ScriptedConsumer {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int COMMIT_INTERVAL_MS = 1_000;

    private final LoadContext context;
    private final MoveHistory history;
    private final ScriptedTopics topics;
    private final int site;
    private final Set<TopicPartition> committedPartitions = ConcurrentHashMap.newKeySet();
    private final Map<Partition, Integer> receivedCounts = new HashMap<>();
    private final Map<Partition, Integer> committedCounts = new ConcurrentHashMap<>();
    private volatile boolean suspended;
    private volatile boolean stopRequested;
    private volatile boolean stopped;

    ScriptedConsumer(LoadContext context, MoveHistory history, ScriptedTopics topics, int site) {
        this.context = context;
        this.history = history;
        this.topics = topics;
        this.site = site;
    }

    public boolean hasCommitted() {
        return !committedCounts.isEmpty();
    }

    /** Returns a condition that holds once this consumer has committed, in every partition, a record that is sent after now. */
    public BooleanSupplier createCaughtUpCondition() {
        Map<Partition, Integer> counts = topics.getSentCounts();
        return () -> counts.entrySet().stream()
                .allMatch(sent -> committedCounts.getOrDefault(sent.getKey(), 0) > sent.getValue());
    }

    /** Stops polling but stays a member, so that the commit on stopping has an old position. */
    public void suspendPolling() {
        suspended = true;
    }

    public void requestStop() {
        stopRequested = true;
    }

    public boolean hasStopped() {
        return stopped;
    }

    void consume(String groupId, GroupProtocol protocol, String resetPolicy) throws InterruptedException {
        KafkaConsumer<byte[], byte[]> consumer = context.createConsumer(
                site,
                groupId,
                Map.of(
                        ConsumerConfig.GROUP_ID_CONFIG, groupId,
                        ConsumerConfig.GROUP_PROTOCOL_CONFIG, protocol.name(),
                        ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, resetPolicy,
                        ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG, CommitRecorder.class.getName(),
                        CommitRecorder.PARTITIONS_CONFIG, committedPartitions));
        try {
            consumer.subscribe(context.createSubscription(groupId + "(-.*)?"));
            int lastCommitMs = context.clock.getTimeMs();
            while (!stopRequested && !context.closed) {
                if (!suspended) {
                    if (context.clock.getTimeMs() - lastCommitMs >= COMMIT_INTERVAL_MS) {
                        commitPositions(consumer);
                        lastCommitMs = context.clock.getTimeMs();
                    }
                    recordReceipts(consumer.poll(POLL_INTERVAL));
                }
                Thread.sleep(POLL_INTERVAL.toMillis());
            }
            commitPositions(consumer);
        } finally {
            consumer.close();
        }
        history.recordStop(site, context.clock.getTimeMs());
        stopped = true;
    }

    private void recordReceipts(ConsumerRecords<byte[], byte[]> records) {
        topics.mapPartitions(site).forEach((local, partition) -> {
            for (ConsumerRecord<byte[], byte[]> record : records.records(local)) {
                int sequence = ScriptedTopics.readSequence(record);
                history.recordReceipt(partition, site, sequence, context.clock.getTimeMs());
                receivedCounts.put(partition, sequence + 1);
            }
        });
    }

    private void commitPositions(KafkaConsumer<byte[], byte[]> consumer) {
        committedPartitions.clear();
        try {
            consumer.commitSync();
        } catch (CommitFailedException | RebalanceInProgressException e) {
            return;
        }
        receivedCounts.forEach((partition, recordCount) -> {
            if (committedPartitions.contains(history.getTopicPartition(partition, site))) {
                history.recordCommit(partition, site, recordCount, context.clock.getTimeMs());
                committedCounts.put(partition, recordCount);
            }
        });
    }
}
