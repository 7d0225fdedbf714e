package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.OriginState;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.sink.RecordQueue.Gap;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a partition waits at a gap for a peer that no site reaches. Passed records cannot be inserted later, but
 * a wait stops a healthy site's copy. It therefore needs all of these:
 *
 * <ul>
 *   <li>The origin has certainly lost records at the gap, by a recreation or a lost tail. An election alone is no evidence.
 *   <li>The copy has not been current since the peer disconnected. No owner can know that of a deleted topic, so a copy that has
 *       seen the deletion before the recreation does not wait.
 *   <li>The wait has lasted less than {@link #MAX_WAIT}, and the records after the gap have half of their retention left.
 * </ul>
 */
final class SilentPeerWait {
    /** Covers a restart of the peer's site. The peer keeps the passed records, whereas a wait withholds all later ones here. */
    private static final Duration MAX_WAIT = Duration.ofMinutes(15);

    /** Each owner starts its wait anew, so this bounds their sum. */
    private static final Duration MAX_GAP_AGE = Duration.ofDays(1);

    private final SinkContext context;
    private final RecordQueue queue;
    private @Nullable Uuid endedTopicId;
    private @Nullable OriginPosition waitPosition;
    private long waitStartNanos;

    SilentPeerWait(SinkContext context, RecordQueue queue) {
        this.context = context;
        this.queue = queue;
    }

    void applySettings(CopySettings settings) {
        Uuid topicId = settings.topic().origin().topicId();
        if (!settings.topic().exported()) {
            endedTopicId = topicId;
        } else if (topicId.equals(endedTopicId)) {
            endedTopicId = null;
        }
    }

    boolean isRequired(Gap gap, String peer, CopySettings settings, OffsetMap map) {
        OriginPosition position = gap.position();
        boolean currentSinceDisconnection = queue.hasCaughtUp()
                && queue.getCaughtUpNanos() - context.peers().getConnectionChangeNanos(peer) > 0;
        if (position == null
                || !provesLoss(gap, position, settings)
                || currentSinceDisconnection
                || position.topicId().equals(endedTopicId)) {
            return false;
        }
        long nowNanos = context.scheduler().getNanoTime();
        if (!position.equals(waitPosition)) {
            waitPosition = position;
            waitStartNanos = nowNanos;
        }
        return nowNanos - waitStartNanos < MAX_WAIT.toNanos() && estimateGapAgeMs(map) < getMaxGapAgeMs(settings);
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
    private static long getMaxGapAgeMs(CopySettings settings) {
        return settings.retentionBytes() == Long.MAX_VALUE
                ? Math.min(
                        MAX_GAP_AGE.toMillis(), Math.min(settings.retentionMs(), settings.tombstoneRetentionMs()) / 2)
                : 0;
    }
}
