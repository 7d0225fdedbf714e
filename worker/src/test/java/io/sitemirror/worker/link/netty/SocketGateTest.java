package io.sitemirror.worker.link.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.sitemirror.worker.link.pacing.WireSize;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SocketGateTest {
    private static final int TCP_MAXSEG = 2;
    private static final int TIMESTAMP_OPTION_SIZE = 12;
    private static final int ETHERNET_OVERHEAD = 18;
    private static final int PACKET_COUNT = 1_000;

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, Sockets.createIoHandlerFactory());

    @AfterEach
    void stopEventLoop() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "IPv4, 127.0.0.1, 1460, 1500",
        "IPv6, ::1, 1440, 1500",
        "tunnel with 80 bytes per packet, 127.0.0.1, 1380, 1500",
        "IPv6 in a tunnel with an MTU of 1280, ::1, 1220, 1500",
        "IPv6 with an MTU of 2000, ::1, 1940, 2000"
    })
    void chargesWholePackets(String path, String host, int maxSegmentSize, long packetSize) throws Exception {
        InetAddress address = InetAddress.getByName(host);
        assumeTrue(Epoll.isAvailable() && NetworkInterface.getByInetAddress(address) != null);
        int payloadSize = PACKET_COUNT * (maxSegmentSize - TIMESTAMP_OPTION_SIZE);
        AtomicLong chargedBytes = new AtomicLong(WireSize.addHeaders(payloadSize));
        SocketGate gate = new SocketGate(new TrafficCounters.Counter(), () -> {}, chargedBytes::addAndGet);
        Channel channel = Sockets.createChannel();
        channel.config()
                .setOption(new IntegerUnixChannelOption("TCP_MAXSEG", Sockets.IPPROTO_TCP, TCP_MAXSEG), maxSegmentSize);
        group.register(channel).sync();
        channel.pipeline().addFirst(gate);

        try (ServerSocket server = new ServerSocket(0, 1, address)) {
            channel.connect(server.getLocalSocketAddress()).sync();
            try (Socket receiver = server.accept()) {
                group.submit(() -> {
                            channel.write(Unpooled.wrappedBuffer(new byte[payloadSize]), channel.voidPromise());
                            gate.releaseBytes(payloadSize);
                        })
                        .sync();
                receiver.getInputStream().skipNBytes(payloadSize);
                group.submit(gate::sampleSocket).sync();
            }
        }

        long frameBytes = PACKET_COUNT * (packetSize + ETHERNET_OVERHEAD);
        // The upper bound allows for partly filled and retransmitted packets.
        assertThat(chargedBytes.get()).as(path).isBetween(frameBytes, PACKET_COUNT * packetSize * 5 / 4);
    }
}
