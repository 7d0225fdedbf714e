package io.sitemirror.worker.position.state;

import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The seeds in topics that appeared while a group's site was silent. Its client-side pattern may match any of them. They
 * are not exported, so a group that never moves gets none; see journal/bug-unrelated-new-topic.md.
 */
public final class PresumedSeeds {
    /** They are committed during an outage, and must not delay the positions. */
    private static final int MAX_SEED_COUNT = 2_000;

    private final Set<PositionState> positions = new HashSet<>();
    private final ShardState state;

    PresumedSeeds(ShardState state) {
        this.state = state;
    }

    /** Returns the topics that {@code group} may read, but has had no chance to subscribe to. */
    public List<String> findTopics(GroupState group) {
        if (!state.hasSilentSite() || group.isLastActiveSite()) {
            return List.of();
        }
        long startMs = Long.MAX_VALUE;
        for (PositionState position : group.positions.values()) {
            for (CheckpointVersion winner : position.mergeVersions().winners()) {
                if (winner.kind() == CheckpointVersion.Kind.COMMIT
                        && !winner.passive()
                        && List.of().equals(winner.details().patterns())) {
                    startMs = Math.min(startMs, state.getSilenceStartMs(winner.site()));
                }
            }
        }
        return state.findTopicsCreatedSince(startMs);
    }

    public boolean isFull() {
        return positions.size() >= MAX_SEED_COUNT;
    }

    /** Withholds the local seed of {@code position} from the other sites. */
    public void addSeed(PositionState position) {
        positions.add(position);
        position.setSeedPresumed(true);
    }

    /** Exports the local seed of {@code position}, because the group is now known to read its topic. */
    public void confirmSeed(PositionState position) {
        Checkpoint seed = position.findCheckpoint(state.getScope().site());
        if (position.isSeedPresumed() && seed != null && seed.version().kind() == CheckpointVersion.Kind.SEED) {
            removeSeed(position);
            state.setLocalCheckpoint(position, seed);
        }
    }

    /** Lets the local seed of {@code position} expire if every site is reachable. */
    void retireSeed(PositionState position) {
        if (position.isSeedPresumed() && !state.hasSilentSite() && position.getUnconvertedCommit() == null) {
            positions.remove(position);
            state.retireLocalCheckpoint(position);
        }
    }

    void removeSeed(PositionState position) {
        if (position.isSeedPresumed()) {
            positions.remove(position);
            position.setSeedPresumed(false);
        }
    }
}
