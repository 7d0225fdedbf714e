package io.sitemirror.testbed.shaper;

import java.time.Duration;

/**
 * The conditions of a link, which apply to each direction separately.
 *
 * @param rateBitsPerSecond capacity in wire bits, or 0 for no limit
 * @param lossRatio probability that one packet is lost
 * @param crossTrafficBitsPerSecond the part of the capacity that other traffic uses
 */
public record LinkShape(
        long roundTripMicros, long rateBitsPerSecond, double lossRatio, long crossTrafficBitsPerSecond) {
    private static final long MAX_ROUND_TRIP_MICROS = 60_000_000;
    private static final double MAX_LOSS_RATIO = 0.5;

    public LinkShape {
        if (roundTripMicros < 0 || roundTripMicros > MAX_ROUND_TRIP_MICROS) {
            throw new IllegalArgumentException("rtt must be between 0 and 60 s, but is " + roundTripMicros + " us");
        }
        if (!(lossRatio >= 0 && lossRatio <= MAX_LOSS_RATIO)) {
            throw new IllegalArgumentException("loss must be between 0% and 50%, but is " + lossRatio * 100 + "%");
        }
        if (rateBitsPerSecond < 0
                || crossTrafficBitsPerSecond < 0
                || (crossTrafficBitsPerSecond > 0 && crossTrafficBitsPerSecond >= rateBitsPerSecond)) {
            throw new IllegalArgumentException("cross traffic (" + crossTrafficBitsPerSecond
                    + " bit/s) must be below the link's rate limit (" + rateBitsPerSecond + " bit/s)");
        }
    }

    public LinkShape withRoundTrip(Duration roundTrip) {
        return new LinkShape(roundTrip.toNanos() / 1000, rateBitsPerSecond, lossRatio, crossTrafficBitsPerSecond);
    }

    public LinkShape withRate(long bitsPerSecond) {
        return new LinkShape(roundTripMicros, bitsPerSecond, lossRatio, crossTrafficBitsPerSecond);
    }

    public LinkShape withLoss(double ratio) {
        return new LinkShape(roundTripMicros, rateBitsPerSecond, ratio, crossTrafficBitsPerSecond);
    }

    public LinkShape withCrossTraffic(long bitsPerSecond) {
        return new LinkShape(roundTripMicros, rateBitsPerSecond, lossRatio, bitsPerSecond);
    }
}
