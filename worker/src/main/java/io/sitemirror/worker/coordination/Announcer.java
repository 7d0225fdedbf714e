package io.sitemirror.worker.coordination;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.proto.Announcement;
import io.sitemirror.worker.proto.SiteDescription;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The accepting end of the HEARTBEAT or DIRECTORY service, which sends this worker's state to whoever connects. */
final class Announcer {
    /** The site description that each connection received last. */
    private final Map<Connection, SiteDescription> subscribers = new LinkedHashMap<>();

    private Announcement announcement = Announcement.getDefaultInstance();

    Announcer(WorkerContext context, Service service) {
        context.transport().listen(service, context.scheduler(), Subscriber::new);
    }

    /** Sends {@code newAnnouncement} if it differs from the last one. */
    void publish(Announcement newAnnouncement) {
        if (!newAnnouncement.equals(announcement)) {
            announcement = newAnnouncement;
            sendToAll();
        }
    }

    void sendToAll() {
        List.copyOf(subscribers.keySet()).forEach(this::sendTo);
    }

    private void sendTo(Connection connection) {
        boolean unchanged = announcement.getSite().equals(subscribers.put(connection, announcement.getSite()));
        connection.send(unchanged ? announcement.toBuilder().clearSite().build() : announcement);
    }

    private final class Subscriber implements ConnectionHandler {
        private final Connection connection;

        Subscriber(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onOpen() {
            sendTo(connection);
        }

        @Override
        public void onMessage(ByteBuf message) throws IOException {
            throw new ProtocolException("Site " + connection.getPeerSite() + " sent a message to a send-only service");
        }

        @Override
        public void onClose(Throwable cause) {
            subscribers.remove(connection);
        }
    }
}
