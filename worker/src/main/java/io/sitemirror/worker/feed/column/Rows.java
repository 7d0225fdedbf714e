package io.sitemirror.worker.feed.column;

import it.unimi.dsi.fastutil.ints.IntIterator;
import org.jspecify.annotations.Nullable;

/**
 * A decoded payload, in the first {@code size} bytes of a decoder's buffer.
 *
 * @param valueSizes null if the rows contain them; otherwise one per record, and -1 for a null value
 */
@SuppressWarnings("ArrayRecordComponent") // A copy would cost as much as the decompression.
public record Rows(byte[] bytes, int size, @Nullable IntIterator valueSizes) {}
