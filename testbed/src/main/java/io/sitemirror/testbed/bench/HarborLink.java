package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.load.RunClock;
import io.sitemirror.testbed.shaper.TrafficSeries;
import java.time.Duration;
import java.util.List;

/** The shaper's byte counts for Harbor's link. */
final class HarborLink {
    private static final int WINDOW_MS = 1_000;

    enum Direction {
        TO_HARBOR("to_harbor", List.of(Testbed.NORTH, Testbed.EAST), List.of(Testbed.HARBOR)),
        FROM_HARBOR("from_harbor", List.of(Testbed.HARBOR), List.of(Testbed.NORTH, Testbed.EAST));

        final String label;

        @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
        private final List<String> fromSites;

        @SuppressWarnings("ImmutableEnumChecker")
        private final List<String> toSites;

        Direction(String label, List<String> fromSites, List<String> toSites) {
            this.label = label;
            this.fromSites = fromSites;
            this.toSites = toSites;
        }
    }

    private final Testbed testbed;
    private final RunClock clock;
    private int checkedUntilMs;
    private long peakBytes;

    HarborLink(Testbed testbed, RunClock clock) {
        this.testbed = testbed;
        this.clock = clock;
    }

    TrafficSeries getTraffic(Direction direction, int sinceMs) {
        return testbed.getTrafficSeries(direction.fromSites, direction.toSites, clock.toEpochMillis(sinceMs));
    }

    long getWireBytes(Direction direction) {
        return direction.fromSites.stream()
                .flatMap(from -> direction.toSites.stream().map(to -> testbed.getLinkBytes(from, to)))
                .mapToLong(counts -> counts.wireBytes())
                .sum();
    }

    /** Checks P6 for every 1 s window since the previous call, unless the shaper itself enforces the limit. */
    synchronized void checkBudget(HistoryChecker checker) {
        int nowMs = clock.getTimeMs();
        for (Direction direction : Direction.values()) {
            long windowBytes =
                    getTraffic(direction, checkedUntilMs - 2 * WINDOW_MS).getPeakBytes(Duration.ofMillis(WINDOW_MS));
            peakBytes = Math.max(peakBytes, windowBytes);
            if (getBudgetBytesPerSecond() > 0
                    && !testbed.getOptions().replicator().isMirrorMaker()) {
                checker.checkLinkTraffic(direction.label, windowBytes, getBudgetBytesPerSecond(), nowMs);
            }
        }
        checkedUntilMs = nowMs;
    }

    /** Returns the busiest checked second of either direction as a share of the budget. */
    synchronized double getPeakRatio() {
        return (double) peakBytes / getBudgetBytesPerSecond();
    }

    private long getBudgetBytesPerSecond() {
        return testbed.getOptions().budgetBitsPerSecond() / Byte.SIZE;
    }
}
