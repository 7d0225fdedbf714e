package io.sitemirror.worker.position.state;

import java.util.Set;

/**
 * The commits of a group's members since it was last empty. KafkaJS resets offsets by joining the group with one plain topic,
 * and that subscription says nothing about the application's.
 */
final class MemberSession {
    private static final long MAX_RESET_DURATION_MS = 5_000;

    /** A reset commits before its first fetch. */
    private static final long MAX_RESET_START_DELAY_MS = 2_000;

    /** It leaves after one idle fetch cycle of 5 s. */
    private static final long MAX_RESET_LEAVE_DELAY_MS = 7_000;

    /** Covers the time between a first member's metadata request and the end of its rebalance. */
    private static final long MAX_JOIN_DURATION_MS = 10_000;

    /** The default {@code metadata.max.age.ms}, plus the time for which a crashed member stays in its group. */
    private static final long MAX_METADATA_AGE_MS = 360_000;

    /** The last subscription before this session. */
    final Set<String> formerTopics;

    private final long startMs;
    private final boolean kafkaJs;
    private long firstCommitMs = Long.MAX_VALUE;
    private long lastCommitMs;
    private boolean hasReset;

    /** {@code startMs} is the timestamp of the first subscription, or 0 if a former owner read that. */
    MemberSession(Set<String> formerTopics, long startMs, boolean kafkaJs) {
        this.startMs = startMs;
        this.kafkaJs = kafkaJs;
        this.formerTopics = formerTopics;
    }

    void recordCommit(boolean reset, long timestampMs) {
        hasReset |= reset;
        firstCommitMs = Math.min(firstCommitMs, timestampMs);
        lastCommitMs = timestampMs;
    }

    /** Returns whether the members, which subscribed to {@code topics} and left at {@code endMs}, have only reset offsets. */
    boolean isResetOnly(Set<String> topics, long endMs) {
        return (hasReset || hasResetTiming(endMs))
                && topics.size() == 1
                && lastCommitMs - firstCommitMs <= MAX_RESET_DURATION_MS;
    }

    /** See {@link GroupState#getDiscoveryTimeMs}. */
    long getDiscoveryTimeMs(long endMs) {
        return Math.max(startMs - MAX_JOIN_DURATION_MS, endMs - MAX_METADATA_AGE_MS);
    }

    /** Only the client and the timing distinguish a reset to a later offset from consumption. */
    private boolean hasResetTiming(long endMs) {
        return kafkaJs
                && firstCommitMs <= startMs + MAX_RESET_START_DELAY_MS
                && endMs - lastCommitMs <= MAX_RESET_LEAVE_DELAY_MS;
    }
}
