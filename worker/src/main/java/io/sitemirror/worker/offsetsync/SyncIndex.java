package io.sitemirror.worker.offsetsync;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * The newest stored offset map of each copy. The result depends on versions, not on arrival order, so a zombie's
 * records change nothing. One thread updates the index; {@link #getMap} and {@link #addListener} are thread-safe.
 */
final class SyncIndex {
    private final Map<CopyId, OffsetMap> maps = new ConcurrentHashMap<>();
    private final Map<CopyId, OffsetMap> snapshots = new HashMap<>();
    /** Progress that was read before the snapshot that it extends. */
    private final Map<CopyId, SyncProgress> earlyProgress = new HashMap<>();

    private final List<Consumer<List<CopyId>>> listeners = new CopyOnWriteArrayList<>();

    OffsetMap getMap(CopyId copy) {
        return maps.getOrDefault(copy, OffsetMap.EMPTY);
    }

    /** Returns the newest snapshot, without later progress. */
    OffsetMap getSnapshot(CopyId copy) {
        return snapshots.getOrDefault(copy, OffsetMap.EMPTY);
    }

    Set<CopyId> getCopies() {
        return maps.keySet();
    }

    void addListener(Consumer<List<CopyId>> listener) {
        listeners.add(listener);
    }

    void notifyListeners(List<CopyId> changedCopies) {
        if (!changedCopies.isEmpty()) {
            listeners.forEach(listener -> listener.accept(changedCopies));
        }
    }

    void applySnapshot(CopyId copy, OffsetMap snapshot) {
        if (snapshot.isAfter(getSnapshot(copy))) {
            snapshots.put(copy, snapshot);
        }
        if (snapshot.isAfter(getMap(copy))) {
            maps.put(copy, snapshot);
            SyncProgress progress = earlyProgress.remove(copy);
            if (progress != null) {
                applyProgress(copy, progress);
            }
        }
    }

    void applyProgress(CopyId copy, SyncProgress progress) {
        OffsetMap map = getMap(copy).applyProgress(progress);
        maps.put(copy, map);
        if (progress.version().isAfter(map.getVersion())) {
            earlyProgress.merge(
                    copy, progress, (held, added) -> held.version().isAfter(added.version()) ? held : added);
        }
    }

    void removeCopy(CopyId copy) {
        maps.remove(copy);
        snapshots.remove(copy);
        earlyProgress.remove(copy);
    }
}
