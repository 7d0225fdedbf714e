package io.sitemirror.worker.position.core;

import io.sitemirror.worker.position.core.Position.Flag;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Decides what a run means that overlaps another site's: an override of its rewind or its further commits, or a conflict. */
final class OverlapRules {
    private OverlapRules() {}

    /** Returns the version of an advance that proves a conflict or overrides another site, otherwise null. */
    static @Nullable Version checkOverlap(
            GroupUpdate update, Position position, Selection selection, GroupEvent.Committed commit) {
        Version rewind = findMissedRewind(position, selection);
        if (rewind == null) {
            position.clearFlags(Flag.DELETED_ELSEWHERE);
        }
        boolean outlasted =
                !listOvertakingSites(update, position, selection, false).isEmpty();
        if (rewind == null && position.overlap == null && !outlasted) {
            return null;
        }
        Checkpoint own = position.findCheckpoint(update.site, position.lineage);
        Checkpoint other = rewind == null ? null : position.findCheckpoint(rewind.site(), rewind.lineage());
        if (own != null && other != null && isPassedByRestart(position, own, other)) {
            return declareConflictOfStarts(update, position, List.of(other.getSite()), commit.timestampMs());
        }
        long timeMs = commit.timeMs();
        long maxOverlapMs = update.settings.maxOverlapMs();
        Overlap overlap = position.overlap == null ? Overlap.start(timeMs) : position.overlap.addLocalAdvance();
        List<String> independentSites = overlap.listIndependentSites(maxOverlapMs);
        boolean timedOut = timeMs - overlap.remoteChangeMs() >= maxOverlapMs;
        List<String> overtakingSites = listOvertakingSites(update, position, selection, timedOut);
        boolean overtaken = !overtakingSites.isEmpty();
        position.overlap = timedOut || overtaken || !independentSites.isEmpty() ? null : overlap;
        if (!independentSites.isEmpty()) {
            return declareConflict(update, position, independentSites, commit.timestampMs());
        }
        if (!overtaken && (rewind == null || !timedOut)) {
            return null;
        }
        // An operator's reset that has timed out is undone below, and only in the partitions that it has changed.
        List<String> trialSites = rewind != null && !outlasted
                ? List.of()
                : Selection.filter(overtakingSites, site -> update.group.facts.hasLaterRun(site, update.site));
        update.changePositions(
                position.partition, idle -> overrideIdlePosition(update, idle, trialSites, timedOut, timeMs));
        if (!trialSites.isEmpty()) {
            update.local.laterRunRecordOffset = 0;
        }
        if (rewind != null && timedOut) {
            update.local.overriddenRewind = new LocalFacts.OverriddenRewind(position.partition, rewind.site(), timeMs);
            update.changePositions(position.partition, idle -> undoRewind(update, idle, rewind, timeMs));
        }
        return createOverridingVersion(update, position, commit.timestampMs());
    }

    /** Tells the other sites if this site's run has ended, and the earlier one of {@code advance} goes on behind it. */
    static void checkOutlasted(GroupUpdate update, Position position, Checkpoint advance, long timeMs) {
        Group group = update.group;
        Checkpoint own = position.findConvertedCheckpoint(update.site);
        if (own != null
                && update.local.memberTopics.isEmpty()
                && !group.facts.isOutlasted(update.site)
                && group.facts.hasLaterRun(update.site, advance.getSite())
                && ImportRules.mayBeFurther(own.progress(), advance.progress())
                && !isReset(group, position, own, advance)
                && !hasRunningClient(group, timeMs)) {
            group.facts = group.facts.markOutlasted(update.site);
        }
    }

    /** Records that a run has begun at {@code runSite}. It ends a move, and may be a trial beside this site's run. */
    static void recordRun(GroupUpdate update, String runSite) {
        Group group = update.group;
        LocalFacts local = update.local;
        local.moveAccepted = false;
        if (runSite.equals(update.site)) {
            local.laterRunRecordOffset = 0;
        } else if (local.laterRunRecordOffset == 0 && group.facts.hasLaterRun(runSite, update.site)) {
            local.laterRunRecordOffset = findNextRecordOffset(group);
        }
    }

    /**
     * Returns whether the group has stopped here, and its next commit may continue its former run although another site's has
     * followed that. Without members, only an operator's move tells such a failback from a pause during a trial.
     */
    static boolean hasUnacceptedRun(Group group, long timeMs) {
        long laterRunRecordOffset = group.local.laterRunRecordOffset;
        if (laterRunRecordOffset == 0
                || group.facts.traits().contains(GroupFacts.Trait.SUBSCRIBES)
                || hasRunningClient(group, timeMs)) {
            return false;
        }
        List<Position> positions = group.readPositions();
        return Selection.anyMatch(positions, Position::hasOwnCommit)
                && Selection.anyMatch(positions, position -> isTranslatedSince(position, laterRunRecordOffset));
    }

    /** Lets the translations so far belong to no trial. */
    static void acceptLaterRun(GroupUpdate update, long timeMs) {
        if (hasUnacceptedRun(update.group, timeMs)) {
            update.local.laterRunRecordOffset = findNextRecordOffset(update.group);
        }
    }

    private static boolean isTranslatedSince(Position position, long recordOffset) {
        return position.hasTranslation() && position.hasFlag(Flag.REACHED) && position.recordOffset >= recordOffset;
    }

    private static long findNextRecordOffset(Group group) {
        return IntStream.range(0, group.getIndexLimit())
                .filter(group::hasPosition)
                .mapToLong(index -> group.getRecordOffset(index) + 1)
                .reduce(0, Math::max);
    }

    private static boolean hasRunningClient(Group group, long timeMs) {
        return IntStream.range(0, group.getIndexLimit())
                .anyMatch(index -> group.hasPosition(index) && OffsetPlanner.hasRunningClient(group, index, timeMs));
    }

    /** Returns whether {@code own} has a rewind that {@code other} lacks, and that a consumer's first commit does not explain. */
    private static boolean isReset(Group group, Position position, Checkpoint own, Checkpoint other) {
        return other.getLineage().lacksRewind(own.getLineage())
                && (own.version().baseRewinds() == null
                        || (group.facts.distinguishesResets()
                                && position.resetCount > 0
                                && position.resetCount < CommitRules.MAX_RESET_COUNT));
    }

    /**
     * Returns the other sites that have committed further in a run that this site's has outlasted, which was therefore a trial
     * and no move. Unless such a site has reported so, the overlap must have {@code timedOut}. A run that started on a clamped
     * offset is behind because its copy is.
     */
    private static List<String> listOvertakingSites(
            GroupUpdate update, Position position, Selection selection, boolean timedOut) {
        GroupFacts facts = update.group.facts;
        Checkpoint own = position.findCheckpoint(update.site, position.lineage);
        if (own == null || !position.hasOwnCommit() || position.unclamped != null || position.clampedEndOffset != 0) {
            return List.of();
        }
        return position.listCheckpoints(selection.winners()).stream()
                .filter(other -> !other.getSite().equals(update.site)
                        && (timedOut
                                || (facts.isOutlasted(other.getSite())
                                        && facts.hasLaterRun(other.getSite(), update.site)))
                        && !other.version().isDeleted()
                        && other.progress().position().leaderEpoch()
                                >= own.progress().position().leaderEpoch()
                        && ImportRules.mayBeFurther(other.progress(), own.progress()))
                .map(Checkpoint::getSite)
                .toList();
    }

    private static @Nullable Version findMissedRewind(Position position, Selection selection) {
        return selection.winners().stream()
                .filter(winner -> position.lineage.lacksRewind(winner.lineage()))
                .findFirst()
                .orElse(null);
    }

    /** An {@code assign()} consumer protects no idle partition, so its part of the {@code overridden} reset has been committed. */
    private static void undoRewind(GroupUpdate update, Position position, Version overridden, long timeMs) {
        String site = overridden.site();
        long counter = overridden.lineage().rewinds().getCounter(site);
        List<Version> winners = update.select(position).winners();
        if (position.hasTranslation()
                && !update.isSubscribed(position)
                && counter != 0
                && winners.stream()
                        .allMatch(winner -> winner.site().equals(site)
                                && winner.lineage().rewinds().getCounter(site) == counter)) {
            position.listCheckpoints(update.site).stream()
                    .findFirst()
                    .ifPresent(own -> CommandRules.supersedeAll(update, position, own, timeMs));
        }
    }

    /**
     * Extends an override to a position in which one of {@code trialSites} has committed. If {@code overlapTimedOut}, it also
     * covers a running position whose rewind or further commit arrived about as long ago.
     */
    private static void overrideIdlePosition(
            GroupUpdate update, Position position, List<String> trialSites, boolean overlapTimedOut, long timeMs) {
        Selection selection = update.select(position);
        boolean running = position.hasOffset()
                && (update.isSubscribed(position)
                        || CommitRules.hasRecentCommit(position.lastCommitTimeMs, update.settings, timeMs));
        List<Checkpoint> trials = Selection.filter(
                position.listCheckpoints(selection.winners()),
                other -> trialSites.contains(other.getSite())
                        && !other.version().seed()
                        && !other.version().isDeleted());
        if (selection.isIndependent() || (!running && trials.isEmpty())) {
            return;
        }
        boolean replaced = isTranslatedSince(position, update.local.laterRunRecordOffset);
        if (!trials.isEmpty() && (replaced || (!running && position.getReachedOffset() == Position.NO_OFFSET))) {
            restoreCheckpoint(update, position, trials, trialSites, timeMs);
            return;
        }
        boolean timedOut = overlapTimedOut
                && running
                && position.overlap != null
                && timeMs - position.overlap.remoteChangeMs() >= update.settings.maxOverlapMs() / 2;
        boolean missedRewind = findMissedRewind(position, selection) != null;
        boolean overtaken = position.hasOwnCommit()
                ? !listOvertakingSites(update, position, selection, timedOut).isEmpty()
                : !trials.isEmpty() && !missedRewind && position.unclamped == null;
        if (overtaken || (missedRewind && timedOut)) {
            CommitRules.exportOffset(update, position, createOverridingVersion(update, position, timeMs), timeMs);
        } else if (missedRewind && running && position.overlap == null) {
            position.overlap = Overlap.start(timeMs);
        }
    }

    /**
     * Supersedes {@code trials} where the offset does not show how far production is: with the furthest checkpoint of another
     * site that no rewind has lowered, or else with the log start.
     */
    private static void restoreCheckpoint(
            GroupUpdate update, Position position, List<Checkpoint> trials, List<String> trialSites, long timeMs) {
        Comparator<Checkpoint> byOffset = Comparator.comparingLong(
                checkpoint -> checkpoint.progress().position().offset());
        Checkpoint trial = Collections.max(trials, byOffset);
        Uuid topicId = trial.progress().position().topicId();
        List<Version> others = Selection.filter(
                position.listVersions(), version -> !trialSites.contains(version.site()) && !version.isDeleted());
        // Without members and leader epochs, the first commit of every run counts as a rewind.
        boolean keepsRewinds = update.group.facts.distinguishesResets();
        Checkpoint restored = position
                .listCheckpoints(Selection.of(others, update.settings).winners())
                .stream()
                .filter(other -> other.progress().position().topicId().equals(topicId)
                        && !(keepsRewinds && other.getLineage().lacksRewind(trial.getLineage())))
                .max(byOffset)
                .orElseGet(trial::toTopicStart);
        if (ImportRules.mayBeFurther(trial.progress(), restored.progress())) {
            CommandRules.supersedeAll(update, position, restored, timeMs);
        }
    }

    /**
     * Returns whether {@code other} may follow a restart at the log end. That would move a run which its site's deletion did
     * not end past unread records.
     */
    static boolean isPassedByRestart(Position position, Checkpoint own, Checkpoint other) {
        return position.hasFlag(Flag.DELETED_ELSEWHERE)
                && position.lineage.lacksRewind(other.getLineage())
                && ImportRules.mayBeFurther(other.progress(), own.progress());
    }

    /** One of the runs may have started at the log end. A start of its own tells that from two runs with a common start. */
    static Version declareConflictOfStarts(
            GroupUpdate update, Position position, List<String> otherSites, long timestampMs) {
        Version version = declareConflict(update, position, otherSites, timestampMs);
        return version.withLineage(version.lineage().addStart(update.site, timestampMs));
    }

    static Version declareConflict(GroupUpdate update, Position position, List<String> otherSites, long timestampMs) {
        position.clearFlags(Flag.DELETED_ELSEWHERE);
        return createOverridingVersion(update, position, timestampMs)
                .withConflict(Stream.concat(otherSites.stream(), Stream.of(update.site))
                        .toList());
    }

    /** As {@link CommitRules#createSupersedingVersion} for an unchanged offset. A replay cannot derive it, so it names what it continues. */
    private static Version createOverridingVersion(GroupUpdate update, Position position, long timestampMs) {
        return CommitRules.createSupersedingVersion(update, position, timestampMs)
                .withBaseRewinds(Objects.requireNonNullElse(
                        findBaseRewinds(update, position, position.lineage), position.lineage.rewinds()));
    }

    static @Nullable VersionVector findBaseRewinds(GroupUpdate update, Position position, Lineage lineage) {
        return position.listVersions().stream()
                .filter(own -> own.site().equals(update.site)
                        && own.lineage().rewinds().equals(lineage.rewinds()))
                .findFirst()
                .map(Version::baseRewinds)
                .orElse(null);
    }
}
