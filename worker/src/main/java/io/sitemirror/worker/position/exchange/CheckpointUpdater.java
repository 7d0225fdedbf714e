package io.sitemirror.worker.position.exchange;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.CommitDetails;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Updates this site's checkpoints in one running shard after events other than commits. */
public final class CheckpointUpdater {
    private final Set<TopicPartition> uncheckedPartitions = new LinkedHashSet<>();
    private final ShardState state;
    private final OffsetTranslator offsets;
    private final Scheduler clock;
    private Set<String> configuredSites = Set.of();

    public CheckpointUpdater(ShardState state, OffsetTranslator offsets, Scheduler clock) {
        this.state = state;
        this.offsets = offsets;
        this.clock = clock;
    }

    /** Queues the partitions whose copies may have a new gap. */
    public void addPartitions(Set<TopicPartition> partitions) {
        uncheckedPartitions.addAll(partitions);
    }

    /** Checks the queued partitions. The first call, and the first after a change of the sites, checks all. */
    public void updateCheckpoints() {
        if (!configuredSites.equals(state.getScope().configuredSites())) {
            configuredSites = state.getScope().configuredSites();
            addPartitions(state.getPartitions());
        }
        uncheckedPartitions.removeIf(this::tryUpdatePartition);
    }

    private boolean tryUpdatePartition(TopicPartition partition) {
        List<PositionState> positions = state.getPositions(partition);
        if (positions.isEmpty() || !state.getScope().includesPartition(partition)) {
            return true;
        }
        positions.forEach(position -> position.watchLogStart(offsets, clock));
        if (state.getScope().isOrigin(partition)) {
            positions.forEach(this::adoptCheckpointOfRemovedSite);
            return true;
        }
        if (positions.stream().noneMatch(position -> findConvertedCheckpoint(position) != null)) {
            return true;
        }
        List<OriginGap> gaps = offsets.findGaps(partition);
        if (gaps != null && !gaps.isEmpty()) {
            positions.forEach(position -> completeGaps(position, gaps));
        }
        boolean finished = gaps != null;
        for (PositionState position : positions) {
            finished &= tryAdvanceAdoptedCommit(position);
        }
        return finished;
    }

    /** Converts a commit among adopted records again, because the origin may have located it. Returns false during a lookup. */
    private boolean tryAdvanceAdoptedCommit(PositionState position) {
        Checkpoint own = position.hasOwnCommit()
                        && state.getScope().isAmongAdoptedRecords(position.partition, position.getCommittedOffset())
                ? findConvertedCheckpoint(position)
                : null;
        if (own == null
                || own.version().kind() != CheckpointVersion.Kind.COMMIT
                || own.version().details().foreign()) {
            return true;
        }
        OriginPosition located =
                offsets.toOrigin(position.partition, position.getCommittedOffset(), OriginPosition.UNKNOWN_EPOCH);
        if (located == null) {
            return false;
        }
        offsets.locateAdoptedCommit(position.partition, position.getCommittedOffset());
        if (located.topicId().equals(own.position().topicId())
                && located.offset() > own.position().offset()) {
            state.setLocalCheckpoint(position, own.withOffset(located.offset()));
        }
        return true;
    }

    /** Returns this site's checkpoint, unless the conversion of a later commit will replace it. */
    private @Nullable Checkpoint findConvertedCheckpoint(PositionState position) {
        return position.getUnconvertedCommit() == null
                ? position.findCheckpoint(state.getScope().site())
                : null;
    }

    private void completeGaps(PositionState position, List<OriginGap> copyGaps) {
        Checkpoint own = findConvertedCheckpoint(position);
        if (own == null) {
            return;
        }
        // Without its offset, the checkpoint may be of a deleted copy, which had other losses.
        ConvertedCommit commit =
                position.hasOwnCommit() ? own.toConvertedCommit().addPassedLosses(copyGaps) : own.toConvertedCommit();
        CommitDetails previous = own.version().details();
        CommitDetails details =
                previous.withConversion(commit.markLostTail(copyGaps).withStaleEpoch(previous.staleEpoch()));
        if (!details.equals(previous)) {
            state.setLocalCheckpoint(position, own.withVersion(own.version().withDetails(details)));
        }
    }

    /**
     * A removed site sends nothing to a site that is added or rebuilt later. Only the origin adopts its checkpoint,
     * because two sites would refresh each other's offsets, which would then never expire.
     */
    private void adoptCheckpointOfRemovedSite(PositionState position) {
        if (!position.isImported()
                || position.getVersions().stream().allMatch(version -> configuredSites.contains(version.site()))) {
            return;
        }
        List<Checkpoint> winners = position.mergeVersions().winners().stream()
                .map(version -> Objects.requireNonNull(position.findCheckpoint(version.site())))
                .toList();
        winners.stream()
                .filter(winner -> !configuredSites.contains(winner.getSite()))
                .filter(winner ->
                        winners.stream().noneMatch(other -> other.isAtOrAfter(winner) && !winner.isAtOrAfter(other)))
                .findFirst()
                .ifPresent(winner -> {
                    CheckpointVersion version = CheckpointVersion.startRun(
                            position.getVersions(),
                            state.getScope().site(),
                            winner.version().lineage(),
                            clock.getCurrentTimeMillis());
                    state.setLocalCheckpoint(
                            position,
                            winner.withVersion(state.internVersion(
                                    version.withDetails(winner.version().details()))));
                });
    }
}
