package io.sitemirror.worker.position;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.coordination.relay.RelayTransport;
import io.sitemirror.worker.kafka.PartitionMaps;
import io.sitemirror.worker.link.Requests;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginHistories;
import io.sitemirror.worker.position.exchange.BacklogGate;
import io.sitemirror.worker.position.exchange.ExportSession;
import io.sitemirror.worker.position.exchange.ImportDelayMonitor;
import io.sitemirror.worker.position.exchange.SiteImporter;
import io.sitemirror.worker.position.gateway.GatewayServer;
import io.sitemirror.worker.position.gateway.LogDescriber;
import io.sitemirror.worker.position.session.ShardContext;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.position.shell.MirrorScope;
import io.sitemirror.worker.position.shell.ShardEngine;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** A worker's position mirroring on one scheduler: connects its shards with the assignments and the other sites. */
final class PositionMirror {
    /** After a longer pause, the worker may have missed a leader change. */
    private static final long MAX_TICK_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

    /** A peer notices the latest leader change only with its next sample. */
    private static final Duration EPOCH_REFETCH_DELAY = Duration.ofSeconds(6);

    private static final Duration MAX_REFRESH_INTERVAL = Duration.ofHours(1);

    /** One position that cannot be translated delays readiness no longer than this. It keeps raising the age. */
    private static final long MAX_READINESS_DELAY_NANOS = Duration.ofSeconds(30).toNanos();

    private record StatusSnapshot(List<CheckpointStatus> entries, long nanoTime) {}

    private static final class Source {
        final SiteImporter importer;
        final ImportDelayMonitor delayMonitor = new ImportDelayMonitor();
        final DelayLogger delayLogger = new DelayLogger();
        long translatedCount;
        long translatedNanos;
        long silenceMs;
        boolean initialImportComplete;

        /** When all shards had first evaluated the full state. Positions that wait from later on do not delay readiness. */
        long snapshotNanos = Long.MAX_VALUE;

        Source(SiteImporter importer, long startNanos) {
            this.importer = importer;
            translatedNanos = startNanos;
        }
    }

    final RefillGate refillGate;
    final BacklogGate backlogGate = new BacklogGate();

    private final Map<String, Source> sources = new TreeMap<>();
    private final List<ExportSession> exports = new ArrayList<>();
    private final Set<TopicPartition> changedPartitions = PartitionMaps.createSet();
    private final Set<TopicPartition> invalidatedPartitions = PartitionMaps.createSet();
    private final List<Cancellable> registrations = new ArrayList<>();
    private final DelayLogger exportDelayLogger = new DelayLogger();
    private final String site;
    private final Scheduler scheduler;
    private final TickTimer tickTimer;
    private final OffsetTranslator offsets;
    private final Transport transport;
    private final Membership membership;
    private final ObservableValue<MirrorConfig> config;
    private final ObservableValue<TopicCatalog> catalog;
    private final ShardEngine.Factory engines;
    private final ShardSupervisor supervisor;
    final PositionsServer server;
    private final CopyEndClient copyEndClient;
    private final AdoptedRecordClient adoptedRecordClient;
    private final long startTimeMs;
    private Duration refreshInterval = MAX_REFRESH_INTERVAL;
    private List<WorkerInfo> localOwners = List.of();
    private long tickNanos;
    private boolean catalogLoaded;
    private boolean shardsEnabled;
    private volatile StatusSnapshot status = new StatusSnapshot(List.of(), 0);

    PositionMirror(
            String site,
            ShardContext context,
            Transport transport,
            Membership membership,
            ObservableValue<MirrorConfig> config,
            ObservableValue<TopicCatalog> catalog,
            long heapBytes) {
        engines = new ShardEngine.Factory(heapBytes);
        this.site = site;
        this.transport = new RelayTransport(site, transport, context.scheduler(), membership);
        this.membership = membership;
        this.config = config;
        this.catalog = catalog;
        scheduler = context.scheduler();
        offsets = context.offsets();
        tickTimer = new TickTimer(scheduler, this::runTick);
        startTimeMs = scheduler.getCurrentTimeMillis();
        tickNanos = scheduler.getNanoTime();
        supervisor = new ShardSupervisor(
                context,
                membership,
                MirrorScope.of(site, config.get(), catalog.get()),
                engines,
                tickTimer::requestTick,
                this::countTranslation);
        server = new PositionsServer(site, this, context, transport, config, catalog);
        copyEndClient = new CopyEndClient(scheduler, context.offsets(), server::queryCopyEnds);
        adoptedRecordClient = new AdoptedRecordClient(scheduler, context.offsets(), server);
        refillGate = new RefillGate(scheduler, context.problems(), server::queryLocalOwners);
        context.offsets()
                .setChangeListener((partition, invalidated) ->
                        (invalidated ? invalidatedPartitions : changedPartitions).add(partition));
    }

    /** Starts serving and reporting. */
    void start() {
        Requests.serve(transport, Service.POSITIONS, scheduler, server);
        transport.listen(Service.CHECKPOINTS, scheduler, connection -> {
            ExportSession session = new ExportSession(connection, scheduler, tickTimer::requestTick);
            exports.add(session);
            return session;
        });
        registrations.add(config.subscribe(scheduler, unused -> applyConfiguration()));
        registrations.add(catalog.subscribe(scheduler, unused -> applyConfiguration()));
        offsets.setCatalogListener(this::applyConfiguration);
        registrations.add(() -> offsets.setCatalogListener(() -> {}));
        registrations.add(membership.getAssignments().subscribe(scheduler, unused -> tickTimer.requestTick()));
        tickTimer.startTicks();
        applyConfiguration();
        runTick();
    }

    void serveGateways(OriginHistories histories) {
        new GatewayServer(
                        site,
                        new GatewayPositions(site, this),
                        new LogDescriber(scheduler, catalog, histories, offsets))
                .start(transport, scheduler);
    }

    /** Permits running the assigned shards, which need the internal topics. */
    void enableShards() {
        shardsEnabled = true;
        tickTimer.requestTick();
    }

    void close() {
        registrations.forEach(Cancellable::cancel);
        tickTimer.cancel();
        supervisor.setOwners(List.of());
        sources.values().forEach(source -> source.importer.close());
        exports.forEach(ExportSession::close);
    }

    /** Sets the local brokers' {@code offsets.retention.minutes}. */
    void setOffsetRetention(Duration retention) {
        refreshInterval = Collections.min(List.of(retention.dividedBy(3), MAX_REFRESH_INTERVAL));
        supervisor.setOffsetRetention(retention);
    }

    /** Returns one entry per other site. The ages also rise while this scheduler is stalled. Thread-safe. */
    List<CheckpointStatus> getStatus() {
        StatusSnapshot snapshot = status;
        long elapsedMs = TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime() - snapshot.nanoTime());
        return snapshot.entries().stream()
                .map(entry -> entry.withAge(entry.ageMs() + elapsedMs))
                .toList();
    }

    /** Thread-safe. */
    boolean isImportPending() {
        return supervisor.isImportPending();
    }

    /** Thread-safe. */
    boolean arePositionsBehind() {
        return backlogGate.arePositionsBehind();
    }

    List<PositionShard> getRunningShards() {
        return supervisor.getShards().stream().filter(PositionShard::isRunning).toList();
    }

    private void applyConfiguration() {
        MirrorConfig currentConfig = config.get();
        TopicCatalog currentCatalog = catalog.get();
        catalogLoaded |= currentCatalog.loaded();
        refillGate.applyCatalog(currentCatalog);
        supervisor.setScope(MirrorScope.of(site, currentConfig, currentCatalog));
        sources.forEach((name, source) -> {
            if (!currentConfig.sites().containsKey(name)) {
                source.importer.close();
            }
        });
        sources.keySet().retainAll(currentConfig.sites().keySet());
        currentConfig
                .getOtherSites(site)
                .forEach(name -> sources.computeIfAbsent(
                        name,
                        unused -> new Source(
                                new SiteImporter(transport, scheduler, site, name, engines::decodeVersion),
                                scheduler.getNanoTime())));
    }

    private void runTick() {
        List<WorkerInfo> owners = getOwners(site);
        boolean ownersChanged = shardsEnabled && catalogLoaded && !owners.equals(localOwners);
        if (ownersChanged || scheduler.getNanoTime() - tickNanos > MAX_TICK_DELAY_NANOS) {
            fetchEndedEpochs();
            scheduler.schedule(EPOCH_REFETCH_DELAY, this::fetchEndedEpochs);
        }
        tickNanos = scheduler.getNanoTime();
        if (ownersChanged) {
            localOwners = owners;
            supervisor.setOwners(owners);
        }
        List<PositionShard> shards = getRunningShards();
        List<PositionShard> assignedShards = supervisor.getShards();
        sources.forEach((name, source) -> source.importer.setEndpoints(getOwners(name), assignedShards));
        engines.setConnectionBytes(sumConnectionBytes());
        updateRelayRequests();
        for (PositionShard shard : shards) {
            Map<String, Long> receivedNanos = new HashMap<>();
            sources.forEach((name, source) ->
                    receivedNanos.compute(name, (key, absent) -> source.importer.getReceivedNanos(shard)));
            shard.importProgress.setReceived(receivedNanos);
        }
        supervisor.onPartitionsChanged(changedPartitions, invalidatedPartitions);
        changedPartitions.clear();
        invalidatedPartitions.clear();
        List<PositionShard> tickedShards = supervisor.runTickSlice(refreshInterval);
        refillGate.runTick();
        copyEndClient.runTick();
        adoptedRecordClient.runTick();
        exports.removeIf(ExportSession::isClosed);
        for (PositionShard shard : tickedShards) {
            if (shard.isRunning()) {
                List<? extends ShardPosition> changedPositions = shard.engine.takePositionsToExport();
                exports.forEach(export -> export.queueChanges(shard, changedPositions));
            }
        }
        ExportSession.sendDueUpdates(scheduler, exports, supervisor.isSaturated());
        if (!supervisor.isTickFinished()) {
            tickTimer.continueTick(this::runTick);
            return;
        }

        long statusNanos = scheduler.getNanoTime();
        status = new StatusSnapshot(
                sources.entrySet().stream()
                        .map(entry -> updateStatus(entry.getKey(), entry.getValue(), assignedShards))
                        .toList(),
                statusNanos);
        backlogGate.update(checkImportDelays(assignedShards), statusNanos);
        sources.forEach((name, source) ->
                source.delayLogger.checkImport(name, assignedShards, source.importer.getContactNanos(), statusNanos));
        exportDelayLogger.checkExport(getRunningShards(), statusNanos);
    }

    private long sumConnectionBytes() {
        return sources.values().stream()
                        .mapToLong(source -> source.importer.getDecoderBytes())
                        .sum()
                + exports.stream().mapToLong(ExportSession::getEncoderBytes).sum();
    }

    private void updateRelayRequests() {
        sources.values().forEach(source -> source.silenceMs = source.importer.getSilenceMs());
        for (Source relay : sources.values()) {
            relay.importer.setRelaySilenceMs(sources.values().stream()
                    .filter(source -> !source.equals(relay))
                    .mapToLong(source -> source.silenceMs)
                    .max()
                    .orElse(0));
        }
    }

    private void fetchEndedEpochs() {
        SiteAssignment assignment = membership.getAssignments().get().get(site);
        if (assignment != null) {
            server.fetchEndedEpochs(assignment.workers().stream()
                    .filter(worker -> !worker.equals(membership.getSelf()))
                    .toList());
        }
    }

    private boolean checkImportDelays(List<PositionShard> shards) {
        Set<Integer> overloadedShards = shards.stream()
                .filter(PositionShard::isOverloaded)
                .map(shard -> shard.getId().index())
                .collect(Collectors.toSet());
        boolean behind = false;
        for (Map.Entry<String, Source> entry : sources.entrySet()) {
            Map<Integer, Long> translatedNanos = new HashMap<>();
            for (PositionShard shard : shards) {
                Long shardNanos = shard.getTranslatedNanos(entry.getKey());
                translatedNanos.put(
                        shard.getId().index(), shardNanos == null ? ImportDelayMonitor.NOT_IMPORTED : shardNanos);
            }
            Source source = entry.getValue();
            behind |= source.delayMonitor.checkShards(
                    translatedNanos, overloadedShards, source.importer.getContactNanos(), scheduler.getNanoTime());
        }
        return behind;
    }

    private CheckpointStatus updateStatus(String name, Source source, List<PositionShard> shards) {
        long nowNanos = scheduler.getNanoTime();
        boolean complete = !localOwners.isEmpty();
        long translatedNanos = complete ? nowNanos : source.translatedNanos;
        long unvalidatedNanos = nowNanos;
        int groupCount = 0;
        int conflictCount = 0;
        long clampedCount = 0;
        for (PositionShard shard : shards) {
            ShardEngine.SourceFigures figures = shard.engine.getFigures(name);
            groupCount += figures.groupCount();
            conflictCount += figures.conflictGroupCount();
            clampedCount += figures.clampedCount();
            unvalidatedNanos = Math.min(unvalidatedNanos, figures.oldestUnvalidatedNanos());
            Long shardNanos = shard.getTranslatedNanos(name);
            translatedNanos = Math.min(translatedNanos, shardNanos == null ? source.translatedNanos : shardNanos);
            complete &= shardNanos != null;
        }
        source.translatedNanos = translatedNanos;
        unvalidatedNanos = Math.min(unvalidatedNanos, source.importer.findOldestOpenCommitNanos(translatedNanos));
        if (complete && !source.initialImportComplete) {
            source.snapshotNanos = Math.min(source.snapshotNanos, nowNanos);
            boolean pending = shards.stream()
                    .flatMap(shard -> Stream.of(name, site).map(shard.engine::getOldestPendingNanos))
                    .anyMatch(pendingNanos -> pendingNanos <= source.snapshotNanos);
            // After a short outage, the consumers that committed before it may have moved away.
            boolean imported = !pending && shards.stream().noneMatch(shard -> shard.isImportDeferred(startTimeMs));
            source.initialImportComplete = imported || nowNanos - source.snapshotNanos > MAX_READINESS_DELAY_NANOS;
        }
        return new CheckpointStatus(
                        name,
                        groupCount,
                        clampedCount,
                        conflictCount,
                        source.translatedCount,
                        TimeUnit.NANOSECONDS.toMillis(nowNanos - translatedNanos),
                        source.initialImportComplete)
                .withValidationAge(TimeUnit.NANOSECONDS.toMillis(nowNanos - unvalidatedNanos));
    }

    private void countTranslation(String sourceSite) {
        Source source = sources.get(sourceSite);
        if (source != null) {
            source.translatedCount++;
        }
    }

    List<WorkerInfo> getOwners(String name) {
        SiteAssignment assignment = membership.getAssignments().get().get(name);
        return assignment == null ? List.of() : assignment.positionOwners();
    }
}
