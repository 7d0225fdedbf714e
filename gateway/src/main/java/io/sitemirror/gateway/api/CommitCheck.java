package io.sitemirror.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.log.LocalPosition;
import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.gateway.site.ClientPositions;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * Decides whether a position may be stored. A consumer that has kept its position in memory through a switch has not fetched
 * the group's translation, and can be past records that only the new site holds.
 */
final class CommitCheck {
    /** What becomes of one partition's commit. */
    enum Action {
        STORE,
        /** It is acknowledged without being stored, which can only cause repeats. */
        DEFER,
        /** It passes records that the group has not received. Its consumer is rewound, and it counts as deferred. */
        REWIND,
        /** It passes such records, and its consumer is a member, or does not fetch through this gateway. */
        REFUSE
    }

    /**
     * The decision about one partition.
     *
     * @param offset the local offset to store
     * @param advances whether a former member may store it: it is no rewind, and passes none
     */
    record Decision(Action action, long offset, int leaderEpoch, boolean advances, boolean confirmed) {
        Decision withoutAdvance() {
            return new Decision(action, offset, leaderEpoch, false, confirmed);
        }
    }

    private final SessionContext context;
    private final StartResolver resolver;

    CommitCheck(SessionContext context, StartResolver resolver) {
        this.context = context;
        this.resolver = resolver;
    }

    /** Returns whether the copy has yet to show if the leader epoch of {@code position} continues its last record. */
    static boolean isUndecidable(long position, LocalPosition local) {
        return local.kind() == LocalPosition.Kind.BEYOND
                && !VirtualOffsets.isSameEpoch(position, local.minVirtualOffset());
    }

    /** Decides about a commit that follows {@code previous} on its connection. */
    static Decision decideSuccessor(long position, LocalPosition local, SessionPositions.Entry previous) {
        boolean undecidable = isUndecidable(position, local);
        if (previous.position() < 0) {
            return new Decision(Action.STORE, local.offset(), local.localEpoch(), true, true);
        }
        if (position >= previous.position()) {
            return new Decision(
                    undecidable && !previous.confirmed() ? Action.DEFER : Action.STORE,
                    local.offset(),
                    local.localEpoch(),
                    true,
                    !undecidable);
        }
        // The workers recognize a rewind by its lower offset, but the previous position can be beyond the stored one.
        boolean lower = local.offset() < previous.committedOffset();
        return new Decision(
                Action.STORE,
                lower ? local.offset() : Math.max(0, previous.committedOffset() - 1),
                lower ? local.localEpoch() : -1,
                false,
                !undecidable);
    }

    /** Decides about a commit whose connection has not confirmed the group's position. */
    CompletableFuture<Decision> decideFirst(
            String clientId,
            boolean member,
            PartitionLog log,
            long position,
            LocalPosition local,
            StartResolver.Start start) {
        Decision decision = decideSuccessor(
                position, local, new SessionPositions.Entry(start.position(), start.committedOffset(), false, false));
        ClientPositions clientPositions = context.site().clientPositions();
        TopicPartition partition = log.getPartition().topicPartition();
        Decision accepted = start.facts().getRewound() || clientPositions.wasOutOfRange(clientId, partition)
                ? decision.withoutAdvance()
                : decision;
        long knownStart = clientPositions.findStart(clientId, partition, position);
        long fetchStart = Math.min(position, knownStart);
        if (decision.action() != Action.STORE
                || !decision.advances()
                || start.position() < 0
                || knownStart <= start.position()
                || start.facts().getRunning()) {
            return completedFuture(accepted);
        }

        return context.site()
                .lookup()
                .findLocalPosition(log, fetchStart)
                .thenCompose(first -> start.facts().getBeforeGap() && first.offset() > start.localOffset()
                        ? completedFuture(true)
                        : resolver.passesUnreadSegment(log, start, fetchStart, first.offset()))
                .thenApply(unread -> {
                    if (!unread) {
                        return accepted;
                    }
                    // A member gets the group's position when it rejoins.
                    boolean rewinds = !member && knownStart != ClientPositions.UNKNOWN_START;
                    if (rewinds) {
                        clientPositions.requestRewind(clientId, partition, position, start.position());
                    }
                    return new Decision(rewinds ? Action.REWIND : Action.REFUSE, -1, -1, false, false);
                });
    }
}
