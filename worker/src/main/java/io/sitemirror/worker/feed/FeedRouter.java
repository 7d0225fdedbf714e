package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the channels to origin workers, and each stream on that of its shard's owner.
 *
 * <p>An owner that reaches its own site keeps its shards even if this worker cannot reach it. Any worker can serve any
 * partition, so another one is its substitute until it is reachable again.
 */
final class FeedRouter {
    private static final Duration SUBSTITUTION_INTERVAL = Duration.ofSeconds(1);

    /** All workers of a site of up to this size are dialed in advance, so that a handover needs no handshake. */
    private static final int MAX_PRECONNECTED_WORKERS = 8;

    private record OriginWorker(String site, WorkerInfo worker) {}

    private final Map<OriginWorker, FeedChannel> channels = new LinkedHashMap<>();
    private final Set<OriginWorker> usedOwners = new LinkedHashSet<>();
    private final String localSite;
    private final Scheduler scheduler;
    private final Set<InboundStream> streams;
    private final BiFunction<String, WorkerInfo, FeedChannel> channelFactory;
    private Map<String, SiteAssignment> assignments = Map.of();
    private Map<OriginWorker, OriginWorker> substitutes = Map.of();
    private Cancellable substitutionTimer = () -> {};

    /** {@code streams} is a live view of all streams. */
    FeedRouter(
            String localSite,
            Scheduler scheduler,
            Set<InboundStream> streams,
            BiFunction<String, WorkerInfo, FeedChannel> channelFactory) {
        this.localSite = localSite;
        this.scheduler = scheduler;
        this.streams = streams;
        this.channelFactory = channelFactory;
    }

    /** An empty map closes all channels. */
    void setAssignments(Map<String, SiteAssignment> newAssignments) {
        if (newAssignments.isEmpty()) {
            substitutionTimer.cancel();
        } else if (assignments.isEmpty()) {
            substitutionTimer = scheduler.scheduleRepeatedly(SUBSTITUTION_INTERVAL, this::updateSubstitutes);
        }
        assignments = newAssignments;
        routeStreams();
    }

    @Nullable
    FeedChannel findChannel(InboundStream stream) {
        SiteAssignment assignment = assignments.get(stream.getServerSite());
        List<WorkerInfo> owners = assignment == null ? List.of() : stream.getServers(assignment);
        if (owners.isEmpty()) {
            return null;
        }
        OriginPartition partition = stream.getPartition();
        OriginWorker owner = new OriginWorker(
                stream.getServerSite(),
                owners.get(SiteAssignment.getShard(partition.topic(), partition.partition(), owners.size())));
        usedOwners.add(owner);
        return openChannel(stream.isServedByOrigin() ? substitutes.getOrDefault(owner, owner) : owner);
    }

    private void routeStreams() {
        usedOwners.clear();
        streams.forEach(stream -> stream.moveToChannel(findChannel(stream)));
        Set<OriginWorker> requiredWorkers = new LinkedHashSet<>(usedOwners);
        usedOwners.forEach(owner -> requiredWorkers.add(substitutes.getOrDefault(owner, owner)));
        findUnreachableOwners().forEach(owner -> requiredWorkers.add(getSuccessor(owner)));
        assignments.forEach((site, assignment) -> {
            if (!site.equals(localSite)) {
                // The connection to a wide site's leader shows whether that site is reachable.
                List<WorkerInfo> workers = assignment.workers().size() <= MAX_PRECONNECTED_WORKERS
                        ? assignment.workers()
                        : List.of(assignment.leader());
                workers.forEach(worker -> requiredWorkers.add(new OriginWorker(site, worker)));
            }
        });
        requiredWorkers.forEach(this::openChannel);
        channels.forEach((worker, channel) -> {
            if (!requiredWorkers.contains(worker)) {
                channel.close();
            }
        });
        channels.keySet().retainAll(requiredWorkers);
    }

    private void updateSubstitutes() {
        Map<OriginWorker, OriginWorker> newSubstitutes = new HashMap<>();
        for (OriginWorker owner : findUnreachableOwners()) {
            openChannel(getSuccessor(owner));
            findConnectedWorker(owner.site()).ifPresent(substitute -> newSubstitutes.put(owner, substitute));
        }
        if (!newSubstitutes.equals(substitutes)) {
            substitutes = newSubstitutes;
            routeStreams();
        }
    }

    private List<OriginWorker> findUnreachableOwners() {
        return usedOwners.stream()
                .filter(owner -> openChannel(owner).isUnreachable())
                .toList();
    }

    private Optional<OriginWorker> findConnectedWorker(String site) {
        return channels.entrySet().stream()
                .filter(entry ->
                        entry.getKey().site().equals(site) && entry.getValue().isStablyConnected())
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** Returns a candidate for the substitute, because a wide site may have no other channel. */
    private OriginWorker getSuccessor(OriginWorker owner) {
        List<WorkerInfo> workers =
                Objects.requireNonNull(assignments.get(owner.site())).workers();
        return new OriginWorker(owner.site(), workers.get((workers.indexOf(owner.worker()) + 1) % workers.size()));
    }

    /** Returns the channel to {@code target}, which is created if there is none. */
    private FeedChannel openChannel(OriginWorker target) {
        return channels.computeIfAbsent(target, unused -> channelFactory.apply(target.site(), target.worker()));
    }
}
