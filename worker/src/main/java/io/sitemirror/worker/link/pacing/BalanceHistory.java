package io.sitemirror.worker.link.pacing;

/**
 * The <em>balance</em> of a lease, which is its accrued bytes less its sent bytes, during the last second.
 *
 * <p>A window of one second that has begun contains as many bytes beyond its accrued ones as the balance has fallen since.
 * The rate of the window's remainder has to repay them.
 */
final class BalanceHistory {
    private static final long SLOT_NANOS = 5_000_000;
    private static final int SLOTS_PER_SECOND = 200;
    private static final int SLOT_COUNT = SLOTS_PER_SECOND + 1;

    /** The highest balance of each slot that has ended, in a ring that starts with the oldest. */
    private final double[] maxBalances = new double[SLOTS_PER_SECOND];

    private int oldestIndex;
    private long nowNanos;
    private long slotEndNanos;
    private double balance;
    private double currentMaxBalance;

    /** The lowest permitted balance at the end of the current slot, for {@link #cachedRepaymentRate}. */
    private double cachedMinBalance;

    private long cachedRepaymentRate = -1;

    BalanceHistory(long nowNanos) {
        this.nowNanos = nowNanos;
        slotEndNanos = nowNanos + SLOT_NANOS;
    }

    /** Accrues {@code bytesPerSecond} during the first {@code leasedNanos} of the time until {@code newNanos}. */
    void advanceTime(long newNanos, long bytesPerSecond, long leasedNanos) {
        slotEndNanos += Math.max(0, (newNanos - slotEndNanos) / SLOT_NANOS - SLOT_COUNT) * SLOT_NANOS;
        for (; slotEndNanos - newNanos <= 0; slotEndNanos += SLOT_NANOS) {
            double endBalance = balance + bytesPerSecond * (Math.min(leasedNanos, slotEndNanos - nowNanos) / 1e9);
            maxBalances[oldestIndex] = Math.max(currentMaxBalance, endBalance);
            oldestIndex = (oldestIndex + 1) % SLOTS_PER_SECOND;
            currentMaxBalance = endBalance;
            cachedRepaymentRate = -1;
        }
        nowNanos = newNanos;
        balance += bytesPerSecond * (leasedNanos / 1e9);
        currentMaxBalance = Math.max(currentMaxBalance, balance);
    }

    void addSentBytes(long byteCount) {
        balance -= byteCount;
    }

    /** Returns the bytes that may be sent now if each window can repay {@code repaymentRate} until the slot of its end has ended. */
    double getAvailableBytes(long repaymentRate) {
        double bytesPerSlot = (double) repaymentRate / SLOTS_PER_SECOND;
        if (repaymentRate != cachedRepaymentRate) {
            cachedRepaymentRate = repaymentRate;
            cachedMinBalance = Double.NEGATIVE_INFINITY;
            for (int position = 0; position < SLOTS_PER_SECOND; position++) {
                int index = oldestIndex + position;
                double minBalance = maxBalances[index < SLOTS_PER_SECOND ? index : index - SLOTS_PER_SECOND]
                        - position * bytesPerSlot;
                cachedMinBalance = minBalance > cachedMinBalance ? minBalance : cachedMinBalance;
            }
        }
        return balance
                - Math.max(cachedMinBalance, currentMaxBalance - repaymentRate)
                + bytesPerSlot * (slotEndNanos - nowNanos) / SLOT_NANOS;
    }
}
