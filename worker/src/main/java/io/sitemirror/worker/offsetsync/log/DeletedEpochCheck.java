package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.offsetsync.DeletedEpochEnd;
import io.sitemirror.worker.offsetsync.StoredTail;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares a stored map with the producer states of a copy that no longer has the map's leader epoch. */
final class DeletedEpochCheck {
    private DeletedEpochCheck() {}

    /** Returns null if {@code storedMap} has no record. {@code states} precede the caller's marker. */
    static @Nullable DeletedEpochEnd findEnd(
            OffsetMap storedMap, long logStartOffset, Map<Long, ProducerState> states) {
        long storedEndOffset = storedMap.getRecordsEndOffset();
        if (storedEndOffset == 0) {
            return null;
        }
        boolean endMoved = logStartOffset != storedMap.progress().copyEndOffset();
        DeletedEpochEnd unverified =
                new DeletedEpochEnd(storedEndOffset, Math.min(storedEndOffset, logStartOffset), false, endMoved);
        StoredTail tail = storedMap.getStoredTail();
        ProducerState state = tail == null ? null : states.get(tail.producerId());
        if (tail == null || state == null || state.epoch() != tail.producerEpoch() || tail.nextSequence() < 0) {
            return unverified;
        }
        if (((state.nextSequence() - tail.nextSequence()) & Integer.MAX_VALUE) <= logStartOffset - storedEndOffset) {
            return new DeletedEpochEnd(storedEndOffset, storedEndOffset, true, endMoved);
        }
        int lostCount = (tail.nextSequence() - state.nextSequence()) & Integer.MAX_VALUE;
        long remainingCount = lostCount;
        List<OffsetRange> ranges = storedMap.progress().ranges();
        for (int index = ranges.size() - 1; index >= 0 && lostCount > 0; index--) {
            OffsetRange range = ranges.get(index);
            long validEndOffset = range.getCopyEndOffset() - remainingCount;
            if (validEndOffset >= range.copyOffset() && validEndOffset <= logStartOffset) {
                // Another producer ID, whose lost records are not counted, can follow only a marker.
                boolean followsOwnRecord = validEndOffset == storedEndOffset - lostCount
                        && storedMap.mapsOffset(validEndOffset - 1, validEndOffset);
                return new DeletedEpochEnd(storedEndOffset, validEndOffset, followsOwnRecord, true);
            } else if (validEndOffset >= range.copyOffset()) {
                break;
            }
            remainingCount -= range.recordCount();
        }
        return new DeletedEpochEnd(storedEndOffset, unverified.validEndOffset(), false, true);
    }
}
