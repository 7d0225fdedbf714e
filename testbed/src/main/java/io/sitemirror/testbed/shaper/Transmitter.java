package io.sitemirror.testbed.shaper;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * One direction of a link: a bounded FIFO queue that drains at the link's rate.
 *
 * <p>A proxy cannot drop bytes, so a full queue applies backpressure instead. Waiting pipes then enter it in
 * round-robin order, which approximates TCP's fair sharing of a bottleneck.
 */
final class Transmitter {
    /** Ethernet (18 bytes), IPv4 (20), TCP (20) and the TCP timestamp option (12). */
    static final int HEADER_BYTES = 70;

    static final int SEGMENT_PAYLOAD_BYTES = 1518 - HEADER_BYTES;
    static final long MAX_QUEUE_NANOS = 50_000_000;
    private static final int SEGMENTS_PER_ACKNOWLEDGEMENT = 2;

    private record Departure(long timeNanos, Flow flow, int payloadBytes, int wireBytes, int segmentCount) {}

    private final Link link;
    private final Set<Pipe> waitingPipes = new LinkedHashSet<>();
    private final Queue<Departure> departures = new ArrayDeque<>();
    private final SplittableRandom lossRandom = new SplittableRandom(0);
    private long busyUntilNanos;

    Transmitter(Link link) {
        this.link = link;
    }

    void requestTransmission(Pipe pipe) {
        waitingPipes.add(pipe);
        admitWaitingPipes();
    }

    void admitWaitingPipes() {
        long nowNanos = link.getTimeNanos();
        while (!waitingPipes.isEmpty() && busyUntilNanos - nowNanos < MAX_QUEUE_NANOS) {
            Pipe pipe = waitingPipes.iterator().next();
            waitingPipes.remove(pipe);
            int sendableBytes = pipe.getSendableBytes();
            if (sendableBytes > 0) {
                transmitSlice(pipe, sendableBytes, nowNanos);
                waitingPipes.add(pipe);
            }
        }
    }

    /** Counts everything that has left the queue, and its acknowledgements in the opposite direction. */
    void countDepartures(long nowNanos) {
        while (!departures.isEmpty() && departures.element().timeNanos() <= nowNanos) {
            Departure departure = departures.remove();
            link.getCounter(departure.flow()).addBytes(departure.payloadBytes(), departure.wireBytes());
            link.getCounter(departure.flow().reverse())
                    .addBytes(0, (long) departure.segmentCount() * HEADER_BYTES / SEGMENTS_PER_ACKNOWLEDGEMENT);
        }
    }

    /** Enqueues at most one millisecond of the link's capacity, or one segment if that is more. */
    private void transmitSlice(Pipe pipe, int sendableBytes, long nowNanos) {
        LinkShape shape = link.getShape();
        long bitsPerSecond = shape.rateBitsPerSecond() - shape.crossTrafficBitsPerSecond();
        long maxSegmentCount =
                bitsPerSecond == 0 ? Integer.MAX_VALUE : Math.max(1, bitsPerSecond / 8000 / SEGMENT_PAYLOAD_BYTES);
        int payloadBytes = (int) Math.min(sendableBytes, maxSegmentCount * SEGMENT_PAYLOAD_BYTES);
        int segmentCount = (payloadBytes + SEGMENT_PAYLOAD_BYTES - 1) / SEGMENT_PAYLOAD_BYTES;
        int wireBytes = payloadBytes + segmentCount * HEADER_BYTES;
        int packetBytes = wireBytes / segmentCount;
        long delayNanos = link.getRoundTripNanos() / 2;
        for (int lostCount = drawLosses(segmentCount); lostCount > 0; lostCount = drawLosses(lostCount)) {
            wireBytes += lostCount * packetBytes;
            delayNanos += link.getRoundTripNanos();
        }
        long transmissionNanos = bitsPerSecond == 0 ? 0 : wireBytes * 8_000_000_000L / bitsPerSecond;
        busyUntilNanos = Math.max(busyUntilNanos, link.getEarliestSendNanos(nowNanos)) + transmissionNanos;
        departures.add(new Departure(busyUntilNanos, pipe.getFlow(), payloadBytes, wireBytes, segmentCount));
        pipe.sendBytes(payloadBytes, Math.max(busyUntilNanos, nowNanos) + delayNanos);
    }

    private int drawLosses(int segmentCount) {
        double lossRatio = link.getShape().lossRatio();
        return lossRatio == 0
                ? 0
                : (int) lossRandom
                        .doubles(segmentCount)
                        .filter(value -> value < lossRatio)
                        .count();
    }
}
