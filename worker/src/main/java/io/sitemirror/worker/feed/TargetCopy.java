package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.history.OriginHistory;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * What a target's copy holds, so that a peer can continue it without a repeated or skipped record.
 *
 * @param segmentEnds the end of each segment of the copy's offset map; empty until the stream has started
 * @param segmentStartOffset the origin offset at which the last segment starts
 * @param lastRecord the copy's last record, or null if it has never had one
 * @param lastRecordHistoryId its history ID, or {@link HistoryEntry#NO_ID}
 * @param segmentHasRecord whether that record is in the last segment
 * @param endsWithLoss whether the copy has passed deleted offsets since that record
 * @param startsAtEarliest whether a copy without a record must get all records
 * @param minLeaderEpoch an earlier segment may hold records with a lower leader epoch after the copy's position
 * @param declinedRecords the first record of each restart whose stream had only records that the copy holds
 * @param epochEnds the end of the records of each leader epoch in the segment of {@code lastRecord}, as far as the map has it
 */
public record TargetCopy(
        List<HistoryPosition> segmentEnds,
        long segmentStartOffset,
        @Nullable RecordFingerprint lastRecord,
        long lastRecordHistoryId,
        boolean segmentHasRecord,
        boolean endsWithLoss,
        boolean startsAtEarliest,
        int minLeaderEpoch,
        OriginHistory history,
        List<RecordFingerprint> declinedRecords,
        List<OriginPosition> epochEnds) {
    /** Describes a copy whose stream has not started. */
    public static TargetCopy createEmpty(boolean startsAtEarliest) {
        return new TargetCopy(
                List.of(),
                0,
                null,
                HistoryEntry.NO_ID,
                false,
                false,
                startsAtEarliest,
                -1,
                OriginHistory.EMPTY,
                List.of(),
                List.of());
    }

    public boolean hasTopic(Uuid topicId) {
        return segmentEnds.stream().anyMatch(end -> end.topicId().equals(topicId));
    }

    /** Returns the position after the last record, or null. */
    public @Nullable HistoryPosition getLastRecordEnd() {
        return lastRecord == null
                ? null
                : HistoryPosition.of(lastRecord.coordinates().getNextPosition(), lastRecordHistoryId);
    }
}
