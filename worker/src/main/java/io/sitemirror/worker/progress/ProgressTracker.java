package io.sitemirror.worker.progress;

import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.progress.ProgressKey.Kind;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.FlowStatus;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.status.StoredAges;
import io.sitemirror.worker.status.WorkerSample;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Components measure lag and age only from their takeover of a shard. Until they have caught up, this class continues
 * the figures that the previous owner stored. Thread-safe.
 */
final class ProgressTracker {

    /** A component's status includes a new shard after this time. */
    private static final long STATUS_DELAY_MS = 2_000;

    /** A checkpoint that waits for the end of local activity counts as imported, and reaches the stored state within this time. */
    private static final long MAX_UNSTORED_CHECKPOINT_MS = 10_000;

    /**
     * A shard of this worker.
     *
     * @param inheritedMs {@link Long#MAX_VALUE} once its own measurement applies
     * @param stableUntilMs like {@code completeUntilMs}, but also before the records that an open transaction held back
     * @param completeUntilMs {@link Long#MAX_VALUE} if it is unknown
     * @param firstCopy whether a partition may never have been complete, so that its lag says nothing about older records
     */
    private record Ownership(
            long takeoverMs, long inheritedMs, long completeUntilMs, long stableUntilMs, boolean firstCopy) {}

    private final String site;
    private final Membership membership;
    private final Function<ProgressKey, @Nullable Long> storedTimes;
    private Map<ProgressKey, Ownership> ownerships = Map.of();

    /** {@code storedTimes} returns null while they are loading, and {@link Long#MAX_VALUE} for an unknown shard. */
    ProgressTracker(String site, Membership membership, Function<ProgressKey, @Nullable Long> storedTimes) {
        this.site = site;
        this.membership = membership;
        this.storedTimes = storedTimes;
    }

    synchronized WorkerSample adjustSample(WorkerSample sample, long nowMs) {
        SiteAssignment assignment = membership.getAssignments().get().get(site);
        if (assignment == null) {
            // Without shards, the components' ages count from the worker's start.
            return sample.withCheckpoints(sample.checkpoints().stream()
                    .map(status -> status.withValidationAge(SiteStatus.Flow.UNKNOWN_LAG_MS))
                    .toList());
        }
        Map<ProgressKey, Ownership> previous = ownerships;
        ownerships = new HashMap<>();
        Update update = new Update(assignment, previous, nowMs);
        return new WorkerSample(
                sample.uptimeMs(),
                sample.flows().stream().map(update::continueLag).toList(),
                sample.checkpoints().stream()
                        // A worker without position shards imports nothing, and so knows no age.
                        .filter(status -> assignment.positionOwners().isEmpty()
                                || assignment.positionOwners().contains(membership.getSelf()))
                        .map(status -> update.continueAge(status, sample.isConnectedTo(status.source())))
                        .toList(),
                sample.traffic(),
                sample.unsent(),
                update.findStoredAges());
    }

    /** Returns the wall-clock time up to which each owned shard was complete in the last sample. */
    synchronized Map<ProgressKey, Long> getCompleteTimes() {
        Map<ProgressKey, Long> times = new HashMap<>();
        ownerships.forEach((key, ownership) -> {
            times.put(key, ownership.completeUntilMs() == Long.MAX_VALUE ? Long.MAX_VALUE : ownership.stableUntilMs());
            if (ownership.firstCopy() || hasStoredFirstCopy(key)) {
                times.put(key.toFirstCopyKey(), ownership.firstCopy() ? ownership.completeUntilMs() : Long.MAX_VALUE);
            }
        });
        return times;
    }

    private boolean hasStoredFirstCopy(ProgressKey key) {
        return key.kind() == Kind.RECORDS && !Objects.equals(storedTimes.apply(key.toFirstCopyKey()), Long.MAX_VALUE);
    }

    private final class Update {
        private final SiteAssignment assignment;
        private final Map<ProgressKey, Ownership> previous;
        private final long nowMs;

        Update(SiteAssignment assignment, Map<ProgressKey, Ownership> previous, long nowMs) {
            this.assignment = assignment;
            this.previous = previous;
            this.nowMs = nowMs;
        }

        FlowStatus continueLag(FlowStatus flow) {
            long lagMs =
                    continueAge(Kind.RECORDS, flow.origin(), flow.lagMs(), flow.heldMs(), !flow.initialCopyPending());
            long heldMs = ownerships.entrySet().stream()
                    .filter(entry -> entry.getKey().kind() == Kind.RECORDS
                            && entry.getKey().remoteSite().equals(flow.origin()))
                    .map(Map.Entry::getValue)
                    .filter(ownership -> ownership.stableUntilMs() < ownership.completeUntilMs())
                    .mapToLong(ownership -> nowMs - lagMs - ownership.stableUntilMs())
                    .max()
                    .orElse(ownerships.isEmpty() ? flow.heldMs() : 0);
            return flow.withLag(lagMs, Math.max(0, heldMs));
        }

        /** The additions do not affect readiness, and are not stored, so that they do not accumulate. */
        CheckpointStatus continueAge(CheckpointStatus status, boolean connected) {
            long ageMs =
                    continueAge(Kind.POSITIONS, status.source(), status.ageMs(), 0, status.initialImportComplete());
            CheckpointStatus continued =
                    status.validationDelayMs() > 0 ? status.withValidationAge(ageMs) : status.withAge(ageMs);
            if (status.initialImportComplete()) {
                return continued;
            }
            if (storedTimes.apply(new ProgressKey(Kind.POSITIONS, status.source(), 0)) == null
                    || hasShardWithoutTime(status.source())) {
                return continued.withValidationAge(SiteStatus.Flow.UNKNOWN_LAG_MS);
            }
            return connected || ageMs <= status.ageMs()
                    ? continued
                    : continued.withValidationAge(ageMs + MAX_UNSTORED_CHECKPOINT_MS);
        }

        private boolean hasShardWithoutTime(String source) {
            return ownerships.entrySet().stream()
                    .anyMatch(entry -> entry.getKey().remoteSite().equals(source)
                            && entry.getValue().completeUntilMs() == Long.MAX_VALUE);
        }

        long continueAge(Kind kind, String remoteSite, long measuredAgeMs, long heldMs, boolean caughtUp) {
            List<WorkerInfo> owners = getOwners(kind, remoteSite);
            Map<ProgressKey, Ownership> owned = new HashMap<>();
            for (int shard = 0; shard < owners.size(); shard++) {
                if (owners.get(shard).equals(membership.getSelf())) {
                    owned.computeIfAbsent(new ProgressKey(kind, remoteSite, shard), this::findOwnership);
                }
            }
            // Without a takeover, only a new partition can be one that has not caught up.
            boolean hasNewPartition = kind == Kind.RECORDS
                    && !caughtUp
                    && owned.values().stream().allMatch(ownership -> ownership.inheritedMs() == Long.MAX_VALUE);
            long measuredMs = nowMs - measuredAgeMs;
            long oldestMs = measuredMs;
            for (Map.Entry<ProgressKey, Ownership> entry : owned.entrySet()) {
                Ownership ownership = entry.getValue();
                boolean measured = caughtUp && measuredMs > ownership.takeoverMs();
                boolean superseded = caughtUp && measuredMs > ownership.takeoverMs() + STATUS_DELAY_MS;
                long inheritedMs = superseded ? Long.MAX_VALUE : ownership.inheritedMs();
                // Without an import or a stored time, the takeover would pass for the time of the last checkpoint.
                boolean timeUnknown = kind == Kind.POSITIONS && !caughtUp && inheritedMs == Long.MAX_VALUE;
                long completeUntilMs = timeUnknown ? Long.MAX_VALUE : Math.min(measuredMs, inheritedMs);
                // A new stream cannot tell the age of an open transaction, but what has arrived stays so.
                long stableUntilMs =
                        Math.min(completeUntilMs, Math.max(ownership.stableUntilMs(), measuredMs - heldMs));
                ownerships.put(
                        entry.getKey(),
                        new Ownership(
                                ownership.takeoverMs(),
                                inheritedMs,
                                completeUntilMs,
                                stableUntilMs,
                                hasNewPartition || (ownership.firstCopy() && !measured)));
                oldestMs = measured ? oldestMs : Math.min(oldestMs, inheritedMs);
            }
            return nowMs - oldestMs;
        }

        /** Returns the ages of the shards that {@link #continueAge} has not covered, or null while the times are loading. */
        @Nullable
        StoredAges findStoredAges() {
            StoredAges ages = new StoredAges(
                    new HashMap<>(),
                    new HashMap<>(),
                    ownerships.entrySet().stream()
                            .filter(entry -> entry.getValue().firstCopy())
                            .map(entry -> entry.getKey().remoteSite())
                            .collect(Collectors.toSet()),
                    assignment.generation());
            for (String remoteSite : assignment.sinkOwners().keySet()) {
                for (Kind kind : List.of(Kind.RECORDS, Kind.POSITIONS)) {
                    for (int shard = 0; shard < getOwners(kind, remoteSite).size(); shard++) {
                        ProgressKey key = new ProgressKey(kind, remoteSite, shard);
                        Long storedMs = storedTimes.apply(key);
                        if (storedMs == null) {
                            return null;
                        }
                        if (!ownerships.containsKey(key)) {
                            boolean isLeaderShard = kind == Kind.RECORDS
                                    && shard == getOwners(kind, remoteSite).size() - 1;
                            (kind == Kind.RECORDS ? ages.recordsMs() : ages.positionsMs())
                                    .computeIfAbsent(remoteSite, unused -> new HashMap<>())
                                    .put(
                                            isLeaderShard ? StoredAges.LEADER_SHARD : shard,
                                            storedMs == Long.MAX_VALUE || hasStoredFirstCopy(key)
                                                    ? Long.MAX_VALUE
                                                    : nowMs - storedMs);
                        }
                    }
                }
            }
            return ages;
        }

        /** The leader owns one more shard of records, which stands for the partitions without a copy. */
        private List<WorkerInfo> getOwners(Kind kind, String remoteSite) {
            if (kind == Kind.POSITIONS) {
                return assignment.positionOwners();
            }
            List<WorkerInfo> owners = new ArrayList<>(assignment.sinkOwners().getOrDefault(remoteSite, List.of()));
            if (!owners.isEmpty()) {
                owners.add(assignment.leader());
            }
            return owners;
        }

        private @Nullable Ownership findOwnership(ProgressKey key) {
            Long storedMs = previous.containsKey(key) ? null : storedTimes.apply(key);
            return storedMs == null
                    ? previous.get(key)
                    : new Ownership(
                            nowMs,
                            storedMs,
                            storedMs,
                            storedMs == Long.MAX_VALUE ? Long.MIN_VALUE : storedMs,
                            key.kind() == Kind.RECORDS && (storedMs == Long.MAX_VALUE || hasStoredFirstCopy(key)));
        }
    }
}
