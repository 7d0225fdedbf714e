package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.runtime.TimerQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TickTimerTest {
    /** Its clock also advances during a task. */
    private static final class BusyScheduler implements Scheduler {
        final TimerQueue timers = new TimerQueue();
        long nowNanos;

        @Override
        public long getNanoTime() {
            return nowNanos;
        }

        @Override
        public long getCurrentTimeMillis() {
            return nowNanos / 1_000_000;
        }

        @Override
        public Cancellable schedule(Duration delay, Runnable task) {
            return timers.add(nowNanos + delay.toNanos(), task);
        }

        @Override
        public void execute(Runnable task) {
            schedule(Duration.ZERO, task);
        }
    }

    private final BusyScheduler scheduler = new BusyScheduler();
    private final TickTimer timer = new TickTimer(scheduler, this::runTick);
    private final List<Long> startTimesMs = new ArrayList<>();
    private Duration tickDuration = Duration.ofMillis(10);
    private boolean requestsTick;

    @Test
    void shortTicksKeepTheirInterval() {
        assertThat(runThreeTicks()).containsExactly(100L, 200L, 300L);
    }

    @Test
    void longTickIsFollowedByAGap() {
        tickDuration = Duration.ofMillis(300);
        assertThat(runThreeTicks()).containsExactly(100L, 500L, 900L);
    }

    @Test
    void requestedTicksTakeAtMostHalfOfTheTime() {
        requestsTick = true;
        assertThat(runThreeTicks()).containsExactly(100L, 120L, 140L);
    }

    private void runTick() {
        startTimesMs.add(scheduler.getCurrentTimeMillis());
        if (requestsTick) {
            timer.requestTick();
        }
        scheduler.nowNanos += tickDuration.toNanos();
    }

    private List<Long> runThreeTicks() {
        timer.startTicks();
        while (startTimesMs.size() < 3) {
            scheduler.nowNanos = Math.max(scheduler.nowNanos, scheduler.timers.getNextDeadlineNanos());
            scheduler.timers.runNext();
        }
        return startTimesMs;
    }
}
