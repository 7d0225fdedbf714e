package io.sitemirror.worker.position.core;

import io.sitemirror.worker.position.core.Position.Flag;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The changes that one event makes to a group. It derives the listener's notifications by comparing states. */
final class GroupUpdate {
    private static final int UNCHECKED_REMOVAL = Position.toMask(Flag.REMOVAL_UNCHECKED, Flag.USED);

    final Group group;
    final LocalFacts local;
    final GroupSettings settings;
    final String site;

    private final GroupListener listener;
    private final GroupFacts formerFacts;
    private final LocalFacts formerLocal;
    private final int formerUncheckedCount;
    private final boolean hadRunHere;
    private int groupChanges;

    /** A copy of the last result of {@link #read}, until a row is written. */
    private @Nullable Position lastRead;

    GroupUpdate(Group group, GroupListener listener) {
        this.group = group;
        this.listener = listener;
        local = group.local;
        settings = group.settings;
        site = settings.site();
        formerFacts = group.facts;
        formerLocal = local.copy();
        hadRunHere = group.hasRunHere();
        formerUncheckedCount = group.uncheckedRemovalCount;
    }

    /** Returns the position in {@code partition}, or a new one that {@link #write} adds. */
    Position read(TopicPartition partition) {
        int index = group.findIndex(partition);
        if (index >= 0) {
            lastRead = group.readPosition(index);
            return lastRead.copy();
        }
        Position position = new Position(partition);
        position.lineage = createRootLineage();
        return position;
    }

    Lineage createRootLineage() {
        return Lineage.createRoot(group.facts.generation());
    }

    boolean isSubscribed(Position position) {
        return local.memberTopics.contains(position.partition.topic());
    }

    Selection select(Position position) {
        return group.selectVersions(position);
    }

    /** Withholds the exports and translations of {@code position} until its next state is durable. */
    void requireStore(Position position) {
        position.requiredRevision = ++group.revision;
    }

    void requireFactsStore() {
        group.factsRevision = ++group.revision;
        groupChanges |= GroupListener.STORE | GroupListener.STORE_AT_ONCE;
    }

    void addGroupChanges(int changes) {
        groupChanges |= changes;
    }

    /** Applies {@code change} to every position except that in {@code skipped}, which the caller is changing. */
    void changePositions(@Nullable TopicPartition skipped, Consumer<Position> change) {
        for (Position position : group.readPositions()) {
            if (!position.partition.equals(skipped)) {
                change.accept(position);
                write(position);
            }
        }
    }

    /** Clears {@code flags} in the positions that have one. The others keep their leading checkpoints. */
    void clearFlags(Flag... flags) {
        int mask = Position.toMask(flags);
        for (int index = 0; index < group.getIndexLimit(); index++) {
            if (group.hasPosition(index) && (group.table.getFlags(index) & mask) != 0) {
                Position position = group.readPosition(index);
                position.clearFlags(flags);
                write(position);
            }
        }
    }

    void notifyPositions(int changes) {
        IntStream.range(0, group.getIndexLimit())
                .filter(group::hasPosition)
                .forEach(index -> listener.onChange(group, index, changes));
    }

    /** Plans all positions again, without the fast path, because other versions may now be current. */
    void invalidatePositions(int addedChanges) {
        IntStream.range(0, group.getIndexLimit()).forEach(index -> group.table.setLeadingSlot(index, -1));
        notifyPositions(GroupListener.PLAN | GroupListener.CONVERT | addedChanges);
    }

    void write(Position position) {
        write(position, 0, 0);
    }

    /** Writes {@code position}, and reports its changes with {@code addedChanges} and without {@code omittedChanges}. */
    void write(Position position, int addedChanges, int omittedChanges) {
        int index = group.findIndex(position.partition);
        Position former = lastRead;
        if (former == null || !former.partition.equals(position.partition)) {
            former = index < 0 ? new Position(position.partition) : group.readPosition(index);
        }
        lastRead = null;
        boolean sameCheckpoints = former.checkpoints.equals(position.checkpoints);
        if (index < 0) {
            index = group.table.addRow(position);
            groupChanges |= GroupListener.SEED;
        } else if (sameCheckpoints) {
            group.table.writeFields(index, position);
        } else {
            group.table.writeRow(index, position);
        }
        countFlags(former, -1);
        countFlags(position, 1);
        if (!sameCheckpoints || !Objects.equals(former.pendingCommit, position.pendingCommit)) {
            countVersions(former, position);
        }
        int changes = (findChanges(former, position) | addedChanges) & ~omittedChanges;
        if (changes != 0) {
            listener.onChange(group, index, changes);
        }
    }

    void remove(Position position) {
        int index = group.findIndex(position.partition);
        write(new Position(position.partition), 0, GroupListener.PLAN | GroupListener.EXPORT);
        listener.onChange(group, index, GroupListener.REMOVED | GroupListener.STORE);
        group.table.removeRow(index);
    }

    /** Reports the changes of the group's own state. */
    void finish() {
        GroupFacts facts = group.facts;
        group.hasPendingDeletion = facts.hasPendingDeletion();
        if (!facts.equals(formerFacts)) {
            groupChanges |= GroupListener.STORE | GroupListener.EXPORT;
            boolean resumed = facts.activeUntilMs() - formerFacts.activeUntilMs() > settings.offsetRetentionMs();
            if (resumed
                    || facts.hasPendingDeletion() != formerFacts.hasPendingDeletion()
                    || !facts.acknowledgedDeletions().equals(formerFacts.acknowledgedDeletions())) {
                notifyPositions(GroupListener.PLAN);
            }
            groupChanges |= GroupListener.SEED;
            facts.listNewRuns(formerFacts).forEach(runSite -> OverlapRules.recordRun(this, runSite));
        } else {
            group.facts = formerFacts;
        }
        if (group.updateConflictSites()
                || local.moveAccepted != formerLocal.moveAccepted
                || (settings.protectsOffsets() && group.hasRunHere() != hadRunHere)) {
            invalidatePositions(0);
        }
        if (formerUncheckedCount > 0 && group.uncheckedRemovalCount == 0) {
            notifyPositions(GroupListener.PLAN);
            groupChanges |= GroupListener.SEED;
        }
        if (!local.hasSameValues(formerLocal)) {
            groupChanges |= GroupListener.STORE | GroupListener.SEED;
        }
        if (local.movedAway != formerLocal.movedAway && local.membersUnconfirmedUntilMs != 0) {
            notifyPositions(GroupListener.PLAN);
        }
        if (groupChanges != 0) {
            listener.onChange(group, GroupListener.GROUP_INDEX, groupChanges);
        }
    }

    private void countFlags(Position position, int count) {
        group.uncheckedRemovalCount += (position.flags & UNCHECKED_REMOVAL) == UNCHECKED_REMOVAL ? count : 0;
        group.offsetCount += position.hasOffset() ? count : 0;
        group.seedCount += position.hasFlag(Flag.SEEDED) ? count : 0;
        group.speculativeSeedCount += position.hasFlag(Flag.SEED_SPECULATIVE) ? count : 0;
    }

    private void countVersions(Position former, Position position) {
        List<Version> formerVersions = former.listVersions();
        List<Version> versions = position.listVersions();
        if (!versions.equals(formerVersions)) {
            group.countConflict(formerVersions, -1);
            group.countConflict(versions, 1);
            group.ownVersionCount += countOwnVersion(versions) - countOwnVersion(formerVersions);
        }
    }

    private int countOwnVersion(List<Version> versions) {
        for (Version version : versions) {
            if (version.site().equals(site)) {
                return 1;
            }
        }
        return 0;
    }

    private int findChanges(Position former, Position position) {
        int changes = former.hasSameStoredValues(position) ? 0 : GroupListener.STORE | GroupListener.PLAN;
        if (position.requiredRevision > former.requiredRevision) {
            changes |= GroupListener.STORE | GroupListener.STORE_AT_ONCE;
        }
        if (position.requiredRevision < former.requiredRevision
                || former.hasFlag(Flag.PROVISIONAL) != position.hasFlag(Flag.PROVISIONAL)) {
            changes |= GroupListener.EXPORT | GroupListener.PLAN;
        }
        if ((!former.checkpoints.equals(position.checkpoints)
                        && !former.listCheckpoints(site).equals(position.listCheckpoints(site)))
                || (former.hasFlag(Flag.REMOVAL_UNCHECKED) && !position.hasFlag(Flag.REMOVAL_UNCHECKED))) {
            changes |= GroupListener.EXPORT;
        }
        if ((position.pendingCommit != null && !position.pendingCommit.equals(former.pendingCommit))
                || (position.hasFlag(Flag.REMOVAL_UNCHECKED) && !former.hasFlag(Flag.REMOVAL_UNCHECKED))) {
            changes |= GroupListener.CONVERT;
        }
        if (!Objects.equals(former.unclamped, position.unclamped)
                || (position.unclamped != null && former.offset != position.offset)) {
            changes |= GroupListener.STORE_UNCLAMPED;
        }
        if (former.checkpoints.isEmpty() != position.checkpoints.isEmpty()) {
            groupChanges |= GroupListener.SEED;
        }
        return changes;
    }
}
