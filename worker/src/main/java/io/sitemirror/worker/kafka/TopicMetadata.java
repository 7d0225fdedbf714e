package io.sitemirror.worker.kafka;

import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ObjIntConsumer;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Cached brokers and partition leaders for the topics that one event loop uses. It never auto-creates a topic.
 *
 * <p>{@link #fetch} lists the partitions of Kafka's internal topics only, because the superclass rebuilds several indexes of all
 * its partitions for each response.
 */
public final class TopicMetadata extends Metadata {
    private static final long REFRESH_BACKOFF_MS = 50;
    private static final long MAX_REFRESH_BACKOFF_MS = 500;
    private static final long MAX_AGE_MS = 30_000;
    /** A response lists every partition. */
    private static final long BACKOFF_MICROS_PER_PARTITION = 20;

    private static final long MAX_SIZE_BACKOFF_MS = 700;

    private final Set<String> topics = new HashSet<>();
    private final List<Runnable> updateListeners = new CopyOnWriteArrayList<>();
    private final PartitionTable partitions = new PartitionTable();
    private final MaxLeaderEpochs maxEpochs = new MaxLeaderEpochs();
    private ObjIntConsumer<TopicIdPartition> epochDecreaseListener = (partition, maxEpoch) -> {};
    private int notifiedVersion;
    private long nextUpdateNanos = System.nanoTime();

    /** NetworkClient has at most one metadata request in flight. */
    private long lastRequestNanos = System.nanoTime();

    private long answeredRequestNanos = lastRequestNanos;

    TopicMetadata(LogContext logContext) {
        super(REFRESH_BACKOFF_MS, MAX_REFRESH_BACKOFF_MS, MAX_AGE_MS, logContext, new ClusterResourceListeners());
    }

    /** Includes {@code topic} in metadata requests, and requests an update if it is new. */
    public void addTopic(String topic) {
        if (topics.add(topic)) {
            requestUpdateForNewTopics();
        }
    }

    public void removeTopic(String topic) {
        topics.remove(topic);
        maxEpochs.removeTopic(topic);
    }

    /** Returns why the metadata cannot show whether {@code topic} exists, or null. NetworkClient discards it when all brokers fail. */
    public @Nullable KafkaException findAccessError(String topic) {
        Cluster cluster = fetch();
        if (cluster.isBootstrapConfigured()) {
            return new NetworkException("No broker answers metadata requests");
        }
        return cluster.unauthorizedTopics().contains(topic) ? new TopicAuthorizationException(Set.of(topic)) : null;
    }

    /** Sets the receiver of a partition whose leader epoch has decreased, and of its maximum. It must not send requests. */
    public void setEpochDecreaseListener(ObjIntConsumer<TopicIdPartition> listener) {
        epochDecreaseListener = listener;
    }

    @Override
    public synchronized void update(
            int requestVersion, MetadataResponse response, boolean isPartialUpdate, long nowMs) {
        if (partitions.replaceTopics(response.topicMetadata())) {
            requestUpdate(/* resetEquivalentResponseBackoff= */ true);
        }
        super.update(requestVersion, retainInternalAndFailedTopics(response.data()), isPartialUpdate, nowMs);
        if (response.topicMetadata().stream().anyMatch(TopicMetadata::hasInvalidPartition)) {
            requestUpdate(false);
        }
        answeredRequestNanos = lastRequestNanos;
        long partitionCount = response.data().topics().stream()
                .mapToLong(topic -> topic.partitions().size())
                .sum();
        nextUpdateNanos = System.nanoTime()
                + Math.min(partitionCount * BACKOFF_MICROS_PER_PARTITION, MAX_SIZE_BACKOFF_MS * 1_000) * 1_000;
        response.data().topics().forEach(topic -> maxEpochs.recordTopic(topic, epochDecreaseListener));
    }

    @Override
    public synchronized void bootstrap(List<InetSocketAddress> addresses) {
        partitions.replaceTopics(List.of());
        super.bootstrap(addresses);
    }

    @Override
    public Map<String, Uuid> topicIds() {
        return partitions.getTopicIds();
    }

    @Override
    public synchronized Optional<PartitionMetadata> partitionMetadataIfCurrent(TopicPartition partition) {
        return Optional.ofNullable(partitions.findPartition(partition));
    }

    /** Keeps the retries of a failing partition from occupying a loop that has many partitions. */
    @Override
    public synchronized long timeToAllowUpdate(long nowMs) {
        return Math.max(super.timeToAllowUpdate(nowMs), (nextUpdateNanos - System.nanoTime()) / 1_000_000);
    }

    /** Runs {@code listener} on the event loop after each metadata response. Any thread may call this method. */
    public void addUpdateListener(Runnable listener) {
        updateListeners.add(listener);
    }

    long getAnsweredRequestNanos() {
        return answeredRequestNanos;
    }

    /** Returns the listeners if a response arrived since the last call. */
    List<Runnable> takeListenersToNotify() {
        if (notifiedVersion == updateVersion()) {
            return List.of();
        }
        notifiedVersion = updateVersion();
        return updateListeners;
    }

    @Override
    protected MetadataRequest.Builder newMetadataRequestBuilder() {
        lastRequestNanos = System.nanoTime();
        return new MetadataRequest.Builder(List.copyOf(topics), false);
    }

    private static boolean hasInvalidPartition(MetadataResponse.TopicMetadata topic) {
        return topic.partitionMetadata().stream()
                .anyMatch(partition -> partition.error.exception() instanceof InvalidMetadataException);
    }

    private static MetadataResponse retainInternalAndFailedTopics(MetadataResponseData response) {
        MetadataResponseData retained = new MetadataResponseData()
                .setClusterId(response.clusterId())
                .setControllerId(response.controllerId())
                .setBrokers(response.brokers());
        response.topics().stream()
                .filter(topic -> topic.isInternal() || topic.errorCode() != Errors.NONE.code())
                .forEach(topic -> retained.topics().add(topic.duplicate()));
        return new MetadataResponse(retained, MetadataResponseData.HIGHEST_SUPPORTED_VERSION);
    }
}
