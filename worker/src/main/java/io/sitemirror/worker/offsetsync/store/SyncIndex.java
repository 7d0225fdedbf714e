package io.sitemirror.worker.offsetsync.store;

import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.SyncProgress;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The newest stored offset map of each copy. The result depends on versions, not on arrival order, so a zombie's
 * records change nothing. Thread-safe.
 *
 * <p>Nearly all progress only extends a last range. Such an extension is applied when the map is next read, and
 * only the first one after a read is reported.
 */
public final class SyncIndex {
    /** Called on the thread that updates the index. */
    public interface Listener {
        void onUpdate(List<CopyId> changedCopies, List<CopyId> extendedCopies);
    }

    private static final class CopyState {
        OffsetMap snapshot = OffsetMap.EMPTY;
        OffsetMap map = OffsetMap.EMPTY;
        /** The latest extension, if {@code map} lacks it. */
        @Nullable
        SyncProgress extension;
        /** Progress that was read before the snapshot that it extends. */
        @Nullable
        SyncProgress earlyProgress;

        OffsetMap getLatestMap() {
            if (extension != null) {
                map = map.applyProgress(extension);
                extension = null;
            }
            return map;
        }

        void applyProgress(SyncProgress progress) {
            map = getLatestMap().applyProgress(progress);
            if (progress.version().isAfter(map.getVersion())
                    && (earlyProgress == null || progress.version().isAfter(earlyProgress.version()))) {
                earlyProgress = progress;
            }
        }
    }

    private final Map<Uuid, Int2ObjectMap<CopyState>> statesByTopicId = new HashMap<>();
    private final List<Listener> listeners = new ArrayList<>();
    private List<CopyId> changedCopies = new ArrayList<>();
    private List<CopyId> extendedCopies = new ArrayList<>();

    public synchronized OffsetMap getMap(CopyId copy) {
        CopyState state = findState(copy);
        return state == null ? OffsetMap.EMPTY : state.getLatestMap();
    }

    /** Returns the newest snapshot, without later progress. */
    synchronized OffsetMap getSnapshot(CopyId copy) {
        CopyState state = findState(copy);
        return state == null ? OffsetMap.EMPTY : state.snapshot;
    }

    public synchronized List<CopyId> getCopies() {
        List<CopyId> copies = new ArrayList<>();
        statesByTopicId.forEach(
                (topicId, states) -> states.keySet().forEach(partition -> copies.add(new CopyId(topicId, partition))));
        return copies;
    }

    public synchronized void addListener(Listener listener) {
        listeners.add(listener);
    }

    /** Reports the updates since the previous call. */
    synchronized void notifyListeners() {
        if (!changedCopies.isEmpty() || !extendedCopies.isEmpty()) {
            listeners.forEach(listener -> listener.onUpdate(changedCopies, extendedCopies));
            changedCopies = new ArrayList<>();
            extendedCopies = new ArrayList<>();
        }
    }

    synchronized void applySnapshot(CopyId copy, OffsetMap snapshot) {
        CopyState state = getOrCreateState(copy);
        if (snapshot.isAfter(state.snapshot)) {
            state.snapshot = snapshot;
        }
        if (snapshot.isAfter(state.getLatestMap())) {
            state.map = snapshot;
            SyncProgress progress = state.earlyProgress;
            state.earlyProgress = null;
            if (progress != null) {
                state.applyProgress(progress);
            }
            changedCopies.add(copy);
        }
    }

    synchronized void applyProgress(CopyId copy, SyncProgress progress) {
        CopyState state = getOrCreateState(copy);
        if (!progress.extendsLastRangeOf(state.extension == null ? state.map.progress() : state.extension)) {
            state.applyProgress(progress);
            changedCopies.add(copy);
            return;
        }
        if (state.extension == null) {
            extendedCopies.add(copy);
        }
        state.extension = progress;
    }

    synchronized void removeCopy(CopyId copy) {
        statesByTopicId.computeIfPresent(copy.topicId(), (topicId, states) -> {
            states.remove(copy.partition());
            return states.isEmpty() ? null : states;
        });
        changedCopies.add(copy);
    }

    private @Nullable CopyState findState(CopyId copy) {
        return statesByTopicId
                .getOrDefault(copy.topicId(), Int2ObjectMaps.emptyMap())
                .get(copy.partition());
    }

    private CopyState getOrCreateState(CopyId copy) {
        return statesByTopicId
                .computeIfAbsent(copy.topicId(), unused -> new Int2ObjectOpenHashMap<>())
                .computeIfAbsent(copy.partition(), unused -> new CopyState());
    }
}
