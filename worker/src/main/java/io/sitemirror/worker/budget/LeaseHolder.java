package io.sitemirror.worker.budget;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.config.LinkConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.ReconnectingConnection;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.link.pacing.BudgetSplit;
import io.sitemirror.worker.link.pacing.LinkPacers;
import io.sitemirror.worker.proto.LeaseGrant;
import io.sitemirror.worker.proto.LeaseRequest;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One worker's lease on one link. It reports demand to one leader at a time, and applies the grants to the pacer.
 *
 * <p>A lease runs from the time of the request, on this worker's clock, so delays and pauses only shorten it. When
 * grants stop, the worker keeps its rate for up to {@link LeaseTiming#MAX_EXTENSION_NANOS} while its own group
 * coordinator confirms its membership. Traffic thus continues through a leader's failure, and yet the lease of an
 * evicted worker ends within {@link LeaseTiming#LEASE_NANOS}.
 */
final class LeaseHolder implements ConnectionHandler {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);
    private static final long EXTENSION_THRESHOLD_NANOS = Duration.ofMillis(400).toNanos();
    private static final double SIGNIFICANT_DECREASE = 0.98;

    /** A smaller change of the demand, as a fraction of the total rate, waits for the next renewal. */
    private static final double MIN_URGENT_CHANGE = 0.01;

    /** A new leader may not know a member that joined more recently than this, so such a member extends no lease. */
    private static final long MIN_MEMBERSHIP_NANOS = LeaseTiming.LEASE_NANOS;

    private final LeaseRequest.Builder request = LeaseRequest.newBuilder();
    private final String site;
    private final Transport transport;
    private final LinkPacers pacers;
    private final Scheduler scheduler;
    private final WorkerInfo self;
    private final MembershipConfirmer confirmer;
    private final MembershipConfirmer grantConfirmer;
    private final DemandEstimator estimator;
    private final Cancellable sampleTimer;
    private @Nullable WorkerInfo leader;
    private @Nullable ReconnectingConnection connection;
    private @Nullable GenerationRange memberGenerations;
    private Demand demand = new Demand(0, 0, 0);
    private Demand reportedDemand = demand;
    private long sessionCount;
    private long maxRate;
    private long rate;
    private long unreleasedRate;
    private Cancellable releaseTimer = () -> {};
    private long leaseStartNanos;
    private long expiryNanos;

    LeaseHolder(String site, String linkName, Transport transport, LinkPacers pacers, Membership membership) {
        this.site = site;
        this.transport = transport;
        this.pacers = pacers;
        scheduler = pacers.getScheduler();
        self = membership.getSelf();
        confirmer = new MembershipConfirmer(membership, scheduler);
        grantConfirmer = new MembershipConfirmer(membership, scheduler);
        expiryNanos = scheduler.getNanoTime();
        leaseStartNanos = expiryNanos;
        request.setLink(linkName).setIncarnation(self.incarnation()).setRequestTimeNanos(expiryNanos);
        estimator = new DemandEstimator(pacers.getPacer(linkName).getUsage(), expiryNanos);
        sampleTimer = scheduler.scheduleRepeatedly(SAMPLE_INTERVAL, this::sampleDemand);
    }

    void update(LinkConfig link, Map<String, SiteAssignment> assignments) {
        maxRate = BudgetSplit.getLeasableRate(link);
        SiteAssignment local = assignments.get(site);
        if (local != null) {
            request.setSiteGeneration(local.generation());
            memberGenerations = local.workers().contains(self)
                    ? GenerationRange.extend(memberGenerations, local.generation(), scheduler.getNanoTime())
                    : null;
        }
        SiteAssignment owner = assignments.get(link.site());
        if (owner != null) {
            request.setOwnerGeneration(owner.generation());
        }
        if (local != null && owner != null && !owner.leader().equals(leader)) {
            closeConnection();
            leader = owner.leader();
            connection = new ReconnectingConnection(
                    transport, scheduler, link.site(), leader::address, Service.BUDGET, this);
        }
    }

    /** Returns how long ago the lease expired, which is negative while it is valid. */
    Duration getTimeSinceExpiry() {
        return Duration.ofNanos(scheduler.getNanoTime() - expiryNanos);
    }

    /** Returns since when this worker has been a member of its site without interruption, or the current time. */
    long getMembershipStartNanos() {
        return memberGenerations == null ? scheduler.getNanoTime() : memberGenerations.startNanos();
    }

    boolean isConnected() {
        return connection != null && connection.isOpen();
    }

    void close() {
        sampleTimer.cancel();
        memberGenerations = null;
        closeConnection();
    }

    @Override
    public void onOpen() {
        sessionCount++;
        request.clearAcknowledgedGrantTimeNanos().clearConfirmedGrantTimeNanos();
        sendRequest();
    }

    @Override
    public void onMessage(ByteBuf message) throws IOException {
        LeaseGrant grant = LeaseGrant.parseFrom(message.nioBuffer());
        if (grant.getRate() < 0
                || grant.getDurationNanos() > LeaseTiming.LEASE_NANOS
                || grant.getRequestTimeNanos() > request.getRequestTimeNanos()) {
            throw new ProtocolException("invalid grant: rate %d, duration_nanos %d, request_time_nanos %d"
                    .formatted(grant.getRate(), grant.getDurationNanos(), grant.getRequestTimeNanos()));
        }
        boolean firstGrant = !request.hasAcknowledgedGrantTimeNanos();
        request.setAcknowledgedGrantTimeNanos(grant.getGrantTimeNanos());
        if (connection != null && !connection.getPeerSite().equals(site)) {
            confirmGrant(grant);
        }
        long previousRate = rate;
        if (grant.getDurationNanos() > 0 && (grant.hasRate() || scheduler.getNanoTime() < expiryNanos)) {
            rate = Math.min(grant.hasRate() ? grant.getRate() : rate, maxRate);
            leaseStartNanos = grant.getRequestTimeNanos();
            Duration holdTime = extendLease(leaseStartNanos + grant.getDurationNanos());
            if (rate < previousRate) {
                releaseRate(previousRate, holdTime);
            }
        }
        if (firstGrant) {
            sendRequest();
        }
    }

    @Override
    public void onClose(Throwable cause) {
        // The lease does not depend on the connection.
    }

    private void closeConnection() {
        if (connection != null) {
            connection.close();
        }
    }

    private void sampleDemand() {
        long nowNanos = scheduler.getNanoTime();
        demand = estimator.addSample(pacers.getPacer(request.getLink()).getUsage(), maxRate, nowNanos);
        if (nowNanos - leaseStartNanos >= LeaseTiming.MAX_EXTENSION_NANOS) {
            rate = 0;
        }
        if (rate > 0 && expiryNanos - nowNanos < EXTENSION_THRESHOLD_NANOS) {
            confirmer.requestConfirmation(this::onMembershipConfirmed);
        }
        if (hasUrgentChange() || nowNanos - request.getRequestTimeNanos() >= LeaseTiming.RENEWAL_INTERVAL.toNanos()) {
            sendRequest();
        }
    }

    private boolean hasUrgentChange() {
        long newRate = demand.getRequiredRate(Demand.DRAIN_SECONDS);
        long oldRate = reportedDemand.getRequiredRate(Demand.DRAIN_SECONDS);
        return Math.abs(newRate - oldRate) > Math.min(newRate, oldRate) + maxRate * MIN_URGENT_CHANGE;
    }

    private void onMembershipConfirmed(SiteAssignment assignment, long confirmedNanos) {
        if (memberGenerations != null
                && memberGenerations.contains(assignment)
                && leaseStartNanos - memberGenerations.startNanos() >= MIN_MEMBERSHIP_NANOS) {
            extendLease(Math.min(
                    confirmedNanos + LeaseTiming.LEASE_NANOS, leaseStartNanos + LeaseTiming.MAX_EXTENSION_NANOS));
        }
    }

    /** Reports a decrease only after the released rate has repaid the pacer's overdraft. */
    private void releaseRate(long previousRate, Duration holdTime) {
        unreleasedRate = Math.max(unreleasedRate, previousRate);
        releaseTimer.cancel();
        releaseTimer = scheduler.schedule(holdTime, () -> {
            boolean significant = rate < unreleasedRate * SIGNIFICANT_DECREASE;
            unreleasedRate = 0;
            if (significant) {
                sendRequest();
            }
        });
    }

    private void confirmGrant(LeaseGrant grant) {
        long grantSession = sessionCount;
        grantConfirmer.requestConfirmation((assignment, confirmedNanos) -> {
            if (grantSession == sessionCount && assignment.generation() == request.getSiteGeneration()) {
                boolean firstConfirmation = !request.hasConfirmedGrantTimeNanos();
                request.setConfirmedGrantTimeNanos(grant.getGrantTimeNanos());
                if (firstConfirmation) {
                    sendRequest();
                }
            }
        });
    }

    private Duration extendLease(long newExpiryNanos) {
        expiryNanos = Math.max(expiryNanos, newExpiryNanos);
        return pacers.getPacer(request.getLink()).setLease(rate, expiryNanos);
    }

    private void sendRequest() {
        if (connection != null && connection.isWritable()) {
            reportedDemand = demand;
            connection.send(request.setRequestTimeNanos(scheduler.getNanoTime())
                    .setHeldRate(Math.max(rate, unreleasedRate))
                    .setLeaseValid(scheduler.getNanoTime() < expiryNanos)
                    .setSteadyRate(demand.steadyRate())
                    .setBacklogBytes(Math.min(demand.backlogBytes(), LeaseGrantor.MAX_VALUE))
                    .setMaxRate(demand.maxRate())
                    .build());
        }
    }
}
