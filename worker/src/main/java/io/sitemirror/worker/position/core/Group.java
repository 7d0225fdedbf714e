package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.core.Position.Flag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * One site's state of one group. Only {@link GroupMachine} and {@link FastPath} change it. A position keeps its index until it
 * is removed. A subclass can add the queues and other state of its owner.
 */
public class Group {
    final PositionTable table = new PositionTable();
    GroupSettings settings;
    GroupFacts facts = GroupFacts.EMPTY;
    LocalFacts local = new LocalFacts();

    /** The number of changes that had to be durable before their effects, and how many of those are. */
    int revision;

    int storedRevision;

    /** The revision that must be durable before {@link #facts} are exported. */
    int factsRevision;

    /** The positions with {@link Flag#REMOVAL_UNCHECKED} and {@link Flag#USED}, which may turn out to be a deletion. */
    int uncheckedRemovalCount;

    /** The result of {@link GroupFacts#hasPendingDeletion}, which allocates. */
    boolean hasPendingDeletion;

    /** The sorted participants of the conflicts of all positions, as of the last event. They apply to every position. */
    List<String> conflictSites = List.of();

    /** By site, the number of positions whose own versions show it in a conflict. Immutable, because most groups share it. */
    private Map<String, Integer> conflictCounts = Map.of();

    /** The positions that have a version of this site. */
    int ownVersionCount;

    int offsetCount;
    int seedCount;
    int speculativeSeedCount;

    private final String name;

    /** Creates a group of which the site learns at {@code timeMs}. */
    public Group(String name, GroupSettings settings, long timeMs) {
        this.name = name;
        this.settings = settings;
        local.startTimeMs = timeMs;
    }

    public final String getName() {
        return name;
    }

    public final GroupSettings getSettings() {
        return settings;
    }

    public final GroupFacts getFacts() {
        return facts;
    }

    public final LocalFacts readLocalFacts() {
        return local.copy();
    }

    /** Returns the index of the position in {@code partition}, or -1. */
    public final int findIndex(TopicPartition partition) {
        return table.findIndex(partition);
    }

    /** Returns a number above every index. */
    public final int getIndexLimit() {
        return table.getIndexLimit();
    }

    public final boolean hasPosition(int index) {
        return table.hasRow(index);
    }

    public final int getPositionCount() {
        return table.getRowCount();
    }

    public final TopicPartition getPartition(int index) {
        return table.getPartition(index);
    }

    public final long getRecordOffset(int index) {
        return table.getValue(index, PositionTable.RECORD_OFFSET);
    }

    /** Returns the offset that the broker holds, or {@link Position#NO_OFFSET}. */
    public final long getCommittedOffset(int index) {
        return table.hasOffset(index) ? table.getValue(index, PositionTable.OFFSET) : Position.NO_OFFSET;
    }

    /** See {@link Position#unclamped}. */
    public final @Nullable OriginPosition getUnclamped(int index) {
        return table.findUnclamped(index);
    }

    public final int countCheckpoints(int index) {
        return table.countCheckpoints(index);
    }

    /** Returns the length of the commit metadata in the position's checkpoints and unconverted commits. */
    public final int sumMetadataLengths(int index) {
        return table.sumMetadataLengths(index);
    }

    public final Position readPosition(int index) {
        return table.readRow(index);
    }

    public final List<Checkpoint> readCheckpoints(int index) {
        return table.readCheckpoints(index);
    }

    public final List<Position> readPositions() {
        List<Position> positions = new ArrayList<>(getPositionCount());
        for (int index = 0; index < getIndexLimit(); index++) {
            if (hasPosition(index)) {
                positions.add(readPosition(index));
            }
        }
        return positions;
    }

    /** Returns the current versions of {@code position}, also if only other positions show the group's conflict. */
    public final Selection selectVersions(Position position) {
        return Selection.of(position.listVersions(), settings, conflictSites);
    }

    final boolean hasRunHere() {
        return ownVersionCount > 0 || !local.runTopics.isEmpty();
    }

    /** Adds {@code count} for each participant of the conflict that {@code versions}, those of one position, show. */
    final void countConflict(List<Version> versions, int count) {
        Selection selection = Selection.of(versions, settings);
        if (selection.isConflict() && selection.participants().size() > 1) {
            Map<String, Integer> counts = new HashMap<>(conflictCounts);
            selection.participants().forEach(site -> counts.merge(site, count, Integer::sum));
            counts.values().removeIf(sum -> sum == 0);
            conflictCounts = Map.copyOf(counts);
        }
    }

    /** Updates {@link #conflictSites}, and returns whether they have changed. */
    final boolean updateConflictSites() {
        List<String> former = conflictSites;
        conflictSites = conflictCounts.isEmpty()
                ? List.of()
                : conflictCounts.keySet().stream().sorted().toList();
        return !conflictSites.equals(former);
    }

    /** An owner decides conflicts, so they are counted again. */
    final void changeSettings(GroupSettings newSettings) {
        boolean ownerChanged = !Objects.equals(settings.owner(), newSettings.owner());
        settings = newSettings;
        if (ownerChanged) {
            conflictCounts = Map.of();
            readPositions().forEach(position -> countConflict(position.listVersions(), 1));
        }
    }

    /** Returns the argument of {@link GroupEvent.Stored} for the current state. */
    public final int getRevision() {
        return revision;
    }

    /** Returns whether no export or translation of the position waits for the store. */
    public final boolean isStored(int index) {
        return table.getDetails(index).requiredRevision() <= storedRevision;
    }

    /** Returns whether {@link ConversionPlanner#planConversion} has work left. */
    public final boolean needsConversion(int index) {
        return table.getDetails(index).pendingCommit() != null || table.hasFlag(index, Flag.REMOVAL_UNCHECKED);
    }

    /** Returns whether the position has a {@link Position#awaitedCheckpoint}. */
    public final boolean awaitsCheckpoint(int index) {
        return table.getDetails(index).awaitedCheckpoint() != null;
    }

    /** Returns the number of positions that have a seed, or a {@code speculative} one. */
    public final int countSeeds(boolean speculative) {
        return speculative ? speculativeSeedCount : seedCount;
    }

    /** A suspended group can still start at a site that has kept its offsets, and would skip a partition without one. */
    public final boolean acceptsNewOffsets(long timeMs) {
        return !isSuspended(timeMs) || (offsetCount > 0 && !local.hasRemovals);
    }

    /** Returns whether this site has no offset and no member of the group, and gets none unless the group is used again. */
    public final boolean isUnused(long timeMs) {
        return offsetCount == 0
                && local.memberTopics.isEmpty()
                && (!settings.included()
                        || isSuspended(timeMs)
                        || (facts.activeUntilMs() == 0 && facts.generation() != 0));
    }

    /** Returns whether the group's offsets may have expired or were deleted, so that no site restores or refreshes them. */
    public final boolean isSuspended(long timeMs) {
        return facts.hasPendingDeletion()
                || (facts.activeUntilMs() != 0 && timeMs - facts.activeUntilMs() > settings.offsetRetentionMs());
    }

    /**
     * Returns this site's checkpoints, or none while they must not leave it.
     *
     * @param firstImportExpected see {@link LogView#isFirstImportExpected}
     */
    public final List<Checkpoint> listExports(int index, boolean firstImportExpected) {
        if (!mayExport(index, firstImportExpected)) {
            return List.of();
        }
        List<Checkpoint> exports = new ArrayList<>(1);
        for (int slot = table.countCheckpoints(index) - 1; slot >= 0; slot--) {
            if (table.getVersion(index, slot).site().equals(settings.site())) {
                exports.add(table.readCheckpoint(index, slot));
            }
        }
        return exports;
    }

    /** Returns whether {@link #listExports} has this site's checkpoints. */
    public final boolean mayExport(int index, boolean firstImportExpected) {
        boolean mayBeDeleted = table.hasFlag(index, Flag.REMOVAL_UNCHECKED) && table.hasFlag(index, Flag.USED);
        return settings.included() && !mayBeDeleted && !isWithheld(index, firstImportExpected);
    }

    /** Returns whether the checkpoints at {@code index} wait for the store, or for the lineage that the first import returns. */
    public final boolean isWithheld(int index, boolean firstImportExpected) {
        return !isStored(index) || (firstImportExpected && table.hasFlag(index, Flag.PROVISIONAL));
    }

    /** Returns the facts, or null while they must not leave this site. Those of a group without a commit never do. */
    public final @Nullable GroupFacts findExportedFacts() {
        boolean known = facts.activeUntilMs() != 0 || facts.generation() != 0;
        return settings.included() && known && factsRevision <= storedRevision ? facts : null;
    }
}
