package io.sitemirror.worker.source;

import io.sitemirror.worker.feed.Compression;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Selects the compression of each payload of one connection.
 *
 * <p>On a link with a budget, a large payload is sent as columns if samples have shown them to be smaller. Any link is the
 * limit while the sender waits for it longer than for records, and at least a fifth as long as it encodes. The samples
 * then select the zstd level too, and smaller gains count while the sender waits four times as long as it encodes. The
 * topics of a payload that did not shrink may send a multiple of its size uncompressed before they are compressed again.
 */
final class CompressionPolicy {
    /** Higher levels start with this much spare time and end with none. */
    private static final long MAX_SPARE_NANOS = Duration.ofMillis(300).toNanos();

    private static final int IDLE_TIME_WEIGHT = 5;

    /** A sample of all levels takes as long as up to six payloads. Its interval doubles up to the maximum. */
    private static final long MIN_SAMPLE_INTERVAL_BYTES = 4 << 20;

    private static final long MAX_SAMPLE_INTERVAL_BYTES = 128 << 20;
    private static final double PREVIOUS_SAMPLES_WEIGHT = 0.5;

    /** A smaller payload gains more from the history of the connection's zstd stream than from columns. */
    private static final int MIN_COLUMNS_SIZE = 128 << 10;

    private static final double INCOMPRESSIBLE_SIZE_RATIO = 0.98;
    private static final double RAW_PAYLOAD_FRACTION = 0.9;
    private static final double LINK_LIMITED_RAW_PAYLOAD_FRACTION = 0.99;
    private static final int RAW_BYTES_PER_SAMPLED_BYTE = 32;
    private static final int MIN_SAMPLE_SIZE = 16 << 10;
    private static final int MAX_TOPICS = 65_536;

    /**
     * How one payload is encoded.
     *
     * @param sampledCompressions those with which it is to be measured for {@link #addSample}
     */
    record Plan(Compression compression, Set<Compression> sampledCompressions, Object2LongMap<String> sizesByTopic) {}

    /** Selects among some compressions by their recent samples. */
    private static final class Selector {
        private final Map<Compression, Double> sampleSizes = new EnumMap<>(Compression.class);
        private final Set<Compression> candidates;

        /** A higher level replaces a lower one only if its samples are smaller by this fraction. */
        private final double minGain;

        private Compression compression = Compression.FAST_COLUMNS;
        private long sampleIntervalBytes;
        private long unsampledBytes;

        Selector(Compression strongest, double minGain) {
            candidates = EnumSet.range(Compression.FAST, strongest);
            this.minGain = minGain;
        }

        Plan planPayload(long size, Object2LongMap<String> sizesByTopic) {
            unsampledBytes += size;
            return new Plan(
                    compression, unsampledBytes >= sampleIntervalBytes ? startSample() : Set.of(), sizesByTopic);
        }

        void addSample(Map<Compression, Integer> sizes) {
            if (!sizes.keySet().containsAll(candidates)) {
                return;
            }
            double smallestSize = Double.POSITIVE_INFINITY;
            for (Compression candidate : candidates) {
                double size = sampleSizes.merge(
                        candidate,
                        (double) sizes.getOrDefault(candidate, 0),
                        (previous, current) -> PREVIOUS_SAMPLES_WEIGHT * previous + current);
                // Columns need no minimum gain, which one sample of an incompressible topic would hide for long.
                if (size < (candidate == Compression.FAST_COLUMNS ? 1 : 1 - minGain) * smallestSize) {
                    compression = candidate;
                    smallestSize = size;
                }
            }
        }

        private Set<Compression> startSample() {
            unsampledBytes = 0;
            sampleIntervalBytes =
                    Math.min(Math.max(MIN_SAMPLE_INTERVAL_BYTES, 2 * sampleIntervalBytes), MAX_SAMPLE_INTERVAL_BYTES);
            return candidates;
        }
    }

    /** A condition under which CPU time is spent on a smaller size. */
    private static final class Tier {
        private final int blockedTimeWeight;
        private final int encodingTimeWeight;
        private final Selector selector;
        private long spareNanos;
        private boolean active;

        Tier(int blockedTimeWeight, int encodingTimeWeight, double minGain) {
            this.blockedTimeWeight = blockedTimeWeight;
            this.encodingTimeWeight = encodingTimeWeight;
            selector = new Selector(Compression.STRONG_COLUMNS, minGain);
        }

        void addSpareTime(long nanos) {
            spareNanos = Math.max(0, Math.min(spareNanos + nanos, MAX_SPARE_NANOS));
            active = spareNanos == MAX_SPARE_NANOS || (active && spareNanos > 0);
        }
    }

    private final Selector budgetedLink = new Selector(Compression.FAST_COLUMNS, /* minGain= */ 0);
    private final Tier limitedLink =
            new Tier(/* blockedTimeWeight= */ 5, /* encodingTimeWeight= */ 1, /* minGain= */ 0.04);
    private final Tier idleEncoder =
            new Tier(/* blockedTimeWeight= */ 1, /* encodingTimeWeight= */ 4, /* minGain= */ 0.02);
    private final List<Tier> tiers = List.of(limitedLink, idleEncoder);
    private final Object2LongOpenHashMap<String> rawAllowancesByTopic = new Object2LongOpenHashMap<>();

    private final BooleanSupplier hasBudget;

    CompressionPolicy(BooleanSupplier hasBudget) {
        this.hasBudget = hasBudget;
    }

    /** Records that the sender had output that the link did not accept. */
    void addBlockedTime(long nanos) {
        tiers.forEach(tier -> tier.addSpareTime(tier.blockedTimeWeight * nanos));
    }

    /** Records that the sender had no records, so the link is not what limits it. */
    void addIdleTime(long nanos) {
        addEncodingTime(IDLE_TIME_WEIGHT * nanos);
    }

    void addEncodingTime(long nanos) {
        tiers.forEach(tier -> tier.addSpareTime(-tier.encodingTimeWeight * nanos));
    }

    boolean isEncoderIdle() {
        return idleEncoder.active;
    }

    Plan planPayload(Object2LongMap<String> sizesByTopic) {
        long payloadSize = 0;
        long incompressibleSize = 0;
        for (Object2LongMap.Entry<String> entry : sizesByTopic.object2LongEntrySet()) {
            long size = entry.getLongValue();
            payloadSize += size;
            incompressibleSize += rawAllowancesByTopic.getLong(entry.getKey()) >= size ? size : 0;
        }
        if (incompressibleSize
                > (limitedLink.active ? LINK_LIMITED_RAW_PAYLOAD_FRACTION : RAW_PAYLOAD_FRACTION) * payloadSize) {
            sizesByTopic.forEach((topic, size) -> rawAllowancesByTopic.addTo(topic, -size));
            return new Plan(Compression.NONE, Set.of(), sizesByTopic);
        }
        if (payloadSize < MIN_COLUMNS_SIZE
                || !(limitedLink.active || hasBudget.getAsBoolean())
                || incompressibleSize > RAW_PAYLOAD_FRACTION * payloadSize) {
            return new Plan(Compression.FAST, Set.of(), sizesByTopic);
        }
        Selector selector =
                !limitedLink.active ? budgetedLink : (idleEncoder.active ? idleEncoder : limitedLink).selector;
        return selector.planPayload(payloadSize, sizesByTopic);
    }

    /** Records that {@code size} bytes of the payload of {@code plan} became {@code encodedSize} bytes. */
    void addResult(Plan plan, int size, int encodedSize) {
        if (rawAllowancesByTopic.size() > MAX_TOPICS) {
            rawAllowancesByTopic.clear();
        }
        if (plan.compression() != Compression.NONE
                && size >= MIN_SAMPLE_SIZE
                && encodedSize > INCOMPRESSIBLE_SIZE_RATIO * size) {
            plan.sizesByTopic()
                    .forEach((topic, topicSize) -> rawAllowancesByTopic.put(
                            topic,
                            Math.max(rawAllowancesByTopic.getLong(topic), RAW_BYTES_PER_SAMPLED_BYTE * topicSize)));
        }
    }

    /** Records the size of one payload with several compressions. */
    void addSample(Map<Compression, Integer> sizes) {
        budgetedLink.addSample(sizes);
        tiers.forEach(tier -> tier.selector.addSample(sizes));
    }
}
