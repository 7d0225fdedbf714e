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
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Writes to one partition of a {@link SyncTopic}. Only snapshots are retried; they supersede lost progress. */
final class SyncWriter {
    private static final String PROBLEM_KIND = "offset_syncs_unwritable";
    private static final Duration REWRITE_DELAY = Duration.ofMillis(250);
    private static final Duration PROBLEM_DELAY = Duration.ofSeconds(10);
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(5);
    /** Keeps a batch of entries with the maximum number of ranges below {@code max.message.bytes}. */
    private static final int MAX_BATCH_ENTRY_COUNT = 500;
    /** All batches share one key, so compaction removes them. */
    private static final byte[] BATCH_KEY = {0};

    private final Scheduler scheduler;
    private final SyncTopic topic;
    private final TopicPartition partition;
    private final ProblemRegistry problems;
    private Map<CopyId, OffsetMap> rewrites = new LinkedHashMap<>();
    private @Nullable Long firstFailureNanos;
    private boolean probeScheduled;

    SyncWriter(Scheduler scheduler, SyncTopic topic, TopicPartition partition, ProblemRegistry problems) {
        this.partition = partition;
        this.scheduler = scheduler;
        this.topic = topic;
        this.problems = problems;
    }

    void writeProgress(List<Map.Entry<CopyId, SyncProgress>> entries) {
        for (int index = 0; index < entries.size(); index += MAX_BATCH_ENTRY_COUNT) {
            byte[] batch = SyncCodec.encodeBatch(
                    entries.subList(index, Math.min(entries.size(), index + MAX_BATCH_ENTRY_COUNT)));
            append(BATCH_KEY, batch, () -> {});
        }
    }

    void writeSnapshot(CopyId copy, OffsetMap map) {
        append(SyncCodec.encodeKey(copy), SyncCodec.encodeSnapshot(map), () -> scheduleRewrite(copy, map));
    }

    /** A failed write is not repeated, because the merged map will have the same gaps. */
    void writeProvisionalSnapshot(CopyId copy, int slot, OffsetMap map) {
        append(SyncCodec.encodeBlockKey(copy, slot), SyncCodec.encodeSnapshot(map), () -> {});
    }

    void writeBlock(CopyId copy, int slot, RangeBlock block) {
        append(SyncCodec.encodeBlockKey(copy, slot), SyncCodec.encodeBlock(block), () -> {});
    }

    void writeTombstones(CopyId copy, List<Integer> slots) {
        slots.forEach(slot -> append(SyncCodec.encodeBlockKey(copy, slot), null, () -> {}));
        append(SyncCodec.encodeKey(copy), null, () -> {});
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

    private void append(byte[] key, byte @Nullable [] value, Runnable onFailure) {
        append(key, value, () -> {}, onFailure);
    }

    void append(byte[] key, byte @Nullable [] value, Runnable onSuccess, Runnable onFailure) {
        topic.append(
                partition,
                key,
                value,
                error -> scheduler.execute(() -> {
                    updateProblem(error);
                    (error == null ? onSuccess : onFailure).run();
                }));
    }

    /** Only a successful write ends the problem, and this worker may have nothing more to write to the partition. */
    private void scheduleProbe() {
        if (!probeScheduled && partition.topic().equals(SyncTopic.NAME)) {
            probeScheduled = true;
            scheduler.schedule(PROBE_INTERVAL, () -> {
                probeScheduled = false;
                if (firstFailureNanos != null) {
                    append(BATCH_KEY, SyncCodec.encodeBatch(List.of()), () -> {});
                }
            });
        }
    }

    private void updateProblem(@Nullable Exception error) {
        if (firstFailureNanos == null) {
            firstFailureNanos = error == null ? null : scheduler.getNanoTime();
        } else if (error == null) {
            firstFailureNanos = null;
            problems.clear(PROBLEM_KIND, partition.toString());
        } else if (scheduler.getNanoTime() - firstFailureNanos > PROBLEM_DELAY.toNanos()) {
            problems.report(
                    PROBLEM_KIND,
                    partition.toString(),
                    "Writes fail with " + error.getClass().getSimpleName()
                            + ", so translations read the headers of copies.",
                    "Check the topic's in-sync replicas and the worker's Write permission on it.");
            scheduleProbe();
        }
    }
}
