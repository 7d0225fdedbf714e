package io.sitemirror.gateway.numbering;

/**
 * Numbers a record as {@code (incarnation + 1) * 2^48 + leaderEpoch * 2^30 + offset}, from its coordinates at its origin.
 *
 * <p>The terms are added and not concatenated, so an offset may exceed 2^30. A leader epoch only has to advance the
 * number by more than the length of a lost tail. Virtual offsets can therefore be compared but not decoded.
 *
 * <p>The numbers below 2^48 are for records without such coordinates. Each site has a range of its own there.
 */
public final class VirtualOffsets {
    /** The position before every record. It is never out of range. */
    public static final long BEGINNING = 0;

    /** Virtual offsets increase across a lost tail of at most this many offsets. */
    public static final long EPOCH_STEP = 1L << 30;

    /** Up to this incarnation, every position is exact in a {@code double}. */
    public static final int MAX_DOUBLE_SAFE_INCARNATION = 30;

    /** The highest argument of {@link #encodeLocalOffset}. */
    public static final long MAX_LOCAL_OFFSET = (1L << 42) - 1;

    private static final int INCARNATION_SHIFT = 48;
    private static final int MAX_INCARNATION = (int) (Long.MAX_VALUE >> INCARNATION_SHIFT) - 1;

    private VirtualOffsets() {}

    /** Returns whether the position after this record is within its incarnation's interval. */
    public static boolean isEncodable(int incarnation, int leaderEpoch, long offset) {
        return incarnation >= 0
                && incarnation <= MAX_INCARNATION
                && leaderEpoch >= -1
                && offset >= 0
                && offset < (1L << INCARNATION_SHIFT) - 1 - Math.max(leaderEpoch, 0) * EPOCH_STEP;
    }

    /**
     * Returns the virtual offset of a record.
     *
     * @param leaderEpoch -1 for a record that predates leader epochs
     * @throws IllegalArgumentException unless the arguments are {@linkplain #isEncodable encodable}
     */
    public static long encodeOffset(int incarnation, int leaderEpoch, long offset) {
        if (!isEncodable(incarnation, leaderEpoch, offset)) {
            throw new IllegalArgumentException("No virtual offset exists for incarnation=%d, leaderEpoch=%d, offset=%d"
                    .formatted(incarnation, leaderEpoch, offset));
        }
        return ((incarnation + 1L) << INCARNATION_SHIFT) + Math.max(leaderEpoch, 0) * EPOCH_STEP + offset;
    }

    /** Returns the virtual offset of a record without origin coordinates, which only the site in {@code slot} can locate. */
    public static long encodeLocalOffset(int slot, long localOffset) {
        return (slot + 1) * (MAX_LOCAL_OFFSET + 1) + localOffset;
    }

    /** Returns -1 for {@link #BEGINNING} and for a result of {@link #encodeLocalOffset}. */
    public static int getIncarnation(long virtualOffset) {
        return (int) (virtualOffset >> INCARNATION_SHIFT) - 1;
    }

    /** Returns whether no leader change or incarnation separates two positions. False can also mean 2^29 offsets or more. */
    public static boolean isSameEpoch(long first, long second) {
        return Math.abs(first - second) < EPOCH_STEP / 2;
    }

    /** Returns {@code to - from} in origin offsets, if both are in one incarnation and less than 2^29 offsets apart. */
    public static long estimateDistance(long from, long to) {
        return Math.floorMod(to - from + EPOCH_STEP / 2, EPOCH_STEP) - EPOCH_STEP / 2;
    }
}
