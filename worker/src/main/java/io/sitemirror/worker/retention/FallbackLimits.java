package io.sitemirror.worker.retention;

import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.retention.BoundaryFinder.Boundary;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.CopyConfigs;
import io.sitemirror.worker.topic.CopyLimits;
import io.sitemirror.worker.topic.RemoteTopic;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;

/**
 * For copies whose records the workers may not delete, finds limits with which the brokers delete only what lies below the
 * boundaries. Each round derives them anew, and a copy has none while its origin does not answer.
 */
final class FallbackLimits {
    /** Exceeds the time for which a round's limits stay in use. */
    private static final long MIN_TIME_MARGIN_MS = Duration.ofHours(1).toMillis();

    /** A record that arrives with an old timestamp can follow an entry that is a day old. */
    private static final long MAX_INITIAL_AGE_MS = Duration.ofDays(7).toMillis();

    private static final long MIN_INITIAL_AGE_MS = Duration.ofMinutes(1).toMillis();

    /** The ages that are tried rise by this factor, so that a limit seldom changes. */
    private static final double STEP_FACTOR = 1.1;

    private static final int STEP_COUNT = 160;
    private static final long SIZE_MARGIN_BYTES = 256 << 20;

    private final RetentionContext context;

    FallbackLimits(RetentionContext context) {
        this.context = context;
    }

    /** Returns the limits by topic ID. A partition that is missing from {@code boundaries} keeps all its records. */
    Map<Uuid, CopyLimits> computeLimits(
            List<RemoteTopic> copies,
            Map<TopicPartition, Boundary> boundaries,
            BiConsumer<TopicPartition, KafkaException> onFailure) {
        Map<TopicPartition, OffsetSpec> specs = new HashMap<>();
        copies.forEach(copy -> listPartitions(copy).forEach(partition -> specs.put(partition, OffsetSpec.latest())));
        Map<TopicPartition, Long> logEnds = context.admin().findOffsets(specs, onFailure);
        List<RemoteTopic> readableCopies = copies.stream()
                .filter(copy -> logEnds.keySet().containsAll(listPartitions(copy)))
                .toList();
        Map<Uuid, Integer> steps = searchSteps(readableCopies, boundaries);
        Map<TopicPartition, Long> logSizes = measureLogSizes(readableCopies);
        Map<Uuid, CopyLimits> limits = new HashMap<>();
        for (RemoteTopic copy : readableCopies) {
            int step = steps.getOrDefault(copy.topicId(), STEP_COUNT);
            long ageMs = getAgeMs(copy, step);
            limits.put(
                    copy.topicId(),
                    new CopyLimits(
                            step == STEP_COUNT ? 0 : ageMs + Math.max(MIN_TIME_MARGIN_MS, ageMs / 8),
                            computeSizeLimit(copy, boundaries, logEnds, logSizes),
                            0));
        }
        return limits;
    }

    /**
     * Finds each copy's lowest age at which every partition has a younger entry up to its boundary. Brokers expire segments in
     * order, so that entry protects all later ones, whatever their timestamps.
     */
    private Map<Uuid, Integer> searchSteps(List<RemoteTopic> copies, Map<TopicPartition, Boundary> boundaries) {
        Map<Uuid, Integer> safeSteps = new HashMap<>();
        long nowMs = context.wallClock().getAsLong();
        Map<TopicPartition, Long> keptStarts = findKeptStarts(copies, boundaries);
        for (int distance = Integer.highestOneBit(STEP_COUNT); distance > 0; distance /= 2) {
            Map<TopicPartition, OffsetSpec> specs = new HashMap<>();
            Map<String, Integer> triedSteps = new HashMap<>();
            for (RemoteTopic copy : copies) {
                int step = safeSteps.getOrDefault(copy.topicId(), STEP_COUNT) - distance;
                if (step >= 0) {
                    triedSteps.put(copy.name(), step);
                    OffsetSpec spec = OffsetSpec.forTimestamp(Math.max(0, nowMs - getAgeMs(copy, step)));
                    listPartitions(copy).stream()
                            .filter(partition -> keptStarts.getOrDefault(partition, 0L) < Long.MAX_VALUE)
                            .forEach(partition -> specs.put(partition, spec));
                }
            }
            Set<String> unsafeNames = new HashSet<>();
            context.admin()
                    .findOffsets(specs, (partition, failure) -> unsafeNames.add(partition.topic()))
                    .forEach((partition, offset) -> {
                        if (offset < 0 || offset > keptStarts.getOrDefault(partition, 0L)) {
                            unsafeNames.add(partition.topic());
                        }
                    });
            copies.stream()
                    .filter(copy -> triedSteps.containsKey(copy.name()) && !unsafeNames.contains(copy.name()))
                    .forEach(copy -> safeSteps.put(copy.topicId(), triedSteps.getOrDefault(copy.name(), STEP_COUNT)));
        }
        return safeSteps;
    }

    /** Returns an offset up to which each partition has no record that it must keep, or {@link Long#MAX_VALUE} if it has none. */
    private Map<TopicPartition, Long> findKeptStarts(
            List<RemoteTopic> copies, Map<TopicPartition, Boundary> boundaries) {
        Map<TopicPartition, OffsetSpec> specs = new HashMap<>();
        copies.forEach(copy -> listPartitions(copy).stream()
                .filter(partition -> !boundaries.containsKey(partition))
                .forEach(partition -> specs.put(partition, OffsetSpec.earliest())));
        Map<TopicPartition, Long> offsets =
                new HashMap<>(context.admin().findOffsets(specs, (partition, failure) -> {}));
        boundaries.forEach((partition, boundary) -> offsets.put(partition, boundary.endOffset()));
        copies.forEach(copy -> CopyPartition.listPartitions(copy)
                .forEach(partition -> offsets.computeIfPresent(
                        partition.getTopicPartition(), (unused, offset) -> skipMarkers(partition, offset))));
        return offsets;
    }

    /** The marker of an idle partition can be much older than any record of its topic. */
    private long skipMarkers(CopyPartition partition, long offset) {
        OffsetMap map = context.offsetMaps().apply(partition.getId());
        AdoptedPrefix prefix = partition.copy().adoptedPrefixes().get(partition.index());
        if (map.segments().isEmpty() || (prefix != null && offset < prefix.copyEndOffset())) {
            return offset;
        }
        return map.progress().ranges().stream()
                .filter(range -> range.getCopyEndOffset() > offset)
                .findFirst()
                .map(range -> range.emptyFromOffset() <= offset ? Math.max(offset, range.copyOffset()) : offset)
                .orElse(Long.MAX_VALUE);
    }

    private static long getAgeMs(RemoteTopic copy, int step) {
        long initialAgeMs = Math.max(MIN_INITIAL_AGE_MS, Math.min(copy.origin().getRetentionMs(), MAX_INITIAL_AGE_MS));
        return (long) (initialAgeMs * Math.pow(STEP_FACTOR, step));
    }

    private Map<TopicPartition, Long> measureLogSizes(List<RemoteTopic> copies) {
        Set<String> names = copies.stream()
                .filter(copy -> copy.origin().getRetentionBytes() != Long.MAX_VALUE)
                .map(RemoteTopic::name)
                .collect(Collectors.toSet());
        try {
            return names.isEmpty() ? Map.of() : context.admin().measureLogSizes(names);
        } catch (ApiException e) {
            // The time limit applies nevertheless.
            return Map.of();
        }
    }

    /** Returns twice the estimated size of the most that a partition must keep, or 0 while no partition exceeds that. */
    static long computeSizeLimit(
            RemoteTopic copy,
            Map<TopicPartition, Boundary> boundaries,
            Map<TopicPartition, Long> logEnds,
            Map<TopicPartition, Long> logSizes) {
        // The size on local disks says nothing about a tiered log.
        if (copy.origin().isTiered() || !logSizes.keySet().containsAll(listPartitions(copy))) {
            return 0;
        }
        // An origin exceeds its limit by up to a segment, whatever the sizes of its records are.
        double keptBytes = (double) copy.origin().getRetentionBytes()
                + CopyConfigs.getSegmentBytes(copy.origin().configs());
        long maxLogBytes = 0;
        for (TopicPartition partition : listPartitions(copy)) {
            Boundary boundary = boundaries.getOrDefault(partition, new Boundary(0, 0));
            long logEnd = logEnds.getOrDefault(partition, 0L);
            long logBytes = logSizes.getOrDefault(partition, 0L);
            maxLogBytes = Math.max(maxLogBytes, logBytes);
            keptBytes = Math.max(
                    keptBytes,
                    (double) logBytes * (logEnd - boundary.endOffset()) / Math.max(1, logEnd - boundary.startOffset()));
        }
        long limit = (long) (2 * keptBytes + SIZE_MARGIN_BYTES);
        return limit < maxLogBytes ? limit : 0;
    }

    private static List<TopicPartition> listPartitions(RemoteTopic copy) {
        return CopyPartition.listPartitions(copy).stream()
                .map(CopyPartition::getTopicPartition)
                .toList();
    }
}
