package io.sitemirror.worker.position.state;

import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Repairs the checkpoints of a site that has lost commits or stored state. The other sites keep what it had exported and
 * return that to it; see journal/bug-lost-site-state.md.
 */
public final class CheckpointRecovery {
    /** The site whose last checkpoint lacked something that it had exported before. */
    private final Map<PositionState, String> outdatedSites = new HashMap<>();

    /** This site's returned checkpoints that wait for the conversion of a commit. */
    private final Map<PositionState, Checkpoint> returnedCheckpoints = new HashMap<>();

    private final ShardState state;

    CheckpointRecovery(ShardState state) {
        this.state = state;
    }

    /** Returns the checkpoint of {@code site} if that site has lost it, otherwise null. */
    public @Nullable Checkpoint findLostCheckpoint(PositionState position, String site) {
        return !outdatedSites.isEmpty() && site.equals(outdatedSites.get(position))
                ? position.findCheckpoint(site)
                : null;
    }

    /** Returns whether {@code returned}, a checkpoint of this site, may have something that {@code position} lacks. */
    public static boolean mayLackCheckpoint(PositionState position, Checkpoint returned) {
        Checkpoint own = position.findCheckpoint(returned.getSite());
        return position.getUnconvertedCommit() != null
                || (own == null
                        ? !position.hasOwnCommit()
                        : !own.recoverFrom(returned).equals(own));
    }

    /** Merges a checkpoint of this site that another site has returned. */
    public void mergeReturnedCheckpoint(PositionState position, Checkpoint returned) {
        if (position.getUnconvertedCommit() == null) {
            recoverOwnCheckpoint(position, returned);
        } else {
            returnedCheckpoints.merge(
                    position,
                    returned,
                    (first, second) ->
                            first.version().getRun() > second.version().getRun() ? first : second.recoverFrom(first));
        }
    }

    /** Returns {@code received} with what its site has lost, and queues that for the return. */
    Checkpoint recoverRemoteCheckpoint(PositionState position, Checkpoint received, @Nullable Checkpoint previous) {
        Checkpoint recovered = received.recoverFrom(previous);
        if (!recovered.equals(received)) {
            outdatedSites.put(position, received.getSite());
            state.positionsToExport.add(position);
        } else if (!outdatedSites.isEmpty()) {
            outdatedSites.remove(position, received.getSite());
        }
        return recovered;
    }

    /** Merges the returned checkpoint that waited for a commit which has now been converted or replaced. */
    void resumeRecovery(PositionState position) {
        Checkpoint returned = returnedCheckpoints.isEmpty() ? null : returnedCheckpoints.remove(position);
        if (returned != null) {
            recoverOwnCheckpoint(position, returned);
        }
    }

    void removePosition(PositionState position) {
        outdatedSites.remove(position);
        returnedCheckpoints.remove(position);
    }

    private void recoverOwnCheckpoint(PositionState position, Checkpoint returned) {
        Checkpoint own = position.findCheckpoint(returned.getSite());
        Checkpoint recovered = own == null ? returned : own.recoverFrom(returned);
        boolean outdated = own != null && !recovered.position().equals(own.position());
        if (recovered.equals(own) || (outdated && position.getUnconvertedCommit() != null)) {
            return;
        }
        boolean behind = own != null
                && outdated
                && own.version().kind() != CheckpointVersion.Kind.SEED
                && recovered.isAtOrAfter(own);
        boolean isOrigin = state.getScope().isOrigin(position.partition);
        if (own != null && behind && isOrigin) {
            // A restored origin has other records at the offsets that it lost, possibly in the same leader epoch.
            recovered = own.withVersion(recovered.version());
        }
        if (position.hasOwnCommit()) {
            position.setLineage(recovered.version().lineage());
            if (outdated) {
                position.markCommitOutdated();
                state.setUnclamped(position, behind && !isOrigin ? recovered.position() : null);
            }
            state.requestStore(position);
        } else {
            state.replaceCheckpoint(position, recovered);
        }
        if (!recovered.equals(own)) {
            state.setLocalCheckpoint(position, recovered);
        }
    }
}
