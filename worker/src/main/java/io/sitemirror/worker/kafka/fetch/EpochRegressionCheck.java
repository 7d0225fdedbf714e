package io.sitemirror.worker.kafka.fetch;

import io.sitemirror.worker.kafka.BrokerClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Finds whether a partition's leader epoch has decreased, as it does when a cluster is restored from a snapshot. One
 * broker's lower epoch may be stale metadata, so every broker must confirm it. Checks of one topic share their requests.
 */
final class EpochRegressionCheck {
    private record Query(TopicIdPartition partition, int leaderEpoch, Consumer<Boolean> onResult) {
        boolean isConfirmedBy(MetadataResponseTopic topic) {
            return topic.topicId().equals(partition.topicId())
                    && topic.partitions().stream()
                            .anyMatch(state -> state.partitionIndex() == partition.partition()
                                    && state.leaderEpoch() >= 0
                                    && state.leaderEpoch() < leaderEpoch);
        }
    }

    /** For each topic with requests in flight, the queries that need later responses. */
    private final Map<String, List<Query>> waitingQueries = new HashMap<>();

    private final BrokerClient client;

    EpochRegressionCheck(BrokerClient client) {
        this.client = client;
    }

    /** Tells {@code onResult} whether all brokers answered with an epoch below {@code leaderEpoch}. */
    void checkEpoch(TopicIdPartition partition, int leaderEpoch, Consumer<Boolean> onResult) {
        Query query = new Query(partition, leaderEpoch, onResult);
        List<Query> waiting = waitingQueries.get(partition.topic());
        if (waiting == null) {
            new Round(partition.topic(), List.of(query)).sendRequests();
        } else {
            waiting.add(query);
        }
    }

    private final class Round {
        private final List<Node> brokers = client.getMetadata().fetch().nodes();
        private final List<MetadataResponseTopic> results = new ArrayList<>();
        private final String topic;
        private final List<Query> queries;
        private int pendingCount = brokers.size() + 1;

        Round(String topic, List<Query> queries) {
            this.topic = topic;
            this.queries = queries;
        }

        void sendRequests() {
            waitingQueries.put(topic, new ArrayList<>());
            for (Node broker : brokers) {
                client.send(
                        broker.id(),
                        0,
                        new MetadataRequest.Builder(List.of(topic), false),
                        this::onResponse,
                        failure -> completeStep());
            }
            completeStep();
        }

        private void onResponse(MetadataResponse response) {
            if (brokers.containsAll(response.brokers())) {
                results.addAll(response.data().topics());
            }
            completeStep();
        }

        private void completeStep() {
            if (--pendingCount > 0) {
                return;
            }
            List<Query> waiting = waitingQueries.remove(topic);
            if (waiting != null && !waiting.isEmpty()) {
                new Round(topic, waiting).sendRequests();
            }
            boolean complete = !results.isEmpty() && results.size() == brokers.size();
            queries.forEach(query ->
                    query.onResult().accept(complete && results.stream().allMatch(query::isConfirmedBy)));
        }
    }
}
