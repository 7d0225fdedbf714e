package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.core.Position.Flag;
import io.sitemirror.worker.position.core.Position.State;
import java.util.Objects;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Applies advances to the rows of a group without allocating. Each {@code try} method has the effect of the events that it
 * names, or returns false and changes nothing. It applies only to a position with a <em>leading</em> checkpoint, one that has
 * passed all others; every event that changes the position discards that knowledge until {@link #prepare}.
 */
public final class FastPath {
    /** The conversion of a commit that differs from the leading checkpoint in more than its offset. */
    public static final long NO_ADVANCE = -1;

    /** The conversion of a commit that waits for a lookup. */
    public static final long LOOKUP_PENDING = -2;

    private static final int OWN_COMMIT_FLAGS = Position.toMask(Flag.USED, Flag.CONVERTED);
    private static final int TRANSLATION_FLAGS = Position.toMask(Flag.CONFIRMED, Flag.REACHED);

    private FastPath() {}

    /** Finds the leading checkpoint. Call it once the planners have no more events for the position. */
    public static void prepare(Group group, int index, LogView log) {
        Position position = group.readPosition(index);
        TopicView topic = log.findTopic();
        int leadingSlot = -1;
        if (topic != null
                && topic.localId().equals(position.topicId)
                && group.settings.included()
                && group.conflictSites.isEmpty()
                && CheckpointSelector.listAcceptedVersions(group, position, log).size()
                        == position.listVersions().size()
                && position.lineage.generation() == group.facts.generation()
                && !group.table.hasDetails(index)
                && !log.isAmongAdoptedRecords(position.offset)) {
            for (int slot = 0; slot < position.checkpoints.size(); slot++) {
                leadingSlot = isLeading(group, position, position.checkpoints.get(slot), log) ? slot : leadingSlot;
            }
        }
        group.table.setLeadingSlot(index, leadingSlot);
    }

    /** Returns the leading checkpoint, or null. Only the values that an advance sets change while the fast path applies. */
    public static @Nullable Checkpoint findLeadingCheckpoint(Group group, int index) {
        int slot = group.table.getLeadingSlot(index);
        return slot < 0 ? null : group.table.readCheckpoint(index, slot);
    }

    /** Returns whether the position has a leading checkpoint, which the getters of this class require. */
    public static boolean isPrepared(Group group, int index) {
        return group.table.getLeadingSlot(index) >= 0;
    }

    public static Version getVersion(Group group, int index) {
        return group.table.getVersion(index, group.table.getLeadingSlot(index));
    }

    public static long getOriginOffset(Group group, int index) {
        return group.table.getOriginOffset(index, group.table.getLeadingSlot(index));
    }

    public static int getOriginEpoch(Group group, int index) {
        return group.table.getOriginEpoch(index, group.table.getLeadingSlot(index));
    }

    public static String getMetadata(Group group, int index) {
        return group.table.getMetadata(index, group.table.getLeadingSlot(index));
    }

    /** A commit of an application. The caller reuses one instance. See {@link GroupEvent.Committed} for the fields. */
    public static final class Commit {
        public long offset;
        public int leaderEpoch;
        public String metadata = "";
        public long recordOffset;
        public long timestampMs;
        public long timeMs;
        public boolean transactional;
    }

    /**
     * Applies {@link GroupEvent.Committed} and, if the offset has changed and is converted, {@link GroupEvent.Converted}. The
     * commit must have stored state and no {@link GroupEvent.Adoption}.
     *
     * @param originOffset the commit's exact conversion, which has no gaps and the leading checkpoint's topic ID, leader
     *     epoch and history ID; {@link #LOOKUP_PENDING}; or {@link #NO_ADVANCE}
     */
    public static boolean tryCommit(Group group, int index, Commit commit, long originOffset, GroupListener listener) {
        PositionTable table = group.table;
        int slot = table.getLeadingSlot(index);
        if (slot < 0
                || table.getState(index) != State.COMMITTED
                || table.getFlags(index) != OWN_COMMIT_FLAGS
                || table.findUnclampedTopicId(index) != null
                || commit.recordOffset <= table.getValue(index, PositionTable.RECORD_OFFSET)
                || !changesNoFacts(group, commit)) {
            return false;
        }
        boolean subscribed =
                group.local.memberTopics.contains(table.getPartition(index).topic());
        long offset = table.getValue(index, PositionTable.OFFSET);
        int metadataHash = commit.metadata.hashCode();
        boolean repeated = commit.offset == offset && metadataHash == table.getMetadataHash(index);
        boolean advance = commit.offset > offset
                && (originOffset == LOOKUP_PENDING || originOffset > table.getOriginOffset(index, slot));
        boolean resemblesReset = commit.leaderEpoch < 0 && !commit.transactional && !subscribed;
        long previousTimestampMs = table.getValue(index, PositionTable.RECORD_TIMESTAMP);
        if (!(repeated || advance)
                || (advance
                        && CommitRules.mayFollowRestart(
                                subscribed, previousTimestampMs, commit.timestampMs, group.settings))
                || (resemblesReset
                        ? advance
                                && table.getResetCount(index) != CommitRules.MAX_RESET_COUNT
                                && group.facts.distinguishesResets()
                        : table.getResetCount(index) != 0)) {
            return false;
        }
        int changes = GroupListener.STORE;
        if (advance) {
            changes |= applyAdvance(group, index, commit, originOffset);
            table.setMetadataHash(index, metadataHash);
            if (resemblesReset) {
                table.setResetCount(index, Math.min(CommitRules.MAX_RESET_COUNT, table.getResetCount(index) + 1));
            }
        } else if (!CommitRules.isRepetitionStored(
                subscribed, previousTimestampMs, commit.timestampMs, group.settings)) {
            changes = 0;
        }
        setRecord(table, index, commit.offset, commit.recordOffset, commit.timestampMs);
        table.setValue(index, PositionTable.LAST_COMMIT_OFFSET, commit.offset);
        table.setValue(index, PositionTable.LAST_COMMIT_TIME, commit.timeMs);
        if (changes != 0) {
            listener.onChange(group, index, changes);
        }
        return true;
    }

    /** Returns the commit that {@link #tryCommit} has left to {@link #tryConvert}, or null. */
    public static @Nullable PendingCommit findPendingCommit(Group group, int index) {
        return isPrepared(group, index) ? group.table.getDetails(index).pendingCommit() : null;
    }

    /** Applies {@link GroupEvent.Converted}. {@code originOffset} is that of {@link #tryCommit}. */
    public static boolean tryConvert(Group group, int index, long originOffset, GroupListener listener) {
        PendingCommit commit = findPendingCommit(group, index);
        if (commit == null || originOffset <= getOriginOffset(group, index)) {
            return false;
        }
        PositionTable table = group.table;
        table.setAdvance(
                index,
                table.getLeadingSlot(index),
                originOffset,
                commit.metadata(),
                commit.transactional() ? commit.timestampMs() : 0);
        table.setPendingCommit(index, null);
        listener.onChange(group, index, GroupListener.STORE | GroupListener.EXPORT);
        return true;
    }

    /**
     * Returns whether {@link GroupEvent.CheckpointReceived} would change nothing and return nothing, because the position has
     * {@code checkpoint} or, if that is {@code relayed}, an advance of it. It needs no leading checkpoint.
     */
    public static boolean isKnown(Group group, int index, Checkpoint checkpoint, boolean relayed) {
        PositionTable table = group.table;
        // A returned checkpoint can correct the lineage of the local commit.
        if (group.facts.activeUntilMs() == 0
                || (checkpoint.getSite().equals(group.settings.site())
                        && table.getState(index) == State.COMMITTED
                        && !table.getLineage(index).equals(checkpoint.getLineage()))) {
            return false;
        }
        long offset = checkpoint.progress().position().offset();
        boolean known = false;
        for (int slot = table.countCheckpoints(index) - 1; slot >= 0; slot--) {
            if (table.getVersion(index, slot).site().equals(checkpoint.getSite())) {
                long knownOffset = table.getOriginOffset(index, slot);
                known = table.matchesTemplate(index, slot, checkpoint)
                        && (offset == knownOffset
                                ? table.getMetadata(index, slot).equals(checkpoint.metadata())
                                        && table.getTransactionTimeMs(index, slot) == checkpoint.transactionTimeMs()
                                : relayed && offset < knownOffset);
                if (!known) {
                    return false;
                }
            }
        }
        return known;
    }

    /** Applies {@link GroupEvent.CheckpointReceived} for {@code template} with the other arguments in place of its own. */
    public static boolean tryReceive(
            Group group,
            int index,
            Checkpoint template,
            long originOffset,
            String metadata,
            long transactionTimeMs,
            GroupListener listener) {
        PositionTable table = group.table;
        int slot = table.getLeadingSlot(index);
        if (slot < 0
                || table.getState(index) != State.TRANSLATED
                || table.hasFlag(index, Flag.SEEDED)
                || !group.local.movedAway
                || originOffset <= table.getOriginOffset(index, slot)
                || template.getSite().equals(group.settings.site())
                || !table.matchesTemplate(index, slot, template)) {
            return false;
        }
        table.setAdvance(index, slot, originOffset, metadata, transactionTimeMs);
        listener.onChange(group, index, GroupListener.STORE | GroupListener.PLAN);
        return true;
    }

    /**
     * Returns whether {@link OffsetPlanner#planOffset} depends only on the translation of the leading checkpoint, for which
     * the committed offset is the group's. If that is exact or clamped and above the committed offset, it is to be committed.
     * The caller checks for open transactions and a pending topic check.
     */
    public static boolean canAdvance(Group group, int index, long timeMs) {
        return hasLeadingTranslation(group, index) && !OffsetPlanner.hasRunningClient(group, index, timeMs);
    }

    /** The values of a translation that {@link #canAdvance} has permitted, as they were when it was planned. */
    public static final class Advance {
        public long offset;
        public boolean clamped;
        public long originOffset;
        public int originEpoch;
        public String metadata = "";
        public @Nullable Version version;
    }

    /**
     * Applies {@link GroupEvent.Translated} and {@link GroupEvent.TranslationConfirmed}. After false, the caller applies the
     * first and plans the position again.
     */
    public static boolean tryConfirm(
            Group group, int index, Advance advance, long recordOffset, long timestampMs, GroupListener listener) {
        PositionTable table = group.table;
        if (!hasLeadingTranslation(group, index)
                || recordOffset <= table.getValue(index, PositionTable.RECORD_OFFSET)
                || advance.offset <= table.getValue(index, PositionTable.OFFSET)
                || advance.originEpoch != getOriginEpoch(group, index)
                || !getVersion(group, index).equals(advance.version)) {
            return false;
        }
        int changes = advance.clamped || table.findUnclampedTopicId(index) != null
                ? GroupListener.STORE | GroupListener.STORE_UNCLAMPED
                : GroupListener.STORE;
        setUnclamped(table, index, advance);
        setRecord(table, index, advance.offset, recordOffset, timestampMs);
        table.setMetadataHash(index, advance.metadata.hashCode());
        listener.onChange(group, index, changes);
        return true;
    }

    /**
     * Applies {@link GroupEvent.TranslationConfirmed} for a translation that is the committed offset, as while a clamped
     * position waits for its copy to grow.
     */
    public static boolean tryKeep(Group group, int index, Advance advance, GroupListener listener) {
        PositionTable table = group.table;
        if (!hasLeadingTranslation(group, index)
                || advance.offset != table.getValue(index, PositionTable.OFFSET)
                || advance.metadata.hashCode() != table.getMetadataHash(index)) {
            return false;
        }
        OriginPosition former = table.findUnclamped(index);
        setUnclamped(table, index, advance);
        if (!Objects.equals(former, table.findUnclamped(index))) {
            listener.onChange(group, index, GroupListener.STORE | GroupListener.STORE_UNCLAMPED);
        }
        return true;
    }

    private static void setUnclamped(PositionTable table, int index, Advance advance) {
        if (advance.clamped) {
            Uuid topicId = table.getOriginId(index, table.getLeadingSlot(index));
            table.setUnclamped(index, topicId, advance.originEpoch, advance.originOffset);
        } else {
            table.clearUnclamped(index);
        }
    }

    /** Sets the checkpoint or the pending commit, and returns the work that follows. */
    private static int applyAdvance(Group group, int index, Commit commit, long originOffset) {
        PositionTable table = group.table;
        String metadata = MetadataPolicy.selectMetadata(commit.metadata, group.settings);
        if (originOffset != LOOKUP_PENDING) {
            long transactionTimeMs = commit.transactional ? commit.timestampMs : 0;
            table.setAdvance(index, table.getLeadingSlot(index), originOffset, metadata, transactionTimeMs);
            return GroupListener.EXPORT;
        }
        table.setPendingCommit(
                index,
                new PendingCommit(
                        getVersion(group, index).withRevision(0),
                        PendingCommit.Kind.ADVANCE,
                        commit.offset,
                        commit.leaderEpoch,
                        metadata,
                        commit.timestampMs,
                        commit.transactional));
        return GroupListener.CONVERT;
    }

    private static boolean hasLeadingTranslation(Group group, int index) {
        PositionTable table = group.table;
        return table.getLeadingSlot(index) >= 0
                && table.getState(index) == State.TRANSLATED
                && table.getFlags(index) == TRANSLATION_FLAGS
                && !group.local.memberTopics.contains(table.getPartition(index).topic());
    }

    private static boolean changesNoFacts(Group group, Commit commit) {
        LocalFacts local = group.local;
        GroupFacts facts = group.facts;
        return commit.timeMs <= facts.activeUntilMs()
                && !group.hasPendingDeletion
                && !facts.isOutlasted(group.settings.site())
                && group.uncheckedRemovalCount == 0
                && !(local.hasRemovals || local.movedAway || local.moveAccepted || local.subscriptionCompacted)
                && local.membersUnconfirmedUntilMs == 0
                && (local.memberTopics.isEmpty() || facts.traits().contains(GroupFacts.Trait.SUBSCRIBES))
                && (commit.leaderEpoch < 0 || facts.traits().contains(GroupFacts.Trait.COMMITS_EPOCHS));
    }

    private static void setRecord(PositionTable table, int index, long offset, long recordOffset, long timestampMs) {
        table.setValue(index, PositionTable.OFFSET, offset);
        table.setValue(index, PositionTable.RECORD_OFFSET, recordOffset);
        table.setValue(index, PositionTable.RECORD_TIMESTAMP, timestampMs);
    }

    private static boolean isLeading(Group group, Position position, Checkpoint checkpoint, LogView log) {
        Progress progress = checkpoint.progress();
        if (!checkpoint.getLineage().equals(position.lineage)
                || !progress.exact()
                || !log.findRetainedEnd(progress).equals(progress.position())
                || progress.staleEpoch() != OriginPosition.UNKNOWN_EPOCH
                || position.hasOwnCommit() != checkpoint.getSite().equals(group.settings.site())) {
            return false;
        }
        for (Checkpoint other : position.checkpoints) {
            Version version = other.version();
            Lineage lineage = version.lineage();
            boolean plain = !version.fallback()
                    && !version.seed()
                    && !version.isDeleted()
                    && version.conflictSites().isEmpty();
            boolean superseded = position.lineage.supersedes(lineage) && position.lineage.includes(lineage);
            boolean passed = other.equals(checkpoint)
                    || (position.lineage.includes(lineage)
                            && log.hasReached(progress, other.progress())
                            && (position.hasOwnCommit() || !log.hasReached(other.progress(), progress)));
            boolean irrelevant = superseded
                    ? !version.fallback()
                    : plain && passed && other.progress().listGaps().isEmpty();
            if (!irrelevant) {
                return false;
            }
        }
        return true;
    }
}
