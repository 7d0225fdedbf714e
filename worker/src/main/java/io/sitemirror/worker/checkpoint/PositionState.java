package io.sitemirror.worker.checkpoint;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One group's position in one local partition: each site's checkpoint, and the offset that the local broker holds. */
final class PositionState {
    static final long NO_OFFSET = -1;

    /** An application's commit in local coordinates, which becomes this site's checkpoint once it is converted. */
    record LocalCommit(Generation generation, long offset, int leaderEpoch, String metadata) {}

    final GroupState group;
    final TopicPartition partition;

    /** At most one per site, including the local one. */
    final List<Checkpoint> checkpoints = new ArrayList<>(1);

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

    @Nullable
    Checkpoint findCheckpoint(String site) {
        for (Checkpoint checkpoint : checkpoints) {
            if (checkpoint.getSite().equals(site)) {
                return checkpoint;
            }
        }
        return null;
    }

    void putCheckpoint(Checkpoint checkpoint) {
        for (int index = 0; index < checkpoints.size(); index++) {
            if (checkpoints.get(index).getSite().equals(checkpoint.getSite())) {
                checkpoints.set(index, checkpoint);
                return;
            }
        }
        checkpoints.add(checkpoint);
    }

    /** Returns each site's latest generation. */
    List<Generation> getGenerations() {
        List<Generation> generations = new ArrayList<>(checkpoints.size() + 1);
        Generation unconverted = unconvertedCommit == null ? null : unconvertedCommit.generation();
        for (Checkpoint checkpoint : checkpoints) {
            if (unconverted == null || !checkpoint.getSite().equals(unconverted.site())) {
                generations.add(checkpoint.generation());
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
    }
}
