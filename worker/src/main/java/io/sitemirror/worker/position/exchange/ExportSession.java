package io.sitemirror.worker.position.exchange;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sitemirror.client.ClampedPosition;
import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.wire.CheckpointEncoder;
import io.sitemirror.worker.position.wire.MessageCompression;
import io.sitemirror.worker.proto.CheckpointRequest;
import io.sitemirror.worker.runtime.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Serves this worker's checkpoints to one worker of another site. It queues changed positions, not their values, and
 * sends one update per poll, so memory is bounded and a slow link carries current state instead of history.
 */
public final class ExportSession implements ConnectionHandler {
    private static final long MIN_UPDATE_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
    private static final long IDLE_UPDATE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    /** A shard that has not read to the end of its log for this long may have been fenced, and exports nothing. */
    private static final long MAX_TAIL_LAG_NANOS = Duration.ofSeconds(3).toNanos();

    private static final int MIN_TABLE_SIZE_FOR_RESET = 100_000;
    private static final int MAX_SHARD_COUNT = 1 << 16;

    /** The positions whose checkpoint of {@code darkSite} is still to be forwarded once. */
    private record RecentVersions(String darkSite, Set<PositionState> positions) {}

    private final Map<ExchangeShard, Set<PositionState>> unsentPositions = new LinkedHashMap<>();
    private final Map<ExchangeShard, String> forwardedSites = new HashMap<>();
    private final Map<ExchangeShard, RecentVersions> recentVersions = new HashMap<>();
    private final Connection connection;
    private final Scheduler clock;
    private final Runnable onSubscribed;
    private CheckpointEncoder encoder = new CheckpointEncoder();
    private BitSet sourceShards = new BitSet();
    private BitSet targetShards = new BitSet();
    private int targetShardCount = 1;
    private int tableSizeLimit = MIN_TABLE_SIZE_FOR_RESET;
    /** The peer's site while it requests its own checkpoints. */
    private @Nullable String returnedSite;

    private boolean pollPending;
    private boolean closed;
    private long pollNanos;
    private long targetSilenceMs;
    private long updateNanos;

    public ExportSession(Connection connection, Scheduler clock, Runnable onSubscribed) {
        this.onSubscribed = onSubscribed;
        this.connection = connection;
        this.clock = clock;
        updateNanos = clock.getNanoTime() - IDLE_UPDATE_INTERVAL_NANOS;
    }

    @Override
    public void onMessage(ByteBuf message) throws IOException {
        CheckpointRequest request = CheckpointRequest.parseFrom(message.nioBuffer());
        if (request.hasSubscribe()) {
            changeSubscription(request.getSubscribe());
            onSubscribed.run();
        } else if (request.hasPoll()) {
            pollPending = true;
            targetSilenceMs = request.getMaxSilenceMs();
            pollNanos = clock.getNanoTime();
        }
    }

    @Override
    public void onClose(Throwable cause) {
        closed = true;
    }

    public boolean isClosed() {
        return closed;
    }

    public void close() {
        connection.close();
    }

    /** Queues {@code changedPositions}, or all positions if {@code shard} is new to this session. */
    public void queueChanges(ExchangeShard shard, List<PositionState> changedPositions) {
        if (unsentPositions.containsKey(shard)) {
            updateForwardedSite(shard);
            shard.getState().presumedSeeds.recordPeerSilence(connection.getPeerSite(), targetSilenceMs);
            queuePositions(
                    shard,
                    changedPositions.stream()
                            .filter(position -> isTargeted(position.group, targetShards))
                            .toList());
        } else if (sourceShards.get(shard.getId().index())) {
            unsentPositions.put(shard, new LinkedHashSet<>());
            queueSnapshot(shard, targetShards);
        }
    }

    /** Answers the pending poll if there are changes or the connection has been idle. */
    public void sendUpdateIfDue() {
        unsentPositions.keySet().removeIf(shard -> !shard.isRunning());
        forwardedSites.keySet().retainAll(unsentPositions.keySet());
        recentVersions.keySet().retainAll(unsentPositions.keySet());
        long nowNanos = clock.getNanoTime();
        boolean idle = unsentPositions.values().stream().allMatch(Set::isEmpty);
        if (!pollPending
                || !connection.isWritable()
                || nowNanos - updateNanos < (idle ? IDLE_UPDATE_INTERVAL_NANOS : MIN_UPDATE_INTERVAL_NANOS)) {
            return;
        }
        resetObsoleteTables();
        BitSet completeShards = new BitSet();
        long completeNanos = nowNanos;
        for (ExchangeShard shard : List.copyOf(unsentPositions.keySet())) {
            if (shard.getCaughtUpNanos() > nowNanos - MAX_TAIL_LAG_NANOS && encodePositions(shard)) {
                long unconvertedNanos = shard.getOldestUnconvertedNanos();
                // While a replayed commit waits, the target keeps the time that the former owner reported.
                if (unconvertedNanos != Long.MIN_VALUE) {
                    completeShards.set(shard.getId().index());
                    completeNanos = Math.min(completeNanos, Math.min(shard.getCaughtUpNanos(), unconvertedNanos));
                }
            }
        }
        pollPending = false;
        updateNanos = encoder.isFull() ? updateNanos : nowNanos;
        connection.send(Unpooled.wrappedBuffer(MessageCompression.compress(encoder.finishUpdate()
                .setSendTimeMs(clock.getCurrentTimeMillis())
                .setCompleteShards(ByteString.copyFrom(completeShards.toByteArray()))
                .setCompleteAfterMs(Math.floorDiv(completeNanos - pollNanos, 1_000_000L))
                .build())));
    }

    private void changeSubscription(CheckpointRequest.Shards shards) throws IOException {
        if (shards.getTargetShardCount() <= 0 || shards.getTargetShardCount() > MAX_SHARD_COUNT) {
            throw new IOException("target_shard_count must be between 1 and " + MAX_SHARD_COUNT + ", found "
                    + shards.getTargetShardCount());
        }
        BitSet addedTargets = BitSet.valueOf(shards.getTargetShards().toByteArray());
        if (shards.getTargetShardCount() == targetShardCount) {
            addedTargets.andNot(targetShards);
        }
        returnedSite = shards.getReturnRequested() ? connection.getPeerSite() : null;
        targetShardCount = shards.getTargetShardCount();
        targetShards = BitSet.valueOf(shards.getTargetShards().toByteArray());
        sourceShards = BitSet.valueOf(shards.getSourceShards().toByteArray());
        unsentPositions
                .keySet()
                .removeIf(shard -> !sourceShards.get(shard.getId().index()));
        unsentPositions.keySet().forEach(shard -> queueSnapshot(shard, addedTargets));
    }

    private void updateForwardedSite(ExchangeShard shard) {
        String site = CheckpointRelay.findForwardedSite(shard, connection.getPeerSite(), targetSilenceMs);
        if (shard.getDarkSite() == null) {
            forwardedSites.remove(shard);
            recentVersions.remove(shard);
        } else if (site == null) {
            queueRecentVersions(shard);
        } else if (!site.equals(forwardedSites.put(shard, site))) {
            queueSnapshot(shard, targetShards);
        }
    }

    private void queueRecentVersions(ExchangeShard shard) {
        String darkSite = CheckpointRelay.findSharedDarkSite(shard, connection.getPeerSite(), targetSilenceMs);
        if (darkSite != null && !recentVersions.containsKey(shard)) {
            List<PositionState> positions =
                    CheckpointRelay.findGroupsWithRecentVersions(shard, clock.getNanoTime()).stream()
                            .filter(group -> isTargeted(group, targetShards))
                            .flatMap(group -> group.positions.values().stream())
                            .toList();
            recentVersions.put(shard, new RecentVersions(darkSite, new HashSet<>(positions)));
            Objects.requireNonNull(unsentPositions.get(shard)).addAll(positions);
        }
    }

    private void queueSnapshot(ExchangeShard shard, BitSet targets) {
        for (GroupState group : shard.getState().groups.values()) {
            if (isTargeted(group, targets)) {
                queuePositions(shard, group.positions.values());
            }
        }
    }

    private boolean isTargeted(GroupState group, BitSet targets) {
        return targets.get(ClampedPosition.getGroupPartition(group.name, targetShardCount));
    }

    private void queuePositions(ExchangeShard shard, Collection<PositionState> positions) {
        Set<PositionState> queue = Objects.requireNonNull(unsentPositions.get(shard));
        boolean relays = returnedSite != null || forwardedSites.containsKey(shard);
        for (PositionState position : positions) {
            if (relays
                    || position.findCheckpoint(shard.getState().getScope().site()) != null
                    || findLostCheckpoint(shard, position) != null) {
                queue.add(position);
            }
        }
    }

    /** Returns whether the shard's queue was emptied. The shard then becomes the last in order, so that none starves. */
    private boolean encodePositions(ExchangeShard shard) {
        MirrorScope scope = shard.getState().getScope();
        String forwardedSite = forwardedSites.get(shard);
        RecentVersions recent = forwardedSite == null ? recentVersions.get(shard) : null;
        Set<PositionState> queue = Objects.requireNonNull(unsentPositions.get(shard));
        for (Iterator<PositionState> positions = queue.iterator(); positions.hasNext(); positions.remove()) {
            if (encoder.isFull()) {
                return false;
            }
            PositionState position = positions.next();
            Checkpoint checkpoint = position.findCheckpoint(scope.site());
            OriginPartition origin = scope.findExportedOrigin(position.partition, connection.getPeerSite());
            if (checkpoint != null
                    && checkpoint.version().kind() == CheckpointVersion.Kind.RETIRED
                    && scope.isDeletedOrigin(
                            position.partition.topic(), checkpoint.position().topicId(), connection.getPeerSite())) {
                origin = new OriginPartition(scope.site(), position.partition.topic(), position.partition.partition());
                CheckpointVersion version = checkpoint.version();
                checkpoint = checkpoint.withVersion(
                        version.withDetails(version.details().withDeletedTopic()));
            }
            if (origin == null || !position.group.included) {
                continue;
            }
            if (checkpoint != null && position.isExportable()) {
                encoder.addCheckpoint(position.group.name, origin, checkpoint);
            }
            Checkpoint lost = findLostCheckpoint(shard, position);
            if (lost == null) {
                encodeRelayedCheckpoint(position, origin, returnedSite);
            } else {
                encoder.addCheckpoint(position.group.name, origin, lost);
            }
            encodeRelayedCheckpoint(position, origin, forwardedSite);
            if (recent != null && recent.positions().remove(position)) {
                encodeRelayedCheckpoint(position, origin, recent.darkSite());
            }
        }
        unsentPositions.remove(shard);
        unsentPositions.put(shard, queue);
        return true;
    }

    private @Nullable Checkpoint findLostCheckpoint(ExchangeShard shard, PositionState position) {
        return shard.getState().recovery.findLostCheckpoint(position, connection.getPeerSite());
    }

    private void encodeRelayedCheckpoint(PositionState position, OriginPartition origin, @Nullable String source) {
        Checkpoint checkpoint = CheckpointRelay.findRelayedCheckpoint(position, source);
        if (checkpoint != null) {
            encoder.addCheckpoint(position.group.name, origin, checkpoint);
        }
    }

    /** Starts new tables once most entries belong to deleted positions and past versions. */
    private void resetObsoleteTables() {
        if (encoder.getTableSize() > tableSizeLimit) {
            int positionCount = unsentPositions.keySet().stream()
                    .flatMap(shard -> shard.getState().groups.values().stream())
                    .mapToInt(group -> group.positions.size())
                    .sum();
            tableSizeLimit = MIN_TABLE_SIZE_FOR_RESET + 2 * positionCount;
            if (encoder.getTableSize() > tableSizeLimit) {
                encoder = new CheckpointEncoder();
            }
        }
    }
}
