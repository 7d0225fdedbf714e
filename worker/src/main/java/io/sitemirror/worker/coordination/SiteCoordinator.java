package io.sitemirror.worker.coordination;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.membership.GroupProtocol;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.proto.Announcement;
import io.sitemirror.worker.proto.SiteDescription;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.ObservableValue;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Connects one worker's group member, failure detector and directory, and publishes the assignments they know. */
final class SiteCoordinator {
    private final Map<String, RemoteSiteTracker> remoteSites = new TreeMap<>();
    private final ConnectivityMonitor connectivity = new ConnectivityMonitor();
    private final WorkerContext context;
    private final SiteIdentity identity;
    private final ObservableValue<Map<String, SiteAssignment>> assignments;
    private final GroupMember member;
    private final ShardWeight weight;
    private final FailureDetector failureDetector;
    private final MemberLookup memberLookup;
    private final ClusterIdVerifier verifier;
    private final LocalConfigCheck configCheck;
    private final Announcer heartbeatAnnouncer;
    private final Announcer directoryAnnouncer;
    private final Cancellable tickTimer;
    private final Cancellable configSubscription;
    private Map<String, Long> configDigests = Map.of();
    private int announcedDelayMs;
    private int announcedStartDelayMs;
    private @Nullable SiteDescription description;
    private @Nullable SiteDescription descriptionWithRemoteSites;

    SiteCoordinator(
            WorkerContext context,
            SiteIdentity identity,
            SiteRegistry registry,
            GroupProtocol protocol,
            Announcer directoryAnnouncer,
            ObservableValue<Map<String, SiteAssignment>> assignments) {
        this.context = context;
        this.identity = identity;
        this.assignments = assignments;
        weight = new ShardWeight(context, this::getRecentHeartbeats);
        member = new GroupMember(context, identity, protocol, weight, this::onMemberChange);
        failureDetector = new FailureDetector(
                context,
                member,
                protocol,
                weight::isResponsive,
                () -> !getReachableSites().isEmpty(),
                this::adoptRemoteSites);
        memberLookup = new MemberLookup(member, protocol, failureDetector::setWorkers);
        verifier = new ClusterIdVerifier(context, registry, identity.clusterId());
        configCheck = new LocalConfigCheck(context);
        heartbeatAnnouncer = new Announcer(context, Service.HEARTBEAT);
        this.directoryAnnouncer = directoryAnnouncer;
        tickTimer = context.scheduler().scheduleRepeatedly(FailureDetector.TICK_INTERVAL, this::onTick);
        configSubscription = context.config().subscribe(context.scheduler(), this::onConfigChange);
    }

    GroupMember getMember() {
        return member;
    }

    /** This method is thread-safe. */
    boolean isSiteReachable(String site) {
        return connectivity.isSiteReachable(site);
    }

    /** This method is thread-safe. */
    boolean isKeepingUp() {
        return weight.isKeepingUp();
    }

    void stop(Runnable onDone) {
        tickTimer.cancel();
        configSubscription.cancel();
        memberLookup.stop();
        failureDetector.setWorkers(List.of());
        remoteSites.values().forEach(RemoteSiteTracker::close);
        member.leaveGroup(onDone);
    }

    private void onTick() {
        weight.onTick();
        member.checkCapacity();
        member.sendHeartbeat();
        memberLookup.onTick();
        failureDetector.onTick();
        remoteSites.values().forEach(tracker -> tracker.onTick(configDigests));
        configCheck.onTick(configDigests, failureDetector.getPeerStates(), member.isStandby());
        if (member.getAssignment() != null) {
            connectivity.onTick(
                    remoteSites.keySet(),
                    getReachableSites(),
                    context.reachableBrokerIds().get(),
                    failureDetector.getHeartbeats(),
                    needsLocalPeer());
        }
        member.setConnectivityPenalty(connectivity.getPenalty());
        member.checkWeight();
        announcedDelayMs = weight.getDelayMs();
        announcedStartDelayMs = weight.getStartDelayMs();
        announceState();
        heartbeatAnnouncer.sendToAll();
    }

    private List<Announcement> getRecentHeartbeats() {
        return failureDetector.getRecentHeartbeats();
    }

    /** A link's owner leases to its own workers, and only a local worker may relay that. */
    private boolean needsLocalPeer() {
        SiteAssignment assignment = member.getAssignment();
        return assignment != null
                && assignment.workers().size() > 1
                && context.config().get().links().values().stream()
                        .anyMatch(link -> link.site().equals(context.site()));
    }

    private void onConfigChange(MirrorConfig config) {
        for (String site : List.copyOf(remoteSites.keySet())) {
            if (!config.sites().containsKey(site)) {
                Objects.requireNonNull(remoteSites.remove(site)).close();
            }
        }
        config.sites().forEach((site, siteConfig) -> {
            if (!site.equals(context.site())) {
                remoteSites
                        .computeIfAbsent(
                                site, unused -> new RemoteSiteTracker(context, site, verifier, this::onRemoteChange))
                        .setSeeds(siteConfig.workers());
            }
        });
        startDialing();
        configDigests = ConfigDigests.computeDigests(config);
        publishAssignments();
        updateDescription();
        member.onConfigChange();
    }

    private void onMemberChange() {
        SiteAssignment assignment = member.getAssignment();
        if (assignment != null && !assignment.equals(assignments.get().get(context.site()))) {
            failureDetector.setWorkers(assignment.workers());
            weight.setAssignment(assignment);
            startDialing();
            publishAssignments();
            updateDescription();
        }
        announceState();
    }

    /** A link's reserves account only for members and seeds, so any other worker must join before it dials over one. */
    private void startDialing() {
        MirrorConfig config = context.config().get();
        boolean hasReserve = member.getAssignment() != null
                || config.getSite(context.site())
                        .workers()
                        .contains(context.self().address());
        remoteSites.forEach((site, tracker) -> {
            if (hasReserve
                    || config.links().values().stream()
                            .noneMatch(
                                    link -> link.getRemoteSites(context.site()).contains(site))) {
                tracker.startDialing();
            }
        });
    }

    private void onRemoteChange() {
        publishAssignments();
        updateDescription();
        announceState();
    }

    private void adoptRemoteSites(SiteDescription peerDescription) {
        peerDescription.getRemoteSitesMap().forEach((site, remoteDescription) -> {
            RemoteSiteTracker tracker = remoteSites.get(site);
            if (tracker != null) {
                tracker.adoptDescription(remoteDescription);
            }
        });
    }

    private List<String> getReachableSites() {
        return remoteSites.entrySet().stream()
                .filter(entry -> entry.getValue().isReachable())
                .map(Map.Entry::getKey)
                .toList();
    }

    private void publishAssignments() {
        Map<String, SiteAssignment> knownAssignments = new TreeMap<>();
        remoteSites.forEach(
                (site, tracker) -> tracker.getAssignment().ifPresent(known -> knownAssignments.put(site, known)));
        if (member.getAssignment() != null) {
            knownAssignments.put(context.site(), member.getAssignment());
        }
        if (!knownAssignments.equals(assignments.get())) {
            assignments.set(Collections.unmodifiableMap(knownAssignments));
        }
    }

    private void updateDescription() {
        SiteAssignment assignment = member.getAssignment();
        if (assignment != null) {
            description = SiteDescription.newBuilder()
                    .setSenderAddress(context.self().address().toString())
                    .setClusterId(identity.clusterId())
                    .setAssignment(AssignmentCodec.encodeAssignment(assignment))
                    .putAllConfigDigests(configDigests)
                    .build();
            SiteDescription.Builder builder = description.toBuilder();
            remoteSites.forEach((site, tracker) ->
                    tracker.createDescription().ifPresent(remote -> builder.putRemoteSites(site, remote)));
            descriptionWithRemoteSites = builder.build();
        }
    }

    private void announceState() {
        Announcement.Builder announcement =
                Announcement.newBuilder().setConfirmed(member.isStable() && member.isCoordinatorReachable());
        if (description != null) {
            announcement.setSite(description);
        }
        directoryAnnouncer.publish(announcement.build());
        if (descriptionWithRemoteSites != null) {
            announcement.setSite(descriptionWithRemoteSites);
        }
        heartbeatAnnouncer.publish(announcement
                .setCoordinatorReachable(member.isCoordinatorReachable())
                .addAllReachableSites(getReachableSites())
                .addAllReachableBrokerIds(context.reachableBrokerIds().get())
                .setCapacityPercent(context.capacityPercent().getAsInt())
                .setDelayMs(announcedDelayMs)
                .setStartDelayMs(announcedStartDelayMs)
                .setCopyingBacklog(context.isCopyingBacklog().getAsBoolean())
                .setWeightPercent(weight.getPercent())
                .setRebalancing(!member.isStable())
                .build());
    }
}
