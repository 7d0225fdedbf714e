package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.LinkConfig;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.AppliedSettings;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Routes each subscription to the origin worker that serves its shard, and moves it when that worker changes. */
public final class LinkFeed implements OriginFeed, AutoCloseable {

    private final Set<InboundStream> streams = new LinkedHashSet<>();

    private final RecordHolds holds = new RecordHolds();
    private final String site;
    private final Scheduler scheduler;
    private final FeedRouter router;
    private final CreditPool creditPool;
    private final SiteConnections siteConnections;
    private Function<OriginPartition, AppliedSettings> appliedSettings = partition -> AppliedSettings.NONE;
    private Cancellable assignmentSubscription = () -> {};

    private LinkFeed(String site, Scheduler scheduler, Transport transport, ProblemRegistry problems) {
        this.site = site;
        this.scheduler = scheduler;

        creditPool = new CreditPool(scheduler);
        siteConnections = new SiteConnections(scheduler);
        router = new FeedRouter(
                site,
                scheduler,
                streams,
                (origin, worker) -> new FeedChannel(
                        origin, worker, scheduler, transport, creditPool, holds, siteConnections, problems));
    }

    /** Creates the feed of a worker of {@code site}. Any thread may call this method. */
    public static LinkFeed start(
            String site,
            Scheduler scheduler,
            Transport transport,
            ObservableValue<Map<String, SiteAssignment>> assignments,
            ProblemRegistry problems) {
        LinkFeed feed = new LinkFeed(site, scheduler, transport, problems);
        feed.assignmentSubscription = assignments.subscribe(scheduler, feed.router::setAssignments);
        return feed;
    }

    /** Asks the origins to slow down their backlogs while {@code positionsBehind} holds. */
    public void throttleBacklogWhile(BooleanSupplier positionsBehind) {
        creditPool.throttleBacklogWhile(positionsBehind);
    }

    /** Subscribes again where the settings of a partition's copy have changed. */
    public void setAppliedSettings(Function<OriginPartition, AppliedSettings> settings) {
        appliedSettings = settings;
        for (InboundStream stream : List.copyOf(streams)) {
            if (stream.updateAppliedSettings(settings.apply(stream.getPartition())) && stream.isServedByOrigin()) {
                stream.moveToChannel(null);
                stream.moveToChannel(router.findChannel(stream));
            }
        }
    }

    /** Returns the access to the copies at other sites, which shares this feed's connections and credit. */
    public PeerFeed createPeerFeed(Supplier<MirrorConfig> config) {
        return new LinkPeerFeed(config);
    }

    @Override
    public FeedSubscription resume(OriginPartition partition, OriginPosition position, FeedListener listener) {
        InboundStream stream = addStream(partition, position.topicId(), StartPosition.EARLIEST, listener);
        stream.setPosition(position);
        return stream;
    }

    @Override
    public FeedSubscription start(OriginPartition partition, Uuid topicId, StartPosition start, FeedListener listener) {
        return addStream(partition, topicId, start, listener);
    }

    /** Closes all connections in a task on the scheduler. Any thread may call this method. */
    @Override
    public void close() {
        assignmentSubscription.cancel();
        scheduler.execute(() -> router.setAssignments(Map.of()));
    }

    private InboundStream addStream(
            OriginPartition partition, Uuid topicId, StartPosition start, FeedListener listener) {
        if (partition.site().equals(site)) {
            throw new IllegalArgumentException("Site " + site + " cannot subscribe to its own partition " + partition);
        }
        InboundStream stream = new InboundStream(
                partition, topicId, start, listener, scheduler.getNanoTime(), creditPool, streams::remove);
        return routeStream(stream);
    }

    private <T extends InboundStream> T routeStream(T stream) {
        streams.add(stream);
        stream.updateAppliedSettings(appliedSettings.apply(stream.getPartition()));
        stream.moveToChannel(router.findChannel(stream));
        return stream;
    }

    private final class LinkPeerFeed implements PeerFeed {
        private final Supplier<MirrorConfig> config;

        LinkPeerFeed(Supplier<MirrorConfig> config) {
            this.config = config;
        }

        @Override
        public List<String> getPeers(OriginPartition partition) {
            MirrorConfig current = config.get();
            return current.getOtherSites(site).stream()
                    .filter(peer -> !peer.equals(partition.site())
                            && current.hasFlow(partition.site(), peer, partition.topic()))
                    .toList();
        }

        @Override
        public @Nullable String findRelay(OriginPartition partition) {
            for (LinkConfig link : config.get().links().values()) {
                String relay = link.relay();
                if (relay != null
                        && link.site().equals(partition.site())
                        && link.peers().contains(site)) {
                    return getPeers(partition).contains(relay) ? relay : null;
                }
            }
            return null;
        }

        @Override
        public @Nullable RecordHold findHold(String origin, long caughtUpNanos) {
            return holds.findHold(origin, caughtUpNanos);
        }

        @Override
        public boolean isConnected(String otherSite) {
            return siteConnections.isConnected(otherSite);
        }

        @Override
        public boolean isUnreachable(String examinedSite, String otherSite) {
            return siteConnections.isUnreachable(examinedSite, otherSite);
        }

        @Override
        public long getConnectionChangeNanos(String otherSite) {
            return siteConnections.getChangeNanos(otherSite);
        }

        @Override
        public void setConnectionListener(Runnable listener) {
            siteConnections.setListener(listener);
        }

        @Override
        public CopySubscription inquire(
                String peer, OriginPartition partition, CopyRequest request, CopyListener listener) {
            return subscribe(partition.site(), partition, request.asInquiry(site, peer), listener);
        }

        @Override
        public CopySubscription subscribe(
                String peer, OriginPartition partition, CopyRequest request, CopyListener listener) {
            return routeStream(
                    new InboundCopyStream(peer, partition, request, listener, scheduler, creditPool, streams::remove));
        }
    }
}
