package io.sitemirror.worker.sink.divergence;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.OtherLastRecord;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.history.OriginHistory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An origin's report that its log does not contain the entry before {@code previous}.
 *
 * @param reported the origin's highest earlier epoch and its end offset, at most that of {@code previous}. The epoch is
 *     unknown if the origin's epochs have decreased.
 * @param otherLastRecord if present, the histories differ only if this record was never copied
 * @param retainedEnd if present, history IDs show that the origin has the copy's records up to this position, and has
 *     lost the later ones
 */
public record Divergence(
        OriginPosition previous,
        OriginPosition reported,
        @Nullable OtherLastRecord otherLastRecord,
        @Nullable OriginPosition retainedEnd) {
    public Divergence(OriginPosition previous, OriginPosition reported, @Nullable OtherLastRecord otherLastRecord) {
        this(previous, reported, otherLastRecord, null);
    }

    public Divergence(OriginPosition previous, OriginPosition reported) {
        this(previous, reported, null);
    }

    /**
     * Returns the divergence of a copy that ends at {@code position}, or null if the origin's chain has that position or
     * the position has no history ID. This needs none of the records, which both sites may have deleted.
     *
     * @param segmentHistoryId the ID whose chain has the copy's last records
     */
    public static @Nullable Divergence findInHistory(
            OriginHistory history, long segmentHistoryId, OriginPosition position) {
        HistoryPosition copyEnd = history.identifyPosition(segmentHistoryId, position);
        OriginPosition retainedEnd =
                copyEnd.historyId() == HistoryEntry.NO_ID ? null : history.findRetainedEnd(copyEnd);
        if (retainedEnd == null || retainedEnd.equals(position)) {
            return null;
        }
        // The report equals that of a broker which still has its epochs, and has no epoch if one may have been reused.
        OriginPosition reported = history.chain().stream()
                .filter(entry -> entry.startOffset() >= retainedEnd.offset())
                .findFirst()
                .filter(replacement -> replacement.leaderEpoch() > position.leaderEpoch())
                .map(replacement -> new OriginPosition(
                        position.topicId(),
                        retainedEnd.leaderEpoch(),
                        Math.min(replacement.startOffset(), position.offset())))
                .orElse(new OriginPosition(position.topicId(), OriginPosition.UNKNOWN_EPOCH, retainedEnd.offset()));
        // Without a common ID, leader epochs have decided, which a restore reuses. The histories can then part earlier.
        List<HistoryEntry> copyChain = history.listChain(copyEnd.historyId());
        long rootId = history.chain().get(0).predecessorId();
        boolean hasCommonId = copyChain.stream()
                .anyMatch(entry -> history.chain().contains(entry)
                        || (rootId != HistoryEntry.NO_ID && entry.predecessorId() == rootId));
        return hasCommonId ? new Divergence(position, reported, null, retainedEnd) : new Divergence(position, reported);
    }

    /** Returns this divergence for a copy that continues up to {@code end}, in leader epochs that the origin may have reused. */
    public Divergence extendTo(OriginPosition end) {
        return new Divergence(end, withoutEpoch().reported(), null, retainedEnd);
    }

    /** Returns whether the report leaves {@code record} in the origin's log. An offset at its maximum ends no epoch. */
    boolean isBeforeReportedEnd(OriginHeader record) {
        return record.leaderEpoch() == reported.leaderEpoch()
                ? record.offset() < reported.offset() || reported.offset() == previous.offset()
                : record.leaderEpoch() < reported.leaderEpoch();
    }

    /** Returns whether the origin has lost the copy's end, whatever a search of the copy finds. */
    public boolean provesLoss(boolean compacted) {
        return otherLastRecord == null && !(compacted && mayLackOnlyTheEpoch());
    }

    /**
     * A new replica learns the epochs from the batches that it fetches, so it lacks one that compaction has emptied.
     */
    boolean mayLackOnlyTheEpoch() {
        return !mayReuseEpochs() && reported.offset() == previous.offset();
    }

    Divergence withoutEpoch() {
        return new Divergence(
                previous, new OriginPosition(reported.topicId(), OriginPosition.UNKNOWN_EPOCH, reported.offset()));
    }

    /** Returns whether equal epochs and offsets can name different records, as after a restore from a snapshot. */
    boolean mayReuseEpochs() {
        return reported.leaderEpoch() == OriginPosition.UNKNOWN_EPOCH;
    }
}
