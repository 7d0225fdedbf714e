package io.sitemirror.worker.checkpoint;

import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * The latest received checkpoint of each position and site, until it is merged.
 *
 * <p>A new generation is merged only after the tail has read a marker that was requested after its arrival. A commit
 * that is read late thus never supersedes a generation that arrived after it was made. An advance within a known
 * generation does not affect the order of commits and needs no marker. Nor does a first checkpoint of a group that has
 * never run at this site: a consumer that finds no position skips records.
 */
final class CheckpointInbox {
    private record Key(PositionState position, String site) {}

    private final ShardState state;
    private final TranslationPlanner planner;
    private Map<Key, Checkpoint> received = new LinkedHashMap<>();
    private Map<Key, Checkpoint> awaitingMarker = new LinkedHashMap<>();

    CheckpointInbox(ShardState state, TranslationPlanner planner) {
        this.state = state;
        this.planner = planner;
    }

    void addCheckpoint(String groupName, TopicPartition partition, Checkpoint checkpoint) {
        PositionState position = state.getOrCreatePosition(groupName, partition);
        if (position.checkpoints.isEmpty()
                && position.recordOffset == PositionState.NO_OFFSET
                && !position.group.hasLocalClients()) {
            state.mergeCheckpoint(position, checkpoint);
            planner.prefetchTranslation(position, checkpoint);
        }
        received.put(new Key(position, checkpoint.getSite()), checkpoint);
    }

    /** Merges the advances, queues the new generations for the next marker, and returns whether a lookup is pending. */
    boolean mergeAdvances() {
        boolean lookupPending = false;
        for (Map.Entry<Key, Checkpoint> entry : received.entrySet()) {
            PositionState position = entry.getKey().position();
            Checkpoint checkpoint = entry.getValue();
            Checkpoint previous = position.findCheckpoint(checkpoint.getSite());
            if (previous != null && previous.generation().equals(checkpoint.generation())) {
                state.mergeCheckpoint(position, checkpoint);
                lookupPending |= planner.prefetchTranslation(position, checkpoint);
            } else {
                awaitingMarker.put(entry.getKey(), checkpoint);
            }
        }
        received = new LinkedHashMap<>();
        return lookupPending;
    }

    boolean needsMarker() {
        return !awaitingMarker.isEmpty();
    }

    /** Merges the queued generations. The caller has read a marker that it requested after {@link #mergeAdvances}. */
    void mergeGenerations() {
        awaitingMarker.forEach((key, checkpoint) -> {
            // The sweep may have removed the position since the checkpoint arrived.
            PositionState position = state.getOrCreatePosition(key.position().group.name, key.position().partition);
            state.mergeCheckpoint(position, checkpoint);
            planner.prefetchTranslation(position, checkpoint);
        });
        awaitingMarker = new LinkedHashMap<>();
    }
}
