package io.sitemirror.worker.link.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.sitemirror.worker.link.pacing.WireSize;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Counters from Linux's {@code struct tcp_info}. The segment counts wrap.
 *
 * @param sentBytes the payload sent, including retransmissions
 * @param headerSize the bytes on the wire that each segment adds to its payload
 */
record TcpStatistics(
        int retransmittedSegments,
        int sentSegments,
        int unsentBytes,
        long minRoundTripNanos,
        int sentDataSegments,
        long sentBytes,
        int outOfOrderSegments,
        int headerSize) {
    static final TcpStatistics INITIAL = new TcpStatistics(0, 0, 0, 0, 0, 0, 0, WireSize.HEADER_SIZE);

    private static final int TCPI_SND_MSS = 16;
    private static final int TCPI_TOTAL_RETRANS = 100;
    private static final int TCPI_SEGS_OUT = 136;
    private static final int TCPI_NOTSENT_BYTES = 144;
    private static final int TCPI_MIN_RTT = 148;
    private static final int TCPI_DATA_SEGS_OUT = 156;
    private static final int TCPI_BYTES_SENT = 200;
    private static final int TCPI_RCV_OOOPACK = 224;
    private static final int MAX_SACK_OPTION_SIZE = 28;
    private static final int TCP_INFO = 11;
    private static final ChannelOption<ByteBuffer> OPTION =
            new RawUnixChannelOption("TCP_INFO", Sockets.IPPROTO_TCP, TCP_INFO, TCPI_RCV_OOOPACK + Integer.BYTES);

    /** Returns the counters of {@code channel}, or null if it is closed or does not use epoll. */
    static @Nullable TcpStatistics read(Channel channel) {
        ByteBuffer info;
        try {
            info = channel.isActive() ? channel.config().getOption(OPTION) : null;
        } catch (ChannelException e) {
            return null;
        }
        if (info == null) {
            return null;
        }
        info.clear().order(ByteOrder.nativeOrder());
        boolean ipv6 =
                channel.remoteAddress() instanceof InetSocketAddress peer && peer.getAddress() instanceof Inet6Address;
        return new TcpStatistics(
                info.getInt(TCPI_TOTAL_RETRANS),
                info.getInt(TCPI_SEGS_OUT),
                info.getInt(TCPI_NOTSENT_BYTES),
                Integer.toUnsignedLong(info.getInt(TCPI_MIN_RTT)) * 1_000,
                info.getInt(TCPI_DATA_SEGS_OUT),
                info.getLong(TCPI_BYTES_SENT),
                info.getInt(TCPI_RCV_OOOPACK),
                WireSize.getHeaderSize(info.getInt(TCPI_SND_MSS), ipv6));
    }

    /** Returns the bytes on the wire that the socket has sent, or accepted for sending, since {@code previous}. */
    long getWireBytesSince(TcpStatistics previous) {
        int segmentCount = sentSegments - previous.sentSegments;
        int acknowledgementCount = segmentCount - (sentDataSegments - previous.sentDataSegments);
        int selectiveCount = Math.min(acknowledgementCount, outOfOrderSegments - previous.outOfOrderSegments);
        return (sentBytes - previous.sentBytes)
                + (long) segmentCount * headerSize
                + (long) selectiveCount * MAX_SACK_OPTION_SIZE
                + (WireSize.addHeaders(unsentBytes) - WireSize.addHeaders(previous.unsentBytes));
    }
}
