package io.sitemirror.worker.offsetsync.store;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.offsetsync.DeletedEpochEnd;
import io.sitemirror.worker.offsetsync.log.MapRecovery;
import io.sitemirror.worker.offsetsync.log.PartitionReader;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.runtime.Cancellable;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One call of {@link SyncRecorder#storeTruncation}. */
final class TruncationCheck implements Cancellable {
    private static final Duration STORE_POLL_INTERVAL = Duration.ofMillis(20);

    private final PartitionReader reader;
    private final SyncStore store;
    private final int leaderEpoch;
    private final Consumer<@Nullable DeletedEpochEnd> onResult;
    private boolean cancelled;

    TruncationCheck(
            PartitionReader reader, SyncStore store, int leaderEpoch, Consumer<@Nullable DeletedEpochEnd> onResult) {
        this.reader = reader;
        this.store = store;
        this.leaderEpoch = leaderEpoch;
        this.onResult = onResult;
    }

    @Override
    public void cancel() {
        cancelled = true;
        reader.cancelOperations();
    }

    /** A log loses records only in a later leader epoch. */
    void start(OffsetMap storedMap) {
        int storedEpoch = storedMap.progress().localLeaderEpoch();
        if (cancelled) {
            return;
        }
        if (storedEpoch < 0 || storedEpoch >= leaderEpoch || storedMap.getRecordsEndOffset() == 0) {
            onResult.accept(null);
            return;
        }
        reader.lookUpEpochEnd(
                storedEpoch,
                end -> reader.lookUpLogStart(logStartOffset -> {
                    if (end.offset() >= storedMap.getRecordsEndOffset() && end.offset() > logStartOffset) {
                        onResult.accept(null);
                    } else {
                        reader.lookUpProducerStates(states -> recoverMap(storedMap, states));
                    }
                }));
    }

    /** The stored epoch can be older than the last records, so the log may have them beyond that epoch's end. */
    private void recoverMap(OffsetMap storedMap, Map<Long, ProducerState> states) {
        AtomicReference<MapRecovery> recovery = new AtomicReference<>();
        recovery.set(new MapRecovery(
                reader,
                store.getCatalog().findAdoptedPrefix(reader.getPartition()),
                leaderEpoch,
                Long.MAX_VALUE,
                builder -> {
                    // This version follows those of all earlier leader epochs, and precedes every fence in this one.
                    OffsetMap map = builder.build(leaderEpoch, -1, 0);
                    if (map.getRecordsEndOffset() >= storedMap.getRecordsEndOffset()) {
                        onResult.accept(null);
                        return;
                    }
                    DeletedEpochEnd loss = requireNonNullElse(
                            requireNonNull(recovery.get()).getDeletedEpochEnd(),
                            new DeletedEpochEnd(
                                    storedMap.getRecordsEndOffset(), map.getRecordsEndOffset(), true, false));
                    store.writeSnapshot(
                            store.getShard(reader.getPartition().topicPartition()),
                            CopyId.of(reader.getPartition()),
                            map);
                    waitUntilStored(map, loss);
                }));
        requireNonNull(recovery.get()).setProducerStates(states);
        requireNonNull(recovery.get()).start(storedMap);
    }

    private void waitUntilStored(OffsetMap map, DeletedEpochEnd loss) {
        if (map.isAfter(store.getIndex().getMap(CopyId.of(reader.getPartition())))) {
            reader.schedule(STORE_POLL_INTERVAL, () -> waitUntilStored(map, loss));
        } else {
            onResult.accept(loss);
        }
    }
}
