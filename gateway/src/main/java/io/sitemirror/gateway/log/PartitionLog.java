package io.sitemirror.gateway.log;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;

/**
 * A local partition during one leader epoch, in which its log only grows. What the gateway has learned about local
 * offsets is valid only for one instance, and every request that uses it names the topic ID and the epoch. Thread-safe.
 */
public final class PartitionLog {
    private final TopicIdPartition partition;
    private final boolean copy;
    private final int leaderId;
    private final int leaderEpoch;
    private final AtomicInteger brokerRevision;
    private final Supplier<Provenance> provenanceFactory;
    private final Provenance provenance;
    private final int initialRevision;
    private final RangeCache ranges = new RangeCache();
    private volatile boolean invalidated;

    /** An increment of {@code brokerRevision} invalidates this instance. */
    public PartitionLog(
            TopicIdPartition partition,
            boolean copy,
            int leaderId,
            int leaderEpoch,
            AtomicInteger brokerRevision,
            Supplier<Provenance> provenanceFactory) {
        this.partition = partition;
        this.copy = copy;
        this.leaderId = leaderId;
        this.leaderEpoch = leaderEpoch;
        this.provenanceFactory = provenanceFactory;
        provenance = provenanceFactory.get();
        this.brokerRevision = brokerRevision;
        initialRevision = brokerRevision.get();
    }

    public TopicIdPartition getPartition() {
        return partition;
    }

    public boolean isCopy() {
        return copy;
    }

    /** Returns the broker ID, or -1. */
    public int getLeaderId() {
        return leaderId;
    }

    public int getLeaderEpoch() {
        return leaderEpoch;
    }

    public Provenance getProvenance() {
        return provenance;
    }

    /** Returns false once earlier conversions may be wrong. */
    public boolean isValid() {
        return !invalidated && brokerRevision.get() == initialRevision && provenance.isValid();
    }

    public void invalidate() {
        invalidated = true;
    }

    /** Returns a valid instance for the same leader epoch, which knows no offsets. */
    public PartitionLog createSuccessor() {
        return new PartitionLog(partition, copy, leaderId, leaderEpoch, brokerRevision, provenanceFactory);
    }

    /** Returns the position of a checkpoint that follows {@code localOffset}, or -1 if its incarnation is unknown. */
    public long findPosition(long localOffset, OriginPosition checkpoint) {
        int incarnation = provenance.findIncarnation(
                localOffset, checkpoint.topicId(), checkpoint.leaderEpoch(), Math.max(0, checkpoint.offset() - 1));
        return VirtualOffsets.isEncodable(incarnation, checkpoint.leaderEpoch(), checkpoint.offset())
                ? VirtualOffsets.encodeOffset(incarnation, checkpoint.leaderEpoch(), checkpoint.offset())
                : -1;
    }

    RangeCache getRanges() {
        return ranges;
    }

    /** Returns the virtual offset of the record at {@code localOffset}, given its origin coordinates. */
    long encodeOffset(long localOffset, Uuid originTopicId, int originEpoch, long originOffset) {
        int incarnation = provenance.findIncarnation(localOffset, originTopicId, originEpoch, originOffset);
        if (incarnation == Provenance.UNKNOWN_INCARNATION) {
            throw new UnmappedRecordException(
                    this,
                    localOffset,
                    true,
                    "the workers have stored no history for the topic ID " + originTopicId + " and leader epoch "
                            + originEpoch + "; the workers of its origin must run, in the gateway's version");
        }
        if (!VirtualOffsets.isEncodable(incarnation, originEpoch, originOffset)) {
            throw new UnmappedRecordException(
                    this,
                    localOffset,
                    false,
                    "incarnation %d, leader epoch %d and offset %d exceed the range of virtual offsets"
                            .formatted(incarnation, originEpoch, originOffset));
        }
        return VirtualOffsets.encodeOffset(incarnation, originEpoch, originOffset);
    }

    @Override
    public String toString() {
        return partition.topicPartition().toString();
    }
}
