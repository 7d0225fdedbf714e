package io.sitemirror.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.log.LocalPosition;
import io.sitemirror.gateway.log.OffsetLookup;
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
        /** The broker's offset is stored again, with the position as a {@link ClampedCommit}. */
        CLAMP,
        /** It is acknowledged without being stored, which can only cause repeats. */
        DEFER,
        /** It passes records that the group has not received. Its consumer is rewound, and it counts as deferred. */
        REWIND,
        /** It passes such records, and its consumer is a member, or does not fetch through this gateway. */
        REFUSE,
        /** It cannot be located in the log now. */
        RETRY
    }

    /** A client's code for a reset to the log end. */
    static final long LOG_END = -1;

    static final Decision DEFERRED = new Decision(Action.DEFER, -1, -1, false, false);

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

    /**
     * What is known about the consumer that commits a position.
     *
     * @param repeated whether the group has committed that position before, and no higher one
     * @param mayHavePrefetched whether the position can follow records that it fetched at its former site, although this site
     *     has accepted an earlier commit
     */
    record Committer(String clientId, boolean member, boolean repeated, boolean mayHavePrefetched) {}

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
    CompletableFuture<Decision> decideSuccessor(
            PartitionLog log, long position, LocalPosition local, SessionPositions.Entry previous) {
        Decision decision = compareCommits(position, local, previous);
        if (local.kind() == LocalPosition.Kind.DELETED
                && decision.advances()
                && previous.committedOffset() >= 0
                && previous.committedOffset() < local.offset()) {
            // The log start would pass the deleted records without the error that a restart must get.
            return completedFuture(DEFERRED);
        }
        if (decision.action() != Action.STORE
                || !decision.advances()
                || decision.offset() >= previous.committedOffset()) {
            return completedFuture(decision);
        }
        // Workers take any lower offset for a rewind, even if only markers separate the two.
        return context.site()
                .lookup()
                .containsRecords(log, decision.offset(), previous.committedOffset())
                .thenApply(lowers -> lowers
                        ? decision
                        : new Decision(
                                Action.STORE,
                                previous.committedOffset(),
                                log.getLeaderEpoch(),
                                true,
                                decision.confirmed()));
    }

    /**
     * KafkaJS commits {@link #LOG_END} when its position is out of range, and must continue at the log start. That offset has no
     * leader epoch, because the group has not read the records before it.
     */
    CompletableFuture<Decision> decideReset(String clientId, PartitionLog log, StartResolver.Start start) {
        boolean outOfRange = context.site()
                .clientPositions()
                .isOutOfRange(clientId, log.getPartition().topicPartition());
        return context.site().lookup().findStartOffset(log).thenApply(startOffset -> {
            boolean deleted = start.committedOffset() >= 0 && start.localOffset() < startOffset;
            return new Decision(Action.STORE, outOfRange || deleted ? startOffset : LOG_END, -1, false, true);
        });
    }

    private static Decision compareCommits(long position, LocalPosition local, SessionPositions.Entry previous) {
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
            Committer committer, PartitionLog log, long position, LocalPosition local, StartResolver.Start start) {
        return precedesStart(log, position, local, start.position(), committer.repeated())
                .thenCompose(precedes -> decideSuccessor(
                        log,
                        position,
                        local,
                        new SessionPositions.Entry(
                                precedes ? start.position() : Math.min(position, start.position()),
                                start.committedOffset(),
                                false,
                                false)))
                .thenCompose(decision -> checkUnreadRecords(committer, log, position, start, decision));
    }

    /**
     * Returns whether a record can be between the two positions. A checkpoint passes the origin's markers after its commit, and a
     * copy cannot show them until it has received a later record.
     */
    private CompletableFuture<Boolean> precedesStart(
            PartitionLog log, long position, LocalPosition local, long startPosition, boolean repeated) {
        if (position >= startPosition || local.kind() == LocalPosition.Kind.DELETED) {
            return completedFuture(position < startPosition);
        }
        OffsetLookup lookup = context.site().lookup();
        return lookup.findLocalPosition(log, startPosition)
                .thenCompose(start -> start.kind() != LocalPosition.Kind.WITHIN && !repeated
                        ? completedFuture(true)
                        : lookup.containsRecords(log, local.offset(), start.offset()));
    }

    private CompletableFuture<Decision> checkUnreadRecords(
            Committer committer, PartitionLog log, long position, StartResolver.Start start, Decision decision) {
        String clientId = committer.clientId();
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
                || (start.facts().getRunning() && !committer.mayHavePrefetched())) {
            return completedFuture(accepted);
        }

        return context.site()
                .lookup()
                .findLocalPosition(log, fetchStart)
                .thenCompose(first -> start.facts().getBeforeGap() && first.offset() > start.localOffset()
                        ? completedFuture(true)
                        : resolver.passesUnreadSegment(log, start, fetchStart, first.offset()))
                .thenApply(unread -> unread ? returnToStart(committer, log, position, start) : accepted);
    }

    /** Stores nothing, and sends the consumer to the group's position. A member gets that when it rejoins. */
    Decision returnToStart(Committer committer, PartitionLog log, long position, StartResolver.Start start) {
        ClientPositions clientPositions = context.site().clientPositions();
        TopicPartition partition = log.getPartition().topicPartition();
        boolean rewinds = !committer.member()
                && clientPositions.findStart(committer.clientId(), partition, position)
                        != ClientPositions.UNKNOWN_START;
        if (rewinds) {
            clientPositions.requestRewind(
                    committer.clientId(), partition, position, Math.max(VirtualOffsets.BEGINNING, start.position()));
        }
        return new Decision(rewinds ? Action.REWIND : Action.REFUSE, -1, -1, false, false);
    }
}
