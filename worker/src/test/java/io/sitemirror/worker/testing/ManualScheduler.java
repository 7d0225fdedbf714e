package io.sitemirror.worker.testing;

import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.runtime.TimerQueue;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;

/** A scheduler with virtual time, driven by the test's thread. */
public final class ManualScheduler implements Scheduler {
    private static final long START_TIME_MS = 1_800_000_000_000L;
    private static final long MAX_START_HOURS = 100_000;

    private final TimerQueue timers = new TimerQueue();
    private final long startNanos;
    private long nowNanos;
    private boolean partitionFaultsAllowed;

    public ManualScheduler() {
        startNanos = 0;
    }

    /**
     * Starts {@link #getNanoTime} at a positive or negative value, as {@link System#nanoTime} may. The value depends on the state of
     * {@code random}, which is left unchanged.
     */
    public ManualScheduler(Random random) {
        ByteArrayOutputStream state = new ByteArrayOutputStream();
        try (ObjectOutputStream output = new ObjectOutputStream(state)) {
            output.writeObject(random);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        startNanos = Duration.ofHours(new SplittableRandom(Arrays.hashCode(state.toByteArray()))
                        .nextLong(-MAX_START_HOURS, MAX_START_HOURS))
                .toNanos();
    }

    /** Runs every task that is due within {@code duration}, in order. */
    public void advanceTime(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        while (timers.getNextDeadlineNanos() <= endNanos) {
            nowNanos = Math.max(nowNanos, timers.getNextDeadlineNanos());
            timers.runNext();
        }
        nowNanos = Math.max(nowNanos, endNanos);
    }

    public long getElapsedNanos() {
        return nowNanos;
    }

    /** Lets the running task take {@code duration}. */
    public void consumeTime(Duration duration) {
        nowNanos += duration.toNanos();
    }

    /** Advances in steps of 5 ms until {@code condition} holds, and returns false if it does not within {@code timeout}. */
    public boolean advanceUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (nowNanos >= deadlineNanos) {
                return false;
            }
            advanceTime(Duration.ofMillis(5));
        }
        return true;
    }

    @Override
    public void execute(Runnable task) {
        timers.add(nowNanos, task);
    }

    @Override
    public long getNanoTime() {
        return startNanos + nowNanos;
    }

    @Override
    public long getCurrentTimeMillis() {
        return START_TIME_MS + nowNanos / 1_000_000;
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        return timers.add(nowNanos + delay.toNanos(), task);
    }

    /** Without this call, an exception that stops a partition fails the simulation, because a retry could hide it. */
    public void allowPartitionFaults() {
        partitionFaultsAllowed = true;
    }

    @Override
    public void logPartitionFault(TopicPartition partition, RuntimeException fault) {
        if (!partitionFaultsAllowed) {
            throw new AssertionError("An unexpected exception stopped partition " + partition, fault);
        }
    }
}
