package io.sitemirror.worker.coordination;

import io.sitemirror.worker.coordination.DelayProbe.Sample;
import io.sitemirror.worker.proto.Announcement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The size of this worker's share of the shards, relative to a normal worker's. At 0 the worker stays out of the group.
 *
 * <p>A worker keeps up while the delays of its {@link DelayProbe} are within limits that follow its peers' delays, so the weight
 * stays full if all are equally overloaded. The excess over a limit accumulates, so a larger one lowers the weight sooner. A
 * worker may keep up only because it has fewer shards, so the weight rises in steps, and each relapse lengthens their interval.
 *
 * <p>A late start shows that the process is slow. Long queues can be due to the shards, and would then follow them. So they count
 * more slowly, and only beside two <i>comparable</i> peers, which have at least this worker's weight and capacity.
 */
final class ShardWeight {
    static final int FULL_PERCENT = 100;

    private static final Logger LOG = LoggerFactory.getLogger(ShardWeight.class);
    private static final int MIN_MEMBER_PERCENT = 25;
    private static final int WINDOW_SAMPLE_COUNT = 12;
    private static final int LIMIT_PER_PEER_DELAY = 3;

    /** With less, even a slow worker keeps up. */
    private static final long MIN_START_LIMIT_MS = 30;

    private static final long MIN_TOTAL_LIMIT_MS = 100;

    /** A worker with this delay also holds up rebalances and leases, so it leaves the group. */
    private static final long SEVERE_DELAY_MS = 400;

    /** With this start delay, the whole process is slow. */
    private static final long SLOW_START_DELAY_MS = 100;

    /** Queues alone make a worker leave only with this delay. */
    private static final long BLOCKED_DELAY_MS = 1_000;

    /** The limit of the start delay while no peer announces its own. */
    private static final long ABSOLUTE_LIMIT_MS = SEVERE_DELAY_MS / 2;

    /** One pause is over when the worker notices it, so a fall needs at least this many late samples. */
    private static final int MIN_LATE_SAMPLE_COUNT = 3;

    private static final long FALL_EXCESS_MS = 1_500;
    private static final long MAX_SAMPLE_EXCESS_MS = FALL_EXCESS_MS / MIN_LATE_SAMPLE_COUNT;

    /** What a late sample adds at least, and any other subtracts. */
    private static final long MIN_SAMPLE_EXCESS_MS = FALL_EXCESS_MS / WINDOW_SAMPLE_COUNT;

    /** Loading new shards, and running code that is not yet compiled, may occupy the shards' threads for this long. */
    private static final long TAKEOVER_ALLOWANCE_MS = 3_000;

    private static final Duration TAKEOVER_DURATION = Duration.ofMinutes(1);

    /** After two stalls within this interval, the worker is unresponsive until its peers could have completed a takeover. */
    private static final Duration REPEATED_STALL_INTERVAL = Duration.ofSeconds(30);

    private static final Duration UNRESPONSIVE_DURATION = Duration.ofSeconds(5);
    private static final Duration MIN_RISE_DELAY = Duration.ofSeconds(20);
    private static final Duration MAX_RISE_DELAY = Duration.ofMinutes(16);
    private static final int RELAPSE_FACTOR = 4;

    /** Shards move slowly in a backlog, but the peers may be unable to finish it alone. */
    private static final Duration MAX_BACKLOG_WAIT = Duration.ofMinutes(5);

    /** The latest sample is first. */
    private final Deque<Sample> samples = new ArrayDeque<>();

    private final WorkerContext context;
    private final Supplier<List<Announcement>> peerHeartbeats;
    private final DelayProbe probe;
    private Duration riseDelay = MIN_RISE_DELAY;
    private int percent = FULL_PERCENT;
    private long shardCount;
    private boolean hasPeers;
    private boolean lastChangeWasRise;
    private boolean lastSampleStalled;
    private boolean stallRepeated;
    private volatile boolean keepingUp = true;
    private long excessMs;
    private long takeoverNanos;
    private long stallNanos;
    private long keepingUpSinceNanos;
    private long changeNanos;

    /** {@code peerHeartbeats} returns the last heartbeat of each peer that this worker currently hears. */
    ShardWeight(WorkerContext context, Supplier<List<Announcement>> peerHeartbeats) {
        this.context = context;
        this.peerHeartbeats = peerHeartbeats;
        probe = new DelayProbe(context, this::addSample);
        changeNanos = context.scheduler().getNanoTime();
        takeoverNanos = changeNanos;
        stallNanos = changeNanos - REPEATED_STALL_INTERVAL.toNanos();
    }

    int getPercent() {
        return percent;
    }

    /** Returns the delay that peers compare theirs with. An overdue probe raises it before its sample does. */
    int getDelayMs() {
        return toInt(Math.max(computeTypicalMs(Sample::totalDelayMs), probe.getOverdueMs()));
    }

    /** Like {@link #getDelayMs}, for the start of the probes. */
    int getStartDelayMs() {
        return toInt(Math.max(computeTypicalMs(Sample::startDelayMs), probe.getStartOverdueMs()));
    }

    /** Returns false if this worker has peers and stalls, even before that lowers its weight. */
    boolean isResponsive() {
        return !hasPeers
                || !(lastSampleStalled
                        || (stallRepeated && !hasElapsed(stallNanos, UNRESPONSIVE_DURATION))
                        || isStall(probe.getStartOverdueMs()));
    }

    /** Returns whether the last probes were within the limit. Thread-safe. */
    boolean isKeepingUp() {
        return keepingUp;
    }

    void onTick() {
        probe.onTick();
    }

    void setAssignment(SiteAssignment assignment) {
        long newShardCount = ShardPools.getOwners(assignment).values().stream()
                .flatMap(List::stream)
                .filter(context.self()::equals)
                .count();
        if (newShardCount > shardCount) {
            takeoverNanos = context.scheduler().getNanoTime();
        }
        shardCount = newShardCount;
        hasPeers = !assignment.workers().equals(List.of(context.self()));
    }

    /** Makes this worker accept shards whatever its delay, because the group has no other member. */
    void onEmptyGroup() {
        hasPeers = false;
        if (percent == 0) {
            setPercent(MIN_MEMBER_PERCENT);
        }
    }

    private void addSample(Sample sample) {
        samples.addFirst(sample);
        if (samples.size() > WINDOW_SAMPLE_COUNT) {
            samples.removeLast();
        }
        long startLimitMs = computeStartLimitMs();
        long totalLimitMs = computeTotalLimitMs();
        LOG.debug(
                "Probe: {}, limits {} and {} ms, excess {} ms, weight {}%",
                sample, startLimitMs, totalLimitMs, excessMs, percent);
        recordStall(isStall(sample.startDelayMs()));
        excessMs += computeExcessMs(sample, startLimitMs, totalLimitMs);
        excessMs = Math.max(0, Math.min(excessMs, FALL_EXCESS_MS));
        long startDelayMs = computeTypicalMs(Sample::startDelayMs);
        long totalDelayMs = computeTypicalMs(Sample::totalDelayMs);
        keepingUp = !hasPeers || (startDelayMs <= startLimitMs && totalDelayMs <= totalLimitMs);
        long riseLimitMs = computeLimitMs(peerHeartbeats.get(), Announcement::getDelayMs, MIN_TOTAL_LIMIT_MS);
        if (2 * startDelayMs > startLimitMs || 2 * totalDelayMs > riseLimitMs || lastSampleStalled) {
            keepingUpSinceNanos = context.scheduler().getNanoTime();
        }
        if (excessMs == FALL_EXCESS_MS && !keepingUp) {
            lowerWeight(isSeverelyLate(startLimitMs, totalLimitMs) ? 0 : MIN_MEMBER_PERCENT);
        } else if (percent < FULL_PERCENT
                && hasElapsed(keepingUpSinceNanos, hasSiteBacklog() ? riseDelay.plus(MAX_BACKLOG_WAIT) : riseDelay)) {
            lastChangeWasRise = true;
            setPercent(Math.min(Math.max(MIN_MEMBER_PERCENT, 2 * percent), FULL_PERCENT));
        }
    }

    private long computeExcessMs(Sample sample, long startLimitMs, long totalLimitMs) {
        // A starved process starts some probes on time, and its long queues are not due to the takeover.
        boolean startsLate = samples.stream()
                        .limit(MIN_LATE_SAMPLE_COUNT)
                        .mapToLong(Sample::startDelayMs)
                        .sum()
                > MIN_LATE_SAMPLE_COUNT * startLimitMs;
        long allowanceMs = startsLate || hasElapsed(takeoverNanos, TAKEOVER_DURATION) ? 0 : TAKEOVER_ALLOWANCE_MS;
        long totalDelayMs = sample.totalDelayMs() - allowanceMs;
        if (totalDelayMs > totalLimitMs && totalDelayMs >= BLOCKED_DELAY_MS) {
            return MAX_SAMPLE_EXCESS_MS;
        }
        if (hasPeers && sample.startDelayMs() > startLimitMs) {
            return Math.max(MIN_SAMPLE_EXCESS_MS, Math.min(sample.startDelayMs() - startLimitMs, MAX_SAMPLE_EXCESS_MS));
        }
        return totalDelayMs > totalLimitMs ? MIN_SAMPLE_EXCESS_MS / 2 : -MIN_SAMPLE_EXCESS_MS;
    }

    private boolean hasSiteBacklog() {
        return context.isCopyingBacklog().getAsBoolean()
                || peerHeartbeats.get().stream().anyMatch(Announcement::getCopyingBacklog);
    }

    private boolean isStall(long startDelayMs) {
        return startDelayMs > Math.max(SEVERE_DELAY_MS, computeStartLimitMs());
    }

    private void recordStall(boolean stalled) {
        lastSampleStalled = stalled;
        if (stalled) {
            stallRepeated = !hasElapsed(stallNanos, REPEATED_STALL_INTERVAL);
            stallNanos = context.scheduler().getNanoTime();
        }
    }

    private boolean isSeverelyLate(long startLimitMs, long totalLimitMs) {
        long startDelayMs = computeMedianMs(Sample::startDelayMs, MIN_LATE_SAMPLE_COUNT);
        long totalDelayMs = computeMedianMs(Sample::totalDelayMs, MIN_LATE_SAMPLE_COUNT);
        return startDelayMs >= Math.max(SLOW_START_DELAY_MS, startLimitMs)
                ? totalDelayMs >= SEVERE_DELAY_MS
                : totalDelayMs >= Math.max(BLOCKED_DELAY_MS, totalLimitMs);
    }

    private void lowerWeight(int newPercent) {
        if (newPercent >= percent) {
            return;
        }
        if (percent == FULL_PERCENT && hasElapsed(changeNanos, MAX_RISE_DELAY)) {
            riseDelay = MIN_RISE_DELAY;
        } else if (lastChangeWasRise) {
            riseDelay = Collections.min(List.of(riseDelay.multipliedBy(RELAPSE_FACTOR), MAX_RISE_DELAY));
        }
        lastChangeWasRise = false;
        setPercent(newPercent);
    }

    private long computeStartLimitMs() {
        List<Announcement> peers =
                peerHeartbeats.get().stream().filter(Announcement::hasDelayMs).toList();
        return peers.isEmpty()
                ? ABSOLUTE_LIMIT_MS
                : computeLimitMs(peers, Announcement::getStartDelayMs, MIN_START_LIMIT_MS);
    }

    /** A single peer's short queues do not show that it could carry most of the load. */
    private long computeTotalLimitMs() {
        int capacityPercent = context.capacityPercent().getAsInt();
        List<Announcement> comparablePeers = peerHeartbeats.get().stream()
                .filter(peer -> peer.hasDelayMs()
                        && peer.getCapacityPercent() >= capacityPercent
                        && peer.getWeightPercent() >= percent)
                .toList();
        return comparablePeers.size() < 2
                ? Long.MAX_VALUE
                : computeLimitMs(comparablePeers, Announcement::getDelayMs, MIN_TOTAL_LIMIT_MS);
    }

    private static long computeLimitMs(List<Announcement> peers, ToLongFunction<Announcement> getDelayMs, long minMs) {
        return Math.max(
                minMs, LIMIT_PER_PEER_DELAY * computeUpperMedian(peers.stream().mapToLong(getDelayMs)));
    }

    /** The median ignores single garbage collections. The mean counts if long pauses leave most probes on time. */
    private long computeTypicalMs(ToLongFunction<Sample> getDelayMs) {
        long meanMs = samples.stream().mapToLong(getDelayMs).sum() / WINDOW_SAMPLE_COUNT;
        return Math.max(computeMedianMs(getDelayMs, WINDOW_SAMPLE_COUNT), meanMs / LIMIT_PER_PEER_DELAY);
    }

    private static int toInt(long delayMs) {
        return (int) Math.min(delayMs, Integer.MAX_VALUE);
    }

    private long computeMedianMs(ToLongFunction<Sample> getDelayMs, int sampleCount) {
        return computeUpperMedian(samples.stream().limit(sampleCount).mapToLong(getDelayMs));
    }

    /** Of two peers this is the slower one, because the other could not carry the load alone. Returns 0 without values. */
    private static long computeUpperMedian(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
    }

    private boolean hasElapsed(long startNanos, Duration duration) {
        return context.scheduler().getNanoTime() - startNanos >= duration.toNanos();
    }

    private void setPercent(int newPercent) {
        LOG.info(
                "Asking for {}% of a normal share of the shards: work waits {} ms in this worker, and {} ms in its peers",
                newPercent,
                computeMedianMs(Sample::totalDelayMs, MIN_LATE_SAMPLE_COUNT),
                peerHeartbeats.get().stream().map(Announcement::getDelayMs).toList());
        percent = newPercent;
        excessMs = 0;
        changeNanos = context.scheduler().getNanoTime();
        keepingUpSinceNanos = changeNanos;
    }
}
