package io.sitemirror.testbed.shaper;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One direction of a proxied connection. It handles the events of its source channel.
 *
 * <p>Bytes move in order from {@code unsent} (read, waiting for the transmitter) to {@code inFlight} (waiting for their
 * delivery time) to the target. The source is read only while {@code unsent} is empty. An empty buffer in flight
 * represents the end of the stream, so a close is delayed and cut like data.
 */
final class Pipe extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Pipe.class);
    private static final int MAX_IN_FLIGHT_BYTES = 32 << 20;

    private record Delivery(long timeNanos, ByteBuf bytes) {}

    private final Link link;
    private final Flow flow;
    private final Transmitter transmitter;
    private final SocketChannel source;
    private final SocketChannel target;
    private final Queue<ByteBuf> unsent = new ArrayDeque<>();
    private final Queue<Delivery> inFlight = new ArrayDeque<>();
    private int inFlightBytes;
    private boolean blocked = true;
    private boolean endOfStreamPending;
    private boolean deliveryScheduled;

    Pipe(Link link, Flow flow, SocketChannel source, SocketChannel target) {
        this.link = link;
        this.flow = flow;
        this.transmitter = link.getTransmitter(flow);
        this.source = source;
        this.target = target;
    }

    Flow getFlow() {
        return flow;
    }

    /** A pipe is blocked until its connection is established, and during a cut. */
    void setBlocked(boolean value) {
        blocked = value;
        resumeTransfer();
    }

    void resumeTransfer() {
        transmitter.requestTransmission(this);
        updateState();
    }

    int getSendableBytes() {
        boolean windowOpen = target.isWritable() && inFlightBytes < MAX_IN_FLIGHT_BYTES;
        return blocked || !windowOpen || unsent.isEmpty() ? 0 : unsent.element().readableBytes();
    }

    void sendBytes(int byteCount, long deliveryNanos) {
        inFlight.add(new Delivery(deliveryNanos, unsent.element().readRetainedSlice(byteCount)));
        inFlightBytes += byteCount;
        if (!unsent.element().isReadable()) {
            unsent.remove().release();
        }
        updateState();
    }

    void discardBytes() {
        unsent.forEach(ByteBuf::release);
        unsent.clear();
        inFlight.forEach(delivery -> delivery.bytes().release());
        inFlight.clear();
        inFlightBytes = 0;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (bytes.readableBytes() < bytes.capacity() / 2) {
            // Copying keeps memory use proportional to the bytes in flight, not to the number of reads.
            unsent.add(bytes.copy());
            bytes.release();
        } else {
            unsent.add(bytes);
        }
        resumeTransfer();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            if (link.isCut(flow) || source.isOutputShutdown()) {
                source.close();
            } else {
                endOfStreamPending = true;
                updateState();
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (link.isCut(flow)) {
            // A sender that abandons a connection during an outage never retransmits its data.
            discardBytes();
        }
        endOfStreamPending = true;
        updateState();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.error("Closing a connection of {}", flow, cause);
        }
        source.close();
    }

    private void updateState() {
        if (endOfStreamPending && unsent.isEmpty()) {
            endOfStreamPending = false;
            inFlight.add(new Delivery(link.getTimeNanos() + link.getRoundTripNanos() / 2, Unpooled.EMPTY_BUFFER));
        }
        if (source.isActive()) {
            source.config().setAutoRead(!blocked && unsent.isEmpty());
        }
        if (!blocked && !deliveryScheduled && !inFlight.isEmpty()) {
            deliveryScheduled = true;
            link.scheduleAt(inFlight.element().timeNanos(), this::deliverDueBytes);
        }
    }

    private void deliverDueBytes() {
        long nowNanos = link.getTimeNanos();
        while (!blocked && !inFlight.isEmpty() && inFlight.element().timeNanos() <= nowNanos) {
            ByteBuf bytes = inFlight.remove().bytes();
            inFlightBytes -= bytes.readableBytes();
            if (bytes.isReadable()) {
                target.write(bytes).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            } else {
                target.write(bytes).addListener(written -> propagateEndOfStream());
            }
        }
        target.flush();
        deliveryScheduled = false;
        resumeTransfer();
    }

    private void propagateEndOfStream() {
        if (source.isOpen() && !target.isInputShutdown()) {
            target.shutdownOutput();
        } else {
            target.close();
        }
    }
}
