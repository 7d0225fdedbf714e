package io.sitemirror.worker.kafka;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Disjoint connection indexes for the users of one {@link BrokerClient}, so that none waits behind another's requests.
 * The counts keep a worker within 48 connections per broker.
 * A connection carries one request at a time, so a broker that serves a whole site alone needs more, as does a burst
 * of a {@link ConnectionPool}, and a leader whose appends are slow.
 */
public enum ConnectionRange {
    PRODUCE(2, 8),
    BULK_PRODUCE(2, 12),
    UNCOMMITTED_FETCH(2, 5),
    COMMITTED_FETCH(4, 7),
    TRANSACTION(3, 24),
    GROUP_WRITE(12, 384);

    /** For metadata and lookups, which a broker answers without waiting for other brokers. */
    public static final int LOOKUP_INDEX = 0;

    public static final int INDEX_COUNT =
            1 + Arrays.stream(values()).mapToInt(range -> range.extendedCount).sum();

    /** A worker's connections per broker, with all of its event loops. */
    static final int BASE_TOTAL_COUNT = 48;

    /** The same with the extended ranges for produce requests, which are not divisible. */
    static final int MIN_EXTENDED_TOTAL_COUNT = BASE_TOTAL_COUNT + 16;

    static final int MAX_TOTAL_COUNT = 480;

    private static final Map<ConnectionRange, Integer> FIRST_INDEXES = new EnumMap<>(ConnectionRange.class);

    static {
        int index = LOOKUP_INDEX + 1;
        for (ConnectionRange range : values()) {
            FIRST_INDEXES.put(range, index);
            index += range.extendedCount;
        }
    }

    private final int count;
    private final int extendedCount;

    ConnectionRange(int count, int extendedCount) {
        this.count = count;
        this.extendedCount = extendedCount;
    }

    /** Returns how many of the range's indexes may be used, lowest first. {@link ConnectionLimit} decides {@code extended}. */
    public int getCount(boolean extended) {
        return extended ? extendedCount : count;
    }

    /** Returns the part of the extended count that keeps a worker within {@code maxTotalCount} connections per broker. */
    int getExtendedCount(long maxTotalCount) {
        int maxAddedCount = MAX_TOTAL_COUNT - MIN_EXTENDED_TOTAL_COUNT;
        long addedCount = Math.max(0, Math.min(maxAddedCount, maxTotalCount - MIN_EXTENDED_TOTAL_COUNT));
        return count + (int) ((extendedCount - count) * addedCount / maxAddedCount);
    }

    public int getFirstIndex() {
        return Objects.requireNonNull(FIRST_INDEXES.get(this));
    }

    public IntStream getIndexes() {
        return IntStream.range(getFirstIndex(), getFirstIndex() + extendedCount);
    }

    /** A produce request must use the connection on which its leader epochs were confirmed. */
    boolean isRedirectable() {
        return this != PRODUCE && this != BULK_PRODUCE;
    }

    static @Nullable ConnectionRange findRange(int index) {
        return Arrays.stream(values())
                .filter(range -> range.getIndexes().anyMatch(other -> other == index))
                .findFirst()
                .orElse(null);
    }
}
