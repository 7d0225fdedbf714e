package io.sitemirror.worker.position.exchange;

import io.sitemirror.worker.position.wire.CheckpointDecoder;
import io.sitemirror.worker.proto.ReplicatedGroup;

/** The part of a shard's state that the connections to other sites read and change. */
public interface ExchangeState {
    ShardExport createExport(ExportTarget target);

    /** Merges a row that a worker of {@code sender} has sent. Its checkpoint can be that of any site. */
    void importRow(String sender, CheckpointDecoder.Row row);

    /** Like {@link #importRow}, for a row that {@code sender} relays around a broken path. It may be ignored unless it has a known version. */
    default void importAdvance(String sender, CheckpointDecoder.Row row) {
        importRow(sender, row);
    }

    /** Returns whether this state derives seeds and deletions from {@link #importFacts}. */
    default boolean acceptsFacts() {
        return false;
    }

    default void importFacts(ReplicatedGroup facts) {}

    /** Records that the local clock is {@code offsetMs} ahead of that of {@code site}. */
    default void setClockOffset(String site, long offsetMs) {}

    int countPositions();
}
