package io.sitemirror.worker.testing;

import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Runs a simulation for the seeds that {@code -Dsimulation.firstSeed} and {@code -Dsimulation.seedCount} select. */
public final class Seeds {
    private static final int MAX_FAILURE_COUNT = 20;

    private Seeds() {}

    /** Runs {@code simulation} once per seed, in parallel. A failure names all failing seeds and describes the first. */
    public static void runAll(LongConsumer simulation) {
        runAll(1_000, simulation);
    }

    /** Runs {@code defaultSeedCount} seeds unless the property selects another count. */
    public static void runAll(int defaultSeedCount, LongConsumer simulation) {
        long firstSeed = Long.getLong("simulation.firstSeed", 0);
        NavigableMap<Long, Throwable> failures = new ConcurrentSkipListMap<>();
        LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seedCount", defaultSeedCount))
                .parallel()
                .filter(seed -> failures.size() < MAX_FAILURE_COUNT)
                .forEach(seed -> {
                    try {
                        simulation.accept(seed);
                    } catch (RuntimeException | AssertionError e) {
                        failures.put(seed, e);
                    }
                });
        if (!failures.isEmpty()) {
            Throwable cause = failures.firstEntry().getValue();
            throw new AssertionError(
                    "Seeds %s failed. Reproduce with -Dsimulation.firstSeed=%d -Dsimulation.seedCount=1: %s"
                            .formatted(failures.keySet(), failures.firstKey(), cause),
                    cause);
        }
    }
}
