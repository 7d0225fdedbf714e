package io.sitemirror.worker.coordination;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.ReconnectingConnection;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.proto.Announcement;
import io.sitemirror.worker.proto.SiteDescription;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The connecting end of the HEARTBEAT or DIRECTORY service, which holds what the current session announced. */
final class AnnouncementReceiver implements ConnectionHandler {
    /** A validated {@link SiteDescription}. */
    record SiteState(
            String senderAddress, String clusterId, SiteAssignment assignment, Map<String, Long> configDigests) {
        static SiteState decode(String site, SiteDescription description) throws IOException {
            if (!description.getClusterId().matches("\\p{Print}{1,255}")) {
                throw new ProtocolException("Site " + site + " announced an invalid cluster ID");
            }
            return new SiteState(
                    description.getSenderAddress(),
                    description.getClusterId(),
                    AssignmentCodec.decodeAssignment(site, description.getAssignment()),
                    description.getConfigDigestsMap());
        }
    }

    private final ReconnectingConnection connection;
    private final Runnable onAnnouncement;
    private Announcement announcement = Announcement.getDefaultInstance();
    private @Nullable SiteState siteState;

    AnnouncementReceiver(
            WorkerContext context,
            String site,
            Supplier<HostPort> addresses,
            Service service,
            Runnable onAnnouncement) {
        this.onAnnouncement = onAnnouncement;
        connection =
                new ReconnectingConnection(context.transport(), context.scheduler(), site, addresses, service, this);
    }

    /** Returns the session's last announcement, or the default instance. */
    Announcement getAnnouncement() {
        return announcement;
    }

    Optional<SiteState> getSiteState() {
        return Optional.ofNullable(siteState);
    }

    boolean isConnected() {
        return connection.isOpen();
    }

    /** Returns why there is no session, or null. */
    @Nullable
    Throwable getLastFailure() {
        return connection.getLastFailure();
    }

    void reconnect() {
        connection.reconnect();
        clearSession();
    }

    void close() {
        connection.close();
    }

    @Override
    public void onMessage(ByteBuf message) throws IOException {
        announcement = Announcement.parseFrom(message.nioBuffer());
        if (announcement.hasSite()) {
            siteState = SiteState.decode(connection.getPeerSite(), announcement.getSite());
        }
        onAnnouncement.run();
    }

    @Override
    public void onClose(Throwable cause) {
        clearSession();
    }

    private void clearSession() {
        announcement = Announcement.getDefaultInstance();
        siteState = null;
    }
}
