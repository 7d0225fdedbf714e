package io.sitemirror.gateway.api;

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
 * Writes to the active site's own topics. An idempotent producer's batches get their {@link ProducerIds}, and pass a
 * {@link SequenceGuard}. A switch to the active site changes neither, so the brokers still recognize retries.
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

    ProduceHandler(SessionContext context) {
        this.context = context;
    }

    CompletableFuture<InitProducerIdResponseData> initProducerId(Request request, InitProducerIdRequestData body) {
        return context.<InitProducerIdResponseData>forwardRequest(request, body)
                .thenApply(response -> response.errorCode() == Errors.NONE.code()
                        ? response.setProducerId(ProducerIds.toClientId(
                                context.route(), context.getNamespace().getLocalSlot(), response.producerId()))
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

    /** Returns null unless the batch is idempotent. A broker accepts one batch per partition, and refuses a corrupt one. */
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
                    aliasIndex == null ? 0 : aliasIndex);
            guards.put(key, guard);
        }
        return new Write(
                key, partition, batch, guard, answered ? guard.admitBatch(sequence) : SequenceGuard.Admission.ORDERED);
    }

    private void setProducerId(Write write) {
        RecordBatches.setProducerId(
                write.batch(),
                ProducerIds.toBrokerId(
                        context.route(), write.key().producerId(), write.guard().getAliasIndex()));
    }

    private CompletableFuture<ProduceResponseData> sendWrites(
            Request request, ProduceRequestData body, List<Write> writes) {
        return context.<ProduceResponseData>forwardRequest(request, body).thenCompose(response -> {
            List<Write> repeatedWrites = applyResults(response, writes);
            if (repeatedWrites.isEmpty()) {
                return completedFuture(response);
            }
            ByTopic<String, PartitionProduceData> partitions = new ByTopic<>();
            for (Write write : repeatedWrites) {
                setProducerId(write);
                partitions.addPartition(write.key().partition().topic(), write.partition());
            }
            ProduceRequestData repetition =
                    new ProduceRequestData().setAcks(body.acks()).setTimeoutMs(body.timeoutMs());
            partitions
                    .listTopics((name, items) ->
                            new TopicProduceData().setName(name).setPartitionData(items))
                    .forEach(repetition.topicData()::add);
            return sendWrites(request, repetition, repeatedWrites).thenApply(repeated -> {
                indexResults(repeated).forEach((partition, result) -> putResult(response, partition, result));
                return response;
            });
        });
    }

    /** Returns the writes that must be sent again. */
    private List<Write> applyResults(ProduceResponseData response, List<Write> writes) {
        List<Write> repeatedWrites = new ArrayList<>(0);
        Map<TopicPartition, PartitionProduceResponse> results = writes.isEmpty() ? Map.of() : indexResults(response);
        for (Write write : writes) {
            PartitionProduceResponse result = results.get(write.key().partition());
            Errors error = result == null ? Errors.UNKNOWN_SERVER_ERROR : Errors.forCode(result.errorCode());
            SequenceGuard guard = write.guard();
            if (guard.advanceAlias(write.admission(), error)) {
                repeatedWrites.add(write);
                continue;
            }
            Errors clientError =
                    guard.recordAnswer(RecordBatches.getBaseSequence(write.batch()), write.admission(), error);
            if (error == Errors.NONE && guard.markAliasKnown()) {
                context.site().producers().recordAlias(write.key(), guard.getAliasIndex());
            } else if (result != null && clientError != error) {
                result.setErrorCode(clientError.code()).setErrorMessage(null);
            }
        }
        return repeatedWrites;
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
