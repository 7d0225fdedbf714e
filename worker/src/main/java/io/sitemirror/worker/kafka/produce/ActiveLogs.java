package io.sitemirror.worker.kafka.produce;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * The logs of one broker that have had a recent append. Among many of them, nearly every request has one whose
 * evidence has expired. A query therefore also renews the evidence of the others.
 */
final class ActiveLogs {
    /** Fewer logs need too few queries to pay for their renewals. */
    static final int MIN_LOG_COUNT = 16;

    static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

    /** The least time between two renewals, and the age from which evidence is renewed. */
    private static final long RENEWAL_INTERVAL_NANOS = LogContinuity.MAX_AGE.toNanos() / 2;

    /** A log whose writer knows it as of {@code leaderEpoch}. */
    record Log(TopicPartition partition, int leaderEpoch, LogContinuity continuity) {}

    private final Map<TopicPartition, Log> logs = new HashMap<>();
    private long nextRenewalNanos = Long.MIN_VALUE;

    void addLog(Log log) {
        logs.put(log.partition(), log);
    }

    /** Returns the logs that a query at {@code nowNanos} should include. */
    List<Log> takeDueLogs(long nowNanos) {
        if (nowNanos < nextRenewalNanos) {
            return List.of();
        }
        nextRenewalNanos = nowNanos + RENEWAL_INTERVAL_NANOS;
        logs.values().removeIf(log -> !log.continuity().isActive(log.leaderEpoch(), nowNanos - IDLE_TIMEOUT.toNanos()));
        return logs.size() < MIN_LOG_COUNT
                ? List.of()
                : logs.values().stream()
                        .filter(log -> !log.continuity().isConfirmedSince(nowNanos - RENEWAL_INTERVAL_NANOS))
                        .toList();
    }
}
