package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.runtime.Backoff;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;

/**
 * The timeout of a shard's transactions. If all workers die, consumers cannot fetch the offsets of an open transaction
 * until it has expired, so the timeout is only as long as the transactions need. By default, brokers look for expired
 * transactions every 10 s.
 */
final class TransactionTimeout {
    /**
     * The timeout also limits each write of the transaction coordinator, which repeats a write that takes longer without
     * ever completing it. So this exceeds the 5 s that brokers allow an application's commit by default.
     */
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(6);

    /** Also the timeout of a transaction that is opened in advance, and so stays open while its predecessor runs. */
    static final Duration MAX_TIMEOUT = Duration.ofSeconds(24);

    /** The first transactions can take seconds: they may follow a restart of the brokers, or have the first commits of all groups. */
    private static final Duration INITIAL_TIMEOUT = Duration.ofSeconds(12);

    private static final long RESET_DELAY_NANOS = Duration.ofSeconds(6).toNanos();

    private final Backoff timeout = new Backoff(MIN_TIMEOUT, MAX_TIMEOUT);
    private final Scheduler clock;
    /** The maximum until the first transaction. */
    private long resetNanos;

    TransactionTimeout(Scheduler clock) {
        this.clock = clock;
        recordTransaction(INITIAL_TIMEOUT.toNanos() / 2);
        resetNanos = Long.MAX_VALUE;
    }

    Duration getValue() {
        if (clock.getNanoTime() > resetNanos) {
            timeout.reset();
        }
        return timeout.getDelay();
    }

    /** Records for how long a transaction was open, whatever its outcome. */
    void recordTransaction(long openNanos) {
        long requiredNanos = openNanos * 4 / 3;
        if (requiredNanos > MIN_TIMEOUT.toNanos() || resetNanos == Long.MAX_VALUE) {
            resetNanos = clock.getNanoTime() + Math.max(RESET_DELAY_NANOS, openNanos);
        }
        while (requiredNanos > timeout.getDelay().toNanos()
                && !timeout.getDelay().equals(MAX_TIMEOUT)) {
            timeout.nextDelay();
        }
    }
}
