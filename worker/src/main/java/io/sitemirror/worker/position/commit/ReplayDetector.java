package io.sitemirror.worker.position.commit;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads the seeks that record filters have stored. A group that started on a clamped position can seek back and still
 * commit only higher offsets. Those are below its checkpoint, so on a single cluster they would be a rewind.
 */
public final class ReplayDetector {
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(200);

    private final Set<GroupState> groupsInLookup = new HashSet<>();
    private final ShardSession session;
    private final ShardState state;

    public ReplayDetector(ShardSession session, ShardState state) {
        this.session = session;
        this.state = state;
    }

    /** Starts a lookup if the position's commit may belong to a replay. The position is evaluated again after it. */
    public void checkCommit(PositionState position) {
        if (position.needsReplayCheck() && groupsInLookup.add(position.group)) {
            startLookup(position.group);
        }
    }

    /** A filter stores a seek before it delivers a record, so the result covers the commits that precede the request. */
    private void startLookup(GroupState group) {
        Map<PositionState, Long> recordOffsets = new HashMap<>();
        for (PositionState position : group.positions.values()) {
            if (position.needsReplayCheck()) {
                recordOffsets.put(position, position.getRecordOffset());
            }
        }
        session.getContext()
                .writer()
                .fetchOffsets(
                        ClampedPosition.REPLAY_GROUP_PREFIX + group.name,
                        session.guardCallback(replayEnds -> finishLookup(group, recordOffsets, replayEnds)),
                        error -> session.scheduleTask(RETRY_BACKOFF, () -> finishLookup(group, Map.of(), Map.of())));
    }

    private void finishLookup(
            GroupState group, Map<PositionState, Long> recordOffsets, Map<TopicPartition, Long> replayEnds) {
        groupsInLookup.remove(group);
        for (PositionState position : group.positions.values()) {
            if (position.needsReplayCheck()) {
                state.requestEvaluation(position);
                if (Long.valueOf(position.getRecordOffset()).equals(recordOffsets.get(position))) {
                    state.applyReplayEnd(position, replayEnds.getOrDefault(position.partition, 0L));
                }
            }
        }
    }
}
