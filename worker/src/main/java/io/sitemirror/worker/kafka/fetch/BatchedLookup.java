package io.sitemirror.worker.kafka.fetch;

import io.sitemirror.worker.kafka.PartitionMaps;
import io.sitemirror.worker.runtime.Cancellable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchResponse;

/** Groups per-partition queries into one request per leader, and retries each until it has a result of type T. */
abstract class BatchedLookup<T> {
    /** One partition of a request; {@code argument} is a timestamp or a leader epoch. */
    record PartitionQuery(TopicPartition partition, int currentLeaderEpoch, long argument) {}

    record PartitionResult<T>(short errorCode, T value) {}

    private final FetchContext context;
    private final int connectionIndex;

    /** By broker with a request in flight. It answers serially, so more requests would queue up when it is slow. */
    private final Map<Integer, List<Query>> deferredQueries = new HashMap<>();

    private List<Query> unsentQueries = new ArrayList<>();

    BatchedLookup(FetchContext context, int connectionIndex) {
        this.context = context;
        this.connectionIndex = connectionIndex;
    }

    abstract AbstractRequest.Builder<?> createRequest(List<PartitionQuery> queries);

    abstract Map<TopicPartition, PartitionResult<T>> parseResponse(AbstractResponse response);

    final Cancellable submitQuery(
            TopicPartition partition, long argument, Consumer<T> onResult, Consumer<KafkaException> onError) {
        return submitQuery(new TopicIdPartition(Uuid.ZERO_UUID, partition), argument, onResult, onError);
    }

    /** The requests identify topics by name, so the broker confirms a nonzero topic ID before and after its answer. */
    final Cancellable submitQuery(
            TopicIdPartition partition, long argument, Consumer<T> onResult, Consumer<KafkaException> onError) {
        Query query = new Query(partition, argument, onResult, onError);
        enqueueQuery(query);
        return () -> query.cancelled = true;
    }

    private void enqueueQuery(Query query) {
        if (unsentQueries.isEmpty()) {
            context.getScheduler().execute(this::sendRequests);
        }
        unsentQueries.add(query);
    }

    private void sendRequests() {
        List<Query> queries = unsentQueries;
        unsentQueries = new ArrayList<>();
        Map<Integer, Batch> batches = new HashMap<>();
        for (Query query : queries) {
            if (query.cancelled) {
                continue;
            }
            FetchContext.Leader leader = context.findLeader(query.partition);
            if (leader == null
                    || (query.hasTopicId()
                            && !query.key.topicId().equals(context.findTopicId(query.partition.topic())))) {
                query.retry.scheduleWithoutLeader(query.partition.topic(), query.key.topicId());
            } else if (deferredQueries.containsKey(leader.brokerId())) {
                deferredQueries.get(leader.brokerId()).add(query);
            } else {
                batches.computeIfAbsent(leader.brokerId(), id -> new Batch()).addQuery(query, leader.epoch());
            }
        }
        batches.forEach(this::sendBatch);
    }

    /** A broker handles the requests of a connection in order, so the probes enclose the query without a round trip each. */
    private void sendBatch(int brokerId, Batch batch) {
        deferredQueries.put(brokerId, new ArrayList<>());
        List<Fetcher.PartitionKey> keys = batch.queries.values().stream()
                .filter(Query::hasTopicId)
                .map(query -> query.key)
                .toList();
        AbstractRequest.Builder<?> request = createRequest(batch.partitions);
        List<AbstractRequest.Builder<?>> requests = keys.isEmpty()
                ? List.of(request)
                : List.of(TopicIdProbe.createRequest(keys), request, TopicIdProbe.createRequest(keys));
        List<AbstractResponse> responses = new ArrayList<>();
        List<KafkaException> failures = new ArrayList<>();
        Runnable finishIfComplete = () -> {
            if (responses.size() + failures.size() < requests.size()) {
                return;
            }
            Objects.requireNonNull(deferredQueries.remove(brokerId)).forEach(this::enqueueQuery);
            if (failures.isEmpty()) {
                batch.applyResponses(responses);
            } else {
                batch.onFailure(failures.get(0));
            }
        };
        Consumer<AbstractResponse> onResponse = response -> {
            responses.add(response);
            finishIfComplete.run();
        };
        Consumer<KafkaException> onFailure = failure -> {
            failures.add(failure);
            finishIfComplete.run();
        };
        requests.forEach(next -> context.getClient().send(brokerId, connectionIndex, next, onResponse, onFailure));
    }

    private final class Batch {
        private final Map<TopicPartition, Query> queries = PartitionMaps.createSparseMap();
        private final List<PartitionQuery> partitions = new ArrayList<>();

        void addQuery(Query query, int currentLeaderEpoch) {
            if (queries.putIfAbsent(query.partition, query) == null) {
                partitions.add(new PartitionQuery(query.partition, currentLeaderEpoch, query.argument));
            } else {
                // Brokers reject a request that names a partition twice.
                enqueueQuery(query);
            }
        }

        void applyResponses(List<AbstractResponse> responses) {
            for (AbstractResponse response : responses) {
                if (response instanceof FetchResponse probeResponse) {
                    retryUnconfirmedQueries(TopicIdProbe.parseResponse(probeResponse));
                }
            }
            onResponse(responses.get(responses.size() / 2));
        }

        void retryUnconfirmedQueries(Map<Fetcher.PartitionKey, Errors> probeErrors) {
            for (Query query : List.copyOf(queries.values())) {
                Errors error = probeErrors.getOrDefault(query.key, Errors.NONE);
                if (query.hasTopicId() && error != TopicIdProbe.CONFIRMATION) {
                    queries.remove(query.partition);
                    query.retry.scheduleAfterError(error.exception());
                }
            }
        }

        void onResponse(AbstractResponse response) {
            Map<TopicPartition, PartitionResult<T>> results = parseResponse(response);
            for (Query query : queries.values()) {
                PartitionResult<T> result = results.get(query.partition);
                if (result == null) {
                    query.retry.scheduleAfterError(null);
                } else if (result.errorCode() != Errors.NONE.code()) {
                    query.retry.scheduleAfterError(
                            Errors.forCode(result.errorCode()).exception());
                } else if (!query.cancelled) {
                    query.onResult.accept(result.value());
                }
            }
        }

        void onFailure(KafkaException failure) {
            queries.values().forEach(query -> query.retry.scheduleAfterError(failure));
        }
    }

    private final class Query {
        private final TopicPartition partition;
        private final Fetcher.PartitionKey key;
        private final long argument;
        private final Consumer<T> onResult;
        private final FetchContext.Retry retry;
        private boolean cancelled;

        Query(TopicIdPartition partition, long argument, Consumer<T> onResult, Consumer<KafkaException> onError) {
            this.partition = partition.topicPartition();
            key = new Fetcher.PartitionKey(partition.topicId(), partition.partition());
            this.argument = argument;
            this.onResult = onResult;
            retry = context.new Retry(() -> enqueueQuery(this), error -> {
                if (!cancelled) {
                    onError.accept(error);
                }
            });
        }

        boolean hasTopicId() {
            return !key.topicId().equals(Uuid.ZERO_UUID);
        }
    }
}
