package io.sitemirror.worker.feed;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.ReconnectingConnection;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.proto.FeedEvent;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The streams that one origin worker serves. Each new connection subscribes them at their current positions. */
final class FeedChannel implements ConnectionHandler {
    private static final Duration SILENCE_CHECK_INTERVAL = Duration.ofSeconds(10);
    /** Longer than a failed worker keeps its shards, and than connections take to return after an outage of the link. */
    private static final long STABLE_STATE_NANOS = Duration.ofSeconds(5).toNanos();

    private static final String UNREACHABLE = "origin_worker_unreachable";
    private static final String UNREADABLE = "origin_partitions_unreadable";
    private static final String OPEN_TRANSACTION = "origin_transactions_open";

    private final Set<InboundStream> streams = new LinkedHashSet<>();
    private final String site;
    private final String subject;
    private final WorkerInfo worker;
    private final Transport transport;
    private final Scheduler scheduler;
    private final CreditPool creditPool;
    private final RecordHolds holds;
    private final SiteConnections siteConnections;
    private final ProblemRegistry problems;
    private final ReconnectingConnection connection;
    private final Cancellable silenceTimer;
    private @Nullable FeedSession session;
    private Cancellable endOffsetPoller = () -> {};
    private long stateChangeNanos;
    private boolean countedAsOpen;
    private boolean everUsed;
    private boolean messageReceived;

    FeedChannel(
            String site,
            WorkerInfo worker,
            Scheduler scheduler,
            Transport transport,
            CreditPool creditPool,
            RecordHolds holds,
            SiteConnections siteConnections,
            ProblemRegistry problems) {
        this.site = site;
        this.scheduler = scheduler;
        this.creditPool = creditPool;
        this.holds = holds;
        this.siteConnections = siteConnections;
        this.problems = problems;
        subject = site + " " + worker.address();
        this.worker = worker;
        this.transport = transport;
        stateChangeNanos = scheduler.getNanoTime();
        connection = new ReconnectingConnection(
                transport, new SerialScheduler(scheduler), site, worker::address, Service.RECORDS, this);
        silenceTimer = scheduler.scheduleRepeatedly(SILENCE_CHECK_INTERVAL, this::checkSilence);
    }

    boolean isStablyConnected() {
        return connection.isOpen() && scheduler.getNanoTime() - stateChangeNanos >= STABLE_STATE_NANOS;
    }

    boolean isUnreachable() {
        return !connection.isOpen() && scheduler.getNanoTime() - stateChangeNanos >= STABLE_STATE_NANOS;
    }

    void addStream(InboundStream stream) {
        everUsed = true;
        streams.add(stream);
        if (session != null) {
            session.addStream(stream);
        } else if (connection.isOpen()) {
            startSession();
        }
    }

    void removeStream(InboundStream stream) {
        streams.remove(stream);
        stream.leaveSession();
    }

    void close() {
        endSession();
        connection.close();
        setCountedAsOpen(false);
        silenceTimer.cancel();
        problems.clear(UNREACHABLE, subject);
    }

    @Override
    public void onOpen() {
        stateChangeNanos = scheduler.getNanoTime();
        setCountedAsOpen(true);
        // A session holds credit and memory, which a channel that was only dialed in advance does not need.
        if (everUsed) {
            startSession();
        }
    }

    @Override
    public void onMessage(ByteBuf message) throws IOException {
        if (session != null) {
            session.handleFrame(message);
        }
        if (!messageReceived) {
            messageReceived = true;
            problems.clear(UNREACHABLE, subject);
        }
    }

    @Override
    public void onClose(Throwable cause) {
        stateChangeNanos = scheduler.getNanoTime();
        setCountedAsOpen(false);
        endSession();
    }

    private void setCountedAsOpen(boolean open) {
        if (open != countedAsOpen) {
            countedAsOpen = open;
            siteConnections.addConnections(site, open ? 1 : -1);
        }
    }

    private void startSession() {
        session = new FeedSession(connection, scheduler, creditPool, holds, this::reportOriginProblems);
        streams.forEach(session::addStream);
        endOffsetPoller = new EndOffsetPoller(scheduler, streams, this::connectForEndOffsets)::close;
    }

    private ReconnectingConnection connectForEndOffsets(ConnectionHandler handler) {
        return new ReconnectingConnection(transport, scheduler, site, worker::address, Service.END_OFFSETS, handler);
    }

    private void endSession() {
        if (session != null) {
            streams.forEach(InboundStream::leaveSession);
            session.close();
            endOffsetPoller.cancel();
            session = null;
            reportOriginProblems(FeedEvent.Heartbeat.getDefaultInstance());
        }
    }

    private void checkSilence() {
        if (everUsed && !messageReceived) {
            Throwable failure = connection.getLastFailure();
            problems.report(
                    UNREACHABLE,
                    subject,
                    "No records or heartbeats arrive from this worker"
                            + (failure == null ? "." : ": " + failure.getMessage()),
                    "Check the link to site " + site + " and that the worker's advertised address is reachable.");
        }
        messageReceived = false;
    }

    private void reportOriginProblems(FeedEvent.Heartbeat heartbeat) {
        reportPartitionCount(UNREADABLE, heartbeat.getUnreadableStreamCount(), "cannot be read at the origin.");
        reportPartitionCount(
                OPEN_TRANSACTION,
                heartbeat.getOpenTransactionStreamCount(),
                "have records behind a long open transaction; the copy lag excludes them.");
    }

    private void reportPartitionCount(String kind, int partitionCount, String condition) {
        if (partitionCount == 0) {
            problems.clear(kind, subject);
        } else {
            problems.report(
                    kind,
                    subject,
                    partitionCount + " partition(s) " + condition,
                    "Run `sitemirror status --site " + site + "`, which names each partition and its cause.");
        }
    }
}
