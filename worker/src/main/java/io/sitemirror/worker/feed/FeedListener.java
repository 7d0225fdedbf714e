package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receives the stream of one partition, in order. */
public interface FeedListener {
    /** The first event after {@link OriginFeed#start}: the position that the origin resolved. */
    void onStart(OriginPosition position);

    /** Returns the last record before the stream's position, which the origin validates at each subscription. */
    default @Nullable RecordFingerprint getLastRecord() {
        return null;
    }

    /** Returns the IDs of the brokers that an append waits for, so that a slow one cannot hold all credit. */
    default int[] getReplicaIds() {
        return new int[0];
    }

    /** The origin could not validate {@link #getLastRecord}. The stream continues at its position. */
    default void onOtherLastRecord(OtherLastRecord record) {}

    /** Returns what the target knows about the partition's histories, or null if {@link #onHistory} is not needed. */
    default @Nullable OriginHistory getHistory() {
        return null;
    }

    /**
     * The origin's log is the chain that ends with {@code headId}. This precedes the first block of each connection, unless
     * the origin cannot read its histories. A new leader epoch can have records before its event.
     *
     * @param entries includes the entries that {@link #getHistory} lacked
     */
    default void onHistory(List<HistoryEntry> entries, long headId) {}

    /** The origin's last stable offset was {@code endOffset} at {@code measuredNanos}. It is sent during a backlog. */
    default void onEndOffset(long endOffset, long measuredNanos) {}

    /** The origin has been unable to read the partition for 5 s. It repeats this event, and keeps trying. */
    default void onOriginStalled() {}

    void onBlock(RecordBlock block);

    /** Retention deleted the offsets from {@code firstLostOffset} up to {@code nextPosition}, where the stream continues. */
    void onRecordsLost(long firstLostOffset, OriginPosition nextPosition);

    /**
     * The origin lost its tail and may reuse the offsets from {@code divergence} up to {@code previousOffset}. The
     * stream continues at {@code divergence}. If that has a lower or unknown leader epoch, the histories may differ before it too.
     */
    void onDivergence(long previousOffset, OriginPosition divergence);
}
