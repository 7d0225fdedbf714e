package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.core.Position.Flag;
import io.sitemirror.worker.position.core.Position.State;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Applies advances to the rows of a group without allocating. Each {@code try} method has the effect of the events that it
 * names, or returns false and changes nothing. It applies only to a position with a <em>leading</em> checkpoint, one that has
 * passed all others; every event that changes the position discards that knowledge until {@link #prepare}.
 */
public final class FastPath {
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

    public static long getHistoryId(Group group, int index) {
        return group.table.getHistoryId(index, group.table.getLeadingSlot(index));
    }

    public static String getMetadata(Group group, int index) {
        return group.table.getMetadata(index, group.table.getLeadingSlot(index));
    }

    public static long getTransactionTimeMs(Group group, int index) {
        return group.table.getTransactionTimeMs(index, group.table.getLeadingSlot(index));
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
     * Applies {@link GroupEvent.Committed} and, if the offset has changed, {@link GroupEvent.Converted}. The commit must have
     * stored state and no {@link GroupEvent.Adoption}.
     *
     * @param originOffset the commit's exact conversion, which has no gaps and the leading checkpoint's topic ID, leader
     *     epoch and history ID; or -1 if that is not known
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
        boolean resemblesReset = commit.leaderEpoch < 0 && !commit.transactional && !subscribed;
        if (resemblesReset
                || table.getResetCount(index) != 0
                || !(repeated || (commit.offset > offset && originOffset > table.getOriginOffset(index, slot)))) {
            return false;
        }
        int changes = GroupListener.STORE;
        if (!repeated) {
            String metadata = MetadataPolicy.selectMetadata(commit.metadata, group.settings);
            table.setAdvance(index, slot, originOffset, metadata, commit.transactional ? commit.timestampMs : 0);
            table.setMetadataHash(index, metadataHash);
            changes |= GroupListener.EXPORT;
        } else if (!CommitRules.isRepetitionStored(
                subscribed,
                table.getValue(index, PositionTable.RECORD_TIMESTAMP),
                commit.timestampMs,
                group.settings)) {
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
        if (advance.clamped) {
            Uuid topicId = table.getOriginId(index, table.getLeadingSlot(index));
            table.setUnclamped(index, topicId, advance.originEpoch, advance.originOffset);
        } else {
            table.clearUnclamped(index);
        }
        setRecord(table, index, advance.offset, recordOffset, timestampMs);
        table.setMetadataHash(index, advance.metadata.hashCode());
        listener.onChange(group, index, changes);
        return true;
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
                && group.uncheckedRemovalCount == 0
                && !(local.hasRemovals || local.movedAway || local.subscriptionCompacted)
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
        return position.checkpoints.stream().allMatch(other -> {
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
            return superseded
                    ? !version.fallback()
                    : plain && passed && other.progress().listGaps().isEmpty();
        });
    }
}
