package io.sitemirror.worker.budget;

import io.sitemirror.worker.config.LinkConfig;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.pacing.BudgetSplit;
import io.sitemirror.worker.proto.LeaseRequest;
import java.net.ProtocolException;
import java.util.List;
import java.util.Map;

/**
 * Grants the leases of one link during one uninterrupted term as leader.
 *
 * <p>A leader has <em>authority</em> for {@link LeaseTiming#LEASE_NANOS} after the group coordinator confirmed it, or
 * after all workers of the link's sites, as of that confirmation, acknowledged it. The second proof bridges a broker
 * failover. No grant outlasts the authority. A successor ends both proofs: its generation ends the first, and the first
 * worker of another site that follows it ends the second.
 *
 * <p>A term has three phases per direction. Until the predecessor's authority has ended, the grantor only probes. Until
 * it knows all earlier leases, it only renews them. Then it sets rates.
 */
final class LeaseGrantor {
    /** The upper bound of the rates and sizes in a request. */
    static final long MAX_VALUE = 1L << 48;

    private final LeasePool outboundPool = new LeasePool();
    private final LeasePool inboundPool = new LeasePool();
    private Map<String, SiteAssignment> confirmedAssignments = Map.of();
    private long confirmedNanos = Long.MIN_VALUE;
    private long predecessorEndNanos = Long.MAX_VALUE;

    /** Records that this worker was the leader at {@code timeNanos}. */
    void onLeadershipConfirmed(Map<String, SiteAssignment> assignments, long timeNanos) {
        confirmedAssignments = assignments;
        confirmedNanos = timeNanos;
    }

    void onRequest(
            Connection connection,
            LeaseRequest request,
            LinkConfig link,
            Map<String, SiteAssignment> assignments,
            long nowNanos)
            throws ProtocolException {
        checkRange("held_rate", request.getHeldRate());
        checkRange("steady_rate", request.getSteadyRate());
        checkRange("backlog_bytes", request.getBacklogBytes());
        checkRange("max_rate", request.getMaxRate());
        boolean inbound = link.peers().contains(connection.getPeerSite());
        if (inbound) {
            predecessorEndNanos =
                    Math.min(predecessorEndNanos, nowNanos + LeaseTiming.LEASE_NANOS + LeaseTiming.CLOCK_MARGIN_NANOS);
        } else if (!link.site().equals(connection.getPeerSite())) {
            throw new ProtocolException(
                    "site " + connection.getPeerSite() + " is not part of link " + request.getLink());
        }
        LeasePool pool = inbound ? inboundPool : outboundPool;
        Lease lease = pool.recordRequest(connection, request, nowNanos);
        pool.removeExpiredLeases(assignments, nowNanos);
        List<String> sites = inbound ? link.peers() : List.of(link.site());
        boolean complete = pool.checkCompleteness(sites, assignments, predecessorEndNanos, nowNanos);
        long authorityEndNanos = getAuthorityEndNanos(link);
        if (nowNanos <= predecessorEndNanos || nowNanos >= authorityEndNanos) {
            lease.sendProbe(nowNanos);
        } else if (complete) {
            int workerCount = assignments.values().stream()
                    .filter(assignment -> sites.contains(assignment.site()))
                    .mapToInt(assignment -> assignment.workers().size())
                    .sum();
            pool.grantRates(BudgetSplit.getLeasableRate(link), workerCount, lease, authorityEndNanos, nowNanos);
        } else {
            lease.renewRate(authorityEndNanos, nowNanos);
        }
    }

    private long getAuthorityEndNanos(LinkConfig link) {
        long unanimousNanos = Math.min(
                outboundPool.getUnanimousNanos(List.of(link.site()), confirmedAssignments),
                inboundPool.getUnanimousNanos(link.peers(), confirmedAssignments));
        return Math.max(confirmedNanos, unanimousNanos) + LeaseTiming.LEASE_NANOS;
    }

    private static void checkRange(String name, long value) throws ProtocolException {
        if (value < 0 || value > MAX_VALUE) {
            throw new ProtocolException(name + " " + value + " is outside [0, " + MAX_VALUE + "]");
        }
    }
}
