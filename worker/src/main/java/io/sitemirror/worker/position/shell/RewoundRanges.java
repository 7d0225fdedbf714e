package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.Position;
import java.util.List;

/** Finds the commits that a rewind has lowered. */
final class RewoundRanges {
    private RewoundRanges() {}

    /** Returns the commits that lack a rewind of {@code current}, and are further in the same topic. */
    static List<Checkpoint> listFurtherCommits(Position position, Checkpoint current) {
        OriginPosition start = current.progress().position();
        return position.checkpoints.stream()
                .filter(other -> !other.version().seed()
                        && !other.version().fallback()
                        && other.getLineage().lacksRewind(current.getLineage()))
                .filter(other -> {
                    OriginPosition end = other.progress().position();
                    return end.topicId().equals(start.topicId())
                            && end.leaderEpoch() >= start.leaderEpoch()
                            && end.offset() > start.offset();
                })
                .toList();
    }
}
