package io.sitemirror.worker.source;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.feed.FeedProtocol;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.proto.FeedRequest;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.status.UnsentStatus;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Accepts data-lane connections from other sites. It serves any exported partition, whoever owns its shard. */
public final class SourceServer implements AutoCloseable {
    private final Map<Connection, SourceSession> sessions = new LinkedHashMap<>();
    private final SourceContext context;
    private final List<Cancellable> subscriptions;
    private final UnsentTracker unsent;
    private boolean closed;

    private SourceServer(SourceContext context) {
        this.context = context;
        unsent = new UnsentTracker(context, site -> !closed && !isConnected(site));
        subscriptions = List.of(
                context.catalog().subscribe(context.scheduler(), catalog -> refreshTopics()),
                context.config().subscribe(context.scheduler(), config -> refreshTopics()));
    }

    /** Starts serving. Any thread may call this method. */
    public static SourceServer start(SourceContext context, Transport transport) {
        SourceServer server = new SourceServer(context);
        transport.listen(
                Service.END_OFFSETS, context.scheduler(), connection -> new EndOffsetResponder(context, connection));
        transport.listen(Service.RECORDS, context.scheduler(), connection -> server.new Handler(connection));
        return server;
    }

    /** Returns what disconnected sites lack. Any thread may call this method. */
    public List<UnsentStatus> getUnsent() {
        return unsent.getStatus();
    }

    /** Closes all connections in a task on the scheduler. Any thread may call this method. */
    @Override
    public void close() {
        subscriptions.forEach(Cancellable::cancel);
        context.scheduler().execute(() -> {
            closed = true;
            closeSessions();
        });
    }

    /** Makes the targets subscribe again, which validates their last records. */
    void closeSessions() {
        sessions.values().forEach(SourceSession::close);
        sessions.keySet().forEach(Connection::close);
        sessions.clear();
    }

    private boolean isConnected(String site) {
        return sessions.keySet().stream()
                .anyMatch(connection -> connection.getPeerSite().equals(site));
    }

    private void refreshTopics() {
        sessions.values().forEach(SourceSession::refreshTopics);
    }

    private final class Handler implements ConnectionHandler {
        private final Connection connection;

        Handler(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(ByteBuf message) throws IOException {
            if (closed) {
                throw new IOException("The worker is stopping");
            }
            if (connection.getPeerSite().equals(context.site())) {
                throw new ProtocolException("Site " + context.site() + " does not serve records to its own workers");
            }
            FeedRequest request = FeedRequest.parseFrom(message.nioBuffer());
            if (request.getVersion() != FeedProtocol.VERSION) {
                throw new ProtocolException(
                        "The data lane version is " + request.getVersion() + ", expected " + FeedProtocol.VERSION);
            }
            sessions.computeIfAbsent(connection, key -> new SourceSession(context, key))
                    .handleRequest(request);
        }

        @Override
        public void onWritable() {
            SourceSession session = sessions.get(connection);
            if (session != null) {
                session.onWritable();
            }
        }

        @Override
        public void onClose(Throwable cause) {
            SourceSession session = sessions.remove(connection);
            if (session != null) {
                unsent.addStreams(connection.getPeerSite(), session.getDeliveredOffsets());
                session.close();
            }
        }
    }
}
