package io.sitemirror.testbed.bench;

import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;

/** Samples the workers' broker connections on a thread of its own, because a sample would delay those of {@link Monitor}. */
final class ConnectionSampler implements AutoCloseable {
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final LongAccumulator maxCount = new LongAccumulator(Math::max, 0);
    private final Future<?> task;

    ConnectionSampler(Experiment experiment) {
        task = executor.scheduleWithFixedDelay(
                () -> {
                    if (experiment.hasTestbed()) {
                        experiment.getTestbed().getMaxBrokerConnectionCount().ifPresent(maxCount::accumulate);
                    }
                },
                0,
                1,
                TimeUnit.SECONDS);
    }

    /** Returns the most connections from a worker to one broker, or NaN if they could not be sampled throughout. */
    double getMaxCount() {
        return task.isDone() || maxCount.get() == 0 ? Double.NaN : maxCount.doubleValue();
    }

    @Override
    public void close() {
        executor.shutdown();
    }
}
