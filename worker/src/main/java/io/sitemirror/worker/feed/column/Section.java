package io.sitemirror.worker.feed.column;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** A part of an encoded payload that holds one kind of data for all columns, as a sequence of streams. */
final class Section {
    final IntArrayList streamEnds = new IntArrayList();
    byte[] bytes = ByteArrays.EMPTY_ARRAY;
    int size;

    void clear() {
        size = 0;
        streamEnds.clear();
    }

    /** Returns {@link #bytes}, with room for {@code count} further bytes and the padding. */
    byte[] reserveBytes(int count) {
        bytes = ByteArrays.grow(bytes, size + count + Words.PADDING, size);
        return bytes;
    }

    void writeBytes(byte[] source, int start, int count) {
        System.arraycopy(source, start, reserveBytes(count), size, count);
        size += count;
    }

    void writeVarint(int value) {
        reserveBytes(0);
        int remainingBits = value;
        for (; remainingBits >= 0x80; remainingBits >>>= 7) {
            bytes[size++] = (byte) (remainingBits | 0x80);
        }
        bytes[size++] = (byte) remainingBits;
    }

    /** Ends a stream at {@code end}. The next one probably has other byte frequencies. */
    void endStream(int end) {
        size = end;
        streamEnds.add(end);
    }
}
