package io.sitemirror.worker.link.pacing;

/** The order in which traffic is sent, highest first. Lower priorities leave part of the reserve to higher ones. */
public enum Priority {
    /** Budget leases, on which all other traffic depends. */
    LEASE(1.0),
    /** Keep-alives and delivery receipts. */
    RECEIPT(0.9),
    CONTROL(0.8),
    DATA(0.4);

    private final double reserveFraction;

    Priority(double reserveFraction) {
        this.reserveFraction = reserveFraction;
    }

    double getReserveFraction() {
        return reserveFraction;
    }
}
