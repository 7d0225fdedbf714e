package io.sitemirror.testbed.chaos;

import java.util.Locale;

/** The faults that {@code chaos} injects; docs/testbed.md describes them. */
enum FaultKind {
    KILL_WORKER(Scope.WORKERS),
    PAUSE_WORKER(Scope.WORKERS),
    ISOLATE_WORKER(Scope.WORKERS),
    REBALANCE_STORM(Scope.WORKERS),
    KILL_ALL_WORKERS(Scope.WORKERS),
    KILL_BUDGET_LEADER(Scope.WORKERS),
    PAUSE_BUDGET_LEADER(Scope.WORKERS),
    KILL_BROKER(Scope.BROKER),
    PAUSE_BROKER(Scope.BROKER),
    KILL_COORDINATOR(Scope.BROKER),
    PAUSE_COORDINATOR(Scope.BROKER),
    KILL_CONTROLLER(Scope.BROKER),
    PAUSE_CONTROLLER(Scope.BROKER),
    EMPTY_DISK(Scope.BROKER),
    FULL_DISK(Scope.BROKER),
    CUT_LINK(Scope.LINK),
    ONE_WAY_LINK(Scope.LINK),
    FLAP_LINK(Scope.LINK),
    DARK_SITE(Scope.SITE),
    ISOLATED_START(Scope.SITE),
    LOST_SITE(Scope.SITE),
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
