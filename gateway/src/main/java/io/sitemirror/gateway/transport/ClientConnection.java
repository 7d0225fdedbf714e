package io.sitemirror.gateway.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a client's requests to its {@link RequestHandler}, and writes the responses in the same order. No request starts
 * while a response is unsent, and reading stops while requests are queued, so a client can hold only a few frames.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
    private static final int MAX_QUEUED_FRAME_COUNT = 8;
    private static final int MAX_OVERLAPPING_REQUEST_COUNT = 5;

    private record Exchange(Request request, Frame frame, CompletableFuture<Reply> reply) {}

    private final ArrayDeque<Frame> queuedFrames = new ArrayDeque<>(2);
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>(2);
    private final Channel channel;
    private final FrameDecoder decoder;
    private final Limits limits;
    private @Nullable RequestHandler handler;
    private long queuedBytes;
    private long startedWriteCount;
    private long completedWriteCount;
    private boolean advancing;

    private long checkedFrameIndex = -1;
    private long checkedWriteCount;
    private long checkedRequestCount;
    private long requestCount;
    private Duration idleTime = Duration.ZERO;

    ClientConnection(Channel channel, FrameDecoder decoder, Limits limits) {
        this.channel = channel;
        this.decoder = decoder;
        this.limits = limits;
        long intervalMs = limits.transferTimeout().toMillis();
        var timer = channel.eventLoop()
                .scheduleWithFixedDelay(this::checkTimeouts, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(unused -> timer.cancel(false));
    }

    /** Starts to serve requests. Until then nothing is read. */
    void setHandler(RequestHandler newHandler) {
        handler = newHandler;
        channel.closeFuture().addListener(unused -> newHandler.close());
        advanceRequests();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Frame frame = (Frame) message;
        queuedFrames.add(frame);
        queuedBytes += frame.getContent().readableBytes();
        advanceRequests();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        queuedFrames.forEach(Frame::release);
        queuedFrames.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeConnection(cause);
    }

    void closeConnection(Throwable cause) {
        if (channel.isOpen()) {
            LOG.info(
                    "Closing the connection of {}: {}",
                    channel.remoteAddress(),
                    Failures.unwrap(cause).toString());
            LOG.debug("The cause of the close", cause);
            channel.close();
        }
    }

    /** Futures and writes can complete inside this method, so it ignores nested calls and loops instead. */
    private void advanceRequests() {
        RequestHandler currentHandler = handler;
        if (advancing || currentHandler == null) {
            return;
        }
        advancing = true;
        try {
            while (true) {
                if (!exchanges.isEmpty() && exchanges.element().reply().isDone()) {
                    finishExchange(exchanges.remove());
                } else if (canStartRequest()) {
                    startRequest(currentHandler, queuedFrames.remove());
                } else {
                    break;
                }
            }
        } finally {
            advancing = false;
        }
        decoder.setMaxFrameBytes(
                currentHandler.isAuthenticated()
                        ? limits.maxRequestBytes()
                        : Math.min(limits.maxRequestBytes(), Limits.MAX_UNAUTHENTICATED_REQUEST_BYTES));
        decoder.setPaused(
                channel,
                queuedFrames.size() >= MAX_QUEUED_FRAME_COUNT || queuedBytes >= FrameDecoder.MIN_BUDGETED_BYTES);
    }

    private boolean canStartRequest() {
        if (queuedFrames.isEmpty() || completedWriteCount < startedWriteCount || !channel.isOpen()) {
            return false;
        }
        if (exchanges.isEmpty()) {
            return true;
        }
        ByteBuf next = queuedFrames.element().getContent();
        return exchanges.size() < MAX_OVERLAPPING_REQUEST_COUNT
                && exchanges.element().request().getApi() == ApiKeys.PRODUCE
                && requireNonNull(handler).isAuthenticated()
                && next.readableBytes() >= Short.BYTES
                && next.getShort(next.readerIndex()) == ApiKeys.PRODUCE.id;
    }

    private void startRequest(RequestHandler currentHandler, Frame frame) {
        queuedBytes -= frame.getContent().readableBytes();
        requestCount++;
        Exchange exchange;
        try {
            Request request = Request.parse(frame.getContent().nioBuffer());
            exchange = new Exchange(request, frame, currentHandler.handleRequest(request));
        } catch (RuntimeException e) {
            closeConnection(e);
            frame.release();
            return;
        }
        exchanges.add(exchange);
        exchange.reply().whenComplete((reply, failure) -> advanceRequests());
    }

    private void finishExchange(Exchange exchange) {
        Reply reply = Reply.NONE;
        try {
            reply = exchange.reply().join();
            if (reply.body() == null) {
                return;
            }
            ChannelFuture write = FrameWriter.writeFrame(
                    channel,
                    new ResponseHeaderData()
                            .setCorrelationId(exchange.request().header().correlationId()),
                    exchange.request().getApi().responseHeaderVersion(reply.version()),
                    reply.body(),
                    reply.version());
            startedWriteCount++;
            Reply writtenReply = reply;
            write.addListener(unused -> completeWrite(writtenReply, write.cause()));
        } catch (RuntimeException e) {
            reply.releaseSource();
            closeConnection(e);
        } finally {
            exchange.frame().release();
        }
    }

    private void completeWrite(Reply reply, @Nullable Throwable failure) {
        reply.releaseSource();
        completedWriteCount++;
        if (failure != null) {
            closeConnection(failure);
        }
        advanceRequests();
    }

    /** A transfer that is incomplete at two consecutive checks has exceeded the timeout. */
    private void checkTimeouts() {
        long frameIndex = decoder.getAwaitedFrameIndex();
        boolean idle = requestCount == checkedRequestCount && exchanges.isEmpty();
        idleTime = idle ? idleTime.plus(limits.transferTimeout()) : Duration.ZERO;
        if (frameIndex >= 0 && frameIndex == checkedFrameIndex) {
            closeConnection(new TimeoutException("A request is incomplete after " + limits.transferTimeout()));
        } else if (completedWriteCount < checkedWriteCount) {
            closeConnection(new TimeoutException("A response is unsent after " + limits.transferTimeout()));
        } else if (idleTime.compareTo(limits.idleTimeout()) >= 0) {
            channel.close();
        }
        checkedFrameIndex = frameIndex;
        checkedWriteCount = startedWriteCount;
        checkedRequestCount = requestCount;
    }
}
