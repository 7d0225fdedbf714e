package io.sitemirror.worker.position.exchange;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.position.wire.CheckpointEncoder;
import io.sitemirror.worker.position.wire.MessageCompression;
import io.sitemirror.worker.proto.CheckpointRequest;
import io.sitemirror.worker.proto.CheckpointUpdate;
import io.sitemirror.worker.runtime.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Serves this worker's checkpoints to one worker of another site. It queues changed positions, not their values, and
 * sends one update per poll, so memory is bounded and a slow link carries current state instead of history.
 */
public final class ExportSession implements ConnectionHandler, ExportTarget {
    private static final long MIN_UPDATE_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
    private static final long IDLE_UPDATE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    /** A shard that has not read to the end of its log for this long may have been fenced, and exports nothing. */
    private static final long MAX_TAIL_LAG_NANOS = Duration.ofSeconds(3).toNanos();

    /** A target that every site has served since has checkpoints within P5, or gains nothing from a relay. */
    private static final long RELAY_DELAY_NANOS = Duration.ofSeconds(3).toNanos();

    private static final int MIN_TABLE_SIZE_FOR_RESET = 100_000;

    /** Smaller tables outlast a shard's removal, because new ones repeat the details of all other positions. */
    private static final long MAX_RETAINED_TABLE_BYTES = 16 << 20;

    private static final int MAX_SHARD_COUNT = 1 << 16;

    private final Map<ExchangeShard, ShardExport> exports = new LinkedHashMap<>();
    private final Connection connection;
    private final Scheduler clock;
    private final Runnable onSubscribed;
    private CheckpointEncoder encoder = new CheckpointEncoder();
    private BitSet sourceShards = new BitSet();
    private BitSet targetShards = new BitSet();
    private int targetShardCount = 1;
    private int tableSizeLimit = MIN_TABLE_SIZE_FOR_RESET;
    private boolean returnRequested;
    private boolean acceptsFacts;
    private boolean pollPending;
    private boolean closed;
    private long pollNanos;
    private long targetSilenceMs;
    private boolean relayDue;

    /** When the target last subscribed, or resumed polling. Until then, it may have lacked only this site's updates. */
    private long resumeNanos;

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
            resumeNanos = clock.getNanoTime();
            onSubscribed.run();
        } else if (request.hasPoll()) {
            pollPending = true;
            targetSilenceMs = request.getMaxSilenceMs();
            long nowNanos = clock.getNanoTime();
            resumeNanos = nowNanos - pollNanos > RELAY_DELAY_NANOS ? nowNanos : resumeNanos;
            long relaySilenceMs = request.hasRelaySilenceMs() ? request.getRelaySilenceMs() : targetSilenceMs;
            relayDue = TimeUnit.MILLISECONDS.toNanos(relaySilenceMs) > RELAY_DELAY_NANOS
                    && (relayDue || nowNanos - resumeNanos > RELAY_DELAY_NANOS);
            pollNanos = nowNanos;
        }
    }

    @Override
    public void onClose(Throwable cause) {
        closed = true;
        // The shards reference this session for another minute.
        encoder = new CheckpointEncoder();
    }

    /** Returns the heap use of the encoder's tables. */
    public long getEncoderBytes() {
        return encoder.getSizeBytes();
    }

    public boolean isClosed() {
        return closed;
    }

    public void close() {
        connection.close();
    }

    /** Queues {@code changedPositions}, or all positions if {@code shard} is new to this session. */
    public void queueChanges(ExchangeShard shard, List<? extends ShardPosition> changedPositions) {
        ShardExport export = exports.get(shard);
        if (export != null) {
            export.queueChanges(changedPositions);
        } else if (sourceShards.get(shard.getId().index())) {
            export = shard.getState().createExport(this);
            exports.put(shard, export);
            export.queueSnapshot(this::includesGroup);
        }
    }

    @Override
    public String getSite() {
        return connection.getPeerSite();
    }

    @Override
    public boolean includesGroup(String group) {
        return isTargeted(group, targetShards);
    }

    @Override
    public boolean isReturnRequested() {
        return returnRequested;
    }

    @Override
    public boolean acceptsFacts() {
        return acceptsFacts;
    }

    @Override
    public long getMaxSilenceMs() {
        return targetSilenceMs;
    }

    @Override
    public boolean isRelayDue() {
        return relayDue;
    }

    /** Answers the pending polls of those {@code sessions} that have changes or have been idle. Encoding only reads the shards. */
    public static void sendDueUpdates(Scheduler scheduler, List<ExportSession> sessions, boolean parallel) {
        List<ExportSession> dueSessions =
                sessions.stream().filter(ExportSession::isUpdateDue).toList();
        Map<ExportSession, byte[]> updates = new ConcurrentHashMap<>();
        Consumer<ExportSession> encode = session -> updates.put(session, session.encodeUpdate());
        if (parallel) {
            scheduler.runInParallel(dueSessions, encode);
        } else {
            dueSessions.forEach(encode);
        }
        dueSessions.forEach(session -> session.connection.send(Unpooled.wrappedBuffer(updates.get(session))));
    }

    private boolean isUpdateDue() {
        if (exports.keySet().removeIf(shard -> !shard.isRunning())) {
            releaseLargeTables();
        }
        boolean idle = exports.values().stream().allMatch(ShardExport::isEmpty);
        return pollPending
                && connection.isWritable()
                && clock.getNanoTime() - updateNanos >= (idle ? IDLE_UPDATE_INTERVAL_NANOS : MIN_UPDATE_INTERVAL_NANOS);
    }

    private byte[] encodeUpdate() {
        long nowNanos = clock.getNanoTime();
        resetObsoleteTables();
        BitSet completeShards = new BitSet();
        long completeNanos = nowNanos;
        long openCommitNanos = Long.MAX_VALUE;
        for (ExchangeShard shard : List.copyOf(exports.keySet())) {
            openCommitNanos = Math.min(openCommitNanos, shard.getState().getOldestOpenCommitNanos());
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
        boolean truncated = encoder.isFull();
        updateNanos = truncated ? updateNanos : nowNanos;
        CheckpointUpdate.Builder update = encoder.finishUpdate().setTruncated(truncated);
        if (openCommitNanos != Long.MAX_VALUE) {
            update.setOpenCommitAfterMs(Math.floorDiv(openCommitNanos - pollNanos, 1_000_000L));
        }
        return MessageCompression.compress(update.setSendTimeMs(clock.getCurrentTimeMillis())
                .setCompleteShards(ByteString.copyFrom(completeShards.toByteArray()))
                .setCompleteAfterMs(Math.floorDiv(completeNanos - pollNanos, 1_000_000L))
                .build());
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
        BitSet removedTargets = (BitSet) targetShards.clone();
        acceptsFacts = shards.getAcceptsFacts();
        returnRequested = shards.getReturnRequested();
        targetShardCount = shards.getTargetShardCount();
        targetShards = BitSet.valueOf(shards.getTargetShards().toByteArray());
        sourceShards = BitSet.valueOf(shards.getSourceShards().toByteArray());
        removedTargets.andNot(targetShards);
        if (exports.keySet().removeIf(shard -> !sourceShards.get(shard.getId().index())) || !removedTargets.isEmpty()) {
            releaseLargeTables();
        }
        exports.values().forEach(export -> export.queueSnapshot(group -> isTargeted(group, addedTargets)));
    }

    private boolean isTargeted(String group, BitSet targets) {
        return targets.get(ClampedPosition.getGroupPartition(group, targetShardCount));
    }

    /** Returns whether the shard's queue was emptied. The shard then becomes the last in order, so that none starves. */
    private boolean encodePositions(ExchangeShard shard) {
        ShardExport export = Objects.requireNonNull(exports.get(shard));
        if (!export.encodePositions(encoder)) {
            return false;
        }
        exports.remove(shard);
        exports.put(shard, export);
        return true;
    }

    /** The heap budgets of both workers count a removed shard's positions as free. */
    private void releaseLargeTables() {
        if (encoder.getSizeBytes() + encoder.getMetadataLength() > MAX_RETAINED_TABLE_BYTES) {
            encoder = new CheckpointEncoder();
        }
    }

    /** Starts new tables once most entries belong to deleted positions and past versions. */
    private void resetObsoleteTables() {
        if (encoder.getTableSize() > tableSizeLimit) {
            int positionCount = exports.keySet().stream()
                    .mapToInt(shard -> shard.getState().countPositions())
                    .sum();
            tableSizeLimit = MIN_TABLE_SIZE_FOR_RESET + 2 * positionCount;
            if (encoder.getTableSize() > tableSizeLimit) {
                encoder = new CheckpointEncoder();
            }
        }
    }
}
