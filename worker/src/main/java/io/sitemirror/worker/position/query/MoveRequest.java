package io.sitemirror.worker.position.query;

import io.sitemirror.worker.position.query.FailoverReport.State;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of {@code failover} or of the start gate.
 *
 * @param source the only site to move groups from, or null for all
 * @param topicPattern the origin names of the topics that the groups read, or null for those of {@code groups.subscriptions}
 * @param acceptedStates those of {@link FailoverReport#DECISION_STATES} in which a group may start
 */
public record MoveRequest(
        Mode mode,
        String groupPattern,
        @Nullable String source,
        @Nullable String topicPattern,
        Set<State> acceptedStates) {
    /** What a request may change. */
    public enum Mode {
        /** Nothing. */
        PREVIEW,
        /** It seeds the declared partitions that have no offset. */
        START_GATE,
        /** It also resolves conflicts, acknowledges deletions, and lets an owner take the other sites' positions. */
        MOVE,
        /** It also rewinds a transactional group to the positions whose output the target holds. */
        CONSISTENT_MOVE;

        boolean isMove() {
            return this == MOVE || this == CONSISTENT_MOVE;
        }
    }

    public static MoveRequest createPreview(String groupPattern) {
        return new MoveRequest(Mode.PREVIEW, groupPattern, null, null, Set.of());
    }

    public MoveRequest withGroupPattern(String pattern) {
        return new MoveRequest(mode, pattern, source, topicPattern, acceptedStates);
    }
}
