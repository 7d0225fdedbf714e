package io.sitemirror.worker.position.core;

import io.sitemirror.worker.position.core.Position.Flag;
import io.sitemirror.worker.position.core.Position.State;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges what other sites send. Import, relay and return are one operation. */
final class ImportRules {
    private ImportRules() {}

    static void mergeFacts(GroupUpdate update, GroupFacts received) {
        Group group = update.group;
        boolean deleted = received.generation() > group.facts.generation();
        boolean deletedElsewhere = !group.facts.deletions().includes(received.deletions());
        boolean distinguishedResets = group.facts.distinguishesResets();
        group.facts = group.facts.merge(received);
        if (!deleted && !distinguishedResets && group.facts.distinguishesResets()) {
            update.changePositions(null, position -> CommitRules.reclassifyAdvance(update, position));
        }
        if (deletedElsewhere) {
            // A run that another site has continued has ended, unless it still has members.
            update.changePositions(
                    null,
                    position -> position.setFlag(
                            Flag.DELETED_ELSEWHERE,
                            position.hasOwnCommit() && (!update.local.movedAway || update.isSubscribed(position))));
        }
        if (deleted) {
            update.requireFactsStore();
            update.local.seeded = false;
            update.local.runTopics = update.local.memberTopics;
            update.changePositions(null, position -> discardGeneration(update, position));
        }
        if (received.lacksDeletion(group.facts)) {
            // The sender has lost it. Other facts can differ for good, because flows filter the topics.
            update.addGroupChanges(GroupListener.EXPORT);
        }
    }

    static void receiveCheckpoint(GroupUpdate update, GroupEvent.CheckpointReceived event) {
        Checkpoint received = event.checkpoint();
        Group group = update.group;
        long generation = received.getLineage().generation();
        if (generation != group.facts.generation()) {
            mergeFacts(update, GroupFacts.createEmpty(generation));
        }
        if (generation < group.facts.generation()) {
            return;
        }
        if (group.facts.activeUntilMs() == 0) {
            group.facts = group.facts.addActivity(event.timeMs(), update.settings.getRefreshIntervalMs());
        }
        Position position = update.read(event.partition());
        boolean ranHere = !update.local.movedAway;
        List<Checkpoint> former = position.checkpoints;
        Checkpoint previous = position.findCheckpoint(received.getSite(), received.getLineage());
        Checkpoint converted = position.findConvertedCheckpoint(update.site);
        boolean newRewind = position.joinLineages().lacksRewind(received.getLineage());
        position.checkpoints = Checkpoint.merge(former, received);
        if (received.getSite().equals(update.site)) {
            position.setFlag(Flag.REGAINED, position.hasFlag(Flag.REGAINED) || !position.checkpoints.equals(former));
            regainCheckpoint(update, position, converted, received);
        }
        int changes = position.listCheckpoints(received.getSite()).equals(List.of(received)) ? 0 : GroupListener.RETURN;
        if (!position.checkpoints.equals(former)) {
            recordChange(update, position, previous, event);
            if (newRewind
                    && converted != null
                    && isFurthest(converted, former)
                    && OverlapRules.isPassedByRestart(position, converted, received)) {
                CommitRules.exportOffset(
                        update,
                        position,
                        OverlapRules.declareConflictOfStarts(
                                update, position, List.of(received.getSite()), event.timeMs()),
                        event.timeMs());
            }
            if (converted != null
                    && position.pendingCommit == null
                    && position.resetCount > 0
                    && lowersUnknownStart(converted, received)) {
                CommitRules.exportOffset(
                        update,
                        position,
                        CommitRules.createSupersedingVersion(update, position, event.timeMs()),
                        event.timeMs());
            }
            if (received.version().isDeleted() && (position.hasFlag(Flag.USED) || ranHere)) {
                CheckpointRules.adoptDeletedCheckpoint(update, position);
            }
            // One check per advance could postpone the first translation forever.
            changes |= !position.hasOffset() && isNewHistory(previous, received) ? GroupListener.CHECK_TOPIC : 0;
            if (previous == null || !previous.version().equals(received.version())) {
                changes |= GroupListener.STORE_AT_ONCE;
            }
        }
        update.write(position, changes, 0);
    }

    /**
     * Returns whether {@code own} was made to supersede all checkpoints, as by {@code reset-offsets}, and {@code received} is
     * a further one of a first run that this site did not know then.
     */
    private static boolean lowersUnknownStart(Checkpoint own, Checkpoint received) {
        Version other = received.version();
        return own.version().baseRewinds() == null
                && own.version().conflictSites().isEmpty()
                && own.getLineage().rewinds().getCounter(own.getSite())
                        > other.lineage().rewinds().getCounter(own.getSite())
                && own.getLineage().isUnrelated(other.lineage())
                && !other.fallback()
                && other.conflictSites().isEmpty()
                && mayBeFurther(received.progress(), own.progress());
    }

    private static boolean isFurthest(Checkpoint own, List<Checkpoint> checkpoints) {
        return checkpoints.stream()
                .allMatch(other -> other.equals(own)
                        || own.getLineage().supersedes(other.getLineage())
                        || mayBeFurther(own.progress(), other.progress()));
    }

    private static boolean isNewHistory(@Nullable Checkpoint previous, Checkpoint received) {
        return previous == null
                || !previous.progress()
                        .position()
                        .topicId()
                        .equals(received.progress().position().topicId());
    }

    private static void recordChange(
            GroupUpdate update, Position position, @Nullable Checkpoint previous, GroupEvent.CheckpointReceived event) {
        Checkpoint received = event.checkpoint();
        boolean lacksRewind = position.lineage.lacksRewind(received.getLineage());
        if (lacksRewind || update.select(position).isIndependent()) {
            position.unclamped = null;
            position.clampedEndOffset = 0;
        }
        if (!received.version().seed()) {
            position.clearFlags(Flag.SEEDED, Flag.SEED_SPECULATIVE);
        }
        boolean repeated = previous != null && previous.progress().equals(received.progress());
        if (received.version().fallback() || (received.version().isDeleted() && repeated)) {
            return;
        }
        boolean remote = !received.getSite().equals(update.site);
        update.local.movedAway |= remote;
        if (position.hasFlag(Flag.UNEXPLAINED_REWIND)) {
            // Like any rewind, that one is overridden by a site that keeps advancing.
            position.overlap = position.overlap == null ? Overlap.start(event.timeMs()) : position.overlap;
            if (event.timeMs() - position.overlap.remoteChangeMs() >= update.settings.maxOverlapMs()) {
                position.clearFlags(Flag.UNEXPLAINED_REWIND);
                position.overlap = null;
            }
        } else if (position.hasOwnCommit() || (lacksRewind && position.hasOffset() && update.isSubscribed(position))) {
            long timeMs = event.timeMs();
            Overlap overlap = position.overlap == null ? Overlap.start(timeMs) : position.overlap;
            boolean advance = remote
                    && previous != null
                    && !previous.progress()
                            .position()
                            .equals(received.progress().position());
            if (advance) {
                OverlapRules.checkOutlasted(update, position, received, timeMs);
            }
            position.overlap = advance
                    ? overlap.addRemoteAdvance(received.getSite(), timeMs, update.settings.maxOverlapMs())
                    : overlap.addRemoteChange(timeMs);
        }
    }

    /** Relates the local commit, whose checkpoint was {@code converted}, to a checkpoint that this site had exported. */
    private static void regainCheckpoint(
            GroupUpdate update, Position position, @Nullable Checkpoint converted, Checkpoint returned) {
        boolean provisional = position.hasFlag(Flag.PROVISIONAL);
        // The log is intact, so its last offset continues the returned one. Otherwise only the starts can be unstored.
        VersionVector baseRewinds = returned.version().baseRewinds();
        boolean continues = provisional
                || (baseRewinds != null && position.lineage.rewinds().includes(baseRewinds))
                || (converted != null
                        && converted.progress().equals(returned.progress())
                        && !position.lineage.isUnrelated(returned.getLineage()))
                || (!position.lineage.lacksRewind(returned.getLineage())
                        && !position.lineage.isUnrelated(returned.getLineage()));
        if (!position.hasOwnCommit()) {
            return;
        }
        if (!continues) {
            long timestampMs = position.recordTimestampMs;
            Lineage separate = CommitRules.separateLineage(update, position, position.lineage, timestampMs);
            if (!separate.equals(position.lineage)) {
                CommitRules.exportOffset(update, position, Version.of(update.site, separate), timestampMs);
            }
            return;
        }
        Lineage lineage = position.lineage.join(returned.getLineage());
        List<String> conflictSites =
                returned.getLineage().includes(lineage) ? returned.version().conflictSites() : List.of();
        Version version = Version.of(update.site, lineage)
                .withConflict(conflictSites)
                .withBaseRewinds(returned.getLineage().includes(lineage) ? baseRewinds : null);
        if (!lineage.equals(position.lineage) && position.pendingCommit != null) {
            position.pendingCommit = position.pendingCommit.toAdvance(version);
            position.earlierCommit = null;
        }
        position.lineage = lineage;
        if (converted == null) {
            return;
        }
        // The offset's lineage can have a concurrent rewind, with which the checkpoint would supersede its own
        // continuations.
        Lineage exported = converted.getLineage().join(returned.getLineage());
        if (!position.checkpoints.contains(converted) || !converted.getLineage().equals(exported)) {
            Checkpoint current = position.findCheckpoint(update.site, exported);
            if (current == null || mayBeFurther(converted.progress(), current.progress())) {
                CheckpointRules.putCheckpoint(update, position, converted.withVersion(version.withLineage(exported)));
            } else if (!current.progress()
                    .position()
                    .equals(converted.progress().position())) {
                position.clearFlags(Flag.CONVERTED);
            }
        }
    }

    static boolean mayBeFurther(Progress progress, Progress other) {
        return progress.position().topicId().equals(other.position().topicId())
                && progress.position().offset() > other.position().offset();
    }

    private static void discardGeneration(GroupUpdate update, Position position) {
        position.checkpoints = List.of();
        position.pendingCommit = null;
        position.earlierCommit = null;
        position.awaitedCheckpoint = null;
        position.clearPlannedLineage();
        position.overlap = null;
        position.unclamped = null;
        position.clampedEndOffset = 0;
        position.flags &= Position.toMask(Flag.UNVERIFIED);
        if (!position.hasOffset() && !position.hasFlag(Flag.UNVERIFIED)) {
            position.state = State.ABSENT;
            position.lineage = update.createRootLineage();
        }
    }
}
