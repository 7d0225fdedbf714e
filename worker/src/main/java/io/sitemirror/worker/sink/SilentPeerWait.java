package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.OriginState;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.sink.RecordQueue.Gap;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a partition waits at a gap for a peer that no site reaches. Passed records cannot be inserted later, but
 * a wait stops a healthy site's copy. It therefore needs all of these:
 *
 * <ul>
 *   <li>The origin has certainly lost records at the gap, by a recreation or a lost tail. An election alone is no evidence.
 *   <li>The copy has not been current since the peer disconnected, and the peer has not confirmed its end.
 *   <li>The origin retains the records after the gap for at least twice as long as the wait has lasted.
 * </ul>
 */
final class SilentPeerWait {
    private static final Duration MAX_DURATION = Duration.ofDays(1);

    private final SinkContext context;
    private final RecordQueue queue;

    /** By peer, the position in a deleted topic after which it had no record. */
    private Map<String, OriginPosition> confirmedEnds = Map.of();

    SilentPeerWait(SinkContext context, RecordQueue queue) {
        this.context = context;
        this.queue = queue;
    }

    void addConfirmedEnd(String peer, OriginPosition end) {
        Map<String, OriginPosition> extended = new HashMap<>(confirmedEnds);
        extended.put(peer, end);
        confirmedEnds = Map.copyOf(extended);
    }

    boolean isRequired(Gap gap, String peer, CopySettings settings, OffsetMap map) {
        OriginPosition position = gap.position();
        boolean currentSinceDisconnection = queue.hasCaughtUp()
                && queue.getCaughtUpNanos() - context.peers().getConnectionChangeNanos(peer) > 0;
        return position != null
                && provesLoss(gap, position, settings)
                && !currentSinceDisconnection
                && !position.equals(confirmedEnds.get(peer))
                && estimateGapAgeMs(map) < getMaxDurationMs(settings);
    }

    private boolean provesLoss(Gap gap, OriginPosition position, CopySettings settings) {
        if (!position.topicId().equals(settings.topic().origin().topicId())) {
            return true;
        }
        if (gap.divergence() != null) {
            return gap.divergence().provesLoss(settings.topic().origin().isCompacted());
        }
        OriginState.Successor successor = gap.successor();
        return successor != null
                && queue.getKnownHistory().lostEntries().stream()
                        .anyMatch(lost -> lost.topicId().equals(position.topicId())
                                && lost.startOffset() >= position.offset()
                                && lost.leaderEpoch() > position.leaderEpoch()
                                && lost.leaderEpoch() < successor.leaderEpoch());
    }

    /** Returns an upper bound of the age of the records after the gap. A takeover does not lower it. */
    private long estimateGapAgeMs(OffsetMap map) {
        long ageMs = queue.hasCaughtUp()
                ? TimeUnit.NANOSECONDS.toMillis(context.scheduler().getNanoTime() - queue.getCaughtUpNanos())
                : Long.MAX_VALUE;
        long nowMs = context.scheduler().getCurrentTimeMillis();
        long timestampMs = map.progress().lastRecord() == null
                ? -1
                : map.progress().lastRecord().timestamp();
        return timestampMs >= 0 && timestampMs <= nowMs ? Math.min(ageMs, nowMs - timestampMs) : ageMs;
    }

    /** A size limit can delete records at any time. */
    private static long getMaxDurationMs(CopySettings settings) {
        return settings.retentionBytes() == Long.MAX_VALUE
                ? Math.min(
                        MAX_DURATION.toMillis(), Math.min(settings.retentionMs(), settings.tombstoneRetentionMs()) / 2)
                : 0;
    }
}
