package io.sitemirror.worker.source;

import io.sitemirror.worker.feed.Compression;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the compression of each payload of one connection; journal/frame-format.md has the measurements.
 *
 * <p>The link is the limit while the sender waits for it longer than for records, and at least a fifth as long as it
 * encodes. It then uses the compression that samples have shown to be the smallest, and accepts
 * smaller gains while it waits four times as long as it encodes. The topics of a payload that did not
 * shrink may send a multiple of its size uncompressed before they are compressed again.
 */
final class CompressionPolicy {
    /** Other compressions than {@code FAST} start with this much spare time and end with none. */
    private static final long MAX_SPARE_NANOS = Duration.ofMillis(300).toNanos();

    private static final int IDLE_TIME_WEIGHT = 5;

    /** A sample takes as long as 1.5 MiB of {@code FAST} compression. Its interval doubles up to the maximum. */
    private static final long MIN_SAMPLE_INTERVAL_BYTES = 1 << 20;

    private static final long MAX_SAMPLE_INTERVAL_BYTES = 32 << 20;
    private static final double PREVIOUS_SAMPLES_WEIGHT = 0.75;

    /** Smaller payloads understate the gain that a stream's history brings, so they are not sampled. */
    private static final int MIN_COMPARABLE_SIZE = 64 << 10;

    private static final double INCOMPRESSIBLE_SIZE_RATIO = 0.98;
    private static final double RAW_PAYLOAD_FRACTION = 0.9;
    private static final double LINK_LIMITED_RAW_PAYLOAD_FRACTION = 0.99;
    private static final int RAW_BYTES_PER_SAMPLED_BYTE = 32;
    private static final int MIN_SAMPLE_SIZE = 16 << 10;
    private static final int MAX_TOPICS = 65_536;

    /**
     * How one payload is encoded.
     *
     * @param sampleDue whether its first frame is to be measured for {@link #addSample}
     */
    record Plan(Compression compression, boolean sampleDue, Object2LongMap<String> sizesByTopic) {}

    /** A condition under which CPU time is spent on a smaller size, and the compression that it selects. */
    private static final class Tier {
        private final int blockedTimeWeight;
        private final int encodingTimeWeight;

        /** A compression replaces one that takes less CPU only if its samples are smaller by this fraction. */
        private final double minGain;

        private Compression compression = Compression.FAST;
        private long spareNanos;
        private boolean active;

        Tier(int blockedTimeWeight, int encodingTimeWeight, double minGain) {
            this.blockedTimeWeight = blockedTimeWeight;
            this.encodingTimeWeight = encodingTimeWeight;
            this.minGain = minGain;
        }

        void addSpareTime(long nanos) {
            spareNanos = Math.max(0, Math.min(spareNanos + nanos, MAX_SPARE_NANOS));
            active = spareNanos == MAX_SPARE_NANOS || (active && spareNanos > 0);
        }

        void selectCompression(Map<Compression, Double> sampleSizes) {
            double smallestSize = Double.POSITIVE_INFINITY;
            for (Map.Entry<Compression, Double> entry : sampleSizes.entrySet()) {
                if (entry.getValue() < (1 - minGain) * smallestSize) {
                    compression = entry.getKey();
                    smallestSize = entry.getValue();
                }
            }
        }
    }

    private final Tier limitedLink =
            new Tier(/* blockedTimeWeight= */ 5, /* encodingTimeWeight= */ 1, /* minGain= */ 0.06);
    private final Tier idleEncoder =
            new Tier(/* blockedTimeWeight= */ 1, /* encodingTimeWeight= */ 4, /* minGain= */ 0.02);
    private final List<Tier> tiers = List.of(limitedLink, idleEncoder);
    private final Object2LongOpenHashMap<String> rawAllowancesByTopic = new Object2LongOpenHashMap<>();
    private final Map<Compression, Double> sampleSizes = new EnumMap<>(Compression.class);
    private long sampleIntervalBytes;
    private long unsampledBytes;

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
            return new Plan(Compression.NONE, false, sizesByTopic);
        }
        if (!limitedLink.active || incompressibleSize > RAW_PAYLOAD_FRACTION * payloadSize) {
            return new Plan(Compression.FAST, false, sizesByTopic);
        }
        unsampledBytes += payloadSize;
        boolean sampleDue = payloadSize >= MIN_COMPARABLE_SIZE && unsampledBytes >= sampleIntervalBytes;
        if (sampleDue) {
            unsampledBytes = 0;
            sampleIntervalBytes =
                    Math.min(Math.max(MIN_SAMPLE_INTERVAL_BYTES, 2 * sampleIntervalBytes), MAX_SAMPLE_INTERVAL_BYTES);
        }
        return new Plan((idleEncoder.active ? idleEncoder : limitedLink).compression, sampleDue, sizesByTopic);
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

    /** Selects the compression for a limited link, given the size of one frame with each compression. */
    void addSample(Map<Compression, Integer> frameSizes) {
        frameSizes.forEach((compression, size) -> sampleSizes.merge(
                compression, (double) size, (previous, current) -> PREVIOUS_SAMPLES_WEIGHT * previous + current));
        sampleSizes.remove(Compression.NONE);
        tiers.forEach(tier -> tier.selectCompression(sampleSizes));
    }
}
