package io.sitemirror.worker.link.pacing;

import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Limits the undelivered bytes of one connection by the delay that the peer's receipts reveal. Receipts are end to end,
 * so they also cover the queues of TCP proxies.
 *
 * <p>Sending stops while receipts are overdue, which bounds what a stalled path holds. While the queueing delay stays
 * above its target, the window shrinks in proportion. Below the target it grows until it no longer applies.
 */
public final class DeliveryWindow {
    /** A receiver sends a receipt once it has this many unconfirmed bytes. */
    public static final int RECEIPT_BYTES = 32 << 10;

    /** The minimum time between two such receipts. */
    public static final long RECEIPT_INTERVAL_NANOS = 25_000_000;

    private static final long UNLIMITED = Long.MAX_VALUE;
    private static final long MIN_WINDOW = RECEIPT_BYTES * 3L / 2;
    private static final long DEFAULT_ROUND_TRIP_NANOS = 300_000_000;
    private static final long TARGET_DELAY_NANOS = 120_000_000;
    private static final long STALL_DELAY_NANOS = 200_000_000;
    private static final long JITTER_NANOS = 5_000_000;
    private static final long CONGESTION_PERSISTENCE_NANOS = 100_000_000;
    private static final long RECOVERY_NANOS = 2_000_000_000;
    private static final long MAX_BASE_INCREASE_NANOS = 400_000_000;

    private record Transmission(long endOffset, long timeNanos, long inFlightBytes) {}

    private final Deque<Transmission> transmissions = new ArrayDeque<>();
    private final boolean yieldsToCongestion;
    private long sentOffset;
    private long deliveredOffset;
    private long window = UNLIMITED;
    private long minRoundTripNanos = Long.MAX_VALUE;
    private long baseRoundTripNanos = DEFAULT_ROUND_TRIP_NANOS;
    private boolean aboveTarget;
    private long targetCrossedNanos;

    /** @param yieldsToCongestion false for the control lane, which stops only for a stall */
    public DeliveryWindow(boolean yieldsToCongestion) {
        this.yieldsToCongestion = yieldsToCongestion;
    }

    /** Advances the stream by {@code byteCount}, which is not timed unless {@link #startTiming} follows. */
    public void addSentBytes(int byteCount) {
        sentOffset += byteCount;
    }

    /** Records that the stream up to its current end has left at {@code nowNanos}. */
    public void startTiming(long nowNanos) {
        transmissions.add(new Transmission(sentOffset, nowNanos, sentOffset - deliveredOffset));
    }

    /** Handles a receipt that the peer sent {@code holdNanos} after it had received {@code offset} bytes. */
    public void onReceipt(long offset, long holdNanos, long nowNanos) throws ProtocolException {
        if (offset < deliveredOffset || offset > sentOffset) {
            throw new ProtocolException(
                    "receipt offset " + offset + " is outside [" + deliveredOffset + ", " + sentOffset + "]");
        }
        deliveredOffset = offset;
        Transmission newest = null;
        while (!transmissions.isEmpty() && transmissions.getFirst().endOffset <= offset) {
            newest = transmissions.removeFirst();
        }
        if (newest != null) {
            updateWindow(Math.max(0, nowNanos - newest.timeNanos - holdNanos), newest.inFlightBytes, nowNanos);
        }
    }

    public boolean isOpen(long nowNanos) {
        return sentOffset - deliveredOffset < window && getOverdueBytes(STALL_DELAY_NANOS, nowNanos) == 0;
    }

    /** Returns the bytes that a path without queues would have confirmed by now. */
    public long getDelayedBytes(long nowNanos) {
        return getOverdueBytes(JITTER_NANOS, nowNanos);
    }

    private long getOverdueBytes(long toleranceNanos, long nowNanos) {
        long overdueBytes = 0;
        for (Transmission transmission : transmissions) {
            if (nowNanos - transmission.timeNanos < baseRoundTripNanos + RECEIPT_INTERVAL_NANOS + toleranceNanos) {
                break;
            }
            overdueBytes = transmission.endOffset - deliveredOffset;
        }
        return overdueBytes < RECEIPT_BYTES ? 0 : overdueBytes;
    }

    private void updateWindow(long roundTripNanos, long inFlightBytes, long nowNanos) {
        if (roundTripNanos < Math.max(minRoundTripNanos, baseRoundTripNanos)) {
            minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
            baseRoundTripNanos = roundTripNanos;
        }
        long targetNanos = baseRoundTripNanos + TARGET_DELAY_NANOS;
        if (aboveTarget != (roundTripNanos > targetNanos)) {
            aboveTarget = !aboveTarget;
            targetCrossedNanos = nowNanos;
        }
        long elapsedNanos = nowNanos - targetCrossedNanos;
        long scaledWindow = (long) (inFlightBytes * Math.min(1.5, (double) targetNanos / Math.max(1, roundTripNanos)));
        if (!aboveTarget) {
            boolean recovered = elapsedNanos > RECOVERY_NANOS && roundTripNanos < targetNanos - TARGET_DELAY_NANOS / 2;
            window = recovered ? UNLIMITED : Math.max(window, scaledWindow);
        } else if (elapsedNanos > RECOVERY_NANOS && (window == MIN_WINDOW || !yieldsToCongestion)) {
            // A delay that persists at the minimum window comes from a longer route or from other traffic.
            baseRoundTripNanos = Math.min(roundTripNanos, minRoundTripNanos + MAX_BASE_INCREASE_NANOS);
        } else if (elapsedNanos > CONGESTION_PERSISTENCE_NANOS && yieldsToCongestion) {
            window = Math.max(MIN_WINDOW, Math.min(window, scaledWindow));
        }
    }
}
