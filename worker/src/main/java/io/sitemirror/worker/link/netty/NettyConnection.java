package io.sitemirror.worker.link.netty;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.HandshakeStage;
import io.sitemirror.worker.runtime.FaultHandler;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes calls and events between a handler's executor and its {@link Session}, and bounds the bytes that wait in each
 * direction. The public methods run on the executor, and the package-private ones on the event loop.
 */
final class NettyConnection implements Connection {
    private static final long INITIAL_QUEUE_LIMIT = 64 << 10;
    private static final long MAX_OUTBOUND_BYTES = 64 << 20;
    private static final long MAX_INBOUND_BYTES = 8 << 20;

    /** The memory of an undelivered message beyond its content. */
    private static final int MESSAGE_OVERHEAD = 128;

    @FunctionalInterface
    private interface Event {
        void deliver() throws IOException;
    }

    private final AtomicLong outboundBytes = new AtomicLong();
    private final AtomicLong inboundBytes = new AtomicLong();
    private final AtomicBoolean awaitsWritability = new AtomicBoolean();
    private final EventLoopScheduler eventLoop;
    private final String peerSite;
    private volatile long queueLimit = INITIAL_QUEUE_LIMIT;
    private volatile long reportedBacklogBytes = -1;
    private volatile long inFlightBytes;
    private volatile long lastWriteNanos = System.nanoTime();
    private volatile boolean closed;
    private @Nullable Executor executor;
    private @Nullable ConnectionHandler handler;
    private @Nullable Session session;
    private boolean writable = true;

    NettyConnection(EventLoopScheduler eventLoop, String peerSite) {
        this.eventLoop = eventLoop;
        this.peerSite = peerSite;
    }

    @Override
    public String getPeerSite() {
        return peerSite;
    }

    @Override
    public void send(ByteBuf message) {
        boolean submitted = false;
        try {
            Connection.checkMessageSize(message.readableBytes());
            submitted = !closed && reserveQueueSpace(message) && eventLoop.tryExecute(() -> forwardMessage(message));
        } finally {
            if (!submitted) {
                message.release();
            }
        }
    }

    @Override
    public boolean isWritable() {
        return writable && !closed;
    }

    @Override
    public void reportBacklog(long byteCount) {
        reportedBacklogBytes = byteCount;
    }

    @Override
    public long getInFlightBytes() {
        return inFlightBytes;
    }

    @Override
    public long getIdleNanos() {
        return outboundBytes.get() > 0 ? 0 : Math.max(0, System.nanoTime() - lastWriteNanos);
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            callSession(Session::closeGracefully);
        }
    }

    void setSession(Session newSession) {
        session = newSession;
    }

    /** Directs events to the handler that {@code factory} creates. Earlier events are dropped. */
    void attachHandler(Executor newExecutor, Function<Connection, ConnectionHandler> factory) {
        executor = newExecutor;
        dispatchEvent(() -> handler = factory.apply(this));
    }

    void onHandshakeStage(HandshakeStage stage) {
        dispatchEvent(() -> getHandler().onHandshakeStage(stage));
    }

    void onOpen() {
        dispatchEvent(() -> getHandler().onOpen());
    }

    /** Takes over the reference to {@code message}. */
    void onMessage(ByteBuf message) {
        int size = message.readableBytes() + MESSAGE_OVERHEAD;
        inboundBytes.addAndGet(size);
        dispatchEvent(() -> getHandler().onMessage(message), () -> {
            message.release();
            long remainingBytes = inboundBytes.addAndGet(-size);
            if (remainingBytes <= MAX_INBOUND_BYTES && remainingBytes + size > MAX_INBOUND_BYTES) {
                callSession(Session::updateAutoRead);
            }
        });
    }

    boolean isInboundQueueFull() {
        return inboundBytes.get() > MAX_INBOUND_BYTES;
    }

    /** Returns the last argument of {@link #reportBacklog}, or -1. */
    long getReportedBacklogBytes() {
        return reportedBacklogBytes;
    }

    void onBytesWritten(long byteCount, long newQueueLimit, long newInFlightBytes) {
        inFlightBytes = newInFlightBytes;
        queueLimit = newQueueLimit;
        lastWriteNanos = System.nanoTime();
        outboundBytes.addAndGet(-byteCount);
        notifyIfWritable();
    }

    void onClose(Throwable cause) {
        dispatchEvent(() -> notifyClosed(cause));
    }

    private boolean reserveQueueSpace(ByteBuf message) {
        long queuedBytes = outboundBytes.addAndGet(Frames.HEADER_SIZE + message.readableBytes());
        if (queuedBytes > MAX_OUTBOUND_BYTES) {
            abortSession(new IOException("more than " + MAX_OUTBOUND_BYTES + " bytes are queued for " + peerSite));
            return false;
        }
        if (writable && queuedBytes >= queueLimit) {
            writable = false;
            awaitsWritability.set(true);
        }
        return true;
    }

    private void forwardMessage(ByteBuf message) {
        if (session == null) {
            message.release();
        } else {
            session.sendMessage(message);
        }
    }

    private void notifyIfWritable() {
        if (outboundBytes.get() < queueLimit && awaitsWritability.compareAndSet(true, false)) {
            dispatchEvent(() -> {
                writable = true;
                getHandler().onWritable();
            });
        }
    }

    private void notifyClosed(Throwable cause) {
        if (!closed) {
            closed = true;
            if (handler != null) {
                handler.onClose(cause);
            }
        }
    }

    private ConnectionHandler getHandler() {
        return Objects.requireNonNull(handler);
    }

    private void dispatchEvent(Event event) {
        dispatchEvent(event, () -> {});
    }

    private void dispatchEvent(Event event, Runnable cleanup) {
        if (executor == null) {
            cleanup.run();
            return;
        }
        try {
            executor.execute(FaultHandler.guardTask(() -> deliverEvent(event, cleanup)));
        } catch (RejectedExecutionException e) {
            cleanup.run();
            abortSession(e);
        }
    }

    private void deliverEvent(Event event, Runnable cleanup) {
        try {
            if (!closed) {
                event.deliver();
            }
        } catch (IOException e) {
            abortSession(e);
            notifyClosed(e);
        } finally {
            cleanup.run();
        }
    }

    private void abortSession(Throwable cause) {
        callSession(target -> target.abort(cause));
    }

    private void callSession(Consumer<Session> call) {
        eventLoop.execute(() -> {
            if (session != null) {
                call.accept(session);
            }
        });
    }
}
