package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.coordination.relay.RelayTransport;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.metadata.TopicLister;
import io.sitemirror.worker.kafka.metadata.TopicLister.ListedTopic;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.CopyLimits;
import io.sitemirror.worker.topic.FormerTopics;
import io.sitemirror.worker.topic.LocalAcls;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.BackgroundThread;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.catalog.CatalogEntry.DeliveredOffsets;
import io.sitemirror.worker.topic.catalog.CatalogStore;
import io.sitemirror.worker.topic.export.ExportPublisher;
import io.sitemirror.worker.topic.export.ExportSubscriptions;
import io.sitemirror.worker.topic.export.RelayedTopics;
import io.sitemirror.worker.topic.export.SiteExports;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges topic lists with the other sites on an event loop. While this worker is the leader, a second thread
 * repeats the reconciliation cycle: list the local topics, then update the ACLs, the catalog and the copies.
 */
public final class TopicManager implements AutoCloseable {
    private static final long MIN_CYCLE_INTERVAL_MS = 1_000;
    private static final long MAX_CYCLE_INTERVAL_MS = 3_000;

    /** The cost of a listing is proportional to the partition count, so large clusters are listed less often. */
    private static final long LISTED_PARTITIONS_PER_MS = 30;

    /** Keeps the names within one message. */
    private static final int MAX_UNPURGED_TOPIC_COUNT = 4_000;

    private final BackgroundThread reconcilerThread = new BackgroundThread("topic-reconciler");
    private final Semaphore cycleRequests = new Semaphore(0);
    private final ReconcilerContext context;
    private final Membership membership;
    private final KafkaEventLoop eventLoop;
    private final ExportPublisher publisher;
    private final ExportSubscriptions subscriptions;
    private final RelayedTopics relayedTopics;
    private final TopicDiscovery discovery;
    private final CompactionPauses compactionPauses;
    private final CopyReconciler copyReconciler;
    private final AclReconciler aclReconciler;
    private final CopyAdmission admission;
    private final HiddenTopicMonitor hiddenTopics;
    private final List<Cancellable> observers = new ArrayList<>();
    private final DeletedTopicAcls deletedTopicAcls = new DeletedTopicAcls();
    private final RecordSizeSampler recordSizes;
    private final SizeMarginEstimator sizeMargins = new SizeMarginEstimator();
    private final TimeMarginEstimator timeMargins = new TimeMarginEstimator();
    private final Function<RemoteTopic, FormerTopics> findFormerTopics;
    private volatile Map<String, Long> sizeMarginsMs = Map.of();
    private volatile Map<String, Long> timeMarginsMs = Map.of();

    /** By the name of a local copy, as of the last cycle. */
    private volatile Map<String, FormerTopics> formerTopics = Map.of();

    /** The exports other than topics; null until this worker, as the leader, has tried to read the ACLs. */
    private volatile @Nullable SiteExports leaderExports;

    /** As of the last listing. The catalog may have gained them since. */
    private volatile List<OriginTopic> unexportedTopics = List.of();

    private volatile @Nullable LocalAcls localAcls;

    private long cycleIntervalMs = MIN_CYCLE_INTERVAL_MS;

    private TopicManager(
            ReconcilerContext context,
            KafkaEventLoop eventLoop,
            Admin admin,
            Transport transport,
            Membership membership,
            CopyAdopter adopter,
            PeerAdopter peerAdopter,
            Function<RemoteTopic, FormerTopics> findFormerTopics,
            CompactionPauses.PolicyLookup policyLookup) {
        this.findFormerTopics = findFormerTopics;
        this.context = context;
        this.eventLoop = eventLoop;
        this.membership = membership;
        Transport relayTransport = new RelayTransport(context.site(), transport, eventLoop, membership);
        publisher = new ExportPublisher(relayTransport, eventLoop);
        subscriptions = new ExportSubscriptions(relayTransport, eventLoop, cycleRequests::release);
        relayedTopics = new RelayedTopics(
                context.site(), context.config()::get, transport, eventLoop, subscriptions, cycleRequests::release);
        discovery = new TopicDiscovery(context);
        hiddenTopics = new HiddenTopicMonitor(context, admin);
        compactionPauses = new CompactionPauses(context.nanoClock(), policyLookup);
        copyReconciler = new CopyReconciler(context, adopter, peerAdopter, compactionPauses);
        ClusterSettingsCache settings = new ClusterSettingsCache(admin, context.nanoClock());
        aclReconciler = new AclReconciler(context, admin, settings);
        admission = new CopyAdmission(context, settings, aclReconciler::findWorkerPrincipal);
        recordSizes = new RecordSizeSampler(context);
    }

    /** Starts both threads. The results appear in the catalog of every worker's {@link CatalogStore}. */
    public static TopicManager start(
            String site,
            ObservableValue<MirrorConfig> config,
            KafkaClients clients,
            Admin admin,
            Transport transport,
            Membership membership,
            CatalogStore store,
            CopyAdopter adopter,
            PeerAdopter peerAdopter,
            BiFunction<Uuid, OriginTopic, CopyLimits> copyLimits,
            Predicate<RemoteTopic> mayRetainFormerRecords,
            Function<RemoteTopic, FormerTopics> findFormerTopics,
            CompactionPauses.PolicyLookup policyLookup,
            ProblemRegistry problems) {
        ReconcilerContext context = new ReconcilerContext(
                site,
                config,
                new TopicAdmin(admin, clients),
                store,
                new CycleProblems(site, problems),
                copyLimits,
                mayRetainFormerRecords,
                System::nanoTime);
        TopicManager manager = new TopicManager(
                context,
                clients.startEventLoop("topics"),
                admin,
                transport,
                membership,
                adopter,
                peerAdopter,
                findFormerTopics,
                policyLookup);
        manager.observers.add(store.getCatalog().subscribe(manager.eventLoop, catalog -> manager.publishExports()));
        manager.observers.add(config.subscribe(manager.eventLoop, unused -> manager.publishExports()));
        manager.observers.add(membership.getAssignments().subscribe(manager.eventLoop, manager::onAssignments));
        manager.reconcilerThread.start(manager::runCycle, manager::reportFailure);
        return manager;
    }

    /** Returns the last exports that this worker has received as the leader, by site. Thread-safe. */
    public Map<String, SiteExports> getExports() {
        return subscriptions.getExports();
    }

    /** See {@link RelayedTopics#getRelayedExports}. */
    public Map<String, SiteExports> getRelayedExports() {
        return relayedTopics.getRelayedExports();
    }

    /** Returns null unless this worker is the leader of a configuration with routes, and has completed a cycle. Thread-safe. */
    public @Nullable LocalAcls getLocalAcls() {
        return localAcls;
    }

    /** Returns, as the leader, the last result of {@link SizeMarginEstimator#updateMargins}. Thread-safe. */
    public Map<String, Long> getSizeMarginsMs() {
        return sizeMarginsMs;
    }

    /** Returns, as the leader, the last result of {@link TimeMarginEstimator#updateMargins}. Thread-safe. */
    public Map<String, Long> getTimeMarginsMs() {
        return timeMarginsMs;
    }

    @Override
    public void close() {
        observers.forEach(Cancellable::cancel);
        reconcilerThread.close();
        eventLoop.execute(() -> subscriptions.setLeaders(Map.of()));
        eventLoop.execute(relayedTopics::close);
        eventLoop.close();
    }

    private void publishExports() {
        TopicCatalog catalog = context.store().getCatalog().get();
        SiteExports exports = leaderExports;
        if (exports == null) {
            publisher.publishExports(null);
        } else if (catalog.loaded()) {
            MirrorConfig config = context.config().get();
            relayedTopics.publishCopies(catalog, formerTopics, exports.aclPolicy());
            publisher.publishExports(target -> {
                Map<String, OriginTopic> topics = new HashMap<>(catalog.exportedTopics());
                topics.keySet().removeIf(name -> !config.hasFlow(context.site(), target, name));
                Map<String, List<Long>> sizes = new HashMap<>(exports.recordSizes());
                sizes.keySet().retainAll(topics.keySet());
                return new SiteExports(
                        topics,
                        exports.acls(),
                        exports.aclsListed(),
                        exports.aclsUnfiltered(),
                        sizes,
                        context.store().getCatalogId(),
                        exports.aclsUnreadable(),
                        // A target that runs 023d4171 would expire the other repartition topics after 7 days.
                        topics.keySet().stream()
                                .filter(name -> name.endsWith("-repartition"))
                                .limit(MAX_UNPURGED_TOPIC_COUNT)
                                .collect(Collectors.toSet()),
                        exports.denialVersions(),
                        unexportedTopics.stream()
                                .filter(topic -> config.hasFlow(context.site(), target, topic.name())
                                        && !TopicDiscovery.isExported(
                                                catalog, topic.name(), topic.topicId(), topic.partitionCount()))
                                .toList(),
                        exports.aclPolicy());
            });
        }
    }

    private void onAssignments(Map<String, SiteAssignment> assignments) {
        Map<String, WorkerInfo> leaders = new HashMap<>();
        if (isLeader()) {
            assignments.forEach((site, assignment) -> leaders.put(site, assignment.leader()));
            leaders.remove(context.site());
        }
        subscriptions.setLeaders(leaders);
        cycleRequests.release();
    }

    private boolean isLeader() {
        return membership.isLeaderOf(context.site());
    }

    private void runCycle() {
        waitForNextCycle();
        if (isLeader()) {
            reconcileSite();
        } else {
            setLeaderExports(null);
            localAcls = null;
            setUnexportedTopics(List.of());
            recordSizes.discardEndOffsets();
            compactionPauses.clear();
            deletedTopicAcls.clear();
            discovery.endTerm();
            timeMargins.clear();
            timeMarginsMs = Map.of();
            sizeMargins.clear();
            sizeMarginsMs = Map.of();
        }
        context.problems().finishCycle();
    }

    private void reconcileSite() {
        Map<String, ListedTopic> listing = listTopics();
        long partitionCount =
                listing.values().stream().mapToLong(ListedTopic::partitionCount).sum();
        cycleIntervalMs = Math.max(
                MIN_CYCLE_INTERVAL_MS, Math.min(MAX_CYCLE_INTERVAL_MS, partitionCount / LISTED_PARTITIONS_PER_MS));
        // Each later step can fail or block, while the other sites must not count themselves as complete.
        setUnexportedTopics(
                Stream.concat(discovery.findUnexportedTopics(listing).stream(), reportHiddenTopics(listing).stream())
                        .toList());
        Map<String, SiteExports> exports = subscriptions.getExports();
        // ACLs come first, so that a topic is neither exported nor copied before its denials.
        AclReconciler.Result aclResult = aclReconciler.reconcileAcls(exports);
        localAcls = context.config().get().routes().isEmpty()
                ? null
                : new LocalAcls(
                        aclResult.policy(),
                        aclResult.localAcls(),
                        aclResult.localAcls().isEmpty() ? null : aclReconciler.findWorkerPrincipal());
        Optional<Set<AclBinding>> acls = aclResult
                .exportedAcls()
                .map(listed -> deletedTopicAcls.addRetainedAcls(listed, this::findMissingTopics));
        setLeaderExports(new SiteExports(
                Map.of(),
                acls.orElse(Set.of()),
                acls.isPresent(),
                acls.isPresent(),
                recordSizes.getSizes(),
                "",
                aclResult.unreadable(),
                Set.of(),
                acls.map(listed -> DenialHistory.updateVersions(context.store(), listed))
                        .orElse(List.of()),
                List.of(),
                aclResult.policy()));
        discovery.applyListing(listing, aclResult);
        if (isLeader()) {
            compactionPauses.setListedSites(exports.keySet().stream()
                    .filter(subscriptions::hasCurrentExports)
                    .filter(membership::isSiteReachable)
                    .collect(Collectors.toSet()));
            List<String> awaitedPeers = relayedTopics.listAwaitedPeers().stream()
                    .filter(membership::isSiteReachable)
                    .toList();
            awaitedPeers.forEach(peer ->
                    copyReconciler.reportMissingCopies(peer, "has not listed its copies of the lost sites yet."));
            copyReconciler.reconcileCopies(
                    exports,
                    // An awaited peer may have adopted more records, or have them with origin headers.
                    relayedTopics.listTopics().stream()
                            .filter(relayed -> awaitedPeers.isEmpty() || !relayed.adopted())
                            .toList(),
                    relayedTopics.getFormerTopics(),
                    admission.createRefusalLookup(exports, aclResult));
            refreshFormerTopics();
            measureSizes();
        }
    }

    /** A site whose brokers do not answer is dark, even if its workers run. */
    private Map<String, ListedTopic> listTopics() {
        try {
            return TopicAdmin.getResult(new TopicLister(eventLoop).listTopics());
        } catch (KafkaException e) {
            setLeaderExports(null);
            throw e;
        }
    }

    private List<String> findMissingTopics() {
        Set<Uuid> listedIds =
                listTopics().values().stream().map(ListedTopic::topicId).collect(Collectors.toSet());
        return context.store().getCatalog().get().exportedTopics().values().stream()
                .filter(topic -> !listedIds.contains(topic.topicId()))
                .map(OriginTopic::name)
                .toList();
    }

    private List<OriginTopic> reportHiddenTopics(Map<String, ListedTopic> listing) {
        SiteExports previous = leaderExports;
        return previous != null && previous.aclPolicy() == AclPolicy.NO_AUTHORIZER
                ? List.of()
                : hiddenTopics.reportHiddenTopics(listing);
    }

    private void refreshFormerTopics() {
        Map<String, FormerTopics> current = new HashMap<>();
        context.store()
                .getCatalog()
                .get()
                .remoteTopics()
                .forEach((name, copy) -> current.put(name, findFormerTopics.apply(copy)));
        current.values().removeIf(FormerTopics.NONE::equals);
        if (!current.equals(formerTopics)) {
            formerTopics = current;
            eventLoop.execute(this::publishExports);
        }
    }

    private void measureSizes() {
        Map<String, OriginTopic> topics = context.store().getCatalog().get().exportedTopics();
        MirrorConfig config = context.config().get();
        recordSizes.refreshSizes(topics);
        SizeMarginEstimator.Observation observation = new SizeMarginEstimator.Observation(
                topics,
                recordSizes.getEndOffsets(),
                recordSizes.isMeasured() ? recordSizes.getSizes() : null,
                publisher.getConnectedSites(),
                context.store().getState().getEntries(DeliveredOffsets.class),
                context.nanoClock().getAsLong(),
                System.currentTimeMillis());
        List<String> targets = config.getOtherSites(context.site());
        BiPredicate<String, String> hasFlow = (target, name) -> config.hasFlow(context.site(), target, name);
        SizeMarginEstimator.Result bySize = sizeMargins.updateMargins(
                observation,
                name -> targets.stream()
                        .filter(target -> hasFlow.test(target, name))
                        .toList());
        SizeMarginEstimator.Result byTime = timeMargins.updateMargins(observation, targets, hasFlow);
        sizeMarginsMs = bySize.marginsMs();
        timeMarginsMs = byTime.marginsMs();
        context.store().updateEntries(bySize.newDeliveries(), bySize.obsoleteDeliveries());
        context.store().updateEntries(byTime.newDeliveries(), byTime.obsoleteDeliveries());
    }

    private void setLeaderExports(@Nullable SiteExports exports) {
        if (!Objects.equals(exports, leaderExports)) {
            leaderExports = exports;
            eventLoop.execute(this::publishExports);
        }
    }

    private void setUnexportedTopics(List<OriginTopic> topics) {
        if (!topics.equals(unexportedTopics)) {
            unexportedTopics = topics;
            eventLoop.execute(this::publishExports);
        }
    }

    private void waitForNextCycle() {
        try {
            if (cycleRequests.tryAcquire(cycleIntervalMs, TimeUnit.MILLISECONDS)) {
                cycleRequests.drainPermits();
            }
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }

    private void reportFailure(KafkaException failure) {
        context.problems()
                .report(
                        "topic_reconciliation_failed",
                        context.site(),
                        "New topics, partitions and configs are not mirrored: " + failure,
                        "Check the brokers and the workers' permissions; the operation is retried.");
    }
}
