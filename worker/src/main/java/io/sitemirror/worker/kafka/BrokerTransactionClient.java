package io.sitemirror.worker.kafka;

import io.sitemirror.worker.runtime.Backoff;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidTxnTimeoutException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddOffsetsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnResponse;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;

/** A {@link TransactionClient} for real brokers, confined to one event loop. */
public final class BrokerTransactionClient implements TransactionClient {
    private static final Duration INITIAL_BACKOFF = Duration.ofMillis(2);
    private static final Duration MAX_BACKOFF = Duration.ofMillis(100);
    private static final Set<Errors> RESULT_CODES = EnumSet.of(
            Errors.NONE,
            Errors.OPERATION_NOT_ATTEMPTED,
            Errors.UNKNOWN_TOPIC_OR_PARTITION,
            Errors.TOPIC_AUTHORIZATION_FAILED,
            Errors.TRANSACTIONAL_ID_NOT_FOUND);
    private static final Set<TransactionState> PREPARED_STATES =
            EnumSet.of(TransactionState.PREPARE_COMMIT, TransactionState.PREPARE_ABORT);

    private final KafkaEventLoop eventLoop;
    private final CoordinatorClient coordinators;
    private final ConnectionPool pool;
    private final int timeoutMs;

    public BrokerTransactionClient(KafkaEventLoop eventLoop) {
        this.eventLoop = eventLoop;
        coordinators = new CoordinatorClient(eventLoop.getBrokerClient(), CoordinatorType.TRANSACTION);
        pool = new ConnectionPool(ConnectionRange.TRANSACTION, eventLoop);
        timeoutMs = eventLoop.getBrokerClient().getRequestTimeoutMs();
    }

    @Override
    public void initProducer(
            String transactionalId,
            Duration transactionTimeout,
            Consumer<ProducerIdentity> onSuccess,
            Consumer<KafkaException> onFailure) {
        InitProducerIdRequestData data = new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(Math.toIntExact(transactionTimeout.toMillis()));
        new Call<InitProducerIdResponse>(
                        transactionalId,
                        new InitProducerIdRequest.Builder(data),
                        response -> onSuccess.accept(new ProducerIdentity(
                                transactionalId,
                                response.data().producerId(),
                                response.data().producerEpoch())),
                        failure -> {
                            // The timeout exceeds the brokers' transaction.max.timeout.ms.
                            if (failure instanceof InvalidTxnTimeoutException && transactionTimeout.toMillis() > 1) {
                                initProducer(transactionalId, transactionTimeout.dividedBy(2), onSuccess, onFailure);
                            } else {
                                onFailure.accept(failure);
                            }
                        })
                .send();
    }

    @Override
    public void findPreparedTransaction(
            String transactionalId,
            Consumer<Optional<PreparedTransaction>> onResult,
            Consumer<KafkaException> onFailure) {
        DescribeTransactionsRequestData data =
                new DescribeTransactionsRequestData().setTransactionalIds(List.of(transactionalId));
        new Call<DescribeTransactionsResponse>(
                        transactionalId,
                        new DescribeTransactionsRequest.Builder(data),
                        response -> onResult.accept(parsePreparedTransaction(response)),
                        onFailure)
                .send();
    }

    @Override
    public void addPartitions(
            ProducerIdentity producer,
            Collection<TopicPartition> partitions,
            Consumer<Map<TopicPartition, KafkaException>> onResult,
            Consumer<KafkaException> onFailure) {
        AddPartitionsToTxnRequest.Builder request = AddPartitionsToTxnRequest.Builder.forClient(
                producer.transactionalId(), producer.producerId(), producer.epoch(), List.copyOf(partitions));
        new Call<AddPartitionsToTxnResponse>(
                        producer.transactionalId(),
                        request,
                        response -> onResult.accept(getRejectedPartitions(response)),
                        onFailure)
                .send();
    }

    @Override
    public void addOffsets(
            ProducerIdentity producer, String groupId, Runnable onSuccess, Consumer<KafkaException> onFailure) {
        AddOffsetsToTxnRequestData data = new AddOffsetsToTxnRequestData()
                .setTransactionalId(producer.transactionalId())
                .setProducerId(producer.producerId())
                .setProducerEpoch(producer.epoch())
                .setGroupId(groupId);
        new Call<>(
                        producer.transactionalId(),
                        new AddOffsetsToTxnRequest.Builder(data),
                        response -> onSuccess.run(),
                        onFailure)
                .send();
    }

    @Override
    public void endTransaction(
            ProducerIdentity producer, boolean commit, Runnable onSuccess, Consumer<KafkaException> onFailure) {
        createEndCall(producer, commit, onSuccess, onFailure).send();
    }

    @Override
    public void endTransactionOnce(
            ProducerIdentity producer, boolean commit, Runnable onSuccess, Consumer<KafkaException> onFailure) {
        Call<?> call = createEndCall(producer, commit, onSuccess, onFailure);
        call.onMissingResponse = onFailure;
        call.send();
    }

    private Call<?> createEndCall(
            ProducerIdentity producer, boolean commit, Runnable onSuccess, Consumer<KafkaException> onFailure) {
        EndTxnRequestData data = new EndTxnRequestData()
                .setTransactionalId(producer.transactionalId())
                .setProducerId(producer.producerId())
                .setProducerEpoch(producer.epoch())
                .setCommitted(commit);
        return new Call<>(
                producer.transactionalId(),
                new EndTxnRequest.Builder(data, false),
                response -> onSuccess.run(),
                onFailure);
    }

    private static Optional<PreparedTransaction> parsePreparedTransaction(DescribeTransactionsResponse response) {
        return response.data().transactionStates().stream()
                .filter(state -> PREPARED_STATES.contains(TransactionState.parse(state.transactionState())))
                .findFirst()
                .map(state -> new PreparedTransaction(
                        new ProducerIdentity(state.transactionalId(), state.producerId(), state.producerEpoch()),
                        state.transactionStartTimeMs(),
                        TransactionState.parse(state.transactionState()) == TransactionState.PREPARE_COMMIT));
    }

    private static Map<TopicPartition, KafkaException> getRejectedPartitions(AddPartitionsToTxnResponse response) {
        Map<TopicPartition, KafkaException> rejectedPartitions = new HashMap<>();
        response.errors()
                .values()
                .forEach(errors -> errors.forEach((partition, error) -> {
                    if (error != Errors.NONE && error != Errors.OPERATION_NOT_ATTEMPTED) {
                        rejectedPartitions.put(partition, error.exception());
                    }
                }));
        return rejectedPartitions;
    }

    /** One request with its retries. */
    private final class Call<R extends AbstractResponse> {
        private final long deadlineNanos = eventLoop.getNanoTime() + timeoutMs * 1_000_000L;
        private final String transactionalId;
        private final AbstractRequest.Builder<?> request;
        private final Consumer<R> onSuccess;
        private final Consumer<KafkaException> onFailure;
        private Consumer<KafkaException> onMissingResponse = this::retryOrFail;
        private final Backoff backoff = new Backoff(INITIAL_BACKOFF, MAX_BACKOFF);

        Call(
                String transactionalId,
                AbstractRequest.Builder<?> request,
                Consumer<R> onSuccess,
                Consumer<KafkaException> onFailure) {
            this.transactionalId = transactionalId;
            this.request = request;
            this.onSuccess = onSuccess;
            this.onFailure = onFailure;
        }

        void send() {
            coordinators.send(transactionalId, pool, request, timeoutMs, this::onResponse, onMissingResponse);
        }

        private void onResponse(R response) {
            Optional<Errors> error = response.errorCounts().keySet().stream()
                    .filter(code -> !RESULT_CODES.contains(code))
                    .findFirst();
            if (error.isPresent()) {
                retryOrFail(error.get().exception());
            } else {
                onSuccess.accept(response);
            }
        }

        private void retryOrFail(KafkaException failure) {
            if (failure instanceof RetriableException && eventLoop.getNanoTime() < deadlineNanos) {
                eventLoop.schedule(backoff.nextDelay(), this::send);
            } else {
                onFailure.accept(failure);
            }
        }
    }
}
