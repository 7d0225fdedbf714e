package io.sitemirror.worker.link;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection that is dialed again until it is closed. All methods belong to its scheduler's thread.
 *
 * <p>The handler sees a sequence of sessions, each from {@code onOpen} to {@code onClose}. Failed attempts cause no
 * call, and messages sent between sessions are dropped.
 *
 * <p>Attempts overlap, because one that began during an outage waits for TCP's exponential back-off. The first to open
 * becomes the session, so a server may accept connections that close without a message. The oldest attempt runs until
 * the transport's timeout, so that a slow handshake completes too. No attempt starts while another one is known to wait for
 * the budget or for a reachable peer, because the attempts would share the bandwidth and none would complete.
 */
public final class ReconnectingConnection implements Connection {
    private static final Duration ATTEMPT_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_PENDING_ATTEMPTS = 4;

    private final List<Attempt> pendingAttempts = new ArrayList<>();
    private final Function<ConnectionHandler, Connection> dialer;
    private final Scheduler scheduler;
    private final String site;
    private final ConnectionHandler handler;
    private Cancellable attemptTimer;
    private long lastAttemptNanos;
    private @Nullable Connection session;
    private @Nullable Throwable lastFailure;

    /**
     * Starts connecting. The handler receives no call before the constructor returns.
     *
     * @param addresses called once per attempt, so that it can rotate through seed addresses
     */
    public ReconnectingConnection(
            Transport transport,
            Scheduler scheduler,
            String site,
            Supplier<HostPort> addresses,
            Service service,
            ConnectionHandler handler) {
        this.dialer = attempt -> transport.connect(site, addresses.get(), service, scheduler, attempt);
        this.scheduler = scheduler;
        this.site = site;
        this.handler = handler;
        attemptTimer = scheduler.schedule(Duration.ZERO, this::startAttempt);
    }

    /** Returns whether a session is in progress. */
    public boolean isOpen() {
        return session != null;
    }

    /** Returns why the last attempt or session ended, or null during a session and before the first failure. */
    public @Nullable Throwable getLastFailure() {
        return lastFailure;
    }

    /** Ends the session without a call to {@code onClose}, and dials again. */
    public void reconnect() {
        if (session != null) {
            session.close();
            endSession();
        }
    }

    @Override
    public String getPeerSite() {
        return site;
    }

    @Override
    public void send(ByteBuf message) {
        if (session == null) {
            message.release();
        } else {
            session.send(message);
        }
    }

    @Override
    public boolean isWritable() {
        return session != null && session.isWritable();
    }

    @Override
    public void close() {
        cancelAttempts();
        if (session != null) {
            session.close();
            session = null;
        }
    }

    private void startAttempt() {
        if (pendingAttempts.size() == MAX_PENDING_ATTEMPTS) {
            pendingAttempts.remove(1).connection.close();
        }
        lastAttemptNanos = scheduler.getNanoTime();
        attemptTimer = scheduler.schedule(ATTEMPT_INTERVAL, this::startAttempt);
        pendingAttempts.add(new Attempt());
    }

    private void cancelAttempts() {
        attemptTimer.cancel();
        pendingAttempts.forEach(attempt -> attempt.connection.close());
        pendingAttempts.clear();
    }

    private void endSession() {
        session = null;
        Duration delay = ATTEMPT_INTERVAL.minusNanos(scheduler.getNanoTime() - lastAttemptNanos);
        attemptTimer = scheduler.schedule(delay.isNegative() ? Duration.ZERO : delay, this::startAttempt);
    }

    private final class Attempt implements ConnectionHandler {
        private final Connection connection = dialer.apply(this);

        @Override
        public void onHandshakePending() {
            attemptTimer.cancel();
            attemptTimer =
                    scheduler.schedule(ATTEMPT_INTERVAL.multipliedBy(2), ReconnectingConnection.this::startAttempt);
        }

        @Override
        public void onOpen() {
            pendingAttempts.remove(this);
            cancelAttempts();
            session = connection;
            lastFailure = null;
            handler.onOpen();
        }

        @Override
        public void onMessage(ByteBuf message) throws IOException {
            handler.onMessage(message);
        }

        @Override
        public void onWritable() {
            handler.onWritable();
        }

        @Override
        public void onClose(Throwable cause) {
            lastFailure = cause;
            if (!pendingAttempts.remove(this)) {
                endSession();
                handler.onClose(cause);
            }
        }
    }
}
