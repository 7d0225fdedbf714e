package io.sitemirror.worker.offsetsync;

import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What producer states show about a stored map whose leader epoch is deleted from the copy. Kafka answers the log start
 * as the end of that epoch, also if a truncation ended it earlier. See journal/bug-deletion-hides-truncation.md.
 *
 * @param storedEndOffset the copy offset after the map's last record
 * @param validEndOffset the map's records from this offset on are lost
 * @param verified whether the records below {@code validEndOffset} are known to have survived
 * @param endMoved whether the deleted offsets end elsewhere than the map
 */
public record DeletedEpochEnd(long storedEndOffset, long validEndOffset, boolean verified, boolean endMoved) {
    /** Returns null if {@code storedMap} has no record. {@code states} precede the caller's marker. */
    public static @Nullable DeletedEpochEnd find(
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
        return new DeletedEpochEnd(storedEndOffset, unverified.validEndOffset, false, true);
    }

    public boolean hasLostRecords() {
        return validEndOffset < storedEndOffset;
    }
}
