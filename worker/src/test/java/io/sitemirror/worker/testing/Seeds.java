package io.sitemirror.worker.testing;

import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Runs a simulation for the seeds that {@code -Dsimulation.firstSeed} and {@code -Dsimulation.seedCount} select. */
public final class Seeds {
    private Seeds() {}

    /** Runs {@code simulation} once per seed, in parallel, and names the seed of a failure. */
    public static void runAll(LongConsumer simulation) {
        long firstSeed = Long.getLong("simulation.firstSeed", 0);
        LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seedCount", 1_000))
                .parallel()
                .forEach(seed -> {
                    try {
                        simulation.accept(seed);
                    } catch (RuntimeException | AssertionError e) {
                        throw new AssertionError(
                                "Reproduce with -Dsimulation.firstSeed=" + seed + " -Dsimulation.seedCount=1: " + e, e);
                    }
                });
    }
}
