package io.sitemirror.worker.position.exchange;

import io.sitemirror.worker.position.wire.CheckpointDecoder;
import io.sitemirror.worker.proto.ReplicatedGroup;

/** The part of a shard's state that the connections to other sites read and change. */
public interface ExchangeState {
    ShardExport createExport(ExportTarget target);

    /** Merges a row that a worker of {@code sender} has sent. Its checkpoint can be that of any site. */
    void importRow(String sender, CheckpointDecoder.Row row);

    void importFacts(String sender, ReplicatedGroup facts);

    /** Returns when the oldest commit of an application's transaction without a marker was read, or the maximum. */
    long getOldestOpenCommitNanos();

    int countPositions();
}
