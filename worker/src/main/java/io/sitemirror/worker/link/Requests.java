package io.sitemirror.worker.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.runtime.FaultHandler;
import io.sitemirror.worker.runtime.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** One request and one response per connection, for administrative services. */
public final class Requests {
    /** Answers requests. */
    @FunctionalInterface
    public interface Handler {
        /** Returns the response. A failure closes the connection, and a fault also reaches the {@link FaultHandler}. */
        CompletableFuture<byte[]> handle(String peerSite, byte[] request) throws IOException;
    }

    private Requests() {}

    /** Serves {@code service} with {@code handler}, which runs on {@code executor}. */
    public static void serve(Transport transport, Service service, Executor executor, Handler handler) {
        transport.listen(service, executor, connection -> new ConnectionHandler() {
            private boolean requestReceived;

            @Override
            public void onMessage(ByteBuf message) throws IOException {
                if (requestReceived) {
                    throw new IOException("Second request on a " + service + " connection");
                }
                requestReceived = true;
                FaultHandler.guardStage(handler.handle(connection.getPeerSite(), ByteBufUtil.getBytes(message))
                        .whenCompleteAsync(
                                (response, failure) -> {
                                    if (failure == null && response.length <= Connection.MAX_MESSAGE_SIZE) {
                                        connection.send(Unpooled.wrappedBuffer(response));
                                    } else {
                                        connection.close();
                                    }
                                },
                                executor));
            }

            @Override
            public void onClose(Throwable cause) {}
        });
    }

    /** Sends {@code request} to one worker. The future fails if no response arrives within {@code timeout}. */
    public static CompletableFuture<byte[]> send(
            Transport transport, String site, HostPort address, Service service, byte[] request, Duration timeout) {
        Executor executor = task -> GlobalEventExecutor.INSTANCE.execute(FaultHandler.guardTask(task));
        return sendOn(executor, transport, site, address, service, request)
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Like the other {@code send}, but uses only the thread and the clock of {@code scheduler}. */
    public static CompletableFuture<byte[]> send(
            Scheduler scheduler,
            Transport transport,
            String site,
            HostPort address,
            Service service,
            byte[] request,
            Duration timeout) {
        CompletableFuture<byte[]> response = sendOn(scheduler, transport, site, address, service, request);
        scheduler.schedule(timeout, () -> response.completeExceptionally(new TimeoutException()));
        return response;
    }

    private static CompletableFuture<byte[]> sendOn(
            Executor executor, Transport transport, String site, HostPort address, Service service, byte[] request) {
        CompletableFuture<byte[]> response = new CompletableFuture<>();
        if (request.length > Connection.MAX_MESSAGE_SIZE) {
            return CompletableFuture.failedFuture(new IOException(
                    "The request has " + request.length + " bytes, above the limit of " + Connection.MAX_MESSAGE_SIZE));
        }
        executor.execute(() -> {
            Connection connection = transport.connect(site, address, service, executor, new ConnectionHandler() {
                @Override
                public void onMessage(ByteBuf message) {
                    response.complete(ByteBufUtil.getBytes(message));
                }

                @Override
                public void onClose(Throwable cause) {
                    response.completeExceptionally(cause);
                }
            });
            connection.send(Unpooled.wrappedBuffer(request));
            response.whenCompleteAsync((result, failure) -> connection.close(), executor);
        });
        return response;
    }
}
