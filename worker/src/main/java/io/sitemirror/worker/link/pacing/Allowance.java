package io.sitemirror.worker.link.pacing;

/**
 * The bytes that one worker may send over one link: a token bucket that fills at the leased rate, and a reserve per
 * sliding second that needs no lease. Callers invoke {@link #advanceTime} before the other methods.
 *
 * <p>Invariant: in any second, at most the reserve, the leased bytes and 10 ms of the leased rate become available.
 * Bytes that were sent without being available are a debt, which the bucket repays before it admits more.
 *
 * <p>A burst may overdraw the bucket by bytes that overflowed it during the last half second. The invariant still holds: a second that ends with an overdraft contains the overflow.
 */
final class Allowance {
    private static final double BURST_SECONDS = 0.010;
    private static final double MAX_OVERDRAFT_SECONDS = Pacer.MAX_OVERDRAFT.toNanos() / 1e9;
    private static final double OVERDRAFT_EXPIRY_NANOS = 500e6;
    private static final double MAX_DEBT_SECONDS = 0.5;

    private final SlidingWindowCounter reserveUse;
    private final SlidingWindowCounter recentDebt;
    private long nowNanos;
    private long leaseExpiryNanos;
    private long leasedRate;
    private long minBucketSize;
    private long reserveSize;
    private double tokens;
    private double overdraftLimit;
    private double overflowBytes;
    private long consumedBytes;

    Allowance(long nowNanos) {
        this.nowNanos = nowNanos;
        leaseExpiryNanos = nowNanos;
        reserveUse = new SlidingWindowCounter(nowNanos);
        recentDebt = new SlidingWindowCounter(nowNanos);
    }

    void advanceTime(long newNanos) {
        long leasedNanos = Math.max(0, Math.min(newNanos - nowNanos, leaseExpiryNanos - nowNanos));
        tokens += leasedRate * (leasedNanos / 1e9);
        double expiredFraction = (newNanos - nowNanos) / OVERDRAFT_EXPIRY_NANOS;
        nowNanos = newNanos;
        reserveUse.advanceTime(nowNanos);
        recentDebt.advanceTime(nowNanos);
        double excess = Math.max(0, tokens - getBucketSize());
        overflowBytes += excess;
        double maxOverdraft = getRate() * MAX_OVERDRAFT_SECONDS;
        overdraftLimit = Math.min(maxOverdraft, Math.max(0, overdraftLimit - maxOverdraft * expiredFraction) + excess);
        // A debt older than a second shares no window with future traffic.
        tokens = Math.max(tokens - excess, (double) -recentDebt.getSum());
    }

    void setLease(long bytesPerSecond, long expiryNanos) {
        leasedRate = bytesPerSecond;
        leaseExpiryNanos = expiryNanos;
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
        return Math.max(0, (long) (tokens + overdraftLimit)) + getReserveBytes(priority);
    }

    /** Takes {@code byteCount} from the bucket, then from the reserve, and the remainder as a debt. */
    void consume(long byteCount, Priority priority) {
        long shortfall = Math.max(0, byteCount - getBucketBytes());
        long fromReserve = Math.min(shortfall, getReserveBytes(priority));
        reserveUse.add(fromReserve);
        recentDebt.add(shortfall - fromReserve);
        tokens -= byteCount - fromReserve;
        consumedBytes += byteCount;
    }

    long getDebtBytes() {
        return Math.max(0, (long) -tokens);
    }

    boolean isDebtOverLimit() {
        return -tokens > reserveSize + getRate() * MAX_DEBT_SECONDS;
    }

    long getConsumedBytes() {
        return consumedBytes;
    }

    /** Returns the total of leased bytes that were lost because the bucket was full. */
    long getOverflowBytes() {
        return (long) overflowBytes;
    }

    private long getBucketBytes() {
        return Math.max(0, (long) tokens);
    }

    private long getReserveBytes(Priority priority) {
        return Math.max(0, (long) (reserveSize * priority.getReserveFraction()) - reserveUse.getSum());
    }
}
