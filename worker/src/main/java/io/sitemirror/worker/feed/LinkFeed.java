package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Routes each subscription to the origin worker that serves its shard, and moves it when that worker changes. */
public final class LinkFeed implements OriginFeed, AutoCloseable {
    private record OriginWorker(String site, WorkerInfo worker) {}

    private final Set<InboundStream> streams = new LinkedHashSet<>();
    private final Map<OriginWorker, FeedChannel> channels = new LinkedHashMap<>();
    private final String site;
    private final Scheduler scheduler;
    private final Transport transport;
    private final ProblemRegistry problems;
    private final CreditPool creditPool;
    private Cancellable assignmentSubscription = () -> {};
    private Map<String, SiteAssignment> assignments = Map.of();

    private LinkFeed(String site, Scheduler scheduler, Transport transport, ProblemRegistry problems) {
        this.site = site;
        this.scheduler = scheduler;
        this.transport = transport;
        this.problems = problems;
        creditPool = new CreditPool(scheduler);
    }

    /** Creates the feed of a worker of {@code site}. Any thread may call this method. */
    public static LinkFeed start(
            String site,
            Scheduler scheduler,
            Transport transport,
            ObservableValue<Map<String, SiteAssignment>> assignments,
            ProblemRegistry problems) {
        LinkFeed feed = new LinkFeed(site, scheduler, transport, problems);
        feed.assignmentSubscription = assignments.subscribe(scheduler, feed::applyAssignments);
        return feed;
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
        scheduler.execute(() -> applyAssignments(Map.of()));
    }

    private InboundStream addStream(
            OriginPartition partition, Uuid topicId, StartPosition start, FeedListener listener) {
        if (partition.site().equals(site)) {
            throw new IllegalArgumentException("Site " + site + " cannot subscribe to its own partition " + partition);
        }
        InboundStream stream = new InboundStream(
                partition, topicId, start, listener, scheduler.getNanoTime(), creditPool, streams::remove);
        streams.add(stream);
        stream.moveToChannel(findChannel(partition));
        return stream;
    }

    private void applyAssignments(Map<String, SiteAssignment> newAssignments) {
        assignments = newAssignments;
        streams.forEach(stream -> stream.moveToChannel(findChannel(stream.getPartition())));
        channels.entrySet().removeIf(entry -> {
            boolean obsolete = !getSourceOwners(entry.getKey().site())
                    .contains(entry.getKey().worker());
            if (obsolete) {
                entry.getValue().close();
            }
            return obsolete;
        });
    }

    private List<WorkerInfo> getSourceOwners(String originSite) {
        SiteAssignment assignment = assignments.get(originSite);
        return assignment == null ? List.of() : assignment.sourceOwners();
    }

    private @Nullable FeedChannel findChannel(OriginPartition partition) {
        List<WorkerInfo> owners = getSourceOwners(partition.site());
        if (owners.isEmpty()) {
            return null;
        }
        WorkerInfo owner = owners.get(SiteAssignment.getShard(partition.topic(), partition.partition(), owners.size()));
        return channels.computeIfAbsent(
                new OriginWorker(partition.site(), owner),
                key -> new FeedChannel(key.site(), owner.address(), scheduler, transport, creditPool, problems));
    }
}
