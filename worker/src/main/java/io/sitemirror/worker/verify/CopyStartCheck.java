package io.sitemirror.worker.verify;

import static java.util.Objects.requireNonNull;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.proto.DigestRequest;
import io.sitemirror.worker.proto.DigestResult;
import io.sitemirror.worker.topic.RemoteTopic;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Checks the results of a timestamp search that no record of the copy precedes. Its origin may hold earlier matches.
 *
 * @param firstHeaders the origin header of each such partition's first record; empty if it has no record
 */
public record CopyStartCheck(Map<TopicPartition, Optional<OriginHeader>> firstHeaders) {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(1);

    /** Reads the first record of each partition of {@code offsets}. It omits adopted records and origin offset 0. */
    public static CopyStartCheck readFirstRecords(
            Consumer<byte[], byte[]> consumer, Map<TopicPartition, Long> offsets) {
        Map<TopicPartition, Optional<OriginHeader>> firstHeaders = new HashMap<>();
        Set<TopicPartition> pending = new HashSet<>(offsets.keySet());
        Map<TopicPartition, Long> endOffsets = consumer.endOffsets(pending);
        consumer.assign(pending);
        consumer.resume(pending);
        consumer.seekToBeginning(pending);
        long progressNanos = System.nanoTime();
        while (!pending.isEmpty()) {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
            for (TopicPartition partition : List.copyOf(records.isEmpty() ? pending : records.partitions())) {
                if (!records.isEmpty()) {
                    ConsumerRecord<byte[], byte[]> first =
                            records.records(partition).get(0);
                    OriginHeader.find(first.headers().toArray())
                            .filter(header ->
                                    header.offset() > 0 && first.offset() >= requireNonNull(offsets.get(partition)))
                            .ifPresent(header -> firstHeaders.put(partition, Optional.of(header)));
                } else if (consumer.position(partition) >= requireNonNull(endOffsets.get(partition))) {
                    firstHeaders.put(partition, Optional.empty());
                } else {
                    continue;
                }
                pending.remove(partition);
                consumer.pause(List.of(partition));
                progressNanos = System.nanoTime();
            }
            if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
                throw new TimeoutException(
                        "Partitions " + pending + " returned nothing for " + PROGRESS_TIMEOUT.toSeconds() + " s.");
            }
        }
        return new CopyStartCheck(firstHeaders);
    }

    /** Throws unless {@code origin} confirms that no record from {@code timestampMs} on precedes the start of {@code copy}. */
    public void checkCopy(RemoteTopic copy, CopyVerifier.Origin origin, long timestampMs) throws IOException {
        List<TopicPartition> partitions = firstHeaders.keySet().stream()
                .filter(partition -> partition.topic().equals(copy.name()))
                .toList();
        for (int start = 0; start < partitions.size(); start += DigestService.MAX_RANGES_PER_REQUEST) {
            List<TopicPartition> batch =
                    partitions
                            .subList(start, Math.min(partitions.size(), start + DigestService.MAX_RANGES_PER_REQUEST))
                            .stream()
                            .filter(partition ->
                                    partition.partition() < copy.origin().partitionCount())
                            .toList();
            // An earlier release ignores the timestamp, and is recognized by the absence of high watermarks.
            DigestRequest.Builder request = DigestRequest.newBuilder()
                    .setVersion(DigestService.VERSION)
                    .setOriginSite(copy.origin().site())
                    .setHighWatermarks(true)
                    .setMinTimestampMs(timestampMs);
            batch.forEach(partition ->
                    request.addRangesBuilder().setTopic(copy.origin().name()).setPartition(partition.partition()));
            // The first request has empty ranges, because such a release would read them completely.
            OpenTransactionWaiter.sendRequest(origin, request.build());
            for (int index = 0; index < batch.size(); index++) {
                request.getRangesBuilder(index)
                        .setEndOffset(getFirstHeader(batch.get(index))
                                .map(OriginHeader::offset)
                                .orElse(Long.MAX_VALUE));
            }
            List<DigestResult> results = OpenTransactionWaiter.sendRequest(origin, request.build());
            for (int index = 0; index < batch.size(); index++) {
                DigestResult result = results.get(index);
                if (result.getTimestampFound()
                        && getFirstHeader(batch.get(index)).stream()
                                .allMatch(header -> header.topicId().toString().equals(result.getTopicId()))) {
                    throw new IOException("Site " + copy.origin().site() + " holds records from that time that "
                            + batch.get(index) + " lacks.");
                }
            }
        }
    }

    private Optional<OriginHeader> getFirstHeader(TopicPartition partition) {
        return requireNonNull(firstHeaders.get(partition));
    }
}
