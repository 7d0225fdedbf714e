package io.sitemirror.worker.source;

import io.sitemirror.worker.feed.FrameEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the zstd level of each payload of one connection; journal/frame-format.md has the measurements.
 *
 * <p>While the sender mostly waits for the link, the level rises and everything is compressed. Otherwise CPU is the
 * limit: the level falls, and the topics of a payload that did not shrink may send a multiple of its size uncompressed
 * before they are sampled again.
 */
final class CompressionPolicy {
    private static final List<Integer> LEVELS = List.of(1, 3, 6, 9);
    private static final Duration ADJUSTMENT_INTERVAL = Duration.ofMillis(500);
    private static final double RAISE_ABOVE_BLOCKED_FRACTION = 0.6;
    private static final double LOWER_BELOW_BLOCKED_FRACTION = 0.15;
    private static final double INCOMPRESSIBLE_SIZE_RATIO = 0.9;
    private static final double RAW_PAYLOAD_FRACTION = 0.9;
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
    private boolean payloadRaw;
    private int levelIndex;
    private boolean linkLimited;
    private boolean linkBlocked;
    private long lastChangeNanos;
    private long intervalStartNanos;
    private long blockedNanos;

    CompressionPolicy(long nowNanos) {
        intervalStartNanos = nowNanos;
    }

    /** Records whether the sender has output that the link does not accept, from {@code nowNanos} on. */
    void setLinkBlocked(boolean blocked, long nowNanos) {
        blockedNanos += linkBlocked ? nowNanos - lastChangeNanos : 0;
        linkBlocked = blocked;
        lastChangeNanos = nowNanos;
        if (nowNanos - intervalStartNanos >= ADJUSTMENT_INTERVAL.toNanos()) {
            adjustLevel((double) blockedNanos / (nowNanos - intervalStartNanos));
            intervalStartNanos = nowNanos;
            blockedNanos = 0;
        }
    }

    /** Evaluates the previous payload, whose frames have all been encoded. */
    void beginPayload() {
        for (TopicState topic : payloadTopics) {
            if (payloadRaw) {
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

    /** Returns the level for the blocks added since {@link #beginPayload}. */
    int selectLevel() {
        long incompressibleBytes = 0;
        for (TopicState topic : payloadTopics) {
            incompressibleBytes += topic.rawAllowanceBytes >= topic.payloadBytes ? topic.payloadBytes : 0;
        }
        payloadRaw = !linkLimited && incompressibleBytes > RAW_PAYLOAD_FRACTION * payloadBytes;
        return payloadRaw ? FrameEncoder.RAW_LEVEL : LEVELS.get(levelIndex);
    }

    void addEncodedBytes(int size) {
        encodedBytes += size;
    }

    private void adjustLevel(double blockedFraction) {
        linkLimited = blockedFraction >= LOWER_BELOW_BLOCKED_FRACTION;
        if (blockedFraction > RAISE_ABOVE_BLOCKED_FRACTION) {
            levelIndex = Math.min(levelIndex + 1, LEVELS.size() - 1);
        } else if (!linkLimited) {
            levelIndex = Math.max(levelIndex - 1, 0);
        }
    }
}
