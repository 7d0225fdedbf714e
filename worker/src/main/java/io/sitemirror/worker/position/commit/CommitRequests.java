package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.position.commit.TranslationPlanner.Write;
import io.sitemirror.worker.position.state.PositionState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Divides the writes of one transaction into TxnOffsetCommit requests, each of which names one group. */
final class CommitRequests {
    private static final int RECORD_OVERHEAD = 80;

    private final List<List<Write>> writesByRequest = new ArrayList<>();
    private final List<Write> oversizedWrites = new ArrayList<>();
    private final RequestSizeLimit sizeLimit;
    private int sentCount;

    CommitRequests(List<Write> writes, RequestSizeLimit sizeLimit) {
        this.sizeLimit = sizeLimit;
        writes.stream()
                .collect(Collectors.groupingBy(
                        write -> write.position().group.name, LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(this::addRequests);
    }

    List<CommitPipeline.Request> createRequests() {
        return writesByRequest.stream().map(CommitRequests::createRequest).toList();
    }

    /** Takes the rejected partitions of each request that was sent. */
    void applyResults(
            List<Map<TopicPartition, KafkaException>> rejectionsByRequest,
            Consumer<Write> onAccepted,
            BiConsumer<Write, KafkaException> onRejected) {
        sentCount = rejectionsByRequest.size();
        for (int index = 0; index < sentCount; index++) {
            Map<TopicPartition, KafkaException> rejections = rejectionsByRequest.get(index);
            int requestBytes = rejections.isEmpty()
                    ? 0
                    : writesByRequest.get(index).stream()
                            .mapToInt(CommitRequests::estimateSize)
                            .sum();
            for (Write write : writesByRequest.get(index)) {
                KafkaException rejection = rejections.isEmpty() ? null : rejections.get(write.position().partition);
                if (rejection == null) {
                    onAccepted.accept(write);
                } else if (writesByRequest.get(index).size() > 1 && sizeLimit.tryReduce(requestBytes, rejection)) {
                    oversizedWrites.add(write);
                } else {
                    onRejected.accept(write, rejection);
                }
            }
        }
    }

    /** Returns the positions that were not sent, or that need a smaller request. */
    List<PositionState> getUnsentPositions() {
        return Stream.concat(
                        oversizedWrites.stream(),
                        writesByRequest.subList(sentCount, writesByRequest.size()).stream()
                                .flatMap(List::stream))
                .map(Write::position)
                .toList();
    }

    private void addRequests(List<Write> groupWrites) {
        int startIndex = 0;
        int size = 0;
        for (int index = 0; index < groupWrites.size(); index++) {
            size += estimateSize(groupWrites.get(index));
            if (index == groupWrites.size() - 1
                    || size + estimateSize(groupWrites.get(index + 1)) > sizeLimit.getBytes()) {
                writesByRequest.add(groupWrites.subList(startIndex, index + 1));
                startIndex = index + 1;
                size = 0;
            }
        }
    }

    private static int estimateSize(Write write) {
        return RECORD_OVERHEAD
                + write.position().group.name.length()
                + write.position().partition.topic().length()
                + write.checkpoint().metadata().length();
    }

    private static CommitPipeline.Request createRequest(List<Write> requestWrites) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new LinkedHashMap<>();
        for (Write write : requestWrites) {
            offsets.put(
                    write.position().partition,
                    new OffsetAndMetadata(
                            write.local().offset(), write.checkpoint().metadata()));
        }
        return new CommitPipeline.Request(requestWrites.get(0).position().group.name, offsets);
    }
}
