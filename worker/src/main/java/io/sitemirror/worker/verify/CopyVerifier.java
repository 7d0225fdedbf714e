package io.sitemirror.worker.verify;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.config.TopicsConfig;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader.OffsetRange;
import io.sitemirror.worker.proto.DigestRequest;
import io.sitemirror.worker.proto.DigestResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Reads the copies of one origin and compares them with it. Only digests cross the link. */
public final class CopyVerifier {
    private static final int MAX_PENDING_RECORDS = 50_000;
    private static final long MAX_PENDING_BYTES = 256L << 20;
    private static final int MAX_ABSENT_KEYS = 10_000_000;

    /** The origin site. */
    @FunctionalInterface
    public interface Origin {
        DigestResponse compareDigests(DigestRequest request) throws IOException;
    }

    private final Map<TopicPartition, PartitionComparison> comparisons = new HashMap<>();
    private final RecordHasher hasher = new RecordHasher();
    private final VerificationReport report;
    private final Origin origin;
    private final Consumer<VerificationReport> progressListener;
    private int pendingRecordCount;
    private long pendingBytes;

    public CopyVerifier(String originSite, Origin origin, Consumer<VerificationReport> progressListener) {
        this.origin = origin;
        this.progressListener = progressListener;
        report = new VerificationReport(originSite);
    }

    /** Compares {@code partitions} of copies, each up to the end that it has when its turn comes. */
    public VerificationReport verifyPartitions(
            KafkaClients clients, TopicsConfig topics, List<TopicPartition> partitions) {
        int prefixLength =
                OriginPartition.getRemoteTopicName(report.getOrigin(), "").length();
        try (RangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_COMMITTED)) {
            for (int index = 0; index < partitions.size(); index += DigestService.MAX_RANGES_PER_REQUEST) {
                Map<TopicPartition, OffsetRange> ranges = reader.getLogRanges(partitions.subList(
                        index, Math.min(partitions.size(), index + DigestService.MAX_RANGES_PER_REQUEST)));
                comparisons.clear();
                ranges.forEach((partition, range) -> {
                    String originTopic = partition.topic().substring(prefixLength);
                    boolean completeFromStart = range.firstOffset() == 0
                            && topics.getRule(originTopic).start().equals(StartPosition.EARLIEST);
                    comparisons.put(
                            partition, new PartitionComparison(partition, originTopic, completeFromStart, report));
                });
                reader.readRanges(ranges, this::addRecord);
                comparePendingRanges();
                comparisons.values().forEach(PartitionComparison::finishComparison);
            }
        } catch (KafkaException | UncheckedIOException e) {
            report.error = e.getMessage();
        }
        return report;
    }

    private boolean addRecord(TopicPartition partition, LogRecord record) {
        Objects.requireNonNull(comparisons.get(partition)).addRecord(record, hasher, this::comparePendingRanges);
        pendingBytes += record.getHeapSize();
        if (++pendingRecordCount >= MAX_PENDING_RECORDS || pendingBytes >= MAX_PENDING_BYTES) {
            comparePendingRanges();
        }
        return true;
    }

    private void comparePendingRanges() {
        List<PartitionComparison> pending = List.copyOf(comparisons.values());
        DigestRequest request = DigestRequest.newBuilder()
                .setVersion(DigestService.VERSION)
                .setOriginSite(report.getOrigin())
                .addAllRanges(pending.stream()
                        .map(PartitionComparison::createPendingRange)
                        .toList())
                .build();
        try {
            DigestResponse response = origin.compareDigests(request);
            if (response.getResultsCount() != pending.size()) {
                throw new IOException(response.getError());
            }
            for (int index = 0; index < pending.size(); index++) {
                pending.get(index).applyResult(response.getResults(index));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "Cannot get digests from site " + report.getOrigin() + ": " + e.getMessage(), e);
        }
        if (pending.stream().mapToLong(PartitionComparison::getAbsentKeyCount).sum() > MAX_ABSENT_KEYS) {
            throw new KafkaException("The compacted copies lack records of more than " + MAX_ABSENT_KEYS
                    + " keys that the origin still has; repeat the command after the origin has compacted them");
        }
        pendingRecordCount = 0;
        pendingBytes = 0;
        progressListener.accept(report);
    }
}
