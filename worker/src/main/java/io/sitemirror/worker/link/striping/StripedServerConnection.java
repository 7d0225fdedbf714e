package io.sitemirror.worker.link.striping;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Numbers messages and sends each on the first writable stripe, so that light traffic stays on one socket. */
final class StripedServerConnection implements Connection {
    /** A quarter of Linux's default send buffer, because a loss recovery occupies it for several round trips. */
    private static final long IN_FLIGHT_BYTES_PER_STRIPE = 1 << 20;

    private final List<Connection> stripes = new ArrayList<>();
    private final Runnable closeListener;
    private @Nullable ConnectionHandler handler;
    private Connection lastStripe;
    private int nextSequence;
    private boolean closed;

    StripedServerConnection(Connection firstStripe, Runnable closeListener) {
        this.closeListener = closeListener;
        stripes.add(firstStripe);
        lastStripe = firstStripe;
    }

    void open(Function<Connection, ConnectionHandler> acceptor) {
        handler = acceptor.apply(this);
        if (!closed) {
            handler.onOpen();
        }
    }

    ConnectionHandler getHandler() {
        return Objects.requireNonNull(handler);
    }

    void addStripe(Connection stripe) throws ProtocolException {
        if (stripes.size() == StripedTransport.MAX_STRIPE_COUNT) {
            throw new ProtocolException(
                    "a connection may have at most " + StripedTransport.MAX_STRIPE_COUNT + " stripes");
        }
        stripes.add(stripe);
        // The other stripes cover the backlog until its next report.
        stripe.reportBacklog(0);
        getHandler().onWritable();
    }

    @Override
    public String getPeerSite() {
        return stripes.get(0).getPeerSite();
    }

    @Override
    public void send(ByteBuf message) {
        long inFlightBytes = 0;
        for (Connection stripe : stripes) {
            inFlightBytes += stripe.getInFlightBytes();
        }
        ByteBuf header = message.alloc()
                .ioBuffer(StripedTransport.HEADER_SIZE)
                .writeInt(nextSequence++)
                .writeByte((int)
                        Math.min(StripedTransport.MAX_STRIPE_COUNT, 1 + inFlightBytes / IN_FLIGHT_BYTES_PER_STRIPE));
        // A burst ends on the stripe that admitted it. A fixed stripe would queue the rest of every burst.
        lastStripe = Objects.requireNonNullElse(findWritableStripe(), lastStripe);
        lastStripe.send(Unpooled.wrappedBuffer(header, message));
    }

    @Override
    public boolean isWritable() {
        return findWritableStripe() != null;
    }

    @Override
    public void reportBacklog(long byteCount) {
        // The pacer serves each stripe in proportion to its backlog.
        for (Connection stripe : stripes) {
            stripe.reportBacklog(byteCount / stripes.size());
        }
    }

    @Override
    public long getIdleNanos() {
        long idleNanos = Long.MAX_VALUE;
        for (Connection stripe : stripes) {
            idleNanos = Math.min(idleNanos, stripe.getIdleNanos());
        }
        return idleNanos;
    }

    @Override
    public void close() {
        closed = true;
        stripes.forEach(Connection::close);
        closeListener.run();
    }

    private @Nullable Connection findWritableStripe() {
        for (Connection stripe : stripes) {
            if (stripe.isWritable()) {
                return stripe;
            }
        }
        return null;
    }
}
