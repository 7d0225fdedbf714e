package io.sitemirror.worker.feed;

import io.sitemirror.worker.feed.column.RecordIndex;
import io.sitemirror.worker.feed.column.Words;
import it.unimi.dsi.fastutil.bytes.ByteArrays;

/** Blocks and events as rows. Only {@link PayloadWriter} changes it. */
public final class Payload {
    final RecordIndex records = new RecordIndex();

    /** {@link #size} bytes, followed by the padding that the column encoder needs. */
    byte[] bytes = new byte[Words.PADDING];

    int size;

    Payload() {}

    public int getSize() {
        return size;
    }

    /** Returns {@link #bytes}, with room for {@code count} further bytes. */
    byte[] reserveBytes(int count) {
        if (count + Words.PADDING > bytes.length - size) {
            bytes = ByteArrays.grow(bytes, size + count + Words.PADDING, size);
        }
        return bytes;
    }
}
