package io.sitemirror.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.gateway.api.CommitCheck.Action;
import io.sitemirror.gateway.api.CommitCheck.Committer;
import io.sitemirror.gateway.api.CommitCheck.Decision;
import io.sitemirror.gateway.api.StartResolver.Start;
import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.log.Provenance;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.worker.proto.PartitionStart;
import java.util.concurrent.CompletableFuture;

/**
 * Decides about a commit without a lookup in its log. A Java member retries a commit before it rejoins, and reads none of its
 * partitions meanwhile, so an advance in a partition without a leader is stored.
 */
final class UnreadableCommits {
    private static final Decision RETRIED = new Decision(Action.RETRY, -1, -1, false, false);

    private UnreadableCommits() {}

    /**
     * A commit succeeds unstored only if it is unchanged, or advances an unmirrored topic.
     *
     * @param storedEpoch the leader epoch of the offset that the broker holds
     * @param hasMetadata whether the client commits metadata, which leaves no room for a {@link ClampedCommit}
     */
    static CompletableFuture<Decision> decideCommit(
            Committer committer, PartitionLog log, long position, Start start, int storedEpoch, boolean hasMetadata) {
        PartitionStart facts = start.facts();
        if (!UnreadableStarts.isUnreadable(log, facts) || position < start.position()) {
            return completedFuture(RETRIED);
        }
        if (facts.getExcluded() || position == start.position()) {
            return completedFuture(CommitCheck.DEFERRED);
        }
        if (position < VirtualOffsets.BEGINNING) {
            return completedFuture(RETRIED);
        }
        boolean advances = facts.getPendingCause().isEmpty() && !facts.getRewound();
        return log.getProvenance().refresh(Provenance.Currency.KNOWN).thenApply(unused -> {
            OriginPosition origin = log.isCopy() ? null : log.getProvenance().decodePosition(position);
            if (origin != null) {
                return new Decision(Action.STORE, origin.offset(), origin.leaderEpoch(), advances, false);
            }
            if (!hasMetadata && mayKeepOffset(committer, position, start)) {
                return new Decision(Action.CLAMP, Math.max(0, start.committedOffset()), storedEpoch, advances, false);
            }
            // A former member gives up its commit by rejoining.
            return committer.member() && committer.mayHavePrefetched()
                    ? new Decision(Action.REFUSE, -1, -1, false, false)
                    : RETRIED;
        });
    }

    /** The broker's offset must be current. Committing it also ends the check for unread records that follows a move. */
    private static boolean mayKeepOffset(Committer committer, long position, Start start) {
        PartitionStart facts = start.facts();
        if (facts.getLocal() && !committer.mayHavePrefetched()) {
            return true;
        }
        return facts.getPendingCause().isEmpty()
                && facts.getCommittedOffset() == start.committedOffset()
                && !facts.hasTranslatedOffset()
                && !facts.getBeforeGap()
                && VirtualOffsets.isSameEpoch(position, start.position());
    }
}
