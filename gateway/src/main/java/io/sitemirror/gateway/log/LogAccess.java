package io.sitemirror.gateway.log;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** Reads local logs with the gateway's own principal. Each call fails if the log's leader epoch has changed. */
public interface LogAccess {
    CompletableFuture<Long> fetchStartOffset(PartitionLog log);

    CompletableFuture<Long> fetchHighWatermark(PartitionLog log);

    /** Returns the offset at which the epochs up to {@code leaderEpoch} end, or -1 if the log has no such epoch. */
    CompletableFuture<Long> fetchEpochEnd(PartitionLog log, int leaderEpoch);

    /** Returns the batch that contains or follows {@code offset}, if any, and possibly further ones. */
    CompletableFuture<ByteBuffer> readBatches(PartitionLog log, long offset);
}
