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
 * @param overrides from {@code topics.overrides}
 * @param bytesPerRecord the copy's mean stored record size, or 0 if unknown
 * @param requiredBatchSize the largest batch that the copy has rejected, or 0
 * @param rejectedNames the optional configs that the target does not accept
 */
public record CopyInputs(
        OriginTopic origin,
        Map<String, String> currentConfigs,
        @Nullable Map<String, String> previousOriginConfigs,
        Map<String, String> overrides,
        long bytesPerRecord,
        int requiredBatchSize,
        Compaction compaction,
        Set<String> rejectedNames) {
    /** Compaction is suspended while records without a key are copied. */
    public enum Compaction {
        NORMAL,
        SUSPENDED,
        RESUMING
    }
}
