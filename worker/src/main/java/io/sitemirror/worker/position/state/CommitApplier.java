package io.sitemirror.worker.position.state;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.CommitDetails;
import io.sitemirror.worker.position.model.Lineage;
import io.sitemirror.worker.position.model.MergeResult;
import io.sitemirror.worker.position.model.TranslationState;
import io.sitemirror.worker.position.model.VersionVector;
import io.sitemirror.worker.position.query.StreamsDetector;
import io.sitemirror.worker.position.wire.WireCheckpoint;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the commits of applications and operators to a {@link ShardState}, and assigns their versions. */
public final class CommitApplier {
    /** The offset of a commit whose conversion looks up the log end. */
    public static final long LOG_END_OFFSET = Long.MAX_VALUE;

    /** The rewinds of one site within this time are taken for one reset of the group. */
    private static final long MAX_RESET_DURATION_SECONDS = 10;

    private final ShardState state;

    public CommitApplier(ShardState state) {
        this.state = state;
    }

    /**
     * Applies {@code commit}.
     *
     * @param timestampMs the record's timestamp, so that a successor that replays it derives the same version
     * @param timeMs when the commit counts as activity
     */
    public void applyCommit(
            PositionState position,
            GroupRecord.OffsetCommit commit,
            boolean transactional,
            long timestampMs,
            long timeMs) {
        CommitHistory history = position.getHistory();
        CheckpointVersion own = position.findVersion(state.getScope().site());
        position.setCommitTimestampMs(timestampMs);
        if (position.isDisplaced()) {
            undoDisplacement(position, own, commit);
        }
        if (position.isSubscribed()) {
            position.group.recordMemberCommit(
                    commit.leaderEpoch() < 0
                            && (commit.offset() < position.getCommittedOffset() || commit.offset() == LOG_END_OFFSET),
                    timestampMs);
        }
        boolean historyChanged = history.isChangedBy(commit);
        boolean resemblesReset = commit.leaderEpoch() < 0
                && !transactional
                && !position.isSubscribed()
                && commit.offset() != position.getCommittedOffset();
        // The group's consumers commit leader epochs or subscribe, so that this commit is not theirs.
        boolean explicitReset = resemblesReset
                && (history.hasLeaderEpoch()
                        || ((!history.isRunningAt(timestampMs) || history.followsTranslation())
                                && wasCommittedByMember(position)));
        boolean reset = explicitReset
                || (resemblesReset
                        && (!history.isRunningAt(timestampMs)
                                || (history.followsTranslation() && wasCommittedWithLeaderEpoch(position)))
                        && mayBeBehindOtherSite(position));
        boolean mayBeAdvance = mayBeAdvance(position, commit, explicitReset);
        if (!explicitReset && RewindAmbiguity.mayOverwriteRewind(position, own, commit)) {
            reportUnconfirmedReplay(position, timeMs);
        }
        boolean disregarded = recordHistory(position, commit, timestampMs, timeMs) && !explicitReset;
        if (explicitReset) {
            history.clearDisregardedTranslations();
        }
        if (!reset && precedesRegainedRewind(position, commit, timeMs)) {
            state.setCommittedOffset(position, commit.offset(), commit.metadata(), true);
            state.activeSites.recordLocalCommit(position);
            return;
        }
        if (commit.offset() == position.getCommittedOffset() && !isRepetitionExported(position, commit)) {
            if (historyChanged || isActivityStored(position)) {
                state.requestStore(position);
            }
            state.activeSites.recordLocalCommit(position);
            return;
        }
        boolean absent = position.getCommittedOffset() == PositionState.NO_OFFSET;
        if (absent) {
            state.groupsToSeed.add(position.group);
            detectReuse(position, timestampMs);
        }
        boolean arrives = absent && state.recreations.continueLineage(position) && !state.isReplaying();
        boolean foreign = isForeignTranslation(position, commit);
        // An absent offset that has a lineage was compacted, possibly together with an unread rewind.
        boolean rewind = (absent || reset || commit.offset() < position.getCommittedOffset()) && !foreign && !arrives;
        // After a rollback, MirrorMaker 2 commits only higher offsets, only for empty groups, and while no worker runs.
        boolean possiblyForeign = resemblesReset
                && state.isReplaying()
                && commit.offset() > position.getCommittedOffset()
                && state.getScope().isAfterAdoptedPrefix(position.partition, commit.offset());
        if (!rewind && commit.offset() > position.getCommittedOffset()) {
            dropUnfetchedRewinds(position);
        }
        CheckpointVersion version = assignVersion(position, own, rewind, disregarded, foreign, timestampMs);
        version = state.recovery.continueTranslation(position, version);
        boolean ambiguous = (own != null && own.lineage().equals(version.lineage()))
                ? own.details().ambiguousRewind()
                : rewind && mayBeAdvance && position.getLineage() != null;
        version = ambiguous ? version.withDetails(version.details().withAmbiguousRewind()) : version;
        version = addCommitFacts(position, commit, version, own, foreign && resemblesReset);
        if (position.getUnclamped() != null) {
            position.setClampedEndOffset(position.getUnclamped().offset());
        }
        if (rewind || (commit.leaderEpoch() < 0 && commit.offset() != position.getCommittedOffset())) {
            state.setUnclamped(position, null);
        }
        String metadata = commit.metadata().length() > WireCheckpoint.MAX_LONG_METADATA_LENGTH ? "" : commit.metadata();
        position.addCommit(
                new PositionState.LocalCommit(version, commit.offset(), commit.leaderEpoch(), metadata, timestampMs),
                rewind);
        if (possiblyForeign) {
            position.markCommitPossiblyForeign();
        }
        state.setCommittedOffset(position, commit.offset(), commit.metadata(), false);
        state.activeSites.recordLocalCommit(position);
    }

    /** Members that found no offset do not replay the rewinds of a later translation, which therefore still supersede their run. */
    private static void dropUnfetchedRewinds(PositionState position) {
        Lineage lineage = position.getLineage();
        if (lineage != null
                && position.mayHaveStartedWithoutOffset()
                && position.mergeVersions().getKind() == CheckpointVersion.Kind.COMMIT) {
            position.setLineage(new Lineage(lineage.startId(), VersionVector.EMPTY));
        }
    }

    /** Returns {@code version} with what {@code commit} shows about its client. {@code own} is this site's previous version. */
    private CheckpointVersion addCommitFacts(
            PositionState position,
            GroupRecord.OffsetCommit commit,
            CheckpointVersion version,
            @Nullable CheckpointVersion own,
            boolean foreign) {
        // Compaction can remove the subscription that preceded a replayed commit.
        List<String> patterns = position.group.getTopicsToSeed().contains(position.partition.topic())
                ? position.group.getPatterns()
                : Objects.requireNonNullElse(own, version).details().patterns();
        return state.internVersion(version.withDetails(version.details()
                .withCommitFacts(patterns, foreign, isStatefulApplication(position, commit))
                .withAssignedEpoch(patterns == null && position.getHistory().hasLeaderEpoch())));
    }

    /** An idle member's commit equals an {@code explicitReset} once compaction has removed its subscription and the previous offset. */
    private boolean mayBeAdvance(PositionState position, GroupRecord.OffsetCommit commit, boolean explicitReset) {
        boolean compacted = state.isReplaying()
                && position.getCommittedOffset() == PositionState.NO_OFFSET
                && !position.isRemoved();
        return (!explicitReset || compacted) && RewindAmbiguity.mayBeAdvance(position, commit);
    }

    /**
     * Returns whether {@code commit} continues a restored offset, which this site's regained rewind is still to replace. Like
     * another site's rewind, that one is overridden after {@code groups.max-overlap}.
     */
    private boolean precedesRegainedRewind(PositionState position, GroupRecord.OffsetCommit commit, long timeMs) {
        long regainedMs = position.getRegainedRewindTimeMs();
        if (regainedMs == 0 || commit.offset() < position.getCommittedOffset()) {
            return false;
        }
        if (commit.offset() == position.getCommittedOffset()
                || timeMs - regainedMs < state.getScope().groups().maxOverlap().toMillis()) {
            return true;
        }
        position.group.setOverriddenRewind(new GroupState.OverriddenRewind(
                position.partition, state.getScope().site(), timeMs, false));
        state.groupsToSeed.add(position.group);
        return false;
    }

    private void reportUnconfirmedReplay(PositionState position, long timeMs) {
        position.group.setOverriddenRewind(new GroupState.OverriddenRewind(
                position.partition, position.mergeVersions().winners().get(0).site(), timeMs, true));
        state.groupsToSeed.add(position.group);
    }

    /** The members are alive and have not rebalanced, so they never read the translation. */
    private void undoDisplacement(
            PositionState position, @Nullable CheckpointVersion own, GroupRecord.OffsetCommit commit) {
        state.setUnclamped(position, null);
        state.setCommittedOffset(position, position.getHistory().getOffset(), commit.metadata(), false);
        position.setLineage(own == null ? Lineage.ROOT : own.lineage());
        position.clearDisplacement();
    }

    /** A reset has no metadata, and leaves an application stateful for as long as its internal topics exist. */
    private boolean isStatefulApplication(PositionState position, GroupRecord.OffsetCommit commit) {
        StreamsDetector detector = state.getScope().streamsDetector();
        if (!commit.metadata().isEmpty()) {
            return detector.isStatefulApplication(position.group.name, Stream.of(commit.metadata()));
        }
        return commit.leaderEpoch() < 0
                && !position.isSubscribed()
                && position.getVersions().stream()
                        .anyMatch(version -> version.details().statefulStreams())
                && detector.hasInternalTopics(position.group.name);
    }

    /**
     * Requests seeds for the removed offsets of the group, or of the topic, if {@code committed} is the first to have one
     * again. Single offsets of an {@code assign()} consumer expire while it runs, which changes nothing at other sites.
     */
    private void detectReuse(PositionState committed, long timestampMs) {
        Collection<PositionState> positions = committed.group.positions.values();
        if (committed.group.hasOwnCommit()) {
            if (!committed.isRemoved() && !state.restarts.hasLostDeletedRun(committed)) {
                return;
            }
            positions = positions.stream()
                    .filter(position -> position.partition.topic().equals(committed.partition.topic()))
                    .toList();
        }
        if (positions.stream().noneMatch(PositionState::hasOwnCommit)) {
            positions.forEach(position -> state.restarts.restoreDeletedRun(position, timestampMs));
            positions.stream().filter(PositionState::isRemoved).forEach(position -> {
                position.setSeedDue(true);
                state.requestStore(position);
            });
        }
    }

    /** Applies the arrival of the first member at {@code timeMs}. */
    public void applyJoin(GroupState group, long timeMs) {
        state.activeSites.recordJoin(group, timeMs);
    }

    /**
     * Applies the departure of the last member, which subscribed to {@code topics}. Many clients never commit an idle
     * partition. Its translation becomes this site's commit, so that it expires or is deleted where the group last ran.
     *
     * @param presumedDead whether translations have replaced the members' commits
     */
    public void applyDeparture(GroupState group, Set<String> topics, boolean presumedDead) {
        state.activeSites.recordDeparture(group);
        List<PositionState> positions = group.positions.values().stream()
                .filter(position -> topics.contains(position.partition.topic()))
                .toList();
        boolean hasCommitted = !presumedDead
                && positions.stream()
                        .anyMatch(position ->
                                position.hasOwnCommit() && position.getHistory().getTimeMs() != 0);
        for (PositionState position : positions) {
            position.recordDeparture();
            state.requestStore(position);
            if (hasCommitted) {
                continueIdleTranslation(position);
            }
        }
    }

    private void continueIdleTranslation(PositionState position) {
        Lineage lineage = position.getLineage();
        MergeResult merge = position.mergeVersions();
        if (position.hasExactTranslation()
                && lineage != null
                && merge.getKind() == CheckpointVersion.Kind.COMMIT
                && !merge.isIndependent()) {
            state.withholdExport(position);
            CheckpointVersion version = CheckpointVersion.startRun(
                    position.getVersions(), state.getScope().site(), lineage, state.getCurrentTimeMillis());
            state.exportCommittedOffset(
                    position,
                    state.internVersion(
                            version.withDetails(new CommitDetails(position.group.getPatterns(), true, null))));
        }
    }

    /**
     * A successor does not replay an unchanged commit, and would find an {@code assign()} consumer inactive. It would
     * then replace the offset, or take the next commit without a leader epoch for a reset.
     */
    private static boolean isActivityStored(PositionState position) {
        return !position.isSubscribed()
                && (position.getHistory().hasSlowInterval()
                        || !position.getHistory().hasLeaderEpoch()
                        || position.getTranslationState() == TranslationState.ACTIVE);
    }

    /** Records {@code commit}, and returns whether it is the second in a row that disregards a translation. */
    private static boolean recordHistory(
            PositionState position, GroupRecord.OffsetCommit commit, long timestampMs, long timeMs) {
        CommitHistory history = position.getHistory();
        long offset = commit.offset();
        boolean conflict = false;
        if (position.isImported()) {
            if (offset >= history.getOffset() && offset < position.getCommittedOffset()) {
                conflict = history.getOffset() != PositionState.NO_OFFSET
                        && offset > history.getOffset()
                        && history.recordDisregardedTranslation();
            } else if (position.getCommittedOffset() > history.getOffset() || offset < history.getOffset()) {
                // A group that moves back and forth at regular times has no slow commit interval.
                history.recordDeparture();
            }
        }
        boolean arrives = position.isImported()
                && (offset != position.getCommittedOffset() || wasCommittedWithLeaderEpoch(position));
        history.recordCommit(commit, timestampMs, timeMs, position.isSubscribed());
        if (arrives) {
            history.recordReplacedTranslation();
        }
        return conflict;
    }

    private CheckpointVersion assignVersion(
            PositionState position,
            @Nullable CheckpointVersion own,
            boolean rewind,
            boolean disregarded,
            boolean foreign,
            long timestampMs) {
        String site = state.getScope().site();
        List<CheckpointVersion> known = position.getVersions();
        MergeResult merge = position.mergeVersions();
        Lineage lineage = position.getLineage();
        boolean continues =
                own != null && own.kind() == CheckpointVersion.Kind.COMMIT && !position.isImported() && !rewind;
        if (merge.isConflict() || (merge.isIndependent() && !position.isImported())) {
            return own != null && continues && own.declaresConflict()
                    ? own
                    : declareConflict(position, merge.participants(), timestampMs);
        }
        if (merge.winners().stream().anyMatch(CheckpointVersion::declaresConflict) || merge.isIndependent()) {
            // An owner or a deletion has decided the conflict.
            return CheckpointVersion.createAfter(known, site, Set.of(), timestampMs);
        }
        if (lineage == null) {
            return startLineage(position, merge, foreign, timestampMs);
        }
        if (disregarded
                && merge.winners().stream().anyMatch(winner -> !winner.site().equals(site))) {
            return declareConflict(
                    position,
                    merge.winners().stream()
                            .filter(winner -> !winner.passive())
                            .map(CheckpointVersion::site)
                            .toList(),
                    timestampMs);
        }
        if (rewind) {
            return CheckpointVersion.createRewind(known, site, lineage, timestampMs);
        }
        CheckpointVersion timedOut = continues ? checkOverlap(position, merge, lineage, timestampMs) : null;
        if (timedOut != null) {
            state.withholdExport(position);
            return timedOut;
        }
        return own != null && continues && !own.passive() && own.lineage().equals(lineage)
                ? own
                : CheckpointVersion.startRun(known, site, lineage, timestampMs);
    }

    private CheckpointVersion startLineage(
            PositionState position, MergeResult merge, boolean foreign, long timestampMs) {
        String site = state.getScope().site();
        List<CheckpointVersion> known = position.getVersions();
        CheckpointVersion seed = merge.getKind() == CheckpointVersion.Kind.SEED ? position.findVersion(site) : null;
        if (seed != null
                && merge.includesSite(site)
                && seed.isRewind()
                && seed.lineage().includes(CheckpointVersion.joinLineages(known))) {
            // The seed has superseded the deleted group, and other sites' runs may have started on it.
            return CheckpointVersion.startRun(known, site, seed.lineage(), timestampMs);
        }
        CheckpointVersion own = position.findVersion(site);
        // The group can start at another site on the translation of this site's checkpoint.
        if (own != null && followsRecreation(position)) {
            return CheckpointVersion.startRun(known, site, own.lineage(), timestampMs);
        }
        // Another replicator's translation continues any lineage.
        long startId = foreign ? 0 : Lineage.createStartId(site, timestampMs);
        return merge.getKind() == CheckpointVersion.Kind.COMMIT
                        || known.stream()
                                .allMatch(version -> version.kind() == CheckpointVersion.Kind.SEED
                                        && Lineage.ROOT.includes(version.lineage()))
                ? CheckpointVersion.startRun(known, site, new Lineage(startId, VersionVector.EMPTY), timestampMs)
                : CheckpointVersion.createRewind(
                        known,
                        site,
                        new Lineage(
                                startId, CheckpointVersion.joinLineages(known).rewinds()),
                        timestampMs);
    }

    /** Returns whether this site's checkpoint has all known rewinds, and is in a former incarnation of its own topic. */
    private boolean followsRecreation(PositionState position) {
        MirrorScope scope = state.getScope();
        Checkpoint own = position.findCheckpoint(scope.site());
        return own != null
                && own.version().lineage().includes(CheckpointVersion.joinLineages(position.getVersions()))
                && scope.includesPartition(position.partition)
                && scope.isOrigin(position.partition)
                && !own.position().topicId().equals(scope.findLocalTopicId(position.partition));
    }

    /** Returns the version of an advance that proves a conflict or overrides a rewind, otherwise null. */
    private @Nullable CheckpointVersion checkOverlap(
            PositionState position, MergeResult merge, Lineage lineage, long timestampMs) {
        boolean lacksRewind = !lineage.includes(CheckpointVersion.joinLineages(merge.winners()));
        if (!lacksRewind && !position.hasOverlap()) {
            return null;
        }
        long nowMs = state.getCurrentTimeMillis();
        long maxOverlapMs = state.getScope().groups().maxOverlap().toMillis();
        Overlap overlap = position.getOrCreateOverlap(nowMs);
        Set<String> independentSites = new HashSet<>();
        overlap.recordLocalAdvance(maxOverlapMs, nowMs, independentSites);
        if (!independentSites.isEmpty()) {
            return declareConflict(position, independentSites, timestampMs);
        }
        if (!lacksRewind || nowMs - overlap.getRemoteChangeMs() < maxOverlapMs) {
            return null;
        }
        position.group.setOverriddenRewind(new GroupState.OverriddenRewind(
                position.partition, merge.winners().get(0).site(), nowMs, false));
        overrideIdlePositions(position, nowMs - maxOverlapMs / 2);
        position.group
                .positions
                .values()
                .forEach(idle -> undoRewind(idle, merge.winners().get(0)));
        state.groupsToSeed.add(position.group);
        return CheckpointVersion.createAfter(
                position.getVersions(), state.getScope().site(), Set.of(), timestampMs);
    }

    /** Extends the override in {@code advanced} to the group's other rewinds that arrived before {@code maxArrivalMs}. */
    private void overrideIdlePositions(PositionState advanced, long maxArrivalMs) {
        long nowMs = state.getCurrentTimeMillis();
        for (PositionState position : advanced.group.positions.values()) {
            MergeResult merge = position.mergeVersions();
            if (!position.equals(advanced)
                    && position.getCommittedOffset() != PositionState.NO_OFFSET
                    && position.hasConsumer(nowMs)
                    && !merge.isIndependent()
                    && position.lacksRewind(CheckpointVersion.joinLineages(merge.winners()))
                    && position.getOrCreateOverlap(nowMs).getRemoteChangeMs() <= maxArrivalMs) {
                state.adoptCommittedOffset(position);
            }
        }
    }

    /** An {@code assign()} consumer protects no idle partition, so its part of the {@code overridden} rewind has been committed. */
    private void undoRewind(PositionState position, CheckpointVersion overridden) {
        MergeResult merge = position.mergeVersions();
        if (!position.isImported()
                || position.isSubscribed()
                || position.getUnconvertedCommit() != null
                || merge.getKind() != CheckpointVersion.Kind.COMMIT
                || !merge.winners().stream()
                        .allMatch(winner -> winner.site().equals(overridden.site())
                                && winner.isRewind()
                                && Math.abs(winner.getRun() - overridden.getRun()) <= MAX_RESET_DURATION_SECONDS)) {
            return;
        }
        List<Checkpoint> replaced = position.getCheckpoints();
        replaced.removeIf(checkpoint -> merge.includesSite(checkpoint.getSite()));
        MergeResult former =
                MergeResult.of(replaced.stream().map(Checkpoint::version).toList(), null);
        Checkpoint checkpoint = former.findCurrentCommit(replaced);
        if (checkpoint != null) {
            state.setLocalCheckpoint(position, state.createSupersedingCheckpoint(position, checkpoint));
        }
    }

    private CheckpointVersion declareConflict(PositionState position, Collection<String> otherSites, long timestampMs) {
        Set<String> sites = new HashSet<>(otherSites);
        sites.add(state.getScope().site());
        return CheckpointVersion.createAfter(
                position.getVersions(), state.getScope().site(), sites, timestampMs);
    }

    /** Returns whether {@code commit} may be another replicator's. The first replay can end after the copy's adoption. */
    private boolean isForeignTranslation(PositionState position, GroupRecord.OffsetCommit commit) {
        MirrorScope scope = state.getScope();
        return scope.unadoptedCopies().contains(position.partition.topic())
                || (commit.leaderEpoch() < 0
                        && !position.hasCheckpoints()
                        && scope.isInAdoptedPrefix(position.partition, commit.offset()));
    }

    private static boolean wasCommittedByMember(PositionState position) {
        return position.getVersions().stream()
                .anyMatch(version -> version.details().patterns() != null);
    }

    private static boolean wasCommittedWithLeaderEpoch(PositionState position) {
        return position.getVersions().stream()
                .anyMatch(version -> version.details().assignedWithEpoch());
    }

    /** A higher offset can rewind the group only if the one that it replaces is a translation, or is not the only current one. */
    private boolean mayBeBehindOtherSite(PositionState position) {
        return !position.hasOwnCommit()
                || position.getHistory().followsTranslation()
                || position.mergeVersions().winners().stream()
                        .anyMatch(winner -> !winner.passive()
                                && !winner.site().equals(state.getScope().site()));
    }

    /** A repeated translation is exported because its source may not have reached every site. */
    private static boolean isRepetitionExported(PositionState position, GroupRecord.OffsetCommit commit) {
        return position.isImported() || commit.metadata().hashCode() != position.getMetadataHash();
    }
}
