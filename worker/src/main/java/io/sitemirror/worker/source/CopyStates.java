package io.sitemirror.worker.source;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.RecordHold;
import io.sitemirror.worker.feed.TombstoneCoverage;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicIdPartition;
import org.jspecify.annotations.Nullable;

/** Passes the offset maps of the copies that a worker's sink writes to the streams that serve those copies. */
public final class CopyStates {
    /**
     * One observation of a copy by its writer.
     *
     * @param caughtUpNanos the copy held everything that was readable at the origin at this time, or {@link
     *     Long#MIN_VALUE}
     * @param queuedEnd the position after the records that the writer is about to append to the last segment, or null
     * @param servedByOrigin whether the writer appends what the origin sends
     * @param fencePending whether a {@link Writer#requestFence} has yet to take effect
     * @param tombstones which tombstones of the origin the writer has copied or inferred
     */
    public record State(
            OffsetMap map,
            OriginHistory history,
            long caughtUpNanos,
            @Nullable OriginPosition queuedEnd,
            boolean servedByOrigin,
            boolean fencePending,
            TombstoneCoverage tombstones) {}

    /** Appends to one copy. */
    public interface Writer {
        State getState();

        /** Excludes the last batch of a former owner, which a claim does only with the next append. */
        void requestFence();
    }

    private final Map<TopicIdPartition, Writer> writers = new HashMap<>();
    private final Map<TopicIdPartition, List<Consumer<State>>> watchers = new HashMap<>();
    private final Map<TopicIdPartition, Integer> fenceWatcherCounts = new HashMap<>();
    private final Map<String, RecordHold> holdsByOrigin = new ConcurrentHashMap<>();
    private final Executor sinkExecutor;
    private final InquiryForwarder inquiries;

    /** All methods except {@link #watchCopy} belong to {@code sinkExecutor}. */
    public CopyStates(Scheduler sinkExecutor) {
        this.sinkExecutor = sinkExecutor;
        inquiries = new InquiryForwarder(sinkExecutor);
    }

    /** Any thread may call this method. */
    public InquiryForwarder getInquiryForwarder() {
        return inquiries;
    }

    /** Sets the hold that this worker's copies of {@code origin} have not passed, and that their readers inherit. */
    public void setHold(String origin, @Nullable RecordHold hold) {
        holdsByOrigin.compute(origin, (key, former) -> hold);
    }

    /** Any thread may call this method. */
    Map<String, RecordHold> getHolds() {
        return holdsByOrigin;
    }

    public void addWriter(TopicIdPartition copy, Writer writer) {
        writers.put(copy, writer);
        if (fenceWatcherCounts.containsKey(copy)) {
            writer.requestFence();
        }
    }

    public void removeWriter(TopicIdPartition copy) {
        writers.remove(copy);
    }

    /** Sends the current state of {@code copy} to its watchers, if it has any. */
    public void publishState(TopicIdPartition copy) {
        List<Consumer<State>> copyWatchers = watchers.isEmpty() ? null : watchers.get(copy);
        Writer writer = copyWatchers == null ? null : writers.get(copy);
        if (copyWatchers != null && writer != null) {
            State state = writer.getState();
            copyWatchers.forEach(watcher -> watcher.accept(state));
        }
    }

    /** Runs {@code listener} on {@code executor}, the caller's, with each state of {@code copy} while this worker writes it. */
    Cancellable watchCopy(TopicIdPartition copy, boolean needsFence, Executor executor, Consumer<State> listener) {
        AtomicBoolean cancelled = new AtomicBoolean();
        Consumer<State> watcher = state -> executor.execute(() -> {
            if (!cancelled.get()) {
                listener.accept(state);
            }
        });
        sinkExecutor.execute(() -> {
            watchers.computeIfAbsent(copy, unused -> new ArrayList<>(1)).add(watcher);
            if (needsFence) {
                fenceWatcherCounts.merge(copy, 1, Integer::sum);
                Optional.ofNullable(writers.get(copy)).ifPresent(Writer::requestFence);
            }
            publishState(copy);
        });
        return () -> {
            cancelled.set(true);
            sinkExecutor.execute(() -> watchers.computeIfPresent(copy, (unused, copyWatchers) -> {
                if (copyWatchers.remove(watcher) && needsFence) {
                    fenceWatcherCounts.computeIfPresent(copy, (key, count) -> count > 1 ? count - 1 : null);
                }
                return copyWatchers.isEmpty() ? null : copyWatchers;
            }));
        };
    }
}
