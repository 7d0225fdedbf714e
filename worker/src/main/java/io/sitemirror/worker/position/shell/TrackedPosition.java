package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.core.FastPath;
import io.sitemirror.worker.position.core.GroupListener;
import io.sitemirror.worker.position.core.PipelineHistory;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.core.TranslationState;
import io.sitemirror.worker.position.session.ShardPosition;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** The shard's handle of one position: its place in the queues, its lookups, and the result of its last plan. */
final class TrackedPosition implements ShardPosition {
    static final long NO_TIME = Long.MIN_VALUE;

    final TrackedGroup group;
    final int index;
    final TopicPartition partition;
    TrackedGroup.@Nullable Block block;

    /** The bits of the {@link TrackedQueue}s that hold the position. */
    int queueBits;

    /** The result of {@link #estimateExtraBytes} that the heap budget has been charged for. */
    int chargedBytes;

    /** The number of applications' open transactions that have a commit of the position. */
    int openCommitCount;

    /** The time before which the catalog must reflect every recreation of the topic, or {@link #NO_TIME}. */
    long topicCheckNanos = NO_TIME;

    /** The topic ID in the record of the last commit, while that commit is not converted; otherwise null. */
    @Nullable
    Uuid commitTopicId;

    /** Null unless commits wait for a lookup of the log start. */
    @Nullable
    UnverifiedCommits unverifiedCommits;

    /** The advance that the running transaction writes on the fast path, or null. */
    FastPath.@Nullable Advance advance;

    /** Whether the position is among the {@link LookupWaiters}. */
    boolean waiting;

    /** Whether the last plan only waits for the copy to grow. */
    boolean clamped;

    /** Whether another transaction may overwrite the offset, so that it is written even if it is unchanged. */
    boolean rewriteDue;

    /** The origin offset of the furthest commit that a rewind has lowered, until the group reaches it again; or 0. */
    long rewoundEndOffset;

    /** Whether the position was prepared for the fast path since its topic or its log was last invalidated. */
    boolean prepared;

    /** Whether its topic or its log was invalidated since its last plan. */
    boolean invalidated;

    /** Null unless another site has committed the position in a transaction. */
    @Nullable
    PipelineHistory pipelineHistory;

    /** Whether the lookups of the queued plan have completed. */
    boolean prefetched;

    boolean removed;
    TranslationState state = TranslationState.NONE;
    String source = "";
    List<String> conflictSites = List.of();

    TrackedPosition(TrackedGroup group, int index, TopicPartition partition) {
        this.group = group;
        this.index = index;
        this.partition = partition;
    }

    Position readPosition() {
        return group.readPosition(index);
    }

    /** Returns the heap use beyond that of a position with one checkpoint and no metadata. */
    int estimateExtraBytes() {
        return Math.max(0, group.countCheckpoints(index) - 1) * HeapBudget.BYTES_PER_CHECKPOINT
                + group.sumMetadataLengths(index) * HeapBudget.BYTES_PER_CHARACTER;
    }

    boolean isFactsEntry() {
        return index == GroupListener.GROUP_INDEX;
    }

    @Override
    public String getGroupName() {
        return group.getName();
    }

    @Override
    public TopicPartition getPartition() {
        return partition;
    }

    @Override
    public long getCommittedOffset() {
        return removed ? NO_OFFSET : group.getCommittedOffset(index);
    }

    @Override
    public @Nullable OriginPosition getUnclamped() {
        return removed ? null : group.getUnclamped(index);
    }

    @Override
    public TranslationState getTranslationState() {
        return state;
    }
}
