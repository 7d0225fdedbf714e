package io.sitemirror.worker.budget;

import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.proto.LeaseRequest;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * The leases of one direction of a link.
 *
 * <p>Invariant: a grant never raises the sum of the committed rates above the total. A committed rate falls only when
 * its holder acknowledges a lower grant or its lease expires.
 */
final class LeasePool {
    private static final int MAX_LEASES = 4_096;

    /** Smaller changes, as a fraction of the total rate, wait for the holder's next request. */
    private static final double URGENT_CHANGE = 0.004;

    /** After an outage, holders return within about this time of each other and learn the size of their backlogs. */
    private static final long RETURN_NANOS = 350_000_000;

    private record HolderId(String site, long incarnation) {}

    private final Map<HolderId, Lease> leases = new LinkedHashMap<>();
    private final Map<HolderId, Lease> inheritedLeases = new HashMap<>();
    private final Map<String, Integer> highestGenerations = new HashMap<>();

    /** Lets the pool recognize an evicted holder whose delayed request recreates its expired lease. */
    private final Map<HolderId, Integer> expiredMemberGenerations = new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<HolderId, Integer> eldest) {
            return size() > MAX_LEASES;
        }
    };

    private Map<String, SiteAssignment> checkedAssignments = Map.of();
    private long unanimousSinceNanos = Long.MAX_VALUE;
    private long returnNanos;

    /** The part of the link's rate that no unknown lease can occupy. */
    private double knownFraction;

    private long inheritedRate;

    Lease recordRequest(Connection connection, LeaseRequest request, long nowNanos) throws ProtocolException {
        HolderId id = new HolderId(connection.getPeerSite(), request.getIncarnation());
        if (leases.size() >= MAX_LEASES && !leases.containsKey(id)) {
            throw new ProtocolException("more than " + MAX_LEASES + " workers request a lease");
        }
        if (leases.values().stream().allMatch(other -> other.isExpired(nowNanos))) {
            returnNanos = nowNanos;
        }
        Lease lease = leases.computeIfAbsent(
                id,
                key -> new Lease(
                        connection, request, expiredMemberGenerations.getOrDefault(id, Integer.MAX_VALUE), nowNanos));
        lease.onRequest(connection, request, nowNanos);
        return lease;
    }

    /** A lease without a new request is checked for an eviction only if the assignments have changed. */
    void removeExpiredLeases(Map<String, SiteAssignment> assignments, long nowNanos) {
        boolean assignmentsChanged = !assignments.equals(checkedAssignments);
        checkedAssignments = assignments;
        assignments.forEach((site, assignment) -> {
            int highestGeneration = highestGenerations.merge(site, assignment.generation(), Math::max);
            leases.forEach((id, lease) -> {
                if ((assignmentsChanged || lease.isAnswerDue()) && id.site.equals(site)) {
                    lease.checkEviction(assignment, highestGeneration, nowNanos);
                }
            });
        });

        for (var entries = leases.entrySet().iterator(); entries.hasNext(); ) {
            Map.Entry<HolderId, Lease> entry = entries.next();
            if (entry.getValue().isExpired(nowNanos)) {
                expiredMemberGenerations.put(entry.getKey(), entry.getValue().getMemberGeneration());
                entries.remove();
            }
        }
    }

    /**
     * Returns the latest time after which every worker of {@code sites} followed this leader and knew the same
     * generation of its site as {@code assignments}, or {@link Long#MIN_VALUE}.
     */
    long getUnanimousNanos(List<String> sites, Map<String, SiteAssignment> assignments) {
        return getEarliestNanos(sites, assignments, Lease::getAcknowledgedNanos);
    }

    /** Like {@link #getUnanimousNanos}, but no later generation of a site existed at that time. A worker that knows another generation of {@code ownerSite} does not count, because it may have followed a successor in between. */
    long getConfirmedNanos(List<String> sites, String ownerSite, Map<String, SiteAssignment> assignments) {
        SiteAssignment owner = assignments.get(ownerSite);
        return getEarliestNanos(
                sites,
                assignments,
                lease -> owner != null && lease.getOwnerGeneration() == owner.generation()
                        ? lease.getConfirmedNanos()
                        : Long.MIN_VALUE);
    }

    private long getEarliestNanos(
            List<String> sites, Map<String, SiteAssignment> assignments, ToLongFunction<Lease> timeFunction) {
        long unanimousNanos = Long.MAX_VALUE;
        for (String site : sites) {
            SiteAssignment assignment = assignments.get(site);
            if (assignment == null) {
                return Long.MIN_VALUE;
            }
            for (WorkerInfo worker : assignment.workers()) {
                Lease lease = leases.get(new HolderId(site, worker.incarnation()));
                if (lease == null || lease.getSiteGeneration() != assignment.generation()) {
                    return Long.MIN_VALUE;
                }
                unanimousNanos = Math.min(unanimousNanos, timeFunction.applyAsLong(lease));
            }
        }
        return unanimousNanos;
    }

    /**
     * Updates which leases of earlier leaders are known. All that were granted before a certain time are known once all members
     * of {@code sites} have reported and the leases of evicted workers have expired, or once none can have been extended.
     *
     * <p>Until then, the pool inherits the rates that were valid after {@code predecessorEndNanos}. No other worker can hold those.
     *
     * @param predecessorEndNanos the end of every earlier leader's authority
     * @param bridgeEndNanos the end of every earlier leader's bridge, no earlier than {@code predecessorEndNanos}
     */
    void updateKnownLeases(
            List<String> sites,
            Map<String, SiteAssignment> assignments,
            long predecessorEndNanos,
            long bridgeEndNanos,
            long nowNanos) {
        if (knownFraction == 1) {
            return;
        }
        boolean unanimous = getUnanimousNanos(sites, assignments) > nowNanos - LeaseTiming.LEASE_NANOS;
        unanimousSinceNanos = unanimous ? Math.min(unanimousSinceNanos, nowNanos) : Long.MAX_VALUE;
        boolean evictedLeasesExpired =
                unanimousSinceNanos < nowNanos - LeaseTiming.LEASE_NANOS - LeaseTiming.CLOCK_MARGIN_NANOS;
        long knownUntilNanos = evictedLeasesExpired ? nowNanos : nowNanos - LeaseTiming.MAX_EXTENSION_NANOS;
        if (predecessorEndNanos < knownUntilNanos) {
            knownFraction = bridgeEndNanos < knownUntilNanos ? 1 : 0.5;
        }
        leases.forEach((id, lease) -> {
            if (!isManaged(lease) && lease.getAcknowledgedNanos() > predecessorEndNanos) {
                // A delayed request may recreate a lease that has expired, whose rate must not count twice.
                inheritedRate += inheritedLeases.put(id, lease) == null ? lease.getValidRate() : 0;
            }
        });
    }

    List<Lease> getUnansweredLeases() {
        return leases.values().stream().filter(Lease::isAnswerDue).toList();
    }

    int getLeaseCount() {
        return leases.size();
    }

    /** Returns whether {@link #grantRates} may change the rate of {@code lease}. */
    boolean isManaged(Lease lease) {
        return knownFraction > 0
                || lease.equals(inheritedLeases.get(new HolderId(lease.getSite(), lease.getIncarnation())));
    }

    /** Moves the rates towards their fair shares, answers the managed leases that are due, and tells others of large changes. Right after an outage, each of the {@code workerCount} workers gets an equal share, because taking one back costs a round trip. */
    void grantRates(long linkRate, int workerCount, long authorityEndNanos, long nowNanos) {
        long totalRate = Math.min(linkRate, Math.max(inheritedRate, (long) (linkRate * knownFraction)));
        List<Lease> responsiveLeases = new ArrayList<>();
        long allocatableRate = totalRate;
        long freeRate = totalRate;
        for (Lease lease : leases.values()) {
            if (!isManaged(lease)) {
                continue;
            }
            freeRate -= lease.getCommittedRate();
            if (lease.isResponsive(nowNanos)) {
                responsiveLeases.add(lease);
            } else {
                allocatableRate -= lease.getCommittedRate();
            }
        }
        long[] shares = ShareAllocator.allocateShares(
                Math.max(0, allocatableRate),
                responsiveLeases.stream().map(Lease::getDemand).toList(),
                responsiveLeases.stream().mapToDouble(Lease::getBacklogWeight).toArray());
        if (nowNanos - returnNanos < RETURN_NANOS) {
            Arrays.fill(shares, totalRate / Math.max(workerCount, leases.size()));
        }
        for (int index = 0; index < shares.length; index++) {
            Lease lease = responsiveLeases.get(index);
            long committedRate = lease.getCommittedRate();
            // The excess that a lower budget causes does not reduce a holder below its share.
            long maxRate = Math.max(Math.min(lease.getGrantedRate(), committedRate), committedRate + freeRate);
            long rate = Math.min(shares[index], maxRate);
            if (lease.isAnswerDue() || isUrgentChange(lease.getGrantedRate(), rate, totalRate)) {
                lease.grantRate(rate, authorityEndNanos, nowNanos);
                freeRate -= lease.getCommittedRate() - committedRate;
            }
        }
    }

    private static boolean isUrgentChange(long oldRate, long newRate, long totalRate) {
        // A delayed increase leaves rate idle, whereas a delayed decrease only postpones a move.
        return Math.abs(newRate - oldRate)
                > Math.max(totalRate * URGENT_CHANGE, newRate > oldRate ? 0 : oldRate / 20.0);
    }
}
