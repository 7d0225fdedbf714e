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
            payloadCompression = linkLimited ? Compression.STRONG : Compression.FAST;
        }
    }

    Compression getPayloadCompression() {
        return payloadCompression;
    }

    void addEncodedBytes(int size) {
        encodedBytes += size;
    }
}
