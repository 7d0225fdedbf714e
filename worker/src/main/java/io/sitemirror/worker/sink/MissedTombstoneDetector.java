package io.sitemirror.worker.sink;

import io.sitemirror.worker.feed.PackedRecords;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.sink.status.PartitionProblems;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Reports a gap in a compacted origin that is old enough to have held a tombstone. See journal/bug-missed-tombstones.md. */
final class MissedTombstoneDetector {
    /** The time at which a current partition was last caught up can be several seconds old. */
    private static final long MIN_AGE_MS = 10_000;

    private static final long REPORT_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final Scheduler scheduler;
    private final PartitionProblems problems;
    private final Supplier<CopySettings> settings;
    private long nextReportNanos;

    MissedTombstoneDetector(Scheduler scheduler, PartitionProblems problems, Supplier<CopySettings> settings) {
        this.scheduler = scheduler;
        this.problems = problems;
        this.settings = settings;
        nextReportNanos = scheduler.getNanoTime();
    }

    /** Checks {@code block}, which starts at {@code startOffset}, before {@code queue} adds it. */
    void checkBlock(RecordBlock block, long startOffset, RecordQueue queue) {
        long retentionMs = settings.get().tombstoneRetentionMs();
        PackedRecords records = block.records();
        if (retentionMs == Long.MAX_VALUE || block.nextPosition().offset() - startOffset <= records.size()) {
            return;
        }
        long nowNanos = scheduler.getNanoTime();
        long nowMs = scheduler.getCurrentTimeMillis();
        long maxAgeMs = Math.max(retentionMs, MIN_AGE_MS);
        if (nowNanos - nextReportNanos < 0
                || nowMs - settings.get().topic().history().createdMs() <= maxAgeMs
                || queue.hasReceivedAllWithin(TimeUnit.MILLISECONDS.toNanos(maxAgeMs), nowNanos)) {
            return;
        }
        int index = 0;
        while (index < records.size() && records.getOffset(index) == startOffset + index) {
            index++;
        }
        long timestamp = index > 0 ? records.getTimestamp(index - 1) : getLastTimestamp(queue);
        if (timestamp < nowMs - maxAgeMs || timestamp > nowMs + MIN_AGE_MS) {
            nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
            problems.reportPossibleMissedTombstones(startOffset + index, retentionMs);
        }
    }

    private static long getLastTimestamp(RecordQueue queue) {
        RecordFingerprint record = queue.getLastRecord();
        return record == null ? -1 : record.timestamp();
    }
}
