package io.sitemirror.worker.position.exchange;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import io.sitemirror.worker.position.wire.CheckpointEncoder;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Exports a {@link ShardState}, and relays the checkpoints that {@link CheckpointRelay} selects. */
public final class LegacyExport implements ShardExport {
    private static final long BYPASS_DELAY_NANOS = Duration.ofMillis(1_500).toNanos();

    /** The positions whose checkpoint of {@code darkSite} is still to be forwarded once. */
    private record RecentVersions(String darkSite, Set<PositionState> positions) {}

    private final Set<PositionState> queue = new LinkedHashSet<>();
    private final ExchangeShard shard;
    private final ShardState state;
    private final ExportTarget target;
    private final Scheduler clock;
    private @Nullable String forwardedSite;
    private @Nullable RecentVersions recentVersions;
    private @Nullable String bypassedSite;
    private @Nullable Long bypassStartNanos;

    public LegacyExport(ExchangeShard shard, ShardState state, ExportTarget target, Scheduler clock) {
        this.shard = shard;
        this.state = state;
        this.target = target;
        this.clock = clock;
    }

    @Override
    public void queueChanges(List<? extends ShardPosition> positions) {
        updateForwardedSite();
        updateBypassedSite();
        state.presumedSeeds.recordPeerSilence(target.getSite(), target.getMaxSilenceMs());
        for (ShardPosition position : positions) {
            if (target.includesGroup(position.getGroupName())) {
                queuePosition((PositionState) position);
            }
        }
    }

    @Override
    public void queueSnapshot(Predicate<String> groupFilter) {
        for (GroupState group : state.groups.values()) {
            if (groupFilter.test(group.name)) {
                group.positions.values().forEach(this::queuePosition);
            }
        }
    }

    @Override
    public @Nullable String getBypassedSite() {
        return bypassedSite;
    }

    @Override
    public boolean isEmpty() {
        return queue.isEmpty();
    }

    @Override
    public boolean encodePositions(CheckpointEncoder encoder) {
        MirrorScope scope = state.getScope();
        String returnedSite = target.isReturnRequested() ? target.getSite() : null;
        RecentVersions recent = forwardedSite == null ? recentVersions : null;
        for (Iterator<PositionState> positions = queue.iterator(); positions.hasNext(); positions.remove()) {
            if (encoder.isFull()) {
                return false;
            }
            PositionState position = positions.next();
            Checkpoint checkpoint = position.findCheckpoint(scope.site());
            OriginPartition origin = scope.findExportedOrigin(position.partition, target.getSite());
            if (checkpoint != null
                    && checkpoint.version().kind() == CheckpointVersion.Kind.RETIRED
                    && scope.isDeletedOrigin(
                            position.partition.topic(), checkpoint.position().topicId(), target.getSite())) {
                origin = new OriginPartition(scope.site(), position.partition.topic(), position.partition.partition());
                CheckpointVersion version = checkpoint.version();
                checkpoint = checkpoint.withVersion(
                        version.withDetails(version.details().withDeletedTopic()));
            }
            if (origin == null || !position.group.included) {
                continue;
            }
            if (checkpoint != null && position.isExportable()) {
                encoder.addCheckpoint(position.group.name, origin, checkpoint.toWire());
            }
            Checkpoint lost = findLostCheckpoint(position);
            if (lost == null) {
                encodeRelayedCheckpoint(encoder, position, origin, returnedSite);
            } else {
                encoder.addCheckpoint(position.group.name, origin, lost.toWire());
            }
            encodeRelayedCheckpoint(encoder, position, origin, forwardedSite);
            encodeRelayedCheckpoint(encoder, position, origin, bypassedSite);
            if (recent != null && recent.positions().remove(position)) {
                encodeRelayedCheckpoint(encoder, position, origin, recent.darkSite());
            }
        }
        return true;
    }

    private void updateForwardedSite() {
        String site = CheckpointRelay.findForwardedSite(shard, target.getSite(), target.getMaxSilenceMs());
        if (shard.getDarkSite() == null) {
            forwardedSite = null;
            recentVersions = null;
        } else if (site == null) {
            queueRecentVersions();
        } else if (!site.equals(forwardedSite)) {
            forwardedSite = site;
            queueSnapshot(target::includesGroup);
        }
    }

    /** A site that returns from an outage reaches this one and the target at slightly different times. */
    private void updateBypassedSite() {
        String site = CheckpointRelay.findBypassedSite(shard, state.getScope(), target);
        long nowNanos = clock.getNanoTime();
        if (site == null) {
            bypassStartNanos = null;
            bypassedSite = null;
        } else if (bypassStartNanos == null) {
            bypassStartNanos = nowNanos;
        } else if (nowNanos - bypassStartNanos >= BYPASS_DELAY_NANOS) {
            state.importedChanges.requestPositions().stream()
                    .filter(position -> target.includesGroup(position.getGroupName()))
                    .forEach(queue::add);
            if (!site.equals(bypassedSite)) {
                bypassedSite = site;
                queueSnapshot(target::includesGroup);
            }
        }
    }

    private void queueRecentVersions() {
        String darkSite = CheckpointRelay.findSharedDarkSite(shard, target.getSite(), target.getMaxSilenceMs());
        if (darkSite != null && recentVersions == null) {
            List<PositionState> positions =
                    CheckpointRelay.findGroupsWithRecentVersions(shard, state, clock.getNanoTime()).stream()
                            .filter(group -> target.includesGroup(group.name))
                            .flatMap(group -> group.positions.values().stream())
                            .toList();
            recentVersions = new RecentVersions(darkSite, new HashSet<>(positions));
            queue.addAll(positions);
        }
    }

    private void queuePosition(PositionState position) {
        if (target.isReturnRequested()
                || forwardedSite != null
                || bypassedSite != null
                || position.findCheckpoint(state.getScope().site()) != null
                || findLostCheckpoint(position) != null) {
            queue.add(position);
        }
    }

    private @Nullable Checkpoint findLostCheckpoint(PositionState position) {
        return state.recovery.findLostCheckpoint(position, target.getSite());
    }

    private static void encodeRelayedCheckpoint(
            CheckpointEncoder encoder, PositionState position, OriginPartition origin, @Nullable String source) {
        Checkpoint checkpoint = CheckpointRelay.findRelayedCheckpoint(position, source);
        if (checkpoint != null) {
            encoder.addCheckpoint(position.group.name, origin, checkpoint.toWire());
        }
    }
}
