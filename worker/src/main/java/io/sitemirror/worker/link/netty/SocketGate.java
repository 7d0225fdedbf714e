package io.sitemirror.worker.link.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.Epoll;
import io.sitemirror.worker.link.pacing.WireSize;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The handler next to the socket. It holds every outbound byte, including those of TLS itself, until {@link
 * #releaseBytes}, and it accounts for the traffic that the kernel adds.
 */
final class SocketGate extends ChannelDuplexHandler {
    private static final long MAX_UNSAMPLED_BYTES = 1 << 10;
    private static final long MAX_SAMPLE_AGE_NANOS = 100_000_000;

    private final Queue<ByteBuf> heldBuffers = new ArrayDeque<>();
    private final TrafficCounters.Counter counter;
    private final Runnable flushListener;
    private final LongConsumer kernelTrafficListener;
    private @Nullable ChannelHandlerContext context;
    private TcpStatistics statistics = TcpStatistics.INITIAL;
    private long accountedBytesSinceSample;
    private long sampleNanos = System.nanoTime();
    private long firstFlightSize;
    private int heldBytes;
    private boolean bytesReceived;
    private boolean bytesSent;
    private boolean firstBytesReleased;
    private boolean firstFlightAnswered;

    /**
     * @param flushListener called when bytes wait for their release
     * @param kernelTrafficListener called with bytes on the wire that did not pass {@link #releaseBytes}
     */
    SocketGate(TrafficCounters.Counter counter, Runnable flushListener, LongConsumer kernelTrafficListener) {
        this.counter = counter;
        this.flushListener = flushListener;
        this.kernelTrafficListener = kernelTrafficListener;
    }

    /** Closes the socket at once, without a TLS close_notify alert. */
    void closeSocket() {
        Objects.requireNonNull(context).close();
    }

    /** Returns the counters as of the last {@link #sampleSocket}. */
    TcpStatistics getStatistics() {
        return statistics;
    }

    /** Returns true until the peer has sent something after this side's first bytes. */
    boolean isInFirstFlight() {
        return !firstFlightAnswered;
    }

    /** Returns the bytes on the wire that were released before the peer answered. */
    long getFirstFlightSize() {
        return firstFlightSize;
    }

    int getHeldBytes() {
        return heldBytes;
    }

    /** Returns whether anything was received since the previous call. */
    boolean pollReceived() {
        boolean result = bytesReceived;
        bytesReceived = false;
        return result;
    }

    /** Returns whether anything was sent since the previous call. */
    boolean pollSent() {
        boolean result = bytesSent;
        bytesSent = false;
        return result;
    }

    /** Writes up to {@code maxBytes} held bytes to the socket, and returns their count. */
    int releaseBytes(int maxBytes) {
        ChannelHandlerContext socket = Objects.requireNonNull(context);
        int releasedBytes = 0;
        while (releasedBytes < maxBytes && !heldBuffers.isEmpty()) {
            ByteBuf buffer = heldBuffers.element().readableBytes() <= maxBytes - releasedBytes
                    ? heldBuffers.remove()
                    : heldBuffers.element().readRetainedSlice(maxBytes - releasedBytes);
            releasedBytes += buffer.readableBytes();
            heldBytes -= buffer.readableBytes();
            socket.write(buffer, socket.voidPromise());
        }
        bytesSent |= releasedBytes > 0;
        firstBytesReleased |= releasedBytes > 0;
        firstFlightSize += firstFlightAnswered ? 0 : WireSize.addHeaders(releasedBytes);
        accountSentBytes(WireSize.addHeaders(releasedBytes));
        counter.receivedBytes.addAndGet(WireSize.getAcknowledgementSize(releasedBytes));
        socket.flush();
        return releasedBytes;
    }

    /** Returns whether the socket has had so little traffic since a recent {@link #sampleSocket} that the next one can wait. */
    boolean isSampleCurrent() {
        return accountedBytesSinceSample < MAX_UNSAMPLED_BYTES
                && System.nanoTime() - sampleNanos < MAX_SAMPLE_AGE_NANOS;
    }

    /** Reports what the kernel has sent beyond the estimates, and returns the bytes that it has not sent yet. */
    int sampleSocket() {
        sampleNanos = System.nanoTime();
        TcpStatistics current = context == null ? null : TcpStatistics.read(context.channel());
        if (context == null || current == null) {
            return 0;
        }
        long excessBytes = current.getWireBytesSince(statistics) - accountedBytesSinceSample;
        statistics = current;
        if (excessBytes > 0) {
            reportKernelTraffic(excessBytes);
        }
        // Bytes that the socket has not accepted yet will appear in a later sample.
        long pendingBytes = WireSize.addHeaders(context.channel().bytesBeforeWritable());
        accountedBytesSinceSample = Math.min(Math.max(0, -excessBytes), pendingBytes);
        return current.unsentBytes() + (int) pendingBytes;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext newContext) {
        context = newContext;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext unused) {
        heldBuffers.forEach(ByteBuf::release);
        heldBuffers.clear();
        heldBytes = 0;
    }

    @Override
    public void channelRead(ChannelHandlerContext socket, Object message) {
        int size = ((ByteBuf) message).readableBytes();
        bytesReceived = true;
        firstFlightAnswered |= firstBytesReleased && heldBytes == 0;
        counter.receivedBytes.addAndGet(WireSize.addHeaders(size));
        // Without kernel statistics, a short segment is assumed to cause an acknowledgement of its own.
        int minAcknowledgementSize = Epoll.isAvailable() ? 0 : WireSize.HEADER_SIZE;
        reportKernelTraffic(Math.max(minAcknowledgementSize, WireSize.getAcknowledgementSize(size)));
        socket.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext unused, Object message, ChannelPromise promise) {
        ByteBuf buffer = (ByteBuf) message;
        heldBuffers.add(buffer);
        heldBytes += buffer.readableBytes();
        promise.trySuccess();
    }

    @Override
    public void flush(ChannelHandlerContext unused) {
        flushListener.run();
    }

    private void reportKernelTraffic(long wireBytes) {
        accountSentBytes(wireBytes);
        kernelTrafficListener.accept(wireBytes);
    }

    private void accountSentBytes(long wireBytes) {
        accountedBytesSinceSample += wireBytes;
        counter.sentBytes.addAndGet(wireBytes);
    }
}
