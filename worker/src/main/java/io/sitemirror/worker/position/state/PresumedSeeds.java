package io.sitemirror.worker.position.state;

import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The seeds in topics that appeared while a group's site was silent, or shortly before. Its client-side pattern may match
 * any of them. They are not exported, so a group that never moves gets none;
 * see journal/bug-unrelated-new-topic.md. The seeds of a group that has only retired checkpoints stay local too.
 */
public final class PresumedSeeds {
    /** They are committed during an outage, and must not delay the positions. */
    public static final int MAX_SEED_COUNT = 4_000;

    /** The topics from before an outage, and {@code assign()} groups, must leave room for later topics. */
    private static final int MAX_LOW_PRIORITY_SEED_COUNT = 1_000;

    /** The default {@code metadata.max.age.ms}, plus the time for a rebalance and the export of its seeds. */
    private static final long MAX_DISCOVERY_TIME_MS = 315_000;

    /** A topic that is seeded while the shard has fewer than {@code maxSeedCount} presumed seeds. */
    public record Topic(String name, int maxSeedCount) {}

    private final Set<PositionState> positions = new HashSet<>();
    private final ShardState state;

    PresumedSeeds(ShardState state) {
        this.state = state;
    }

    /**
     * Returns the topics that {@code group} may read, but has had no chance to discover.
     *
     * @param subscribed whether to consider the commits of members, or those of {@code assign()} consumers
     */
    public List<Topic> findTopics(GroupState group, boolean subscribed) {
        if (!state.hasSilentSite() || group.isLastActiveSite()) {
            return List.of();
        }
        long startMs = Long.MAX_VALUE;
        for (PositionState position : group.positions.values()) {
            for (CheckpointVersion winner : position.mergeVersions().winners()) {
                if (winner.kind() == CheckpointVersion.Kind.COMMIT
                        && !winner.passive()
                        && Objects.equals(winner.details().patterns(), subscribed ? List.of() : null)) {
                    startMs = Math.min(startMs, state.getSilenceStartMs(winner.site()));
                }
            }
        }
        if (startMs == Long.MAX_VALUE) {
            return List.of();
        }
        // A consumer discovers all topics at its start.
        long discoveredMs = Math.max(startMs - MAX_DISCOVERY_TIME_MS, group.getStartTimeMs());
        return Stream.concat(
                        state.knownTopics.findTopicsCreatedBetween(startMs, Long.MAX_VALUE).stream()
                                .map(name ->
                                        new Topic(name, subscribed ? MAX_SEED_COUNT : MAX_LOW_PRIORITY_SEED_COUNT)),
                        state.knownTopics.findTopicsCreatedBetween(discoveredMs, startMs).stream()
                                .map(name -> new Topic(name, MAX_LOW_PRIORITY_SEED_COUNT)))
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

    /** Lets the local seed of {@code position} expire if it is committed, and every site is reachable. */
    void retireSeed(PositionState position) {
        boolean pending = position.getCommittedOffset() == PositionState.NO_OFFSET
                && position.group.included
                && state.getScope().includesPartition(position.partition);
        if (position.isSeedPresumed()
                && !pending
                && !state.hasSilentSite()
                && position.getUnconvertedCommit() == null) {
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
