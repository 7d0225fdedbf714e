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

    /** The minimum time between two such receipts. What a sender writes in this time looks like a queue, which its pacer must tolerate. */
    public static final long RECEIPT_INTERVAL_NANOS = 8_000_000;

    /** A receiver also confirms this many bytes, but only within {@link #SLOW_RECEIPT_NANOS}. Small budgets need that. */
    public static final int SLOW_RECEIPT_BYTES = 4 << 10;

    private static final long SLOW_RECEIPT_NANOS = 300_000_000;

    /** After a pause, a receiver may need this long to empty its socket buffers. */
    private static final long CATCH_UP_NANOS = 100_000_000;

    private static final long UNLIMITED = Long.MAX_VALUE;
    private static final long MIN_WINDOW = RECEIPT_BYTES * 3L / 2;
    private static final long ADDITIVE_INCREASE = 16 << 10;
    private static final long DEFAULT_ROUND_TRIP_NANOS = 300_000_000;
    private static final long TARGET_DELAY_NANOS = 120_000_000;
    private static final long STALL_DELAY_NANOS = 200_000_000;
    private static final int LOSS_ROUND_TRIPS = 3;
    private static final long JITTER_NANOS = 12_000_000;
    private static final long CONGESTION_PERSISTENCE_NANOS = 100_000_000;
    private static final long RECOVERY_NANOS = 2_000_000_000;
    private static final long STANDING_PERIOD_NANOS = 1_000_000_000;
    private static final long MAX_BASE_INCREASE_NANOS = 400_000_000;

    /** If this much is in flight without exceeding the target, the base round trip is not a queue of minimum windows. */
    private static final long CONFIRMATION_BYTES = 8 * MIN_WINDOW;

    private record Transmission(long endOffset, long timeNanos, long size, long inFlightBytes) {}

    private final Deque<Transmission> transmissions = new ArrayDeque<>();
    private final boolean yieldsToCongestion;
    private long sentOffset;
    private long deliveredOffset;
    private long window = UNLIMITED;
    private long minRoundTripNanos = Long.MAX_VALUE;
    private long baseRoundTripNanos = DEFAULT_ROUND_TRIP_NANOS;
    private boolean baseConfirmed = true;
    private boolean aboveTarget;
    private long targetCrossedNanos;
    private long lastReducibleNanos;
    private long lossDelayNanos;
    private long lastRetransmissionNanos;
    private long pauseNanos;
    private long pauseEndNanos;
    private long periodStartNanos;
    private long periodMinRoundTripNanos;

    /** The lowest round trip of the previous period, or 0. It includes a standing queue or a longer route. */
    private long standingRoundTripNanos;

    /** @param yieldsToCongestion false for the control lane, which stops only for a stall */
    public DeliveryWindow(boolean yieldsToCongestion) {
        this.yieldsToCongestion = yieldsToCongestion;
    }

    /** Advances the stream by bytes that are not paced, and so need no timing. */
    public void skipBytes(int byteCount) {
        sentOffset += byteCount;
    }

    public void recordTransmission(int byteCount, long nowNanos) {
        sentOffset += byteCount;
        transmissions.add(new Transmission(sentOffset, nowNanos, byteCount, sentOffset - deliveredOffset));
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
            long roundTripNanos = Math.max(0, nowNanos - newest.timeNanos - holdNanos);
            updateWindow(roundTripNanos, newest, nowNanos);
            updateStandingRoundTrip(roundTripNanos, nowNanos);
        }
    }

    /** Notes a TCP retransmission. For a while, the delay of a loss recovery then does not count as queueing. */
    public void onRetransmission(long tcpRoundTripNanos, long nowNanos) {
        lossDelayNanos = LOSS_ROUND_TRIPS * Math.min(tcpRoundTripNanos, baseRoundTripNanos);
        lastRetransmissionNanos = nowNanos;
    }

    /**
     * Notes that either end has just paused for {@code durationNanos}, which then does not count as queueing.
     *
     * @return the decrease of {@link #getDelayedBytes}
     */
    public long onPause(long durationNanos, long nowNanos) {
        long previousDelayedBytes = getDelayedBytes(nowNanos);
        pauseNanos = Math.max(getPauseNanos(nowNanos) / 2, durationNanos);
        pauseEndNanos = nowNanos;
        return previousDelayedBytes - getDelayedBytes(nowNanos);
    }

    public long getInFlightBytes() {
        return sentOffset - deliveredOffset;
    }

    /** Returns how many more bytes may be sent now. */
    public long getAvailableBytes(long nowNanos) {
        long availableBytes = window - (sentOffset - deliveredOffset);
        return availableBytes < WireSize.SEGMENT_SIZE || isReceiptOverdue(STALL_DELAY_NANOS, nowNanos)
                ? 0
                : availableBytes;
    }

    /**
     * Returns the bytes that may be waiting in a queue of the path, or 0 if receipts arrive on time. A constant delay counts only
     * once it falls, because its content otherwise follows the sender's own rate.
     */
    public long getDelayedBytes(long nowNanos) {
        long standingNanos = Math.max(0, standingRoundTripNanos - baseRoundTripNanos);
        long unconfirmedBytes = getUnconfirmedBytesBefore(getDueNanos(nowNanos) - standingNanos);
        boolean delayed =
                unconfirmedBytes >= 2 * RECEIPT_BYTES || isReceiptOverdue(JITTER_NANOS + standingNanos, nowNanos);
        return delayed ? unconfirmedBytes : 0;
    }

    /** Returns the send time up to which bytes would be confirmed by now on a path without a queue. */
    private long getDueNanos(long nowNanos) {
        return nowNanos - baseRoundTripNanos - lossDelayNanos - getPauseNanos(nowNanos);
    }

    private long getPauseNanos(long nowNanos) {
        return nowNanos - pauseEndNanos < CATCH_UP_NANOS ? pauseNanos : 0;
    }

    private boolean isReceiptOverdue(long toleranceNanos, long nowNanos) {
        long cutoffNanos = getDueNanos(nowNanos) - toleranceNanos;
        return getUnconfirmedBytesBefore(cutoffNanos - RECEIPT_INTERVAL_NANOS) > 0
                && (getUnconfirmedBytesBefore(cutoffNanos) >= RECEIPT_BYTES
                        || getUnconfirmedBytesBefore(cutoffNanos - SLOW_RECEIPT_NANOS) >= SLOW_RECEIPT_BYTES);
    }

    private long getUnconfirmedBytesBefore(long cutoffNanos) {
        long endOffset = deliveredOffset;
        for (Transmission transmission : transmissions) {
            if (transmission.timeNanos - cutoffNanos > 0) {
                break;
            }
            endOffset = transmission.endOffset;
        }
        return endOffset - deliveredOffset;
    }

    private void updateStandingRoundTrip(long roundTripNanos, long nowNanos) {
        if (nowNanos - periodStartNanos >= STANDING_PERIOD_NANOS) {
            periodStartNanos = nowNanos;
            standingRoundTripNanos = periodMinRoundTripNanos;
            periodMinRoundTripNanos = roundTripNanos;
        }
        periodMinRoundTripNanos = Math.min(periodMinRoundTripNanos, roundTripNanos);
        if (aboveTarget || roundTripNanos < standingRoundTripNanos - RECEIPT_INTERVAL_NANOS) {
            // The queue is this sender's own, or it drains.
            standingRoundTripNanos = 0;
            periodMinRoundTripNanos = 0;
        }
    }

    private void updateWindow(long roundTripNanos, Transmission sample, long nowNanos) {
        if (roundTripNanos < Math.max(minRoundTripNanos, baseRoundTripNanos)) {
            minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
            baseRoundTripNanos = roundTripNanos;
        }
        if (nowNanos - lastRetransmissionNanos > RECOVERY_NANOS) {
            lossDelayNanos = 0;
        }
        long targetNanos = baseRoundTripNanos + lossDelayNanos + getPauseNanos(nowNanos) + TARGET_DELAY_NANOS;
        if (aboveTarget != (roundTripNanos > targetNanos)) {
            aboveTarget = !aboveTarget;
            targetCrossedNanos = nowNanos;
        }
        if ((yieldsToCongestion && window > MIN_WINDOW) || !aboveTarget) {
            lastReducibleNanos = nowNanos;
        }
        long elapsedNanos = nowNanos - targetCrossedNanos;
        double scale = Math.min(1.5, (double) targetNanos / Math.max(1, roundTripNanos));
        if (!aboveTarget) {
            boolean recovered = elapsedNanos > RECOVERY_NANOS && roundTripNanos < targetNanos - TARGET_DELAY_NANOS / 2;
            baseConfirmed |= sample.inFlightBytes >= CONFIRMATION_BYTES;
            window =
                    recovered ? UNLIMITED : Math.max(window, (long) (sample.inFlightBytes * scale) + ADDITIVE_INCREASE);
        } else if (elapsedNanos > RECOVERY_NANOS && nowNanos - lastReducibleNanos > RECOVERY_NANOS) {
            raiseBase(roundTripNanos, sample);
        } else if (elapsedNanos > CONGESTION_PERSISTENCE_NANOS && yieldsToCongestion) {
            window = Math.max(MIN_WINDOW, Math.min(window, (long) ((sample.inFlightBytes - sample.size) * scale)));
        }
    }

    /**
     * A delay that persists at the minimum window comes from a longer route, from other traffic, or from the minimum windows of
     * many connections on a slow link. Each increase would lengthen the last, so a large one must be confirmed before the next.
     */
    private void raiseBase(long roundTripNanos, Transmission sample) {
        long raisedNanos = roundTripNanos - TARGET_DELAY_NANOS * 2 / 3;
        long limitNanos = Math.max(baseRoundTripNanos, minRoundTripNanos + MAX_BASE_INCREASE_NANOS);
        if (roundTripNanos > baseRoundTripNanos + 2 * TARGET_DELAY_NANOS
                && baseConfirmed
                && sample.inFlightBytes <= 2 * MIN_WINDOW) {
            baseRoundTripNanos = roundTripNanos;
            baseConfirmed = false;
        } else {
            baseRoundTripNanos = Math.min(raisedNanos, limitNanos);
        }
    }
}
