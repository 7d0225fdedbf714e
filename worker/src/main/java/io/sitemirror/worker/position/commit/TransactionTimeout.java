package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.runtime.Backoff;
import java.time.Duration;

/**
 * The timeout of a shard's transactions. If all workers die, consumers cannot fetch the offsets of an open transaction
 * until it has expired, so the timeout is only as long as the transactions need.
 */
final class TransactionTimeout {
    /** By default, brokers look for expired transactions every 10 s. */
    private static final Duration MIN_TIMEOUT = Duration.ofMillis(1_500);

    private static final Duration MAX_TIMEOUT = Duration.ofSeconds(24);

    private static final int SHORT_COUNT_FOR_RESET = 5;

    private final Backoff timeout = new Backoff(MIN_TIMEOUT, MAX_TIMEOUT);

    private int shortCount;

    Duration getValue() {
        return timeout.getDelay();
    }

    /** Records for how long a transaction was open, whatever its outcome. */
    void recordTransaction(long openNanos) {
        while (openNanos > timeout.getDelay().toNanos() * 3 / 4
                && !timeout.getDelay().equals(MAX_TIMEOUT)) {
            timeout.nextDelay();
        }
        shortCount = openNanos < MIN_TIMEOUT.toNanos() / 2 ? shortCount + 1 : 0;
        if (shortCount == SHORT_COUNT_FOR_RESET) {
            timeout.reset();
        }
    }
}
