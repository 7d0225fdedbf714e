package io.sitemirror.testbed.shaper;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.function.Consumer;

/** Creates the shaper's event loops and sockets. It prefers epoll, because NIO timers have a resolution of 1 ms. */
final class Sockets {
    /** Small, because the kernel acknowledges this much per connection even during a cut. */
    private static final int RECEIVE_BUFFER_BYTES = 64 << 10;

    /** A whole number of segments, so that splitting a large write into reads adds no modelled packet. */
    private static final int READ_BYTES = 45 * Transmitter.SEGMENT_PAYLOAD_BYTES;

    private static final int MAX_READS_PER_EVENT = 16;
    private static final WriteBufferWaterMark WRITE_BUFFER_LIMITS = new WriteBufferWaterMark(512 << 10, 1 << 20);

    private Sockets() {}

    static EventLoop createEventLoop() {
        return new MultiThreadIoEventLoopGroup(
                        1, Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory())
                .next();
    }

    static SocketChannel createChannel() {
        return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    }

    static void configureChannel(SocketChannel channel) {
        channel.config()
                .setAutoRead(false)
                .setTcpNoDelay(true)
                .setAllowHalfClosure(true)
                .setReceiveBufferSize(RECEIVE_BUFFER_BYTES)
                .setRecvByteBufAllocator(
                        new FixedRecvByteBufAllocator(READ_BYTES).maxMessagesPerRead(MAX_READS_PER_EVENT))
                .setWriteBufferWaterMark(WRITE_BUFFER_LIMITS);
    }

    static void bindListener(EventLoop eventLoop, String host, int port, Consumer<SocketChannel> onAccepted) {
        new ServerBootstrap()
                .group(eventLoop)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        onAccepted.accept(channel);
                    }
                })
                .bind(host, port)
                .syncUninterruptibly();
    }
}
