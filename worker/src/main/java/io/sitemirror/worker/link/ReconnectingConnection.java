package io.sitemirror.worker.link;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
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
 * the transport's timeout, so that a slow handshake completes too. Attempts become rarer as one makes progress, so that their handshakes do not compete for a small reserve.
 * An attempt whose TCP connection is accepted closes all others but the oldest.
 *
 * <p>If the peer accepted the previous session, the next one starts a round trip before the peer accepts it. A peer that
 * now refuses causes one short session.
 */
public final class ReconnectingConnection implements Connection {
    private static final Duration UNANSWERED_INTERVAL = Duration.ofMillis(100);
    private static final Duration FAILURE_INTERVAL = Duration.ofMillis(250);
    private static final Duration CONNECTED_INTERVAL = Duration.ofMillis(500);
    private static final Duration MAX_BACKOFF = Duration.ofSeconds(1);
    private static final int BACKOFF_FACTOR = 4;
    private static final int MAX_PENDING_ATTEMPTS = 8;

    private final List<Attempt> pendingAttempts = new ArrayList<>();
    private final Function<ConnectionHandler, Connection> dialer;
    private final Transport transport;
    private final Scheduler scheduler;
    private final String site;
    private final ConnectionHandler handler;
    private Cancellable attemptTimer;
    private long lastAttemptNanos;
    private boolean lastSessionAccepted;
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
        this.transport = transport;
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
        scheduleAttempt(UNANSWERED_INTERVAL);
        pendingAttempts.add(new Attempt());
    }

    private void cancelAttempts() {
        attemptTimer.cancel();
        pendingAttempts.forEach(attempt -> attempt.connection.close());
        pendingAttempts.clear();
    }

    private void endSession() {
        session = null;
        scheduleAttempt(FAILURE_INTERVAL);
    }

    /** Moves the next attempt to {@code interval} after the start of the last one. */
    private void scheduleAttempt(Duration interval) {
        attemptTimer.cancel();
        Duration delay = interval.minusNanos(scheduler.getNanoTime() - lastAttemptNanos);
        attemptTimer = scheduler.schedule(delay.isNegative() ? Duration.ZERO : delay, this::waitForTransport);
    }

    /**
     * Postpones the attempt in proportion to the queue of the transport's thread. A busy thread reports no progress, and
     * further attempts would keep it busy.
     */
    private void waitForTransport() {
        long startNanos = scheduler.getNanoTime();
        AtomicBoolean cancelled = new AtomicBoolean();
        attemptTimer = () -> cancelled.set(true);
        transport.runAfterPendingEvents(scheduler, () -> {
            if (!cancelled.get()) {
                long backoffNanos = pendingAttempts.isEmpty()
                        ? 0
                        : Math.min(BACKOFF_FACTOR * (scheduler.getNanoTime() - startNanos), MAX_BACKOFF.toNanos());
                attemptTimer = scheduler.schedule(Duration.ofNanos(backoffNanos), this::startAttempt);
            }
        });
    }

    private final class Attempt implements ConnectionHandler {
        private final Connection connection = dialer.apply(this);

        private boolean exclusive;
        private boolean started;

        @Override
        public void onHandshakeStage(HandshakeStage stage) {
            if (stage == HandshakeStage.CONNECTED || stage == HandshakeStage.WAITING_FOR_BUDGET) {
                if (!exclusive) {
                    if (stage == HandshakeStage.CONNECTED) {
                        cancelIntermediateAttempts();
                    }
                    scheduleAttempt(CONNECTED_INTERVAL.plusNanos(scheduler.getNanoTime() - lastAttemptNanos));
                }
            } else if (stage == HandshakeStage.LINK_CONFIRMED || stage == HandshakeStage.ANSWERED) {
                exclusive = true;
                cancelOtherAttempts();
                pendingAttempts.add(this);
            } else if (lastSessionAccepted) {
                lastSessionAccepted = false;
                startSession();
            }
        }

        @Override
        public void onOpen() {
            lastSessionAccepted = true;
            if (!started) {
                startSession();
            }
        }

        /** A proxy accepts attempts during an outage, and the server would answer all of them when it ends. */
        private void cancelIntermediateAttempts() {
            for (int index = pendingAttempts.size() - 1; index > 0; index--) {
                if (!equals(pendingAttempts.get(index))) {
                    pendingAttempts.remove(index).connection.close();
                }
            }
        }

        private void cancelOtherAttempts() {
            pendingAttempts.remove(this);
            cancelAttempts();
        }

        private void startSession() {
            cancelOtherAttempts();
            started = true;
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
            } else if (pendingAttempts.isEmpty()) {
                scheduleAttempt(FAILURE_INTERVAL);
            }
        }
    }
}
