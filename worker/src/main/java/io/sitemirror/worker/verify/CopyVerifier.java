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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;

/** Reads the copies of one origin and compares them with it. Only digests cross the link. */
public final class CopyVerifier {
    private static final int MAX_PENDING_RECORDS = 50_000;
    private static final long MAX_PENDING_BYTES = 256L << 20;
    private static final int MAX_ABSENT_KEYS = 10_000_000;
    static final int MAX_PENDING_ADOPTED_KEYS = 500_000;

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
        List<DigestResult> results = fetchResults(
                batch.stream().map(entry -> entry.createRange().build()).toList());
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
        compareAdoptedRecords(reader, topics, batch, ranges);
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
        checkOverriddenTimeLimits(topics, batch, originEndOffsets);
    }

    private void compareAdoptedRecords(
            RangeReader reader,
            TopicsConfig topics,
            List<CopyPartition> batch,
            Map<TopicPartition, OffsetRange> ranges) {
        Map<TopicPartition, AdoptedComparison> pending = new LinkedHashMap<>();
        for (CopyPartition entry : batch) {
            TopicPartition partition = entry.partition();
            AdoptedPrefix prefix = entry.copy().adoptedPrefixes().get(partition.partition());
            long logStartOffset = Objects.requireNonNull(ranges.get(partition)).firstOffset();
            if (prefix != null
                    && logStartOffset < prefix.copyEndOffset()
                    && startsAtEarliest(entry, topics)
                    && (logStartOffset == 0 || !isDeletionAllowed(entry.copy(), topics))) {
                pending.put(
                        partition,
                        new AdoptedComparison(
                                entry.createRange(),
                                prefix,
                                OriginDigests.MAX_LISTED_RECORDS / batch.size(),
                                getComparison(partition).getCompactedKeys(),
                                getComparison(partition)::setMissingAdoptedOffset));
            }
        }
        while (!pending.isEmpty()) {
            List<AdoptedComparison> listed = pending.values().stream()
                    .filter(comparison -> !comparison.isComplete())
                    .toList();
            DigestResponse response = fetchResponse(DigestRequest.newBuilder()
                    .setPayloadsOnly(true)
                    .addAllRanges(listed.stream()
                            .map(AdoptedComparison::createNextRange)
                            .toList()));
            if (!response.getPayloadsOnly()) {
                return;
            }
            for (int index = 0; index < listed.size(); index++) {
                listed.get(index).addOriginRecords(response.getResults(index));
            }
            searchAdoptedRecords(reader, pending);
            progressListener.accept(report);
        }
    }

    private void searchAdoptedRecords(RangeReader reader, Map<TopicPartition, AdoptedComparison> pending) {
        boolean full = pending.values().stream()
                        .mapToLong(AdoptedComparison::getPendingKeyCount)
                        .sum()
                > MAX_PENDING_ADOPTED_KEYS;
        Map<TopicPartition, OffsetRange> ranges = new HashMap<>();
        pending.forEach((partition, comparison) ->
                ranges.put(partition, comparison.getSearchRange(full || comparison.isComplete())));
        reader.readRanges(
                ranges,
                (partition, record) ->
                        Objects.requireNonNull(pending.get(partition)).matchRecord(record, hasher));
        pending.values().forEach(comparison -> comparison.finishSearch(full || comparison.isComplete()));
        pending.values().removeIf(AdoptedComparison::isComplete);
    }

    /** An override of only {@code retention.ms} explains no absent record that is younger than its value. */
    private void checkOverriddenTimeLimits(
            TopicsConfig topics, List<CopyPartition> batch, Map<TopicPartition, Long> originEndOffsets) {
        Map<Long, List<CopyPartition>> entriesByLimit = batch.stream()
                .filter(entry -> originEndOffsets.containsKey(entry.partition())
                        && getComparison(entry.partition()).isStartUnknown()
                        && entry.copy().adoptedPrefixes().isEmpty()
                        && !entry.copy().origin().isCompacted()
                        && startsAtEarliest(entry, topics)
                        && getOverride(entry.copy(), topics, TopicConfig.RETENTION_BYTES_CONFIG) < 0)
                .collect(Collectors.groupingBy(
                        entry -> getOverride(entry.copy(), topics, TopicConfig.RETENTION_MS_CONFIG)));
        entriesByLimit.forEach((limitMs, entries) -> {
            DigestRequest.Builder request = DigestRequest.newBuilder()
                    .setMinTimestampMs(
                            System.currentTimeMillis() - limitMs + CopyRetention.TIMESTAMP_MARGIN.toMillis());
            entries.forEach(entry -> request.addRanges(entry.createRange()
                    .setEndOffset(Math.min(
                            originEndOffsets.getOrDefault(entry.partition(), 0L),
                            getComparison(entry.partition())
                                    .findFirstCopiedOffset(entry.copy().origin().topicId())))));
            List<DigestResult> results = fetchResponse(request).getResultsList();
            for (int index = 0; index < entries.size(); index++) {
                if (results.get(index).hasFoundRecord()) {
                    report.addDifference(
                            entries.get(index).partition(),
                            "origin offset "
                                    + results.get(index).getFoundRecord().getOffset()
                                    + " is missing from the copy, and younger than its retention.ms");
                }
            }
        });
    }

    private static boolean startsAtEarliest(CopyPartition entry, TopicsConfig topics) {
        RemoteTopic copy = entry.copy();
        return entry.partition().partition() >= copy.getInitialPartitionCount()
                || (!copy.history().lateStart()
                        && topics.getRule(copy.origin().name()).start().equals(StartPosition.EARLIEST));
    }

    /** Only an exclusion, or an override with a limit, lets a copy delete records that its origin retains. */
    private boolean isDeletionAllowed(RemoteTopic copy, TopicsConfig topics) {
        return !copy.exported()
                || CopyRetention.EXPIRY_NAMES.stream().anyMatch(name -> getOverride(copy, topics, name) >= 0);
    }

    /** Returns -1 if the limit is not overridden. */
    private long getOverride(RemoteTopic copy, TopicsConfig topics, String name) {
        return NumberUtils.toLong(
                topics.getOverrides(site, copy.origin().name())
                        .getOrDefault(name, "")
                        .strip(),
                -1);
    }

    private PartitionComparison createComparison(CopyPartition entry, TopicsConfig topics, long logStartOffset) {
        RemoteTopic copy = entry.copy();
        int index = entry.partition().partition();
        AdoptedPrefix prefix = copy.adoptedPrefixes().get(index);
        long adoptedEndOffset = prefix == null ? 0 : prefix.copyEndOffset();
        boolean prefixDeleted = adoptedEndOffset > 0 && logStartOffset >= adoptedEndOffset;
        boolean startsAtEarliest = startsAtEarliest(entry, topics);
        Map<String, String> overrides = topics.getOverrides(site, copy.origin().name());
        long firstOffset;
        if ((prefixDeleted || logStartOffset > adoptedEndOffset) && isDeletionAllowed(copy, topics)) {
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
        return fetchResponse(DigestRequest.newBuilder().addAllRanges(ranges)).getResultsList();
    }

    private DigestResponse fetchResponse(DigestRequest.Builder request) {
        try {
            DigestResponse response = origin.compareDigests(request.setVersion(DigestService.VERSION)
                    .setOriginSite(report.getOrigin())
                    .build());
            if (response.getResultsCount() != request.getRangesCount()) {
                throw new IOException(response.getError());
            }
            return response;
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "Cannot get digests from site " + report.getOrigin() + ": " + e.getMessage(), e);
        }
    }

    private record CopyPartition(RemoteTopic copy, TopicPartition partition) {
        DigestRange.Builder createRange() {
            return DigestRange.newBuilder().setTopic(copy.origin().name()).setPartition(partition.partition());
        }
    }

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
