package io.sitemirror.worker.offsetsync;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.runtime.Cancellable;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Stores the offset syncs of the copies that a sink writes. All calls and callbacks are on one scheduler. */
public interface SyncRecorder {
    /** The last copied record, which is in neither the log nor the stored syncs. It was at or below {@code copyOffset}. */
    record DeletedRecord(long copyOffset, OriginHeader header) {}

    /** Passes a recently stored tail of a copy, or null, to {@code onResult}, which may run inside this call. */
    void findStoredTail(TopicIdPartition partition, Consumer<@Nullable StoredTail> onResult);

    /**
     * Must precede a fence. If the copy has lost stored records, stores its shorter map first: the fence takes their offsets
     * and erases their producer's sequence, so nothing would show the loss once the marker is deleted. Does not wait for syncs
     * that cannot be read.
     *
     * @param onResult receives the loss, or null if there is none; it may run inside this call
     */
    default Cancellable storeTruncation(
            TopicIdPartition partition, int leaderEpoch, Consumer<@Nullable DeletedEpochEnd> onResult) {
        onResult.accept(null);
        return () -> {};
    }

    /** Returns what this site has stored about the histories of the origin of {@code copy}. It is empty until it is loaded. */
    default OriginHistory getHistory(TopicPartition copy) {
        return OriginHistory.EMPTY;
    }

    /** Adds the entries of {@code history} to the stored ones, and makes its head the current one. */
    default void storeHistory(TopicPartition copy, OriginHistory history) {}

    /**
     * Takes over the syncs of a copy after a fence: loads the stored state, discards what the log has lost, and replays
     * the headers from there up to the fence marker. Retries until it succeeds or is cancelled.
     *
     * @param partition the copy, with its local topic ID
     * @param fenceOffset offset of the caller's fence marker
     * @param fenceLeaderEpoch partition leader epoch of that marker's batch
     * @param copiedEndOffset origin headers from this offset on are not those of copied records
     * @param producerStates the leader's producer states before the marker
     */
    Cancellable open(
            TopicIdPartition partition,
            long fenceOffset,
            int fenceLeaderEpoch,
            long copiedEndOffset,
            @Nullable DeletedRecord deletedRecord,
            Map<Long, ProducerState> producerStates,
            Consumer<PartitionRecorder> onOpen);
}
