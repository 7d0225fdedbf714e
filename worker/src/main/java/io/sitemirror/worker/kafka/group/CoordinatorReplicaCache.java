package io.sitemirror.worker.kafka.group;

import io.sitemirror.worker.kafka.BrokerClient;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/** Caches the {@link CoordinatorReplicas}. A topic that the worker may not describe has no partitions in them. */
final class CoordinatorReplicaCache {
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(5);
    private static final int REQUEST_TIMEOUT_MS = 2_000;

    private final KafkaEventLoop eventLoop;
    private CoordinatorReplicas replicas = CoordinatorReplicas.UNKNOWN;
    private long refreshNanos = Long.MIN_VALUE;

    CoordinatorReplicaCache(KafkaEventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    CoordinatorReplicas getReplicas() {
        if (eventLoop.getNanoTime() >= refreshNanos) {
            refreshNanos = eventLoop.getNanoTime() + REFRESH_INTERVAL.toNanos();
            // The loop's own metadata would log an error for each response with an unauthorized topic.
            eventLoop
                    .getBrokerClient()
                    .send(
                            BrokerClient.ANY_BROKER,
                            0,
                            new MetadataRequest.Builder(
                                    List.of(Topic.GROUP_METADATA_TOPIC_NAME, Topic.TRANSACTION_STATE_TOPIC_NAME),
                                    false),
                            REQUEST_TIMEOUT_MS,
                            this::applyResponse,
                            failure -> {});
        }
        return replicas;
    }

    private void applyResponse(MetadataResponse response) {
        CoordinatorReplicas received = new CoordinatorReplicas(
                parseReplicas(response, Topic.GROUP_METADATA_TOPIC_NAME),
                parseReplicas(response, Topic.TRANSACTION_STATE_TOPIC_NAME));
        // An unchanged instance keeps the callers' comparisons cheap.
        replicas = received.equals(replicas) ? replicas : received;
    }

    private static List<CoordinatorReplicas.Replicas> parseReplicas(MetadataResponse response, String topicName) {
        return response.data().topics().stream()
                .filter(topic -> topicName.equals(topic.name()))
                .flatMap(topic -> topic.partitions().stream())
                .sorted(Comparator.comparingInt(partition -> partition.partitionIndex()))
                .map(partition -> new CoordinatorReplicas.Replicas(
                        partition.leaderId(), partition.replicaNodes(), partition.isrNodes()))
                .toList();
    }
}
