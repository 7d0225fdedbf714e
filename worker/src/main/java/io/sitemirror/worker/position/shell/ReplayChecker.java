package io.sitemirror.worker.position.shell;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.position.core.GroupEvent;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.session.ShardSession;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads the seeks that record filters have stored. A group that started on a clamped position can seek back and still
 * commit only higher offsets.
 */
final class ReplayChecker {
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(200);

    private final Set<TrackedGroup> groupsInLookup = new HashSet<>();
    private final ShardSession session;
    private final GroupTable table;

    ReplayChecker(ShardSession session, GroupTable table) {
        this.session = session;
        this.table = table;
    }

    /** Starts a lookup if the position's commit may belong to a replay. The position is planned again after it. */
    void checkCommit(TrackedPosition position) {
        TrackedGroup group = position.group;
        if (!position.readPosition().needsReplayCheck() || !groupsInLookup.add(group)) {
            return;
        }
        // A filter stores a seek before it delivers a record, so the result covers the commits that precede the
        // request.
        List<Position> checked = group.readPositions().stream()
                .filter(Position::needsReplayCheck)
                .toList();
        // Plans can run beside those of other shards, and must then use no connection.
        session.getContext().scheduler().execute(session.guardTask(() -> fetchReplayEnds(group, checked)));
    }

    private void fetchReplayEnds(TrackedGroup group, List<Position> checked) {
        session.getContext()
                .writer()
                .fetchOffsets(
                        ClampedPosition.REPLAY_GROUP_PREFIX + group.getName(),
                        session.guardCallback(replayEnds -> finishLookup(group, checked, replayEnds)),
                        error -> session.scheduleTask(RETRY_BACKOFF, () -> finishLookup(group, List.of(), Map.of())));
    }

    private void finishLookup(TrackedGroup group, List<Position> checked, Map<TopicPartition, Long> replayEnds) {
        groupsInLookup.remove(group);
        for (Position position : checked) {
            table.applyEvent(
                    group,
                    new GroupEvent.ReplayChecked(
                            position.partition,
                            position.recordOffset,
                            replayEnds.getOrDefault(position.partition, 0L),
                            table.clock.getCurrentTimeMillis()));
        }
        group.listTracked().stream()
                .filter(position -> position.readPosition().needsReplayCheck())
                .forEach(table::requestEvaluation);
    }
}
