package io.sitemirror.worker.retention;

import io.sitemirror.worker.config.ReplicationConfig;
import io.sitemirror.worker.offsetsync.map.CopyLayout;
import io.sitemirror.worker.offsetsync.map.CopyLayout.Section;
import io.sitemirror.worker.topic.TrimPolicy;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of the first records of one partition may be deleted. It has no I/O.
 *
 * @param endOffset all records below this copy offset may
 * @param partialSection follows {@code endOffset}; its records below {@code originEndOffset} may too
 * @param blocked whether replaced records without a time limit precede records that the origin has deleted
 */
record TrimPlan(long endOffset, @Nullable Section partialSection, long originEndOffset, boolean blocked) {
    /** Kafka's own limits are only as exact as a segment, which usually holds more records than this. */
    private static final long MIN_HELD_OFFSET_COUNT = 100_000;

    /**
     * The state of one partition at {@code nowMs}.
     *
     * @param history includes the origin's answer of this round
     * @param originLogEnd the origin's last stable offset
     * @param peerOffset the lowest origin offset that a peer needs; -1 if one lacks the copy's last topic, and {@link Long#MAX_VALUE} if none needs any
     */
    record Inputs(
            CopyLayout layout,
            TrimHistory history,
            long copyStartOffset,
            long originLogEnd,
            long peerOffset,
            long nowMs) {}

    /** With {@code diskFull}, the copy holds for a peer at most as many offsets again as it holds anyway. */
    static TrimPlan createPlan(Inputs inputs, TrimPolicy policy, ReplicationConfig config, boolean diskFull) {
        long delayedMs = inputs.nowMs() - config.deletionDelay().toMillis();
        long heldMs = delayedMs - config.peerRetention().toMillis();
        long targetOffset = selectTargetOffset(inputs, delayedMs, heldMs, diskFull);
        long currentStartOffset = inputs.layout().getCurrentStartOffset();
        long expiredEndOffset = inputs.history()
                .findExpiredEnd(
                        inputs.peerOffset() < currentStartOffset ? heldMs : delayedMs, policy.replacedRetentionMs());
        long laterDeletedCount = Math.max(0, targetOffset - currentStartOffset);
        long endOffset = inputs.copyStartOffset();
        for (Section section : inputs.layout().sections()) {
            if (section.endOffset() <= endOffset) {
                continue;
            }
            long recordCount = section.endOffset() - Math.max(section.startOffset(), inputs.copyStartOffset());
            boolean expired = !section.hasReplacedRecords()
                    || section.endOffset() <= expiredEndOffset
                    || (policy.limitedByVolume() && laterDeletedCount >= recordCount);
            if (!expired || targetOffset < section.commonEndOffset()) {
                long originEndOffset = Math.min(targetOffset, section.commonEndOffset());
                return new TrimPlan(
                        endOffset,
                        section.hasHeaders() && originEndOffset > section.originStartOffset() ? section : null,
                        originEndOffset,
                        !expired
                                && laterDeletedCount > 0
                                && !policy.limitedByVolume()
                                && inputs.history().findExpiredEnd(Long.MAX_VALUE - 1, policy.replacedRetentionMs())
                                        < section.endOffset());
            }
            endOffset = section.endOffset();
        }
        return new TrimPlan(endOffset, null, 0, false);
    }

    private static long selectTargetOffset(Inputs inputs, long delayedMs, long heldMs, boolean diskFull) {
        long delayedOffset = inputs.history().findLogStart(delayedMs);
        long maxHeldCount = Math.max(inputs.originLogEnd() - delayedOffset, MIN_HELD_OFFSET_COUNT);
        long minOffset = Math.max(inputs.history().findLogStart(heldMs), diskFull ? delayedOffset - maxHeldCount : 0);
        return Math.min(delayedOffset, Math.max(minOffset, inputs.peerOffset()));
    }
}
