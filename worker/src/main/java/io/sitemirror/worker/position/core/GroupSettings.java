package io.sitemirror.worker.position.core;

import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a group at one site. Groups with equal settings can share an instance.
 *
 * @param included whether the group's positions are mirrored; false for a share group
 * @param owner the site that takes no other site's position and wins every conflict, or null
 * @param oneWayTargets the sites that copy topics of this site and send it none. It is protected from them like an owner
 * @param activityTimeoutMs how long after its last commit a consumer without a membership counts as running
 * @param offsetRetentionMs the brokers' {@code offsets.retention.minutes}
 * @param startsAtLatest whether {@code groups.latest} lists the group
 * @param copiesAnyMetadata whether the operator has confirmed that the group's commit metadata holds no offsets
 */
public record GroupSettings(
        String site,
        boolean included,
        @Nullable String owner,
        Set<String> oneWayTargets,
        long maxOverlapMs,
        long activityTimeoutMs,
        long offsetRetentionMs,
        boolean startsAtLatest,
        boolean copiesAnyMetadata) {
    /** Exceeds the default auto-commit interval of 5 s, and leaves time to translate within 10 s after a move. */
    public static final long DEFAULT_ACTIVITY_TIMEOUT_MS = 7_000;

    public static final long DEFAULT_OFFSET_RETENTION_MS = Duration.ofDays(7).toMillis();

    private static final long MAX_REFRESH_INTERVAL_MS = Duration.ofHours(1).toMillis();
    private static final int MIN_REFRESHES_PER_RETENTION = 3;

    /** Returns whether this site takes some sites' positions only after a {@link GroupEvent.MoveCommand}. */
    boolean protectsOffsets() {
        return site.equals(owner) || !oneWayTargets.isEmpty();
    }

    /** Returns the interval of {@link GroupEvent.TimerExpired}, which keeps translations from expiring. */
    public long getRefreshIntervalMs() {
        return Math.min(MAX_REFRESH_INTERVAL_MS, offsetRetentionMs / MIN_REFRESHES_PER_RETENTION);
    }
}
