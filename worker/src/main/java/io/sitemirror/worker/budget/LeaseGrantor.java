package io.sitemirror.worker.budget;

import io.sitemirror.worker.config.LinkConfig;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.pacing.BudgetSplit;
import io.sitemirror.worker.proto.LeaseRequest;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Grants the leases of one link during one uninterrupted term as leader.
 *
 * <p>A leader has <em>authority</em> for {@link LeaseTiming#LEASE_NANOS} after the group coordinator confirmed it, or
 * after all workers of the link's sites, as of that confirmation, acknowledged it. A peer's acknowledgement counts once its own coordinator has confirmed it, since an evicted worker may have a replacement that follows a successor. The second proof outlasts a broker
 * failover. No grant outlasts the authority. A successor ends both proofs: its generation ends the first, and the first
 * worker of another site that follows it ends the second. That worker also counts only once its coordinator has confirmed it, since the predecessor does not need an evicted one.
 *
 * <p>While one peer site is dark, the acknowledgements of the other sites are a <em>bridge</em>: for up to {@link LeaseTiming#BRIDGE_NANOS}
 * after the last confirmation, the leader continues each lease at half its rate. A successor grants only the other half until a worker of every peer site follows it,
 * or it has been a member for that long, because a bridge then needs its acknowledgement.
 *
 * <p>A term has three phases per lease. Until the predecessor's authority has ended, the grantor only probes. Until the pool manages the lease, it only renews it. Then it sets rates.
 */
final class LeaseGrantor {
    /** The upper bound of the rates and sizes in a request. */
    static final long MAX_VALUE = 1L << 48;

    private static final int MAX_UNBATCHED_LEASES = 8;
    private static final Duration BATCH_INTERVAL_PER_LEASE = Duration.ofNanos(100_000);
    private static final Duration MAX_BATCH_INTERVAL = Duration.ofMillis(30);

    private final LeasePool outboundPool = new LeasePool();
    private final LeasePool inboundPool = new LeasePool();

    /** By peer site, the end of the proofs that its workers gave to earlier leaders. */
    private final Map<String, Long> proofEndNanosBySite = new HashMap<>();

    private Map<String, SiteAssignment> confirmedAssignments = Map.of();
    private long confirmedNanos = Long.MIN_VALUE;
    private long lastProofEndNanos = Long.MIN_VALUE;
    private long predecessorEndNanos = Long.MAX_VALUE;
    private long firstRequestNanos = Long.MAX_VALUE;

    /** Records that this worker was the leader at {@code timeNanos}. */
    void onLeadershipConfirmed(Map<String, SiteAssignment> assignments, long timeNanos) {
        confirmedAssignments = assignments;
        confirmedNanos = timeNanos;
    }

    /** Returns whether other leaders may have come and gone since the last proof, in a group whose generations restarted. */
    boolean hasLapsed(long nowNanos) {
        return confirmedNanos != Long.MIN_VALUE
                && Math.max(confirmedNanos, lastProofEndNanos) < nowNanos - LeaseTiming.MAX_EXTENSION_NANOS;
    }

    /** Stores a request for {@link #answerRequests}. */
    void recordRequest(Connection connection, LeaseRequest request, LinkConfig link, long nowNanos)
            throws ProtocolException {
        checkRange("held_rate", request.getHeldRate());
        checkRange("steady_rate", request.getSteadyRate());
        checkRange("backlog_bytes", request.getBacklogBytes());
        checkRange("max_rate", request.getMaxRate());
        boolean inbound = link.peers().contains(connection.getPeerSite());
        if (!inbound && !link.site().equals(connection.getPeerSite())) {
            throw new ProtocolException(
                    "site " + connection.getPeerSite() + " is not part of link " + request.getLink());
        }
        firstRequestNanos = Math.min(firstRequestNanos, nowNanos);
        if (inbound
                && request.hasConfirmedGrantTimeNanos()
                && request.getConfirmedGrantTimeNanos() >= firstRequestNanos) {
            long proofEndNanos = nowNanos + LeaseTiming.LEASE_NANOS + LeaseTiming.CLOCK_MARGIN_NANOS;
            predecessorEndNanos = Math.min(predecessorEndNanos, proofEndNanos);
            proofEndNanosBySite.putIfAbsent(connection.getPeerSite(), proofEndNanos);
        }
        LeasePool pool = inbound ? inboundPool : outboundPool;
        pool.recordRequest(connection, request, nowNanos);
    }

    /** Returns how long to collect requests. Answering visits every lease, so the cost of answering each request by itself is quadratic. */
    Duration getBatchInterval() {
        int excessCount =
                Math.max(0, outboundPool.getLeaseCount() + inboundPool.getLeaseCount() - MAX_UNBATCHED_LEASES);
        return Collections.min(List.of(BATCH_INTERVAL_PER_LEASE.multipliedBy(excessCount), MAX_BATCH_INTERVAL));
    }

    void answerRequests(
            LinkConfig link, Map<String, SiteAssignment> assignments, long membershipStartNanos, long nowNanos) {
        for (LeasePool pool : List.of(inboundPool, outboundPool)) {
            if (!pool.getUnansweredLeases().isEmpty()) {
                answerPool(pool, link, assignments, membershipStartNanos, nowNanos);
            }
        }
    }

    private void answerPool(
            LeasePool pool,
            LinkConfig link,
            Map<String, SiteAssignment> assignments,
            long membershipStartNanos,
            long nowNanos) {
        pool.removeExpiredLeases(assignments, nowNanos);
        List<String> sites = pool.equals(inboundPool) ? link.peers() : List.of(link.site());
        pool.updateKnownLeases(
                sites,
                assignments,
                predecessorEndNanos,
                getPredecessorBridgeEndNanos(link, membershipStartNanos),
                nowNanos);
        long authorityEndNanos = getAuthorityEndNanos(link);
        long bridgeEndNanos = getBridgeEndNanos(link);
        lastProofEndNanos = Math.max(lastProofEndNanos, Math.max(authorityEndNanos, bridgeEndNanos));
        boolean authorized = nowNanos > predecessorEndNanos && nowNanos < authorityEndNanos;
        List<Lease> requesters = pool.getUnansweredLeases();
        if (authorized && requesters.stream().anyMatch(pool::isManaged)) {
            int workerCount = assignments.values().stream()
                    .filter(assignment -> sites.contains(assignment.site()))
                    .mapToInt(assignment -> assignment.workers().size())
                    .sum();
            pool.grantRates(BudgetSplit.getLeasableRate(link), workerCount, authorityEndNanos, nowNanos);
        }
        for (Lease lease : requesters) {
            if (nowNanos >= authorityEndNanos && nowNanos < bridgeEndNanos && pool.isManaged(lease)) {
                lease.grantHalfRate(bridgeEndNanos, nowNanos);
            } else if (!authorized) {
                lease.sendProbe(nowNanos);
            } else if (!pool.isManaged(lease)) {
                lease.renewRate(authorityEndNanos, nowNanos);
            }
            lease.markAnswered();
        }
    }

    private long getAuthorityEndNanos(LinkConfig link) {
        long unanimousNanos = Math.min(
                outboundPool.getUnanimousNanos(List.of(link.site()), confirmedAssignments),
                inboundPool.getConfirmedNanos(link.peers(), link.site(), confirmedAssignments));
        return Math.max(confirmedNanos, unanimousNanos) + LeaseTiming.LEASE_NANOS;
    }

    private long getBridgeEndNanos(LinkConfig link) {
        // The peer site with the oldest acknowledgement is left out.
        long peerNanos = link.peers().stream()
                .mapToLong(peer -> inboundPool.getConfirmedNanos(List.of(peer), link.site(), confirmedAssignments))
                .sorted()
                .skip(1)
                .findFirst()
                .orElse(Long.MIN_VALUE);
        long ownerNanos = outboundPool.getUnanimousNanos(List.of(link.site()), confirmedAssignments);
        return Math.min(
                Math.min(peerNanos, ownerNanos) + LeaseTiming.LEASE_NANOS, confirmedNanos + LeaseTiming.BRIDGE_NANOS);
    }

    private long getPredecessorBridgeEndNanos(LinkConfig link, long membershipStartNanos) {
        long proofEndNanos = link.peers().stream()
                .mapToLong(peer -> proofEndNanosBySite.getOrDefault(peer, Long.MAX_VALUE))
                .max()
                .orElse(Long.MAX_VALUE);
        return Math.max(
                predecessorEndNanos,
                Math.min(
                        proofEndNanos,
                        membershipStartNanos + LeaseTiming.BRIDGE_NANOS + LeaseTiming.CLOCK_MARGIN_NANOS));
    }

    private static void checkRange(String name, long value) throws ProtocolException {
        if (value < 0 || value > MAX_VALUE) {
            throw new ProtocolException(name + " " + value + " is outside [0, " + MAX_VALUE + "]");
        }
    }
}
