package io.sitemirror.gateway.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.log.RecordBatches;
import io.sitemirror.gateway.site.KnownProducers;
import io.sitemirror.gateway.transport.Reply;
import io.sitemirror.gateway.transport.Request;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * Writes to the active site's own topics. An idempotent producer's batches get their {@link ProducerIds}. A switch to the
 * active site keeps those, so the brokers still recognize retries. The batches of Java and librdkafka also pass a
 * {@link SequenceGuard}. KafkaJS would lose records if it refused a part of a request.
 */
final class ProduceHandler {
    private static final int MAX_GUARD_COUNT = 10_000;

    /** An idempotent producer's batch. */
    private record Write(
            KnownProducers.Key key,
            PartitionProduceData partition,
            ByteBuffer batch,
            SequenceGuard guard,
            SequenceGuard.Admission admission) {}

    private final Map<KnownProducers.Key, SequenceGuard> guards = new HashMap<>();
    private final SessionContext context;
    private final ClientSoftware software;

    ProduceHandler(SessionContext context, ClientSoftware software) {
        this.software = software;
        this.context = context;
    }

    CompletableFuture<InitProducerIdResponseData> initProducerId(Request request, InitProducerIdRequestData body) {
        return context.<InitProducerIdResponseData>forwardRequest(request, body)
                .thenApply(response -> response.errorCode() == Errors.NONE.code()
                        ? response.setProducerId(ProducerIds.createClientId())
                        : response);
    }

    CompletableFuture<Reply> produceRecords(Request request, ProduceRequestData body) {
        for (TopicProduceData topic : body.topicData()) {
            if (!context.getNamespace().isVirtualTopic(topic.name())) {
                return completedFuture(SupportedApis.refuseRequest(
                        context,
                        request,
                        new InvalidTopicException("The SiteMirror gateway does not write to '" + topic.name()
                                + "', which is the name of a copy or an internal topic")));
            }
        }
        List<Write> writes = new ArrayList<>();
        List<Write> refusedWrites = new ArrayList<>(0);
        for (TopicProduceData topic : body.topicData()) {
            topic.partitionData().removeIf(partition -> {
                Write write = admitWrite(topic.name(), partition, body.acks() != 0);
                boolean refused = write != null && write.admission() == SequenceGuard.Admission.REFUSED;
                if (write != null) {
                    (refused ? refusedWrites : writes).add(write);
                }
                return refused;
            });
        }
        writes.forEach(this::setProducerId);
        if (body.acks() == 0) {
            return context.broker()
                    .sendOneWayRequest(
                            body, request.getVersion(), request.header().clientId())
                    .thenApply(unused -> Reply.NONE);
        }
        CompletableFuture<ProduceResponseData> answer = !refusedWrites.isEmpty()
                        && body.topicData().stream()
                                .allMatch(topic -> topic.partitionData().isEmpty())
                ? completedFuture(new ProduceResponseData())
                : sendWrites(request, body, writes);
        return answer.thenApply(response -> {
            refusedWrites.forEach(write -> putResult(response, write.key().partition(), createRefusal(write)));
            return request.createReply(response);
        });
    }

    /** Returns null unless the batch needs a guard. A broker accepts one batch per partition, and refuses a corrupt one. */
    private @Nullable Write admitWrite(String topic, PartitionProduceData partition, boolean answered) {
        ByteBuffer batch = partition.records() instanceof MemoryRecords records
                ? RecordBatches.sliceBatch(records.buffer(), 0)
                : null;
        if (batch == null
                || !RecordBatches.hasCurrentFormat(batch)
                || RecordBatches.getProducerId(batch) < 0
                || !RecordBatches.hasValidChecksum(batch)) {
            return null;
        }
        if (!answered || !(software.isJava() || software.isLibrdkafka())) {
            RecordBatches.setProducerId(
                    batch, ProducerIds.toBrokerId(context.route(), RecordBatches.getProducerId(batch), 0));
            return null;
        }
        KnownProducers.Key key = new KnownProducers.Key(
                RecordBatches.getProducerId(batch),
                RecordBatches.getProducerEpoch(batch),
                new TopicPartition(topic, partition.index()));
        int sequence = RecordBatches.getBaseSequence(batch);
        SequenceGuard guard = guards.get(key);
        if (guard == null) {
            if (guards.size() >= MAX_GUARD_COUNT) {
                guards.clear();
            }
            Integer aliasIndex = context.site().producers().findAlias(key);
            guard = new SequenceGuard(
                    aliasIndex != null || sequence == 0 || context.route().arrivalGeneration() == 1,
                    aliasIndex == null ? 0 : aliasIndex,
                    software.isLibrdkafka());
            guards.put(key, guard);
        }
        return new Write(key, partition, batch, guard, guard.admitBatch(sequence));
    }

    private long getBrokerId(Write write) {
        return ProducerIds.toBrokerId(
                context.route(), write.key().producerId(), write.guard().getAliasIndex());
    }

    private void setProducerId(Write write) {
        RecordBatches.setProducerId(write.batch(), getBrokerId(write));
    }

    private CompletableFuture<ProduceResponseData> sendWrites(
            Request request, ProduceRequestData body, List<Write> writes) {
        return context.<ProduceResponseData>forwardRequest(request, body).thenCompose(response -> {
            Map<TopicPartition, PartitionProduceResponse> results =
                    writes.isEmpty() ? Map.of() : indexResults(response);
            List<CompletableFuture<Void>> repetitions = new ArrayList<>(0);
            for (Write write : writes) {
                PartitionProduceResponse result =
                        requireNonNull(results.get(write.key().partition()));
                if (write.guard().mayFollowGap(write.admission(), Errors.forCode(result.errorCode()))) {
                    repetitions.add(passGap(request, body, write, result)
                            .thenAccept(last -> putResult(response, write.key().partition(), last)));
                } else {
                    applyResult(write, result);
                }
            }
            return repetitions.isEmpty()
                    ? completedFuture(response)
                    : CompletableFuture.allOf(repetitions.toArray(CompletableFuture[]::new))
                            .thenApply(unused -> response);
        });
    }

    /** Sends a batch again under the next alias, unless it is a delayed retry that the current one has stored. */
    private CompletableFuture<PartitionProduceResponse> passGap(
            Request request, ProduceRequestData body, Write write, PartitionProduceResponse result) {
        TopicPartition partition = write.key().partition();
        CompletableFuture<Boolean> gap = context.site()
                .producers()
                .endsBefore(
                        context.brokerId(),
                        partition,
                        getBrokerId(write),
                        RecordBatches.getBaseSequence(write.batch()));
        return context.awaitAll(List.of(gap)).thenCompose(unused -> {
            Boolean followsGap = LookupFailures.getResult(context, partition, gap);
            if (followsGap == null || !followsGap) {
                return completedFuture(applyResult(write, followsGap == null ? createRefusal(write) : result));
            }
            write.guard().advanceAlias();
            setProducerId(write);
            ProduceRequestData repetition =
                    new ProduceRequestData().setAcks(body.acks()).setTimeoutMs(body.timeoutMs());
            repetition
                    .topicData()
                    .add(new TopicProduceData()
                            .setName(partition.topic())
                            .setPartitionData(List.of(write.partition())));
            return sendWrites(request, repetition, List.of(write))
                    .thenApply(repeated -> requireNonNull(indexResults(repeated).get(partition)));
        });
    }

    /** Returns {@code result}, with the client's error. */
    private PartitionProduceResponse applyResult(Write write, PartitionProduceResponse result) {
        SequenceGuard guard = write.guard();
        Errors error = Errors.forCode(result.errorCode());
        Errors clientError = guard.recordAnswer(RecordBatches.getBaseSequence(write.batch()), write.admission(), error);
        if (error == Errors.NONE && guard.markAliasKnown()) {
            context.site().producers().recordAlias(write.key(), guard.getAliasIndex());
        }
        return clientError == error
                ? result
                : result.setErrorCode(clientError.code()).setErrorMessage(null);
    }

    private static Map<TopicPartition, PartitionProduceResponse> indexResults(ProduceResponseData response) {
        Map<TopicPartition, PartitionProduceResponse> results = new HashMap<>();
        for (TopicProduceResponse topic : response.responses()) {
            topic.partitionResponses()
                    .forEach(result -> results.put(new TopicPartition(topic.name(), result.index()), result));
        }
        return results;
    }

    private static void putResult(
            ProduceResponseData response, TopicPartition partition, PartitionProduceResponse result) {
        TopicProduceResponse topic = response.responses().find(partition.topic(), Uuid.ZERO_UUID);
        if (topic == null) {
            topic = new TopicProduceResponse().setName(partition.topic());
            response.responses().add(topic);
        }
        topic.partitionResponses().removeIf(other -> other.index() == partition.partition());
        topic.partitionResponses().add(result);
    }

    private static PartitionProduceResponse createRefusal(Write write) {
        return new PartitionProduceResponse()
                .setIndex(write.partition().index())
                .setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code())
                .setBaseOffset(ProduceResponse.INVALID_OFFSET);
    }
}
