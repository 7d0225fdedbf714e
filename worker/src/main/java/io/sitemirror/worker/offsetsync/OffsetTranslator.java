package io.sitemirror.worker.offsetsync;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.proto.AdoptedRecord;
import io.sitemirror.worker.proto.CopyEnd;
import io.sitemirror.worker.proto.EndedEpoch;
import io.sitemirror.worker.proto.LogDescription;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Converts exactly between the offsets of a local partition, an origin or a copy, and origin coordinates. All calls
 * and callbacks are on one scheduler.
 *
 * <p>A null result means "not known yet": the translator loads what it lacks, then calls the change listener.
 */
public interface OffsetTranslator {
    /** The {@code groupOffset} of a group that has reached no local offset, and may need the records from the log start on. */
    long NOTHING_REACHED = -2;

    /** Receives the partitions whose null or clamped results may have changed. */
    @FunctionalInterface
    interface ChangeListener {
        /** If {@code invalidated}, any earlier result may be wrong, as after a truncation or recreation of the local log. */
        void onChange(TopicPartition partition, boolean invalidated);
    }

    /**
     * Converts a committed offset.
     *
     * @param leaderEpoch the local leader epoch in the commit, or -1
     * @param timestampMs the commit's time on the coordinator's clock
     */
    default @Nullable ConvertedCommit convertCommit(
            TopicPartition partition, long offset, int leaderEpoch, long timestampMs) {
        OriginPosition position = toOrigin(partition, offset, leaderEpoch);
        return position == null ? null : new ConvertedCommit(position, true, null);
    }

    /**
     * Converts an application's commit.
     *
     * @param staleEpoch that of the group's last conversion at this site, or -1
     * @param previous the group's current checkpoints of all sites, which show what it had read before this commit
     */
    default @Nullable ConvertedCommit convertCommit(
            TopicPartition partition,
            long offset,
            int leaderEpoch,
            long timestampMs,
            int staleEpoch,
            Supplier<List<ConvertedCommit>> previous) {
        return convertCommit(partition, offset, leaderEpoch, timestampMs);
    }

    /** Judges an offset that was committed at {@code timestampMs} without a leader epoch. */
    default OffsetValidity validateOffset(TopicPartition partition, long offset, long timestampMs) {
        return OffsetValidity.VALID;
    }

    /**
     * Returns the offset below which the log has kept the records before a {@code TRUNCATED} offset, or -1 during a lookup.
     * That is {@code offset} if no election matches the evidence.
     */
    default long findTruncationOffset(TopicPartition partition, long offset, long timestampMs) {
        return offset;
    }

    /** Converts an offset of the deleted copy {@code topicId}, which {@code partition} has replaced. Empty if that is impossible. */
    default @Nullable List<ConvertedCommit> convertDeletedOffset(TopicPartition partition, Uuid topicId, long offset) {
        return List.of();
    }

    /** Returns the segments and producers of a copy's offset map, or null while that is being loaded. Callers must poll. */
    default LogDescription.@Nullable Builder describeMap(TopicPartition partition) {
        return null;
    }

    /** Returns all gaps of a copy, or null while its offset map is being loaded. The change listener need not be called. */
    default @Nullable List<OriginGap> findGaps(TopicPartition partition) {
        return List.of();
    }

    /** Returns this worker's evidence about recent leader changes, for {@link #mergeEndedEpochs} at its peers. */
    default List<EndedEpoch> listEndedEpochs() {
        return List.of();
    }

    default void mergeEndedEpochs(List<EndedEpoch> endedEpochs) {}

    /** Returns, by origin site, the copy ends that have caused an {@code UNVALIDATED} result and have no verdict. */
    default Map<String, List<CopyEnd>> listUnvalidatedEnds(Predicate<String> siteFilter, int maxCountPerSite) {
        return Map.of();
    }

    /** Applies the verdicts on ends of {@code originSite} from {@link #listUnvalidatedEnds}. */
    default void applyEndVerdicts(String originSite, List<CopyEnd> verdicts) {}

    /**
     * Returns the offset at which a local copy has the coordinates of the last record of another site's {@code end}, if it
     * continues from there to the position's leader epoch. Otherwise, and during a lookup, returns -1.
     */
    default long findContinuedRecord(TopicPartition partition, CopyEnd end) {
        return -1;
    }

    /** Starts locating a commit among adopted records. The partition is invalidated once that improves its conversion. */
    default void locateAdoptedCommit(TopicPartition partition, long offset) {}

    /**
     * Returns the origin offset below which a copy may have deleted adopted records that follow {@code position}. If it has
     * deleted none, or all, that is at most the position's offset. Requires a translation of the position.
     */
    default long findDeletedAdoptedEnd(TopicPartition partition, OriginPosition position) {
        return 0;
    }

    /** Returns, by origin site, the positions among adopted records that have not been located. */
    default Map<String, List<AdoptedRecord>> listAdoptedPositions(Predicate<String> siteFilter, int maxCountPerSite) {
        return Map.of();
    }

    /** Applies the answers of {@code originSite} to queries from {@link #listAdoptedPositions}. */
    default void locateAdoptedRecords(String originSite, List<AdoptedRecord> records) {}

    /** Converts the offset after a record of {@code leaderEpoch}, which is -1 if it is unknown. */
    @Nullable
    OriginPosition toOrigin(TopicPartition partition, long offset, int leaderEpoch);

    /** Returns the local offset of the first record that a consumer at {@code position} has not read. */
    @Nullable
    LocalPosition toLocal(TopicPartition partition, OriginPosition position);

    /** Like {@link #toLocal(TopicPartition, OriginPosition)}, but passes no record in the {@code gaps} of a commit. */
    default @Nullable LocalPosition toLocal(
            TopicPartition partition, OriginPosition position, @Nullable List<OriginGap> gaps) {
        return toLocal(partition, position);
    }

    /**
     * Like {@link #toLocal(TopicPartition, OriginPosition, List)}, but also passes no record from {@code groupOffset} on that
     * the origin may have lost without the committing site's knowledge.
     *
     * @param groupOffset the local offset that the group is known to have reached, {@link #NOTHING_REACHED}, or -1
     */
    default @Nullable LocalPosition toLocal(
            TopicPartition partition, OriginPosition position, @Nullable List<OriginGap> gaps, long groupOffset) {
        return toLocal(partition, position, gaps);
    }

    /** Like the method without {@code readEndOffset}, but ignores the {@code gaps} of a copy below that local offset. */
    default @Nullable LocalPosition toLocal(
            TopicPartition partition,
            OriginPosition position,
            @Nullable List<OriginGap> gaps,
            long groupOffset,
            long readEndOffset) {
        return toLocal(partition, position, gaps, groupOffset);
    }

    /**
     * Returns what this site knows about the histories of the partition's origin, or null while that is being loaded.
     * It orders positions with different history IDs.
     */
    default @Nullable OriginHistory findHistory(TopicPartition partition) {
        return OriginHistory.EMPTY;
    }

    /**
     * Adds the history ID to {@code position}, which is the conversion of the local {@code offset}. The ID is
     * {@link HistoryEntry#NO_ID} if the record before the position has none.
     */
    default @Nullable HistoryPosition identifyPosition(TopicPartition partition, long offset, OriginPosition position) {
        return HistoryPosition.of(position, HistoryEntry.NO_ID);
    }

    /**
     * Like {@link #toLocal(TopicPartition, OriginPosition, List, long, long)}, but passes no record that the history of
     * {@code position} lacks. If its ID is unknown here, the result is {@code UNVALIDATED}, at {@code groupOffset} or
     * the log start.
     */
    default @Nullable LocalPosition translatePosition(
            TopicPartition partition,
            HistoryPosition position,
            @Nullable List<OriginGap> gaps,
            long groupOffset,
            long readEndOffset) {
        return toLocal(partition, position.toOriginPosition(), gaps, groupOffset, readEndOffset);
    }

    /** Adds entries that arrived with another site's checkpoints. They order positions while the origin is unreachable. */
    default void addHistoryEntries(TopicPartition partition, List<HistoryEntry> entries) {}

    /**
     * Like {@link #addHistoryEntries}, for a partition that is not mirrored here yet. It gets the entries if it becomes a copy with
     * adopted records, which bring no history.
     */
    default void deferHistoryEntries(TopicPartition partition, List<HistoryEntry> entries) {}

    /**
     * Returns whether conversions reflect every recreation of the partition's topic before {@code nanoTime} on the
     * scheduler's clock. If not, the change listener is called once they may. A commit does not name its topic's ID, so
     * callers wait for this after the two signs of a recreation: a deleted offset, and a group's first commit.
     */
    boolean isTopicCurrent(TopicPartition partition, long nanoTime);

    /** Returns the local log start, or -1 during its lookup. The change listener need not be called. */
    long findLogStart(TopicPartition partition);

    /** Like the other {@code findLogStart}, but starts no lookup if one from after {@code queryStartNanos} has finished. */
    default long findLogStart(TopicPartition partition, long queryStartNanos) {
        return findLogStart(partition);
    }

    /**
     * Returns the log start at {@code nanoTime} or later. After -1, the
     * change listener is called.
     */
    default long findLogStartSince(TopicPartition partition, long nanoTime) {
        return Math.max(0, findLogStart(partition));
    }

    /** Starts the lookup of {@link #findLogStartSince}, and returns whether it is pending. The change listener is not called. */
    default boolean prefetchLogStart(TopicPartition partition, long nanoTime) {
        return findLogStartSince(partition, nanoTime) < 0;
    }

    /** Returns the last known log start or -1, and invalidates the partition when its log start passes {@code offset}. */
    default long watchLogStart(TopicPartition partition, long offset) {
        return findLogStart(partition);
    }

    /** Returns whether the last known log start is above offset 0. */
    default boolean hasDeletedRecords(TopicPartition partition) {
        return findLogStart(partition) > 0;
    }

    /** Like {@link #findLogStart}, for the log end at {@code nanoTime} or later. */
    long findLogEnd(TopicPartition partition, long nanoTime);

    /** Returns the stored offset map of {@code copy}, or null if it has none or that is not loaded. */
    default @Nullable MappedRecords findStoredMap(TopicIdPartition copy) {
        return null;
    }

    void setChangeListener(ChangeListener listener);

    /** Runs {@code listener} in the task that applies a catalog, so that the caller's topic IDs are never older than these. */
    default void setCatalogListener(Runnable listener) {}
}
