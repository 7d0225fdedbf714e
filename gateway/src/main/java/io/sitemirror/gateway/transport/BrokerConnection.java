package io.sitemirror.gateway.transport;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.sitemirror.gateway.monitoring.CloseReason;
import io.sitemirror.worker.http.Response;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.jspecify.annotations.Nullable;

/** Matches a broker's responses to the requests. Any failure closes the connection and fails all requests. */
final class BrokerConnection extends ChannelInboundHandlerAdapter implements BrokerChannel {
    private record Call(
            ApiKeys api, short version, int correlationId, CompletableFuture<Response<ApiMessage>> result) {}

    private final ArrayDeque<Call> calls = new ArrayDeque<>(2);
    private final Channel channel;
    private final Runnable onRequestLost;
    private @Nullable Throwable failure;
    private int nextCorrelationId;
    private boolean closedLocally;

    /** {@code onRequestLost} runs if the broker or the network ends the connection during a request. */
    BrokerConnection(Channel channel, Runnable onRequestLost) {
        this.channel = channel;
        this.onRequestLost = onRequestLost;
    }

    @Override
    @SuppressWarnings("unchecked") // The API key determines the response type.
    public <T extends ApiMessage> CompletableFuture<Response<T>> sendRetainedRequest(
            ApiMessage request, int version, String clientId) {
        if (!channel.isActive()) {
            return failedFuture(createCloseException());
        }
        Call call = new Call(
                ApiKeys.forId(request.apiKey()), (short) version, nextCorrelationId, new CompletableFuture<>());
        ChannelFuture write = writeRequest(request, call.version(), clientId);
        calls.add(call);
        write.addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        return (CompletableFuture<Response<T>>) (CompletableFuture<?>) call.result();
    }

    @Override
    public CompletableFuture<Void> sendOneWayRequest(ApiMessage request, int version, String clientId) {
        return EventLoops.toFuture(writeRequest(request, (short) version, clientId));
    }

    @Override
    public ScheduledExecutorService getExecutor() {
        return channel.eventLoop();
    }

    @Override
    public void close() {
        closedLocally |= channel.isOpen();
        channel.close();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Frame frame = (Frame) message;
        ApiMessage body;
        try {
            body = parseResponse(calls.element(), frame.getContent().nioBuffer());
        } catch (RuntimeException e) {
            frame.release();
            exceptionCaught(context, e);
            return;
        }
        calls.remove().result().complete(new Response<>(body, frame));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (failure == null) {
            failure = cause;
        }
        channel.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (!calls.isEmpty() && !closedLocally) {
            onRequestLost.run();
        }
        while (!calls.isEmpty()) {
            calls.remove().result().completeExceptionally(createCloseException());
        }
    }

    private ChannelFuture writeRequest(ApiMessage request, short version, String clientId) {
        RequestHeaderData header = new RequestHeaderData()
                .setRequestApiKey(request.apiKey())
                .setRequestApiVersion(version)
                .setCorrelationId(nextCorrelationId++)
                .setClientId(clientId);
        return FrameWriter.writeFrame(
                channel,
                header,
                ApiKeys.forId(request.apiKey()).requestHeaderVersion(version),
                request,
                version,
                size -> {});
    }

    private static ApiMessage parseResponse(Call call, ByteBuffer buffer) {
        ByteBufferAccessor input = new ByteBufferAccessor(buffer);
        int correlationId =
                new ResponseHeaderData(input, call.api().responseHeaderVersion(call.version())).correlationId();
        if (correlationId != call.correlationId()) {
            throw new IllegalStateException("The broker's %s response has the correlation ID %d instead of %d"
                    .formatted(call.api(), correlationId, call.correlationId()));
        }
        ApiMessage body = call.api().messageType.newResponse();
        body.read(input, call.version());
        return body;
    }

    private IOException createCloseException() {
        return new CloseException(
                failure == null || closedLocally ? CloseReason.OTHER : CloseReason.BROKER,
                "The connection to the broker " + channel.remoteAddress() + " has ended"
                        + (failure == null ? "" : ": " + failure));
    }
}
