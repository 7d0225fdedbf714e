package io.sitemirror.worker.position.core;

import io.sitemirror.worker.position.core.Position.Flag;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the explicit decisions of operators and record filters. */
public final class CommandRules {
    private CommandRules() {}

    /** Returns whether a {@link GroupEvent.MoveCommand} would let another site's checkpoint change the offset of {@code position}. */
    public static boolean isProtected(Group group, Position position, LogView log) {
        if (!group.settings.protectsOffsets()) {
            return false;
        }
        List<Version> accepted = CheckpointSelector.listAcceptedVersions(group, position, log);
        Selection selection = group.selectVersions(position);
        Checkpoint own = position.findConvertedCheckpoint(group.settings.site());
        return !selection.isIndependent()
                && position.listCheckpoints(selection.winners()).stream()
                        .filter(other -> !accepted.contains(other.version()))
                        .anyMatch(other -> own == null
                                || position.lineage.lacksRewind(other.getLineage())
                                || !log.hasReached(own.progress(), other.progress()));
    }

    /**
     * Returns the participants of a conflict whose position is below this site's, and which have another start or a rewind
     * that this site lacks. Nothing shows that this site's run has read the records between the two positions.
     */
    public static List<String> listPassedParticipants(Group group, Position position, LogView log) {
        Selection selection = group.selectVersions(position);
        String site = group.settings.site();
        if (!selection.isConflict() || !selection.includesSite(site)) {
            return List.of();
        }
        Checkpoint own = position.findCheckpoint(site, position.lineage);
        return position.listCheckpoints(selection.winners()).stream()
                .filter(other -> !other.getSite().equals(site)
                        && !sharesStart(position.lineage, other.version())
                        && (own == null || !log.hasReached(other.progress(), own.progress())))
                .map(Checkpoint::getSite)
                .toList();
    }

    /** Returns whether a {@link GroupEvent.MoveCommand} would keep another site's run from being discarded with a later trial. */
    public static boolean hasUnacceptedRun(Group group, long timeMs) {
        return OverlapRules.hasUnacceptedRun(group, timeMs);
    }

    private static boolean sharesStart(Lineage lineage, Version other) {
        return lineage.starts().equals(other.lineage().starts())
                && (other.baseRewinds() == null || lineage.rewinds().includes(other.baseRewinds()));
    }

    /** A reset that ends the group's conflict chooses no site for its other partitions, so those get the lowest position. */
    static void applyReset(GroupUpdate update, Position position, GroupEvent.ResetCommand command) {
        long timeMs = command.timeMs();
        supersedeWithOffset(update, position, timeMs);
        List<String> conflictSites = update.group.conflictSites;
        if (conflictSites.isEmpty()) {
            return;
        }
        update.write(position);
        if (update.group.updateConflictSites()) {
            update.changePositions(position.partition, other -> {
                Selection selection = Selection.of(other.listVersions(), update.settings, conflictSites);
                if (selection.isConflict() && !hasCommandOffset(update, other)) {
                    supersedeWithLowest(
                            update, other, selection.winners(), command.topics().get(other.partition.topic()), timeMs);
                }
            });
            update.invalidatePositions(0);
        }
    }

    /**
     * Returns whether an earlier reset command at this site has set the offset, and no consumer has committed since. Other
     * rewinds have {@link Version#baseRewinds}.
     */
    private static boolean hasCommandOffset(GroupUpdate update, Position position) {
        return update.group.facts.distinguishesResets()
                && position.resetCount > 0
                && position.resetCount < CommitRules.MAX_RESET_COUNT
                && Selection.of(position.listVersions(), update.settings).winners().stream()
                        .allMatch(winner -> winner.site().equals(update.site) && winner.baseRewinds() == null);
    }

    private static void supersedeWithOffset(GroupUpdate update, Position position, long timeMs) {
        if (position.hasOffset()) {
            CommitRules.exportOffset(
                    update, position, CommitRules.createSupersedingVersion(update, position, timeMs), timeMs);
            position.setFlag(Flag.USED, true);
        }
    }

    /** A consumer that started on a clamped offset can seek back, and still commit only higher offsets. */
    static void applyReplayCheck(GroupUpdate update, Position position, GroupEvent.ReplayChecked checked) {
        if (!position.needsReplayCheck() || position.recordOffset != checked.recordOffset()) {
            return;
        }
        if (checked.replayEndOffset() >= position.clampedEndOffset
                && !update.select(position).isIndependent()) {
            Lineage lineage = position.lineage.addRewind(update.site, position.joinLineages(), checked.timeMs());
            CommitRules.exportOffset(update, position, Version.of(update.site, lineage), checked.timeMs());
        }
        position.setFlag(Flag.REPLAY_CHECKED, true);
    }

    static void applyMove(GroupUpdate update, GroupEvent.MoveCommand command) {
        Group group = update.group;
        if (group.facts.hasPendingDeletion()) {
            group.facts = group.facts.acknowledgeDeletions();
            update.requireFactsStore();
        }
        update.local.moveAccepted = update.settings.protectsOffsets();
        OverlapRules.acceptLaterRun(update, command.timeMs());
        if (command.resolvesConflicts()) {
            update.changePositions(null, position -> {
                Selection selection = update.select(position);
                if (selection.isConflict()) {
                    resolveConflict(update, position, selection, command.timeMs());
                }
            });
        }
    }

    static void applySeeds(GroupUpdate update, GroupEvent.SeedCommand command) {
        Group group = update.group;
        if (group.facts.activeUntilMs() == 0) {
            group.facts = group.facts.addActivity(command.timeMs(), update.settings.getRefreshIntervalMs());
        }
        MemberRules.addSeeds(update, new GroupEvent.SeedsSelected(command.seeds(), command.timeMs()));
    }

    static void applyDeletion(GroupUpdate update, long timeMs) {
        long generation = Math.max(update.group.facts.generation() + 1, timeMs);
        ImportRules.mergeFacts(update, GroupFacts.createEmpty(generation));
    }

    /** Makes {@code checkpoint}, one of any site, this site's checkpoint in a lineage that supersedes all others. */
    static void supersedeAll(GroupUpdate update, Position position, Checkpoint checkpoint, long timeMs) {
        Version version = CommitRules.createSupersedingVersion(update, position, timeMs);
        Lineage lineage = version.lineage();
        if (lineage.starts().size() > 1) {
            // A worker of 023d4171 knows one start per lineage. It ends a conflict only at a counter of each
            // participant's
            // site that has reached its run counter, which is one above the revision.
            VersionVector rewinds = lineage.rewinds();
            for (Checkpoint other : position.checkpoints) {
                rewinds = rewinds.raiseCounter(other.getSite(), other.version().revision() + 1);
            }
            version = version.withLineage(new Lineage(lineage.generation(), lineage.starts(), rewinds));
        }
        CheckpointRules.putCheckpoint(
                update, position, new Checkpoint(version, checkpoint.progress(), checkpoint.metadata(), 0));
        position.unclamped = null;
    }

    /** The position that this site holds, its own or the lowest, supersedes all others. */
    private static void resolveConflict(GroupUpdate update, Position position, Selection selection, long timeMs) {
        Checkpoint own = position.findConvertedCheckpoint(update.site);
        if (own != null) {
            supersedeAll(update, position, own, timeMs);
            position.lineage = position.joinLineages();
            position.overlap = null;
            return;
        }
        supersedeWithLowest(update, position, selection.listCandidates(update.site), null, timeMs);
    }

    /**
     * The local offset takes the place of the lowest of {@code versions} if those cannot be compared yet.
     *
     * @param topic orders the checkpoints of a recreated origin topic, or null
     */
    private static void supersedeWithLowest(
            GroupUpdate update, Position position, List<Version> versions, @Nullable TopicView topic, long timeMs) {
        Checkpoint lowest =
                position.pendingCommit == null ? findLowest(position.listCheckpoints(versions), topic) : null;
        if (lowest != null) {
            boolean unknown = Selection.hasUnknownPosition(versions, position);
            supersedeAll(update, position, unknown ? lowest.toTopicStart() : lowest, timeMs);
        } else {
            supersedeWithOffset(update, position, timeMs);
        }
    }

    /** A former topic precedes the current one. Several former topics have no known order, so the start precedes them all. */
    private static @Nullable Checkpoint findLowest(List<Checkpoint> checkpoints, @Nullable TopicView topic) {
        List<Checkpoint> former = Selection.filter(
                checkpoints,
                checkpoint -> topic != null
                        && !checkpoint.progress().position().topicId().equals(topic.originId()));
        List<Checkpoint> candidates = former.isEmpty() ? checkpoints : former;
        long topicCount = candidates.stream()
                .map(checkpoint -> checkpoint.progress().position().topicId())
                .distinct()
                .count();
        if (topicCount == 1) {
            return Collections.min(
                    candidates,
                    Comparator.comparingLong(
                            checkpoint -> checkpoint.progress().position().offset()));
        }
        if (topic == null || candidates.isEmpty()) {
            return null;
        }
        Progress start = Progress.createStart(topic, topic.originSite()).withGaps(List.of());
        return new Checkpoint(candidates.get(0).version(), start, "", 0);
    }
}
