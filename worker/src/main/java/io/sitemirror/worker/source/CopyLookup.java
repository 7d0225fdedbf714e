package io.sitemirror.worker.source;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.Segment;
import io.sitemirror.worker.runtime.Cancellable;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;

/** Searches all segments of a local copy for a record with which a peer has answered an audit. */
public final class CopyLookup implements Cancellable {
    public enum Result {
        /** The copy has the record, or its retention has deleted that offset. */
        HELD,
        MISSING,
        /** The copy has changed, or has batches that its map does not classify. */
        UNKNOWN
    }

    private final LogReader reader;
    private final TopicIdPartition copy;
    private final OffsetMap map;
    private final boolean compacted;
    private final RecordFingerprint sought;
    private final OriginHeader coordinates;
    private final Consumer<Result> onResult;
    private Cancellable operation = () -> {};
    private int nextIndex;

    public CopyLookup(
            LogReader reader,
            TopicIdPartition copy,
            OffsetMap map,
            boolean compacted,
            RecordFingerprint sought,
            Consumer<Result> onResult) {
        this.reader = reader;
        this.copy = copy;
        this.map = map;
        this.compacted = compacted;
        this.sought = sought;
        this.onResult = onResult;
        coordinates = sought.coordinates();
    }

    /** The result may be passed inside this call. */
    public void scanNextSegment() {
        cancel();
        while (nextIndex < map.segments().size() && !mayContainRecord(nextIndex)) {
            nextIndex++;
        }
        if (nextIndex == map.segments().size()) {
            onResult.accept(Result.MISSING);
            return;
        }
        Segment segment = map.segments().get(nextIndex);
        CopySeek seek = new CopySeek(
                reader,
                copy,
                map,
                nextIndex++,
                coordinates.offset() + 1,
                offset -> operation = reader.openCursor(
                        copy,
                        LogPosition.ofOffset(offset),
                        IsolationLevel.READ_UNCOMMITTED,
                        new SegmentReader(segment, offset)));
        operation = seek;
        seek.start();
    }

    @Override
    public void cancel() {
        operation.cancel();
    }

    private boolean mayContainRecord(int index) {
        Segment segment = map.segments().get(index);
        OriginPosition end = map.getSegmentEnd(index);
        return end.topicId().equals(coordinates.topicId())
                && segment.start().offset() <= coordinates.offset()
                && coordinates.offset() < end.offset()
                && (coordinates.leaderEpoch() <= end.leaderEpoch() || end.leaderEpoch() < 0)
                && segment.copyOffset() < map.getSegmentEndOffset(index);
    }

    private void finishLookup(Result result) {
        cancel();
        onResult.accept(result);
    }

    private final class SegmentReader implements LogListener {
        private final CopyScan scan;

        SegmentReader(Segment segment, long startOffset) {
            OriginPosition position =
                    new OriginPosition(coordinates.topicId(), coordinates.leaderEpoch(), coordinates.offset());
            scan = new CopyScan(map, segment, startOffset, position, sought, compacted);
        }

        @Override
        public void onChunk(LogChunk chunk) {
            scan.setLogStartOffset(chunk.logStartOffset());
            for (LogBatch batch : chunk.batches()) {
                if (scan.getStatus() == CopyScan.Status.LOCATING && batch.baseOffset() < scan.getCopyEndOffset()) {
                    scan.locateInBatch(batch);
                }
            }
            continueAt(chunk.nextPosition().offset());
        }

        @Override
        public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
            scan.setLogStartOffset(logStartOffset);
            continueAt(logStartOffset);
        }

        @Override
        public void onTruncation(long previousOffset, LogPosition divergence) {
            finishLookup(Result.UNKNOWN);
        }

        @Override
        public void onError(KafkaException retriedError) {}

        private void continueAt(long copyOffset) {
            if (scan.getStatus() == CopyScan.Status.REFUSED) {
                finishLookup(Result.UNKNOWN);
                return;
            }
            if (scan.getStatus() == CopyScan.Status.LOCATING) {
                scan.skipTo(Math.min(copyOffset, scan.getCopyEndOffset()));
                if (copyOffset < scan.getCopyEndOffset()) {
                    return;
                }
            }
            if (isHeld(scan.getFinding())) {
                finishLookup(Result.HELD);
            } else {
                scanNextSegment();
            }
        }

        /** A hole of a compacted copy is no evidence, and the peer has left out the records that history IDs prove. */
        private static boolean isHeld(CopyScan.Finding finding) {
            return finding.match() == CopyScan.Match.EQUAL
                    || (finding.match() == CopyScan.Match.UNKNOWN && finding.hole() == CopyScan.Hole.TRIMMED);
        }
    }
}
