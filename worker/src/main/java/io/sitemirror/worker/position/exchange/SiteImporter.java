package io.sitemirror.worker.position.exchange;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.ReconnectingConnection;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.position.wire.CheckpointDecoder;
import io.sitemirror.worker.position.wire.MessageCompression;
import io.sitemirror.worker.position.wire.WireVersion;
import io.sitemirror.worker.proto.CheckpointGeneration;
import io.sitemirror.worker.proto.CheckpointRequest;
import io.sitemirror.worker.proto.CheckpointUpdate;
import io.sitemirror.worker.proto.ReplicatedGroup;
import io.sitemirror.worker.runtime.Scheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Subscribes this worker's shards to the checkpoints of one other site, with one connection per owner of their groups there.
 *
 * <p>A source shard's checkpoints are accepted only from its assigned owner, and each change of owner or connection
 * starts with the full state, so a delayed update of a previous owner cannot replace a newer one.
 */
public final class SiteImporter {
    /** Keeps an invalid value from overflowing. */
    private static final long MAX_OPEN_COMMIT_AGE_MS = TimeUnit.DAYS.toMillis(365);

    /** A smaller update takes only a few milliseconds, and arrives many times per second. */
    private static final int MIN_PARALLEL_ROW_COUNT = 8_000;

    /** The part of an update that concerns one local shard. */
    private record ShardUpdate(ExchangeShard shard, List<ReplicatedGroup> facts, List<CheckpointDecoder.Row> rows) {
        ShardUpdate(ExchangeShard shard) {
            this(shard, new ArrayList<>(), new ArrayList<>());
        }
    }

    /** All commits before {@code completeNanos} have arrived for the local shards in {@code targets}, at {@code arrivalNanos}. */
    private record Coverage(Map<Integer, ExchangeShard> targets, long completeNanos, long arrivalNanos) {}

    private final Map<WorkerInfo, Session> sessions = new LinkedHashMap<>();
    private final Map<Integer, Coverage> coverageBySourceShard = new HashMap<>();
    private final OpenCommitAge openCommits = new OpenCommitAge();
    private final Transport transport;
    private final Scheduler scheduler;
    private final String localSite;
    private final String sourceSite;
    private final Function<CheckpointGeneration, WireVersion> versionDecoder;
    private List<WorkerInfo> owners = List.of();
    private List<? extends ExchangeShard> shards = List.of();
    private Map<Integer, ExchangeShard> targets = Map.of();
    private int targetShardCount = 1;
    private long contactNanos = Long.MIN_VALUE;
    private long relaySilenceMs;

    public SiteImporter(
            Transport transport,
            Scheduler scheduler,
            String localSite,
            String sourceSite,
            Function<CheckpointGeneration, WireVersion> versionDecoder) {
        this.versionDecoder = versionDecoder;
        this.transport = transport;
        this.scheduler = scheduler;
        this.localSite = localSite;
        this.sourceSite = sourceSite;
    }

    /**
     * Subscribes the running ones of {@code assignedShards}. A loading shard's connections are opened in advance.
     *
     * @param newOwners the source's position owners
     */
    public void setEndpoints(List<WorkerInfo> newOwners, List<? extends ExchangeShard> assignedShards) {
        Map<Integer, ExchangeShard> newTargets = assignedShards.stream()
                .filter(ExchangeShard::isRunning)
                .collect(Collectors.toMap(shard -> shard.getId().index(), shard -> shard));
        if (owners.equals(newOwners) && shards.equals(assignedShards) && targets.equals(newTargets)) {
            return;
        }
        owners = newOwners;
        shards = assignedShards;
        for (Session session : List.copyOf(sessions.values())) {
            // An unused connection stays open, because a reloaded shard would otherwise wait for a handshake.
            if (!owners.contains(session.worker)) {
                session.connection.close();
                sessions.remove(session.worker);
            }
        }
        for (ExchangeShard shard : shards) {
            targetShardCount = shard.getId().count();
            getSourceShards(shard).forEach(index -> sessions.computeIfAbsent(owners.get(index), Session::new));
        }
        Map<Integer, ExchangeShard> retainedTargets = new HashMap<>(targets);
        if (retainedTargets.entrySet().retainAll(newTargets.entrySet()) && !retainedTargets.equals(newTargets)) {
            // A reloaded shard has lost what it received, and gets the full state only if it was unsubscribed.
            subscribeTargets(retainedTargets);
        }
        subscribeTargets(newTargets);
        // While the source is dark, nothing else would release the groups of an ended shard.
        coverageBySourceShard.replaceAll((index, coverage) ->
                new Coverage(retainTargets(coverage.targets()), coverage.completeNanos(), coverage.arrivalNanos()));
        sessions.values().forEach(session -> session.polledTargets = retainTargets(session.polledTargets));
    }

    /** Returns the heap use of the decoders' tables. */
    public long getDecoderBytes() {
        return sessions.values().stream()
                .mapToLong(session -> session.decoder.getSizeBytes())
                .sum();
    }

    /** Returns the time before which all commits of the source have reached {@code shard}, or null if there is none. */
    @Nullable
    public Long getReceivedNanos(ExchangeShard shard) {
        long receivedNanos = Long.MAX_VALUE;
        for (int index : getSourceShards(shard).toArray()) {
            Coverage coverage = findCoverage(index, shard);
            if (coverage == null) {
                return null;
            }
            receivedNanos = Math.min(receivedNanos, coverage.completeNanos());
        }
        return owners.isEmpty() ? null : receivedNanos;
    }

    /**
     * Returns for how long the source has not served some running shard, or the maximum if it never has. It serves a shard
     * by sending all checkpoints that it has, however old, or by continuing a state that exceeds one update.
     */
    public long getSilenceMs() {
        long servedNanos = owners.isEmpty() ? Long.MIN_VALUE : scheduler.getNanoTime();
        for (ExchangeShard shard : targets.values()) {
            for (int index : getSourceShards(shard).toArray()) {
                Coverage coverage = findCoverage(index, shard);
                long truncationNanos = Objects.requireNonNull(sessions.get(owners.get(index))).truncationNanos;
                servedNanos = Math.min(
                        servedNanos,
                        coverage == null ? truncationNanos : Math.max(truncationNanos, coverage.arrivalNanos()));
            }
        }
        return servedNanos == Long.MIN_VALUE
                ? Long.MAX_VALUE
                : TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime() - servedNanos);
    }

    /** Sets the highest {@link #getSilenceMs} of the other sources, whose checkpoints this one then relays. */
    public void setRelaySilenceMs(long silenceMs) {
        relaySilenceMs = silenceMs;
    }

    /** See {@link OpenCommitAge#findOldestNanos}. */
    public long findOldestOpenCommitNanos(long translatedNanos) {
        return openCommits.findOldestNanos(translatedNanos);
    }

    /** Returns when a worker of the source last accepted a connection or answered a poll. */
    public long getContactNanos() {
        return contactNanos;
    }

    public void close() {
        setEndpoints(List.of(), List.of());
    }

    private @Nullable Coverage findCoverage(int sourceIndex, ExchangeShard target) {
        Coverage coverage = coverageBySourceShard.get(sourceIndex);
        return coverage != null
                        && target.equals(coverage.targets().get(target.getId().index()))
                ? coverage
                : null;
    }

    private Map<Integer, ExchangeShard> retainTargets(Map<Integer, ExchangeShard> formerTargets) {
        Map<Integer, ExchangeShard> retained = new HashMap<>(formerTargets);
        retained.entrySet().retainAll(targets.entrySet());
        return retained;
    }

    private void subscribeTargets(Map<Integer, ExchangeShard> newTargets) {
        targets = newTargets;
        sessions.values().forEach(Session::sendSubscription);
    }

    /** Returns the source's shards that can hold groups of {@code shard}. With equal shard counts, a group has the same shard at both sites. */
    private IntStream getSourceShards(ExchangeShard shard) {
        return owners.size() == shard.getId().count()
                ? IntStream.of(shard.getId().index())
                : IntStream.range(0, owners.size());
    }

    private static ByteString encodeBits(IntStream indexes) {
        BitSet bits = new BitSet();
        indexes.forEach(bits::set);
        return ByteString.copyFrom(bits.toByteArray());
    }

    private final class Session implements ConnectionHandler {
        private final WorkerInfo worker;
        private final ReconnectingConnection connection;
        private CheckpointDecoder decoder = new CheckpointDecoder(localSite, sourceSite, versionDecoder);
        private Map<Integer, ExchangeShard> polledTargets = Map.of();
        private List<ExchangeShard> servedTargets = List.of();
        private long pollNanos;
        private long truncationNanos = Long.MIN_VALUE;

        Session(WorkerInfo worker) {
            this.worker = worker;
            connection = new ReconnectingConnection(
                    transport, scheduler, sourceSite, worker::address, Service.CHECKPOINTS, this);
        }

        @Override
        public void onOpen() {
            contactNanos = scheduler.getNanoTime();
            sendSubscription();
            sendPoll();
        }

        @Override
        public void onMessage(ByteBuf message) throws IOException {
            contactNanos = scheduler.getNanoTime();
            Map<Integer, ExchangeShard> answeredTargets = polledTargets;
            long answeredNanos = pollNanos;
            // The source encodes the next part of a large state while this one is imported.
            sendPoll();
            CheckpointUpdate update =
                    CheckpointUpdate.parseFrom(MessageCompression.decompress(ByteBufUtil.getBytes(message)));
            importUpdate(update.getFactsList(), decoder.decodeUpdate(update));
            if (update.hasOpenCommitAfterMs()) {
                long afterMs = Math.max(update.getOpenCommitAfterMs(), -MAX_OPEN_COMMIT_AGE_MS);
                openCommits.addReport(answeredNanos + TimeUnit.MILLISECONDS.toNanos(afterMs), contactNanos);
            }
            Coverage coverage = new Coverage(
                    answeredTargets,
                    Math.min(
                            scheduler.getNanoTime(),
                            answeredNanos + TimeUnit.MILLISECONDS.toNanos(update.getCompleteAfterMs())),
                    scheduler.getNanoTime());
            truncationNanos = update.getTruncated() ? scheduler.getNanoTime() : truncationNanos;
            BitSet.valueOf(update.getCompleteShards().toByteArray()).stream()
                    .filter(this::ownsShard)
                    .forEach(index -> coverageBySourceShard.put(index, coverage));
        }

        @Override
        public void onClose(Throwable cause) {
            decoder = new CheckpointDecoder(localSite, sourceSite, versionDecoder);
            servedTargets = List.of();
        }

        void sendSubscription() {
            if (!connection.isOpen()) {
                return;
            }
            List<ExchangeShard> previousTargets = servedTargets;
            servedTargets = targets.values().stream()
                    .filter(shard -> getSourceShards(shard).anyMatch(this::ownsShard))
                    .toList();
            servedTargets.stream()
                    .filter(shard -> !previousTargets.contains(shard))
                    .forEach(ExchangeShard::startCatchUp);
            connection.send(CheckpointRequest.newBuilder()
                    .setSubscribe(CheckpointRequest.Shards.newBuilder()
                            .setTargetShardCount(targetShardCount)
                            .setReturnRequested(targets.values().stream().anyMatch(ExchangeShard::isReturnPending))
                            .setAcceptsFacts(true)
                            .setTargetShards(
                                    encodeBits(targets.keySet().stream().mapToInt(Integer::intValue)))
                            .setSourceShards(
                                    encodeBits(IntStream.range(0, owners.size()).filter(this::ownsShard))))
                    .build());
        }

        private void importUpdate(List<ReplicatedGroup> allFacts, List<CheckpointDecoder.Row> rows) {
            Map<ExchangeShard, ShardUpdate> updates = new LinkedHashMap<>();
            for (ReplicatedGroup facts : allFacts) {
                ExchangeShard target = findTarget(facts.getGroup());
                if (target != null) {
                    updates.computeIfAbsent(target, ShardUpdate::new).facts().add(facts);
                }
            }
            for (CheckpointDecoder.Row row : rows) {
                ExchangeShard target = findTarget(row.group());
                if (target != null) {
                    updates.computeIfAbsent(target, ShardUpdate::new).rows().add(row);
                }
            }

            Map<ExchangeShard, RuntimeException> faults = Collections.synchronizedMap(new LinkedHashMap<>());
            if (allFacts.size() + rows.size() < MIN_PARALLEL_ROW_COUNT) {
                updates.values().forEach(update -> importPart(update, faults));
            } else {
                scheduler.runInParallel(List.copyOf(updates.values()), update -> importPart(update, faults));
            }
            faults.forEach(ExchangeShard::failWithFault);
        }

        private void importPart(ShardUpdate update, Map<ExchangeShard, RuntimeException> faults) {
            ExchangeState state = update.shard().getState();
            try {
                update.facts().forEach(facts -> state.importFacts(sourceSite, facts));
                update.rows().forEach(row -> state.importRow(sourceSite, row));
            } catch (RuntimeException fault) {
                faults.put(update.shard(), fault);
            }
        }

        private void sendPoll() {
            polledTargets = targets;
            pollNanos = scheduler.getNanoTime();
            connection.send(CheckpointRequest.newBuilder()
                    .setPoll(true)
                    .setRelaySilenceMs(relaySilenceMs)
                    .setMaxSilenceMs(targets.values().stream()
                            .mapToLong(ExchangeShard::getMaxSilenceMs)
                            .max()
                            .orElse(0))
                    .build());
        }

        /** Returns the local shard of {@code group}, or null if that has ended, or it or the worker's shard is assigned elsewhere. */
        private @Nullable ExchangeShard findTarget(String group) {
            ExchangeShard target = targets.get(ClampedPosition.getGroupPartition(group, targetShardCount));
            return target != null
                            && target.isRunning()
                            && ownsShard(ClampedPosition.getGroupPartition(group, owners.size()))
                    ? target
                    : null;
        }

        private boolean ownsShard(int index) {
            return index < owners.size() && owners.get(index).equals(worker);
        }
    }
}
