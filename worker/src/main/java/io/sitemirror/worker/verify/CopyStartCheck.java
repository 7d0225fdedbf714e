package io.sitemirror.worker.verify;

import static java.util.Objects.requireNonNull;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.proto.DigestRequest;
import io.sitemirror.worker.proto.DigestResult;
import io.sitemirror.worker.proto.RecordDigest;
import io.sitemirror.worker.topic.RemoteTopic;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Checks the results of a timestamp search that no record of the copy precedes. Its origin may hold earlier matches.
 *
 * @param firstHeaders the origin header of each such partition's first record; empty if it has no record, or an adopted one
 */
public record CopyStartCheck(Map<TopicPartition, Optional<OriginHeader>> firstHeaders) {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(1);

    /** Bounds the search for one record among those that follow the first one with its timestamp. */
    private static final int MAX_SEARCHED_OFFSET_COUNT = 10_000;

    /** Reads the first record of each partition of {@code offsets}. It omits origin offset 0. */
    public static CopyStartCheck readFirstRecords(
            Consumer<byte[], byte[]> consumer, Map<TopicPartition, Long> offsets) {
        Map<TopicPartition, Optional<OriginHeader>> firstHeaders = new HashMap<>();
        offsets.keySet().forEach(partition -> firstHeaders.put(partition, Optional.empty()));
        scanRecords(consumer, consumer.beginningOffsets(offsets.keySet()), (partition, first) -> {
            Optional<OriginHeader> header = OriginHeader.find(first.headers().toArray());
            if (first.offset() < requireNonNull(offsets.get(partition))
                    || (header.isPresent() && header.get().offset() == 0)) {
                firstHeaders.remove(partition);
            } else {
                firstHeaders.put(partition, header);
            }
            return false;
        });
        return new CopyStartCheck(firstHeaders);
    }

    /** Passes each partition's records from {@code startOffsets} on to {@code handler}, until that returns false. */
    private static void scanRecords(
            Consumer<byte[], byte[]> consumer,
            Map<TopicPartition, Long> startOffsets,
            BiPredicate<TopicPartition, ConsumerRecord<byte[], byte[]>> handler) {
        Set<TopicPartition> pending = new HashSet<>(startOffsets.keySet());
        Map<TopicPartition, Long> endOffsets = consumer.endOffsets(pending);
        consumer.assign(pending);
        consumer.resume(pending);
        startOffsets.forEach(consumer::seek);
        long progressNanos = System.nanoTime();
        while (!pending.isEmpty()) {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
            for (TopicPartition partition : List.copyOf(records.isEmpty() ? pending : records.partitions())) {
                if (!records.records(partition).stream().allMatch(record -> handler.test(partition, record))
                        || consumer.position(partition) >= requireNonNull(endOffsets.get(partition))) {
                    pending.remove(partition);
                    consumer.pause(List.of(partition));
                    progressNanos = System.nanoTime();
                }
            }
            if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
                throw new TimeoutException(
                        "Partitions " + pending + " returned nothing for " + PROGRESS_TIMEOUT.toSeconds() + " s.");
            }
        }
    }

    /** Throws unless {@code origin} confirms that no record from {@code timestampMs} on precedes the start of {@code copy}. */
    public void checkCopy(
            Consumer<byte[], byte[]> consumer, RemoteTopic copy, CopyVerifier.Origin origin, long timestampMs)
            throws IOException {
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
            Map<TopicPartition, DigestResult> missing = new HashMap<>();
            for (int index = 0; index < batch.size(); index++) {
                DigestResult result = results.get(index);
                if (result.getTimestampFound()
                        && getFirstHeader(batch.get(index)).stream()
                                .allMatch(header -> header.topicId().toString().equals(result.getTopicId()))) {
                    missing.put(batch.get(index), result);
                }
            }
            removeCopiedRecords(consumer, missing);
            if (!missing.isEmpty()) {
                throw new IOException("Site " + copy.origin().site() + " holds records from that time that "
                        + missing.keySet().iterator().next() + " lacks.");
            }
        }
    }

    /** An adopted record has no origin offset, so the origin has found its first record from that time on, which the copy may hold. */
    private void removeCopiedRecords(Consumer<byte[], byte[]> consumer, Map<TopicPartition, DigestResult> results) {
        Map<TopicPartition, Long> timestamps = new HashMap<>();
        results.forEach((partition, result) -> {
            if (getFirstHeader(partition).isEmpty() && result.hasFoundRecord()) {
                timestamps.put(partition, result.getFoundTimestampMs());
            }
        });
        Map<TopicPartition, Long> startOffsets = new HashMap<>();
        consumer.offsetsForTimes(timestamps).forEach((partition, lowerBound) -> {
            if (lowerBound != null) {
                startOffsets.put(partition, lowerBound.offset());
            }
        });
        RecordHasher hasher = new RecordHasher();
        scanRecords(consumer, startOffsets, (partition, record) -> {
            if (isFoundRecord(record, requireNonNull(results.get(partition)), hasher)) {
                results.remove(partition);
                return false;
            }
            return record.offset() - requireNonNull(startOffsets.get(partition)) < MAX_SEARCHED_OFFSET_COUNT;
        });
    }

    private static boolean isFoundRecord(
            ConsumerRecord<byte[], byte[]> record, DigestResult result, RecordHasher hasher) {
        RecordDigest found = result.getFoundRecord();
        Header[] headers = record.headers().toArray();
        LogRecord content = new LogRecord(
                record.offset(), record.timestamp(), wrapBytes(record.key()), wrapBytes(record.value()), headers);
        return OriginHeader.find(headers)
                .map(header -> header.offset() == found.getOffset()
                        && header.topicId().toString().equals(result.getTopicId()))
                .orElseGet(() -> hasher.hashRecord(content, found.getOffset(), List.of(headers))
                        .equals(found));
    }

    private static @Nullable ByteBuffer wrapBytes(byte @Nullable [] bytes) {
        return bytes == null ? null : ByteBuffer.wrap(bytes);
    }

    private Optional<OriginHeader> getFirstHeader(TopicPartition partition) {
        return requireNonNull(firstHeaders.get(partition));
    }
}
