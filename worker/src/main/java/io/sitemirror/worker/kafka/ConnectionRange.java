package io.sitemirror.worker.kafka;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Disjoint connection indexes for the users of one {@link BrokerClient}, so that none waits behind another's requests.
 * The counts keep a worker within 48 connections per broker; see {@code docs/broker-connections.md}.
 */
public enum ConnectionRange {
    PRODUCE(2),
    BULK_PRODUCE(2),
    UNCOMMITTED_FETCH(2),
    COMMITTED_FETCH(4),
    TRANSACTION(3),
    GROUP_WRITE(12);

    /** For metadata and lookups, which a broker answers without waiting for other brokers. */
    public static final int LOOKUP_INDEX = 0;

    public static final int INDEX_COUNT =
            1 + Arrays.stream(values()).mapToInt(ConnectionRange::getCount).sum();

    private final int count;

    ConnectionRange(int count) {
        this.count = count;
    }

    public int getCount() {
        return count;
    }

    public int getFirstIndex() {
        return 1
                + Arrays.stream(values())
                        .takeWhile(range -> range != this)
                        .mapToInt(ConnectionRange::getCount)
                        .sum();
    }

    /** Returns the index to which {@code key} maps, which may be any integer. */
    public int selectIndex(int key) {
        return getFirstIndex() + Math.floorMod(key, count);
    }

    public IntStream getIndexes() {
        return IntStream.range(getFirstIndex(), getFirstIndex() + count);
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
