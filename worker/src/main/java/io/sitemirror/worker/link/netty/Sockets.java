package io.sitemirror.worker.link.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.sitemirror.worker.link.Transport;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates and configures sockets: with epoll where it is available, otherwise with NIO. */
final class Sockets {
    static final int IPPROTO_TCP = 6;

    private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);
    private static final int TCP_CONGESTION = 13;
    private static final String BBR = "bbr";
    private static final ChannelOption<ByteBuffer> CONGESTION_CONTROL =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, BBR.length());
    private static final long PACED_UNSENT_BYTES = 16 << 10;
    private static final long UNPACED_UNSENT_BYTES = 512 << 10;

    private Sockets() {}

    static IoHandlerFactory createIoHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    static Class<? extends ServerChannel> getServerChannelClass() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    static Channel createChannel() {
        return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    }

    static void configureChannel(Channel channel) {
        ChannelConfig config = channel.config();
        config.setOption(ChannelOption.TCP_NODELAY, true);
        // Without a reset on close, the kernel would keep sending the buffer of a closed socket outside any lease.
        config.setOption(ChannelOption.SO_LINGER, 0);
        // The channel is writable only while the kernel has accepted everything.
        config.setWriteBufferWaterMark(new WriteBufferWaterMark(1, 1));
        setLinuxOption(channel, EpollChannelOption.TCP_USER_TIMEOUT, (int) Transport.IDLE_TIMEOUT.toMillis());
    }

    static void limitUnsentBytes(Channel channel, boolean paced) {
        setLinuxOption(
                channel, EpollChannelOption.TCP_NOTSENT_LOWAT, paced ? PACED_UNSENT_BYTES : UNPACED_UNSENT_BYTES);
    }

    /** Selects a congestion control that keeps its rate under random loss, if the kernel permits it. */
    static void selectBbr(Channel channel) {
        setLinuxOption(channel, CONGESTION_CONTROL, ByteBuffer.wrap(BBR.getBytes(StandardCharsets.US_ASCII)));
    }

    private static <T> void setLinuxOption(Channel channel, ChannelOption<T> option, T value) {
        try {
            channel.config().setOption(option, value);
        } catch (ChannelException e) {
            LOG.debug("The kernel refused the socket option {}", option, e);
        }
    }
}
