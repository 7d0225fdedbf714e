package io.sitemirror.gateway.api;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** A broker's check of sequence numbers, for batches of one record. It accepts any first one of an unknown producer. */
final class SimulatedProducerStates {
    private record Key(long producerId, int partition) {}

    /** The sequence number of each appended batch, in all partitions. */
    final List<Integer> appendedSequences = new ArrayList<>();

    private final Map<Key, List<Integer>> sequencesByProducer = new HashMap<>();

    ProduceResponseData appendBatches(ProduceRequestData request) {
        ProduceResponseData response = new ProduceResponseData();
        request.topicData()
                .forEach(topic -> response.responses()
                        .add(new TopicProduceResponse()
                                .setName(topic.name())
                                .setPartitionResponses(topic.partitionData().stream()
                                        .map(partition -> new PartitionProduceResponse()
                                                .setIndex(partition.index())
                                                .setErrorCode(
                                                        appendBatch(partition).code()))
                                        .toList())));
        return response;
    }

    private Errors appendBatch(ProduceRequestData.PartitionProduceData partition) {
        RecordBatch batch;
        try {
            batch = partition.records() instanceof MemoryRecords records ? records.firstBatch() : null;
        } catch (RuntimeException corrupt) {
            return Errors.CORRUPT_MESSAGE;
        }
        if (batch == null) {
            return Errors.NONE;
        }
        List<Integer> sequences = sequencesByProducer.computeIfAbsent(
                new Key(batch.producerId(), partition.index()), unused -> new ArrayList<>());
        if (sequences.contains(batch.baseSequence())) {
            return Errors.NONE;
        }
        if (!sequences.isEmpty() && batch.baseSequence() != sequences.get(sequences.size() - 1) + 1) {
            return Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
        }
        sequences.add(batch.baseSequence());
        appendedSequences.add(batch.baseSequence());
        return Errors.NONE;
    }
}
