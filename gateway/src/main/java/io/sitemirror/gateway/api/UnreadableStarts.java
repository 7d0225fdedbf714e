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
     */
    static CompletableFuture<Start> resolveLeaderlessStart(
            PartitionLog log, OffsetFetchResponsePartition commit, PartitionStart facts, boolean current) {
        long offset = commit.committedOffset();
        OriginPosition origin;
        if (current && facts.getLocal() && !log.isCopy() && commit.committedLeaderEpoch() >= 0) {
            origin = new OriginPosition(log.getPartition().topicId(), commit.committedLeaderEpoch(), offset);
        } else {
            origin = facts.hasCheckpoint() ? HistoryCodec.decodePosition(facts.getCheckpoint()) : null;
        }
        if (origin == null ? offset <= 0 : origin.offset() == 0) {
            return completedFuture(createUnlocatedStart(VirtualOffsets.BEGINNING, commit, facts));
        }
        return log.getProvenance().refresh(Provenance.Currency.KNOWN).thenApply(unused -> {
            long position = origin == null || origin.leaderEpoch() < 0
                    ? NO_POSITION
                    : log.findPosition(Math.max(0, offset), origin);
            if (position < 0) {
                throw new KafkaException("It has no leader, and the workers know no checkpoint for offset " + offset);
            }
            return createUnlocatedStart(position, commit, facts);
        });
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
