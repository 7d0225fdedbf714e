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
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Divides the writes of one transaction into TxnOffsetCommit requests, each of which names one group. */
final class CommitRequests {
    /** The broker appends a request's offsets as one batch, which is limited to 1 MiB by default. */
    private static final int MAX_REQUEST_SIZE = 256 << 10;

    private static final int RECORD_OVERHEAD = 80;

    private final List<List<Write>> writesByRequest = new ArrayList<>();
    private int sentCount;

    CommitRequests(List<Write> writes) {
        writes.stream()
                .collect(Collectors.groupingBy(
                        write -> write.position().group.name, LinkedHashMap::new, Collectors.toList()))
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
            for (Write write : writesByRequest.get(index)) {
                KafkaException rejection = rejections.isEmpty() ? null : rejections.get(write.position().partition);
                if (rejection == null) {
                    onAccepted.accept(write);
                } else {
                    onRejected.accept(write, rejection);
                }
            }
        }
    }

    List<PositionState> getUnsentPositions() {
        return writesByRequest.subList(sentCount, writesByRequest.size()).stream()
                .flatMap(List::stream)
                .map(Write::position)
                .toList();
    }

    private void addRequests(String group, List<Write> groupWrites) {
        int startIndex = 0;
        int size = 0;
        for (int index = 0; index < groupWrites.size(); index++) {
            Write write = groupWrites.get(index);
            size += RECORD_OVERHEAD
                    + group.length()
                    + write.position().partition.topic().length()
                    + write.checkpoint().metadata().length();
            if (size >= MAX_REQUEST_SIZE || index == groupWrites.size() - 1) {
                writesByRequest.add(groupWrites.subList(startIndex, index + 1));
                startIndex = index + 1;
                size = 0;
            }
        }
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
