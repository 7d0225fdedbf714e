package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.PartitionHistory;
import io.sitemirror.worker.kafka.BrokerClient;
import io.sitemirror.worker.kafka.ConnectionRange;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** Compares positions with the end offsets at one site, using {@link EndOffsetQuery}. It runs on the site's event loop. */
final class LogEndChecker {
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(100);

    private record Check(PartitionHistory partition, long position, EndOffsetQuery query) {}

    private final List<Check> checksToRetry = new ArrayList<>();
    private final RunClock clock;
    private final int site;
    private final KafkaEventLoop eventLoop;
    private final BrokerClient brokers;

    LogEndChecker(RunClock clock, int site, KafkaEventLoop eventLoop) {
        this.clock = clock;
        this.site = site;
        this.eventLoop = eventLoop;
        brokers = eventLoop.getBrokerClient();
    }

    void checkPositions(Map<PartitionHistory, Long> positions) {
        positions.keySet().forEach(partition -> partition.addPendingEndChecks(1));
        startAttempts(positions.entrySet().stream()
                .map(entry -> new Check(entry.getKey(), entry.getValue(), new EndOffsetQuery()))
                .toList());
    }

    private void startAttempts(List<Check> checks) {
        Map<Integer, List<Check>> checksByBroker = new HashMap<>();
        for (Check check : checks) {
            List<Integer> replicas = findUnfencedReplicas(check.partition().getTopicPartition(site));
            check.query().startAttempt(replicas.size());
            replicas.forEach(brokerId -> checksByBroker
                    .computeIfAbsent(brokerId, unused -> new ArrayList<>())
                    .add(check));
            finishAttemptIfComplete(check);
        }
        checksByBroker.forEach(this::sendRequest);
    }

    private List<Integer> findUnfencedReplicas(TopicPartition partition) {
        brokers.getMetadata().addTopic(partition.topic());
        Cluster cluster = brokers.getMetadata().fetch();
        return brokers.getMetadata().partitionMetadataIfCurrent(partition).stream()
                .flatMap(state -> state.replicaIds.stream())
                .filter(brokerId -> cluster.nodeById(brokerId) != null)
                .toList();
    }

    private void sendRequest(int brokerId, List<Check> checks) {
        Map<TopicPartition, ListOffsetsPartition> partitions = new HashMap<>();
        for (Check check : checks) {
            partitions.computeIfAbsent(
                    check.partition().getTopicPartition(site),
                    partition -> new ListOffsetsPartition()
                            .setPartitionIndex(partition.partition())
                            .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP));
        }
        brokers.send(
                brokerId,
                ConnectionRange.UNCOMMITTED_FETCH.getFirstIndex(),
                ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED)
                        .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(partitions)),
                (ListOffsetsResponse response) -> {
                    Map<TopicPartition, ListOffsetsPartitionResponse> results = new HashMap<>();
                    response.topics()
                            .forEach(topic -> topic.partitions()
                                    .forEach(result -> results.put(
                                            new TopicPartition(topic.name(), result.partitionIndex()), result)));
                    addResponses(checks, results);
                },
                failure -> addResponses(checks, Map.of()));
    }

    private void addResponses(List<Check> checks, Map<TopicPartition, ListOffsetsPartitionResponse> results) {
        for (Check check : checks) {
            check.query().addResponse(results.get(check.partition().getTopicPartition(site)));
            finishAttemptIfComplete(check);
        }
    }

    private void finishAttemptIfComplete(Check check) {
        if (check.query().isAttemptComplete()) {
            check.query()
                    .getEndOffset(check.position())
                    .ifPresentOrElse(endOffset -> finishCheck(check, endOffset), () -> scheduleRetry(check));
        }
    }

    private void finishCheck(Check check, long endOffset) {
        check.partition().checkPositionWithinLog(site, check.position(), endOffset, clock.getTimeMs());
        check.partition().addPendingEndChecks(-1);
    }

    private void scheduleRetry(Check check) {
        if (checksToRetry.isEmpty()) {
            brokers.getMetadata().requestUpdate(false);
            eventLoop.schedule(RETRY_BACKOFF, () -> {
                List<Check> checks = List.copyOf(checksToRetry);
                checksToRetry.clear();
                startAttempts(checks);
            });
        }
        checksToRetry.add(check);
    }
}
