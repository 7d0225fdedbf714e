package io.sitemirror.worker.position;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointCell;
import io.sitemirror.worker.position.model.Generation;
import io.sitemirror.worker.position.model.Selection;
import io.sitemirror.worker.position.model.TranslationState;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One group's position in one local partition: each site's checkpoint, and the offset that the local broker holds. */
final class PositionState {
    static final long NO_OFFSET = -1;

    /** An application's commit in local coordinates, which becomes this site's checkpoint once it is converted. */
    record LocalCommit(Generation generation, long offset, int leaderEpoch, String metadata) {}

    /** A node of the list of checkpoints, which has at most one per site, including the local one. */
    private static final class SiteCell extends CheckpointCell {
        @Nullable
        SiteCell next;

        SiteCell(Checkpoint checkpoint) {
            super(checkpoint);
        }
    }

    final GroupState group;
    final TopicPartition partition;

    private @Nullable SiteCell firstCell;

    @Nullable
    LocalCommit unconvertedCommit;

    long committedOffset = NO_OFFSET;
    int metadataHash;

    /** The {@code __consumer_offsets} offset of the record that set {@link #committedOffset}. */
    long recordOffset = NO_OFFSET;

    /** Whether {@link #committedOffset} is a translation that no application has changed. */
    boolean imported;

    final CommitHistory history = new CommitHistory();

    /** Whether a translation replaced the application's commit while the group's members were presumed dead. */
    boolean displaced;

    /** Whether the log has a translated rewind that the stored state lacked, so that the checkpoints predate it. */
    boolean rewindCheckpointLost;

    /** When all checkpoints were first found retired, or 0. */
    long retirementTimeMs;

    @Nullable
    OriginPosition unclamped;

    // The remaining fields are not stored.

    /** Null once the position is removed. */
    @Nullable
    PositionBlock block;

    /** One bit for each {@link PositionQueue} that contains this position. */
    int queueMask;

    /** How many checkpoints the {@link CheckpointInbox} holds. */
    int unmergedCheckpointCount;

    /** Converted if {@link #unconvertedCommit} cannot be, because frequent commits can stay ahead of the offset syncs. */
    @Nullable
    LocalCommit earlierUnconvertedCommit;

    /** Translated if the latest checkpoint cannot be, because frequent checkpoints can stay ahead of offset lookups. */
    @Nullable
    Checkpoint earlierPendingCheckpoint;

    /** Whether {@link WaitingPositions} contains this position. */
    boolean waiting;

    /** Whether the last translation, which may not be committed yet, was clamped. */
    boolean clamped;

    /** The commits in applications' open transactions. */
    int openCommitCount;

    /** If set, the topic may have been recreated before this time, and the catalog must be confirmed before use. */
    @Nullable
    Long topicCheckNanos;

    /** Whether an application has committed the translation in {@link #committedOffset} unchanged. */
    boolean translationRepeated;

    /** How many generations that a successor could not derive from the log are not stored yet. They delay the export. */
    int unstoredGenerationCount;

    /** Whether a former owner may have exported a later local checkpoint than the loaded one, which is then not exported. */
    boolean localCheckpointOutdated;

    boolean refreshDue;
    TranslationState translationState = TranslationState.NONE;

    /** The site of the current checkpoint, or empty. */
    String source = "";

    /** The sites in an unresolved conflict. */
    List<String> conflictSites = List.of();

    PositionState(GroupState group, TopicPartition partition) {
        this.group = group;
        this.partition = partition;
    }

    boolean hasCheckpoints() {
        return firstCell != null;
    }

    List<Checkpoint> getCheckpoints() {
        List<Checkpoint> checkpoints = new ArrayList<>(2);
        for (SiteCell cell = firstCell; cell != null; cell = cell.next) {
            checkpoints.add(cell.getCheckpoint());
        }
        return checkpoints;
    }

    @Nullable
    Checkpoint findCheckpoint(String site) {
        for (SiteCell cell = firstCell; cell != null; cell = cell.next) {
            if (cell.getGeneration().site().equals(site)) {
                return cell.getCheckpoint();
            }
        }
        return null;
    }

    void putCheckpoint(Checkpoint checkpoint) {
        SiteCell lastCell = null;
        for (SiteCell cell = firstCell; cell != null; cell = cell.next) {
            if (cell.getGeneration().site().equals(checkpoint.getSite())) {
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

    /** Returns each site's latest generation. */
    List<Generation> getGenerations() {
        List<Generation> generations = new ArrayList<>(2);
        Generation unconverted = unconvertedCommit == null ? null : unconvertedCommit.generation();
        for (SiteCell cell = firstCell; cell != null; cell = cell.next) {
            if (unconverted == null || !cell.getGeneration().site().equals(unconverted.site())) {
                generations.add(cell.getGeneration());
            }
        }
        if (unconverted != null) {
            generations.add(unconverted);
        }
        return generations;
    }

    Selection selectGenerations() {
        return Selection.of(getGenerations(), group.owner);
    }

    /** Returns whether {@code offsets} converts for the current incarnation of the topic. */
    boolean confirmTopic(OffsetTranslator offsets) {
        if (topicCheckNanos != null && offsets.isTopicCurrent(partition, topicCheckNanos)) {
            topicCheckNanos = null;
        }
        return topicCheckNanos == null;
    }

    boolean isSubscribed() {
        return group.getSubscribedTopics().contains(partition.topic());
    }

    boolean hasOwnCommit() {
        return committedOffset != NO_OFFSET && !imported;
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
}
