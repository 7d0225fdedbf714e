package io.sitemirror.worker.kafka;

import java.util.Arrays;

/** Disjoint connection indexes for the users of one {@link BrokerClient}, so that none waits behind another's requests. */
public enum ConnectionRange {
    PRODUCE(4),
    BULK_PRODUCE(12),
    LOOKUP(1),
    UNCOMMITTED_FETCH(7),
    COMMITTED_FETCH(7),
    TRANSACTION(16),
    GROUP_WRITE(128);

    private final int count;

    ConnectionRange(int count) {
        this.count = count;
    }

    public int getCount() {
        return count;
    }

    /** Index 0 is shared with metadata requests. */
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
}
