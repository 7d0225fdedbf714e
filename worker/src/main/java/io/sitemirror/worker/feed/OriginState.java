package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPosition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * What a target knows about the records that its origin can still send.
 *
 * @param start where the origin continues after deleted offsets or starts its topic, or null
 * @param successor how the origin continues in a new leader epoch, or null. Only records that it has lost are then requested.
 * @param newTopicId the ID of the origin's topic, if the target's copy has not reached that topic
 * @param serves whether the origin has accepted the target's subscription on its current connection
 * @param currentAgeMs the target was current from before its disconnected peers went dark until this long ago; 0 if unknown
 * @param tombstones which tombstones the target needs
 */
public record OriginState(
        Verdict verdict,
        @Nullable OriginPosition start,
        @Nullable Successor successor,
        @Nullable Uuid newTopicId,
        boolean serves,
        long currentAgeMs,
        TombstoneCoverage tombstones) {
    /** The origin's answer to the target's position. */
    public enum Verdict {
        NONE,
        /** Its log has that position. */
        ACCEPTED,
        /** It has lost that position. */
        DIVERGED,
        /** It has deleted the topic, or an operator has declared its site lost. */
        GONE
    }

    /**
     * The origin's next entry, which has a new leader epoch.
     *
     * @param record that entry, unless the target has received only skipped offsets of the epoch
     */
    public record Successor(
            int leaderEpoch, long offset, @Nullable RecordFingerprint record) {
        /** Returns whether the origin lacks {@code candidate}, which is the next record of a copy. */
        public boolean lacksRecord(RecordFingerprint candidate) {
            return candidate.coordinates().leaderEpoch() < leaderEpoch
                    || (candidate.coordinates().offset() <= offset && !candidate.equals(record));
        }
    }
}
