package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.sink.divergence.HeldRecordScan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leading records of a stream that the copy already holds. The copy's position moves past all of them in one step,
 * because its map has a limited number of segments. A peer's restart takes effect only with a record that the copy lacks.
 */
final class HeldRecordFilter {
    /** A stream of a peer that starts in another history of the same topic, and the events that precede its records. */
    record Restart(
            OriginPosition position,
            long historyId,
            @Nullable OriginPosition lossEnd) {}

    private List<RecordFingerprint> declinedRecords = List.of();
    private @Nullable Restart restart;
    private @Nullable RecordFingerprint firstRecord;
    private @Nullable RecordFingerprint lastRecord;
    private boolean checksNextRecord = true;
    private boolean streamComplete;

    /** Returns the segments that may hold the record {@code index} of {@code block}. */
    List<Integer> findSegments(PartitionRecorder recorder, RecordBlock block, int index) {
        if (!checksNextRecord || index == block.records().size()) {
            return List.of();
        }
        OriginHeader record = new OriginHeader(
                block.nextPosition().topicId(),
                block.records().getLeaderEpoch(index),
                block.records().getOffset(index));
        return recorder.getMap() instanceof OffsetMap map
                ? HeldRecordScan.findSegments(map, record, restart != null)
                : List.of();
    }

    /** The copy holds the records of {@code block} from {@code startIndex} to {@code endIndex}, and lacks the others. */
    void addRecords(RecordBlock block, int startIndex, int endIndex) {
        if (endIndex > startIndex) {
            firstRecord = firstRecord == null ? getFingerprint(block, startIndex) : firstRecord;
            lastRecord = getFingerprint(block, endIndex - 1);
        }
        checksNextRecord = endIndex == block.records().size();
    }

    private static RecordFingerprint getFingerprint(RecordBlock block, int index) {
        return RecordFingerprint.of(
                block.nextPosition().topicId(), block.records().get(index));
    }

    /** The copy cannot hold the successor of a record that it lacked. */
    void setChecksNextRecord(boolean checks) {
        checksNextRecord = checks;
    }

    void startPeerStream(@Nullable OriginPosition restartPosition) {
        clear();
        checksNextRecord = true;
        restart = restartPosition == null ? null : new Restart(restartPosition, HistoryEntry.NO_ID, null);
    }

    void setRestart(Restart updated) {
        restart = updated;
    }

    void completePeerStream() {
        streamComplete = true;
    }

    @Nullable
    Restart getRestart() {
        return restart;
    }

    @Nullable
    RecordFingerprint getLastRecord() {
        return lastRecord;
    }

    /** Discards a restart whose stream has ended without a new record. The peer must not offer a complete one again. */
    void discardRestart(boolean hasReadAllEntries) {
        if (restart != null) {
            if (hasReadAllEntries && streamComplete && firstRecord != null) {
                List<RecordFingerprint> extended = new ArrayList<>(declinedRecords);
                extended.add(firstRecord);
                extended.subList(0, Math.max(0, extended.size() - OffsetMap.MAX_SEGMENT_COUNT))
                        .clear();
                declinedRecords = List.copyOf(extended);
            }
            clear();
        }
    }

    /** Returns the first record of each such stream. */
    List<RecordFingerprint> getDeclinedRecords() {
        return declinedRecords;
    }

    /** A peer's segment can grow, so the next search compares it again. */
    void clearDeclinedRecords() {
        declinedRecords = List.of();
    }

    void clear() {
        restart = null;
        firstRecord = null;
        lastRecord = null;
        streamComplete = false;
    }
}
