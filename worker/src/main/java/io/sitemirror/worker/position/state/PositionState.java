package io.sitemirror.worker.position.state;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointCell;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.MergeResult;
import io.sitemirror.worker.position.model.TranslationState;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One group's position in one local partition: each site's checkpoint, and the offset that the local broker holds. */
public final class PositionState {
    public static final long NO_OFFSET = -1;

    /** An application's commit in local coordinates, which becomes this site's checkpoint once it is converted. */
    public record LocalCommit(CheckpointVersion version, long offset, int leaderEpoch, String metadata) {}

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

    @Nullable
    public LocalCommit unconvertedCommit;

    public long committedOffset = NO_OFFSET;
    public int metadataHash;

    /** The {@code __consumer_offsets} offset of the record that set {@link #committedOffset}. */
    public long recordOffset = NO_OFFSET;

    /** Whether {@link #committedOffset} is a translation that no application has changed. */
    public boolean imported;

    public final CommitHistory history = new CommitHistory();

    /** Whether a translation replaced the application's commit while the group's members were presumed dead. */
    public boolean displaced;

    /** Whether the log has a translated rewind that the stored state lacked, so that the checkpoints predate it. */
    public boolean rewindCheckpointLost;

    /** When all checkpoints were first found retired, or 0. */
    public long retirementTimeMs;

    @Nullable
    public OriginPosition unclamped;

    // The remaining fields are not stored.

    /** Null once the position is removed. */
    @Nullable
    public PositionBlock block;

    /** One bit for each {@link PositionQueue} that contains this position. */
    public int queueMask;

    /** How many checkpoints the {@link CheckpointInbox} holds. */
    public int unmergedCheckpointCount;

    /** Converted if {@link #unconvertedCommit} cannot be, because frequent commits can stay ahead of the offset syncs. */
    @Nullable
    public LocalCommit earlierUnconvertedCommit;

    /** Translated if the latest checkpoint cannot be, because frequent checkpoints can stay ahead of offset lookups. */
    @Nullable
    public Checkpoint earlierPendingCheckpoint;

    /** Whether {@link WaitingPositions} contains this position. */
    public boolean waiting;

    /** Whether the last translation, which may not be committed yet, was clamped. */
    public boolean clamped;

    /** The commits in applications' open transactions. */
    public int openCommitCount;

    /** If set, the topic may have been recreated before this time, and the catalog must be confirmed before use. */
    @Nullable
    public Long topicCheckNanos;

    /** Whether an application has committed the translation in {@link #committedOffset} unchanged. */
    public boolean translationRepeated;

    /** How many generations that a successor could not derive from the log are not stored yet. They delay the export. */
    public int unstoredGenerationCount;

    /** Whether a former owner may have exported a later local checkpoint than the loaded one, which is then not exported. */
    public boolean localCheckpointOutdated;

    /** Whether the committed offset was translated from a later checkpoint than the loaded ones. */
    public boolean checkpointsOutdated;

    /** How many changes must become durable before the next translation. */
    public int requiredStoreCount;

    public boolean refreshDue;
    public TranslationState translationState = TranslationState.NONE;

    /** The site of the current checkpoint, or empty. */
    public String source = "";

    /** The sites in an unresolved conflict. */
    public List<String> conflictSites = List.of();

    public PositionState(GroupState group, TopicPartition partition) {
        this.group = group;
        this.partition = partition;
    }

    public boolean isStored() {
        return requiredStoreCount == 0;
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

    public void putCheckpoint(Checkpoint checkpoint) {
        SiteCell lastCell = null;
        for (SiteCell cell = firstCell; cell != null; cell = cell.next) {
            if (cell.getVersion().site().equals(checkpoint.getSite())) {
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

    public void clearCheckpoints() {
        firstCell = null;
    }

    /** Returns each site's latest version. */
    public List<CheckpointVersion> getGenerations() {
        List<CheckpointVersion> generations = new ArrayList<>(2);
        CheckpointVersion unconverted = unconvertedCommit == null ? null : unconvertedCommit.version();
        for (SiteCell cell = firstCell; cell != null; cell = cell.next) {
            if (unconverted == null || !cell.getVersion().site().equals(unconverted.site())) {
                generations.add(cell.getVersion());
            }
        }
        if (unconverted != null) {
            generations.add(unconverted);
        }
        return generations;
    }

    public MergeResult selectGenerations() {
        return MergeResult.of(getGenerations(), group.owner);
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

    public boolean hasOwnCommit() {
        return committedOffset != NO_OFFSET && !imported;
    }

    public void discardUnconvertedCommits() {
        unconvertedCommit = null;
        earlierUnconvertedCommit = null;
        localCheckpointOutdated = false;
    }

    /** Lets only the last replayed commit, or a later one, become the next exported checkpoint. */
    public void finishReplay() {
        earlierUnconvertedCommit = null;
        localCheckpointOutdated = unconvertedCommit != null;
    }
}
