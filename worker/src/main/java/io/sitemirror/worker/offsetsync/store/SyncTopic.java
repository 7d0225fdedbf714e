package io.sitemirror.worker.offsetsync.store;

import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Creates and appends to the internal topic of offset syncs. No method blocks; callbacks run on any thread. */
public interface SyncTopic {
    String NAME = "__sitemirror.offset-syncs";
    int SNAPSHOT_PARTITION = 0;
    int PROGRESS_PARTITION = 1;
    int PARTITION_COUNT = 2;

    /** Creates the topic if it is missing, retrying until it exists, and passes its ID to {@code onReady}. */
    void ensureExists(Consumer<Uuid> onReady);

    /** Appends one record; {@code onCompletion} receives null on success. */
    void append(int partition, byte[] key, byte @Nullable [] value, Consumer<@Nullable Exception> onCompletion);
}
