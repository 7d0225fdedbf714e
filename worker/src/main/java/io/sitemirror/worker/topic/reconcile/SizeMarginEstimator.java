package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.WriteRate;
import io.sitemirror.worker.topic.WriteRate.Sample;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Estimates when {@code retention.bytes} deletes local records that a disconnected site lacks, which that site cannot know.
 * See journal/bug-retention-alert-ignores-size-limit.md.
 */
final class SizeMarginEstimator {
    /** A site counts as having received only what is this old, because a broken connection takes time to close. */
    private static final Duration DELIVERY_DELAY = Duration.ofSeconds(15);

    private record Key(Uuid topicId, int partition) {}

    private Map<Key, PartitionState> states = Map.of();

    /**
     * Returns the smallest margin in milliseconds by disconnected site. It is negative once records can be lost.
     *
     * @param recordSizes by topic name and partition index, the stored bytes per offset, or 0 if unknown
     * @param getTargets returns the sites to which a topic flows
     */
    Map<String, Long> updateMargins(
            Map<String, OriginTopic> topics,
            Map<TopicPartition, Long> endOffsets,
            Map<String, List<Long>> recordSizes,
            Function<String, List<String>> getTargets,
            Set<String> connectedSites,
            long nowNanos) {
        Map<Key, PartitionState> nextStates = new HashMap<>();
        Map<String, List<String>> targetsByTopic = new HashMap<>();
        Map<String, Long> marginsMs = new HashMap<>();
        endOffsets.forEach((partition, endOffset) -> {
            OriginTopic topic = topics.get(partition.topic());
            if (topic == null || topic.getRetentionBytes() == Long.MAX_VALUE) {
                return;
            }
            Key key = new Key(topic.topicId(), partition.partition());
            Sample end = new Sample(endOffset, nowNanos);
            PartitionState state = Objects.requireNonNullElseGet(states.get(key), () -> new PartitionState(end));
            nextStates.put(key, state);
            List<Long> sizes = recordSizes.getOrDefault(topic.name(), List.of());
            state.addSample(end, key.partition() < sizes.size() ? sizes.get(key.partition()) : 0);
            for (String target : targetsByTopic.computeIfAbsent(topic.name(), getTargets)) {
                if (connectedSites.contains(target)) {
                    state.confirmDelivery(target);
                } else {
                    marginsMs.merge(target, state.getMarginMs(target, topic.getRetentionBytes()), Math::min);
                }
            }
        });
        states = nextStates;
        return Map.copyOf(marginsMs);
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
        private long bytesPerOffset;

        PartitionState(Sample first) {
            this.first = first;
            delayed = first;
            nextDelayed = first;
            rate = new WriteRate(first);
        }

        void addSample(Sample end, long measuredBytesPerOffset) {
            rate.addSample(end);
            if (measuredBytesPerOffset > 0) {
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

        long getMarginMs(String target, long retentionBytes) {
            Sample delivered = deliveredByTarget.getOrDefault(target, first);
            Sample end = rate.getNewestSample();
            double bytesPerMs = Math.max(rate.getOffsetsPerMs(), end.getRateSince(delivered)) * bytesPerOffset;
            double unsentBytes = (double) (end.endOffset() - delivered.endOffset()) * bytesPerOffset;
            return bytesPerMs > 0 ? (long) ((retentionBytes - unsentBytes) / bytesPerMs) : Long.MAX_VALUE;
        }
    }
}
