package io.sitemirror.worker.position.state;

import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The seeds in topics that appeared while a group's site was silent, or shortly before. Its client-side pattern may match
 * any of them. They are not exported, so a group that never moves gets none;
 * see journal/bug-unrelated-new-topic.md.
 */
public final class PresumedSeeds {
    /** They are committed during an outage, and must not delay the positions. */
    private static final int MAX_SEED_COUNT = 3_000;

    /** The topics from before an outage are seeded first, and must leave room for later ones. */
    private static final int MAX_SEED_COUNT_BEFORE_OUTAGE = 1_000;

    /** The default {@code metadata.max.age.ms}, plus the time for a rebalance and the export of its seeds. */
    private static final long MAX_DISCOVERY_TIME_MS = 315_000;

    /** A topic that is seeded while the shard has fewer than {@code maxSeedCount} presumed seeds. */
    public record Topic(String name, int maxSeedCount) {}

    private final Set<PositionState> positions = new HashSet<>();
    private final ShardState state;

    PresumedSeeds(ShardState state) {
        this.state = state;
    }

    /** Returns the topics that {@code group} may read, but has had no chance to subscribe to. */
    public List<Topic> findTopics(GroupState group) {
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
        if (startMs == Long.MAX_VALUE) {
            return List.of();
        }
        // A consumer discovers all topics at its start.
        long discoveredMs = Math.max(startMs - MAX_DISCOVERY_TIME_MS, group.loadTimeMs);
        return Stream.concat(
                        state.knownTopics.findTopicsCreatedBetween(startMs, Long.MAX_VALUE).stream()
                                .map(name -> new Topic(name, MAX_SEED_COUNT)),
                        state.knownTopics.findTopicsCreatedBetween(discoveredMs, startMs).stream()
                                .map(name -> new Topic(name, MAX_SEED_COUNT_BEFORE_OUTAGE)))
                .toList();
    }

    public int getSeedCount() {
        return positions.size();
    }

    /** Returns whether any topic may need seeds for the groups of a site that has been silent since {@code startMs}. */
    boolean hasTopics(long startMs) {
        return !state.knownTopics
                .findTopicsCreatedBetween(startMs - MAX_DISCOVERY_TIME_MS, Long.MAX_VALUE)
                .isEmpty();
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
