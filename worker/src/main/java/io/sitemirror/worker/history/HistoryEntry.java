package io.sitemirror.worker.history;

import org.apache.kafka.common.Uuid;

/**
 * The records of one leader epoch in one history of an origin partition. They end where the successor in a chain
 * starts, so two histories can share different parts of an entry.
 *
 * @param id the history ID, which is never {@link #NO_ID}
 * @param leaderEpoch at least that of the predecessor. The two are equal if a restored broker continued that epoch.
 * @param startOffset the offset of the first record, or the log start if that was higher when the ID was assigned
 * @param predecessorId the ID of the log entry before {@code startOffset}, or {@link #NO_ID}. At offset 0 it is an
 *     ID without an entry, which the origin derives from its store.
 * @param incarnation orders histories whose leader epochs restart: {@code (incarnation, leaderEpoch, offset)} is higher
 *     for the records of a replacement than for those that it replaced. The origin raises it when it learns of a lost
 *     history, and never lowers it.
 */
public record HistoryEntry(
        long id, Uuid topicId, int leaderEpoch, long startOffset, long predecessorId, int incarnation) {
    /** The history ID of a record that has none, for example because an earlier release copied it. */
    public static final long NO_ID = 0;

    /** Incarnations saturate here, so that no peer's value can cause an overflow. */
    private static final int MAX_INCARNATION = 1 << 30;

    public HistoryEntry {
        if (id == NO_ID
                || id == predecessorId
                || leaderEpoch < 0
                || startOffset < 0
                || incarnation < 0
                || incarnation > MAX_INCARNATION) {
            throw new IllegalArgumentException(
                    "Invalid history entry: id=%d, predecessorId=%d, leaderEpoch=%d, startOffset=%d, incarnation=%d"
                            .formatted(id, predecessorId, leaderEpoch, startOffset, incarnation));
        }
    }

    /** Returns this entry with an incarnation of at least {@code minIncarnation}. */
    public HistoryEntry raiseIncarnation(int minIncarnation) {
        return minIncarnation <= incarnation
                ? this
                : new HistoryEntry(
                        id,
                        topicId,
                        leaderEpoch,
                        startOffset,
                        predecessorId,
                        Math.min(minIncarnation, MAX_INCARNATION));
    }
}
