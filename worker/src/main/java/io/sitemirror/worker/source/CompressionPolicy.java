package io.sitemirror.worker.source;

import io.sitemirror.worker.feed.Compression;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the compression of each payload of one connection; journal/frame-format.md has the measurements.
 *
 * <p>While the sender waits for the link at least a third of the time, it uses the compression that samples have shown to
 * be the smallest. The sender thus never becomes the limit. The topics of a payload that did not shrink may send a
 * multiple of its size uncompressed before they are compressed again.
 */
final class CompressionPolicy {
    /** Other compressions than {@code FAST} start with this much spare time and end with none. */
    private static final long MAX_SPARE_NANOS = Duration.ofMillis(300).toNanos();

    private static final int BLOCKED_TIME_WEIGHT = 2;

    /** A compression replaces one that takes less CPU only if its samples are smaller by this fraction. */
    private static final double MIN_GAIN = 0.06;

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

    private static final class TopicState {
        private long rawAllowanceBytes;
        private long payloadBytes;
    }

    private final Map<String, TopicState> topics = new HashMap<>();
    private final List<TopicState> payloadTopics = new ArrayList<>();
    private long payloadBytes;
    private long encodedBytes;
    private Compression payloadCompression = Compression.FAST;
    private boolean linkLimited;
    private long spareNanos;
    private final Map<Compression, Double> sampleSizes = new EnumMap<>(Compression.class);
    private Compression smallestCompression = Compression.FAST;
    private long sampleIntervalBytes;
    private long unsampledBytes;

    /** Records that the sender had output that the link did not accept. */
    void addBlockedTime(long nanos) {
        spareNanos = Math.min(spareNanos + BLOCKED_TIME_WEIGHT * nanos, MAX_SPARE_NANOS);
        linkLimited |= spareNanos == MAX_SPARE_NANOS;
    }

    /** Records time in which the sender encoded, or had nothing to send. */
    void addUnblockedTime(long nanos) {
        spareNanos = Math.max(spareNanos - nanos, 0);
        linkLimited &= spareNanos > 0;
    }

    /** Evaluates the previous payload, whose frames have all been encoded. */
    void beginPayload() {
        unsampledBytes += payloadBytes;
        for (TopicState topic : payloadTopics) {
            if (payloadCompression == Compression.NONE) {
                topic.rawAllowanceBytes -= topic.payloadBytes;
            } else if (payloadBytes >= MIN_SAMPLE_SIZE && encodedBytes > INCOMPRESSIBLE_SIZE_RATIO * payloadBytes) {
                topic.rawAllowanceBytes =
                        Math.max(topic.rawAllowanceBytes, RAW_BYTES_PER_SAMPLED_BYTE * topic.payloadBytes);
            }
            topic.payloadBytes = 0;
        }
        payloadTopics.clear();
        payloadBytes = 0;
        encodedBytes = 0;
        if (topics.size() > MAX_TOPICS) {
            topics.clear();
        }
    }

    void addBlock(String topicName, int size) {
        TopicState topic = topics.computeIfAbsent(topicName, key -> new TopicState());
        if (topic.payloadBytes == 0) {
            payloadTopics.add(topic);
        }
        topic.payloadBytes += size;
        payloadBytes += size;
    }

    /** Selects the compression for the blocks added since {@link #beginPayload}. */
    void endPayload() {
        long incompressibleBytes = 0;
        for (TopicState topic : payloadTopics) {
            incompressibleBytes += topic.rawAllowanceBytes >= topic.payloadBytes ? topic.payloadBytes : 0;
        }
        double rawFraction = linkLimited ? LINK_LIMITED_RAW_PAYLOAD_FRACTION : RAW_PAYLOAD_FRACTION;
        if (incompressibleBytes > rawFraction * payloadBytes) {
            payloadCompression = Compression.NONE;
        } else if (incompressibleBytes > RAW_PAYLOAD_FRACTION * payloadBytes) {
            payloadCompression = Compression.FAST;
        } else {
            payloadCompression = linkLimited ? smallestCompression : Compression.FAST;
        }
    }

    Compression getPayloadCompression() {
        return payloadCompression;
    }

    void addEncodedBytes(int size) {
        encodedBytes += size;
    }

    /** Returns whether the current payload is to be measured for {@link #addSample}. */
    boolean isSampleDue() {
        return linkLimited
                && payloadCompression != Compression.NONE
                && payloadBytes >= MIN_COMPARABLE_SIZE
                && encodedBytes == 0
                && unsampledBytes >= sampleIntervalBytes;
    }

    /** Selects the compression for a limited link, given the size of one frame with each compression. */
    void addSample(Map<Compression, Integer> frameSizes) {
        unsampledBytes = 0;
        sampleIntervalBytes =
                Math.min(Math.max(MIN_SAMPLE_INTERVAL_BYTES, 2 * sampleIntervalBytes), MAX_SAMPLE_INTERVAL_BYTES);
        frameSizes.forEach((compression, size) -> sampleSizes.merge(
                compression, (double) size, (previous, current) -> PREVIOUS_SAMPLES_WEIGHT * previous + current));
        sampleSizes.remove(Compression.NONE);
        double smallestSize = Double.POSITIVE_INFINITY;
        for (Map.Entry<Compression, Double> entry : sampleSizes.entrySet()) {
            if (entry.getValue() < (1 - MIN_GAIN) * smallestSize) {
                smallestCompression = entry.getKey();
                smallestSize = entry.getValue();
            }
        }
    }
}
