package io.sitemirror.worker.position.store;

import io.sitemirror.worker.kafka.group.GroupWriter;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.proto.StoredShardProgress;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The part of a shard's state that {@link StateStore} and {@link ClampedStore} load and store. */
public interface StoredState {
    /** Loads the latest value of each key into the empty state, and returns the stored progress. */
    StoredShardProgress restoreState(Map<ByteBuffer, ByteBuffer> records) throws IOException;

    /** Keeps the checkpoints, and discards what rereading the whole log restores. */
    void discardBrokerState();

    /** Returns whether an export or a translation waits for the next snapshot. */
    boolean isStoreRequired();

    boolean hasUnstoredChanges();

    /** Returns the task to run once the changes so far are durable. */
    Runnable takeStoreCompletionTask();

    /** Returns the records for all changes since the last call, followed by {@code progress}. */
    List<GroupWriter.KeyValue> drainChanges(StoredShardProgress progress);

    /** Returns the positions whose unclamped value, or whose offset beside one, has changed since the last call. */
    List<? extends ShardPosition> drainClampedChanges();

    Stream<? extends ShardPosition> streamPositions();
}
