package io.sitemirror.worker.feed;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Operations on eight bytes of text in one little-endian {@code long}. A flag is the high bit of a byte. */
final class TextWords {
    static final long ONES = 0x0101010101010101L;
    static final long FLAGS = 0x8080808080808080L;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private TextWords() {}

    static long getWord(byte[] bytes, int index) {
        return (long) WORD.get(bytes, index);
    }

    static void setWord(byte[] bytes, int index, long word) {
        WORD.set(bytes, index, word);
    }

    static long flagNonZeroBytes(long word) {
        return (((word & ~FLAGS) + ~FLAGS) | word) & FLAGS;
    }

    /** Flags the bytes from {@code first} to {@code last}, which are ASCII characters. */
    static long flagRange(long word, char first, char last) {
        long lowBits = word & ~FLAGS;
        return (lowBits + (0x80 - first) * ONES) & ~((lowBits + (0x7F - last) * ONES) | word) & FLAGS;
    }

    /** Sets all bits of the flagged bytes. */
    static long expandFlags(long flags) {
        return (flags << 1) - (flags >>> 7);
    }

    /** Returns the index of the first byte that is not zero, or 8. */
    static int findNonZeroByte(long word) {
        return Long.numberOfTrailingZeros(word) >>> 3;
    }
}
