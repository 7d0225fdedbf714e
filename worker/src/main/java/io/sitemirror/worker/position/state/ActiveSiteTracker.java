package io.sitemirror.worker.position.state;

import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import org.jspecify.annotations.Nullable;

/** Infers whether each group last ran at this site, from the order in which commits become known here. */
final class ActiveSiteTracker {
    /** A commit within this time after a site's last import may precede the loss of contact. */
    private static final long MAX_IMPORT_DELAY_MS = 3_000;

    private final ShardState state;

    ActiveSiteTracker(ShardState state) {
        this.state = state;
    }

    /** Records an application's commit. The last ones of a rolling move do not take the group back. */
    void recordLocalCommit(PositionState position) {
        if (!state.isReplaying()) {
            position.group.setLastCommitTimeMs(state.getCurrentTimeMillis());
        }
        if (!position.group.isLastActiveSite() && !isContinuedElsewhere(position)) {
            setLastActiveSite(position.group, true);
            position.group.positions.values().stream()
                    .filter(PositionState::isImported)
                    .forEach(state.positionsToTranslate::add);
        }
    }

    /** Records that {@code checkpoint} of another site has replaced {@code previous}. */
    void recordRemoteChange(PositionState position, @Nullable Checkpoint previous, Checkpoint checkpoint) {
        CheckpointVersion version = checkpoint.version();
        if (version.passive()
                || (version.kind() == CheckpointVersion.Kind.SEED && !position.lacksRewind(version.lineage()))) {
            return;
        }
        if (version.kind() == CheckpointVersion.Kind.RETIRED
                && position.group.getLastCommitTimeMs() - MAX_IMPORT_DELAY_MS
                        > state.getSilenceStartMs(version.site())) {
            // That site has removed the group without knowing that it went on here.
            return;
        }
        boolean newRun = previous == null || previous.version().getRun() != version.getRun();
        if (previous == null || newRun || !previous.position().equals(checkpoint.position())) {
            setLastActiveSite(position.group, false);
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
