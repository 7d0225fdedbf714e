package io.sitemirror.gateway.api;

import static io.sitemirror.gateway.api.StartResolver.NO_POSITION;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.gateway.api.StartResolver.Start;
import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.log.Provenance;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.proto.PartitionStart;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;

/** Gives a partition a start without a lookup in its log. Clients would retry all their partitions if it had none. */
final class UnreadableStarts {
    private UnreadableStarts() {}

    /** Returns whether no lookup in {@code log} can succeed until an operator or a broker acts. */
    static boolean isUnreadable(PartitionLog log, PartitionStart facts) {
        return log.getLeaderId() < 0 || facts.getExcluded();
    }

    static Start createExcludedStart(PartitionLog log, OffsetFetchResponsePartition commit, PartitionStart facts) {
        long committedOffset = commit.committedOffset();
        // If the topic is mirrored later, its first unread record has at least this number.
        long position = !log.isCopy() && VirtualOffsets.isEncodable(0, commit.committedLeaderEpoch(), committedOffset)
                ? VirtualOffsets.encodeOffset(0, commit.committedLeaderEpoch(), committedOffset)
                : VirtualOffsets.BEGINNING;
        return createUnlocatedStart(position, commit, facts);
    }

    /**
     * A position in origin coordinates needs no lookup. Like one from another site, it is checked for unread records at the
     * first commit after the leader's return.
     *
     * @param clampedPosition that of the commit's {@link ClampedCommit}, or negative
     */
    static CompletableFuture<Start> resolveLeaderlessStart(
            PartitionLog log,
            OffsetFetchResponsePartition commit,
            PartitionStart facts,
            boolean current,
            long clampedPosition) {
        return findLeaderlessPosition(log, commit, facts, current).thenApply(position -> {
            // Only a lookup shows whether a copy has unread records between two leader epochs.
            boolean unclamps = current && (!log.isCopy() || VirtualOffsets.isSameEpoch(position, clampedPosition));
            return createUnlocatedStart(unclamps ? Math.max(position, clampedPosition) : position, commit, facts);
        });
    }

    private static CompletableFuture<Long> findLeaderlessPosition(
            PartitionLog log, OffsetFetchResponsePartition commit, PartitionStart facts, boolean current) {
        long offset = commit.committedOffset();
        boolean ownCommit = current && facts.getLocal() && !log.isCopy();
        OriginPosition checkpoint = facts.hasCheckpoint() && !(ownCommit && commit.committedLeaderEpoch() >= 0)
                ? HistoryCodec.decodePosition(facts.getCheckpoint())
                : null;
        if (checkpoint == null ? offset <= 0 : checkpoint.offset() == 0) {
            return completedFuture(VirtualOffsets.BEGINNING);
        }
        return log.getProvenance().refresh(Provenance.Currency.KNOWN).thenApply(unused -> {
            OriginPosition origin = checkpoint == null && ownCommit ? locateOriginCommit(log, commit) : checkpoint;
            long position = origin == null || origin.leaderEpoch() < 0
                    ? NO_POSITION
                    : log.findPosition(Math.max(0, offset), origin);
            if (position < 0) {
                throw new KafkaException("It has no leader, and the workers know no checkpoint for offset " + offset);
            }
            return position;
        });
    }

    private static OriginPosition locateOriginCommit(PartitionLog log, OffsetFetchResponsePartition commit) {
        return new OriginPosition(
                log.getPartition().topicId(),
                commit.committedLeaderEpoch() >= 0
                        ? commit.committedLeaderEpoch()
                        : log.getProvenance().findEpochBefore(commit.committedOffset()),
                commit.committedOffset());
    }

    private static Start createUnlocatedStart(
            long position, OffsetFetchResponsePartition commit, PartitionStart facts) {
        return new Start(
                position,
                NO_POSITION,
                0,
                commit.committedOffset(),
                ClampedCommit.selectClientMetadata(commit.metadata()),
                facts);
    }
}
