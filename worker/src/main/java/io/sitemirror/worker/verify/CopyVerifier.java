package io.sitemirror.worker.verify;

import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.config.TopicsConfig;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader.OffsetRange;
import io.sitemirror.worker.proto.DigestRange;
import io.sitemirror.worker.proto.DigestRequest;
import io.sitemirror.worker.proto.DigestResponse;
import io.sitemirror.worker.proto.DigestResult;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.CopyRetention;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;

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

    /** The local workers. */
    @FunctionalInterface
    public interface Workers {
        /** Waits for a limited time, and returns whether all copies of the origin are complete until the call. */
        boolean confirmCompleteness() throws IOException, InterruptedException;
    }

    private final Map<TopicPartition, PartitionComparison> comparisons = new HashMap<>();
    private final RecordHasher hasher = new RecordHasher();
    private final VerificationReport report;
    private final String site;
    private final Origin origin;
    private final Workers workers;
    private final Consumer<VerificationReport> progressListener;
    private int pendingRecordCount;
    private long pendingBytes;

    public CopyVerifier(
            String site,
            String originSite,
            Origin origin,
            Workers workers,
            Consumer<VerificationReport> progressListener) {
        this.site = site;
        this.workers = workers;
        this.origin = origin;
        this.progressListener = progressListener;
        report = new VerificationReport(originSite);
    }

    /** Compares all partitions of {@code copies}, which must hold the records that the origin has at the call. */
    public VerificationReport verifyCopies(KafkaClients clients, TopicsConfig topics, List<RemoteTopic> copies)
            throws InterruptedException {
        List<CopyPartition> partitions = copies.stream()
                .flatMap(copy -> IntStream.range(0, copy.partitionCount())
                        .mapToObj(index -> new CopyPartition(copy, new TopicPartition(copy.name(), index))))
                .toList();
        List<List<CopyPartition>> batches = new ArrayList<>();
        for (int index = 0; index < partitions.size(); index += DigestService.MAX_RANGES_PER_REQUEST) {
            batches.add(partitions.subList(
                    index, Math.min(partitions.size(), index + DigestService.MAX_RANGES_PER_REQUEST)));
        }
        try (RangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_COMMITTED)) {
            Map<TopicPartition, Long> originEndOffsets = new HashMap<>();
            batches.forEach(batch -> originEndOffsets.putAll(fetchOriginEndOffsets(batch)));
            report.behind = !workers.confirmCompleteness();
            for (List<CopyPartition> batch : batches) {
                verifyBatch(reader, topics, batch, report.behind ? Map.of() : originEndOffsets);
            }
        } catch (KafkaException | IOException | UncheckedIOException e) {
            report.error = e.getMessage();
        }
        return report;
    }

    /** Leaves out the copies that no longer follow their origins. */
    private Map<TopicPartition, Long> fetchOriginEndOffsets(List<CopyPartition> batch) {
        List<DigestResult> results = fetchResults(batch.stream()
                .map(entry -> DigestRange.newBuilder()
                        .setTopic(entry.copy().origin().name())
                        .setPartition(entry.partition().partition())
                        .build())
                .toList());
        return IntStream.range(0, batch.size())
                .filter(index -> batch.get(index).copy().exported())
                .boxed()
                .collect(Collectors.toMap(
                        index -> batch.get(index).partition(),
                        index -> results.get(index).getLastStableOffset()));
    }

    private void verifyBatch(
            RangeReader reader,
            TopicsConfig topics,
            List<CopyPartition> batch,
            Map<TopicPartition, Long> originEndOffsets) {
        Map<TopicPartition, OffsetRange> ranges =
                reader.getLogRanges(batch.stream().map(CopyPartition::partition).toList());
        comparisons.clear();
        batch.forEach(entry -> comparisons.put(
                entry.partition(),
                createComparison(
                        entry,
                        topics,
                        Objects.requireNonNull(ranges.get(entry.partition())).firstOffset())));
        reader.readRanges(ranges, new CopyHandler());
        comparisons.forEach(
                (partition, comparison) -> comparison.requireEndOffset(originEndOffsets.getOrDefault(partition, 0L)));
        comparePendingRanges();
        // A later record of a key can be in a backlog, so only a complete copy shows that the key was deleted.
        List<TopicPartition> partitionsWithDeletions = comparisons.keySet().stream()
                .filter(partition -> originEndOffsets.containsKey(partition)
                        && getComparison(partition).getCompactedKeys().hasDeletedKeys())
                .toList();
        reader.readRanges(reader.getLogRanges(partitionsWithDeletions), (partition, record) -> {
            getComparison(partition).getCompactedKeys().checkDeletion(record, hasher);
            return true;
        });
        comparisons.values().forEach(PartitionComparison::finishComparison);
    }

    private PartitionComparison createComparison(CopyPartition entry, TopicsConfig topics, long logStartOffset) {
        RemoteTopic copy = entry.copy();
        int index = entry.partition().partition();
        AdoptedPrefix prefix = copy.adoptedPrefixes().get(index);
        long adoptedEndOffset = prefix == null ? 0 : prefix.copyEndOffset();
        boolean prefixDeleted = adoptedEndOffset > 0 && logStartOffset >= adoptedEndOffset;
        boolean startsAtEarliest = index >= copy.getInitialPartitionCount()
                || (!copy.history().lateStart()
                        && topics.getRule(copy.origin().name()).start().equals(StartPosition.EARLIEST));
        // Only an override or an exclusion lets a copy delete records that its origin retains.
        Map<String, String> overrides = topics.getOverrides(site, copy.origin().name());
        boolean deletionAllowed =
                !copy.exported() || CopyRetention.EXPIRY_NAMES.stream().anyMatch(overrides::containsKey);
        long firstOffset;
        if ((prefixDeleted || logStartOffset > adoptedEndOffset) && deletionAllowed) {
            firstOffset = PartitionComparison.UNKNOWN_OFFSET;
        } else if (prefix != null && !(prefixDeleted && startsAtEarliest)) {
            firstOffset = prefix.originEnd().offset();
        } else {
            firstOffset = startsAtEarliest ? 0 : PartitionComparison.UNKNOWN_OFFSET;
        }
        return new PartitionComparison(
                entry.partition(),
                copy.origin().name(),
                firstOffset,
                adoptedEndOffset,
                OriginTopic.isCompactionPolicy(overrides.getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, "")),
                report);
    }

    private PartitionComparison getComparison(TopicPartition partition) {
        return Objects.requireNonNull(comparisons.get(partition));
    }

    private void comparePendingRanges() {
        List<PartitionComparison> pending = List.copyOf(comparisons.values());
        while (!pending.isEmpty()) {
            List<DigestRange> ranges = pending.stream()
                    .map(PartitionComparison::createPendingRange)
                    .toList();
            compareRanges(pending, ranges);
            pending = pending.stream().filter(PartitionComparison::hasRemainder).toList();
            if (pending.stream()
                    .map(PartitionComparison::createPendingRange)
                    .toList()
                    .equals(ranges)) {
                throw new KafkaException("Site " + report.getOrigin() + " lists no record of ranges that differ");
            }
        }
        pendingRecordCount = 0;
        pendingBytes = 0;
    }

    private void compareRanges(List<PartitionComparison> pending, List<DigestRange> ranges) {
        List<DigestResult> results = fetchResults(ranges);
        for (int index = 0; index < pending.size(); index++) {
            pending.get(index).applyResult(results.get(index));
        }
        if (pending.stream()
                        .mapToLong(comparison -> comparison.getCompactedKeys().getKeyCount())
                        .sum()
                > MAX_ABSENT_KEYS) {
            throw new KafkaException("Compaction has removed records of more than " + MAX_ABSENT_KEYS
                    + " keys at only one site; repeat the command after the other has compacted them");
        }
        progressListener.accept(report);
    }

    private List<DigestResult> fetchResults(List<DigestRange> ranges) {
        try {
            DigestResponse response = origin.compareDigests(DigestRequest.newBuilder()
                    .setVersion(DigestService.VERSION)
                    .setOriginSite(report.getOrigin())
                    .addAllRanges(ranges)
                    .build());
            if (response.getResultsCount() != ranges.size()) {
                throw new IOException(response.getError());
            }
            return response.getResultsList();
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "Cannot get digests from site " + report.getOrigin() + ": " + e.getMessage(), e);
        }
    }

    private record CopyPartition(RemoteTopic copy, TopicPartition partition) {}

    private final class CopyHandler implements RangeReader.RecordHandler {
        @Override
        public boolean handleRecord(TopicPartition partition, LogRecord record) {
            getComparison(partition).addRecord(record, hasher, CopyVerifier.this::comparePendingRanges);
            pendingBytes += record.getHeapSize();
            if (++pendingRecordCount >= MAX_PENDING_RECORDS || pendingBytes >= MAX_PENDING_BYTES) {
                comparePendingRanges();
            }
            return true;
        }
    }
}
