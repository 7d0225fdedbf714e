package io.sitemirror.gateway.transport;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.sitemirror.gateway.monitoring.CloseReason;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.jspecify.annotations.Nullable;

/** Matches a broker's responses to the requests. Any failure closes the connection and fails all requests. */
final class BrokerConnection extends ChannelInboundHandlerAdapter implements BrokerChannel {
    /** A broker answers these before it has accepted the client. */
    private static final Set<ApiKeys> HANDSHAKE_APIS =
            Set.of(ApiKeys.API_VERSIONS, ApiKeys.SASL_HANDSHAKE, ApiKeys.SASL_AUTHENTICATE);

    private record Call(ApiKeys api, short version, int correlationId, CompletableFuture<Response> result) {}

    private final ArrayDeque<Call> calls = new ArrayDeque<>(2);
    private final Channel channel;
    private final Runnable onRequestLost;
    private @Nullable Throwable failure;
    private int nextCorrelationId;
    private boolean closedLocally;
    private boolean accepted;

    /** For {@code onRequestLost}, see {@link AcceptedClient#connectBroker}. */
    BrokerConnection(Channel channel, Runnable onRequestLost) {
        this.channel = channel;
        this.onRequestLost = onRequestLost;
    }

    @Override
    public CompletableFuture<Response> sendRetainedRequest(ApiMessage request, int version, String clientId) {
        if (!channel.isActive()) {
            return failedFuture(createCloseException());
        }
        Call call = new Call(
                ApiKeys.forId(request.apiKey()), (short) version, nextCorrelationId, new CompletableFuture<>());
        // A failed write reaches exceptionCaught.
        writeRequest(call.api(), request, call.version(), clientId, channel.voidPromise());
        calls.add(call);
        return call.result();
    }

    @Override
    public CompletableFuture<Void> sendOneWayRequest(ApiMessage request, int version, String clientId) {
        ChannelPromise write = channel.newPromise();
        writeRequest(ApiKeys.forId(request.apiKey()), request, (short) version, clientId, write);
        return EventLoops.toFuture(write);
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
        ByteBuffer body = frame.getContent().nioBuffer();
        try {
            readHeader(calls.element(), body);
        } catch (RuntimeException e) {
            frame.release();
            exceptionCaught(context, e);
            return;
        }
        accepted = accepted || !HANDSHAKE_APIS.contains(calls.element().api());
        calls.remove().result().complete(new Response(body, frame));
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
        if (accepted && !calls.isEmpty() && !closedLocally) {
            onRequestLost.run();
        }
        while (!calls.isEmpty()) {
            calls.remove().result().completeExceptionally(createCloseException());
        }
    }

    private void writeRequest(ApiKeys api, ApiMessage request, short version, String clientId, ChannelPromise promise) {
        FrameWriter.writeRequest(channel, api, nextCorrelationId++, clientId, request, version, promise);
    }

    private static void readHeader(Call call, ByteBuffer buffer) {
        int correlationId = new ResponseHeaderData(
                        new ByteBufferAccessor(buffer), call.api().responseHeaderVersion(call.version()))
                .correlationId();
        if (correlationId != call.correlationId()) {
            throw new IllegalStateException("The broker's %s response has the correlation ID %d instead of %d"
                    .formatted(call.api(), correlationId, call.correlationId()));
        }
    }

    private IOException createCloseException() {
        return new CloseException(
                failure == null || closedLocally ? CloseReason.OTHER : CloseReason.BROKER,
                "The connection to the broker " + channel.remoteAddress() + " has ended"
                        + (failure == null ? "" : ": " + failure));
    }
}
