package io.sitemirror.gateway.site;

import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.numbering.Namespace;
import io.sitemirror.worker.config.HostPort;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.jspecify.annotations.Nullable;

/** The {@link Partitions} of the last metadata response. */
public final class PartitionDirectory implements Partitions {
    private record VirtualTopic(AtomicReferenceArray<@Nullable PartitionLog> logs) {}

    private record Snapshot(
            Map<Integer, HostPort> brokers,
            Map<String, VirtualTopic> topics,
            Map<Uuid, String> virtualNames,
            Map<Uuid, String> localNames,
            Map<String, Uuid> localIds) {}

    private final Map<Integer, AtomicInteger> brokerRevisions = new ConcurrentHashMap<>();
    private final Namespace namespace;
    private final ProvenanceFactory provenances;
    private final Supplier<CompletableFuture<Void>> refresher;
    private volatile Snapshot snapshot = new Snapshot(Map.of(), Map.of(), Map.of(), Map.of(), Map.of());

    /** {@code refresher} implements {@link #refreshMetadata}, by arranging a call of {@link #applyMetadata}. */
    public PartitionDirectory(
            Namespace namespace, ProvenanceFactory provenances, Supplier<CompletableFuture<Void>> refresher) {
        this.namespace = namespace;
        this.provenances = provenances;
        this.refresher = refresher;
    }

    /** Replaces all topics. A log whose topic ID, leader and leader epoch are unchanged keeps its instance. */
    public synchronized void applyMetadata(MetadataResponseData metadata) {
        Snapshot next =
                new Snapshot(new HashMap<>(), new HashMap<>(), new HashMap<>(), new HashMap<>(), new HashMap<>());
        metadata.brokers()
                .forEach(broker -> next.brokers().put(broker.nodeId(), new HostPort(broker.host(), broker.port())));
        Map<String, TreeMap<Integer, PartitionLog>> logsByTopic = new HashMap<>();
        for (MetadataResponseTopic topic : metadata.topics()) {
            for (MetadataResponsePartition partition : topic.partitions()) {
                TopicPartition virtual = namespace.toVirtual(topic.name(), partition.partitionIndex());
                if (virtual != null) {
                    logsByTopic
                            .computeIfAbsent(virtual.topic(), unused -> new TreeMap<>())
                            .put(virtual.partition(), selectLog(virtual, topic, partition));
                    next.localNames().put(topic.topicId(), topic.name());
                    next.localIds().put(topic.name(), topic.topicId());
                }
            }
        }
        logsByTopic.forEach((name, logs) -> {
            VirtualTopic topic = new VirtualTopic(new AtomicReferenceArray<>(logs.lastKey() + 1));
            logs.forEach(topic.logs()::set);
            next.topics().put(name, topic);
            next.virtualNames().put(Namespace.computeTopicId(name), name);
        });
        snapshot = next;
    }

    @Override
    public @Nullable PartitionLog findLog(String virtualTopic, int virtualPartition) {
        VirtualTopic topic = snapshot.topics().get(virtualTopic);
        if (topic == null
                || virtualPartition < 0
                || virtualPartition >= topic.logs().length()) {
            return null;
        }
        PartitionLog log = topic.logs().get(virtualPartition);
        if (log == null || log.isValid()) {
            return log;
        }
        topic.logs().compareAndSet(virtualPartition, log, log.createSuccessor());
        return topic.logs().get(virtualPartition);
    }

    @Override
    public boolean hasVirtualTopic(String virtualTopic) {
        return snapshot.topics().containsKey(virtualTopic);
    }

    @Override
    public @Nullable String findVirtualTopic(Uuid virtualTopicId) {
        return snapshot.virtualNames().get(virtualTopicId);
    }

    @Override
    public @Nullable String findLocalTopic(Uuid localTopicId) {
        return snapshot.localNames().get(localTopicId);
    }

    @Override
    public @Nullable Uuid findLocalTopicId(String localTopic) {
        return snapshot.localIds().get(localTopic);
    }

    @Override
    public Map<Integer, HostPort> getBrokers() {
        return snapshot.brokers();
    }

    @Override
    public CompletableFuture<Void> refreshMetadata() {
        return refresher.get();
    }

    @Override
    public void invalidateBroker(int brokerId) {
        // Each log has its broker's revision, so that thousands of failing connections cost no pass over the logs.
        getBrokerRevision(brokerId).incrementAndGet();
    }

    private AtomicInteger getBrokerRevision(int brokerId) {
        return brokerRevisions.computeIfAbsent(brokerId, unused -> new AtomicInteger());
    }

    private PartitionLog selectLog(
            TopicPartition virtual, MetadataResponseTopic topic, MetadataResponsePartition partition) {
        PartitionLog log = findLog(virtual.topic(), virtual.partition());
        if (log != null
                && log.getPartition().topicId().equals(topic.topicId())
                && log.getLeaderId() == partition.leaderId()
                && log.getLeaderEpoch() == partition.leaderEpoch()) {
            return log;
        }
        TopicIdPartition local = new TopicIdPartition(topic.topicId(), partition.partitionIndex(), topic.name());
        return new PartitionLog(
                local,
                namespace.isCopy(topic.name()),
                partition.leaderId(),
                partition.leaderEpoch(),
                getBrokerRevision(partition.leaderId()),
                () -> provenances.createProvenance(local, partition.leaderId() < 0 ? -1 : partition.leaderEpoch()));
    }
}
