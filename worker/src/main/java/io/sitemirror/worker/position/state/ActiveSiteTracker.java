package io.sitemirror.worker.position.state;

import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.MergeResult;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

    /** Two sites' times, converted to the local clock, have no order unless they differ by more. */
    private static final long MAX_CLOCK_ERROR_MS = 8_000;

    private final Map<String, Long> clockOffsetsMs = new HashMap<>();
    private final Set<GroupState> concurrentGroups = new HashSet<>();
    private final ShardState state;

    ActiveSiteTracker(ShardState state) {
        this.state = state;
    }

    void setClockOffset(String site, long offsetMs) {
        clockOffsetsMs.put(site, offsetMs);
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
        // After a takeover, it is unknown what the other site had received.
        if (version.kind() == CheckpointVersion.Kind.COMMIT
                && group.commitTimestampMs != 0
                && (group.getLastCommitTimeMs() == 0
                        || group.commitTimestampMs + MAX_IMPORT_DELAY_MS > state.getSilenceStartMs(version.site()))) {
            concurrentGroups.add(group);
            state.groupsToSeed.add(group);
        }
        boolean endedEarlier = isAfter(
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
            addLaterSite(group, version.site());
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
        if (group.isLastActiveSite() != isLast) {
            group.setLastActiveSite(isLast);
            group.positions.values().forEach(state::requestStore);
        }
    }

    /** Returns whether {@code checkpoint} differs from {@code previous} by no act of the group. */
    static boolean addsOnlyCommitTime(@Nullable Checkpoint previous, Checkpoint checkpoint) {
        return checkpoint.version().details().lastCommitTimeMs() != 0
                && previous != null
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

    /** Tells the other sites when the group stopped here, if one of them may have run it without knowing that. */
    void exportLastCommitTime(GroupState group) {
        if (!concurrentGroups.remove(group) || !isAfter(state.getCurrentTimeMillis(), group.commitTimestampMs)) {
            return;
        }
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
        Checkpoint own = position.hasOwnCommit() && position.getUnconvertedCommit() == null
                ? position.findCheckpoint(state.getScope().site())
                : null;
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
        return isAfter(group.commitTimestampMs, remoteTimeMs)
                || (!isAfter(remoteTimeMs, group.commitTimestampMs)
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
                || !isAfter(
                        own.version().details().lastCommitTimeMs(),
                        toLocalTime(commit.site(), TimeUnit.SECONDS.toMillis(commit.getRun())))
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
