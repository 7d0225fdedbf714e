package io.sitemirror.worker.position.state;

import java.util.Set;

/**
 * The commits of a group's members since it was last empty. KafkaJS resets offsets by joining the group with one plain topic,
 * and that subscription says nothing about the application's.
 */
final class MemberSession {
    private static final long MAX_RESET_DURATION_MS = 5_000;

    /** The last subscription before this session. */
    final Set<String> formerTopics;

    private long firstCommitMs = Long.MAX_VALUE;
    private long lastCommitMs;
    private boolean hasReset;

    MemberSession(Set<String> formerTopics) {
        this.formerTopics = formerTopics;
    }

    void recordCommit(boolean reset, long timestampMs) {
        hasReset |= reset;
        firstCommitMs = Math.min(firstCommitMs, timestampMs);
        lastCommitMs = timestampMs;
    }

    /** Returns whether the members, which subscribed to {@code topics}, have only reset offsets. */
    boolean isResetOnly(Set<String> topics) {
        return hasReset && topics.size() == 1 && lastCommitMs - firstCommitMs <= MAX_RESET_DURATION_MS;
    }
}
