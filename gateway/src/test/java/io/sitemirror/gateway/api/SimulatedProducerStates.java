package io.sitemirror.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** A broker's check of sequence numbers, for batches of one record. It accepts any first one of an unknown producer. */
final class SimulatedProducerStates {
    private static final int RETAINED_BATCH_COUNT = 5;

    private record Key(long producerId, int partition) {}

    /** The sequence number of each appended batch, in all partitions. */
    final List<Integer> appendedSequences = new ArrayList<>();

    /** The error of the next batch. */
    Errors nextError = Errors.NONE;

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

    CompletableFuture<List<ProducerState>> describeProducers(TopicPartition partition) {
        return completedFuture(sequencesByProducer.entrySet().stream()
                .filter(entry -> entry.getKey().partition() == partition.partition())
                .map(entry -> new ProducerState()
                        .setProducerId(entry.getKey().producerId())
                        .setLastSequence(entry.getValue().get(entry.getValue().size() - 1)))
                .toList());
    }

    private Errors appendBatch(ProduceRequestData.PartitionProduceData partition) {
        Errors error = nextError;
        nextError = Errors.NONE;
        RecordBatch batch;
        try {
            batch = partition.records() instanceof MemoryRecords records ? records.firstBatch() : null;
        } catch (RuntimeException corrupt) {
            return Errors.CORRUPT_MESSAGE;
        }
        if (error != Errors.NONE || batch == null) {
            return error;
        }
        List<Integer> sequences = sequencesByProducer.computeIfAbsent(
                new Key(batch.producerId(), partition.index()), unused -> new ArrayList<>());
        if (sequences
                .subList(Math.max(0, sequences.size() - RETAINED_BATCH_COUNT), sequences.size())
                .contains(batch.baseSequence())) {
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
