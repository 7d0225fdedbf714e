package io.sitemirror.gateway.api;

import io.sitemirror.worker.route.Route;
import java.security.SecureRandom;
import java.util.random.RandomGenerator;

/**
 * The IDs of an idempotent producer. Its client keeps one across switches, and each site's brokers see another. From the highest
 * bit down, an ID has a random prefix that is not 0, the generation in which the route arrived at the active site, and a random
 * number. All gateways must compute the same broker ID, or a retry through another one is stored twice.
 */
final class ProducerIds {
    /** The prefix separates these IDs from those that clusters allocate, which count from 0. */
    private static final int PREFIX_SHIFT = 56;

    /** After a failback, the broker would expect the sequence at which the producer left. */
    private static final int GENERATION_SHIFT = 40;

    private static final long GENERATION_MASK = (1L << (PREFIX_SHIFT - GENERATION_SHIFT)) - 1;
    private static final long NUMBER_MASK = (1L << GENERATION_SHIFT) - 1;

    /** It is odd and large, so that aliases differ, also from the consecutive numbers that release 0.3.0 has given out. */
    private static final long ALIAS_STEP = 0x9E_3779_B97FL;

    private static final RandomGenerator RANDOM = new SecureRandom();

    private ProducerIds() {}

    /** The broker's number is not used, because a rebuilt or restored cluster repeats those of producers that still run. */
    static long createClientId() {
        return RANDOM.nextLong(1, Byte.MAX_VALUE + 1) << PREFIX_SHIFT | RANDOM.nextLong(1L << GENERATION_SHIFT);
    }

    /** {@code aliasIndex} counts the gaps that the producer's sequence has at this site within the generation. */
    static long toBrokerId(Route route, long clientId, int aliasIndex) {
        return (clientId ^ (aliasIndex * ALIAS_STEP & NUMBER_MASK))
                | (route.arrivalGeneration() & GENERATION_MASK) << GENERATION_SHIFT;
    }
}
