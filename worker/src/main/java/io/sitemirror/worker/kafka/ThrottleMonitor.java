package io.sitemirror.worker.kafka;

import io.sitemirror.worker.status.ProblemRegistry;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.protocol.ApiKeys;

/** Names the quotas for which brokers have recently delayed a worker's requests. Thread-safe. */
public final class ThrottleMonitor {
    private static final String PROBLEM_KIND = "broker_quota_exceeded";
    private static final Duration RETENTION = Duration.ofMinutes(1);

    private final Map<String, Long> lastThrottleNanos = new ConcurrentHashMap<>();

    /** A response does not tell whether a byte rate or the request time was exceeded. */
    void recordThrottle(ApiKeys request, long nowNanos) {
        lastThrottleNanos.put(
                switch (request) {
                    case FETCH -> "consumer_byte_rate or request_percentage";
                    case PRODUCE -> "producer_byte_rate or request_percentage";
                    default -> "request_percentage";
                },
                nowNanos);
    }

    public void publishProblems(ProblemRegistry problems, long nowNanos) {
        lastThrottleNanos.forEach((quota, throttleNanos) -> {
            if (nowNanos - throttleNanos > RETENTION.toNanos()) {
                problems.clear(PROBLEM_KIND, quota);
            } else {
                problems.report(
                        PROBLEM_KIND,
                        quota,
                        "The brokers have throttled a worker within the last minute, which delays records, positions and new topics.",
                        "Raise that quota for the workers' principal and the client IDs sitemirror-*, including a default quota. Limit mirroring with a link budget instead.");
            }
        });
    }
}
