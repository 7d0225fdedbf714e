package io.sitemirror.worker.link.pacing;

/** The size of TCP traffic in Ethernet frames at an MTU of 1500 bytes, with IPv4 and TCP timestamps. */
public final class WireSize {
    /** A frame's header and checksum. The preamble and the gap between frames belong to the physical layer. */
    private static final int ETHERNET_OVERHEAD = 14 + 4;

    /** The Ethernet, IP and TCP headers of one packet. */
    public static final int HEADER_SIZE = ETHERNET_OVERHEAD + 20 + 32;

    static final int SEGMENT_SIZE = 1448;
    static final int PACKET_SIZE = SEGMENT_SIZE + HEADER_SIZE;

    private static final int IPV6_HEADER_SIZE = ETHERNET_OVERHEAD + 40 + 32;

    /** Leaves the smallest MTU that IPv6 permits. */
    private static final int MAX_TUNNEL_OVERHEAD = 1500 - 1280;

    private WireSize() {}

    /**
     * Returns the headers of each packet on a path whose segments hold {@code maxSegmentSize} bytes. What a full packet
     * lacks to 1500 bytes is attributed to a tunnel, which a socket cannot tell from a link with a small MTU.
     */
    public static int getHeaderSize(int maxSegmentSize, boolean ipv6) {
        int innerSize = ipv6 ? IPV6_HEADER_SIZE : HEADER_SIZE;
        return Math.max(innerSize, Math.min(PACKET_SIZE - maxSegmentSize, innerSize + MAX_TUNNEL_OVERHEAD));
    }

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
