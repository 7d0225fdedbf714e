package io.sitemirror.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.log.RecordBatches;
import io.sitemirror.gateway.transport.Reply;
import io.sitemirror.gateway.transport.Request;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Writes to the active site's own topics. An idempotent producer's batches get their {@link ProducerIds}. A switch to the
 * active site keeps those, so the brokers still recognize retries.
 */
final class ProduceHandler {
    private final SessionContext context;

    ProduceHandler(SessionContext context) {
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
            topic.partitionData().forEach(this::addGeneration);
        }
        return body.acks() == 0
                ? context.broker()
                        .sendOneWayRequest(
                                body, request.getVersion(), request.header().clientId())
                        .thenApply(unused -> Reply.NONE)
                : context.<ProduceResponseData>forwardRequest(request, body).thenApply(request::createReply);
    }

    /** A broker accepts one batch per partition. A corrupt one is left for it to refuse. */
    private void addGeneration(PartitionProduceData partition) {
        ByteBuffer batch = partition.records() instanceof MemoryRecords records
                ? RecordBatches.sliceBatch(records.buffer(), 0)
                : null;
        if (batch != null
                && RecordBatches.hasCurrentFormat(batch)
                && RecordBatches.getProducerId(batch) >= 0
                && RecordBatches.hasValidChecksum(batch)) {
            RecordBatches.setProducerId(
                    batch, ProducerIds.toBrokerId(context.route(), RecordBatches.getProducerId(batch)));
        }
    }
}
