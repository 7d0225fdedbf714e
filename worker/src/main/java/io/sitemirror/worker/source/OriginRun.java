package io.sitemirror.worker.source;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.offsetsync.map.GapHeader;
import java.util.Arrays;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Successive records of one batch of a copy that have the same origin leader epoch. */
final class OriginRun {
    private final long firstCopyOffset;
    private final OriginHeader firstHeader;
    private long lastCopyOffset;
    private long lastOriginOffset;

    OriginRun(long firstCopyOffset, OriginHeader firstHeader) {
        this.firstCopyOffset = firstCopyOffset;
        this.firstHeader = firstHeader;
    }

    void extendTo(long copyOffset, long originOffset) {
        lastCopyOffset = copyOffset;
        lastOriginOffset = originOffset;
    }

    /**
     * Returns the records as the origin stores them: with its offsets, and without the origin header. They stay
     * compressed in {@code copied}, whose size is divided among its {@code runCount} runs.
     */
    LogBatch createBatch(LogBatch copied, int runCount) {
        return new LogBatch(
                firstHeader.offset(),
                lastOriginOffset,
                firstHeader.leaderEpoch(),
                -1,
                (short) -1,
                -1,
                LogBatch.Kind.NON_TRANSACTIONAL,
                copied.codec(),
                copied.size() / runCount,
                copied.maxTimestamp(),
                () -> new OriginRecords(copied.records().get()));
    }

    private final class OriginRecords implements RecordIterator {
        private final RecordIterator copies;
        private boolean finished;

        OriginRecords(RecordIterator copies) {
            this.copies = copies;
        }

        @Override
        public @Nullable LogRecord readNext() {
            LogRecord copy = finished ? null : copies.readNext();
            while (copy != null && copy.offset() < firstCopyOffset) {
                copy = copies.readNext();
            }
            if (copy == null) {
                return null;
            }
            finished = copy.offset() >= lastCopyOffset;
            Header[] headers = copy.headers();
            return new LogRecord(
                    OriginHeader.decode(headers[headers.length - 1].value()).offset(),
                    copy.timestamp(),
                    copy.key(),
                    copy.value(),
                    Arrays.copyOf(headers, headers.length - GapHeader.countAddedHeaders(headers)));
        }

        @Override
        public void close() {
            copies.close();
        }
    }
}
