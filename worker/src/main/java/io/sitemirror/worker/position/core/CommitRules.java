package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.core.Position.Flag;
import io.sitemirror.worker.position.core.Position.State;
import java.util.List;

/** Classifies the commits of applications and operators as starts, advances and rewinds. */
final class CommitRules {
    /** After this many commits in a row that resemble resets, they are those of a consumer that commits no leader epochs. */
    static final int MAX_RESET_COUNT = 4;

    /** KafkaJS resets a group to the log end by joining it and committing this value. From others it means no offset. */
    private static final long LATEST_OFFSET = -1;

    private CommitRules() {}

    /** Returns false if {@code commit} has changed nothing that a successor needs. */
    static boolean applyCommit(GroupUpdate update, Position position, GroupEvent.Committed commit) {
        if (commit.recordOffset() <= position.recordOffset) {
            return false;
        }
        boolean toLogEnd = commit.offset() == LATEST_OFFSET && update.isSubscribed(position) && position.hasOffset();
        long pendingOffset = toLogEnd ? PendingCommit.LOG_END : commit.offset();
        if (pendingOffset < 0 && pendingOffset != PendingCommit.LOG_START) {
            RemovalRules.applyRemoval(update, position, commit.recordOffset(), commit.timestampMs());
            return true;
        }
        long offset = Math.max(0, pendingOffset);
        boolean suspended = update.group.isSuspended(commit.timeMs());
        boolean followsDeletion = suspended || update.group.uncheckedRemovalCount > 0;
        recordActivity(update, position, commit, followsDeletion);
        if (position.hasFlag(Flag.OVERWRITTEN)) {
            undoOverwrite(update, position);
        }
        boolean resemblesReset = commit.leaderEpoch() < 0 && !commit.transactional() && !update.isSubscribed(position);
        boolean current = position.lineage.generation() == update.group.facts.generation();
        boolean repeated = current && position.hasOffset() && offset == position.offset;
        boolean changed = !repeated
                || !position.hasOwnCommit()
                || position.metadataHash != commit.metadata().hashCode();
        boolean stored = changed
                || position.resetCount != 0
                || isRepetitionStored(
                        update.isSubscribed(position),
                        position.recordTimestampMs,
                        commit.timestampMs(),
                        update.settings);
        // Only an idle assign() consumer also commits the offset that it has fetched, without members or a leader
        // epoch.
        boolean resetsTranslation =
                position.hasTranslation() && update.group.facts.traits().contains(GroupFacts.Trait.SUBSCRIBES);
        boolean foreign = isForeign(position, commit);
        if (changed) {
            if (!position.hasOwnCommit()
                    || mayFollowRestart(
                            update.isSubscribed(position),
                            position.recordTimestampMs,
                            commit.timestampMs(),
                            update.settings)) {
                position.setFlag(Flag.RESTARTED, true);
            }
            PendingCommit.Kind kind = current && (position.hasOffset() || position.hasFlag(Flag.UNVERIFIED))
                    ? classifyChange(
                            update, position, commit, offset, resemblesReset && (!repeated || resetsTranslation))
                    : classifyStart(position, current && suspended);
            Version version = foreign
                    ? Version.of(update.site, update.createRootLineage()).toFallback()
                    : assignVersion(update, position, commit, kind, current && followsDeletion);
            addCommit(
                    update,
                    position,
                    commit,
                    version,
                    version.fallback() ? PendingCommit.Kind.ADVANCE : kind,
                    pendingOffset);
        }
        // Counted, a backward commit and those of another replicator would later be reclassified as new resets.
        int formerCount = offset < position.offset && position.resetCount < MAX_RESET_COUNT ? 0 : position.resetCount;
        position.resetCount = resemblesReset && !foreign
                ? Math.min(MAX_RESET_COUNT, formerCount + (offset == position.offset ? 0 : 1))
                : 0;
        if (commit.stateMissing()) {
            position.setFlag(Flag.PROVISIONAL, true);
        }
        position.state = State.COMMITTED;
        position.offset = offset;
        position.metadataHash = commit.metadata().hashCode();
        position.recordOffset = commit.recordOffset();
        position.recordTimestampMs = commit.timestampMs();
        position.lastCommitOffset = offset;
        position.lastCommitTimeMs = commit.timeMs();
        return stored;
    }

    /**
     * A successor does not replay an unchanged commit. It needs its time to tell a deletion from an expiry, and to know that
     * a consumer without a membership is running.
     */
    static boolean isRepetitionStored(
            boolean subscribed, long previousTimestampMs, long timestampMs, GroupSettings settings) {
        long intervalMs = Math.max(1, settings.getRefreshIntervalMs());
        return !subscribed || previousTimestampMs / intervalMs != timestampMs / intervalMs;
    }

    /** Only a pause between its commits shows that a consumer without a membership has stopped. */
    static boolean mayFollowRestart(
            boolean subscribed, long previousTimestampMs, long timestampMs, GroupSettings settings) {
        return !subscribed && !hasRecentCommit(previousTimestampMs, settings, timestampMs);
    }

    /** Returns whether a consumer has committed the position within the activity timeout before {@code timeMs}. */
    static boolean hasRecentCommit(long lastCommitTimeMs, GroupSettings settings, long timeMs) {
        return lastCommitTimeMs != 0 && Math.abs(timeMs - lastCommitTimeMs) < settings.activityTimeoutMs();
    }

    /** Makes {@code commit} the pending commit of {@code position}, and its lineage that of the offset. */
    static void setPendingCommit(GroupUpdate update, Position position, PendingCommit commit) {
        PendingCommit previous = position.pendingCommit;
        Lineage lineage = commit.version().lineage();
        if (previous == null || !previous.version().equals(commit.version())) {
            position.earlierCommit = null;
        } else if (position.earlierCommit == null) {
            position.earlierCommit = previous;
        }
        if (!position.joinLineages().includes(lineage)) {
            update.requireStore(position);
        }
        position.pendingCommit = commit;
        position.lineage = lineage;
        position.clearPlannedLineage();
        position.awaitedCheckpoint = null;
        position.clearFlags(Flag.CONVERTED, Flag.REPLAY_CHECKED, Flag.SEED_SPECULATIVE);
    }

    /** Returns a version that supersedes every known one, and so ends the conflicts that they show. */
    static Version createSupersedingVersion(GroupUpdate update, Position position, long timestampMs) {
        Lineage known = position.joinLineages().join(update.createRootLineage());
        return Version.of(update.site, known.addRewind(update.site, known, timestampMs));
    }

    /** Makes the committed offset, which may be a translation, this site's commit with {@code version}. */
    static void exportOffset(GroupUpdate update, Position position, Version version, long timeMs) {
        PendingCommit pending = position.pendingCommit;

        setPendingCommit(
                update,
                position,
                pending != null
                        ? pending.withVersion(version)
                        : new PendingCommit(
                                version,
                                PendingCommit.Kind.REWIND,
                                position.offset,
                                OriginPosition.UNKNOWN_EPOCH,
                                position.findMetadata(),
                                timeMs,
                                false));
        position.state = State.COMMITTED;
        position.overlap = null;
        position.unclamped = null;
        position.clampedEndOffset = 0;
    }

    private static void recordActivity(
            GroupUpdate update, Position position, GroupEvent.Committed commit, boolean followsDeletion) {
        Group group = update.group;
        LocalFacts local = update.local;
        if (followsDeletion && local.hasRemovals) {
            RemovalRules.resetRemovedPositions(update, position.partition);
        }

        RemovalRules.acknowledgeDeletions(update, position.partition);
        // No translation replaces the last commit of a protected site, so only a pause shows that its run has ended.
        boolean continuesRun = position.hasOwnCommit()
                && (!update.settings.protectsOffsets()
                        || hasRecentCommit(position.lastCommitTimeMs, update.settings, commit.timeMs()));
        if (group.facts.isOutlasted(update.site)
                || (local.movedAway && local.memberTopics.isEmpty() && !continuesRun)) {
            group.facts = group.facts.startRun(update.site);
        }
        // A consumer without a membership shows no subscription, so it may be a trial of another site's members.
        if (local.memberTopics.isEmpty()
                && !position.hasOwnCommit()
                && group.facts.traits().contains(GroupFacts.Trait.SUBSCRIBES)) {
            group.facts = group.facts.addTrait(GroupFacts.Trait.SHARES_TOPICS);
        }
        local.hasRemovals = false;
        local.membersUnconfirmedUntilMs = 0;
        local.movedAway = false;
        group.facts = group.facts.addActivity(commit.timeMs(), update.settings.getRefreshIntervalMs());
        if (commit.leaderEpoch() >= 0) {
            group.facts = group.facts.addTrait(GroupFacts.Trait.COMMITS_EPOCHS);
        }
        MemberRules.recordCommit(update, position);
    }

    /** The members are alive and have not rebalanced, so they have never fetched the translation. */
    private static void undoOverwrite(GroupUpdate update, Position position) {
        position.offset = position.lastCommitOffset;
        position.lineage = position.listCheckpoints(update.site).stream()
                .map(Checkpoint::getLineage)
                .findFirst()
                .orElseGet(update::createRootLineage);
        position.unclamped = null;
        position.clearFlags(Flag.OVERWRITTEN, Flag.UNEXPLAINED_REWIND);
    }

    private static PendingCommit.Kind classifyStart(Position position, boolean suspended) {
        if (position.state == State.RESET_POLICY && !suspended && Lineage.ROOT.lacksRewind(position.lineage)) {
            return PendingCommit.Kind.ADVANCE;
        }
        return suspended ? PendingCommit.Kind.RESTART : PendingCommit.Kind.START;
    }

    private static PendingCommit.Kind classifyChange(
            GroupUpdate update, Position position, GroupEvent.Committed commit, long offset, boolean resemblesReset) {
        // Compaction may have removed an unread rewind together with an unverified offset.
        boolean rewind = offset < position.offset
                || position.hasFlag(Flag.UNVERIFIED)
                || (position.hasFlag(Flag.UNEXPLAINED_REWIND) && !position.hasUnknownRewind())
                || (resemblesReset && isReset(update, position, commit));
        if (rewind
                && resemblesReset
                && offset > position.getCommittedOffset()
                && commit.adoption() == GroupEvent.Adoption.AFTER_PREFIX_WITHOUT_WORKER) {
            // After a rollback, MirrorMaker 2 commits only higher offsets, only for empty groups, and while no worker
            // runs.
            return PendingCommit.Kind.POSSIBLY_FOREIGN;
        }
        return rewind ? PendingCommit.Kind.REWIND : PendingCommit.Kind.ADVANCE;
    }

    /** Returns whether a forward commit without members and without a leader epoch is an operator's. */
    private static boolean isReset(GroupUpdate update, Position position, GroupEvent.Committed commit) {
        if (update.group.facts.distinguishesResets() && position.resetCount < MAX_RESET_COUNT) {
            return true;
        }
        boolean running = position.hasOwnCommit()
                && hasRecentCommit(position.recordTimestampMs, update.settings, commit.timestampMs());
        // A higher offset can rewind the group only if another site may be further.
        return !running
                && (!position.hasOwnCommit()
                        || update.select(position).winners().stream()
                                .anyMatch(winner -> !winner.site().equals(update.site)));
    }

    /** The group turns out to commit leader epochs or to have members, so an advance without either was a reset. */
    static void reclassifyAdvance(GroupUpdate update, Position position) {
        // Another replicator's commits have no leader epoch either.
        boolean foreign =
                position.listVersions().stream().anyMatch(own -> own.site().equals(update.site) && own.fallback());
        if (!foreign && position.hasOwnCommit() && position.resetCount > 1 && position.resetCount < MAX_RESET_COUNT) {
            long timestampMs = position.recordTimestampMs;
            exportOffset(
                    update,
                    position,
                    Version.of(
                            update.site, position.lineage.addRewind(update.site, position.joinLineages(), timestampMs)),
                    timestampMs);
        }
    }

    private static boolean isForeign(Position position, GroupEvent.Committed commit) {
        return commit.adoption() == GroupEvent.Adoption.UNADOPTED_COPY
                || (commit.adoption() == GroupEvent.Adoption.IN_PREFIX
                        && commit.leaderEpoch() < 0
                        && position.checkpoints.isEmpty());
    }

    private static Version assignVersion(
            GroupUpdate update,
            Position position,
            GroupEvent.Committed commit,
            PendingCommit.Kind kind,
            boolean followsDeletion) {
        String site = update.site;
        long timestampMs = commit.timestampMs();
        Selection selection = update.select(position);
        if (kind == PendingCommit.Kind.START || kind == PendingCommit.Kind.RESTART) {
            return followsDeletion && RemovalRules.canReset(update, position)
                    ? RemovalRules.createRestartVersion(update, position)
                    : Version.of(site, update.createRootLineage().addStart(site, timestampMs));
        }
        if (selection.isConflict() && !selection.includesSite(site)) {
            return OverlapRules.declareConflict(update, position, selection.participants(), timestampMs);
        }
        boolean followsOwner = selection.isIndependent() && !selection.isConflict() && position.hasTranslation();
        if (selection.decided() || followsOwner) {
            return createSupersedingVersion(update, position, timestampMs);
        }
        if (kind == PendingCommit.Kind.ADVANCE
                && position.hasFlag(Flag.RESTORED_UNDER_MEMBERS)
                && position.hasFlag(Flag.REACHED)
                && commit.offset() > position.offset
                && !selection.isIndependent()) {
            // The members may have found no offset, and started at the log end.
            List<String> sites = selection.winners().stream()
                    .map(Version::site)
                    .filter(other -> !other.equals(site))
                    .toList();
            if (!sites.isEmpty()) {
                return OverlapRules.declareConflictOfStarts(update, position, sites, timestampMs);
            }
        }
        Lineage lineage = position.lineage;
        if (kind == PendingCommit.Kind.ADVANCE
                && position.hasFlag(Flag.UNFETCHED)
                && commit.offset() > position.offset) {
            // Members that found no offset do not replay the rewinds of a later translation, which still supersede
            // their run.
            lineage = position.hasFlag(Flag.REACHED) ? lineage.withoutRewinds() : lineage;
        }
        List<String> conflictSites = List.of();
        for (Version own : position.listVersions()) {
            if (own.site().equals(site)) {
                // Without the starts that a former owner knew, the site's own checkpoint would replace this commit.
                boolean continues = !lineage.isUnrelated(own.lineage()) && !lineage.lacksRewind(own.lineage());
                lineage = continues || own.fallback() ? lineage.join(own.lineage()) : lineage;
                conflictSites = selection.isIndependent() ? own.conflictSites() : List.of();
            }
        }
        if (kind != PendingCommit.Kind.ADVANCE) {
            lineage = lineage.addRewind(site, position.joinLineages(), timestampMs);
            // An offset that reflects this rewind follows its commit in the log.
            return Version.of(site, lineage)
                    .withConflict(conflictSites)
                    .withBaseRewinds(VersionVector.EMPTY.raiseCounter(
                            site, lineage.rewinds().getCounter(site)));
        }
        // Each busy position declares a conflict itself, which then outlasts the deletion of the others' topics.
        Selection ownSelection = Selection.of(position.listVersions(), update.settings);
        if (!ownSelection.isIndependent() && position.hasOwnCommit()) {
            Version timedOut = OverlapRules.checkOverlap(update, position, ownSelection, commit);
            if (timedOut != null) {
                return timedOut;
            }
        }
        return Version.of(site, separateLineage(update, position, lineage, timestampMs))
                .withConflict(conflictSites)
                .withBaseRewinds(OverlapRules.findBaseRewinds(update, position, lineage));
    }

    /**
     * Adds a start to {@code lineage} if it lacks a rewind of a checkpoint that this site has lost and regained. That checkpoint
     * still supersedes the commit, but no longer replaces it, so that all sites can report what the rewind repeats.
     */
    static Lineage separateLineage(GroupUpdate update, Position position, Lineage lineage, long timestampMs) {
        return position.listCheckpoints(update.site).stream()
                .map(Checkpoint::getLineage)
                .filter(own -> own.includes(lineage) && lineage.lacksRewind(own))
                .findFirst()
                // The known starts keep the commit related to the other sites' checkpoints.
                .map(own -> lineage.join(own.withoutRewinds()).addStart(update.site, timestampMs))
                .orElse(lineage);
    }

    private static void addCommit(
            GroupUpdate update,
            Position position,
            GroupEvent.Committed commit,
            Version version,
            PendingCommit.Kind kind,
            long offset) {
        PendingCommit previous = position.pendingCommit;
        boolean continuesStart = previous != null
                && position.hasOwnCommit()
                && previous.kind() == PendingCommit.Kind.START
                && kind == PendingCommit.Kind.ADVANCE;
        if (position.unclamped != null) {
            position.clampedEndOffset = position.unclamped.offset();
        }
        if (kind != PendingCommit.Kind.ADVANCE) {
            position.clampedEndOffset = 0;
        }
        if (kind != PendingCommit.Kind.ADVANCE || (commit.leaderEpoch() < 0 && offset != position.offset)) {
            position.unclamped = null;
        }
        setPendingCommit(
                update,
                position,
                new PendingCommit(
                        version,
                        continuesStart ? PendingCommit.Kind.START : kind,
                        offset,
                        commit.leaderEpoch(),
                        MetadataPolicy.selectMetadata(commit.metadata(), update.settings),
                        commit.timestampMs(),
                        commit.transactional()));
        position.setFlag(Flag.USED, true);
        position.clearFlags(
                Flag.CONFIRMED,
                Flag.REACHED,
                Flag.REFRESH_DUE,
                Flag.RESET_DUE,
                Flag.UNVERIFIED,
                Flag.UNEXPLAINED_REWIND,
                Flag.UNFETCHED,
                Flag.RESTORED_UNDER_MEMBERS);
    }
}
