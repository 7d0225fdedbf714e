package io.sitemirror.worker.kafka.produce;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs where batches have waited, after each interval in which the appends to some leader were slow on average. */
final class AppendLatencyLog {
    private static final Logger LOG = LoggerFactory.getLogger(AppendLatencyLog.class);
    private static final Duration INTERVAL = Duration.ofSeconds(10);
    private static final int MAX_LOGGED_LEADER_COUNT = 5;
    private static final long MIN_LOGGED_SIZE = 1 << 20;

    /** The times are sums of nanoseconds, each multiplied by its request's size. */
    private static final class Totals {
        private long size;
        private int requestCount;
        private double queueingTime;
        private double preparationTime;
        private double produceTime;

        double getTime() {
            return queueingTime + preparationTime + produceTime;
        }

        String describeLeader(int leaderId) {
            return "broker %d: %d kB in %d requests, %.0f / %.0f / %.0f ms"
                    .formatted(
                            leaderId,
                            size / 1000,
                            requestCount,
                            queueingTime / size / 1e6,
                            preparationTime / size / 1e6,
                            produceTime / size / 1e6);
        }
    }

    private final Map<Integer, Totals> totalsByLeader = new HashMap<>();
    private long startNanos;

    /** Accounts for a request that started at {@code createdNanos}, and whose batches were sent at {@code sentNanos}. */
    void addRequest(int leaderId, long size, long queueingNanos, long createdNanos, long sentNanos, long nowNanos) {
        startNanos = totalsByLeader.isEmpty() ? nowNanos : startNanos;
        Totals totals = totalsByLeader.computeIfAbsent(leaderId, unused -> new Totals());
        totals.size += size;
        totals.requestCount++;
        totals.queueingTime += (double) size * queueingNanos;
        totals.preparationTime += (double) size * (sentNanos - createdNanos);
        totals.produceTime += (double) size * (nowNanos - sentNanos);
        if (nowNanos - startNanos >= INTERVAL.toNanos()) {
            logIfSlow(nowNanos - startNanos);
            totalsByLeader.clear();
        }
    }

    private void logIfSlow(long elapsedNanos) {
        if (totalsByLeader.values().stream()
                .noneMatch(totals -> totals.size >= MIN_LOGGED_SIZE
                        && totals.getTime() / totals.size > SlowBrokerDetector.MAX_TIMELY_LATENCY.toNanos())) {
            return;
        }
        LOG.info(
                "Slow appends in the last {} ms: {} kB to {} leaders, with {} kB pending on average."
                        + " Waiting for a connection / compression and epoch query / produce request: {}",
                elapsedNanos / 1_000_000,
                totalsByLeader.values().stream()
                                .mapToLong(totals -> totals.size)
                                .sum()
                        / 1000,
                totalsByLeader.size(),
                (long) (totalsByLeader.values().stream()
                                .mapToDouble(Totals::getTime)
                                .sum()
                        / elapsedNanos
                        / 1000),
                totalsByLeader.entrySet().stream()
                        .sorted(Comparator.comparingDouble(
                                entry -> -entry.getValue().getTime()))
                        .limit(MAX_LOGGED_LEADER_COUNT)
                        .map(entry -> entry.getValue().describeLeader(entry.getKey()))
                        .collect(Collectors.joining("; ")));
    }
}
