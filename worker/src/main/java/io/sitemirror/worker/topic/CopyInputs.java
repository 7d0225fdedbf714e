package io.sitemirror.worker.topic;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a copy's configs depend on.
 *
 * @param currentConfigs the copy's effective configs; empty if it does not exist
 * @param empty whether the copy is being created, or is being adopted without records
 * @param previousOrigin the origin that the copy last followed, possibly with another topic ID; null if there is none
 * @param keptLimits the stored result of {@link CopyRetention#getKeptLimits}
 * @param formerLimits the {@link FormerTopics#limits} of the peers
 * @param overrides from {@code topics.overrides}
 * @param requiredBatchSize the largest batch that the copy has rejected, or 0
 * @param hasRetentionMargin whether the copy needs {@link CopyRetention#TIMESTAMP_MARGIN}
 * @param rejectedNames the optional configs that the target does not accept, and those of which it accepts only a lower
 *     value: {@code max.message.bytes} and the limits
 */
public record CopyInputs(
        OriginTopic origin,
        Map<String, String> currentConfigs,
        boolean empty,
        @Nullable OriginTopic previousOrigin,
        Map<String, Long> keptLimits,
        Map<String, Long> formerLimits,
        Map<String, String> overrides,
        CopyLimits limits,
        int requiredBatchSize,
        boolean hasRetentionMargin,
        Compaction compaction,
        Set<String> rejectedNames) {
    public static CopyInputs forNewCopy(OriginTopic origin, Map<String, String> overrides) {
        return forNewCopy(origin, Map.of(), overrides, CopyLimits.NONE, Set.of());
    }

    public static CopyInputs forNewCopy(
            OriginTopic origin,
            Map<String, Long> formerLimits,
            Map<String, String> overrides,
            CopyLimits limits,
            Set<String> rejectedNames) {
        return new CopyInputs(
                origin,
                Map.of(),
                true,
                null,
                Map.of(),
                formerLimits,
                overrides,
                limits,
                0,
                false,
                Compaction.NORMAL,
                rejectedNames);
    }

    /** Compaction is suspended while records without a key are copied. */
    public enum Compaction {
        NORMAL,
        SUSPENDED,
        RESUMING
    }
}
