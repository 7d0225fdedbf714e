package io.sitemirror.worker.position.state;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.Lineage;
import io.sitemirror.worker.position.model.MergeResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brokers do not record which offset a consumer has fetched. This class finds the commits whose meaning depends on that, so
 * that they are reported. It changes no position; see journal/bug-ambiguous-histories.md.
 */
final class RewindAmbiguity {
    private RewindAmbiguity() {}

    /** Returns whether {@code commit}, which is not applied yet, may only continue a local consumer's progress. */
    static boolean mayBeAdvance(PositionState position, GroupRecord.OffsetCommit commit) {
        long lastOffset = position.getHistory().getOffset();
        return commit.offset() >= lastOffset
                && (commit.offset() >= position.getCommittedOffset() || position.mayHaveUnreadTranslation());
    }

    /** Returns whether {@code commit}, which is not applied yet, returns from a translated rewind to the last local commit. */
    static boolean mayOverwriteRewind(
            PositionState position, @Nullable CheckpointVersion own, GroupRecord.OffsetCommit commit) {
        long lastOffset = position.getHistory().getOffset();
        Lineage lineage = position.getLineage();
        return position.mayHaveUnreadTranslation()
                && position.getCommittedOffset() < lastOffset
                && commit.offset() >= lastOffset
                && own != null
                && lineage != null
                && !own.lineage().includes(lineage);
    }

    /** Returns the site whose ambiguous rewind keeps the position below another site's commit, or null. */
    static @Nullable String findLoweringSite(PositionState position, MergeResult merge) {
        for (CheckpointVersion winner : merge.winners()) {
            if (winner.details().ambiguousRewind()
                    && winner.kind() == CheckpointVersion.Kind.COMMIT
                    && !merge.isIndependent()
                    && (isBehindOtherLineage(position.getCheckpoints(), winner.lineage())
                            || isBeforeReplayEnd(position, winner.lineage()))) {
                return winner.site();
            }
        }
        return null;
    }

    /** Returns the position's ambiguous replay end once {@code next} has replaced {@code previous}. */
    static long findReplayEndOffset(PositionState position, Checkpoint previous, Checkpoint next) {
        Lineage lineage = next.version().lineage();
        if (!previous.position().topicId().equals(next.position().topicId())
                || position.getCheckpoints().stream()
                        .map(Checkpoint::version)
                        .noneMatch(version -> version.details().ambiguousRewind()
                                && version.lineage().equals(lineage))) {
            return 0;
        }
        boolean superseded = previous.version().kind() == CheckpointVersion.Kind.COMMIT
                && !previous.version().lineage().includes(lineage);
        return Math.max(
                position.getAmbiguousReplayEndOffset(),
                superseded ? previous.position().offset() : 0);
    }

    private static boolean isBeforeReplayEnd(PositionState position, Lineage lineage) {
        return position.getAmbiguousReplayEndOffset()
                > position.getCheckpoints().stream()
                        .filter(rewound -> rewound.version().lineage().includes(lineage))
                        .mapToLong(rewound -> rewound.position().offset())
                        .max()
                        .orElse(Long.MAX_VALUE);
    }

    private static boolean isBehindOtherLineage(List<Checkpoint> checkpoints, Lineage lineage) {
        return checkpoints.stream()
                        .anyMatch(rewound -> rewound.version().lineage().includes(lineage))
                && checkpoints.stream()
                        .filter(other -> other.version().kind() == CheckpointVersion.Kind.COMMIT)
                        .anyMatch(other -> checkpoints.stream()
                                .filter(rewound -> rewound.version().lineage().includes(lineage))
                                .allMatch(rewound -> other.isAtOrAfter(rewound)
                                        && other.position().offset()
                                                > rewound.position().offset()));
    }
}
