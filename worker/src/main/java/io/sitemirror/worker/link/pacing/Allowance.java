package io.sitemirror.worker.link.pacing;

/**
 * The bytes that one worker may send over one link: a token bucket that fills at the leased rate, and a reserve per
 * sliding second that needs no lease. Callers invoke {@link #advanceTime} before the other methods.
 *
 * <p>Invariant: in any second, at most the reserve, the leased bytes and 10 ms of the leased rate become available.
 * Bytes that were sent without being available are a debt, which the bucket repays before it admits more.
 *
 * <p>A sender may overdraw the bucket, and so catch up after a pause, as long as half of its rate repays the overdraft within
 * each second that has begun, and before the lease expires. The other half keeps live records and control traffic flowing.
 * If the lease is lowered, the former rate first repays what the new one cannot.
 */
final class Allowance {
    private static final double BURST_SECONDS = 0.010;
    private static final double MAX_OVERDRAFT_SECONDS = 0.15;
    private static final double MAX_DEBT_SECONDS = 0.5;

    /** The part of the reserve that records may use while the lease exceeds it. Other traffic then overtakes them within the lease. */
    private static final double LEASED_RESERVE_FRACTION = 0.7;

    /** Bounds the rate at which a sender catches up, because a path's capacity may be little above the budget. */
    private static final double PEAK_RATE_FACTOR = 1.5;

    private final BalanceHistory history;
    private final SlidingWindowCounter reserveUse;
    private final SlidingWindowCounter recentDebt;
    private long nowNanos;
    private long leaseExpiryNanos;
    private long leasedRate;
    private long heldRate;
    private long holdEndNanos;
    private long minBucketSize;
    private long reserveSize;
    private double tokens;
    private double peakTokens;
    private long delayedBytes;
    private double overflowBytes;
    private long consumedBytes;

    Allowance(long nowNanos) {
        this.nowNanos = nowNanos;
        leaseExpiryNanos = nowNanos;
        holdEndNanos = nowNanos;
        history = new BalanceHistory(nowNanos);
        reserveUse = new SlidingWindowCounter(nowNanos);
        recentDebt = new SlidingWindowCounter(nowNanos);
    }

    void advanceTime(long newNanos) {
        if (nowNanos - holdEndNanos < 0) {
            accrueRate(Math.max(heldRate, leasedRate), newNanos - holdEndNanos < 0 ? newNanos : holdEndNanos);
        }
        accrueRate(leasedRate, newNanos);
        reserveUse.advanceTime(nowNanos);
        recentDebt.advanceTime(nowNanos);
        double excess = Math.max(0, tokens - getBucketSize());
        overflowBytes += excess;
        peakTokens = Math.min(peakTokens, 2.0 * getBucketSize());
        // A debt older than a second shares no window with future traffic.
        tokens = Math.max(tokens - excess, (double) -recentDebt.getSum());
    }

    /** Returns for how many nanoseconds the worker must still hold a higher former rate, whose overdraft the new one cannot repay. */
    long setLease(long bytesPerSecond, long expiryNanos) {
        long previousRate = getRate();
        long previousExpiryNanos = leaseExpiryNanos;
        leasedRate = bytesPerSecond;
        leaseExpiryNanos = expiryNanos;
        if (bytesPerSecond < previousRate) {
            heldRate = Math.max(previousRate, nowNanos - holdEndNanos < 0 ? heldRate : 0);
            double seconds = Math.min(
                    MAX_OVERDRAFT_SECONDS, Math.max(0, -getUnusedOverdraft()) / (heldRate - getRepaymentRate()));
            holdEndNanos = nowNanos + Math.min((long) (seconds * 1e9), previousExpiryNanos - nowNanos);
        }
        return Math.max(0, holdEndNanos - nowNanos);
    }

    /** Sets the bytes that a queue of the path may add to each second that has begun. */
    void setDelayedBytes(long byteCount) {
        delayedBytes = byteCount;
    }

    /** Sets the reserve. Part of it enlarges the bucket, so that a low rate still yields full packets. */
    void setReserve(long bytesPerSecond) {
        minBucketSize = Math.min(2L * WireSize.PACKET_SIZE, bytesPerSecond / 4);
        reserveSize = bytesPerSecond - minBucketSize;
    }

    long getRate() {
        return nowNanos - leaseExpiryNanos < 0 ? leasedRate : 0;
    }

    long getBucketSize() {
        return minBucketSize + (long) (getRate() * BURST_SECONDS);
    }

    long getAvailableBytes(Priority priority) {
        return getLeasedBytes() + getReserveBytes(priority);
    }

    /** Takes {@code byteCount} from the lease, then from the reserve, and the remainder as a debt. */
    void consume(long byteCount, Priority priority) {
        long shortfall = Math.max(0, byteCount - getLeasedBytes());
        long fromReserve = Math.min(shortfall, getReserveBytes(priority));
        reserveUse.add(fromReserve);
        recentDebt.add(Math.max(0, byteCount - fromReserve - Math.max(0, (long) tokens)));
        tokens -= byteCount - fromReserve;
        history.addSentBytes(byteCount - fromReserve);
        // Otherwise the end of each repayment would start with a burst.
        peakTokens = Math.max(0, Math.min(peakTokens - (byteCount - fromReserve), getUnusedOverdraft() - delayedBytes));
        consumedBytes += byteCount;
    }

    /** Returns the debt beyond the permitted overdraft. */
    long getDebtBytes() {
        return Math.max(0, (long) (-tokens - getMaxOverdraft()));
    }

    boolean isDebtOverLimit() {
        return getDebtBytes() > reserveSize + getRate() * MAX_DEBT_SECONDS;
    }

    long getConsumedBytes() {
        return consumedBytes;
    }

    /** Returns the total of leased bytes that were lost because the bucket was full. */
    long getOverflowBytes() {
        return (long) overflowBytes;
    }

    private void accrueRate(long bytesPerSecond, long newNanos) {
        long leasedNanos = Math.max(0, Math.min(newNanos - nowNanos, leaseExpiryNanos - nowNanos));
        tokens += bytesPerSecond * (leasedNanos / 1e9);
        peakTokens += PEAK_RATE_FACTOR * leasedRate * (leasedNanos / 1e9);
        history.advanceTime(newNanos, bytesPerSecond, leasedNanos);
        nowNanos = newNanos;
    }

    /** Returns the bytes that remain until the overdraft has reached its limit, which is negative beyond that. */
    private double getUnusedOverdraft() {
        return Math.min(tokens + getMaxOverdraft(), getWindowBytes());
    }

    /** Returns what the seconds that have begun permit. */
    private double getWindowBytes() {
        return history.getAvailableBytes(getRepaymentRate());
    }

    private long getRepaymentRate() {
        return getRate() / 2;
    }

    private double getMaxOverdraft() {
        return Math.min(getRate() * MAX_OVERDRAFT_SECONDS, getRepaymentRate() * ((leaseExpiryNanos - nowNanos) / 1e9));
    }

    private long getLeasedBytes() {
        double leasedBytes = Math.max(tokens, Math.min(peakTokens, getUnusedOverdraft()));
        if (delayedBytes > 0) {
            leasedBytes = Math.min(leasedBytes, getWindowBytes() - delayedBytes);
        }
        return Math.max(0, (long) leasedBytes);
    }

    private long getReserveBytes(Priority priority) {
        double fraction =
                Math.max(priority.getReserveFraction(), getRate() >= reserveSize ? LEASED_RESERVE_FRACTION : 0);
        return Math.max(0, (long) (reserveSize * fraction) - reserveUse.getSum());
    }
}
