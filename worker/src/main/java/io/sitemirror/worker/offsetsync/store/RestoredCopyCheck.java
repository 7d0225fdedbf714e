package io.sitemirror.worker.offsetsync.store;

import io.sitemirror.worker.offsetsync.log.PartitionReader;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.SyncVersion;
import java.time.Duration;

/**
 * Deletes syncs that outrank those of a copy's owner, but that no successor has written. After a restore from a backup,
 * running workers still hold such syncs of the lost history, and write them to the restored topic.
 */
final class RestoredCopyCheck {
    private static final Duration RETRY_BACKOFF = Duration.ofSeconds(1);

    /** The owner of the copy. */
    interface Owner {
        /** Returns the version of the next state that the owner stores. */
        SyncVersion getNextVersion();

        /** Returns the copy offset after the last acknowledged record. */
        long getRecordsEndOffset();

        void rewriteSnapshot();
    }

    private final PartitionReader reader;
    private final SyncStore store;
    private final Owner owner;
    private final CopyId copy;
    private boolean checkPending;
    private boolean deletionPending;

    RestoredCopyCheck(PartitionReader reader, SyncStore store, Owner owner) {
        this.reader = reader;
        this.store = store;
        this.owner = owner;
        copy = CopyId.of(reader.getPartition());
    }

    void checkStoredMap() {
        SyncVersion stored = store.getIndex().getMap(copy).getVersion();
        SyncVersion own = owner.getNextVersion();
        if (own.isAfter(stored)) {
            if (deletionPending) {
                deletionPending = false;
                owner.rewriteSnapshot();
            }
        } else if (!checkPending) {
            checkPending = true;
            if (stored.hasSameOwner(own)
                    || (stored.fenceLeaderEpoch() == own.fenceLeaderEpoch()
                            && stored.fenceOffset() < owner.getRecordsEndOffset())) {
                finishCheck(true);
            } else {
                lookUpFence(stored);
            }
        }
    }

    void cancel() {
        reader.cancelOperations();
    }

    /** Only a restore removes a fence marker without starting a later leader epoch. */
    private void lookUpFence(SyncVersion stored) {
        reader.lookUpEpochEnd(
                stored.fenceLeaderEpoch(),
                end -> reader.lookUpEpochEnd(
                        stored.fenceLeaderEpoch() + 1,
                        laterEnd -> finishCheck(end.offset() <= stored.fenceOffset() && laterEnd.offset() < 0)));
    }

    private void finishCheck(boolean restored) {
        if (restored) {
            deletionPending = true;
            store.deleteSyncs(store.getShard(reader.getPartition().topicPartition()), copy);
        }
        reader.schedule(RETRY_BACKOFF, () -> {
            checkPending = false;
            checkStoredMap();
        });
    }
}
