package io.sitemirror.worker.position.state;

import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.MergeResult;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Infers whether each group last ran at this site, from the order in which commits become known here. That order says
 * nothing about runs on both sides of a cut, for which the times of their last commits decide.
 */
final class ActiveSiteTracker {
    /** A commit within this time after a site's last import may precede the loss of contact. */
    private static final long MAX_IMPORT_DELAY_MS = 3_000;

    /** Two sites' times, converted to the local clock, have a certain order if they differ by more. */
    private static final long MAX_CLOCK_ERROR_MS = 8_000;

    /** A longer delay of a clock sample can make a deletion final after a slightly later run here, whose offsets then stay. */
    private static final long USUAL_MESSAGE_DELAY_MS = 1_000;

    /** A returning site exports the end of a run within this time: it waits for {@link #MAX_CLOCK_ERROR_MS} at most. */
    private static final long RUN_END_TIMEOUT_MS = MAX_CLOCK_ERROR_MS + 2 * MAX_IMPORT_DELAY_MS;

    private final Map<String, Long> returnTimesMs = new HashMap<>();

    /** The groups that last ran here unless a returning site's earlier run has outlasted that, and when that site returned. */
    private final Map<GroupState, Long> unorderedGroups = new HashMap<>();

    private final Map<String, Long> clockOffsetsMs = new HashMap<>();

    /** The groups that may have run at another site without knowledge of their last commit here, and when that was found. */
    private final Map<GroupState, Long> concurrentGroups = new LinkedHashMap<>();

    private final ShardState state;

    ActiveSiteTracker(ShardState state) {
        this.state = state;
    }

    void setClockOffset(String site, long offsetMs) {
        clockOffsetsMs.put(site, offsetMs);
    }

    /** Records that the checkpoints of {@code site} arrive again. */
    void recordReturn(String site) {
        returnTimesMs.put(site, state.getCurrentTimeMillis());
    }

    /** Returns whether a deletion is final. If the group has gone on at a returning site, that site adopts its offset. */
    boolean mayBeLastActiveSite(GroupState group) {
        return group.isLastActiveSite() || unorderedGroups.containsKey(group);
    }

    /** Records a final deletion, as if it had preceded the checkpoints of a returning site. */
    void recordFinalDeletion(GroupState group) {
        if (!group.isLastActiveSite()) {
            markLastActiveSite(group);
        }
    }

    /** Returns whether {@code version} is a returning site's commit of a run that began before the last commit here. */
    private boolean awaitsRunEnd(PositionState position, CheckpointVersion version) {
        return version.kind() == CheckpointVersion.Kind.COMMIT
                && version.details().lastCommitTimeMs() == 0
                && state.getCurrentTimeMillis() - getReturnTimeMs(version.site()) < RUN_END_TIMEOUT_MS
                && beganBefore(version, position.group.commitTimestampMs)
                && !position.lacksRewind(version.lineage())
                && !position.mergeVersions().isIndependent();
    }

    private long getReturnTimeMs(String site) {
        return state.getSilenceStartMs(site) == Long.MAX_VALUE
                ? returnTimesMs.getOrDefault(site, 0L)
                : state.getCurrentTimeMillis();
    }

    private boolean beganBefore(CheckpointVersion commit, long localTimeMs) {
        // The run counter is rounded down to seconds.
        return isProbablyAfter(localTimeMs, toLocalTime(commit.site(), TimeUnit.SECONDS.toMillis(commit.getRun() + 1)));
    }

    /** Records an application's commit. The last ones of a rolling move do not take the group back. */
    void recordLocalCommit(PositionState position) {
        if (!state.isReplaying()) {
            position.group.setLastCommitTimeMs(state.getCurrentTimeMillis());
        }
        if (!position.group.isLastActiveSite() && !isContinuedElsewhere(position)) {
            markLastActiveSite(position.group);
        }
    }

    /** Records that the first member of {@code group} joined at {@code timeMs}. Some clients commit only after a record. */
    void recordJoin(GroupState group, long timeMs) {
        group.commitTimestampMs = Math.max(group.commitTimestampMs, timeMs);
        markLastActiveSite(group);
        for (PositionState position : group.positions.values()) {
            Checkpoint own = findConvertedCommit(position);
            if (own != null && own.version().details().lastCommitTimeMs() != 0) {
                // An idle member changes no checkpoint, so the run would still seem to have ended.
                CheckpointVersion version =
                        own.version().withDetails(own.version().details().withLastCommitTime(0));
                state.setLocalCheckpoint(position, own.withVersion(state.internVersion(version)));
            }
        }
    }

    /** Records that the last member has left. A site that is cut off then learns of the run together with its end. */
    void recordDeparture(GroupState group) {
        if (state.hasSilentSite()) {
            concurrentGroups.put(group, state.getCurrentTimeMillis());
        }
    }

    private @Nullable Checkpoint findConvertedCommit(PositionState position) {
        return position.hasOwnCommit() && position.getUnconvertedCommit() == null
                ? position.findCheckpoint(state.getScope().site())
                : null;
    }

    private void markLastActiveSite(GroupState group) {
        group.laterSites = List.of();
        setLastActiveSite(group, true);
        group.positions.values().stream().filter(PositionState::isImported).forEach(state.positionsToTranslate::add);
    }

    private void addLaterSite(GroupState group, String site) {
        if ((group.isLastActiveSite() || !group.laterSites.isEmpty()) && !group.laterSites.contains(site)) {
            group.laterSites =
                    Stream.concat(group.laterSites.stream(), Stream.of(site)).toList();
        }
        setLastActiveSite(group, false);
    }

    /** Records that {@code checkpoint} of another site has replaced {@code previous}. */
    void recordRemoteChange(PositionState position, @Nullable Checkpoint previous, Checkpoint checkpoint) {
        CheckpointVersion version = checkpoint.version();
        GroupState group = position.group;
        // After a takeover, it is unknown what the other site had received. InexactRuns compares the ends of both runs.
        if (version.kind() == CheckpointVersion.Kind.COMMIT
                && group.commitTimestampMs != 0
                && (group.getLastCommitTimeMs() == 0
                        || (!version.details().exact() && version.details().lastCommitTimeMs() != 0)
                        || group.commitTimestampMs + MAX_IMPORT_DELAY_MS > state.getSilenceStartMs(version.site())
                        || (!version.passive()
                                && group.commitTimestampMs + MAX_IMPORT_DELAY_MS > state.getCurrentTimeMillis()))) {
            concurrentGroups.put(group, state.getCurrentTimeMillis());
        }
        boolean endedEarlier = isProbablyAfter(
                group.commitTimestampMs,
                toLocalTime(version.site(), version.details().lastCommitTimeMs()));
        if (endedEarlier && group.laterSites.contains(version.site())) {
            group.laterSites = group.laterSites.stream()
                    .filter(site -> !site.equals(version.site()))
                    .toList();
            if (group.laterSites.isEmpty()) {
                markLastActiveSite(group);
            }
        }
        if (version.kind() == CheckpointVersion.Kind.RETIRED
                && isAfter(
                        toLocalTime(version.site(), version.details().lastCommitTimeMs()), group.commitTimestampMs)) {
            group.laterSites = List.of();
            setLastActiveSite(group, false);
        }
        if (version.kind() == CheckpointVersion.Kind.COMMIT
                && endedEarlier
                && (previous == null || previous.version().getRun() != version.getRun())) {
            extendRestart(position);
        }
        if (version.passive()
                || (version.kind() == CheckpointVersion.Kind.SEED && !position.lacksRewind(version.lineage()))) {
            return;
        }
        if (previous != null && exposesOlderCommit(position, previous, checkpoint)) {
            state.adoptCommittedOffset(position);
        }
        if (version.kind() == CheckpointVersion.Kind.RETIRED && mayHaveRunAfter(position.group, version)) {
            // That site has removed the group without knowing that it went on here.
            return;
        }
        if (version.kind() == CheckpointVersion.Kind.COMMIT && extendDeletion(position, version)) {
            return;
        }
        boolean newRun = previous == null || previous.version().getRun() != version.getRun();
        if (!endedEarlier && (previous == null || newRun || !previous.position().equals(checkpoint.position()))) {
            boolean isUnordered = mayBeLastActiveSite(group) && awaitsRunEnd(position, version);
            addLaterSite(group, version.site());
            if (isUnordered) {
                unorderedGroups.put(group, getReturnTimeMs(version.site()));
            }
        } else if (!endedEarlier && version.details().lastCommitTimeMs() != 0) {
            unorderedGroups.remove(group);
        }
        // Without a local commit, an advance cannot be a late one of the run that the local members continue.
        if (newRun || (!position.group.hasMovedAway() && position.isSubscribed() && !position.group.hasOwnCommit())) {
            position.group.markMovedAway();
        }
    }

    /** Records a position that was loaded. */
    void recordRestoredPosition(PositionState position) {
        if (isContinuedElsewhere(position)) {
            position.group.markMovedAway();
        }
    }

    void setLastActiveSite(GroupState group, boolean isLast) {
        unorderedGroups.remove(group);
        if (group.isLastActiveSite() != isLast) {
            group.setLastActiveSite(isLast);
            group.positions.values().forEach(state::requestStore);
        }
    }

    /** Returns whether {@code checkpoint} differs from {@code previous} by no act of the group. */
    static boolean addsOnlyCommitTime(@Nullable Checkpoint previous, Checkpoint checkpoint) {
        return previous != null
                && (checkpoint.version().details().lastCommitTimeMs() != 0
                        || previous.version().details().lastCommitTimeMs() != 0)
                && previous.version().getRun() == checkpoint.version().getRun()
                && previous.position().equals(checkpoint.position());
    }

    /** Returns {@code version} with the time at which the group stopped committing here. */
    CheckpointVersion addCommitTime(GroupState group, CheckpointVersion version) {
        return version.withDetails(version.details().withLastCommitTime(group.commitTimestampMs));
    }

    /** Returns the local time of the last commit before the other sites' retirements in {@code merge}, or 0. */
    long findDeletedRunEndMs(MergeResult merge) {
        return merge.winners().stream()
                .mapToLong(winner -> toLocalTime(winner.site(), winner.details().lastCommitTimeMs()))
                .max()
                .orElse(0);
    }

    /** Tells the other sites when each group stopped here that one of them may have run without knowing that. */
    void exportLastCommitTimes() {
        long nowMs = state.getCurrentTimeMillis();
        unorderedGroups.values().removeIf(returnTimeMs -> nowMs - returnTimeMs >= RUN_END_TIMEOUT_MS);
        for (var entries = concurrentGroups.entrySet().iterator(); entries.hasNext(); ) {
            Map.Entry<GroupState, Long> entry = entries.next();
            GroupState group = entry.getKey();
            if (isAfter(nowMs, group.commitTimestampMs)) {
                exportLastCommitTime(group);
                entries.remove();
            } else if (group.commitTimestampMs > entry.getValue()) {
                entries.remove();
            }
        }
    }

    private void exportLastCommitTime(GroupState group) {
        for (PositionState position : group.positions.values()) {
            Checkpoint own = findCommitWithoutTime(position);
            if (own != null) {
                state.setLocalCheckpoint(
                        position, own.withVersion(state.internVersion(addCommitTime(group, own.version()))));
            }
        }
    }

    /** Returns the local commit if it lacks the time of the group's last commit, and no translation is going to replace it. */
    private @Nullable Checkpoint findCommitWithoutTime(PositionState position) {
        Checkpoint own = findConvertedCommit(position);
        if (own == null || own.version().details().lastCommitTimeMs() != 0) {
            return null;
        }
        MergeResult merge = position.mergeVersions();
        Checkpoint current = merge.findCurrentCommit(position.getCheckpoints());
        boolean replaced = position.getCheckpoints().stream()
                .anyMatch(other -> !other.equals(own)
                        && other.isAtOrAfter(own)
                        && other.version().continuesRun(own.version()));
        return current != null && merge.includesSite(own.getSite()) && own.isAtOrAfter(current) && !replaced
                ? own
                : null;
    }

    /** Returns whether a former site has retired the offset in use here, and a commit that it had passed would replace it. */
    private static boolean exposesOlderCommit(PositionState position, Checkpoint previous, Checkpoint checkpoint) {
        if (checkpoint.version().kind() != CheckpointVersion.Kind.RETIRED
                || !position.group.isLastActiveSite()
                || !position.hasExactTranslation()
                || !position.getSource().equals(checkpoint.getSite())
                || !previous.position().equals(checkpoint.position())) {
            return false;
        }
        Checkpoint current = position.mergeVersions().findCurrentCommit(position.getCheckpoints());
        return current != null
                && !current.isAtOrAfter(checkpoint)
                && !position.lacksRewind(CheckpointVersion.joinLineages(position.getVersions()))
                && position.getConflictSites().isEmpty()
                && position.group.hasOffsetOfLocalRun();
    }

    private boolean mayHaveRunAfter(GroupState group, CheckpointVersion retirement) {
        long remoteTimeMs = toLocalTime(retirement.site(), retirement.details().lastCommitTimeMs());
        return isProbablyAfter(group.commitTimestampMs, remoteTimeMs)
                || (remoteTimeMs - USUAL_MESSAGE_DELAY_MS <= group.commitTimestampMs
                        && group.getLastCommitTimeMs() - MAX_IMPORT_DELAY_MS
                                > state.getSilenceStartMs(retirement.site()));
    }

    /** Returns whether a local deletion now covers {@code commit}, whose run it did not know although that began earlier. */
    private boolean extendDeletion(PositionState position, CheckpointVersion commit) {
        Checkpoint own = position.getCommittedOffset() == PositionState.NO_OFFSET
                ? position.findCheckpoint(state.getScope().site())
                : null;
        MirrorScope.Topic topic = state.getScope().topics().get(position.partition.topic());
        if (own == null
                || own.version().kind() != CheckpointVersion.Kind.RETIRED
                || !beganBefore(commit, own.version().details().lastCommitTimeMs())
                || topic == null
                || !topic.originId().equals(own.position().topicId())
                || commit.declaresConflict()
                || !continuesKnownRun(commit, own.version())
                || !own.version().lineage().includes(commit.lineage())
                || !position.mergeVersions().winners().stream()
                        .filter(winner -> !winner.passive())
                        .toList()
                        .equals(List.of(commit))) {
            return false;
        }
        state.retireKnownRuns(position, own, own.version().details().lastCommitTimeMs());
        return true;
    }

    /** Lets the seed of a restarted group supersede the runs that had ended before its deletion, but were unknown then. */
    private void extendRestart(PositionState position) {
        RestartResolver.DeletedRun deleted = position.getDeletedRun();
        Checkpoint seed = position.findCheckpoint(state.getScope().site());
        if (deleted == null
                || seed == null
                || seed.version().kind() != CheckpointVersion.Kind.SEED
                || seed.version().passive()
                || position.getCommittedOffset() != PositionState.NO_OFFSET) {
            return;
        }
        MergeResult merge = position.mergeVersions();
        if (merge.getKind() == CheckpointVersion.Kind.COMMIT
                && !merge.isIndependent()
                && merge.winners().stream()
                        .allMatch(commit -> continuesKnownRun(commit, seed.version())
                                && isProbablyAfter(
                                        deleted.endMs(),
                                        toLocalTime(
                                                commit.site(), commit.details().lastCommitTimeMs())))) {
            Checkpoint superseding = state.createSupersedingCheckpoint(position, seed);
            state.setLocalCheckpoint(
                    position,
                    superseding.withVersion(
                            state.internVersion(superseding.version().toSeed(false, state.getCurrentTimeMillis()))));
        }
    }

    /** Returns false for the commit of an independent consumer, which started without an offset. */
    private static boolean continuesKnownRun(CheckpointVersion commit, CheckpointVersion known) {
        return commit.lineage().startId() == known.lineage().startId()
                || commit.runs().counters().keySet().stream()
                        .anyMatch(site ->
                                !site.equals(commit.site()) && known.runs().getCounter(site) > 0);
    }

    /** Converts {@code timeMs} from the clock of {@code site}. Returns 0 if either is unknown. */
    long toLocalTime(String site, long timeMs) {
        Long offsetMs = timeMs == 0 ? null : clockOffsetsMs.get(site);
        return offsetMs == null ? 0 : timeMs + offsetMs;
    }

    /** Returns false if {@code otherTimeMs} is 0, which means unknown. */
    static boolean isAfter(long timeMs, long otherTimeMs) {
        return otherTimeMs != 0 && timeMs - MAX_CLOCK_ERROR_MS > otherTimeMs;
    }

    /** Like {@link #isAfter} without a margin. A message's delay makes {@code remoteTimeMs} too late, never too early. */
    private static boolean isProbablyAfter(long localTimeMs, long remoteTimeMs) {
        return remoteTimeMs != 0 && localTimeMs > remoteTimeMs;
    }

    private boolean isContinuedElsewhere(PositionState position) {
        CheckpointVersion own = position.findVersion(state.getScope().site());
        return own != null
                && own.kind() == CheckpointVersion.Kind.COMMIT
                && !own.passive()
                && position.getVersions().stream()
                        .anyMatch(other -> !other.site().equals(own.site())
                                && other.kind() == CheckpointVersion.Kind.COMMIT
                                && other.continuesRun(own));
    }
}
