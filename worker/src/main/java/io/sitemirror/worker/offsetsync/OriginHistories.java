package io.sitemirror.worker.offsetsync;

import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.runtime.Cancellable;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicIdPartition;

/** Assigns history IDs to the leader epochs of this site's exported partitions. Thread-safe. */
public interface OriginHistories {
    /** Assigns no IDs. */
    OriginHistories NONE = (partition, peerEntries, executor, listener) -> {
        listener.accept(OriginHistory.EMPTY);
        return () -> {};
    };

    /**
     * Stores {@code peerEntries}, gives an ID to each leader epoch that has records, and then passes the partition's history
     * and each later change to {@code listener} on {@code executor}. If that takes longer than a second, the listener first
     * receives the empty history. The first call may be inside this one. The result is cancelled on {@code executor}.
     */
    Cancellable watchHistory(
            TopicIdPartition partition,
            List<HistoryEntry> peerEntries,
            Executor executor,
            Consumer<OriginHistory> listener);

    /** Reports that the partition has a record of {@code leaderEpoch}, which may have no ID yet. */
    default void requireEpoch(TopicIdPartition partition, int leaderEpoch) {}
}
