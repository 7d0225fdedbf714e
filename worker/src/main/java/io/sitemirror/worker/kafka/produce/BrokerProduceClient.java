package io.sitemirror.worker.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.kafka.ConfigCache;
import io.sitemirror.worker.kafka.ConnectionRange;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.TopicMetadata;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/** A {@link ProduceClient} for real brokers, confined to one event loop. */
public final class BrokerProduceClient implements ProduceClient {
    private static final int[] BULK_CONNECTION_INDEXES =
            ConnectionRange.BULK_PRODUCE.getIndexes().toArray();

    private static final String REQUEST_LIMIT_KEY = "socket.request.max.bytes";

    private record QueueKey(int brokerId, boolean bulk) {}

    private final Map<QueueKey, ProduceQueue> queues = new HashMap<>();
    private final List<Runnable> metadataCallbacks = new ArrayList<>();
    private final SlowBrokerDetector detector = new SlowBrokerDetector();
    private final AppendLatencyLog latencyLog = new AppendLatencyLog();
    private final KafkaEventLoop eventLoop;
    private int maxConnectionCount = Integer.MAX_VALUE;
    private final TopicMetadata metadata;
    private final ConfigCache minInSyncReplicas;
    private final ConfigCache brokerConfigs;
    private int metadataVersion;
    private BrokerTimeouts timeouts = BrokerTimeouts.fromConfigs(Map.of());

    public BrokerProduceClient(KafkaEventLoop eventLoop) {

        this.eventLoop = eventLoop;

        metadata = eventLoop.getBrokerClient().getMetadata();
        minInSyncReplicas = new ConfigCache(
                eventLoop, ConfigResource.Type.TOPIC, List.of(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG), () -> {});
        brokerConfigs = new ConfigCache(
                eventLoop,
                ConfigResource.Type.BROKER,
                Stream.concat(BrokerTimeouts.KEYS.stream(), Stream.of(REQUEST_LIMIT_KEY))
                        .toList(),
                this::updateTimeouts);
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

    private long getRequestLimit(int brokerId) {
        Map<String, Long> configs = brokerConfigs.getValues(Integer.toString(brokerId), brokerId);
        return configs == null ? 0 : configs.getOrDefault(REQUEST_LIMIT_KEY, 0L);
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
    public BrokerTimeouts getBrokerTimeouts() {
        return timeouts;
    }

    private void updateTimeouts() {
        timeouts = metadata.fetch().nodes().stream()
                // Bootstrap addresses have negative IDs.
                .filter(broker -> broker.id() >= 0)
                .map(broker -> brokerConfigs.getValues(broker.idString(), broker.id()))
                .filter(Objects::nonNull)
                .map(BrokerTimeouts::fromConfigs)
                .reduce(BrokerTimeouts::mergeWith)
                .orElse(timeouts);
    }

    private void onMetadataUpdate() {
        metadataVersion++;
        detector.retainBrokers(
                IntOpenHashSet.toSet(metadata.fetch().nodes().stream().mapToInt(Node::id)));
        updateTimeouts();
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
        private int[] replicaIds = {};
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
        public int[] getReplicaIds() {
            refreshState();
            return replicaIds;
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
                KafkaException accessError = metadata.findAccessError(partition.topic());
                return accessError != null
                        ? accessError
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
            Map<String, Long> configs = minInSyncReplicas.getValues(partition.topic(), state.leaderId.get());
            Long minimum = configs == null ? null : configs.getOrDefault(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, 1L);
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
                                key -> new ProduceQueue(
                                        eventLoop,
                                        key.brokerId(),
                                        key.bulk(),
                                        maxConnectionCount,
                                        () -> getRequestLimit(key.brokerId()),
                                        detector,
                                        latencyLog))
                        .add(
                                new ProduceQueue.Append(
                                        partition, getLeaderEpoch(), knownEnd, continuity, batch, listener),
                                replicaIds);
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
                replicaIds = cachedState == null
                        ? new int[0]
                        : cachedState.replicaIds.stream()
                                .mapToInt(Integer::intValue)
                                .toArray();
                underReplicated =
                        cachedState != null && cachedState.inSyncReplicaIds.size() < cachedState.replicaIds.size();
            }
        }
    }
}
