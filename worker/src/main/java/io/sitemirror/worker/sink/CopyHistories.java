package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.offsetsync.SyncRecorder;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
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
    private boolean eventReceived;

    CopyHistories(SyncRecorder syncs, TopicPartition copy) {
        this.syncs = syncs;
        this.copy = copy;
    }

    /** Returns the history that a new subscription at the origin carries. */
    OriginHistory startSubscription() {
        blockReceived = false;
        eventReceived = false;
        return getHistory();
    }

    OriginHistory getHistory() {
        OriginHistory stored = syncs.getHistory(copy);
        history = history.chain().isEmpty() ? stored : history.addEntries(stored.listEntries(), history.getHeadId());
        return history;
    }

    boolean hasReceivedBlock() {
        return blockReceived;
    }

    /** Returns whether this is the subscription's first block, and the origin has not sent its history before it. */
    boolean receiveBlock() {
        boolean unidentified =
                !blockReceived && !eventReceived && !history.chain().isEmpty();
        blockReceived = true;
        return unidentified;
    }

    /** Stores the origin's entries at once, so that they order positions while the stream waits. */
    Event addEntries(List<HistoryEntry> entries, long headId) {
        eventReceived = true;
        history = history.addEntries(entries, headId);
        syncs.storeHistory(copy, history);
        return new Event(history, blockReceived);
    }

    /** Adds a peer's entries. Its head is the origin's if it knows this site's head, and this site does not know its. */
    void addPeerEntries(OriginHistory peerHistory) {
        OriginHistory known = getHistory();
        boolean later = known.findEntry(peerHistory.getHeadId()) == null
                && (known.chain().isEmpty() || peerHistory.findEntry(known.getHeadId()) != null);
        history = known.addEntries(peerHistory.listEntries(), later ? peerHistory.getHeadId() : known.getHeadId());
        if (!history.equals(known)) {
            syncs.storeHistory(copy, history);
        }
    }

    /** Records that the chain of {@code historyId} has the records that follow {@code position}. */
    void applyStreamId(long historyId, OriginPosition position, PartitionRecorder recorder) {
        headPending = false;
        long id = historyId;
        if (id == HistoryEntry.NO_ID) {
            // The stream's later leader epochs may be those of another history than the segment's.
            for (HistoryEntry entry : history.listChain(recorder.getHistoryId())) {
                id = entry.startOffset() < position.offset() || entry.leaderEpoch() == position.leaderEpoch()
                        ? entry.id()
                        : id;
            }
        }
        recorder.recordHistoryId(id);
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
        long endId = event.history().identifyPosition(segmentId, position).historyId();
        if (endId == HistoryEntry.NO_ID) {
            divergence = findEarlierDivergence(event.history(), position, recorder);
        }
        // An end whose ID the chain lacks belongs to it only if the origin accepts the last record.
        if (divergence == null
                && (event.followsBlock()
                        || hasOnlyStarted(position, recorder)
                        || event.history().chain().stream().anyMatch(entry -> entry.id() == endId))) {
            recordHead(position, recorder);
        }
        return divergence;
    }

    /** The records of a new leader epoch can precede its ID. They are lost if the last ones with an ID are. */
    private static @Nullable Divergence findEarlierDivergence(
            OriginHistory history, OriginPosition position, PartitionRecorder recorder) {
        HistoryEntry entry = history.findEntry(recorder.getHistoryId());
        if (entry == null
                || entry.leaderEpoch() >= position.leaderEpoch()
                || !(recorder.getMap() instanceof OffsetMap map)
                || map.segments().isEmpty()) {
            return null;
        }
        OriginPosition identifiedEnd = map.findCopiedEpochEnd(
                entry.leaderEpoch(),
                map.segments().get(map.segments().size() - 1).copyOffset());
        Divergence earlier =
                identifiedEnd == null ? null : Divergence.findInHistory(history, entry.id(), identifiedEnd);
        return earlier == null ? null : earlier.extendTo(position);
    }

    /** A copy that continues after adopted records has a start position, but no record that could belong to another chain. */
    private static boolean hasOnlyStarted(OriginPosition position, PartitionRecorder recorder) {
        return recorder.getHistoryId() == HistoryEntry.NO_ID
                && position.leaderEpoch() == OriginPosition.UNKNOWN_EPOCH
                && recorder.getMap() instanceof OffsetMap map
                && map.getLastRange() == null;
    }

    /**
     * Returns whether the origin may have other records before {@code position} than the copy: its chain lacks their ID,
     * or they have none and the copy has just returned to that position.
     */
    boolean mayHaveOtherHistory(OriginPosition position, PartitionRecorder recorder) {
        if (!(recorder.getMap() instanceof OffsetMap map)) {
            return false;
        }
        int index = map.findSegmentIndex(map.getRecordsEndOffset() - 1);
        long id = index < 0
                ? HistoryEntry.NO_ID
                : map.identifyPosition(history, index, position).historyId();
        if (id == HistoryEntry.NO_ID || history.chain().isEmpty()) {
            return index >= 0
                    && index < map.segments().size() - 1
                    && map.getSegmentEnd(index).topicId().equals(position.topicId());
        }
        return history.chain().stream().noneMatch(entry -> entry.id() == id);
    }

    /** Must precede each block, which starts at {@code position}. */
    void prepareBlock(boolean servedByPeer, @Nullable OriginPosition position, PartitionRecorder recorder) {
        if (position != null && !servedByPeer && headPending) {
            recordHead(position, recorder);
        }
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
