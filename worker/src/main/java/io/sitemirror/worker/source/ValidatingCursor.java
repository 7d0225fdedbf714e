package io.sitemirror.worker.source;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.feed.OtherLastRecord;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;

/**
 * A {@code READ_COMMITTED} cursor that first compares the target's last record with the log. A broker validates a
 * position only by its leader epoch, which a restore from a snapshot reuses.
 */
final class ValidatingCursor implements LogCursor, LogListener {
    interface Listener extends LogListener {
        void onOtherLastRecord(OtherLastRecord record);
    }

    private enum State {
        READING_LAST_RECORD,
        /** The record differs. If the broker reports a divergence too, its report is the more exact one. */
        RECORD_DIFFERS,
        /** The record is gone, or others may follow it. The broker must accept the position before a scan. */
        SCAN_NEEDED,
        /** Looking for the log's last record before the position. */
        SCANNING,
        FORWARDING
    }

    private final LogReader reader;
    private final TopicIdPartition partition;
    private final LogPosition position;
    private final RecordFingerprint lastRecord;
    private final Listener listener;
    private State state;
    private LogCursor cursor;
    private LastRecordScan scan;
    private boolean recordMatches;

    ValidatingCursor(
            LogReader reader,
            TopicIdPartition partition,
            LogPosition position,
            RecordFingerprint lastRecord,
            Listener listener) {
        this.reader = reader;
        this.partition = partition;
        this.position = position;
        this.lastRecord = lastRecord;
        this.listener = listener;
        scan = new LastRecordScan(partition.topicId(), lastRecord.coordinates().offset(), position.offset());
        state = lastRecord.isUnknown() ? State.SCAN_NEEDED : State.READING_LAST_RECORD;
        cursor = openCursor(lastRecord.isUnknown() ? position : LogPosition.ofOffset(scan.getStartOffset()));
    }

    @Override
    public void pause() {
        cursor.pause();
    }

    @Override
    public void resume() {
        cursor.resume();
    }

    @Override
    public void cancel() {
        cursor.cancel();
    }

    @Override
    public long getCaughtUpNanos() {
        return state == State.FORWARDING ? cursor.getCaughtUpNanos() : Long.MIN_VALUE;
    }

    @Override
    public void onChunk(LogChunk chunk) {
        if (state == State.FORWARDING) {
            listener.onChunk(chunk);
        } else if (state == State.READING_LAST_RECORD) {
            compareLastRecord(chunk);
        } else if (state == State.SCAN_NEEDED) {
            startScan(chunk);
        } else if (state == State.SCANNING) {
            continueScan(chunk);
        } else {
            LogPosition divergence =
                    LogPosition.ofOffset(lastRecord.coordinates().offset());
            reopenCursor(divergence, State.FORWARDING);
            listener.onTruncation(position.offset(), divergence);
        }
    }

    @Override
    public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
        forwardEvent(() -> listener.onRecordsDeleted(firstLostOffset, logStartOffset));
    }

    @Override
    public void onTruncation(long previousOffset, LogPosition divergence) {
        forwardEvent(() -> listener.onTruncation(previousOffset, divergence));
    }

    @Override
    public void onError(KafkaException error) {
        listener.onError(error);
    }

    private void forwardEvent(Runnable event) {
        if (state == State.READING_LAST_RECORD || state == State.SCANNING) {
            reopenCursor(position, State.SCAN_NEEDED);
        } else {
            state = State.FORWARDING;
            event.run();
        }
    }

    private void compareLastRecord(LogChunk chunk) {
        long offset = lastRecord.coordinates().offset();
        LastRecordScan entry = new LastRecordScan(partition.topicId(), offset, offset + 1);
        entry.addChunk(chunk);
        recordMatches = lastRecord.equals(entry.getLastRecord());
        if (recordMatches) {
            continueAfterLastRecord(chunk);
            return;
        }
        LogBatch batch = chunk.batches().isEmpty() ? null : chunk.batches().get(0);
        // A missing batch proves nothing, because an earlier cleanup.policy may have compacted it.
        boolean differs = (batch != null && batch.baseOffset() <= offset)
                ? batch.isMarker() || entry.getLastRecord() != null
                : chunk.firstOmittedOffset() <= offset;
        reopenCursor(position, differs ? State.RECORD_DIFFERS : State.SCAN_NEEDED);
    }

    /** The position usually follows the last record directly, so that the validation needs no fetch of its own. */
    private void continueAfterLastRecord(LogChunk chunk) {
        OriginHeader coordinates = lastRecord.coordinates();
        if (!position.equals(new LogPosition(coordinates.leaderEpoch(), coordinates.offset() + 1))) {
            boolean verified = scan.addChunk(chunk) && lastRecord.equals(scan.getLastRecord());
            reopenCursor(position, verified ? State.FORWARDING : State.SCAN_NEEDED);
            return;
        }
        List<LogBatch> batches = new ArrayList<>(chunk.batches());
        batches.set(0, batches.get(0).skipFirstRecord());
        state = State.FORWARDING;
        listener.onChunk(new LogChunk(
                batches,
                chunk.nextPosition(),
                chunk.logStartOffset(),
                chunk.lastStableOffset(),
                chunk.highWatermark(),
                chunk.firstOmittedOffset()));
    }

    /** {@code chunk} starts at the position. Before that is stable, the chunks are empty. */
    private void startScan(LogChunk chunk) {
        long startOffset =
                Math.max(chunk.logStartOffset(), lastRecord.coordinates().offset());
        if (startOffset >= position.offset()) {
            forwardEvent(() -> listener.onChunk(chunk));
        } else if (chunk.lastStableOffset() >= position.offset()) {
            scan = new LastRecordScan(partition.topicId(), startOffset, position.offset());
            reopenCursor(LogPosition.ofOffset(startOffset), State.SCANNING);
        }
    }

    private void continueScan(LogChunk chunk) {
        if (!scan.addChunk(chunk)) {
            if (chunk.highWatermark() < position.offset()) {
                reopenCursor(position, State.SCAN_NEEDED);
            }
            return;
        }
        RecordFingerprint found = scan.getLastRecord();
        if (found == null && scan.getStartOffset() > chunk.logStartOffset()) {
            scan = scan.createPrecedingScan(chunk.logStartOffset());
            reopenCursor(LogPosition.ofOffset(scan.getStartOffset()), State.SCANNING);
            return;
        }
        reopenCursor(position, State.FORWARDING);
        if (found != null && !found.equals(lastRecord)) {
            long firstUnverifiedOffset =
                    recordMatches ? lastRecord.coordinates().offset() + 1 : chunk.logStartOffset();
            listener.onOtherLastRecord(new OtherLastRecord(
                    found,
                    scan.endsWithTombstone(),
                    Math.min(firstUnverifiedOffset, found.coordinates().offset())));
        }
    }

    private void reopenCursor(LogPosition start, State nextState) {
        cursor.cancel();
        state = nextState;
        cursor = openCursor(start);
    }

    private LogCursor openCursor(LogPosition start) {
        return reader.openCursor(partition, start, IsolationLevel.READ_COMMITTED, this);
    }
}
