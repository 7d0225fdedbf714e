package io.sitemirror.worker.budget;

import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.proto.LeaseGrant;
import io.sitemirror.worker.proto.LeaseRequest;
import java.util.ArrayDeque;
import java.util.Deque;

/** A leader's record of one holder. Times are on the leader's clock. */
final class Lease {
    private static final long NEVER = Long.MIN_VALUE;
    private static final int MAX_UNACKNOWLEDGED_GRANTS = 256;
    private static final double WEIGHT_AVERAGING_NANOS = 5e9;
    private static final double MAX_WEIGHT_RATIO = 20;

    /** The grants that the holder may still apply, in descending order of rate. */
    private final Deque<LeaseGrant> unacknowledgedGrants = new ArrayDeque<>();

    private Connection connection;
    private LeaseRequest request;
    private long requestNanos;
    private long lastGrantNanos = NEVER;
    private long evictionNanos = NEVER;
    private boolean answerDue;
    private long grantedRate;
    private double backlogWeight;

    /** The highest generation of the holder's site that the leader had seen when the holder was last a member, or the maximum. */
    private int memberGeneration;

    Lease(Connection connection, LeaseRequest request, int memberGeneration, long nowNanos) {
        this.memberGeneration = memberGeneration;
        this.connection = connection;
        this.request = request;
        requestNanos = nowNanos;
    }

    /** Stores {@code newRequest}, unless a request on another connection has overtaken it. */
    void onRequest(Connection newConnection, LeaseRequest newRequest, long nowNanos) {
        answerDue = true;
        if (newRequest.getRequestTimeNanos() >= request.getRequestTimeNanos()) {
            connection = newConnection;
            updateBacklogWeight((double) newRequest.getBacklogBytes(), nowNanos - requestNanos);
            request = newRequest;
            requestNanos = nowNanos;
            unacknowledgedGrants.removeIf(grant -> grant.getGrantTimeNanos() <= getAcknowledgedNanos());
        }
    }

    /** Notes whether {@code assignment}, of the holder's site, shows that the holder cannot extend its lease. Generations restart when Kafka deletes an empty group, so only one that is new to this leader proves an eviction. */
    void checkEviction(SiteAssignment assignment, int highestGeneration, long nowNanos) {
        if (assignment.workers().stream().anyMatch(worker -> worker.incarnation() == request.getIncarnation())) {
            memberGeneration = highestGeneration;
        }
        if (assignment.generation() <= Math.max(memberGeneration, request.getSiteGeneration())) {
            evictionNanos = NEVER;
        } else if (evictionNanos == NEVER) {
            evictionNanos = nowNanos;
        }
    }

    boolean isExpired(long nowNanos) {
        long expiryNanos = requestNanos + LeaseTiming.MAX_EXTENSION_NANOS;
        if (evictionNanos != NEVER) {
            expiryNanos = Math.min(expiryNanos, Math.max(requestNanos, evictionNanos) + LeaseTiming.LEASE_NANOS);
        }
        return nowNanos > expiryNanos + LeaseTiming.CLOCK_MARGIN_NANOS;
    }

    /** Returns whether a grant would reach the holder before it expires. */
    boolean isResponsive(long nowNanos) {
        return nowNanos - requestNanos < LeaseTiming.LEASE_NANOS
                && connection.isWritable()
                && unacknowledgedGrants.size() < MAX_UNACKNOWLEDGED_GRANTS;
    }

    /** Returns the highest rate that the holder may be using now, or later without a further grant. */
    long getCommittedRate() {
        return Math.max(
                request.getHeldRate(),
                unacknowledgedGrants.isEmpty()
                        ? 0
                        : unacknowledgedGrants.getFirst().getRate());
    }

    /** Returns the rate that the holder was entitled to use at its last request. */
    long getValidRate() {
        return request.getLeaseValid() ? request.getHeldRate() : 0;
    }

    boolean isAnswerDue() {
        return answerDue;
    }

    void markAnswered() {
        answerDue = false;
    }

    String getSite() {
        return connection.getPeerSite();
    }

    long getIncarnation() {
        return request.getIncarnation();
    }

    long getGrantedRate() {
        return grantedRate;
    }

    Demand getDemand() {
        return new Demand(request.getSteadyRate(), request.getBacklogBytes(), request.getMaxRate());
    }

    /** Returns the average backlog. The reports are noisy estimates, and each change of a share idles it for a round trip. */
    double getBacklogWeight() {
        return backlogWeight;
    }

    int getOwnerGeneration() {
        return request.getOwnerGeneration();
    }

    int getMemberGeneration() {
        return memberGeneration;
    }

    int getSiteGeneration() {
        return request.getSiteGeneration();
    }

    /** Returns a time after which the holder still followed this leader, or {@link Long#MIN_VALUE}. */
    long getAcknowledgedNanos() {
        return request.hasAcknowledgedGrantTimeNanos()
                ? Math.min(request.getAcknowledgedGrantTimeNanos(), lastGrantNanos)
                : NEVER;
    }

    /** Like {@link #getAcknowledgedNanos}, but the holder's coordinator has also confirmed it after that time. */
    long getConfirmedNanos() {
        return request.hasConfirmedGrantTimeNanos()
                ? Math.min(request.getConfirmedGrantTimeNanos(), lastGrantNanos)
                : NEVER;
    }

    /** Sets the holder's rate until {@code authorityEndNanos} at the latest. */
    void grantRate(long rate, long authorityEndNanos, long nowNanos) {
        grantedRate = rate;
        sendRate(rate, authorityEndNanos, nowNanos);
    }

    /** Sets half of the last granted rate until {@code bridgeEndNanos} at the latest. */
    void grantHalfRate(long bridgeEndNanos, long nowNanos) {
        sendRate(grantedRate / 2, bridgeEndNanos, nowNanos);
    }

    private void sendRate(long rate, long authorityEndNanos, long nowNanos) {
        LeaseGrant grant =
                createGrant(authorityEndNanos, nowNanos).setRate(rate).build();
        while (!unacknowledgedGrants.isEmpty() && unacknowledgedGrants.getLast().getRate() <= rate) {
            unacknowledgedGrants.removeLast();
        }
        unacknowledgedGrants.add(grant);
        connection.send(grant);
    }

    /** Lets the holder keep an unexpired rate until {@code authorityEndNanos} at the latest. */
    void renewRate(long authorityEndNanos, long nowNanos) {
        connection.send(createGrant(authorityEndNanos, nowNanos).build());
    }

    /** Sends a grant without effect, for the holder to acknowledge. */
    void sendProbe(long nowNanos) {
        renewRate(requestNanos, nowNanos);
    }

    private void updateBacklogWeight(double backlogBytes, long elapsedNanos) {
        double average =
                backlogWeight + (backlogBytes - backlogWeight) * Math.min(1, elapsedNanos / WEIGHT_AVERAGING_NANOS);
        backlogWeight = backlogBytes > 2 * average ? backlogBytes : Math.min(average, MAX_WEIGHT_RATIO * backlogBytes);
    }

    private LeaseGrant.Builder createGrant(long authorityEndNanos, long nowNanos) {
        lastGrantNanos = Math.max(lastGrantNanos + 1, nowNanos);
        return LeaseGrant.newBuilder()
                .setGrantTimeNanos(lastGrantNanos)
                .setRequestTimeNanos(request.getRequestTimeNanos())
                .setDurationNanos(Math.min(LeaseTiming.LEASE_NANOS, authorityEndNanos - requestNanos));
    }
}
