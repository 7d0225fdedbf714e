package io.sitemirror.worker.status;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Formats the values of reports for people. A null value is unknown. */
public final class Formats {
    private static final int MAX_NAME_COUNT = 3;

    private Formats() {}

    public static String formatState(Enum<?> state) {
        return state.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    public static String formatDuration(@Nullable Long milliseconds) {
        if (milliseconds == null) {
            return "unknown";
        }
        if (milliseconds < 1_000) {
            return milliseconds + " ms";
        }
        return milliseconds < 120_000
                ? String.format(Locale.ROOT, "%.1f s", milliseconds / 1e3)
                : milliseconds / 60_000 + " min";
    }

    public static String formatCount(@Nullable Long count) {
        return count == null ? "unknown" : formatCount(count.longValue());
    }

    public static String formatCount(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    /** Formats a lag or a checkpoint age, which can be {@link SiteStatus.Flow#UNKNOWN_LAG_MS}. */
    public static String formatAge(long ageMs) {
        return formatDuration(ageMs == SiteStatus.Flow.UNKNOWN_LAG_MS ? null : ageMs);
    }

    /** Formats a site's checkpoint age, which does not cover the commits that a rewind has lowered. */
    public static String formatCheckpointAge(long ageMs, Map<String, Integer> problemCounts) {
        int groupCount = problemCounts.getOrDefault(Readiness.REWOUND_GROUP_PROBLEM, 0);
        return groupCount == 0 || ageMs == SiteStatus.Flow.UNKNOWN_LAG_MS
                ? formatAge(ageMs)
                : formatAge(ageMs) + " (unknown for " + formatCount(groupCount)
                        + (groupCount == 1 ? " rewound group)" : " rewound groups)");
    }

    /**
     * Formats the time at which an age began.
     *
     * @param requestTime when the age was requested. A later time would make the result too late.
     * @param ageMs can be {@link SiteStatus.Flow#UNKNOWN_LAG_MS}
     */
    public static String formatTimeBefore(Instant requestTime, long ageMs) {
        return ageMs == SiteStatus.Flow.UNKNOWN_LAG_MS
                ? "unknown"
                : requestTime.minusMillis(ageMs).truncatedTo(ChronoUnit.SECONDS).toString();
    }

    /** Joins the first three of {@code names}, and counts the rest. */
    public static String formatNames(List<String> names) {
        return String.join(", ", names.subList(0, Math.min(MAX_NAME_COUNT, names.size())))
                + (names.size() > MAX_NAME_COUNT ? " and " + formatCount(names.size() - MAX_NAME_COUNT) + " more" : "");
    }
}
