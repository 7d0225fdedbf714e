package io.sitemirror.worker.budget;

import java.time.Duration;

/** The durations on which holders and leaders agree. Changing them needs a new link protocol version. */
final class LeaseTiming {
    /** How long one proof lasts: a grant, a confirmation by the group coordinator, or a unanimous acknowledgement. */
    static final long LEASE_NANOS = Duration.ofSeconds(1).toNanos();

    /** How long after its last grant a worker may keep its rate by confirming its own membership. */
    static final long MAX_EXTENSION_NANOS = Duration.ofSeconds(6).toNanos();

    /** How long after its coordinator's last confirmation a leader may continue leases at half their rates. */
    static final long BRIDGE_NANOS = Duration.ofSeconds(20).toNanos();

    /** What a leader adds to each wait, for clocks that run at different rates. */
    static final long CLOCK_MARGIN_NANOS = Duration.ofMillis(20).toNanos();

    static final Duration RENEWAL_INTERVAL = Duration.ofMillis(200);

    private LeaseTiming() {}
}
