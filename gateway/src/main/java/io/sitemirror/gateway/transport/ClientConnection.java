package io.sitemirror.gateway.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.NotSslRecordException;
import io.sitemirror.gateway.monitoring.CloseReason;
import io.sitemirror.gateway.monitoring.Monitor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a client's requests to its {@link RequestHandler}, and writes the responses in the same order. No request starts
 * while a response is unsent, and reading stops while requests are queued, so a client can hold only a few frames.
 * As on a broker, the requests that precede a client's close are processed, and not answered.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
    private static final int MAX_QUEUED_FRAME_COUNT = 8;
    private static final int MAX_OVERLAPPING_REQUEST_COUNT = 5;

    private static final long HEAP_RETRY_MS = 20;

    private static final long STALLED_WRITE_MS = 1_000;

    /** The wait for a former site's answers to writes. If that site is dark, it adds to its producers' pause. */
    private static final long DRAIN_TIMEOUT_MS = 2_000;

    /** The time for a producer to read its last response. Its next request to a closed socket would end the connection first. */
    private static final long LINGER_MS = 200;

    /** Once one of these is at the broker, a closed client has no reason to wait for its end, which can take minutes. */
    private static final Set<ApiKeys> BLOCKING_APIS = Set.of(ApiKeys.FETCH, ApiKeys.JOIN_GROUP, ApiKeys.SYNC_GROUP);

    /** What the connections of one gateway share. */
    record Shared(Limits limits, MemoryBudget heapBudget, ClientRegistry clients, Monitor monitor) {}

    private record Exchange(Request request, Frame frame, CompletableFuture<Reply> reply, boolean bareToken) {}

    private final ArrayDeque<Frame> queuedFrames = new ArrayDeque<>(2);
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>(2);
    private final Channel channel;
    private final FrameDecoder decoder;
    private final Shared shared;
    private final Limits limits;
    private @Nullable RequestHandler handler;
    private long queuedBytes;
    private long startedWriteCount;
    private long completedWriteCount;
    private boolean advancing;
    private boolean admitted;
    private boolean confirming;
    private boolean reportedIdle;
    /** Whether the client has sent a write that is answered. */
    private boolean awaitsAcknowledgements;

    private boolean draining;
    private boolean lingering;
    /** Whether the client has closed the connection, and all its frames have been queued. */
    private boolean inputEnded;
    /** While the first queued request waits for the heap budget, what it needs; otherwise 0. */
    private long awaitedHeapBytes;

    private boolean checkedAwaitingHeap;
    private long checkedFrameIndex = -1;
    private long checkedWriteCount;
    private long checkedRequestCount;
    private long requestCount;
    private Duration idleTime = Duration.ZERO;

    ClientConnection(Channel channel, FrameDecoder decoder, Shared shared) {
        this.channel = channel;
        this.decoder = decoder;
        this.shared = shared;
        limits = shared.limits();
        decoder.setLargeFrameAdmission(this::checkAuthentication);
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
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            closeIfDrained();
        }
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

    void closeConnection(Throwable failure) {
        if (!channel.isOpen()) {
            return;
        }
        Throwable cause = Failures.unwrap(failure);
        if (cause instanceof CloseException close) {
            shared.monitor()
                    .reportClose(close.getReason(), channel.remoteAddress(), String.valueOf(close.getMessage()));
        } else if (cause.getCause() instanceof SSLException tlsFailure) {
            // Netty's message for a plaintext request has its bytes, which can be a password.
            shared.monitor()
                    .reportClose(
                            CloseReason.MALFORMED,
                            channel.remoteAddress(),
                            tlsFailure instanceof NotSslRecordException
                                    ? "It does not use TLS"
                                    : tlsFailure.toString());
        } else {
            shared.monitor().reportClose(CloseReason.OTHER, channel.remoteAddress(), cause.toString());
            if (!(cause instanceof IOException || cause instanceof ApiException)) {
                LOG.warn("Closing the connection of {}", channel.remoteAddress(), cause);
            }
        }
        channel.close();
    }

    /** Closes the connection once its writes in flight are answered, because their retries would be stored at the next site too. */
    void drainConnection() {
        if (!awaitsAcknowledgements) {
            channel.close();
        } else if (!draining) {
            draining = true;
            channel.eventLoop().schedule(() -> channel.close(), DRAIN_TIMEOUT_MS, TimeUnit.MILLISECONDS);
            closeIfDrained();
        }
    }

    boolean isDraining() {
        return draining;
    }

    /** Returns whether the client is authenticated. If that is unknown, its broker is asked, and a refusal closes the connection. */
    private boolean checkAuthentication() {
        if (handler == null || handler.isAuthenticated()) {
            return handler != null;
        }
        if (!confirming) {
            confirming = true;
            handler.confirmAuthentication().whenComplete((unused, failure) -> {
                if (failure == null) {
                    advanceRequests();
                } else {
                    closeConnection(failure);
                }
            });
        }
        return false;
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
                    startRequest(currentHandler);
                } else {
                    break;
                }
            }
        } finally {
            advancing = false;
        }
        if (!admitted && requestCount > 0 && currentHandler.isAuthenticated()) {
            admitted = true;
            shared.clients().markAuthenticated(channel);
            decoder.budgetSmallFrames();
        }
        reportIdle(
                currentHandler,
                exchanges.isEmpty() && queuedFrames.isEmpty() && completedWriteCount == startedWriteCount);
        decoder.setPaused(
                channel,
                queuedFrames.size() >= MAX_QUEUED_FRAME_COUNT || queuedBytes >= FrameDecoder.LARGE_FRAME_BYTES);
        closeIfDrained();
    }

    private void reportIdle(RequestHandler currentHandler, boolean idle) {
        if (idle != reportedIdle && currentHandler.isEvictable()) {
            reportedIdle = idle;
            shared.clients().setIdle(channel, idle);
        }
    }

    private void closeIfDrained() {
        if (draining && !lingering && exchanges.isEmpty()) {
            lingering = true;
            channel.eventLoop().schedule(() -> channel.close(), LINGER_MS, TimeUnit.MILLISECONDS);
        }
        if (inputEnded
                && queuedFrames.isEmpty()
                && exchanges.stream()
                        .allMatch(exchange ->
                                BLOCKING_APIS.contains(exchange.request().getApi()))) {
            channel.close();
        }
    }

    private boolean canStartRequest() {
        if (queuedFrames.isEmpty()
                || draining
                || awaitedHeapBytes > 0
                || completedWriteCount < startedWriteCount
                || !channel.isOpen()) {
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

    private void startRequest(RequestHandler currentHandler) {
        ByteBuf content = queuedFrames.element().getContent();
        boolean bareToken = currentHandler.expectsBareToken();
        Request request;
        try {
            request = bareToken ? Request.wrapToken(ByteBufUtil.getBytes(content)) : Request.parse(content.nioBuffer());
        } catch (RuntimeException e) {
            closeConnection(new CloseException(
                    e instanceof RecordTooLargeException ? CloseReason.OVERSIZED : CloseReason.MALFORMED,
                    "The request is invalid: " + e));
            return;
        }
        if (getBudgetedBytes(request) > 0 && !shared.heapBudget().tryReserve(request.heapBytes())) {
            // Only the frame is kept meanwhile.
            awaitedHeapBytes = request.heapBytes();
            awaitHeap();
            return;
        }
        Frame frame = queuedFrames.remove();
        queuedBytes -= content.readableBytes();
        requestCount++;
        reportIdle(currentHandler, false);
        awaitsAcknowledgements |= request.body() instanceof ProduceRequestData produce && produce.acks() != 0;
        shared.monitor().countRequest(request.getApi(), content.readableBytes());
        CompletableFuture<Reply> reply;
        try {
            reply = currentHandler.handleRequest(request);
        } catch (RuntimeException e) {
            reply = failedFuture(e);
        }
        exchanges.add(new Exchange(request, frame, reply, bareToken));
        reply.whenComplete((unused, failure) -> advanceRequests());
    }

    private void awaitHeap() {
        if (shared.heapBudget().hasRoom(awaitedHeapBytes)) {
            awaitedHeapBytes = 0;
            advanceRequests();
        } else if (channel.isOpen()) {
            channel.eventLoop().schedule(this::awaitHeap, HEAP_RETRY_MS, TimeUnit.MILLISECONDS);
        }
    }

    private static long getBudgetedBytes(Request request) {
        return request.heapBytes() < MemoryBudget.MIN_BUDGETED_BYTES ? 0 : request.heapBytes();
    }

    private void finishExchange(Exchange exchange) {
        Reply reply = Reply.NONE;
        try {
            reply = exchange.reply().join();
            // A closed client answers a write with a reset, which would discard its remaining requests.
            if (reply.body() == null || decoder.hasInputEnded()) {
                reply.releaseSource();
                return;
            }
            ChannelPromise write = channel.newPromise();
            if (exchange.bareToken()) {
                writeToken(((SaslAuthenticateResponseData) reply.body()).authBytes(), write);
            } else {
                shared.monitor()
                        .countResponse(FrameWriter.writeResponse(
                                channel, exchange.request(), reply.body(), reply.version(), write));
            }
            startedWriteCount++;
            Reply writtenReply = reply;
            write.addListener(unused -> completeWrite(writtenReply, write.cause()));
            if (!write.isDone() && reply.source() != null) {
                watchWrite(write, reply.source(), countUnsentBytes());
            }
        } catch (RuntimeException e) {
            reply.releaseSource();
            closeConnection(e);
        } finally {
            exchange.frame().release();
            if (getBudgetedBytes(exchange.request()) > 0) {
                shared.heapBudget().release(exchange.request().heapBytes());
            }
        }
    }

    /**
     * A consumer without a group reads its prefetched response only at its next poll. It fetches that again after a close, whereas
     * all other consumers would wait for the memory.
     */
    private void watchWrite(ChannelPromise write, Frame source, long previousUnsentBytes) {
        var timer = channel.eventLoop()
                .schedule(
                        () -> {
                            long unsentBytes = countUnsentBytes();
                            if (unsentBytes == previousUnsentBytes && source.holdsScarceMemory()) {
                                closeConnection(new CloseException(
                                        CloseReason.MEMORY,
                                        "It has read nothing of a response for " + STALLED_WRITE_MS
                                                + " ms, while the budget for responses is exhausted"));
                            } else {
                                watchWrite(write, source, unsentBytes);
                            }
                        },
                        STALLED_WRITE_MS,
                        TimeUnit.MILLISECONDS);
        write.addListener(unused -> timer.cancel(false));
    }

    private long countUnsentBytes() {
        ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
        return buffer == null ? 0 : buffer.totalPendingWriteBytes() - buffer.currentProgress();
    }

    private void writeToken(byte[] token, ChannelPromise promise) {
        channel.writeAndFlush(channel.alloc().ioBuffer().writeInt(token.length).writeBytes(token), promise);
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
        if (confirming && !requireNonNull(handler).isAuthenticated()) {
            closeAfterTimeout(CloseReason.TIMEOUT, "It has not authenticated");
        } else if (frameIndex >= 0 && frameIndex == checkedFrameIndex) {
            closeAfterTimeout(CloseReason.TIMEOUT, "A request is incomplete");
        } else if (completedWriteCount < checkedWriteCount) {
            closeAfterTimeout(CloseReason.TIMEOUT, "A response is unsent");
        } else if (awaitedHeapBytes > 0 && checkedAwaitingHeap && requestCount == checkedRequestCount) {
            closeAfterTimeout(CloseReason.MEMORY, "A request still waits for " + awaitedHeapBytes + " bytes of heap");
        } else if (idleTime.compareTo(limits.idleTimeout()) >= 0) {
            channel.close();
        }
        checkedFrameIndex = frameIndex;
        checkedWriteCount = startedWriteCount;
        checkedRequestCount = requestCount;
        checkedAwaitingHeap = awaitedHeapBytes > 0;
        if (channel.isOpen()) {
            checkAuthentication();
        }
    }

    private void closeAfterTimeout(CloseReason reason, String state) {
        closeConnection(new CloseException(
                reason, state + " after " + limits.transferTimeout().toMillis() + " ms"));
    }
}
