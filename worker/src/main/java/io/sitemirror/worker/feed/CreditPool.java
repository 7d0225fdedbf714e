package io.sitemirror.worker.feed;

import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Divides a target's credit among its connections: max-min fair by demand, and then the remainder. Both parts are
 * weighted by the connections' subscriptions, so that backlogs end together even if credit limits them.
 *
 * <p>Demand is one second of a connection's recent rate, so a window that limits its connection grows as long as the
 * round trip is shorter than that.
 */
final class CreditPool {
    private static final int INTERVALS_PER_SECOND = 4;
    private static final long MIN_DEMAND_BYTES = 2 << 20;
    private static final long MIN_WINDOW_BYTES = 64 << 10;
    private static final int REPORTS_PER_WINDOW = 16;
    private static final int MAX_WEIGHT_RATIO = 3;

    private final List<Window> windows = new ArrayList<>();
    private final Scheduler scheduler;
    private BooleanSupplier positionsBehind = () -> false;
    private Cancellable timer = () -> {};

    /** The credit that listeners hold, including that of earlier connections. */
    private long heldBytes;

    CreditPool(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Adds a connection. {@code onChange} runs when the origin is to be told the window's state. */
    Window openWindow(IntSupplier streamCount, Runnable onChange) {
        if (windows.isEmpty()) {
            timer = scheduler.scheduleRepeatedly(Duration.ofSeconds(1).dividedBy(INTERVALS_PER_SECOND), () -> {
                windows.forEach(Window::sampleDemand);
                resizeWindows();
            });
        }
        Window window = new Window(streamCount, onChange);
        windows.add(window);
        resizeWindows();
        return window;
    }

    void throttleBacklogWhile(BooleanSupplier condition) {
        positionsBehind = condition;
    }

    void addHeldBytes(long delta) {
        heldBytes += delta;
    }

    private void resizeWindows() {
        // One hot partition can have as large a backlog as many others.
        int minWeight = 1
                + windows.stream()
                                .mapToInt(window -> window.streamCount.getAsInt())
                                .max()
                                .orElse(0)
                        / MAX_WEIGHT_RATIO;
        windows.forEach(window -> window.weight = Math.max(minWeight, window.streamCount.getAsInt()));
        windows.sort(Comparator.comparingDouble(window -> (double) window.demandBytes / window.weight));
        long totalWeight = windows.stream().mapToLong(window -> window.weight).sum();
        long unassignedWeight = totalWeight;
        long unassignedBytes = FeedProtocol.MAX_WINDOW_BYTES;
        for (Window window : windows) {
            window.shareBytes = Math.min(window.demandBytes, unassignedBytes * window.weight / unassignedWeight);
            unassignedWeight -= window.weight;
            unassignedBytes -= window.shareBytes;
        }
        for (Window window : windows) {
            window.shareBytes += unassignedBytes * window.weight / totalWeight;
            window.onChange.run();
        }
    }

    /** The credit of one connection. */
    final class Window {
        private final Runnable onChange;
        private final IntSupplier streamCount;
        private long weight;
        private long shareBytes;
        private long demandBytes = MIN_DEMAND_BYTES;
        private long receivedBytes;
        private long sampledReceivedBytes;
        private long releasedBytes;
        private long reportedReleasedBytes;

        private Window(IntSupplier streamCount, Runnable onChange) {
            this.streamCount = streamCount;
            this.onChange = onChange;
        }

        /** Returns the share, reduced while the blocks of other connections occupy it. */
        long getSize() {
            long heldByOthers = heldBytes - (receivedBytes - releasedBytes);
            return Math.max(MIN_WINDOW_BYTES, Math.min(shareBytes, FeedProtocol.MAX_WINDOW_BYTES - heldByOthers));
        }

        boolean isBacklogThrottled() {
            return positionsBehind.getAsBoolean();
        }

        void consumeCredit(int credit) throws ProtocolException {
            PayloadReader.checkRange("unreleased credit", receivedBytes - releasedBytes, FeedProtocol.MAX_WINDOW_BYTES);
            receivedBytes += credit;
        }

        void releaseCredit(long credit) {
            releasedBytes += credit;
            if (releasedBytes - reportedReleasedBytes >= getSize() / REPORTS_PER_WINDOW) {
                onChange.run();
            }
        }

        long reportReleasedBytes() {
            reportedReleasedBytes = releasedBytes;
            return releasedBytes;
        }

        void close() {
            windows.remove(this);
            if (windows.isEmpty()) {
                timer.cancel();
            }
        }

        private void sampleDemand() {
            long bytesPerSecond = (receivedBytes - sampledReceivedBytes) * INTERVALS_PER_SECOND;
            sampledReceivedBytes = receivedBytes;
            demandBytes = Math.max(MIN_DEMAND_BYTES, Math.max(bytesPerSecond, demandBytes / 2));
        }
    }
}
