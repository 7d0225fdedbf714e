package io.sitemirror.worker.position.core;

import io.sitemirror.worker.position.core.Position.Flag;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
        boolean outlasted = rewind == null && isOvertaken(update, position, selection, false);
        if (rewind == null && position.overlap == null && !outlasted) {
            return null;
        }
        Checkpoint own = position.findCheckpoint(update.site, position.lineage);
        Checkpoint other = rewind == null ? null : position.findCheckpoint(rewind.site(), rewind.lineage());
        if (own != null && other != null && isPassedByRestart(position, own, other)) {
            return declareConflict(update, position, List.of(other.getSite()), commit.timestampMs());
        }
        long timeMs = commit.timeMs();
        long maxOverlapMs = update.settings.maxOverlapMs();
        Overlap overlap = position.overlap == null ? Overlap.start(timeMs) : position.overlap.addLocalAdvance();
        List<String> independentSites = overlap.listIndependentSites(maxOverlapMs);
        boolean timedOut = timeMs - overlap.remoteChangeMs() >= maxOverlapMs;
        boolean overtaken = outlasted || (timedOut && isOvertaken(update, position, selection, true));
        position.overlap = timedOut || overtaken || !independentSites.isEmpty() ? null : overlap;
        if (!independentSites.isEmpty()) {
            return declareConflict(update, position, independentSites, commit.timestampMs());
        }
        if (!overtaken && (rewind == null || !timedOut)) {
            return null;
        }
        update.changePositions(position.partition, idle -> overrideIdlePosition(update, idle, timeMs));
        if (rewind != null) {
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
                && IntStream.range(0, group.getIndexLimit())
                        .noneMatch(index ->
                                group.hasPosition(index) && OffsetPlanner.hasRunningClient(group, index, timeMs))) {
            group.facts = group.facts.markOutlasted(update.site);
        }
    }

    /**
     * Returns whether another site has committed further in a run that this site's has outlasted, which was therefore a trial
     * and no move. Unless that site has reported so, the overlap must have {@code timedOut}. A run that started on a clamped
     * offset is behind because its copy is.
     */
    private static boolean isOvertaken(GroupUpdate update, Position position, Selection selection, boolean timedOut) {
        GroupFacts facts = update.group.facts;
        Checkpoint own = position.findCheckpoint(update.site, position.lineage);
        return own != null
                && position.hasOwnCommit()
                && position.unclamped == null
                && position.clampedEndOffset == 0
                && position.listCheckpoints(selection.winners()).stream()
                        .anyMatch(other -> !other.getSite().equals(update.site)
                                && (timedOut
                                        || (facts.isOutlasted(other.getSite())
                                                && facts.hasLaterRun(other.getSite(), update.site)))
                                && !other.version().isDeleted()
                                && other.progress().position().leaderEpoch()
                                        >= own.progress().position().leaderEpoch()
                                && ImportRules.mayBeFurther(other.progress(), own.progress()));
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

    /** Extends an override to a position of the running group whose rewind or further commit arrived about as long ago. */
    private static void overrideIdlePosition(GroupUpdate update, Position position, long timeMs) {
        Selection selection = update.select(position);
        boolean running = update.isSubscribed(position)
                || CommitRules.hasRecentCommit(position.lastCommitTimeMs, update.settings, timeMs);
        if (!position.hasOffset() || !running || selection.isIndependent()) {
            return;
        }
        boolean timedOut = position.overlap != null
                && timeMs - position.overlap.remoteChangeMs() >= update.settings.maxOverlapMs() / 2;
        boolean missedRewind = findMissedRewind(position, selection) != null;
        if (missedRewind ? timedOut : isOvertaken(update, position, selection, timedOut)) {
            CommitRules.exportOffset(update, position, createOverridingVersion(update, position, timeMs), timeMs);
        } else if (missedRewind && position.overlap == null) {
            position.overlap = Overlap.start(timeMs);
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
