package io.sitemirror.worker.position;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why the oldest shard of one import, or of the export, exceeds the promised checkpoint age. */
final class DelayLogger {
    private static final Logger LOG = LoggerFactory.getLogger(DelayLogger.class);
    private static final long MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();

    /** Covers the first import after an outage or a takeover, and limits the rate of messages. */
    private static final long INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    /** An idle source answers once per second. */
    private static final long CONTACT_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

    private long nextMessageNanos = Long.MAX_VALUE;

    /** {@code contactNanos} is when {@code source} last answered. An unreachable site has its own problem. */
    void checkImport(String source, List<PositionShard> shards, long contactNanos, long nowNanos) {
        checkShards(
                "import from " + source,
                contactNanos < nowNanos - CONTACT_TIMEOUT_NANOS ? List.of() : shards,
                shard -> Objects.requireNonNullElse(shard.getTranslatedNanos(source), Long.MIN_VALUE),
                shard -> shard.describeDelay(source),
                nowNanos);
    }

    void checkExport(List<PositionShard> runningShards, long nowNanos) {
        checkShards(
                "export",
                runningShards,
                PositionShard::getOldestUnconvertedNanos,
                shard -> shard.engine.describeOldestUnconverted(),
                nowNanos);
    }

    private void checkShards(
            String subject,
            List<PositionShard> shards,
            ToLongFunction<PositionShard> completeNanos,
            Function<PositionShard, String> describer,
            long nowNanos) {
        List<PositionShard> lateShards = shards.stream()
                .filter(shard -> completeNanos.applyAsLong(shard) < nowNanos - MAX_AGE_NANOS)
                .sorted(Comparator.comparingLong(completeNanos))
                .toList();
        if (lateShards.isEmpty()) {
            nextMessageNanos = Long.MAX_VALUE;
        } else if (nowNanos < nextMessageNanos) {
            nextMessageNanos = Math.min(nextMessageNanos, nowNanos + INTERVAL_NANOS);
        } else {
            nextMessageNanos = nowNanos + INTERVAL_NANOS;
            LOG.warn(
                    "The position {} is over 10 s behind in {} of {} shards. The oldest is {}: {}",
                    subject,
                    lateShards.size(),
                    shards.size(),
                    lateShards.get(0).id.getOffsetsPartition(),
                    describer.apply(lateShards.get(0)));
        }
    }
}
