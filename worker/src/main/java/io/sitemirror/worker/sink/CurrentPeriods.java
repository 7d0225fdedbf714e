package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.feed.OriginState;
import io.sitemirror.worker.feed.PeerFeed;
import io.sitemirror.worker.link.Transport;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Remembers that a copy was current when a peer went dark. Such a peer holds no record that the copy lacks, unless the origin
 * has reached it since, so a gap needs no answer from it.
 */
final class CurrentPeriods {
    /** Less than the time in which a partition can lose its tail and get another leader. */
    private static final long MAX_LAG_NANOS = Duration.ofSeconds(3).toNanos();

    /** Covers the transit of the inquiry that carries an age. */
    private static final long AGE_MARGIN_MS = 1_000;

    private final PeerFeed peers;
    private final OriginPartition partition;
    private boolean current;
    private boolean hasBeenCurrent;
    private long startNanos;
    private long endNanos;

    /** The period in which the disconnected peers went dark, if it has ended. */
    private long savedStartNanos = Long.MAX_VALUE;

    private long savedEndNanos;

    CurrentPeriods(PeerFeed peers, OriginPartition partition) {
        this.peers = peers;
        this.partition = partition;
    }

    void addSample(RecordQueue queue, long nowNanos) {
        boolean wasCurrent = current;
        current = queue.hasCaughtUp() && nowNanos - queue.getCaughtUpNanos() <= MAX_LAG_NANOS;
        if (current) {
            if (!wasCurrent) {
                // Before its first period, no peer had a record of a new partition.
                startNanos = !hasBeenCurrent && queue.hasStartedWithOrigin() ? Long.MIN_VALUE : nowNanos;
            }
            hasBeenCurrent = true;
            endNanos = queue.getCaughtUpNanos();
        } else if (wasCurrent && coversDarkPeers(startNanos, endNanos)) {
            savedStartNanos = startNanos;
            savedEndNanos = endNanos;
        }
    }

    /** Returns {@link OriginState#currentAgeMs}. */
    long findCurrentAgeMs(long nowNanos) {
        if (current && coversDarkPeers(startNanos, endNanos)) {
            return toAgeMs(endNanos, nowNanos);
        }
        return savedStartNanos != Long.MAX_VALUE && coversDarkPeers(savedStartNanos, savedEndNanos)
                ? toAgeMs(savedEndNanos, nowNanos)
                : 0;
    }

    private static long toAgeMs(long timeNanos, long nowNanos) {
        return TimeUnit.NANOSECONDS.toMillis(Math.max(0, nowNanos - timeNanos)) + AGE_MARGIN_MS;
    }

    /** A connection closes up to {@link Transport#IDLE_TIMEOUT} after its last message. */
    private boolean coversDarkPeers(long fromNanos, long toNanos) {
        return peers.getPeers(partition).stream()
                .filter(peer -> !peers.isConnected(peer))
                .mapToLong(peers::getConnectionChangeNanos)
                .allMatch(
                        darkNanos -> fromNanos <= darkNanos - Transport.IDLE_TIMEOUT.toNanos() && darkNanos <= toNanos);
    }
}
