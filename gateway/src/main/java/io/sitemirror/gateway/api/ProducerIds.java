package io.sitemirror.gateway.api;

import io.sitemirror.worker.route.Route;
import java.util.SplittableRandom;

/**
 * The IDs of an idempotent producer. Its client keeps one across switches, and each site's brokers see another. From the highest
 * bit down, an ID has the slot of the site that allocated it, the generation in which the route arrived at the active site, and a
 * number. All gateways must compute the same IDs, or a retry through another one is stored twice.
 */
final class ProducerIds {
    /** Every cluster allocates IDs from 0, so an ID that moves could match another producer's sequence numbers. */
    private static final int SLOT_SHIFT = 56;

    /** After a failback, the broker would expect the sequence at which the producer left. */
    private static final int GENERATION_SHIFT = 40;

    private static final long GENERATION_MASK = (1L << (SLOT_SHIFT - GENERATION_SHIFT)) - 1;
    private static final long NUMBER_MASK = (1L << GENERATION_SHIFT) - 1;

    private ProducerIds() {}

    /** A rebuilt or restored cluster repeats the numbers of producers that still run, so each generation shifts them. */
    static long toClientId(Route route, int slot, long allocatedId) {
        long seed = (31L * route.name().hashCode() + route.generation()) * 31 + route.decisionTimeMs();
        return (slot + 1L) << SLOT_SHIFT | ((allocatedId + new SplittableRandom(seed).nextLong()) & NUMBER_MASK);
    }

    static long toBrokerId(Route route, long clientId) {
        return clientId | (route.arrivalGeneration() & GENERATION_MASK) << GENERATION_SHIFT;
    }
}
