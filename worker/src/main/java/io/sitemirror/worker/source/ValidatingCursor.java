package io.sitemirror.worker.source;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;

/**
 * A {@code READ_COMMITTED} cursor that first compares the target's last record with the log. A broker validates a
 * position only by its leader epoch, which a restore from a snapshot reuses. See journal/restored-origin.md.
 */
final class ValidatingCursor implements LogCursor, LogListener {
    private enum State {
        READING_LAST_RECORD,
        /** The record differs. If the broker reports a divergence too, its report is the more exact one. */
        RECORD_DIFFERS,
        FORWARDING
    }

    private final LogReader reader;
    private final TopicIdPartition partition;
    private final LogPosition position;
    private final RecordFingerprint lastRecord;
    private final boolean compacted;
    private final LogListener listener;
    private State state = State.READING_LAST_RECORD;
    private LogCursor cursor;

    ValidatingCursor(
            LogReader reader,
            TopicIdPartition partition,
            LogPosition position,
            RecordFingerprint lastRecord,
            boolean compacted,
            LogListener listener) {
        this.reader = reader;
        this.partition = partition;
        this.position = position;
        this.lastRecord = lastRecord;
        this.compacted = compacted;
        this.listener = listener;
        cursor = openCursor(LogPosition.ofOffset(lastRecord.coordinates().offset()));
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
        if (state == State.READING_LAST_RECORD) {
            reopenCursor(position, State.FORWARDING);
        } else {
            state = State.FORWARDING;
            event.run();
        }
    }

    private void compareLastRecord(LogChunk chunk) {
        long offset = lastRecord.coordinates().offset();
        LogBatch batch = chunk.batches().isEmpty() ? null : chunk.batches().get(0);
        if (batch != null && batch.baseOffset() <= offset) {
            try (RecordIterator records = batch.openValidRecords()) {
                LogRecord record = records.readNext();
                if (batch.isMarker() || (record != null && record.offset() == offset)) {
                    OriginHeader coordinates = new OriginHeader(partition.topicId(), batch.leaderEpoch(), offset);
                    continueAfter(
                            chunk, record != null && lastRecord.equals(RecordFingerprint.of(coordinates, record)));
                    return;
                }
            }
        }
        // Without compaction, an offset that the cursor has passed without a batch belongs to an aborted transaction.
        boolean aborted =
                !compacted && chunk.nextPosition().offset() > offset && (batch == null || batch.baseOffset() > offset);
        reopenCursor(position, aborted ? State.RECORD_DIFFERS : State.FORWARDING);
    }

    /** The position usually follows the last record directly, so that the validation needs no fetch of its own. */
    private void continueAfter(LogChunk chunk, boolean recordMatches) {
        OriginHeader coordinates = lastRecord.coordinates();
        if (!recordMatches || !position.equals(new LogPosition(coordinates.leaderEpoch(), coordinates.offset() + 1))) {
            reopenCursor(position, recordMatches ? State.FORWARDING : State.RECORD_DIFFERS);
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
                chunk.highWatermark()));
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
