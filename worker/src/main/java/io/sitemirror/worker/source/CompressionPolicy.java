package io.sitemirror.worker.source;

import io.sitemirror.worker.feed.Compression;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;

/**
 * Selects the compression of each payload of one connection.
 *
 * <p>A large payload is sent as columns if samples have shown them to be smaller, and the link has a budget or is the limit.
 * It is the limit while the sender waits for it longer than for records, and at least a fifth as long as it encodes.
 *
 * <p>A higher zstd level must save a larger part of the bytes than the part of the time in which the link is idle. A cheaper
 * level could gain at most that time, so the level never makes a sender slower that lacks CPU time.
 *
 * <p>The topics of a payload that did not shrink may send a multiple of its size uncompressed before they are compressed again.
 * That only saves CPU time, and a topic can mix both kinds of records, so they get the lowest level while they fill a budget.
 */
final class CompressionPolicy {
    /** The link becomes the limit with this much spare time, and stays it until none is left. */
    private static final long MAX_SPARE_NANOS = Duration.ofMillis(300).toNanos();

    private static final int IDLE_TIME_WEIGHT = 5;
    private static final int BLOCKED_TIME_WEIGHT = 5;
    private static final double MIN_LEVEL_GAIN = 0.02;

    /** Higher levels rarely gain more than this, so a link with more idle time does not count as full. */
    private static final double MAX_LEVEL_GAIN = 0.2;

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
        private long sampleIntervalBytes;
        private long unsampledBytes;

        Selector(Compression strongest) {
            candidates = EnumSet.range(Compression.FAST, strongest);
        }

        /** A higher level replaces a lower one only if its samples are smaller by the fraction {@code minGain}. */
        Plan planPayload(long size, double minGain, Object2LongMap<String> sizesByTopic) {
            Compression compression = Compression.FAST_COLUMNS;
            double smallestSize = Double.POSITIVE_INFINITY;
            for (Map.Entry<Compression, Double> sample : sampleSizes.entrySet()) {
                // Columns need no minimum gain, which one sample of an incompressible topic would hide for long.
                if (sample.getValue()
                        < (sample.getKey().compareTo(Compression.FAST_COLUMNS) <= 0 ? 1 : 1 - minGain) * smallestSize) {
                    compression = sample.getKey();
                    smallestSize = sample.getValue();
                }
            }
            unsampledBytes += size;
            return new Plan(
                    compression, unsampledBytes >= sampleIntervalBytes ? startSample() : Set.of(), sizesByTopic);
        }

        void addSample(Map<Compression, Integer> sizes) {
            if (!sizes.keySet().containsAll(candidates)) {
                return;
            }
            for (Compression candidate : candidates) {
                sampleSizes.merge(
                        candidate,
                        (double) sizes.getOrDefault(candidate, 0),
                        (previous, current) -> PREVIOUS_SAMPLES_WEIGHT * previous + current);
            }
        }

        private Set<Compression> startSample() {
            unsampledBytes = 0;
            sampleIntervalBytes =
                    Math.min(Math.max(MIN_SAMPLE_INTERVAL_BYTES, 2 * sampleIntervalBytes), MAX_SAMPLE_INTERVAL_BYTES);
            return candidates;
        }
    }

    private final Selector columnSelector = new Selector(Compression.FAST_COLUMNS);
    private final Selector levelSelector = new Selector(Compression.STRONG_COLUMNS);
    private final Object2LongOpenHashMap<String> rawAllowancesByTopic = new Object2LongOpenHashMap<>();
    private final BooleanSupplier hasBudget;
    private final DoubleSupplier linkIdleFraction;
    private long spareNanos;
    private boolean linkLimited;

    CompressionPolicy(BooleanSupplier hasBudget, DoubleSupplier linkIdleFraction) {
        this.hasBudget = hasBudget;
        this.linkIdleFraction = linkIdleFraction;
    }

    /** Records that the sender had output that the link did not accept. */
    void addBlockedTime(long nanos) {
        addSpareTime(BLOCKED_TIME_WEIGHT * nanos);
    }

    /** Records that the sender had no records, so the link is not what limits it. */
    void addIdleTime(long nanos) {
        addEncodingTime(IDLE_TIME_WEIGHT * nanos);
    }

    void addEncodingTime(long nanos) {
        addSpareTime(-nanos);
    }

    Plan planPayload(Object2LongMap<String> sizesByTopic) {
        long payloadSize = sizesByTopic.values().longStream().sum();
        long incompressibleSize = sumIncompressibleSizes(sizesByTopic);
        double minGain = Math.max(MIN_LEVEL_GAIN, linkIdleFraction.getAsDouble());
        boolean linkFull = minGain < MAX_LEVEL_GAIN;
        if (incompressibleSize > (linkLimited ? LINK_LIMITED_RAW_PAYLOAD_FRACTION : RAW_PAYLOAD_FRACTION) * payloadSize
                && !(linkFull && hasBudget.getAsBoolean())) {
            sizesByTopic.forEach((topic, size) -> rawAllowancesByTopic.addTo(topic, -size));
            return new Plan(Compression.NONE, Set.of(), sizesByTopic);
        }
        if (payloadSize < MIN_COLUMNS_SIZE
                || !(linkLimited || hasBudget.getAsBoolean())
                || incompressibleSize > RAW_PAYLOAD_FRACTION * payloadSize) {
            return new Plan(Compression.FAST, Set.of(), sizesByTopic);
        }
        return (linkFull ? levelSelector : columnSelector).planPayload(payloadSize, minGain, sizesByTopic);
    }

    /** Records that {@code size} bytes of the payload of {@code plan} became {@code encodedSize} bytes. */
    void addResult(Plan plan, int size, int encodedSize) {
        if (rawAllowancesByTopic.size() > MAX_TOPICS) {
            rawAllowancesByTopic.clear();
        }
        if (plan.compression() == Compression.NONE || size < MIN_SAMPLE_SIZE) {
            return;
        }
        if (encodedSize < RAW_PAYLOAD_FRACTION * Math.min(size, sumIncompressibleSizes(plan.sizesByTopic()))) {
            plan.sizesByTopic().keySet().forEach(rawAllowancesByTopic::removeLong);
        } else if (encodedSize > INCOMPRESSIBLE_SIZE_RATIO * size) {
            plan.sizesByTopic()
                    .forEach((topic, topicSize) -> rawAllowancesByTopic.put(
                            topic,
                            Math.max(rawAllowancesByTopic.getLong(topic), RAW_BYTES_PER_SAMPLED_BYTE * topicSize)));
        }
    }

    /** Records the size of one payload with several compressions. */
    void addSample(Map<Compression, Integer> sizes) {
        columnSelector.addSample(sizes);
        levelSelector.addSample(sizes);
    }

    private long sumIncompressibleSizes(Object2LongMap<String> sizesByTopic) {
        long totalSize = 0;
        for (Object2LongMap.Entry<String> entry : sizesByTopic.object2LongEntrySet()) {
            long size = entry.getLongValue();
            totalSize += rawAllowancesByTopic.getLong(entry.getKey()) >= size ? size : 0;
        }
        return totalSize;
    }

    private void addSpareTime(long nanos) {
        spareNanos = Math.max(0, Math.min(spareNanos + nanos, MAX_SPARE_NANOS));
        linkLimited = spareNanos == MAX_SPARE_NANOS || (linkLimited && spareNanos > 0);
    }
}
