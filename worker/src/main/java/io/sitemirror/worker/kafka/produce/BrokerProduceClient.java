package io.sitemirror.worker.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.kafka.ConnectionRange;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.TopicMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/** A {@link ProduceClient} for real brokers, confined to one event loop. */
public final class BrokerProduceClient implements ProduceClient {
    private static final long MAX_PRODUCER_EXPIRATION_MS = Duration.ofDays(1).toMillis();

    /** Assuming too short a time only moves more batches to backfill IDs. */
    private static final long UNKNOWN_PRODUCER_EXPIRATION_MS =
            Duration.ofMinutes(1).toMillis();

    private static final int[] BULK_CONNECTION_INDEXES =
            ConnectionRange.BULK_PRODUCE.getIndexes().toArray();

    private record QueueKey(int brokerId, boolean bulk) {}

    private final Map<QueueKey, ProduceQueue> queues = new HashMap<>();
    private final List<Runnable> metadataCallbacks = new ArrayList<>();
    private final KafkaEventLoop eventLoop;
    private int maxConnectionCount = Integer.MAX_VALUE;
    private final TopicMetadata metadata;
    private final ConfigCache minInSyncReplicas;
    private final ConfigCache producerExpirations;
    private int metadataVersion;
    private long producerExpirationMs = UNKNOWN_PRODUCER_EXPIRATION_MS;

    public BrokerProduceClient(KafkaEventLoop eventLoop) {
        this.eventLoop = eventLoop;
        metadata = eventLoop.getBrokerClient().getMetadata();
        minInSyncReplicas = new ConfigCache(
                eventLoop, ConfigResource.Type.TOPIC, TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, 1, () -> {});
        producerExpirations = new ConfigCache(
                eventLoop,
                ConfigResource.Type.BROKER,
                "producer.id.expiration.ms",
                UNKNOWN_PRODUCER_EXPIRATION_MS,
                this::updateProducerExpiration);
        metadata.addUpdateListener(this::onMetadataUpdate);
    }

    /** Makes this client use at most {@code count} connections per broker, and none of the bulk range. */
    public BrokerProduceClient limitConnections(int count) {
        maxConnectionCount = count;
        return this;
    }

    private boolean hasBulkConnections(int brokerId) {
        return maxConnectionCount == Integer.MAX_VALUE
                && !Arrays.stream(BULK_CONNECTION_INDEXES)
                        .allMatch(index -> eventLoop.getBrokerClient().isRefused(brokerId, index));
    }

    @Override
    public PartitionAppender createAppender(TopicIdPartition partition) {
        metadata.addTopic(partition.topic());
        return new Appender(partition);
    }

    @Override
    public void refreshMetadata(Runnable callback) {
        metadataCallbacks.add(callback);
        metadata.requestUpdate(true);
    }

    @Override
    public long getProducerExpirationMs() {
        return producerExpirationMs;
    }

    private void updateProducerExpiration() {
        long expirationMs = Long.MAX_VALUE;
        for (Node broker : metadata.fetch().nodes()) {
            // Bootstrap addresses have negative IDs.
            Long value = broker.id() < 0 ? null : producerExpirations.getValue(broker.idString(), broker.id());
            if (value != null) {
                expirationMs = Math.min(expirationMs, value);
            }
        }
        if (expirationMs < Long.MAX_VALUE) {
            producerExpirationMs = Math.min(expirationMs, MAX_PRODUCER_EXPIRATION_MS);
        }
    }

    private void onMetadataUpdate() {
        metadataVersion++;
        updateProducerExpiration();
        metadataCallbacks.forEach(eventLoop::execute);
        metadataCallbacks.clear();
    }

    private final class Appender implements PartitionAppender {
        private final TopicIdPartition partition;
        private final LogContinuity continuity = new LogContinuity();
        private MetadataResponse.@Nullable PartitionMetadata cachedState;
        private int cachedVersion = -1;

        // Copies of fields of cachedState, whose boxed values cost several cache misses per append.
        private int leaderId = -1;
        private int leaderEpoch = -1;
        private boolean underReplicated;

        Appender(TopicIdPartition partition) {
            this.partition = partition;
        }

        @Override
        public TopicIdPartition getPartition() {
            return partition;
        }

        @Override
        public int getLeaderId() {
            refreshState();
            return leaderId;
        }

        @Override
        public int getLeaderEpoch() {
            refreshState();
            return leaderEpoch;
        }

        @Override
        public @Nullable KafkaException findWriteError() {
            KafkaException error = predictError();
            if (error != null) {
                metadata.requestUpdate(false);
            }
            return error;
        }

        private @Nullable KafkaException predictError() {
            refreshState();
            MetadataResponse.PartitionMetadata state = cachedState;
            if (state == null) {
                return metadata.fetch().unauthorizedTopics().contains(partition.topic())
                        ? new TopicAuthorizationException(Set.of(partition.topic()))
                        : new UnknownTopicIdException(
                                "The metadata has no such partition with topic ID " + partition.topicId() + ".");
            }
            if (state.leaderId.isEmpty()) {
                return new NotLeaderOrFollowerException("The partition has no leader.");
            }
            int inSyncCount = state.inSyncReplicaIds.size();
            if (inSyncCount >= state.replicaIds.size()) {
                return null;
            }
            Long minimum = minInSyncReplicas.getValue(partition.topic(), state.leaderId.get());
            return minimum != null && inSyncCount >= minimum
                    ? null
                    : new NotEnoughReplicasException(
                            "The partition has %d in-sync replicas, and min.insync.replicas is %s."
                                    .formatted(inSyncCount, minimum == null ? "unknown" : minimum));
        }

        @Override
        public void append(ProduceBatch batch, KnownLogEnd knownEnd, AppendListener listener) {
            refreshState();
            if (underReplicated) {
                // Only a replica outside the ISR can be elected uncleanly, and no broker setting bounds how soon.
                continuity.discardEvidence();
            }
            if (leaderId >= 0) {
                queues.computeIfAbsent(
                                new QueueKey(
                                        leaderId,
                                        batch.maxSize() >= MIN_BULK_BATCH_SIZE && hasBulkConnections(leaderId)),
                                key -> new ProduceQueue(eventLoop, key.brokerId(), key.bulk(), maxConnectionCount))
                        .add(new ProduceQueue.Append(
                                partition, getLeaderEpoch(), knownEnd, continuity, batch, listener));
            } else {
                KafkaException error = requireNonNull(findWriteError());
                eventLoop.execute(() -> listener.onRejected(error));
            }
        }

        private void refreshState() {
            if (cachedVersion != metadataVersion) {
                cachedVersion = metadataVersion;
                // Another user of the event loop may have removed the topic.
                metadata.addTopic(partition.topic());
                cachedState = partition.topicId().equals(metadata.topicIds().get(partition.topic()))
                        ? metadata.partitionMetadataIfCurrent(partition.topicPartition())
                                .orElse(null)
                        : null;
                leaderId = cachedState == null ? -1 : cachedState.leaderId.orElse(-1);
                leaderEpoch = cachedState == null ? -1 : cachedState.leaderEpoch.orElse(-1);
                underReplicated =
                        cachedState != null && cachedState.inSyncReplicaIds.size() < cachedState.replicaIds.size();
            }
        }
    }
}
