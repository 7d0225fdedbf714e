package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.core.Translation;
import io.sitemirror.worker.position.core.VersionVector;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Finds the commits that a rewind has lowered. */
final class RewoundRanges {
    private RewoundRanges() {}

    /**
     * Updates {@link TrackedPosition#rewoundEndOffset}, which outlasts the checkpoint that had it. Returns the site of a
     * {@code current} checkpoint while all are below that offset, otherwise null.
     */
    static @Nullable String updateRewoundEnd(TrackedPosition tracked, Position position, List<Checkpoint> current) {
        long endOffset = tracked.rewoundEndOffset;
        if (endOffset == 0 && hasEqualRewinds(position.checkpoints)) {
            return null;
        }
        Map<VersionVector, Checkpoint> furthest = new HashMap<>();
        Comparator<Checkpoint> byOffset = Comparator.comparingLong(
                checkpoint -> checkpoint.progress().position().offset());
        current.forEach(checkpoint ->
                furthest.merge(checkpoint.getLineage().rewinds(), checkpoint, BinaryOperator.maxBy(byOffset)));
        Checkpoint lowest = furthest.values().stream().min(byOffset).orElse(null);
        if (lowest != null) {
            endOffset = listFurtherCommits(position, lowest).stream()
                    .mapToLong(further -> further.progress().position().offset())
                    .reduce(endOffset, Math::max);
        }
        boolean replaying = lowest != null
                && !lowest.version().seed()
                && lowest.progress().position().offset() < endOffset
                && position.checkpoints.stream()
                        .allMatch(other -> other.progress()
                                .position()
                                .topicId()
                                .equals(lowest.progress().position().topicId()));
        long newEndOffset = replaying ? endOffset : 0;
        if (newEndOffset != tracked.rewoundEndOffset) {
            tracked.rewoundEndOffset = newEndOffset;
            tracked.group.owner.blocksToStore.add(tracked.group.assignBlock(tracked));
        }
        return lowest != null && replaying ? lowest.getSite() : null;
    }

    private static boolean hasEqualRewinds(List<Checkpoint> checkpoints) {
        for (int index = 1; index < checkpoints.size(); index++) {
            if (!checkpoints
                    .get(index)
                    .getLineage()
                    .rewinds()
                    .equals(checkpoints.get(0).getLineage().rewinds())) {
                return false;
            }
        }
        return true;
    }

    /** Estimates the origin offset of a commit that {@code translation} lowers before it has become a checkpoint. */
    static void addUnconvertedCommit(TrackedPosition tracked, Translation translation) {
        long loweredCount = tracked.getCommittedOffset() - translation.local().offset();
        Checkpoint checkpoint = translation.checkpoint();
        if (loweredCount > 0 && checkpoint != null && tracked.group.needsConversion(tracked.index)) {
            tracked.rewoundEndOffset = Math.max(
                    tracked.rewoundEndOffset, checkpoint.progress().position().offset() + loweredCount);
        }
    }
    /** Returns the commits that lack a rewind of {@code current}, and are further in the same topic. */
    static List<Checkpoint> listFurtherCommits(Position position, Checkpoint current) {
        OriginPosition start = current.progress().position();
        return position.checkpoints.stream()
                .filter(other -> !other.version().seed()
                        && !other.version().fallback()
                        && other.getLineage().lacksRewind(current.getLineage()))
                .filter(other -> {
                    OriginPosition end = other.progress().position();
                    return end.topicId().equals(start.topicId())
                            && end.leaderEpoch() >= start.leaderEpoch()
                            && end.offset() > start.offset();
                })
                .toList();
    }
}
