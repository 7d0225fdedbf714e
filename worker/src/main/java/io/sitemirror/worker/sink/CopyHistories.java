package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.offsetsync.SyncRecorder;
import io.sitemirror.worker.sink.divergence.Divergence;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** What the sink of one copy knows about the histories of its origin, and which of them its records belong to. */
final class CopyHistories {
    /**
     * The origin had {@code history} when it had sent the preceding blocks.
     *
     * @param followsBlock whether the subscription has had a block, which shows that the origin has accepted its position
     */
    record Event(OriginHistory history, boolean followsBlock) {}

    private final SyncRecorder syncs;
    private final TopicPartition copy;

    /** Has the origin's events, which the store gets later. */
    private OriginHistory history = OriginHistory.EMPTY;

    /** The head of the last event that has reached the front of the queue. */
    private @Nullable HistoryEntry originHead;

    /** Whether the current segment gets {@link #originHead} with the origin's next block. */
    private boolean headPending;

    private boolean blockReceived;
    private boolean followsPeer;

    CopyHistories(SyncRecorder syncs, TopicPartition copy) {
        this.syncs = syncs;
        this.copy = copy;
    }

    /** Returns the history that a new subscription at the origin carries. */
    OriginHistory startSubscription() {
        blockReceived = false;
        OriginHistory stored = syncs.getHistory(copy);
        history = history.chain().isEmpty() ? stored : history.addEntries(stored.listEntries(), history.getHeadId());
        return history;
    }

    void onBlockReceived() {
        blockReceived = true;
    }

    /** Stores the origin's entries at once, so that they order positions while the stream waits. */
    Event addEntries(List<HistoryEntry> entries, long headId) {
        history = history.addEntries(entries, headId);
        syncs.storeHistory(copy, history);
        return new Event(history, blockReceived);
    }

    /** Returns a divergence if the chain of {@code event} lacks the copy's end, {@code position}. */
    @Nullable
    Divergence applyEvent(Event event, @Nullable OriginPosition position, PartitionRecorder recorder) {
        originHead = event.history().getHead();
        headPending = true;
        if (position == null) {
            return null;
        }
        long segmentId = recorder.getHistoryId();
        Divergence divergence = Divergence.findInHistory(event.history(), segmentId, position);
        // An end without an ID belongs to the chain only if the origin accepts its last record.
        if (divergence == null
                && (event.followsBlock()
                        || event.history().identifyPosition(segmentId, position).historyId() != HistoryEntry.NO_ID)) {
            recordHead(position, recorder);
        }
        return divergence;
    }

    /** Must precede each block, which starts at {@code position}. */
    void prepareBlock(boolean servedByPeer, @Nullable OriginPosition position, PartitionRecorder recorder) {
        if (position != null && servedByPeer && !followsPeer) {
            // A peer's later leader epochs may be those of another history.
            recorder.recordHistoryId(
                    history.identifyPosition(recorder.getHistoryId(), position).historyId());
        } else if (position != null && !servedByPeer && headPending) {
            recordHead(position, recorder);
        }
        followsPeer = servedByPeer;
    }

    /** Must follow each {@link PartitionRecorder#recordStart} at {@code position}. */
    void startSegment(boolean servedByPeer, OriginPosition position, PartitionRecorder recorder) {
        if (!servedByPeer) {
            recordHead(position, recorder);
        }
    }

    private void recordHead(OriginPosition position, PartitionRecorder recorder) {
        headPending = false;
        if (originHead != null && originHead.topicId().equals(position.topicId())) {
            recorder.recordHistoryId(originHead.id());
        }
    }
}
