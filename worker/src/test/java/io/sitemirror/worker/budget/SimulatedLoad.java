package io.sitemirror.worker.budget;

import io.sitemirror.worker.link.pacing.PacedFlow;
import io.sitemirror.worker.link.pacing.Pacer;
import io.sitemirror.worker.link.pacing.Priority;
import io.sitemirror.worker.link.pacing.WireSize;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.testing.WireRecorder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;

/** A connection whose bytes go straight to a {@link WireRecorder}. */
final class SimulatedLoad implements PacedFlow {
    private static final int BURSTS_PER_SECOND = 100;

    private record Burst(long endOffset, long arrivalNanos) {}

    private final Queue<Burst> bursts = new ArrayDeque<>();
    private final Scheduler scheduler;
    private final Pacer pacer;
    private final WireRecorder wire;
    private final Priority priority;
    private Cancellable arrivals = () -> {};
    private long queuedBytes;
    private long blockedBytes;
    private long sentBytes;
    private long maxDelayNanos;
    private long producedBytes = Long.MAX_VALUE;
    private boolean stalled;
    private double delaySeconds;

    SimulatedLoad(Scheduler scheduler, Pacer pacer, WireRecorder wire, Priority priority) {
        this.scheduler = scheduler;
        this.pacer = pacer;
        this.wire = wire;
        this.priority = priority;
        pacer.addFlow(this);
    }

    void startBacklog() {
        addBytes(1L << 40);
    }

    /** Drops the queue, and adds bursts of random size that average {@code bytesPerSecond}. */
    void setSteadyRate(double bytesPerSecond, Random random) {
        queuedBytes = 0;
        bursts.clear();
        arrivals.cancel();
        if (bytesPerSecond > 0) {
            arrivals = scheduler.scheduleRepeatedly(
                    Duration.ofSeconds(1).dividedBy(BURSTS_PER_SECOND),
                    () -> addBytes(1 + (long) (2 * random.nextDouble() * bytesPerSecond / BURSTS_PER_SECOND)));
        }
    }

    void addBytes(long byteCount) {
        queuedBytes += byteCount;
        bursts.add(new Burst(sentBytes + queuedBytes, scheduler.getNanoTime()));
        scheduler.execute(() -> pacer.requestTransmission(this));
    }

    /** Adds a backlog that never becomes sendable, like that of a blocked partition. */
    void addBlockedBacklog(long byteCount) {
        blockedBytes += byteCount;
    }

    /** Stops or resumes sending, like a target that withholds credit. */
    void setStalled(boolean newStalled) {
        stalled = newStalled;
        scheduler.execute(() -> pacer.requestTransmission(this));
    }

    /** Makes the backlog sendable at {@code bytesPerSecond} and up to 80 ms in advance, like a sender that lacks CPU time. */
    void limitRate(long bytesPerSecond) {
        producedBytes = sentBytes;
        long[] previousNanos = {scheduler.getNanoTime()};
        scheduler.scheduleRepeatedly(Duration.ofMillis(10), () -> {
            producedBytes = Math.min(
                    producedBytes + bytesPerSecond * (scheduler.getNanoTime() - previousNanos[0]) / 1_000_000_000,
                    sentBytes + bytesPerSecond * 80 / 1_000);
            previousNanos[0] = scheduler.getNanoTime();
            pacer.requestTransmission(this);
        });
    }

    /** Makes the path appear to queue the leased rate for {@code seconds}, as late receipts on a slow host do. */
    void setQueueingDelay(double seconds) {
        delaySeconds = seconds;
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    /** Returns the longest wait of any byte since the previous call. */
    Duration pollMaxDelay() {
        Duration result = Duration.ofNanos(maxDelayNanos);
        maxDelayNanos = 0;
        return result;
    }

    @Override
    public Priority getPriority() {
        return priority;
    }

    @Override
    public long getSendableBytes() {
        return stalled ? 0 : Math.min(queuedBytes, producedBytes - sentBytes);
    }

    @Override
    public long getBacklogBytes() {
        return queuedBytes + blockedBytes;
    }

    @Override
    public int transmit(int maxBytes) {
        int size = (int) Math.min(maxBytes, getSendableBytes());
        queuedBytes -= size;
        wire.recordBytes(WireSize.addHeaders(size));
        sentBytes += size;
        while (!bursts.isEmpty() && bursts.element().endOffset <= sentBytes) {
            maxDelayNanos = Math.max(maxDelayNanos, scheduler.getNanoTime() - bursts.remove().arrivalNanos);
        }
        return size;
    }

    @Override
    public long sampleDelayedBytes() {
        return (long) (pacer.getRate() * delaySeconds);
    }
}
