package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetValidity;
import io.sitemirror.worker.position.core.Position.Flag;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a consumer that starts now must start. That differs from the committed offset if its members have joined
 * before a translation, which {@link OffsetPlanner} may then no longer commit. It changes nothing.
 */
public final class StartPlanner {
    /** The result of {@link #planStart}. */
    public sealed interface Start {}

    /** The start is not known until the position has been planned again. */
    public record Pending(String cause) implements Start {}

    /**
     * The consumer starts at the committed offset, or without one.
     *
     * @param local whether that also applies to a later commit at this site
     * @param beforeGap whether the offset precedes its checkpoint
     */
    public record Committed(boolean local, boolean beforeGap) implements Start {}

    /** The consumer starts at {@code translation}, which may not be committed yet. */
    public record Translated(Translation translation) implements Start {}

    private StartPlanner() {}

    public static Start planStart(Group group, int index, LogView log) {
        Position position = group.readPosition(index);
        OffsetPlan plan = OffsetPlanner.planOffset(group, index, log);
        if (plan instanceof OffsetPlan.Keep keep) {
            return new Committed(
                    keep.state() == TranslationState.LOCAL || !group.settings.included(),
                    precedesGap(keep.translation()));
        }
        if (!position.hasOffset()) {
            // A first commit that preceded the translation would start a lineage of its own.
            return new Pending("its first translation is not committed yet");
        }
        if (plan instanceof OffsetPlan.Commit commit) {
            return new Translated(commit.translation());
        }
        CheckpointSelector selector = new CheckpointSelector(group, position, log);
        if (plan.getState() != TranslationState.ACTIVE) {
            // The validation of a commit in an offline partition must not block the consumer's other partitions.
            return plan instanceof OffsetPlan.Wait && selector.keepsLocalOffset()
                    ? new Committed(true, false)
                    : new Pending("its translation waits for " + describeWait(plan));
        }
        if (!selector.hasCandidates()) {
            return new Committed(false, false);
        }
        OffsetValidity validity = OffsetValidator.validateCommit(position, selector, log, group.settings.site());
        if (validity == OffsetValidity.TRUNCATED) {
            TranslationRules.markOutdated(position);
            selector = new CheckpointSelector(group, position, log);
        }
        Translation translation = selector.selectTranslation();
        if (translation == null || validity == OffsetValidity.PENDING) {
            return new Pending("its translation waits for a lookup");
        }
        return validity == OffsetValidity.TRUNCATED || replacesOffset(position, selector, translation)
                ? new Translated(translation)
                : new Committed(selector.isOwnCommit(translation.checkpoint()), false);
    }

    /**
     * Returns the furthest current checkpoint, or null if only a lookup in the log can choose among them. In a conflict it is
     * this site's own commit.
     */
    public static @Nullable OriginPosition findCheckpoint(Group group, Position position) {
        Selection selection = Selection.of(position.listVersions(), group.settings);
        List<Checkpoint> checkpoints = position.listCheckpoints(selection.winners());
        if (selection.isIndependent()) {
            Checkpoint own = position.findConvertedCheckpoint(group.settings.site());
            return own != null && checkpoints.contains(own) ? own.progress().position() : null;
        }
        if (checkpoints.isEmpty()) {
            return null;
        }
        Checkpoint furthest = Collections.max(
                checkpoints,
                Comparator.comparing(
                        checkpoint -> checkpoint.progress().position(),
                        Comparator.comparingInt(OriginPosition::leaderEpoch)
                                .thenComparingLong(OriginPosition::offset)));
        OriginPosition result = furthest.progress().position();
        boolean comparable = selection.winners().stream()
                        .allMatch(version -> !version.isDeleted()
                                && version.lineage()
                                        .rewinds()
                                        .equals(furthest.getLineage().rewinds()))
                && checkpoints.stream()
                        .allMatch(other -> other.progress().position().topicId().equals(result.topicId()));
        boolean accepted = furthest.getSite().equals(group.settings.site())
                || (!group.settings.protectsOffsets()
                        && furthest.progress().listGaps().isEmpty());
        return comparable && accepted ? result : null;
    }

    /** Returns whether a checkpoint of {@code position} has a rewind that no checkpoint of {@code site} has. */
    public static boolean isRewoundAfter(Position position, String site) {
        List<Checkpoint> checkpoints = position.listCheckpoints(site);
        Lineage known = checkpoints.stream().map(Checkpoint::getLineage).reduce(Lineage.ROOT, Lineage::join);
        return position.listVersions().stream().anyMatch(version -> isRewind(known, version.lineage()));
    }

    /** Returns whether {@code translation} stops before records that the committing site lacks. */
    public static boolean precedesGap(@Nullable Translation translation) {
        return translation != null && translation.local().kind() == LocalPosition.Kind.BEFORE_GAP;
    }

    private static boolean replacesOffset(Position position, CheckpointSelector selector, Translation translation) {
        if (selector.isOwnCommit(translation.checkpoint())) {
            return false;
        }
        if (isRewind(position.lineage, translation.lineage())) {
            return true;
        }
        if (translation.local().offset() < position.offset) {
            return precedesGap(translation) || translation.local().kind() == LocalPosition.Kind.DIVERGED;
        }
        return !selector.isUnproven(translation.checkpoint())
                && !position.hasFlag(Flag.UNEXPLAINED_REWIND)
                && !position.needsReplayCheck();
    }

    private static boolean isRewind(Lineage earlier, Lineage later) {
        return earlier.lacksRewind(later) || earlier.generation() < later.generation();
    }

    private static String describeWait(OffsetPlan plan) {
        return plan instanceof OffsetPlan.Wait wait ? wait.reason().toString() : "the next transaction";
    }
}
