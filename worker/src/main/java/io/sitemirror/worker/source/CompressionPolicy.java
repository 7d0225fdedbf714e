package io.sitemirror.worker.source;

import io.sitemirror.worker.feed.FrameEncoder.Compression;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the compression of each payload of one connection; journal/frame-format.md has the measurements.
 *
 * <p>Time in which the sender waits for the link is spare, and the same amount may be spent on strong compression. The
 * sender thus never becomes the limit. The topics of a payload that did not shrink may send a multiple of its size
 * uncompressed before they are sampled again.
 */
final class CompressionPolicy {
    /** Strong compression starts with this much spare time and ends with none, because each change resets zstd. */
    private static final long MAX_SPARE_NANOS = Duration.ofMillis(100).toNanos();

    /** Strong compression takes five times the CPU, and is suspended after a sample that it shrank by less than this. */
    private static final double MIN_STRONG_GAIN = 0.06;

    private static final long STRONG_SAMPLE_BYTES = 4 << 20;
    private static final long STRONG_SUSPENSION_BYTES = 32 * STRONG_SAMPLE_BYTES;

    /** Smaller payloads compress worse at any level, so they are not compared. */
    private static final int MIN_COMPARABLE_SIZE = 64 << 10;

    private static final int SMOOTHING_SAMPLE_COUNT = 16;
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
    private double fastSizeRatio = Double.NaN;
    private long strongPayloadBytes;
    private long strongEncodedBytes;
    private long strongSuspendedBytes;

    /** Records that the sender had output that the link did not accept. */
    void addBlockedTime(long nanos) {
        spareNanos = Math.min(spareNanos + nanos, MAX_SPARE_NANOS);
        linkLimited |= spareNanos == MAX_SPARE_NANOS;
    }

    void addEncodingTime(long nanos) {
        spareNanos = Math.max(spareNanos - nanos, 0);
        linkLimited &= spareNanos > 0;
    }

    /** Evaluates the previous payload, whose frames have all been encoded. */
    void beginPayload() {
        compareLevels();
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
            payloadCompression = linkLimited && strongSuspendedBytes == 0 ? Compression.STRONG : Compression.FAST;
        }
    }

    Compression getPayloadCompression() {
        return payloadCompression;
    }

    void addEncodedBytes(int size) {
        encodedBytes += size;
    }

    private void compareLevels() {
        strongSuspendedBytes = Math.max(0, strongSuspendedBytes - payloadBytes);
        if (payloadBytes < MIN_COMPARABLE_SIZE) {
            return;
        }
        if (payloadCompression == Compression.FAST) {
            double ratio = (double) encodedBytes / payloadBytes;
            fastSizeRatio = Double.isNaN(fastSizeRatio)
                    ? ratio
                    : fastSizeRatio + (ratio - fastSizeRatio) / SMOOTHING_SAMPLE_COUNT;
        } else if (payloadCompression == Compression.STRONG) {
            strongPayloadBytes += payloadBytes;
            strongEncodedBytes += encodedBytes;
        }
        if (strongPayloadBytes >= STRONG_SAMPLE_BYTES) {
            if (Double.isNaN(fastSizeRatio)) {
                strongSuspendedBytes = STRONG_SAMPLE_BYTES;
            } else if (strongEncodedBytes > (1 - MIN_STRONG_GAIN) * fastSizeRatio * strongPayloadBytes) {
                strongSuspendedBytes = STRONG_SUSPENSION_BYTES;
            }
            strongPayloadBytes = 0;
            strongEncodedBytes = 0;
        }
    }
}
