package io.sitemirror.worker.position.state;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.Lineage;
import io.sitemirror.worker.position.model.MergeResult;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Ends the conflict between a group that has restarted after its deletion, and a run at another site that had ended before.
 * That site exports the time of its last commit, and the restarted one then supersedes it.
 */
public final class RestartResolver {
    /** The start ID of a removed offset, and when its group had last run at this site. */
    record DeletedRun(long startId, long endMs) {}

    private final ShardState state;

    /** Whether the log has shown an owner of the shard, which has exported the commits that follow its claim. */
    private boolean claimRead;

    RestartResolver(ShardState state) {
        this.state = state;
    }

    public void recordClaim() {
        claimRead = true;
    }

    /** Returns whether the replay has removed a commit of which the loaded state has no checkpoint, although other sites may. */
    boolean hasLostDeletedRun(PositionState position) {
        return claimRead
                && state.isReplaying()
                && position.isOwnCommitRemoved()
                && !position.hasCheckpoints()
                && state.getScope().includesPartition(position.partition);
    }

    /** Gives such a position a retired checkpoint, so that the restart at {@code restartTimeMs} supersedes the deleted run. */
    void restoreDeletedRun(PositionState position, long restartTimeMs) {
        MirrorScope.Topic topic = state.getScope().topics().get(position.partition.topic());
        if (topic != null && hasLostDeletedRun(position)) {
            // The restart then gets the counter of its own second, like the version that a former owner derived.
            CheckpointVersion run = CheckpointVersion.startRun(
                    List.of(), state.getScope().site(), Lineage.ROOT, restartTimeMs - TimeUnit.SECONDS.toMillis(1));
            OriginPosition start = new OriginPosition(topic.originId(), OriginPosition.UNKNOWN_EPOCH, 0);
            state.setLocalCheckpoint(position, new Checkpoint(state.internVersion(run.toRetired()), start, ""));
        }
    }

    /** Returns whether a seed for the removed offset must wait for other sites' versions, which it could not supersede later. */
    public boolean awaitsFirstImport(PositionState position) {
        return state.recovery.isFirstImportExpected()
                && position.getVersions().stream()
                        .allMatch(version ->
                                version.site().equals(state.getScope().site()));
    }

    /** Returns the local time of the latest start or last commit that another site's winner shows, or 0. */
    public long findLastRemoteActivityMs(MergeResult merge) {
        return merge.winners().stream()
                .filter(winner -> !winner.site().equals(state.getScope().site()))
                .mapToLong(winner -> state.activeSites.toLocalTime(
                        winner.site(),
                        Math.max(
                                TimeUnit.SECONDS.toMillis(winner.getRun()),
                                winner.details().lastCommitTimeMs())))
                .max()
                .orElse(0);
    }

    /** Returns whether another site's current checkpoint has a position of its own. A run without commits only repeats one. */
    public boolean hasCommittedElsewhere(GroupState group) {
        return group.positions.values().stream().anyMatch(position -> {
            MergeResult merge = position.mergeVersions();
            List<Checkpoint> checkpoints = position.getCheckpoints();
            return checkpoints.stream()
                    .filter(remote -> !remote.getSite().equals(state.getScope().site())
                            && !remote.version().passive()
                            && merge.includesSite(remote.getSite()))
                    .anyMatch(remote -> checkpoints.stream()
                            .noneMatch(other ->
                                    !other.equals(remote) && other.position().equals(remote.position())));
        });
    }

    /** Records that the committed offset is about to be removed. A deletion during a conflict withdraws from it instead. */
    void recordRemoval(PositionState position) {
        Lineage lineage = position.getLineage();
        if (lineage != null) {
            position.setDeletedRun(
                    position.group.commitTimestampMs == 0
                                    || position.mergeVersions().isIndependent()
                            ? null
                            : new DeletedRun(lineage.startId(), position.group.commitTimestampMs));
        }
    }

    /** Takes this site's step in the conflict {@code merge}. Returns false if it waits for an {@code assign()} consumer's timeout. */
    public boolean tryResolveConflict(PositionState position, MergeResult merge) {
        Checkpoint own = position.findCheckpoint(state.getScope().site());
        if (own == null
                || !position.hasOwnCommit()
                || position.getUnconvertedCommit() != null
                || !merge.includesSite(own.getSite())) {
            return true;
        }
        List<CheckpointVersion> others = merge.winners().stream()
                .filter(other -> !other.site().equals(own.getSite()))
                .toList();
        DeletedRun deleted = position.getDeletedRun();
        if (deleted != null && others.stream().allMatch(other -> precedesDeletion(other, deleted))) {
            Checkpoint superseding = state.createSupersedingCheckpoint(position, own);
            state.setLocalCheckpoint(position, superseding);
            position.setLineage(superseding.version().lineage());
        } else if (mayPrecedeRestart(position.group, own.version(), others)
                && position.group.getSubscribedTopics().isEmpty()) {
            long nowMs = state.getCurrentTimeMillis();
            if (position.hasConsumer(nowMs)
                    || position.getOpenCommitCount() > 0
                    || (own.version().details().patterns() == null
                            && Math.abs(nowMs - position.group.commitTimestampMs)
                                    < CommitHistory.ACTIVITY_TIMEOUT_MS)) {
                return false;
            }
            state.setLocalCheckpoint(
                    position,
                    own.withVersion(
                            state.internVersion(state.activeSites.addCommitTime(position.group, own.version()))));
        }
        return true;
    }

    private boolean precedesDeletion(CheckpointVersion other, DeletedRun deleted) {
        long endMs = state.activeSites.toLocalTime(other.site(), other.details().lastCommitTimeMs());
        return endMs != 0
                && !ActiveSiteTracker.isAfter(endMs, deleted.endMs())
                && !other.declaresConflict()
                && (other.lineage().startId() == deleted.startId()
                        || other.runs().getCounter(state.getScope().site()) > 0);
    }

    private boolean mayPrecedeRestart(GroupState group, CheckpointVersion own, List<CheckpointVersion> others) {
        return own.details().lastCommitTimeMs() == 0
                && group.commitTimestampMs != 0
                && !own.declaresConflict()
                && others.stream()
                        .anyMatch(other -> !ActiveSiteTracker.isAfter(
                                group.commitTimestampMs,
                                state.activeSites.toLocalTime(
                                        other.site(), TimeUnit.SECONDS.toMillis(other.getRun()))));
    }
}
