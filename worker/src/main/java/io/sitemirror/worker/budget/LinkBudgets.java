package io.sitemirror.worker.budget;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.config.LinkConfig;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.relay.RelayTransport;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.link.pacing.LinkPacers;
import io.sitemirror.worker.proto.LeaseRequest;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The entry class: holds a lease on each link of this worker's site and, as its leader, grants those of its own links. */
public final class LinkBudgets implements AutoCloseable {
    private static final String LEASE_PROBLEM = "budget_lease_missing";
    private static final Duration PROBLEM_DELAY = Duration.ofSeconds(10);

    private final Map<String, LeaseHolder> holders = new TreeMap<>();
    private final Map<String, LeaseGrantor> grantors = new TreeMap<>();
    private final Map<String, LinkConfig> links = new TreeMap<>();
    private final Set<String> unansweredLinks = new HashSet<>();
    private final List<Cancellable> subscriptions = new ArrayList<>();
    private final String site;
    private final Transport transport;
    private final LinkPacers pacers;
    private final Membership membership;
    private final ProblemRegistry problems;
    private final Scheduler scheduler;
    private final MembershipConfirmer confirmer;
    private Map<String, SiteAssignment> assignments = Map.of();
    private @Nullable GenerationRange leaderGenerations;

    private LinkBudgets(
            String site, Transport transport, LinkPacers pacers, Membership membership, ProblemRegistry problems) {
        this.site = site;
        this.transport = new RelayTransport(site, transport, pacers.getScheduler(), membership);
        this.pacers = pacers;
        this.membership = membership;
        this.problems = problems;
        scheduler = pacers.getScheduler();
        confirmer = new MembershipConfirmer(membership, scheduler);
    }

    /** Starts on the thread of {@code pacers}, which must be those of {@code transport}. */
    public static LinkBudgets start(
            String site,
            ObservableValue<MirrorConfig> config,
            Transport transport,
            LinkPacers pacers,
            Membership membership,
            ProblemRegistry problems) {
        LinkBudgets budgets = new LinkBudgets(site, transport, pacers, membership, problems);
        budgets.scheduler.execute(() -> budgets.subscribeToInputs(config));
        budgets.transport.listen(Service.BUDGET, budgets.scheduler, budgets::acceptHolder);
        return budgets;
    }

    @Override
    public void close() {
        scheduler.execute(() -> {
            subscriptions.forEach(Cancellable::cancel);
            applyLinks(Map.of());
        });
    }

    private void subscribeToInputs(ObservableValue<MirrorConfig> config) {
        subscriptions.add(config.subscribe(scheduler, newConfig -> applyLinks(newConfig.links())));
        subscriptions.add(membership.getAssignments().subscribe(scheduler, this::applyAssignments));
        subscriptions.add(scheduler.scheduleRepeatedly(LeaseTiming.RENEWAL_INTERVAL, () -> {
            confirmLeadership();
            holders.forEach(this::reportMissingLease);
        }));
    }

    private void applyLinks(Map<String, LinkConfig> allLinks) {
        links.clear();
        links.putAll(allLinks);
        links.values()
                .removeIf(link -> !link.site().equals(site) && !link.peers().contains(site));
        for (String name : Set.copyOf(holders.keySet())) {
            LeaseHolder removed = links.containsKey(name) ? null : holders.remove(name);
            if (removed != null) {
                removed.close();
                grantors.remove(name);
                problems.clear(LEASE_PROBLEM, name);
            }
        }
        updateRoles();
    }

    private void applyAssignments(Map<String, SiteAssignment> newAssignments) {
        assignments = newAssignments;
        SiteAssignment local = assignments.get(site);
        if (local != null) {
            if (local.workers().contains(membership.getSelf())) {
                pacers.setWorkerCount(local.workers().size());
            } else {
                pacers.onEviction();
            }
            if (leaderGenerations != null && !leaderGenerations.isContinuedBy(local.generation())) {
                grantors.clear();
            } else if (leaderGenerations != null && leaderGenerations.last() != local.generation()) {
                grantors.values().removeIf(grantor -> grantor.hasLapsed(scheduler.getNanoTime()));
            }
            leaderGenerations = local.leader().equals(membership.getSelf())
                    ? GenerationRange.extend(leaderGenerations, local.generation(), scheduler.getNanoTime())
                    : null;
        }
        updateRoles();
    }

    private void updateRoles() {
        links.forEach((name, link) -> {
            holders.computeIfAbsent(name, key -> new LeaseHolder(site, name, transport, pacers, membership))
                    .update(link, assignments);
            if (leaderGenerations != null && link.site().equals(site)) {
                grantors.computeIfAbsent(name, key -> new LeaseGrantor());
            } else {
                grantors.remove(name);
            }
        });
    }

    private void confirmLeadership() {
        if (!grantors.isEmpty()) {
            confirmer.requestConfirmation((assignment, confirmedNanos) -> {
                if (leaderGenerations != null && leaderGenerations.contains(assignment)) {
                    grantors.values().forEach(grantor -> grantor.onLeadershipConfirmed(assignments, confirmedNanos));
                }
            });
        }
    }

    private ConnectionHandler acceptHolder(Connection connection) {
        return new ConnectionHandler() {
            @Override
            public void onMessage(ByteBuf message) throws IOException {
                LeaseRequest request = LeaseRequest.parseFrom(message.nioBuffer());
                LeaseGrantor grantor = grantors.get(request.getLink());
                LinkConfig link = links.get(request.getLink());

                // A holder may learn of a new leader or link before this worker does; it repeats its request.
                if (grantor != null && link != null) {
                    grantor.recordRequest(connection, request, link, scheduler.getNanoTime());
                    if (unansweredLinks.add(request.getLink())) {
                        scheduler.schedule(grantor.getBatchInterval(), () -> answerRequests(request.getLink()));
                    }
                }
            }

            @Override
            public void onClose(Throwable cause) {
                // A closed connection does not prove that the holder has stopped sending.
            }
        };
    }

    private void answerRequests(String linkName) {
        unansweredLinks.remove(linkName);
        LeaseGrantor grantor = grantors.get(linkName);
        LinkConfig link = links.get(linkName);
        LeaseHolder holder = holders.get(linkName);
        if (grantor != null && link != null && holder != null) {
            grantor.answerRequests(link, assignments, holder.getMembershipStartNanos(), scheduler.getNanoTime());
        }
    }

    private void reportMissingLease(String linkName, LeaseHolder holder) {
        if (holder.getTimeSinceExpiry().compareTo(PROBLEM_DELAY) < 0) {
            problems.clear(LEASE_PROBLEM, linkName);
        } else {
            problems.report(
                    LEASE_PROBLEM,
                    linkName,
                    "The leader of the site that owns this link "
                            + (holder.isConnected() ? "grants no lease" : "is unreachable")
                            + ", so this worker sends at most its reserve.",
                    "Check the link, and the workers and brokers of that site.");
        }
    }
}
