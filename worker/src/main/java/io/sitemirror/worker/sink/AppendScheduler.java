package io.sitemirror.worker.sink;

import io.sitemirror.worker.kafka.produce.ProduceClient;
import io.sitemirror.worker.runtime.Scheduler;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets partitions append at the same instant, so that their batches share produce requests. A round costs one request per
 * broker, so rounds are further apart in a large cluster.
 */
final class AppendScheduler {
    private static final long MIN_ROUND_INTERVAL_NANOS = 2_000_000;
    /** Fewer and larger requests for the live records leave the brokers' CPU time to a backlog. */
    private static final long BACKLOG_ROUND_INTERVAL_NANOS = 20_000_000;

    /** A partition that has this much to append is receiving a backlog, which lengthens the rounds until the timeout. */
    private static final long MIN_BACKLOG_SIZE = 512 * 1024;

    private static final long BACKLOG_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
    /** Limits a worker to 2,000 requests per second for small batches. */
    private static final long INTERVAL_PER_REQUEST_NANOS = 500_000;
    /** Large batches do not wait for the round once they add up to this size, because a larger request saves nothing more. */
    private static final long FULL_BULK_SIZE = 256 * 1024;

    private static final Duration MAX_DEFERRAL = Duration.ofSeconds(2);

    private final ArrayDeque<Runnable> appends = new ArrayDeque<>();
    private final ArrayDeque<Runnable> bulkAppends = new ArrayDeque<>();
    private final IntSet brokerIds = new IntOpenHashSet();
    private final Scheduler scheduler;
    private boolean roundScheduled;
    private long nextRoundNanos;
    private long bulkSize;
    private long backlogEndNanos = Long.MIN_VALUE;
    private BooleanSupplier deferralCondition = () -> false;
    private @Nullable Long deferralEndNanos;

    AppendScheduler(Scheduler scheduler) {
        this.scheduler = scheduler;
        nextRoundNanos = scheduler.getNanoTime();
    }

    /** Defers the worker's first subscriptions while {@code condition} holds, for at most {@link #MAX_DEFERRAL}. */
    void deferCopyingWhile(BooleanSupplier condition) {
        deferralCondition = condition;
    }

    boolean isCopyingDeferred() {
        if (deferralEndNanos == null) {
            deferralEndNanos = scheduler.getNanoTime() + MAX_DEFERRAL.toNanos();
        }
        return scheduler.getNanoTime() - deferralEndNanos < 0 && deferralCondition.getAsBoolean();
    }

    /** Runs {@code append}, which has about {@code size} bytes to send to {@code brokerId}, by the next round. */
    void scheduleAppend(Runnable append, int brokerId, long size) {
        if (size >= MIN_BACKLOG_SIZE) {
            backlogEndNanos = scheduler.getNanoTime() + BACKLOG_TIMEOUT_NANOS;
        }
        if (!roundScheduled) {
            roundScheduled = true;
            scheduler.schedule(Duration.ofNanos(Math.max(0, nextRoundNanos - scheduler.getNanoTime())), this::runRound);
        }
        if (size < ProduceClient.MIN_BULK_BATCH_SIZE) {
            appends.add(append);
            brokerIds.add(brokerId);
            return;
        }
        if (bulkSize < FULL_BULK_SIZE && bulkSize + size >= FULL_BULK_SIZE) {
            scheduler.schedule(Duration.ZERO, this::runBulkAppends);
        }
        bulkAppends.add(append);
        bulkSize += size;
    }

    private void runRound() {
        long nowNanos = scheduler.getNanoTime();
        long minIntervalNanos = nowNanos < backlogEndNanos ? BACKLOG_ROUND_INTERVAL_NANOS : MIN_ROUND_INTERVAL_NANOS;
        nextRoundNanos = nowNanos + Math.max(minIntervalNanos, brokerIds.size() * INTERVAL_PER_REQUEST_NANOS);
        brokerIds.clear();
        roundScheduled = false;
        runAppends(appends);
        runBulkAppends();
    }

    private void runBulkAppends() {
        bulkSize = 0;
        runAppends(bulkAppends);
    }

    private static void runAppends(ArrayDeque<Runnable> queue) {
        while (!queue.isEmpty()) {
            queue.remove().run();
        }
    }
}
