package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.position.session.ShardPosition;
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
    /** Brokers take offset -1 for none, but the constructor refuses it. */
    private static final OffsetAndMetadata NO_OFFSET = new OffsetAndMetadata(0) {
        @Override
        public long offset() {
            return -1;
        }
    };

    private static final int RECORD_OVERHEAD = 80;

    private final List<List<OffsetWrite>> writesByRequest = new ArrayList<>();
    private final List<OffsetWrite> oversizedWrites = new ArrayList<>();
    private final RequestSizeLimit sizeLimit;
    private int sentCount;

    CommitRequests(List<OffsetWrite> writes, RequestSizeLimit sizeLimit) {
        this.sizeLimit = sizeLimit;
        writes.stream()
                .collect(Collectors.groupingBy(
                        write -> write.position().getGroupName(), LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(this::addRequests);
    }

    int getRequestCount() {
        return writesByRequest.size();
    }

    List<CommitPipeline.Request> createRequests() {
        return writesByRequest.stream().map(CommitRequests::createRequest).toList();
    }

    /** Takes the rejected partitions of each request that was sent. */
    void applyResults(
            List<Map<TopicPartition, KafkaException>> rejectionsByRequest,
            Consumer<OffsetWrite> onAccepted,
            BiConsumer<OffsetWrite, KafkaException> onRejected) {
        sentCount = rejectionsByRequest.size();
        for (int index = 0; index < sentCount; index++) {
            Map<TopicPartition, KafkaException> rejections = rejectionsByRequest.get(index);
            int requestBytes = rejections.isEmpty()
                    ? 0
                    : writesByRequest.get(index).stream()
                            .mapToInt(CommitRequests::estimateSize)
                            .sum();
            for (OffsetWrite write : writesByRequest.get(index)) {
                KafkaException rejection = rejections.isEmpty()
                        ? null
                        : rejections.get(write.position().getPartition());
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
    List<ShardPosition> getUnsentPositions() {
        return Stream.concat(
                        oversizedWrites.stream(),
                        writesByRequest.subList(sentCount, writesByRequest.size()).stream()
                                .flatMap(List::stream))
                .map(OffsetWrite::position)
                .toList();
    }

    private void addRequests(List<OffsetWrite> groupWrites) {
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

    private static int estimateSize(OffsetWrite write) {
        return RECORD_OVERHEAD
                + write.position().getGroupName().length()
                + write.position().getPartition().topic().length()
                + write.getMetadata().length();
    }

    private static CommitPipeline.Request createRequest(List<OffsetWrite> requestWrites) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new LinkedHashMap<>();
        for (OffsetWrite write : requestWrites) {
            offsets.put(
                    write.position().getPartition(),
                    write.getOffset() < 0 ? NO_OFFSET : new OffsetAndMetadata(write.getOffset(), write.getMetadata()));
        }
        return new CommitPipeline.Request(requestWrites.get(0).position().getGroupName(), offsets);
    }
}
