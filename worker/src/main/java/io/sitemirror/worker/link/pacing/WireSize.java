package io.sitemirror.worker.link.pacing;

/** The size of TCP traffic in IP packets at an MTU of 1500 bytes, with IPv4 and TCP timestamps. */
public final class WireSize {
    /** The IP and TCP headers of one packet. */
    public static final int HEADER_SIZE = 20 + 32;

    static final int SEGMENT_SIZE = 1448;
    static final int PACKET_SIZE = SEGMENT_SIZE + HEADER_SIZE;

    private WireSize() {}

    /** Returns the bytes on the wire for one write of {@code payloadSize} bytes. */
    public static long addHeaders(long payloadSize) {
        return payloadSize + (payloadSize + SEGMENT_SIZE - 1) / SEGMENT_SIZE * HEADER_SIZE;
    }

    /** Returns the bytes that acknowledge {@code payloadSize} bytes, at one acknowledgement per two full segments. */
    public static long getAcknowledgementSize(long payloadSize) {
        return payloadSize * HEADER_SIZE / (2 * SEGMENT_SIZE);
    }

    /** Returns the largest payload that fits {@code wireSize} bytes, in full segments if at least one fits. */
    static int getMaxPayloadSize(int wireSize) {
        return wireSize < PACKET_SIZE ? wireSize - HEADER_SIZE : wireSize / PACKET_SIZE * SEGMENT_SIZE;
    }
}
