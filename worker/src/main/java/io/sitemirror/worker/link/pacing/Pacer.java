package io.sitemirror.worker.link.pacing;

import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Divides one worker's {@link Allowance} for one link among its connections, in the order of a {@link FlowQueue}.
 *
 * <p>Bytes that wait in a socket or a network queue reach the wire together with later ones. Until a second after such a
 * queue has drained, the pacer therefore leaves room for its content in each second.
 */
public final class Pacer {
    /**
     * The counters from which demand is estimated.
     *
     * @param unusedBytes leased bytes that expired unused
     * @param waitingNanos the time in which a flow had bytes that the lease did not admit
     * @param backlogBytes the current backlog of all flows on the wire, plus the debt
     */
    public record Usage(long usedBytes, long unusedBytes, long waitingNanos, long backlogBytes) {}

    private static final int MIN_WRITE_SIZE = 256;
    private static final int MIN_QUANTUM = 11 * WireSize.PACKET_SIZE;
    private static final int MAX_QUANTUM = 256 << 10;
    private static final long MIN_WAIT_NANOS = 1_000_000;
    private static final long MAX_WAIT_NANOS = 25_000_000;
    private static final long SAMPLE_INTERVAL_NANOS = 5_000_000;

    /** The first flights of handshakes that are sent concurrently take about this long. */
    private static final double FIRST_FLIGHT_SECONDS = 0.1;

    /** A flow whose backlog takes less of the leased rate carries live records. */
    private static final double MAX_LIVE_SECONDS = 0.25;

    private final Set<PacedFlow> flows = new LinkedHashSet<>();
    private final FlowQueue waitingFlows = new FlowQueue();
    private final Scheduler scheduler;
    private final Allowance allowance;
    private final PauseDetector pauseDetector;
    private final QueuePeak queuePeak;
    private final SlidingWindowCounter recentProbeBytes;
    private Cancellable retryTimer = () -> {};
    private boolean transmitting;
    private boolean flowWaiting;
    private long waitingNanos;
    private long waitingUpdateNanos;
    private long reserveRate;

    private long lastSampleNanos;

    Pacer(Scheduler scheduler) {
        this.scheduler = scheduler;
        lastSampleNanos = scheduler.getNanoTime();
        queuePeak = new QueuePeak(lastSampleNanos);
        allowance = new Allowance(lastSampleNanos);
        pauseDetector = new PauseDetector(scheduler);
        recentProbeBytes = new SlidingWindowCounter(lastSampleNanos);
    }

    public void addFlow(PacedFlow flow) {
        flows.add(flow);
    }

    public void removeFlow(PacedFlow flow) {
        flows.remove(flow);
        waitingFlows.removeFlow(flow);
    }

    /** Lets {@code flow} transmit, now or later, until it has no sendable bytes. */
    public void requestTransmission(PacedFlow flow) {
        waitingFlows.addFlow(flow);
        serveFlows();
    }

    /** Charges bytes that the kernel sent by itself, such as acknowledgements and retransmissions. */
    public void chargeBytes(long wireBytes) {
        getAllowance().consume(wireBytes, Priority.DATA);

        sampleFlows();
    }

    /** Counts {@code byteCount} towards the limit for dialing unreachable sites, without charging it. */
    public void addProbeBytes(long byteCount) {
        recentProbeBytes.advanceTime(scheduler.getNanoTime());
        recentProbeBytes.add(byteCount);
    }

    /** Returns whether {@link #addProbeBytes} has counted less than the reserve during the last second. */
    public boolean canProbe() {
        recentProbeBytes.advanceTime(scheduler.getNanoTime());
        return recentProbeBytes.getSum() < reserveRate;
    }

    public PauseDetector getPauseDetector() {
        return pauseDetector;
    }

    /** Withdraws {@code byteCount} that a flow had reported as delayed, but that had left the path. */
    public void discountDelayedBytes(long byteCount) {
        queuePeak.discountBytes(byteCount);
    }

    /** Returns whether charged bytes outrun the lease, so that the traffic that causes them has to stop. */
    public boolean isDebtOverLimit() {
        return getAllowance().isDebtOverLimit();
    }

    /**
     * Replaces the lease. {@code expiryNanos} is on the scheduler's clock.
     *
     * @return the time for which a higher former rate still repays an overdraft, and must not be released
     */
    public Duration setLease(long bytesPerSecond, long expiryNanos) {
        long holdNanos = getAllowance().setLease(bytesPerSecond, expiryNanos);
        serveFlows();
        return Duration.ofNanos(holdNanos);
    }

    /** Returns the leased rate in bytes per second, which is 0 after the lease has expired. */
    public long getRate() {
        return getAllowance().getRate();
    }

    public Usage getUsage() {
        long backlogBytes = getAllowance().getDebtBytes();
        for (PacedFlow flow : flows) {
            backlogBytes += WireSize.addHeaders(flow.getBacklogBytes());
        }
        updateWaitingTime();
        return new Usage(allowance.getConsumedBytes(), allowance.getOverflowBytes(), waitingNanos, backlogBytes);
    }

    void setReserve(long bytesPerSecond) {
        reserveRate = bytesPerSecond;
        getAllowance().setReserve(bytesPerSecond);
    }

    private Allowance getAllowance() {
        allowance.advanceTime(scheduler.getNanoTime());
        return allowance;
    }

    private void updateWaitingTime() {
        long nowNanos = scheduler.getNanoTime();
        waitingNanos += flowWaiting ? nowNanos - waitingUpdateNanos : 0;
        waitingUpdateNanos = nowNanos;
    }

    private void serveFlows() {
        if (transmitting) {
            return;
        }
        transmitting = true;
        try {
            retryTimer.cancel();
            sampleFlows();
            PacedFlow flow = selectFlow();
            while (flow != null && serveFlow(flow)) {
                flow = selectFlow();
            }
            updateWaitingTime();
            flowWaiting = flow != null;
        } finally {
            transmitting = false;
        }
    }

    private @Nullable PacedFlow selectFlow() {
        return waitingFlows.selectFlow((long) ((reserveRate + allowance.getRate()) * FIRST_FLIGHT_SECONDS));
    }

    /** Gives {@code flow} one turn, or schedules a retry and returns false. */
    private boolean serveFlow(PacedFlow flow) {
        Priority priority = flow.getPriority();
        long payloadBytes = flow.getSendableBytes();
        long sendableBytes = WireSize.addHeaders(payloadBytes);
        long availableBytes = getAllowance().getAvailableBytes(priority);
        long quantum = clamp(allowance.getRate() / 500, MIN_QUANTUM, MAX_QUANTUM);
        long bucketSize = allowance.getBucketSize();
        // Waiting for only a part of the bucket leaves the rest to absorb a late timer.
        long efficientSize = Math.min(bucketSize / 2, Math.max(WireSize.PACKET_SIZE, bucketSize / 5));
        long requiredBytes = Math.min(sendableBytes, clamp(efficientSize, MIN_WRITE_SIZE, quantum));
        if (availableBytes < requiredBytes) {

            long waitNanos = (requiredBytes - availableBytes + 1) * 1_000_000_000 / Math.max(1, allowance.getRate());
            retryTimer = scheduler.schedule(
                    Duration.ofNanos(clamp(waitNanos, MIN_WAIT_NANOS, MAX_WAIT_NANOS)), this::serveFlows);
            return false;
        }
        waitingFlows.endTurn(flow);
        int maxWireSize = (int) Math.min(availableBytes, quantum);
        int maxBytes = sendableBytes <= maxWireSize ? (int) payloadBytes : WireSize.getMaxPayloadSize(maxWireSize);
        if (priority == Priority.DATA) {
            waitingFlows.chargeDataTurn(flow, maxBytes, (long) (allowance.getRate() * MAX_LIVE_SECONDS));
        }
        long wireBytes = WireSize.addHeaders(flow.transmit(maxBytes));
        getAllowance().consume(wireBytes, priority);
        return true;
    }

    /** Runs on traffic instead of a timer, so that an idle link costs nothing. */
    private void sampleFlows() {
        long nowNanos = scheduler.getNanoTime();
        if (nowNanos - lastSampleNanos < SAMPLE_INTERVAL_NANOS) {
            return;
        }
        lastSampleNanos = nowNanos;
        long delayedBytes = 0;
        for (PacedFlow flow : flows) {
            delayedBytes += flow.sampleDelayedBytes();
        }
        queuePeak.addSample(delayedBytes, nowNanos);
        // A saturated bucket is empty, which leaves the margin of the budget to a short queue. The room rises from
        // nothing at the tolerated size to the whole queue at twice that size.
        long toleratedBytes = getAllowance().getBucketSize() * 7 / 4;
        long peakBytes = queuePeak.getPeakBytes();
        allowance.setDelayedBytes(clamp(2 * (peakBytes - toleratedBytes), 0, peakBytes));
    }

    private static long clamp(long value, long min, long max) {
        return Math.max(min, Math.min(value, max));
    }
}
