package io.sitemirror.worker.position.state;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointCell;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.Lineage;
import io.sitemirror.worker.position.model.MergeResult;
import io.sitemirror.worker.position.model.TranslationState;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.proto.StoredPositionBlock;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** One group's position in one local partition: each site's checkpoint, and the offset that the local broker holds. */
public final class PositionState implements ShardPosition {

    /** An application's commit in local coordinates, which becomes this site's checkpoint once it is converted. */
    public record LocalCommit(
            CheckpointVersion version, long offset, int leaderEpoch, String metadata, long timestampMs) {}

    /** A log start that was seen above the local commit. A commit after {@code unreadNanos} has not read the records between. */
    private record Deletion(long logStartOffset, long unreadNanos) {}

    /** A node of the list of checkpoints, which has at most one per site, including the local one. */
    private static final class SiteCell extends CheckpointCell {
        @Nullable
        SiteCell next;

        SiteCell(Checkpoint checkpoint) {
            super(checkpoint);
        }
    }

    public final GroupState group;
    public final TopicPartition partition;

    private @Nullable SiteCell firstCell;

    private @Nullable LocalCommit unconvertedCommit;

    private long committedOffset = NO_OFFSET;
    private int metadataHash;

    /** The {@code __consumer_offsets} offset of the record that set {@link #committedOffset}. */
    private long recordOffset = NO_OFFSET;

    /** Whether {@link #committedOffset} is a translation that no application has changed. */
    private boolean imported;

    private final CommitHistory history = new CommitHistory();

    /** Whether a translation replaced the application's commit while the group's members were presumed dead. */
    private boolean displaced;

    /** Whether the group had members at the last translation, which they may therefore not have read. */
    private boolean translatedUnderMembers;

    /** Whether the current members subscribed before the last translation, which was the group's first offset here. */
    private boolean membersPrecedeFirstOffset;

    /** Whether the topic left the subscription while other members remained, which may have been the start of their stop. */
    private boolean unsubscribed;

    /** Whether the log has a translated rewind that the stored state lacked, so that the checkpoints predate it. */
    private boolean rewindCheckpointLost;

    /** When all checkpoints were first found retired, or 0. */
    private long retirementTimeMs;

    private @Nullable OriginPosition unclamped;

    /** The unclamped origin offset below which the local run started, until it reaches that or rewinds; otherwise 0. */
    private long clampedEndOffset;

    /** The lineage of {@link #committedOffset}, or null if the group has had no offset since it was last deleted. */
    private @Nullable Lineage lineage;

    /** The ID of the local topic to which {@link #committedOffset} belongs, if it is known. */
    private @Nullable Uuid localTopicId;

    /** Whether the offset was deleted, and it is not known yet whether its topic was. */
    private boolean removalPending;

    /** Whether the imported offset is known to be the exact translation of a commit. */
    private boolean translationExact;

    /** Whether the group has started again since its offset was deleted, so that other sites must not keep theirs. */
    private boolean seedDue;

    /** Whether the local checkpoint is one of the {@link PresumedSeeds}. */
    private boolean seedPresumed;

    /** Whether the local inferred seed is committed only at other sites, because its partition is older than the group. */
    private boolean seedRemoteOnly;

    /** Whether the imported offset, or one that is being written, is the translation of a seed or of an unknown topic ID. */
    private boolean seedTranslated;

    /** The timestamp of the last translation's record, or 0. */
    private long translationTimestampMs;

    /** Whether the topic's origin has lost the commit of its checkpoint here, and so possibly the records before it. */
    private boolean originCommitLost;

    /** When this site regained its own rewind, which the committed offset does not reflect yet; otherwise 0. */
    private long regainedRewindTimeMs;

    /** The furthest origin offset that an ambiguous rewind has superseded, once no checkpoint has it; otherwise 0. */
    private long ambiguousReplayEndOffset;

    /** The last run before the offset's removal, if the group has run here. */
    private RestartResolver.@Nullable DeletedRun deletedRun;

    // The remaining fields are not stored.

    /** Whether the removed offset was a translation that was too young to expire. */
    private boolean translationDeleted;

    /** The same for a translation or an application's commit. */
    private boolean offsetDeleted;

    /** The timestamp of the application's last commit that this owner has read, or 0. */
    private long commitTimestampMs;

    /** Null once the position is removed. */
    private @Nullable PositionBlock block;

    /** One bit for each {@link PositionQueue} that contains this position. */
    private int queueMask;

    /** How many checkpoints the {@link CheckpointInbox} holds. */
    private int unmergedCheckpointCount;

    /** Converted if {@link #unconvertedCommit} cannot be, because frequent commits can stay ahead of the offset syncs. */
    private @Nullable LocalCommit earlierUnconvertedCommit;

    /** Translated if the latest checkpoint cannot be, because frequent checkpoints can stay ahead of offset lookups. */
    private @Nullable Checkpoint earlierPendingCheckpoint;

    /** Whether {@link WaitingPositions} contains this position. */
    private boolean waiting;

    /** Whether the last translation, which may not be committed yet, was clamped. */
    private boolean clamped;

    /** The commits in applications' open transactions. */
    private int openCommitCount;

    /** If set, the topic may have been recreated before this time, and the catalog must be confirmed before use. */
    private @Nullable Long topicCheckNanos;

    private @Nullable Overlap overlap;

    private @Nullable Deletion deletion;

    /** How many versions that a successor could not derive from the log are not stored yet. They delay the export. */
    private int unstoredVersionCount;

    /** Whether a former owner may have exported a later local checkpoint than the loaded one, which is then not exported. */
    private boolean localCheckpointOutdated;

    /** Whether the committed offset was translated from a later checkpoint than the loaded ones. */
    private boolean checkpointsOutdated;

    /** How many changes must become durable before the next translation. */
    private int requiredStoreCount;

    /** Whether the stored seeks were read after the last commit. */
    private boolean replayChecked;

    private boolean refreshDue;

    /** Whether the removed offset was the application's commit, which may not have become a checkpoint. */
    private boolean ownCommitRemoved;

    /** Whether the last commit is another replicator's if it follows a record that workers did not copy. */
    private boolean commitPossiblyForeign;

    private TranslationState translationState = TranslationState.NONE;

    /** The site of the current checkpoint, or empty. */
    private String source = "";

    /** The sites in an unresolved conflict. */
    private List<String> conflictSites = List.of();

    public PositionState(GroupState group, TopicPartition partition) {
        this.group = group;
        this.partition = partition;
    }

    public boolean isStored() {
        return requiredStoreCount == 0;
    }

    public CommitHistory getHistory() {
        return history;
    }

    public @Nullable LocalCommit getUnconvertedCommit() {
        return unconvertedCommit;
    }

    @Override
    public String getGroupName() {
        return group.name;
    }

    @Override
    public TopicPartition getPartition() {
        return partition;
    }

    @Override
    public long getCommittedOffset() {
        return committedOffset;
    }

    public int getMetadataHash() {
        return metadataHash;
    }

    public long getRecordOffset() {
        return recordOffset;
    }

    public boolean isImported() {
        return imported;
    }

    public boolean isDisplaced() {
        return displaced;
    }

    /** Returns whether the offset is a translation that a running consumer may never have fetched. */
    boolean mayHaveUnreadTranslation() {
        return imported && (translatedUnderMembers || !isSubscribed());
    }

    /** Returns whether the offset is a translation, and the members may have applied their reset policy before it. */
    boolean mayHaveStartedWithoutOffset() {
        return imported && membersPrecedeFirstOffset;
    }

    /** Records that the last member has left. The recent commits were the members', not those of an {@code assign()} consumer. */
    void recordDeparture() {
        membersPrecedeFirstOffset = false;
        history.recordDeparture();
        clearConflictEvidence();
    }

    public boolean isRewindCheckpointLost() {
        return rewindCheckpointLost;
    }

    public long getRetirementTimeMs() {
        return retirementTimeMs;
    }

    @Override
    public @Nullable OriginPosition getUnclamped() {
        return unclamped;
    }

    public @Nullable Lineage getLineage() {
        return lineage;
    }

    public @Nullable Uuid getLocalTopicId() {
        return localTopicId;
    }

    public boolean isRemovalPending() {
        return removalPending;
    }

    public boolean isSeedDue() {
        return seedDue;
    }

    public @Nullable PositionBlock getBlock() {
        return block;
    }

    public int getUnmergedCheckpointCount() {
        return unmergedCheckpointCount;
    }

    public @Nullable LocalCommit getEarlierUnconvertedCommit() {
        return earlierUnconvertedCommit;
    }

    public @Nullable Checkpoint getEarlierPendingCheckpoint() {
        return earlierPendingCheckpoint;
    }

    public boolean isWaiting() {
        return waiting;
    }

    public boolean isClamped() {
        return clamped;
    }

    public int getOpenCommitCount() {
        return openCommitCount;
    }

    public boolean hasOutdatedCheckpoints() {
        return checkpointsOutdated;
    }

    public boolean isCommitPossiblyForeign() {
        return commitPossiblyForeign;
    }

    void markCommitPossiblyForeign() {
        commitPossiblyForeign = true;
    }

    public boolean isRefreshDue() {
        return refreshDue;
    }

    @Override
    public TranslationState getTranslationState() {
        return translationState;
    }

    public String getSource() {
        return source;
    }

    public List<String> getConflictSites() {
        return conflictSites;
    }

    public boolean hasCheckpoints() {
        return firstCell != null;
    }

    public List<Checkpoint> getCheckpoints() {
        List<Checkpoint> checkpoints = new ArrayList<>(2);
        for (SiteCell cell = firstCell; cell != null; cell = cell.next) {
            checkpoints.add(cell.getCheckpoint());
        }
        return checkpoints;
    }

    @Nullable
    public Checkpoint findCheckpoint(String site) {
        for (SiteCell cell = firstCell; cell != null; cell = cell.next) {
            if (cell.getVersion().site().equals(site)) {
                return cell.getCheckpoint();
            }
        }
        return null;
    }

    void putCheckpoint(Checkpoint checkpoint) {
        SiteCell lastCell = null;
        for (SiteCell cell = firstCell; cell != null; cell = cell.next) {
            if (cell.getVersion().site().equals(checkpoint.getSite())) {
                if (!cell.equalsExceptOffset(checkpoint)) {
                    ambiguousReplayEndOffset =
                            RewindAmbiguity.findReplayEndOffset(this, cell.getCheckpoint(), checkpoint);
                }
                cell.setCheckpoint(checkpoint);
                return;
            }
            lastCell = cell;
        }
        if (lastCell == null) {
            firstCell = new SiteCell(checkpoint);
        } else {
            lastCell.next = new SiteCell(checkpoint);
        }
    }

    void clearCheckpoints() {
        firstCell = null;
    }

    /** Returns each site's latest version. */
    public List<CheckpointVersion> getVersions() {
        List<CheckpointVersion> versions = new ArrayList<>(2);
        CheckpointVersion unconverted = unconvertedCommit == null ? null : unconvertedCommit.version();
        for (SiteCell cell = firstCell; cell != null; cell = cell.next) {
            if (unconverted == null || !cell.getVersion().site().equals(unconverted.site())) {
                versions.add(cell.getVersion());
            }
        }
        if (unconverted != null) {
            versions.add(unconverted);
        }
        return versions;
    }

    public MergeResult mergeVersions() {
        return MergeResult.of(getVersions(), group.owner);
    }

    /** Returns whether {@code offsets} converts for the current incarnation of the topic. */
    public boolean confirmTopic(OffsetTranslator offsets) {
        if (topicCheckNanos != null && offsets.isTopicCurrent(partition, topicCheckNanos)) {
            topicCheckNanos = null;
        }
        return topicCheckNanos == null;
    }

    public boolean isSubscribed() {
        return group.getSubscribedTopics().contains(partition.topic());
    }

    public boolean isUnsubscribed() {
        return unsubscribed;
    }

    public void setUnsubscribed(boolean isUnsubscribed) {
        unsubscribed = isUnsubscribed;
    }

    /** Returns whether the group rereads a recreated copy, and has not reached the checkpoint of {@code localSite}. */
    public boolean isBehindOwnCheckpoint(String localSite) {
        Checkpoint own = unclamped == null ? null : findCheckpoint(localSite);
        return own != null && own.position().equals(unclamped);
    }

    /** Returns whether {@code other} has a rewind that the committed offset does not reflect. */
    public boolean lacksRewind(Lineage other) {
        return !Objects.requireNonNullElse(lineage, Lineage.ROOT).includes(other);
    }

    /** Returns whether a member or the commits of an {@code assign()} consumer show that the group runs here. */
    boolean hasConsumer(long nowMs) {
        return isSubscribed() || history.hasRecentCommit(nowMs) || history.isPeriodicCommitExpected(nowMs);
    }

    public boolean hasOwnCommit() {
        return committedOffset != NO_OFFSET && !imported;
    }

    /** Compares a converted local commit with the log start. Its partition is invalidated when that must be repeated. */
    public void watchLogStart(OffsetTranslator offsets, Scheduler clock) {
        if (!group.included || !hasOwnCommit() || unconvertedCommit != null) {
            return;
        }
        long logStartOffset = offsets.watchLogStart(partition, committedOffset);
        if (deletion != null && committedOffset < deletion.logStartOffset()) {
            return;
        }
        // A running consumer may have read the deleted records, and be about to commit.
        long delayNanos = hasConsumer(clock.getCurrentTimeMillis())
                ? TimeUnit.MILLISECONDS.toNanos(CommitHistory.ACTIVITY_TIMEOUT_MS)
                : 0;
        deletion = committedOffset < logStartOffset
                ? new Deletion(logStartOffset, clock.getNanoTime() + delayNanos)
                : null;
    }

    /** Returns whether a commit of {@code offset}, made after {@code sinceNanos}, passes records that were deleted unread. */
    public boolean passesUnreadDeletion(long offset, long sinceNanos) {
        return deletion != null && offset >= deletion.logStartOffset() && sinceNanos >= deletion.unreadNanos();
    }

    /** Returns whether the last commit is a rewind if a record filter has stored a seek. */
    public boolean needsReplayCheck() {
        return clampedEndOffset > 0 && !replayChecked && unconvertedCommit == null;
    }

    long getClampedEndOffset() {
        return clampedEndOffset;
    }

    void setClampedEndOffset(long originOffset) {
        clampedEndOffset = originOffset;
    }

    void finishReplayCheck() {
        replayChecked = true;
    }

    void discardUnconvertedCommits() {
        unconvertedCommit = null;
        earlierUnconvertedCommit = null;
        localCheckpointOutdated = false;
    }

    /** Lets only the last replayed commit, or a later one, become the next exported checkpoint. */
    void finishReplay() {
        earlierUnconvertedCommit = null;
        localCheckpointOutdated = unconvertedCommit != null;
    }

    /** Returns the latest version of {@code site}, which may be that of an unconverted commit. */
    public @Nullable CheckpointVersion findVersion(String site) {
        if (unconvertedCommit != null && unconvertedCommit.version().site().equals(site)) {
            return unconvertedCommit.version();
        }
        Checkpoint checkpoint = findCheckpoint(site);
        return checkpoint == null ? null : checkpoint.version();
    }

    /** Returns whether the local checkpoint may be sent to other sites. */
    public boolean isExportable() {
        return unstoredVersionCount == 0 && !localCheckpointOutdated && !seedPresumed;
    }

    /** Returns whether the record at {@code offset} is later than the one that set the committed offset. */
    public boolean advanceRecordOffset(long offset) {
        boolean isNewer = offset > recordOffset;
        recordOffset = Math.max(recordOffset, offset);
        return isNewer;
    }

    public void addOpenCommits(int count) {
        openCommitCount += count;
    }

    public void addUnmergedCheckpoints(int count) {
        unmergedCheckpointCount += count;
    }

    /** Records the result of an attempt to translate. */
    public void recordLookup(boolean isClamped, @Nullable Checkpoint pendingCheckpoint) {
        clamped = isClamped;
        earlierPendingCheckpoint = pendingCheckpoint;
    }

    /** Records that a known checkpoint translates to the committed offset. */
    public void confirmCheckpoints(boolean exact) {
        checkpointsOutdated = false;
        translationExact = exact;
        regainedRewindTimeMs = 0;
    }

    public boolean isOriginCommitLost() {
        return originCommitLost;
    }

    void setOriginCommitLost(boolean lost) {
        originCommitLost = lost;
    }

    public void setSeedTranslated(boolean translated) {
        seedTranslated = translated;
    }

    /** Returns the committed offset, or {@link #NO_OFFSET} if that is a seed, which no consumer has reached. */
    public long getReachedOffset() {
        return imported && seedTranslated ? NO_OFFSET : committedOffset;
    }

    public boolean hasExactTranslation() {
        return imported && translationExact;
    }

    public void writeTo(StoredPositionBlock.Position.Builder stored) {
        history.writeTo(stored.setCommittedOffset(committedOffset)
                .setMetadataHash(metadataHash)
                .setRecordOffset(recordOffset)
                .setImported(imported)
                .setDisplaced(displaced)
                .setTranslatedUnderMembers(translatedUnderMembers)
                .setMembersPrecedeFirstOffset(membersPrecedeFirstOffset)
                .setUnsubscribed(unsubscribed)
                .setTranslationExact(translationExact)
                .setClampedEndOffset(clampedEndOffset)
                .setRewindCheckpointLost(rewindCheckpointLost)
                .setRetirementTimeMs(retirementTimeMs)
                .setRemovalPending(removalPending)
                .setSeedDue(seedDue)
                .setSeedTranslated(seedTranslated)
                .setOriginCommitLost(originCommitLost)
                .setRegainedRewindTimeMs(regainedRewindTimeMs)
                .setAmbiguousReplayEndOffset(ambiguousReplayEndOffset)
                .setDeletedRunEndMs(deletedRun == null ? 0 : deletedRun.endMs())
                .setDeletedStartId(deletedRun == null ? 0 : deletedRun.startId())
                .setTranslationTimestampMs(imported ? translationTimestampMs : 0)
                .setSeedPresumed(seedPresumed)
                .setSeedRemoteOnly(seedRemoteOnly)
                .setLastActiveSite(group.isLastActiveSite())
                .setCheckpointsOutdated(checkpointsOutdated));
    }

    /** Restores the scalars in {@code stored}, and the values that it names by table index. */
    public void readFrom(
            StoredPositionBlock.Position stored,
            List<Checkpoint> checkpoints,
            @Nullable LocalCommit commit,
            @Nullable OriginPosition storedUnclamped,
            @Nullable Lineage storedLineage,
            @Nullable Uuid storedTopicId) {
        committedOffset = stored.getCommittedOffset();
        metadataHash = stored.getMetadataHash();
        recordOffset = stored.getRecordOffset();
        imported = stored.getImported();
        history.readFrom(stored);
        displaced = stored.getDisplaced();
        translatedUnderMembers = stored.getTranslatedUnderMembers();
        membersPrecedeFirstOffset = stored.getMembersPrecedeFirstOffset();
        unsubscribed = stored.getUnsubscribed();
        translationExact = stored.getTranslationExact();
        clampedEndOffset = stored.getClampedEndOffset();
        rewindCheckpointLost = stored.getRewindCheckpointLost();
        retirementTimeMs = stored.getRetirementTimeMs();
        removalPending = stored.getRemovalPending();
        seedDue = stored.getSeedDue();
        seedRemoteOnly = stored.getSeedRemoteOnly();
        seedTranslated = stored.getSeedTranslated();
        originCommitLost = stored.getOriginCommitLost();
        regainedRewindTimeMs = stored.getRegainedRewindTimeMs();
        ambiguousReplayEndOffset = stored.getAmbiguousReplayEndOffset();
        deletedRun = stored.getDeletedRunEndMs() == 0
                ? null
                : new RestartResolver.DeletedRun(stored.getDeletedStartId(), stored.getDeletedRunEndMs());
        translationTimestampMs = stored.getTranslationTimestampMs();
        seedPresumed = stored.getSeedPresumed();
        group.setLastActiveSite(stored.getLastActiveSite());
        checkpointsOutdated = stored.getCheckpointsOutdated();
        checkpoints.forEach(this::putCheckpoint);
        unconvertedCommit = commit;
        unclamped = storedUnclamped;
        lineage = storedLineage;
        localTopicId = storedTopicId;
    }

    void addCommit(LocalCommit commit, boolean rewind) {
        if (rewind || earlierUnconvertedCommit == null) {
            earlierUnconvertedCommit = rewind ? null : unconvertedCommit;
        }
        commitPossiblyForeign = false;
        unconvertedCommit = commit;
        lineage = commit.version().lineage();
        replayChecked = false;
        clampedEndOffset = rewind ? 0 : clampedEndOffset;
    }

    void finishConversion(LocalCommit commit) {
        earlierUnconvertedCommit = null;
        if (commit.equals(unconvertedCommit)) {
            unconvertedCommit = null;
        }
    }

    void setCommittedOffset(long offset, String metadata, boolean isImported, @Nullable Uuid topicId) {
        ownCommitRemoved = offset == NO_OFFSET && (ownCommitRemoved || hasOwnCommit());
        committedOffset = offset;
        metadataHash = metadata.hashCode();
        imported = isImported;
        regainedRewindTimeMs = isImported ? regainedRewindTimeMs : 0;
        membersPrecedeFirstOffset &= isImported;
        clampedEndOffset = hasOwnCommit() ? clampedEndOffset : 0;
        if (offset != NO_OFFSET) {
            localTopicId = topicId == null ? localTopicId : topicId;
            removalPending = false;
            translationDeleted = false;
            offsetDeleted = false;
            seedDue = false;
            lineage = Objects.requireNonNullElse(lineage, Lineage.ROOT);
        }
    }

    /** Ends the local run before a translation replaces the committed offset. */
    void prepareTranslation(boolean replayed, boolean unstoredRewind) {
        displaced |= hasOwnCommit() && isSubscribed();
        translatedUnderMembers = isSubscribed();
        membersPrecedeFirstOffset = translatedUnderMembers && lineage == null;
        checkpointsOutdated = replayed;
        regainedRewindTimeMs = 0;
        translationExact = false;
        seedTranslated &= !replayed;
        rewindCheckpointLost |= unstoredRewind;
        refreshDue = false;
        overlap = null;
        discardUnconvertedCommits();
    }

    /** Lets a translation replace the application's commit, because this site has lost a later one. */
    void markCommitOutdated() {
        imported = true;
        translationExact = false;
        checkpointsOutdated = false;
    }

    void clearRewindCheckpointLoss() {
        rewindCheckpointLost = false;
    }

    void putLocalCheckpoint(Checkpoint checkpoint) {
        localCheckpointOutdated = false;
        putCheckpoint(checkpoint);
    }

    boolean hasOverlap() {
        return overlap != null;
    }

    Overlap getOrCreateOverlap(long nowMs) {
        if (overlap == null) {
            overlap = new Overlap(nowMs);
        }
        return overlap;
    }

    /** Discards the evidence of a conflict that is known, so that a resolution starts without it. */
    void clearConflictEvidence() {
        overlap = null;
        history.clearDisregardedTranslations();
    }

    void setLineage(@Nullable Lineage newLineage) {
        lineage = newLineage;
    }

    void setLocalTopicId(Uuid topicId) {
        localTopicId = topicId;
    }

    boolean isOwnCommitRemoved() {
        return ownCommitRemoved;
    }

    public void setTranslationTimestampMs(long timestampMs) {
        translationTimestampMs = timestampMs;
    }

    /** Records that the offset is removed at {@code timestampMs}. No offset expires within {@code minLifetimeMs}. */
    void recordRemoval(long timestampMs, long minLifetimeMs) {
        translationDeleted |= imported
                && translationTimestampMs > 0
                && timestampMs >= translationTimestampMs
                && timestampMs - translationTimestampMs < minLifetimeMs;
        long writeTimeMs = Math.max(translationTimestampMs, commitTimestampMs);
        offsetDeleted |= timestampMs >= writeTimeMs && timestampMs - writeTimeMs < minLifetimeMs;
    }

    void setCommitTimestampMs(long timestampMs) {
        commitTimestampMs = timestampMs;
    }

    public boolean isOffsetDeleted() {
        return offsetDeleted;
    }

    long getTranslationTimestampMs() {
        return translationTimestampMs;
    }

    long getAmbiguousReplayEndOffset() {
        return ambiguousReplayEndOffset;
    }

    long getRegainedRewindTimeMs() {
        return regainedRewindTimeMs;
    }

    void setRegainedRewindTimeMs(long timeMs) {
        regainedRewindTimeMs = timeMs;
    }

    RestartResolver.@Nullable DeletedRun getDeletedRun() {
        return deletedRun;
    }

    void setDeletedRun(RestartResolver.@Nullable DeletedRun run) {
        deletedRun = run;
    }

    boolean isTranslationDeleted() {
        return translationDeleted;
    }

    void setRemovalPending(boolean pending) {
        removalPending = pending;
    }

    public boolean isSeedPresumed() {
        return seedPresumed;
    }

    void setSeedPresumed(boolean presumed) {
        seedPresumed = presumed;
    }

    public boolean isSeedRemoteOnly() {
        return seedRemoteOnly;
    }

    public void setSeedRemoteOnly(boolean remoteOnly) {
        seedRemoteOnly = remoteOnly;
    }

    void setSeedDue(boolean due) {
        seedDue = due;
    }

    /** Returns whether the offset expired or was deleted, and is not going to be restored unless its topic was deleted. */
    boolean isRemoved() {
        return committedOffset == NO_OFFSET
                && hasCheckpoints()
                && (removalPending || mergeVersions().getKind() == CheckpointVersion.Kind.RETIRED);
    }

    void clearDisplacement() {
        displaced = false;
    }

    void discardLogState() {
        recordOffset = NO_OFFSET;
        openCommitCount = 0;
        // Compaction may have removed a translation that the next commit continues.
        lineage = lineage == null && hasCheckpoints() ? Lineage.ROOT : lineage;
    }

    void requestRefresh() {
        refreshDue = true;
    }

    void requestTopicCheck(long nowNanos) {
        topicCheckNanos = nowNanos;
    }

    boolean isTopicCheckPending() {
        return topicCheckNanos != null;
    }

    void addRequiredStores(int count) {
        requiredStoreCount += count;
    }

    void addUnstoredVersions(int count) {
        unstoredVersionCount += count;
    }

    void setUnclamped(@Nullable OriginPosition position) {
        unclamped = position;
    }

    void setRetirementTimeMs(long timeMs) {
        retirementTimeMs = timeMs;
    }

    void setBlock(@Nullable PositionBlock newBlock) {
        block = newBlock;
    }

    void setWaiting(boolean isWaiting) {
        waiting = isWaiting;
    }

    boolean isQueued(int mask) {
        return (queueMask & mask) != 0;
    }

    void setQueued(int mask, boolean queued) {
        queueMask = queued ? queueMask | mask : queueMask & ~mask;
    }

    void setTranslationState(TranslationState state, String newSource) {
        translationState = state;
        source = newSource;
    }

    void setConflictSites(List<String> sites) {
        conflictSites = sites;
    }
}
