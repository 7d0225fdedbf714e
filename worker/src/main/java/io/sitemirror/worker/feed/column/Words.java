package io.sitemirror.worker.feed.column;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Operations on eight bytes in one little-endian {@code long}. A flag is the high bit of a byte. */
public final class Words {
    /** The bytes after an array's content that word accesses may read or overwrite. */
    public static final int PADDING = 40;

    public static final long ONES = 0x0101010101010101L;
    public static final long FLAGS = 0x8080808080808080L;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long LOW_NIBBLES = 0x0F * ONES;

    private Words() {}

    public static long getWord(byte[] bytes, int index) {
        return (long) WORD.get(bytes, index);
    }

    public static void setWord(byte[] bytes, int index, long word) {
        WORD.set(bytes, index, word);
    }

    public static long flagNonZeroBytes(long word) {
        return (((word & ~FLAGS) + ~FLAGS) | word) & FLAGS;
    }

    /** Flags the bytes from {@code first} to {@code last}, which are ASCII characters. */
    public static long flagRange(long word, int first, int last) {
        long lowBits = word & ~FLAGS;
        return (lowBits + (0x80 - first) * ONES) & ~((lowBits + (0x7F - last) * ONES) | word) & FLAGS;
    }

    /** Flags the lower-case hexadecimal digits. */
    static long flagDigits(long word) {
        return flagRange(word, '0', '9') | flagRange(word, 'a', 'f');
    }

    /** Returns the index of the first byte that is not zero, or 8. */
    public static int findNonZeroByte(long word) {
        return Long.numberOfTrailingZeros(word) >>> 3;
    }

    /** Returns a value whose first byte that is not zero is the first zero byte of {@code word}. */
    static long flagFirstZeroByte(long word) {
        return (word - ONES) & ~word & FLAGS;
    }

    /** Returns a mask of the first {@code size} bytes, for any {@code size}. */
    static long getMask(int size) {
        int halfBitCount = 4 * Math.max(0, Math.min(size, Long.BYTES));
        return ~(-1L << halfBitCount << halfBitCount);
    }

    /** Returns a hash whose high bits depend on all {@code size} bytes. */
    static long hashBytes(byte[] bytes, int start, int size) {
        long hash = size;
        int index = 0;
        for (; index < size - Long.BYTES; index += Long.BYTES) {
            hash = mixHash(hash, getWord(bytes, start + index));
        }
        return mixHash(hash, getWord(bytes, start + index) & getMask(size - index));
    }

    static long mixHash(long hash, long word) {
        return (Long.rotateLeft(hash, 29) ^ word) * HASH_MULTIPLIER;
    }

    static boolean haveEqualBytes(byte[] bytes, int start, int otherStart, int size) {
        long difference = 0;
        int index = 0;
        for (; index < size - Long.BYTES; index += Long.BYTES) {
            difference |= getWord(bytes, start + index) ^ getWord(bytes, otherStart + index);
        }
        long lastDifference = getWord(bytes, start + index) ^ getWord(bytes, otherStart + index);
        return (difference | (lastDifference & getMask(size - index))) == 0;
    }

    /** Converts eight lower-case hexadecimal digits to four bytes, each with its first digit in the high nibble. */
    static long packDigits(long word) {
        long nibbles = (word + 9 * ((word >>> 6) & ONES)) & LOW_NIBBLES;
        long pairs = ((nibbles << 4) | (nibbles >>> 8)) & 0x00FF00FF00FF00FFL;
        long quads = (pairs | (pairs >>> 8)) & 0x0000FFFF0000FFFFL;
        return (quads | (quads >>> 16)) & 0xFFFFFFFFL;
    }

    /** The inverse of {@link #packDigits}, for the low four bytes of {@code packed}. */
    static long unpackDigits(long packed) {
        long quads = ((packed & 0xFFFFL) | ((packed & 0xFFFF0000L) << 16));
        long pairs = (quads | (quads << 8)) & 0x00FF00FF00FF00FFL;
        long nibbles = ((pairs >>> 4) | (pairs << 8)) & LOW_NIBBLES;
        return nibbles + '0' * ONES + ('a' - '9' - 1) * (((nibbles + 6 * ONES) >>> 4) & ONES);
    }
}
