package io.sitemirror.worker.topic.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.WriteRate;
import io.sitemirror.worker.topic.WriteRate.Sample;
import io.sitemirror.worker.topic.catalog.CatalogEntry.DeliveredOffsets;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Estimates when {@code retention.bytes} deletes local records that a disconnected site lacks, which that site cannot know.
 */
final class SizeMarginEstimator {
    /** A site counts as having received only what is this old, because a broken connection takes time to close. */
    static final Duration DELIVERY_DELAY = Duration.ofSeconds(15);

    private record Key(Uuid topicId, int partition) {}

    /**
     * The state of the local site.
     *
     * @param recordSizes by topic name and partition index, the stored bytes per offset, or 0 for a small log; null if the measurement failed
     * @param storedDeliveries the catalog's entries
     */
    record Observation(
            Map<String, OriginTopic> topics,
            Map<TopicPartition, Long> endOffsets,
            @Nullable Map<String, List<Long>> recordSizes,
            Set<String> connectedSites,
            List<DeliveredOffsets> storedDeliveries,
            long nowNanos,
            long nowMs) {}

    /**
     * The margins, and the changes of the catalog from which the next leader continues.
     *
     * @param marginsMs the smallest margin by disconnected site, unless it is unknown. It is not positive once records can be lost.
     */
    record Result(
            Map<String, Long> marginsMs,
            Collection<DeliveredOffsets> newDeliveries,
            List<DeliveredOffsets> obsoleteDeliveries) {}

    private Map<Key, PartitionState> states = Map.of();

    /** {@code getTargets} returns the sites to which a topic flows. */
    Result updateMargins(Observation site, Function<String, List<String>> getTargets) {
        Map<String, DeliveredOffsets> stored =
                site.storedDeliveries().stream().collect(Collectors.toMap(DeliveredOffsets::getKey, entry -> entry));
        Map<Key, PartitionState> nextStates = new HashMap<>();
        Map<String, List<String>> targetsByTopic = new HashMap<>();
        Map<String, Long> marginsMs = new HashMap<>();
        Set<String> unknownTargets = new HashSet<>();
        Map<String, DeliveredOffsets> newDeliveries = new HashMap<>();
        site.endOffsets().forEach((partition, endOffset) -> {
            OriginTopic topic = site.topics().get(partition.topic());
            if (topic == null || topic.getRetentionBytes() == Long.MAX_VALUE) {
                return;
            }
            Key key = new Key(topic.topicId(), partition.partition());
            Sample end = new Sample(endOffset, site.nowNanos());
            PartitionState state = Objects.requireNonNullElseGet(states.get(key), () -> new PartitionState(end));
            nextStates.put(key, state);
            state.addSample(end, getRecordSize(site, partition));
            for (String target : targetsByTopic.computeIfAbsent(topic.name(), getTargets)) {
                if (site.connectedSites().contains(target)) {
                    state.confirmDelivery(target);
                    continue;
                }
                String entryKey = DeliveredOffsets.toKey(target, key.topicId());
                DeliveredOffsets entry = stored.get(entryKey);
                Sample delivered = state.deliveredByTarget.get(target);
                if (delivered == null && entry != null) {
                    delivered = findStoredSample(site, entry, key.partition());
                } else if (delivered != null && entry == null) {
                    long timeMs = site.nowMs() - NANOSECONDS.toMillis(site.nowNanos() - delivered.timeNanos());
                    newDeliveries
                            .computeIfAbsent(
                                    entryKey,
                                    unused -> new DeliveredOffsets(target, key.topicId(), new HashMap<>(), timeMs))
                            .endOffsets()
                            .put(key.partition(), delivered.endOffset());
                }
                state.estimateMarginMs(delivered, topic.getRetentionBytes())
                        .ifPresentOrElse(
                                marginMs -> marginsMs.merge(target, marginMs, Math::min),
                                () -> unknownTargets.add(target));
            }
        });
        states = nextStates;
        unknownTargets.forEach(target -> marginsMs.remove(target, Long.MAX_VALUE));
        return new Result(Map.copyOf(marginsMs), newDeliveries.values(), findObsoleteDeliveries(site, getTargets));
    }

    /** Returns -1 if the size is unknown. */
    private static long getRecordSize(Observation site, TopicPartition partition) {
        if (site.recordSizes() == null) {
            return -1;
        }
        List<Long> sizes = site.recordSizes().getOrDefault(partition.topic(), List.of());
        return partition.partition() < sizes.size() ? sizes.get(partition.partition()) : 0;
    }

    private static @Nullable Sample findStoredSample(Observation site, DeliveredOffsets entry, int partition) {
        Long endOffset = entry.endOffsets().get(partition);
        return endOffset == null
                ? null
                : new Sample(endOffset, site.nowNanos() - MILLISECONDS.toNanos(site.nowMs() - entry.timeMs()));
    }

    private static List<DeliveredOffsets> findObsoleteDeliveries(
            Observation site, Function<String, List<String>> getTargets) {
        if (site.storedDeliveries().isEmpty()) {
            return List.of();
        }
        Map<Uuid, String> namesById = new HashMap<>();
        site.topics().values().forEach(topic -> namesById.put(topic.topicId(), topic.name()));
        return site.storedDeliveries().stream()
                .filter(entry -> !entry.coversAllTopics())
                .filter(entry -> {
                    String name = namesById.get(entry.topicId());
                    return name == null
                            || site.connectedSites().contains(entry.target())
                            || !getTargets.apply(name).contains(entry.target());
                })
                .toList();
    }

    /** Forgets the deliveries, which continue unobserved while another worker is the leader. */
    void clear() {
        states = Map.of();
    }

    private static final class PartitionState {
        private final Map<String, Sample> deliveredByTarget = new HashMap<>();
        private final WriteRate rate;
        private final Sample first;
        private Sample delayed;
        private Sample nextDelayed;
        private long bytesPerOffset = -1;

        PartitionState(Sample first) {
            this.first = first;
            delayed = first;
            nextDelayed = first;
            rate = new WriteRate(first);
        }

        void addSample(Sample end, long measuredBytesPerOffset) {
            rate.addSample(end);
            if (measuredBytesPerOffset > 0 || bytesPerOffset < 0) {
                bytesPerOffset = measuredBytesPerOffset;
            }
            if (end.timeNanos() - nextDelayed.timeNanos() >= DELIVERY_DELAY.toNanos()) {
                delayed = nextDelayed;
                nextDelayed = end;
            }
        }

        void confirmDelivery(String target) {
            deliveredByTarget.put(target, delayed);
        }

        /** Without a {@code delivered} sample, the target may lack every record that was retained at the first one. */
        OptionalLong estimateMarginMs(@Nullable Sample delivered, long retentionBytes) {
            Sample end = rate.getNewestSample();
            Sample start = Objects.requireNonNullElse(delivered, first);
            if (bytesPerOffset < 0 || end.timeNanos() - start.timeNanos() < WriteRate.MIN_INTERVAL.toNanos()) {
                return OptionalLong.empty();
            }
            double bytesPerMs = Math.max(rate.getOffsetsPerMs(), end.getRateSince(start)) * bytesPerOffset;
            double unsentBytes = (double) (end.endOffset() - start.endOffset()) * bytesPerOffset;
            if (delivered == null) {
                unsentBytes += Math.min((double) retentionBytes, (double) first.endOffset() * bytesPerOffset);
            }
            if (bytesPerMs > 0) {
                return OptionalLong.of((long) ((retentionBytes - unsentBytes) / bytesPerMs));
            }
            return OptionalLong.of(unsentBytes > 0 && unsentBytes >= retentionBytes ? 0 : Long.MAX_VALUE);
        }
    }
}
