package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryOrder;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OffsetValidity;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.core.LogView;
import io.sitemirror.worker.position.core.Progress;
import io.sitemirror.worker.position.core.TopicView;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** A reusable {@link LogView} on the offset translator. It notes whether a result was pending or beyond the copy. */
final class PartitionView implements LogView {
    private final GroupTable table;
    private final OffsetTranslator offsets;
    private final SiteReachability reachability;
    private @Nullable TrackedPosition position;
    private LongSupplier commitNanos = () -> 0;
    private boolean pending;
    private boolean beyondCopy;

    PartitionView(GroupTable table, OffsetTranslator offsets, SiteReachability reachability) {
        this.table = table;
        this.offsets = offsets;
        this.reachability = reachability;
    }

    static @Nullable TopicView findTopic(MirrorScope scope, String name) {
        MirrorScope.Topic topic = scope.topics().get(name);
        return topic == null
                ? null
                : new TopicView(
                        topic.originSite(),
                        topic.originName(),
                        topic.originId(),
                        topic.localId(),
                        topic.partitionCount());
    }

    /** Points this view at {@code selected}. */
    PartitionView select(TrackedPosition selected) {
        position = selected;
        pending = false;
        beyondCopy = false;
        return this;
    }

    /** Sets the source of the time for {@link #findLogStartAfterCommit}. */
    void setCommitNanos(LongSupplier source) {
        commitNanos = source;
    }

    boolean hasUnreachableSite() {
        return !reachability.getOutageStartsMs().isEmpty();
    }

    /** Returns whether a lookup since {@link #select} was pending. */
    boolean isPending() {
        return pending;
    }

    /** Returns whether a translation since {@link #select} changes when the copy grows. */
    boolean isBeyondCopy() {
        return beyondCopy;
    }

    @Override
    public long getCurrentTimeMs() {
        return table.clock.getCurrentTimeMillis();
    }

    @Override
    public @Nullable TopicView findTopic() {
        TopicView topic = findTopic(table.getScope(), getPartition().topic());
        return topic != null && getPartition().partition() < topic.partitionCount() ? topic : null;
    }

    @Override
    public @Nullable Uuid findTopicId() {
        TrackedPosition current = getPosition();
        MirrorScope scope = table.getScope();
        if (!scope.includesPartition(current.partition)) {
            // The translator checks only the topics of the catalog, so a deleted one would stay pending.
            return Uuid.ZERO_UUID;
        }
        if (current.topicCheckNanos != TrackedPosition.NO_TIME) {
            if (!offsets.isTopicCurrent(current.partition, current.topicCheckNanos)) {
                pending = true;
                return null;
            }
            current.topicCheckNanos = TrackedPosition.NO_TIME;
        }
        return scope.findLocalTopicId(current.partition);
    }

    @Override
    public long getObservedCreationTimeMs() {
        Uuid topicId = getPosition().commitTopicId;
        if (topicId != null) {
            // The commit's record shows on which side of the creation it is.
            return topicId.equals(table.getScope().findLocalTopicId(getPartition())) ? -1 : Long.MAX_VALUE;
        }
        return table.knownTopics.getObservedCreationTimeMs(getPartition().topic());
    }

    @Override
    public long getCreationTimeMs() {
        return table.knownTopics.getCreationTimeMs(getPartition().topic());
    }

    @Override
    public List<Uuid> listFormerTopicIds() {
        OriginHistory history = offsets.findHistory(getPartition());
        Uuid topicId = table.getScope().findLocalTopicId(getPartition());
        return history == null
                ? List.of()
                : history.listEntries().stream()
                        .map(HistoryEntry::topicId)
                        .filter(id -> !id.equals(topicId))
                        .distinct()
                        .toList();
    }

    @Override
    public boolean isCopyName() {
        return table.getScope().isCopyName(getPartition().topic());
    }

    @Override
    public boolean hasOpenCommit() {
        return getPosition().openCommitCount > 0;
    }

    @Override
    public boolean isFirstImportExpected() {
        return reachability.isFirstImportExpected();
    }

    @Override
    public boolean isAmongAdoptedRecords(long offset) {
        return table.getScope().isAmongAdoptedRecords(getPartition(), offset);
    }

    @Override
    public boolean isCopiedFromEarliest() {
        return table.getScope().isCopiedFromEarliest(getPartition());
    }

    @Override
    public boolean hasReached(Progress progress, Progress other) {
        boolean needsHistory = progress.historyId() != other.historyId() && findTopic() != null;
        OriginHistory history = needsHistory ? notePending(offsets.findHistory(getPartition())) : OriginHistory.EMPTY;
        HistoryOrder order = history == null
                ? HistoryOrder.UNKNOWN
                : history.comparePositions(toHistoryPosition(progress), toHistoryPosition(other));
        return order == HistoryOrder.EQUAL || order == HistoryOrder.AFTER;
    }

    @Override
    public boolean sharesHistoryIds(Progress progress, Progress other) {
        OriginHistory history = offsets.findHistory(getPartition());
        return LogView.super.sharesHistoryIds(progress, other)
                || (history != null
                        && !Collections.disjoint(
                                history.listChain(progress.historyId()), history.listChain(other.historyId())));
    }

    @Override
    public boolean hasLostTail() {
        List<OriginGap> gaps = offsets.findGaps(getPartition());
        return gaps != null && gaps.stream().anyMatch(OriginGap::isLostTail);
    }

    @Override
    public OriginPosition findRetainedEnd(Progress progress) {
        OriginHistory history = progress.historyId() == Progress.UNKNOWN_HISTORY
                ? null
                : notePending(offsets.findHistory(getPartition()));
        OriginPosition end = history == null ? null : history.findRetainedEnd(toHistoryPosition(progress));
        return end == null ? progress.position() : end;
    }

    @Override
    public OriginPosition findSharedEnd(Progress progress, Progress other) {
        OriginHistory history = getKnownHistory();
        OriginPosition end = progress.position();
        long offset = history.findCommonEnd(toHistoryPosition(progress), toHistoryPosition(other));
        return offset >= 0 && offset < Math.min(end.offset(), other.position().offset())
                ? history.findChainPosition(progress.historyId(), end.topicId(), offset)
                : end;
    }

    @Override
    public int findRecordEpoch(Progress progress, long offset) {
        return getKnownHistory()
                .findChainPosition(progress.historyId(), progress.position().topicId(), offset + 1)
                .leaderEpoch();
    }

    @Override
    public @Nullable Progress convertCommit(
            long offset, int leaderEpoch, long timestampMs, int staleEpoch, List<Progress> previous) {
        ConvertedCommit commit = notePending(offsets.convertCommit(
                getPartition(),
                offset,
                leaderEpoch,
                timestampMs,
                staleEpoch,
                () -> previous.size() == 1
                        ? List.of(previous.get(0).toCommit())
                        : previous.stream().map(Progress::toCommit).toList()));
        HistoryPosition identified = commit == null
                ? null
                : notePending(offsets.identifyPosition(getPartition(), offset, commit.position()));
        return commit == null || identified == null ? null : Progress.of(commit, identified.historyId());
    }

    @Override
    public OffsetValidity validateOffset(long offset, long timestampMs) {
        OffsetValidity validity = offsets.validateOffset(getPartition(), offset, timestampMs);
        pending |= validity == OffsetValidity.PENDING;
        return validity;
    }

    @Override
    public long findTruncationOffset(long offset, long timestampMs) {
        long result = offsets.findTruncationOffset(getPartition(), offset, timestampMs);
        pending |= result < 0;
        return result;
    }

    @Override
    public Progress identifyProgress(long offset, Progress progress) {
        HistoryPosition identified = notePending(offsets.identifyPosition(getPartition(), offset, progress.position()));
        return identified == null || progress.isInLostTail()
                ? progress
                : Progress.of(progress.toCommit(), identified.historyId());
    }

    @Override
    public long findHistoryId(OriginPosition origin) {
        List<HistoryEntry> entries = getKnownHistory().listEntries().stream()
                .filter(entry ->
                        entry.topicId().equals(origin.topicId()) && entry.leaderEpoch() == origin.leaderEpoch())
                .toList();
        return entries.size() == 1 ? entries.get(0).id() : Progress.UNKNOWN_HISTORY;
    }

    @Override
    public @Nullable List<Progress> convertDeletedOffset(Uuid topicId, long offset) {
        List<ConvertedCommit> commits = notePending(offsets.convertDeletedOffset(getPartition(), topicId, offset));
        return commits == null
                ? null
                : commits.stream()
                        .map(commit -> Progress.of(commit, Progress.UNKNOWN_HISTORY))
                        .toList();
    }

    @Override
    public @Nullable OriginPosition toOrigin(long offset) {
        return notePending(offsets.toOrigin(getPartition(), offset, OriginPosition.UNKNOWN_EPOCH));
    }

    @Override
    public @Nullable LocalPosition toLocal(OriginPosition origin) {
        return noteTranslation(offsets.toLocal(getPartition(), origin));
    }

    @Override
    public @Nullable LocalPosition toLocal(Progress progress, long groupOffset, long readEndOffset) {
        return noteTranslation(offsets.translatePosition(
                getPartition(), toHistoryPosition(progress), progress.gaps(), groupOffset, readEndOffset));
    }

    @Override
    public @Nullable List<OriginGap> findGaps() {
        return notePending(offsets.findGaps(getPartition()));
    }

    @Override
    public long findDeletedAdoptedEnd(OriginPosition origin) {
        return offsets.findDeletedAdoptedEnd(getPartition(), origin);
    }

    @Override
    public void locateAdoptedCommit(long offset) {
        offsets.locateAdoptedCommit(getPartition(), offset);
    }

    @Override
    public long findLogStart() {
        return offsets.findLogStart(getPartition());
    }

    @Override
    public long findLogStartAfterCommit() {
        long offset = offsets.findLogStartSince(getPartition(), commitNanos.getAsLong());
        pending |= offset < 0;
        return offset;
    }

    @Override
    public boolean isVerified(long offset) {
        boolean verified = UnverifiedCommits.isVerified(getPosition(), offset);
        pending |= !verified;
        return verified;
    }

    @Override
    public long watchLogStart(long offset) {
        return offsets.watchLogStart(getPartition(), offset);
    }

    @Override
    public boolean hasDeletedRecords() {
        return offsets.hasDeletedRecords(getPartition());
    }

    private OriginHistory getKnownHistory() {
        return Objects.requireNonNullElse(offsets.findHistory(getPartition()), OriginHistory.EMPTY);
    }

    private static HistoryPosition toHistoryPosition(Progress progress) {
        return HistoryPosition.of(progress.position(), progress.historyId());
    }

    private TrackedPosition getPosition() {
        return Objects.requireNonNull(position);
    }

    private TopicPartition getPartition() {
        return getPosition().partition;
    }

    private @Nullable LocalPosition noteTranslation(@Nullable LocalPosition local) {
        beyondCopy |= local != null && local.isBeyondCopy();
        return notePending(local);
    }

    private <T> @Nullable T notePending(@Nullable T result) {
        pending |= result == null;
        return result;
    }
}
