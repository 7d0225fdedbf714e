package io.sitemirror.worker.coordination;

import io.sitemirror.worker.config.HostPort;

/**
 * A worker process.
 *
 * @param address its advertised link address, unique within the site
 * @param incarnation a random number that differs after every restart
 */
public record WorkerInfo(HostPort address, long incarnation) {
    /** Workers of release 023d4171 assign no position shards to a worker whose incarnation has another tag. */
    private static final long FORMAT_TAG = 0x534D02;

    private static final int RANDOM_BIT_COUNT = 40;

    /** Returns a worker of this release, whose incarnation has the low bits of {@code randomBits}. */
    public static WorkerInfo create(HostPort address, long randomBits) {
        return new WorkerInfo(
                address, (FORMAT_TAG << RANDOM_BIT_COUNT) | (randomBits & ((1L << RANDOM_BIT_COUNT) - 1)));
    }
}
