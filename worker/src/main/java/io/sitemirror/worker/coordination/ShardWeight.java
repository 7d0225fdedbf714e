package io.sitemirror.worker.coordination;

import io.sitemirror.worker.runtime.Backoff;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The size of this worker's share of the shards, relative to a normal worker's.
 *
 * <p>A worker's <i>CPU availability</i> is the percentage of its threads' runnable time in which they ran. The weight follows
 * its ratio to that of the worker's peers, so it stays full if all are equally overloaded. Fewer shards can raise the
 * availability, so each rise of the weight doubles the delay of the next.
 */
final class ShardWeight {
    static final int FULL_PERCENT = 100;

    /** The availability of a worker that has no measurement. */
    static final int UNKNOWN_AVAILABILITY = 0;

    private static final Logger LOG = LoggerFactory.getLogger(ShardWeight.class);
    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int WINDOW_SAMPLE_COUNT = 3;

    /** The weight falls once the relative availability has been below this fraction of it for {@link #FALL_DELAY}. */
    private static final double FALL_THRESHOLD = 0.5;

    private static final Duration FALL_DELAY = Duration.ofSeconds(14);

    /** The average number of threads that must be waiting for a CPU. With fewer, even a slow machine keeps up. */
    private static final double MIN_WAITING_THREAD_COUNT = 1;

    /** Keeps enough work at a slow worker to measure its recovery. */
    private static final int MIN_PERCENT = 25;

    private static final int MIN_RISE_PERCENT = 25;

    /** The weight rises once the relative availability has been above this fraction of the new weight for the rise delay. */
    private static final double RISE_THRESHOLD = 0.8;

    private static final Duration MIN_RISE_DELAY = Duration.ofMinutes(1);
    private static final Duration MAX_RISE_DELAY = Duration.ofMinutes(16);

    private record Sample(long nanoTime, CpuUsage usage) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private final Backoff riseDelay = new Backoff(MIN_RISE_DELAY, MAX_RISE_DELAY);
    private final WorkerContext context;
    private int percent = FULL_PERCENT;
    private int availabilityPercent = UNKNOWN_AVAILABILITY;
    private long changeNanos;
    private long slowSinceNanos;
    private long fastSinceNanos;

    /** The highest weight that all samples since {@link #fastSinceNanos} support. */
    private int supportedPercent;

    ShardWeight(WorkerContext context) {
        this.context = context;
        restartDelays(context.scheduler().getNanoTime());
    }

    int getPercent() {
        return percent;
    }

    int getAvailabilityPercent() {
        return availabilityPercent;
    }

    /** {@code peerAvailabilities} are those of the peers that could take over shards, and may be unknown. */
    void onTick(List<Integer> peerAvailabilities) {
        long nowNanos = context.scheduler().getNanoTime();
        if (!samples.isEmpty() && nowNanos - samples.getLast().nanoTime() < SAMPLE_INTERVAL_NANOS) {
            return;
        }
        samples.add(new Sample(nowNanos, context.cpuUsage().get()));
        if (samples.size() <= WINDOW_SAMPLE_COUNT) {
            restartDelays(nowNanos);
            return;
        }
        Sample oldest = samples.remove();
        CpuUsage usage = samples.getLast().usage().subtract(oldest.usage());
        availabilityPercent = usage.runNanos() > 0
                ? (int) Math.max(1, 100 * usage.runNanos() / (usage.runNanos() + Math.max(0, usage.withheldNanos())))
                : UNKNOWN_AVAILABILITY;
        updateWeight(
                computeRelativePercent(peerAvailabilities),
                usage.withheldNanos() >= MIN_WAITING_THREAD_COUNT * (nowNanos - oldest.nanoTime()),
                nowNanos);
    }

    /** Compares with the lower median, because fewer than half of the peers could not carry the load. */
    private int computeRelativePercent(List<Integer> peerAvailabilities) {
        List<Integer> known = peerAvailabilities.stream()
                .filter(availability -> availability > UNKNOWN_AVAILABILITY)
                .sorted()
                .toList();
        return known.isEmpty() || availabilityPercent == UNKNOWN_AVAILABILITY
                ? FULL_PERCENT
                : FULL_PERCENT * availabilityPercent / known.get((known.size() - 1) / 2);
    }

    private void updateWeight(int relativePercent, boolean starved, long nowNanos) {
        if (!starved || relativePercent >= FALL_THRESHOLD * percent) {
            slowSinceNanos = nowNanos;
        }
        supportedPercent = Math.min(supportedPercent, (int) (relativePercent / RISE_THRESHOLD));
        if (supportedPercent < Math.min(FULL_PERCENT, percent + MIN_RISE_PERCENT)) {
            fastSinceNanos = nowNanos;
            supportedPercent = FULL_PERCENT;
        }
        if (percent > MIN_PERCENT && nowNanos - slowSinceNanos >= FALL_DELAY.toNanos()) {
            if (percent == FULL_PERCENT && nowNanos - changeNanos > MAX_RISE_DELAY.toNanos()) {
                riseDelay.reset();
            }
            setPercent(Math.max(MIN_PERCENT, relativePercent), relativePercent, nowNanos);
        } else if (percent < FULL_PERCENT
                && nowNanos - fastSinceNanos >= riseDelay.getDelay().toNanos()) {
            riseDelay.nextDelay();
            setPercent(supportedPercent, relativePercent, nowNanos);
        }
    }

    private void setPercent(int newPercent, int relativePercent, long nowNanos) {
        LOG.info(
                "Asking for {}% of a normal share of the shards: the CPU availability is {}%, which is {}% of the peers'",
                newPercent, availabilityPercent, relativePercent);
        percent = newPercent;
        restartDelays(nowNanos);
    }

    private void restartDelays(long nowNanos) {
        changeNanos = nowNanos;
        slowSinceNanos = nowNanos;
        fastSinceNanos = nowNanos;
        supportedPercent = FULL_PERCENT;
    }
}
