package io.sitemirror.worker.cli;

import io.sitemirror.worker.budget.LinkBudgets;
import io.sitemirror.worker.config.ConfigReloader;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.GroupMembership;
import io.sitemirror.worker.coordination.WarmUp;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.http.HttpEndpoints;
import io.sitemirror.worker.http.StatusService;
import io.sitemirror.worker.http.WorkerQueries;
import io.sitemirror.worker.kafka.DescriptorMonitor;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.log.LogClients;
import io.sitemirror.worker.link.netty.NettyTransport;
import io.sitemirror.worker.link.striping.StripedTransport;
import io.sitemirror.worker.migration.AdoptedRecordService;
import io.sitemirror.worker.migration.CompatibilityTopics;
import io.sitemirror.worker.migration.MirrorMakerAdopter;
import io.sitemirror.worker.migration.PeerRecordAdopter;
import io.sitemirror.worker.offsetsync.service.OffsetSyncs;
import io.sitemirror.worker.overview.OverviewService;
import io.sitemirror.worker.overview.SiteClient;
import io.sitemirror.worker.position.CheckpointService;
import io.sitemirror.worker.position.query.PositionsClient;
import io.sitemirror.worker.progress.IncidentLog;
import io.sitemirror.worker.progress.MissingCopyTracker;
import io.sitemirror.worker.progress.ProgressLog;
import io.sitemirror.worker.retention.RetentionService;
import io.sitemirror.worker.route.ElectionService;
import io.sitemirror.worker.route.RouteService;
import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.sink.Sink;
import io.sitemirror.worker.source.SourceService;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.status.WorkerReporter;
import io.sitemirror.worker.status.WorkerSample;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.InternalTopics;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.catalog.CatalogStore;
import io.sitemirror.worker.topic.reconcile.TopicManager;
import io.sitemirror.worker.verify.DigestPrefixAuditor;
import io.sitemirror.worker.verify.DigestService;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.kafka.clients.admin.Admin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a worker's components in dependency order, and stops them in reverse. */
final class Worker {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

    /** After leaving its group, a worker keeps serving for this long while other sites move to its successors. */
    private static final Duration HANDOVER_INTERVAL = Duration.ofSeconds(1);

    private record SharedServices(
            ObservableValue<MirrorConfig> config,
            KafkaClients clients,
            LogClients logClients,
            Admin admin,
            NettyTransport transport,
            GroupMembership membership,
            ObservableValue<TopicCatalog> catalog,
            TopicManager topics,
            RetentionService retention,
            InternalTopics internalTopics) {}

    private record MirrorServices(SourceService source, Sink sink, CheckpointService checkpoints) {}

    private final ProblemRegistry problems = new ProblemRegistry();
    private final Deque<AutoCloseable> components = new ConcurrentLinkedDeque<>();
    private final long startNanos = System.nanoTime();

    /**
     * Starts all components even if the brokers or other sites are unreachable.
     *
     * @return a future that completes with a message if the worker must exit
     * @throws IOException if the TLS files are unusable or an address cannot be bound
     */
    CompletableFuture<String> start(LocalSite localSite, WorkerAddresses addresses)
            throws IOException, InterruptedException {
        String site = localSite.name();
        ObservableValue<MirrorConfig> config = new ObservableValue<>(localSite.config());
        WorkerInfo self = WorkerInfo.create(addresses.advertised(), new SecureRandom().nextLong());

        Future<NettyTransport> transportStart = startTransport(site, config, addresses, problems);
        LibraryPreloader.waitForKafkaAndCodecs();
        BrokerAccess brokerAccess = register(new BrokerAccess(localSite, config::get, problems));
        KafkaClients clients = brokerAccess.getClients();
        Admin admin = createAdmin(clients, "admin");
        KafkaClients catalogClients = clients.withShortRequestTimeout();
        Admin catalogAdmin = createAdmin(catalogClients, "catalog");
        InternalTopics internalTopics = register(new InternalTopics(catalogAdmin, config, problems));
        CatalogStore catalogStore =
                register(CatalogStore.start(site, config, catalogClients, catalogAdmin, internalTopics, problems));
        ObservableValue<TopicCatalog> catalog = catalogStore.getCatalog();

        // Both addresses are bound before it joins, so that a worker that cannot start never takes shards.
        NettyTransport transport = register(waitForTransport(transportStart));
        transport.setStoredClusterIds(catalogStore::findClusterId);
        HttpEndpoints http = register(HttpEndpoints.bind(addresses.http()));
        WarmUp warmUp = new WarmUp();
        GroupMembership membership =
                GroupMembership.start(site, self, config, clients, transport, catalogStore, problems, warmUp);
        register(LinkBudgets.start(site, config, transport, transport.getPacers(), membership, problems));
        OffsetSyncs offsetSyncs = register(OffsetSyncs.start(config, clients, internalTopics, catalog, problems));
        IncidentLog.start(offsetSyncs.getLogClients(), internalTopics, problems);
        offsetSyncs.followLeadership(site, membership);
        RetentionService retention = register(RetentionService.start(
                site,
                config,
                clients,
                admin,
                transport,
                membership,
                catalogStore,
                offsetSyncs,
                internalTopics,
                problems));
        TopicManager topics = register(TopicManager.start(
                site,
                config,
                clients,
                admin,
                transport,
                membership,
                catalogStore,
                new MirrorMakerAdopter(
                        admin, clients, origin -> config.get().migration().getConnector(origin, site)),
                register(new PeerRecordAdopter(
                        admin, clients, catalogStore, AdoptedRecordService.createClient(transport, membership))),
                retention::getLimits,
                retention::mayRetainFormerRecords,
                retention::findFormerTopics,
                (origin, compacted) -> DigestService.findCompactedTopics(transport, membership, origin, compacted),
                problems));
        SharedServices shared = new SharedServices(
                config,
                clients,
                offsetSyncs.getLogClients(),
                admin,
                transport,
                membership,
                catalog,
                topics,
                retention,
                internalTopics);
        MirrorServices mirror = startMirroring(site, shared, catalogStore, offsetSyncs);
        startOperations(localSite, addresses, http, warmUp, mirror, shared);

        components.push(() -> handOverShards(membership));
        LOG.info("Worker of site {} started: {}", site, addresses);
        return catalogStore
                .getFatalError()
                .applyToEither(brokerAccess.watchProtocol(() -> catalog.get().loaded()), message -> message);
    }

    /** Starts the copying of records and positions. */
    private MirrorServices startMirroring(
            String site, SharedServices shared, CatalogStore catalogStore, OffsetSyncs offsetSyncs) {
        ObservableValue<MirrorConfig> config = shared.config();
        KafkaClients clients = shared.clients();
        NettyTransport transport = shared.transport();
        GroupMembership membership = shared.membership();
        ObservableValue<TopicCatalog> catalog = shared.catalog();
        StripedTransport dataTransport = new StripedTransport(transport);
        Sink sink = register(Sink.start(
                site,
                config,
                clients,
                dataTransport,
                membership,
                catalog,
                catalogStore,
                register(DigestPrefixAuditor.create(clients, transport, membership)),
                offsetSyncs::createRecorder,
                problems));
        CheckpointService checkpoints = register(CheckpointService.start(
                site,
                config,
                clients,
                shared.admin(),
                transport,
                membership,
                catalog,
                problems,
                shared.internalTopics(),
                offsetSyncs::createTranslator,
                catalogStore::storeRefillRelease));
        checkpoints.serveGateways(offsetSyncs.getOriginHistories());
        sink.deferCopyingWhile(checkpoints::isImportPending);
        sink.holdCopiesWhile(checkpoints::isRefillHeld);
        BooleanSupplier backlogYields = () -> checkpoints.mustBacklogsYield(clients.isContended());
        sink.throttleBacklogWhile(backlogYields);
        SourceService source = register(SourceService.start(
                site,
                config,
                clients,
                dataTransport,
                catalog,
                sink.getCopyStates(),
                offsetSyncs.getOriginHistories(),
                problems,
                backlogYields));
        return new MirrorServices(source, sink, checkpoints);
    }

    /** Starts what operators use: status, configuration reloads and verification. */
    private void startOperations(
            LocalSite localSite,
            WorkerAddresses addresses,
            HttpEndpoints http,
            WarmUp warmUp,
            MirrorServices mirror,
            SharedServices shared) {
        String site = localSite.name();
        ObservableValue<MirrorConfig> config = shared.config();
        NettyTransport transport = shared.transport();
        GroupMembership membership = shared.membership();
        ScheduledExecutorService operations = DaemonThreads.createScheduledExecutor("operations");
        Supplier<WorkerSample> sampler = () -> new WorkerSample(
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                mirror.sink().getStatus(),
                mirror.checkpoints().getStatus(),
                transport.getTraffic(),
                mirror.source().getUnsent());
        MissingCopyTracker missingCopies = new MissingCopyTracker(
                site,
                membership,
                config,
                shared.catalog(),
                shared.topics()::getExports,
                shared.topics()::getRelayedExports);
        ProgressLog progress = ProgressLog.start(
                site,
                shared.logClients(),
                shared.internalTopics(),
                membership,
                () -> missingCopies.adjustSample(sampler.get()));
        WorkerReporter reporter = new WorkerReporter(
                () -> progress.createSample()
                        .withSizeMargins(shared.topics().getSizeMarginsMs())
                        .withTimeMargins(shared.topics().getTimeMarginsMs()),
                problems);
        StatusService status = new StatusService(site, config, transport, membership, reporter);
        operations.scheduleWithFixedDelay(reporter::recordSample, 0, 1, TimeUnit.SECONDS);
        startLimitMonitors(operations, shared.clients(), addresses.advertised());
        operations.scheduleWithFixedDelay(
                new ConfigReloader(localSite.configFile(), site, config, problems)::pollFile,
                0,
                400,
                TimeUnit.MILLISECONDS);
        warmUp.start(
                operations, sampler, () -> membership.getAssignments().get().containsKey(site));
        status.serve(
                operations,
                new OverviewService(new OverviewService.Context(
                        site,
                        config,
                        shared.catalog(),
                        transport,
                        membership,
                        status::collectSiteStatus,
                        mirror.sink()::describeTopics)));
        register(CompatibilityTopics.start(new CompatibilityTopics.Context(
                site,
                config,
                shared.clients(),
                shared.admin(),
                membership,
                shared.catalog(),
                shared.internalTopics(),
                status::collectSiteStatus,
                problems)));
        RouteService.Context routes = new RouteService.Context(
                site,
                config,
                shared.clients(),
                shared.admin(),
                transport,
                membership,
                shared.catalog(),
                shared.topics(),
                shared.internalTopics(),
                problems);
        register(RouteService.start(routes, operations));
        register(new ElectionService(routes));
        register(new DigestService(
                        site,
                        config,
                        shared.clients(),
                        new TopicAdmin(shared.admin(), shared.clients()),
                        transport,
                        membership,
                        shared.catalog(),
                        shared.retention()::describeCopyEnds))
                .serve(operations);
        register(new AdoptedRecordService(config, shared.catalog(), shared.clients()))
                .serve(transport, operations);
        serveHttp(http, status, addresses.advertised(), site, shared, mirror.checkpoints());
    }

    private void startLimitMonitors(ScheduledExecutorService operations, KafkaClients clients, HostPort address) {
        operations.scheduleWithFixedDelay(
                () -> clients.getThrottleMonitor().publishProblems(problems, System.nanoTime()),
                1,
                1,
                TimeUnit.SECONDS);
        operations.scheduleWithFixedDelay(
                () -> DescriptorMonitor.checkProcess(problems, address.toString(), clients.getBrokerCount()),
                1,
                3,
                TimeUnit.SECONDS);
    }

    private static void serveHttp(
            HttpEndpoints http,
            StatusService status,
            HostPort address,
            String site,
            SharedServices shared,
            CheckpointService checkpoints) {
        PositionsClient positions = new PositionsClient(shared.transport(), site, List.of(address));
        http.serve(
                status,
                groupId -> PositionsCommand.createTable(positions.getPositions(groupId)),
                positions::planFailover,
                new WorkerQueries(
                        new SiteClient(shared.transport(), site, address, positions),
                        shared.config(),
                        shared.membership(),
                        () -> checkpoints.mustBacklogsYield(/* contended= */ true)));
    }

    /** Hands the shards over and stops all components. */
    void stop() {
        for (AutoCloseable component = components.poll(); component != null; component = components.poll()) {
            try {
                component.close();
            } catch (Exception e) {
                LOG.warn("Cannot stop {}", component.getClass().getSimpleName(), e);
            }
        }
        LOG.info("Worker stopped");
    }

    private static Future<NettyTransport> startTransport(
            String site, ObservableValue<MirrorConfig> config, WorkerAddresses addresses, ProblemRegistry problems) {
        FutureTask<NettyTransport> transportStart = new FutureTask<>(() -> {
            LibraryPreloader.waitForNettyAndCodecs();
            return NettyTransport.start(site, config, addresses.listen(), problems);
        });
        DaemonThreads.createThread("link-start", transportStart).start();
        return transportStart;
    }

    private static NettyTransport waitForTransport(Future<NettyTransport> transportStart)
            throws IOException, InterruptedException {
        try {
            return transportStart.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw ExceptionUtils.asRuntimeException(e.getCause());
        }
    }

    private static void handOverShards(GroupMembership membership) throws InterruptedException {
        membership.close();
        Thread.sleep(HANDOVER_INTERVAL.toMillis());
    }

    private Admin createAdmin(KafkaClients clients, String name) {
        Admin admin = clients.createAdmin(name);
        components.push(() -> admin.close(Duration.ZERO));
        return admin;
    }

    private <T extends AutoCloseable> T register(T component) {
        components.push(component);
        return component;
    }
}
