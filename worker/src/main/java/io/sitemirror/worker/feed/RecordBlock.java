package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPosition;

/**
 * All committed records of one partition between the end of the previous block and {@code nextPosition}.
 *
 * @param records in offset order; empty if the range holds only markers, aborted records or compaction gaps
 * @param codec name of the producer's compression type, such as {@code none} or {@code lz4}
 * @param nextPosition where the next block starts
 * @param endOffset the origin's last stable offset when the block was read
 * @param size the flow-control credit in bytes that the block consumed
 */
public record RecordBlock(PackedRecords records, String codec, OriginPosition nextPosition, long endOffset, int size) {}
