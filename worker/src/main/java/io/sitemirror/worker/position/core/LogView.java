package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OffsetValidity;
import io.sitemirror.worker.offsetsync.OriginGap;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * What the site knows about the partition of one position. A null result means that a lookup is pending; the caller of the
 * planner then runs it again after the partition's next change. The lookups are those of {@link OffsetTranslator}.
 */
public interface LogView {
    /** The {@code groupOffset} of a group that has reached no local offset, and may need the records from the log start on. */
    long NOTHING_REACHED = OffsetTranslator.NOTHING_REACHED;

    long getCurrentTimeMs();

    /** Returns the catalog's entry if it has the partition, otherwise null. */
    @Nullable
    TopicView findTopic();

    /**
     * Returns the ID of the local topic as of the position's last {@link GroupListener#CHECK_TOPIC}, {@link Uuid#ZERO_UUID}
     * if the catalog lacks the partition, or null.
     */
    @Nullable
    Uuid findTopicId();

    /** Returns when this owner saw the local topic appear, or -1 if it is older than that. */
    long getObservedCreationTimeMs();

    /** Returns when any owner learned of the local topic, or -1 if it is older than the stored state. */
    default long getCreationTimeMs() {
        return -1;
    }

    /** Returns the IDs of the origin topic's former incarnations that had records. */
    default List<Uuid> listFormerTopicIds() {
        return List.of();
    }
    /** Returns whether the partition's topic has the name of a copy, even if it does not exist. */
    boolean isCopyName();

    /** Returns whether an application's open transaction has a commit of the position. */
    boolean hasOpenCommit();

    /** Returns whether all other sites are reachable, and one has yet to send its checkpoints after the takeover. */
    boolean isFirstImportExpected();

    boolean isAmongAdoptedRecords(long offset);

    /** Returns whether the partition is a copy that omits no record on purpose. */
    boolean isCopiedFromEarliest();

    /** Returns whether {@code progress} is known to have reached {@code other} in one history of the origin. */
    boolean hasReached(Progress progress, Progress other);

    /** Returns whether the history IDs of both are in one tree, so that they tell a lost tail from its replacement. */
    default boolean sharesHistoryIds(Progress progress, Progress other) {
        return progress.historyId() != Progress.UNKNOWN_HISTORY && progress.historyId() == other.historyId();
    }

    /** Returns whether the partition is a copy that is known to have records which its origin has lost. */
    default boolean hasLostTail() {
        return false;
    }
    /** Returns the position of {@code progress}, or the point of divergence if the origin is known to have lost that position. */
    default OriginPosition findRetainedEnd(Progress progress) {
        return progress.position();
    }

    /** Returns the position of {@code progress}, or the point of divergence if {@code other} is known to be in another history. */
    default OriginPosition findSharedEnd(Progress progress, Progress other) {
        return progress.position();
    }

    /** Returns the leader epoch of the record at the origin's {@code offset} in the history of {@code progress}, or -1. */
    default int findRecordEpoch(Progress progress, long offset) {
        return OriginPosition.UNKNOWN_EPOCH;
    }

    @Nullable
    Progress convertCommit(long offset, int leaderEpoch, long timestampMs, int staleEpoch, List<Progress> previous);

    /** See {@link OffsetTranslator#validateOffset}. */
    default OffsetValidity validateOffset(long offset, long timestampMs) {
        return OffsetValidity.VALID;
    }

    /** See {@link OffsetTranslator#findTruncationOffset}. */
    default long findTruncationOffset(long offset, long timestampMs) {
        return offset;
    }

    /** Returns {@code progress}, the conversion of the local {@code offset}, with its history ID if that is known now. */
    default Progress identifyProgress(long offset, Progress progress) {
        return progress;
    }
    /** Returns the ID of the only known history that has the topic and leader epoch of {@code position}, or 0. */
    default long findHistoryId(OriginPosition position) {
        return Progress.UNKNOWN_HISTORY;
    }
    /** Converts an offset of the deleted copy {@code topicId}. The result is empty if that is impossible. */
    @Nullable
    List<Progress> convertDeletedOffset(Uuid topicId, long offset);

    /** Converts an offset whose leader epoch is unknown. */
    @Nullable
    OriginPosition toOrigin(long offset);

    /** Translates the bounds of gaps, which have no history ID. */
    @Nullable
    LocalPosition toLocal(OriginPosition position);

    /** See {@link OffsetTranslator#toLocal(TopicPartition, OriginPosition, List, long, long)}. */
    @Nullable
    LocalPosition toLocal(Progress progress, long groupOffset, long readEndOffset);

    /** Returns all gaps of a copy, or null. The caller of the planner must poll for this result. */
    @Nullable
    List<OriginGap> findGaps();

    long findDeletedAdoptedEnd(OriginPosition position);

    /** Starts locating a commit among adopted records. */
    void locateAdoptedCommit(long offset);

    /** Returns the last known log start, or -1. */
    long findLogStart();

    /** Returns the log start at a time after the position's oldest pending commit was read, or -1 during the lookup. */
    long findLogStartAfterCommit();

    /** Returns false while it is unknown whether the log start had overtaken the consumer that committed {@code offset}. */
    default boolean isVerified(long offset) {
        return true;
    }

    /** Like {@link #findLogStart}, and reports a change of the partition once its log start passes {@code offset}. */
    long watchLogStart(long offset);

    boolean hasDeletedRecords();
}
