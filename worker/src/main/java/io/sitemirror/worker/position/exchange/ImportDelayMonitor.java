package io.sitemirror.worker.position.exchange;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Detects that the imports from one site are behind for a reason that less backlog traffic can remove. */
public final class ImportDelayMonitor {
    /** The translated time of a shard that is loading or awaits its first import. */
    public static final long NOT_IMPORTED = Long.MIN_VALUE;

    /** An undisturbed site with replicated brokers reaches 3 s. This leaves half of the promised 10 s for catching up. */
    private static final long MAX_AGE_NANOS = Duration.ofSeconds(5).toNanos();

    private static final long CONTACT_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

    /** A shard that makes no progress for this long, although the backlog yields, waits for something else. */
    private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

    private record Progress(long translatedNanos, long advancedNanos) {}

    private final Map<Integer, Progress> progressByShard = new HashMap<>();

    /**
     * Returns whether a quarter of the shards are loading or unable to send all of their commits, or half are that or too old.
     * Load delays many shards, whereas a slow broker or group delays a few.
     *
     * @param translatedNanosByShard for each assigned shard, the time before which all of the site's commits are translated
     * @param overloadedShards the shards whose last transaction left commits unsent, which shows an overload before the age does
     * @param contactNanos when the site last accepted a connection or answered a poll, which it does every second
     */
    public boolean checkShards(
            Map<Integer, Long> translatedNanosByShard,
            Set<Integer> overloadedShards,
            long contactNanos,
            long nowNanos) {
        long thresholdNanos = nowNanos - MAX_AGE_NANOS;
        if (contactNanos < nowNanos - CONTACT_TIMEOUT_NANOS) {
            progressByShard.clear();
            return false;
        }
        progressByShard.keySet().retainAll(translatedNanosByShard.keySet());
        translatedNanosByShard.forEach((shard, translatedNanos) -> progressByShard.merge(
                shard,
                new Progress(translatedNanos, nowNanos),
                (previous, current) -> current.translatedNanos() > previous.translatedNanos() ? current : previous));
        int queuedCount = 0;
        int oldCount = 0;
        for (Map.Entry<Integer, Progress> entry : progressByShard.entrySet()) {
            Progress progress = entry.getValue();
            if (nowNanos - progress.advancedNanos() >= STALL_TIMEOUT_NANOS) {
                continue;
            }
            if (progress.translatedNanos() == NOT_IMPORTED || overloadedShards.contains(entry.getKey())) {
                queuedCount++;
            } else if (progress.translatedNanos() < thresholdNanos) {
                oldCount++;
            }
        }
        int shardCount = Math.max(1, progressByShard.size());
        return 4 * queuedCount >= shardCount || 2 * (queuedCount + oldCount) >= shardCount;
    }
}
