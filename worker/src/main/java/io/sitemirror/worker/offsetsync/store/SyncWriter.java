package io.sitemirror.worker.offsetsync.store;

import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.SyncProgress;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes to the {@link SyncTopic}. Snapshots are retried; lost progress is superseded by the next snapshot. */
final class SyncWriter {
    private static final String PROBLEM_KIND = "offset_syncs_unwritable";
    private static final Duration REWRITE_DELAY = Duration.ofMillis(250);
    private static final Duration PROBLEM_DELAY = Duration.ofSeconds(10);
    /** Keeps a batch of entries with the maximum number of ranges below {@code max.message.bytes}. */
    private static final int MAX_BATCH_ENTRY_COUNT = 500;
    /** All batches share one key, so compaction removes them. */
    private static final byte[] BATCH_KEY = {0};

    private final Scheduler scheduler;
    private final SyncTopic topic;
    private final ProblemRegistry problems;
    private Map<CopyId, OffsetMap> rewrites = new LinkedHashMap<>();
    private @Nullable Long firstFailureNanos;

    SyncWriter(Scheduler scheduler, SyncTopic topic, ProblemRegistry problems) {
        this.scheduler = scheduler;
        this.topic = topic;
        this.problems = problems;
    }

    void writeProgress(List<Map.Entry<CopyId, SyncProgress>> entries) {
        for (int index = 0; index < entries.size(); index += MAX_BATCH_ENTRY_COUNT) {
            byte[] batch = SyncCodec.encodeBatch(
                    entries.subList(index, Math.min(entries.size(), index + MAX_BATCH_ENTRY_COUNT)));
            append(SyncTopic.PROGRESS_PARTITION, BATCH_KEY, batch, () -> {});
        }
    }

    void writeSnapshot(CopyId copy, OffsetMap map) {
        append(
                SyncTopic.SNAPSHOT_PARTITION,
                SyncCodec.encodeKey(copy),
                SyncCodec.encodeSnapshot(map),
                () -> scheduleRewrite(copy, map));
    }

    void writeTombstone(CopyId copy) {
        append(SyncTopic.SNAPSHOT_PARTITION, SyncCodec.encodeKey(copy), null, () -> {});
    }

    /** Writes {@code map} after a delay, unless {@link #cancelRewrite} shows that to be unnecessary. */
    void scheduleRewrite(CopyId copy, OffsetMap map) {
        if (rewrites.isEmpty()) {
            scheduler.schedule(REWRITE_DELAY, () -> {
                Map<CopyId, OffsetMap> due = rewrites;
                rewrites = new LinkedHashMap<>();
                due.forEach(this::writeSnapshot);
            });
        }
        rewrites.merge(copy, map, (pending, added) -> pending.isAfter(added) ? pending : added);
    }

    /** Cancels a pending rewrite that is not newer than {@code storedMap}. */
    void cancelRewrite(CopyId copy, OffsetMap storedMap) {
        rewrites.computeIfPresent(copy, (key, pending) -> pending.isAfter(storedMap) ? pending : null);
    }

    private void append(int partition, byte[] key, byte @Nullable [] value, Runnable onFailure) {
        topic.append(
                partition,
                key,
                value,
                error -> scheduler.execute(() -> {
                    updateProblem(error);
                    if (error != null) {
                        onFailure.run();
                    }
                }));
    }

    private void updateProblem(@Nullable Exception error) {
        if (firstFailureNanos == null) {
            firstFailureNanos = error == null ? null : scheduler.getNanoTime();
        } else if (error == null) {
            firstFailureNanos = null;
            problems.clear(PROBLEM_KIND, SyncTopic.NAME);
        } else if (scheduler.getNanoTime() - firstFailureNanos > PROBLEM_DELAY.toNanos()) {
            problems.report(
                    PROBLEM_KIND,
                    SyncTopic.NAME,
                    "Writes fail with " + error.getClass().getSimpleName() + ", so positions in copies do not advance.",
                    "Check the topic's in-sync replicas and the worker's Write permission on it.");
        }
    }
}
