package io.sitemirror.worker.topic;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a copy's configs depend on.
 *
 * @param currentConfigs the copy's effective configs; empty if it does not exist
 * @param previousOriginConfigs the configs of the same origin topic that the copy last followed; empty if the copy has
 *     no records, and null if it has not followed this topic before
 * @param keptLimits the stored result of {@link CopyRetention#getKeptLimits}
 * @param overrides from {@code topics.overrides}
 * @param requiredBatchSize the largest batch that the copy has rejected, or 0
 * @param hasRetentionMargin whether the copy needs {@link CopyRetention#TIMESTAMP_MARGIN}
 * @param rejectedNames the optional configs that the target does not accept, and {@code max.message.bytes} if it does
 *     not accept the headroom
 */
public record CopyInputs(
        OriginTopic origin,
        Map<String, String> currentConfigs,
        @Nullable Map<String, String> previousOriginConfigs,
        Map<String, Long> keptLimits,
        Map<String, String> overrides,
        RecordGrowth growth,
        int requiredBatchSize,
        boolean hasRetentionMargin,
        Compaction compaction,
        Bound bound,
        Set<String> rejectedNames) {
    public static CopyInputs forNewCopy(OriginTopic origin, Map<String, String> overrides) {
        return new CopyInputs(
                origin,
                Map.of(),
                Map.of(),
                Map.of(),
                overrides,
                RecordGrowth.UNKNOWN,
                0,
                false,
                Compaction.NORMAL,
                Bound.UNCHANGED,
                Set.of());
    }

    /** The state of {@link CopyRetention#findBoundMs}. It is unchanged until the groups' positions have been read. */
    public enum Bound {
        UNCHANGED,
        APPLIED,
        SUSPENDED
    }

    /** Compaction is suspended while records without a key are copied. */
    public enum Compaction {
        NORMAL,
        SUSPENDED,
        RESUMING
    }
}
