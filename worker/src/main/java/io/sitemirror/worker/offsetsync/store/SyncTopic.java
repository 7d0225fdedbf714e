package io.sitemirror.worker.offsetsync.store;

import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Creates and appends to the internal topics of offset syncs. No method blocks; callbacks run on any thread. */
public interface SyncTopic {
    /** Each partition has all records of one shard of the copies. */
    String NAME = "__sitemirror.offset-maps";

    /** A stored format. It equals the default number of sink shards. */
    int PARTITION_COUNT = 32;

    /** The only partition of a topic that brokers flush at each write. It has the snapshots with a new gap. */
    TopicPartition GAPS = new TopicPartition("__sitemirror.offset-gaps", 0);

    /** The only partition of a topic that brokers flush at each write. It has the history of each mirrored partition. */
    TopicPartition HISTORIES = new TopicPartition("__sitemirror.histories", 0);

    /** The topic of the first release, with all snapshots in one partition and all progress in another. */
    String LEGACY_NAME = "__sitemirror.offset-syncs";

    TopicPartition LEGACY_SNAPSHOTS = new TopicPartition(LEGACY_NAME, 0);
    TopicPartition LEGACY_PROGRESS = new TopicPartition(LEGACY_NAME, 1);

    static int getPartitionCount(String name) {
        return name.equals(NAME) ? PARTITION_COUNT : 1;
    }

    /** Passes the topic's ID to {@code onResult}, or null if it is missing and {@code create} is false. Retries. */
    void findTopic(String name, boolean create, Consumer<@Nullable Uuid> onResult);

    /** Appends one record; {@code onCompletion} receives null on success. */
    void append(
            TopicPartition partition, byte[] key, byte @Nullable [] value, Consumer<@Nullable Exception> onCompletion);
}
