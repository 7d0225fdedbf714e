package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.FastPath;
import io.sitemirror.worker.position.core.GroupEvent;
import io.sitemirror.worker.position.core.GroupListener;
import io.sitemirror.worker.position.core.TranslationState;
import io.sitemirror.worker.position.wire.CheckpointDecoder;
import io.sitemirror.worker.position.wire.WireCheckpoint;
import io.sitemirror.worker.proto.ReplicatedGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Merges what other sites send, and collects the positions that the exports may have to relay or return. */
final class CheckpointImporter {
    /** Limits how long a return raises the checkpoint age. A site that no longer exports the position never answers. */
    private static final long RETURN_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    /**
     * A site has sent an outdated checkpoint at {@code arrivalNanos}, and no current one since.
     *
     * @param discardedSinceNanos a time before the commit that the merge has discarded, or the maximum if there is none
     */
    private record PendingReturn(long arrivalNanos, long discardedSinceNanos) {}

    private final Map<String, Map<TrackedPosition, PendingReturn>> pendingReturnsBySite = new HashMap<>();
    private final ToLongFunction<String> importedNanosBySite;
    private final GroupTable table;
    private final AdvanceRunner advances;
    private final OffsetTranslator offsets;
    private final PlanRunner planner;
    private Map<String, List<TrackedPosition>> changedPositions = new LinkedHashMap<>();
    private Map<String, Set<TrackedPosition>> outdatedPositions = new HashMap<>();
    private Map<String, List<TrackedPosition>> publishedChanges = Map.of();
    private Map<String, Set<TrackedPosition>> publishedReturns = Map.of();
    private boolean lookupStarted;

    CheckpointImporter(
            GroupTable table,
            AdvanceRunner advances,
            OffsetTranslator offsets,
            PlanRunner planner,
            ToLongFunction<String> importedNanosBySite) {
        this.importedNanosBySite = importedNanosBySite;
        this.table = table;
        this.advances = advances;
        this.offsets = offsets;
        this.planner = planner;
    }

    void importFacts(ReplicatedGroup message) {
        TrackedGroup group = table.findOrCreateGroup(message.getGroup());
        if (group != null) {
            table.applyEvent(group, new GroupEvent.FactsReceived(FactsCodec.decodeFacts(message)));
        }
    }

    void importRow(String sender, CheckpointDecoder.Row row) {
        if (!row.history().isEmpty() && table.getScope().includesPartition(row.partition())) {
            offsets.addHistoryEntries(row.partition(), row.history());
        } else if (!row.history().isEmpty()) {
            offsets.deferHistoryEntries(row.partition(), row.history());
        }
        TrackedGroup group = table.findOrCreateGroup(row.group());
        if (group == null) {
            return;
        }
        WireCheckpoint wire = row.checkpoint();
        VersionEntry entry = (VersionEntry) wire.version();
        Checkpoint checkpoint =
                entry.toCheckpoint(wire.position(), wire.historyId(), wire.metadata(), wire.transactionTimeMs());
        if (entry.legacy().converted()) {
            checkpoint = convertCheckpoint(group, row.partition(), entry, checkpoint, sender);
        }
        TrackedPosition position = checkpoint == null ? null : table.findOrCreatePosition(group, row.partition());
        if (checkpoint == null || position == null) {
            return;
        }
        Map<TrackedPosition, PendingReturn> pendingReturns = getPendingReturns(sender);
        PendingReturn formerReturn = !pendingReturns.isEmpty() && sender.equals(checkpoint.getSite())
                ? pendingReturns.remove(position)
                : null;
        if (FastPath.isKnown(group, position.index, checkpoint, !sender.equals(checkpoint.getSite()))) {
            return;
        }
        if (checkpoint.getLineage().generation() < group.getFacts().generation()) {
            // The sender has missed a delete-group command.
            table.positionsToExport.add(group.factsEntry);
        }
        boolean advanced = advances.tryReceive(position, checkpoint);
        int changes = advanced
                ? GroupListener.STORE
                : table.applyEvent(
                        group,
                        new GroupEvent.CheckpointReceived(
                                position.partition, checkpoint, table.clock.getCurrentTimeMillis()));
        if ((changes & GroupListener.RETURN) != 0 && sender.equals(checkpoint.getSite())) {
            outdatedPositions
                    .computeIfAbsent(sender, unused -> new LinkedHashSet<>())
                    .add(position);
            pendingReturns.put(position, createPendingReturn(position, checkpoint, formerReturn));
        }
        if ((changes & GroupListener.STORE) != 0) {
            PipelineTracker.recordArrival(position, checkpoint, advanced);

            changedPositions
                    .computeIfAbsent(checkpoint.getSite(), unused -> new ArrayList<>())
                    .add(position);
            // A copy's offset map is loaded by its first translation, but an origin's end is looked up for every
            // advance.
            if (position.state != TranslationState.EXACT || table.getScope().isOrigin(position.partition)) {
                lookupStarted |= advanced
                        ? planner.prefetchTranslation(position)
                        : planner.prefetchArrival(position, checkpoint);
            }
        }
    }

    /** Makes the imports since the last call the results of {@link #getChangedPositions} and {@link #getPositionsToReturn}. */
    void publishChanges() {
        pendingReturnsBySite.values().forEach(returns -> returns.keySet().removeIf(position -> position.removed));
        publishedChanges = changedPositions.isEmpty() ? Map.of() : changedPositions;
        publishedReturns = outdatedPositions.isEmpty() ? Map.of() : outdatedPositions;
        changedPositions = changedPositions.isEmpty() ? changedPositions : new LinkedHashMap<>();
        outdatedPositions = outdatedPositions.isEmpty() ? outdatedPositions : new HashMap<>();
    }

    /** Returns the changed positions by the site of the imported checkpoint. */
    Map<String, List<TrackedPosition>> getChangedPositions() {
        return publishedChanges;
    }

    /** Returns the positions in which {@code site} has sent a checkpoint that an earlier one of its own replaces. */
    Set<TrackedPosition> getPositionsToReturn(String site) {
        return publishedReturns.getOrDefault(site, Set.of());
    }

    /** Returns whether the last checkpoint that {@code site} has sent of its own in {@code position} was outdated. */
    boolean isReturnPending(String site, TrackedPosition position) {
        return getPendingReturns(site).containsKey(position);
    }

    /** Returns a time before the commit in {@code position} that {@code site} must send again after a return, or the maximum. */
    long getDiscardedNanos(String site, TrackedPosition position) {
        PendingReturn pending = getPendingReturns(site).get(position);
        return pending == null ? Long.MAX_VALUE : pending.discardedSinceNanos();
    }

    /** Returns a time before the oldest commit that {@code site} must send again after a return, or the maximum. */
    long getOldestDiscardedNanos(String site) {
        long nowNanos = table.clock.getNanoTime();
        long oldestNanos = Long.MAX_VALUE;
        for (PendingReturn pending : getPendingReturns(site).values()) {
            if (nowNanos - pending.arrivalNanos() < RETURN_TIMEOUT_NANOS) {
                oldestNanos = Math.min(oldestNanos, pending.discardedSinceNanos());
            }
        }
        return oldestNanos;
    }

    /** Returns whether a translation has begun to wait for a lookup since the last call. */
    boolean takeLookupStarted() {
        boolean started = lookupStarted;
        lookupStarted = false;
        return started;
    }

    private Map<TrackedPosition, PendingReturn> getPendingReturns(String site) {
        return pendingReturnsBySite.computeIfAbsent(site, unused -> new LinkedHashMap<>());
    }

    private PendingReturn createPendingReturn(
            TrackedPosition position, Checkpoint received, @Nullable PendingReturn former) {
        boolean discarded = position.readPosition().checkpoints.stream()
                .noneMatch(known -> known.getSite().equals(received.getSite())
                        && known.progress()
                                .position()
                                .equals(received.progress().position()));
        if (discarded && former != null && former.discardedSinceNanos() != Long.MAX_VALUE) {
            return former;
        }
        return new PendingReturn(
                table.clock.getNanoTime(),
                discarded ? importedNanosBySite.applyAsLong(received.getSite()) : Long.MAX_VALUE);
    }

    private @Nullable Checkpoint convertCheckpoint(
            TrackedGroup group, TopicPartition partition, VersionEntry entry, Checkpoint received, String sender) {
        TrackedPosition position = group.findTracked(partition);
        List<Checkpoint> known = position == null ? List.of() : position.readPosition().checkpoints;
        Checkpoint checkpoint = LegacyConverter.convertCheckpoint(received, entry.legacy(), known);
        if (checkpoint != null && sender.equals(entry.site())) {
            checkpoint = LegacyConverter.continueRevision(checkpoint, known);
        }
        boolean committed = checkpoint != null
                && sender.equals(entry.site())
                && !Checkpoint.merge(known, checkpoint).equals(known);
        table.applyEvent(
                group,
                new GroupEvent.FactsReceived(LegacyConverter.deriveFacts(
                        group, partition.topic(), entry, committed, known, table.clock.getCurrentTimeMillis())));
        return checkpoint;
    }
}
