package io.sitemirror.worker.retention;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.service.OffsetSyncs;
import io.sitemirror.worker.proto.DigestRange;
import io.sitemirror.worker.proto.DigestRequest;
import io.sitemirror.worker.proto.DigestResponse;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.CopyLimits;
import io.sitemirror.worker.topic.FormerTopics;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.admin.BackgroundThread;
import io.sitemirror.worker.topic.admin.InternalTopics;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.catalog.CatalogStore;
import io.sitemirror.worker.topic.reconcile.CycleProblems;
import io.sitemirror.worker.verify.DigestService;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link CopyTrimmer} while this worker is the leader. Thread-safe. */
public final class RetentionService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RetentionService.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration MAX_ROUND_INTERVAL = Duration.ofMinutes(5);

    /** Leaves the brokers and the link to the takeovers that follow a change of leader. */
    private static final Duration MAX_FIRST_ROUND_DELAY = Duration.ofSeconds(30);

    /** An origin gives up on an unreadable partition after 30 s. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(45);

    /** The result of the last round lapses if the later ones fail. */
    private static final Duration MAX_RESULT_AGE = Duration.ofMinutes(30);

    private record TimedResult(CopyTrimmer.Result result, long startNanos) {}

    private final BackgroundThread thread = new BackgroundThread("retention");
    private final AtomicBoolean mapsRequested = new AtomicBoolean();
    private final RetentionContext context;
    private final Membership membership;
    private final OffsetSyncs offsetSyncs;
    private final InternalTopics internalTopics;
    private volatile @Nullable TimedResult lastResult;
    private @Nullable CopyTrimmer trimmer;
    private long lastRoundNanos;

    private RetentionService(
            RetentionContext context, Membership membership, OffsetSyncs offsetSyncs, InternalTopics internalTopics) {
        this.context = context;
        this.membership = membership;
        this.offsetSyncs = offsetSyncs;
        this.internalTopics = internalTopics;
        lastRoundNanos = System.nanoTime();
    }

    public static RetentionService start(
            String site,
            ObservableValue<MirrorConfig> config,
            KafkaClients clients,
            Admin admin,
            Transport transport,
            Membership membership,
            CatalogStore catalog,
            OffsetSyncs offsetSyncs,
            InternalTopics internalTopics,
            ProblemRegistry problems) {
        RetentionContext context = new RetentionContext(
                site,
                config,
                clients,
                new TopicAdmin(admin, clients),
                catalog.getCatalog()::get,
                catalog::getState,
                offsetSyncs::getMap,
                new LinkedSites(transport, membership),
                new CycleProblems(site, problems),
                System::currentTimeMillis);
        RetentionService service = new RetentionService(context, membership, offsetSyncs, internalTopics);
        service.thread.start(service::pollRound, failure -> LOG.warn("Cannot trim copies: {}", failure.toString()));
        return service;
    }

    /** Returns the limits that the copy {@code topicId} of {@code origin} must have now. */
    public CopyLimits getLimits(Uuid topicId, OriginTopic origin) {
        TimedResult timed = lastResult;
        return selectLimits(
                context,
                timed == null || System.nanoTime() - timed.startNanos() > MAX_RESULT_AGE.toNanos()
                        ? CopyTrimmer.Result.EMPTY
                        : timed.result(),
                topicId,
                origin);
    }

    /** Returns what {@code copy} holds of former topics, as far as its offset maps are loaded. Does not block. */
    public FormerTopics findFormerTopics(RemoteTopic copy) {
        return FormerTopicFinder.findFormerTopics(
                copy, context.catalogState().get().getFormerLimits(copy.name(), copy.topicId()), this::getLoadedMap);
    }

    /** See {@link FormerTopicFinder#mayRetainFormerRecords}. Blocks while it looks up offsets. */
    public boolean mayRetainFormerRecords(RemoteTopic copy) {
        return FormerTopicFinder.mayRetainFormerRecords(copy, this::getLoadedMap, context.admin());
    }

    private OffsetMap getLoadedMap(CopyId partition) {
        if (!mapsRequested.getAndSet(true)) {
            CompletableFuture<Void> unused = offsetSyncs.loadMaps();
        }
        return offsetSyncs.getMap(partition);
    }

    /** Answers the request of {@code peerSite} for the ends of this site's copies. */
    public CompletableFuture<DigestResponse> describeCopyEnds(String peerSite, DigestRequest request) {
        return offsetSyncs.loadMaps().thenApply(unused -> {
            DigestResponse.Builder response = DigestResponse.newBuilder();
            for (DigestRange range : request.getRangesList()) {
                RemoteTopic copy = context.catalog()
                        .get()
                        .remoteTopics()
                        .get(OriginPartition.getRemoteTopicName(request.getOriginSite(), range.getTopic()));
                boolean shared = copy != null
                        && PeerProgress.listPeers(context.config().get(), context.site(), copy.origin())
                                .contains(peerSite);
                response.addResults(PeerProgress.describeCopyEnd(
                        copy != null && shared
                                ? offsetSyncs.getMap(new CopyId(copy.topicId(), range.getPartition()))
                                : OffsetMap.EMPTY));
            }
            return response.build();
        });
    }

    @Override
    public void close() {
        thread.close();
    }

    static CopyLimits selectLimits(
            RetentionContext context, CopyTrimmer.Result result, Uuid topicId, OriginTopic origin) {
        MirrorConfig config = context.config().get();
        boolean compactionPostponed = origin.isCompacted()
                && (result.laggingTopicIds().contains(topicId)
                        || !PeerProgress.listPeers(config, context.site(), origin).stream()
                                .allMatch(context.sites()::isReachable));
        return new CopyLimits(
                compactionPostponed ? config.replication().peerRetention().toMillis() : 0,
                result.pendingDeletionIds().contains(topicId),
                result.exhaustedIds().contains(topicId));
    }

    private void pollRound() {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        long nowNanos = System.nanoTime();
        if (!membership.isLeaderOf(context.site()) || !context.catalog().get().loaded()) {
            trimmer = null;
            lastResult = null;
            lastRoundNanos = nowNanos;
            context.problems().finishCycle();
            return;
        }
        TimedResult timed = lastResult;
        // Kafka Connect refuses to start on a topic that has the policy delete, so a pending deletion keeps it briefly.
        boolean urgent = trimmer == null
                || (timed != null && !timed.result().pendingDeletionIds().isEmpty());
        long intervalNanos = Math.min(
                context.config().get().replication().deletionDelay().toNanos() / 4,
                (urgent ? MAX_FIRST_ROUND_DELAY : MAX_ROUND_INTERVAL).toNanos());
        if (nowNanos - lastRoundNanos < intervalNanos) {
            return;
        }
        lastRoundNanos = nowNanos;
        TopicAdmin.getResult(offsetSyncs.loadMaps().orTimeout(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS));
        if (trimmer == null) {
            trimmer = new CopyTrimmer(context, new TrimHistoryStore(context.clients(), internalTopics));
        }
        lastResult = new TimedResult(trimmer.runRound(), nowNanos);
    }

    private record LinkedSites(Transport transport, Membership membership) implements RetentionContext.Sites {
        @Override
        public boolean isReachable(String site) {
            return membership.isSiteReachable(site);
        }

        @Override
        public DigestResponse sendRequest(String site, DigestRequest request) {
            SiteAssignment assignment = membership.getAssignments().get().get(site);
            if (assignment == null) {
                throw new KafkaException("The workers of site " + site + " are unknown");
            }
            try {
                DigestResponse response = DigestService.connectThrough(
                                transport, site, assignment.leader().address(), REQUEST_TIMEOUT)
                        .compareDigests(request);
                if (response.getResultsCount() != request.getRangesCount()) {
                    throw new IOException(response.getError());
                }
                return response;
            } catch (IOException e) {
                throw new KafkaException("Site " + site + " has not answered: " + e.getMessage(), e);
            }
        }
    }
}
