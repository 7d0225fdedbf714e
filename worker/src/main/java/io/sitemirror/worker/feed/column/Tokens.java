package io.sitemirror.worker.feed.column;

/** A token is one value of a column, packed into a {@code long}: its start and size in an array, and a label. */
final class Tokens {
    static final int SIZE_BITS = 22;
    static final int LABEL_BITS = 18;

    private static final int START_BITS = Long.SIZE - SIZE_BITS - LABEL_BITS;

    private Tokens() {}

    /** Returns a token with the label 0. A label is added with a bitwise or. */
    static long createToken(int start, int size) {
        return ((long) start << (SIZE_BITS + LABEL_BITS)) | ((long) size << LABEL_BITS);
    }

    static int getStart(long token) {
        return (int) (token >>> (Long.SIZE - START_BITS));
    }

    static int getSize(long token) {
        return (int) (token >>> LABEL_BITS) & ((1 << SIZE_BITS) - 1);
    }

    static int getLabel(long token) {
        return (int) token & ((1 << LABEL_BITS) - 1);
    }
}
