package io.sitemirror.testbed.chaos;

import java.util.Locale;

/** The faults that {@code chaos} injects. */
enum FaultKind {
    KILL_WORKER(Scope.WORKERS),
    PAUSE_WORKER(Scope.WORKERS),
    /** A worker's traffic to its own brokers is dropped. */
    ISOLATE_WORKER(Scope.WORKERS),
    /** Four workers restart without waiting for the rebalances. */
    REBALANCE_STORM(Scope.WORKERS),
    KILL_ALL_WORKERS(Scope.WORKERS),
    KILL_BUDGET_LEADER(Scope.WORKERS),
    PAUSE_BUDGET_LEADER(Scope.WORKERS),
    KILL_BROKER(Scope.BROKER),
    PAUSE_BROKER(Scope.BROKER),
    /** The broker that coordinates the workers' group is killed. */
    KILL_COORDINATOR(Scope.BROKER),
    PAUSE_COORDINATOR(Scope.BROKER),
    KILL_CONTROLLER(Scope.BROKER),
    PAUSE_CONTROLLER(Scope.BROKER),
    EMPTY_DISK(Scope.BROKER),
    /** A broker's tmpfs fills up. It is skipped without the permission to mount one. */
    FULL_DISK(Scope.BROKER),
    CUT_LINK(Scope.LINK),
    ONE_WAY_LINK(Scope.LINK),
    FLAP_LINK(Scope.LINK),
    /** All processes of a site are killed. Its groups move away, and back once it is ready. */
    DARK_SITE(Scope.SITE),
    /** A site's workers start while both other sites are unreachable. */
    ISOLATED_START(Scope.SITE),
    /** A site goes dark while another is cut off, and stays dark until both of its copies are equal. */
    LOST_SITE(Scope.SITE),
    /** Only the path between two sites is cut, until their records have crossed the third. */
    CUT_PATH(Scope.SITE);

    /** What a fault acts on. Every scope except {@code WORKERS} causes an outage, of which the checker is told. */
    enum Scope {
        WORKERS,
        BROKER,
        LINK,
        SITE
    }

    private final Scope scope;

    FaultKind(Scope scope) {
        this.scope = scope;
    }

    Scope getScope() {
        return scope;
    }

    /** Returns whether the other sites can lose all of the fault's site, so that an automatic switch is right. */
    boolean disablesSite() {
        return scope == Scope.LINK || (scope == Scope.SITE && this != CUT_PATH) || this == KILL_ALL_WORKERS;
    }

    boolean targetsBudgetLeader() {
        return this == KILL_BUDGET_LEADER || this == PAUSE_BUDGET_LEADER;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
