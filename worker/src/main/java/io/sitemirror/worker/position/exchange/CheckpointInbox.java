package io.sitemirror.worker.position.exchange;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.commit.TranslationPlanner;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Merges received checkpoints, and holds the latest of each position and site while it cannot be merged.
 *
 * <p>A new version is merged only after the tail has read a marker that was requested after its arrival. A commit
 * that is read late thus never supersedes a version that arrived after it was made. An advance within a known
 * version does not affect the order of commits and needs no marker. Nor does a first checkpoint of a group that has
 * never run at this site: a consumer that finds no position skips records.
 */
public final class CheckpointInbox {
    private record Key(PositionState position, String site) {}

    private record Relayed(PositionState position, Checkpoint checkpoint) {}

    private final Set<Relayed> relayedAwaitingMarker = new LinkedHashSet<>();
    private final Set<Relayed> relayed = new LinkedHashSet<>();
    private final ShardState state;
    private final TranslationPlanner planner;
    private final OffsetTranslator offsets;
    private Map<Key, Checkpoint> received = new LinkedHashMap<>();
    private Map<Key, Checkpoint> awaitingMarker = new LinkedHashMap<>();
    private boolean lookupStarted;

    public CheckpointInbox(ShardState state, TranslationPlanner planner, OffsetTranslator offsets) {
        this.offsets = offsets;
        this.state = state;
        this.planner = planner;
    }

    public void addCheckpoint(String groupName, TopicPartition partition, Checkpoint checkpoint) {
        PositionState position = state.findOrCreatePosition(groupName, partition);
        if (position == null) {
            return;
        }
        if (position.getUnmergedCheckpointCount() == 0 && (isAdvance(position, checkpoint) || isUnknown(position))) {
            mergeCheckpoint(position, checkpoint);
        } else if (received.put(new Key(position, checkpoint.getSite()), checkpoint) == null) {
            position.addUnmergedCheckpoints(1);
        }
    }

    /** Adds a checkpoint that another site than its source has sent. It always waits for a marker. */
    public void addRelayedCheckpoint(String groupName, TopicPartition partition, Checkpoint checkpoint) {
        PositionState position = state.findOrCreatePosition(groupName, partition);
        if (position == null) {
            return;
        }
        if (CheckpointRelay.isNewer(state.getScope(), position, checkpoint)) {
            // This starts the lookups, which then overlap with the wait for the marker.
            markReusedEpoch(position, checkpoint);
            relayed.add(new Relayed(position, checkpoint));
        }
    }

    /** Merges a relayed checkpoint if it advances a known version. The result of a new version would depend on its route. */
    public void addRelayedAdvance(String groupName, TopicPartition partition, Checkpoint checkpoint) {
        GroupState group = state.groups.get(groupName);
        PositionState position = group == null ? null : group.positions.get(partition);
        CheckpointVersion known = position == null ? null : position.findVersion(checkpoint.getSite());
        if (position == null
                || known == null
                || position.getUnmergedCheckpointCount() > 0
                || !checkpoint.version().continuesRunOf(known)) {
            return;
        }
        Checkpoint advance = checkpoint.withVersion(known);
        if (CheckpointRelay.isNewer(state.getScope(), position, advance)) {
            mergeCheckpoint(position, advance);
        }
    }

    /** Queues the new versions for the next marker, and merges the advances that arrived behind them. */
    public void queueVersions() {
        received.forEach((key, checkpoint) -> {
            if (isAdvance(key.position(), checkpoint)) {
                key.position().addUnmergedCheckpoints(-1);
                mergeCheckpoint(key.position(), checkpoint);
            } else if (awaitingMarker.put(key, checkpoint) != null) {
                key.position().addUnmergedCheckpoints(-1);
            }
        });
        received = new LinkedHashMap<>();
        relayedAwaitingMarker.addAll(ShardState.drainQueue(relayed));
    }

    /** Returns whether a translation has begun to wait for a lookup since the last call. */
    public boolean takeLookupStarted() {
        boolean started = lookupStarted;
        lookupStarted = false;
        return started;
    }

    public boolean needsMarker() {
        return !awaitingMarker.isEmpty() || !relayedAwaitingMarker.isEmpty();
    }

    /** Merges the queued versions. The caller has read a marker that it requested after {@link #queueVersions}. */
    public void mergeVersions() {
        awaitingMarker.forEach((key, checkpoint) -> {
            key.position().addUnmergedCheckpoints(-1);
            // The sweep may have removed the position since the checkpoint arrived.
            PositionState position = state.findOrCreatePosition(key.position().group.name, key.position().partition);
            if (position != null) {
                mergeCheckpoint(position, checkpoint);
            }
        });
        awaitingMarker = new LinkedHashMap<>();
        for (Relayed entry : ShardState.drainQueue(relayedAwaitingMarker)) {
            PositionState position =
                    state.findOrCreatePosition(entry.position().group.name, entry.position().partition);
            if (position == null) {
                continue;
            }
            Checkpoint checkpoint = markReusedEpoch(position, entry.checkpoint());
            if (checkpoint == null) {
                relayed.add(entry);
            } else {
                CheckpointRelay.mergeRelayedCheckpoint(state, position, checkpoint);
            }
        }
    }

    /**
     * Marks or lowers a returned commit of which this origin has no trace. Its backup has no older checkpoint
     * that would show the loss to the other sites. Returns null during a lookup.
     */
    private @Nullable Checkpoint markReusedEpoch(PositionState position, Checkpoint checkpoint) {
        CheckpointVersion version = checkpoint.version();
        CheckpointVersion own = position.findVersion(state.getScope().site());
        if (!version.site().equals(state.getScope().site())
                || version.kind() != CheckpointVersion.Kind.COMMIT
                || (own != null && own.kind() != CheckpointVersion.Kind.SEED)
                || !state.getScope().includesPartition(position.partition)
                || !state.getScope().isOrigin(position.partition)
                || position.getCommittedOffset() >= checkpoint.position().offset()) {
            return checkpoint;
        }
        ConvertedCommit marked = offsets.markReusedEpoch(position.partition, checkpoint.toConvertedCommit());
        if (marked == null) {
            return null;
        }
        return marked.equals(checkpoint.toConvertedCommit())
                ? checkpoint
                : new Checkpoint(
                        version.withDetails(version.details().withConversion(marked)),
                        marked.position(),
                        checkpoint.metadata());
    }

    private void mergeCheckpoint(PositionState position, Checkpoint checkpoint) {
        Checkpoint unplanned = state.positionsToTranslate.contains(position) && isAdvance(position, checkpoint)
                ? position.findCheckpoint(checkpoint.getSite())
                : null;
        state.recovery.originReturns.recordOffset(position, checkpoint.getSite());
        state.mergeCheckpoint(position, checkpoint);
        OriginPosition divergence = OriginGap.findDivergence(
                checkpoint.position(), checkpoint.version().details().gaps());
        OriginPosition unclamped = position.getUnclamped();
        if (divergence != null
                && unclamped != null
                && new OriginGap(unclamped, divergence).isLostTail()
                && unclamped.leaderEpoch() <= checkpoint.position().leaderEpoch()
                && !position.isBehindOwnCheckpoint(state.getScope().site())) {
            // No translation corrects the value while the group runs here.
            state.setUnclamped(
                    position, checkpoint.withOffset(divergence.offset()).position());
        }
        if (planner.prefetchTranslation(position, checkpoint)) {
            lookupStarted = true;
            if (unplanned != null
                    && checkpoint.isAtOrAfter(unplanned)
                    && position.getEarlierPendingCheckpoint() == null) {
                // The next transaction takes the replaced checkpoint if this lookup has not ended by then.
                position.recordLookup(position.isClamped(), unplanned);
            }
        }
    }

    private static boolean isAdvance(PositionState position, Checkpoint checkpoint) {
        Checkpoint previous = position.findCheckpoint(checkpoint.getSite());
        return previous != null && Objects.equals(previous.version(), checkpoint.version());
    }

    private static boolean isUnknown(PositionState position) {
        return !position.hasCheckpoints()
                && position.getRecordOffset() == PositionState.NO_OFFSET
                && !position.group.hasLocalClients();
    }
}
