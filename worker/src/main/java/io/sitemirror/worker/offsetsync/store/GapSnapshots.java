package io.sitemirror.worker.offsetsync.store;

import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a second snapshot of each map that has a gap, in {@link SyncTopic#GAPS}. Headers cannot restore a gap, so it must
 * outlast a power loss, and the outage or deletion of its shard. Only {@link #hasGaps} and {@link #getProvisionalGaps} are thread-safe.
 */
final class GapSnapshots {
    /** Covers a broker's failover. Without the topic, takeovers must still store their syncs. */
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(15);

    /** The last record of each key, which compaction retains. */
    private final Map<CopyId, OffsetMap> snapshots = new ConcurrentHashMap<>();

    /** By slot, the gaps of takeovers that could not read their shard. The index does not get those snapshots. */
    private final Map<CopyId, Map<Integer, List<OriginGap>>> provisionalGaps = new ConcurrentHashMap<>();

    private final List<Runnable> loadListeners = new ArrayList<>();
    private final Scheduler scheduler;
    private final SyncIndex index;
    private final SyncWriter writer;
    private final SyncTopicReaders readers;
    private final SyncTopicReader reader;
    private boolean loadAwaited = true;

    GapSnapshots(
            Scheduler scheduler,
            LogReader logReader,
            SyncTopic topic,
            ProblemRegistry problems,
            SyncIndex index,
            BiConsumer<TopicPartition, List<LogRecord>> recordListener) {
        this.scheduler = scheduler;
        this.index = index;
        writer = new SyncWriter(scheduler, topic, SyncTopic.GAPS, problems);
        readers = new SyncTopicReaders(
                SyncTopic.GAPS.topic(),
                scheduler,
                logReader,
                topic,
                problems,
                recordListener,
                partition -> snapshots.clear());
        reader = readers.getReader(SyncTopic.GAPS.partition());
    }

    void startReading() {
        readers.checkTopic(true);
        reader.runWhenCaughtUp(
                () -> {
                    snapshots.forEach(index::applySnapshot);
                    index.notifyListeners();
                    releaseLoadListeners();
                },
                () -> {});
    }

    /** Runs {@code task} once the topic has been read to its end in this process, or that has timed out. */
    void runWhenLoaded(Runnable task, Runnable onStall) {
        if (!loadAwaited) {
            task.run();
            return;
        }
        if (loadListeners.isEmpty()) {
            scheduler.schedule(LOAD_TIMEOUT, this::releaseLoadListeners);
        }
        loadListeners.add(task);
        reader.runWhenCaughtUp(() -> {}, onStall);
    }

    /** The index gets a snapshot only after the initial read, because a later tombstone may revoke it. */
    void applyRecord(CopyId copy, @Nullable OffsetMap snapshot) {
        if (snapshot == null) {
            snapshots.remove(copy);
            return;
        }
        snapshots.put(copy, snapshot);
        writer.cancelRewrite(copy, snapshot);
        if (reader.isLoaded()) {
            index.applySnapshot(copy, snapshot);
        }
    }

    /** Returns whether the topic has all gaps of {@code map}. */
    boolean hasGaps(CopyId copy, OffsetMap map) {
        return snapshots
                .getOrDefault(copy, OffsetMap.EMPTY)
                .getGapsBefore(Long.MAX_VALUE)
                .containsAll(map.getGapsBefore(Long.MAX_VALUE));
    }

    void writeNewGaps(CopyId copy, OffsetMap map) {
        if (!hasGaps(copy, map)) {
            writer.writeSnapshot(copy, map);
        }
    }

    void applyProvisionalRecord(CopyId copy, int slot, @Nullable OffsetMap snapshot) {
        Map<Integer, List<OriginGap>> gapsBySlot = new TreeMap<>(provisionalGaps.getOrDefault(copy, Map.of()));
        gapsBySlot.compute(
                slot, (unused, previous) -> snapshot == null ? null : snapshot.getGapsBefore(Long.MAX_VALUE));
        provisionalGaps.compute(copy, (unused, previous) -> gapsBySlot.isEmpty() ? null : gapsBySlot);
    }

    List<OriginGap> getProvisionalGaps(CopyId copy) {
        Map<Integer, List<OriginGap>> gapsBySlot = provisionalGaps.get(copy);
        return gapsBySlot == null
                ? List.of()
                : gapsBySlot.values().stream().flatMap(List::stream).toList();
    }

    /** Takes the first slot whose gaps {@code map} includes, because a second takeover in one outage lacks those of the first. */
    void writeProvisionalSnapshot(CopyId copy, OffsetMap map) {
        Map<Integer, List<OriginGap>> gapsBySlot = provisionalGaps.getOrDefault(copy, Map.of());
        List<OriginGap> gaps = map.getGapsBefore(Long.MAX_VALUE);
        int slot = IntStream.range(0, RangeBlock.MAX_SLOT_COUNT)
                .filter(index -> gaps.containsAll(gapsBySlot.getOrDefault(index, List.of())))
                .findFirst()
                .orElse(RangeBlock.MAX_SLOT_COUNT - 1);
        if (!hasGaps(copy, map)) {
            writer.writeProvisionalSnapshot(copy, slot, map);
        }
    }

    private void releaseLoadListeners() {
        loadAwaited = false;
        loadListeners.forEach(Runnable::run);
        loadListeners.clear();
    }

    void deleteSnapshot(CopyId copy) {
        List<Integer> slots =
                List.copyOf(provisionalGaps.getOrDefault(copy, Map.of()).keySet());
        if (snapshots.remove(copy) != null || !slots.isEmpty()) {
            writer.writeTombstones(copy, slots);
        }
    }
}
