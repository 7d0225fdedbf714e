package io.sitemirror.worker.position.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.proto.GatewayAnswer;
import io.sitemirror.worker.proto.GatewayQuery;
import io.sitemirror.worker.proto.GroupStartQuery;
import io.sitemirror.worker.runtime.Scheduler;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves {@link Service#GATEWAY} to clients with this site's certificate. */
public final class GatewayServer {
    /** A gateway has at most this many queries without an answer on one connection. */
    public static final int MAX_PENDING_QUERY_COUNT = 256;

    /** The position shards of this worker. */
    public interface Positions {
        /** Returns null unless this worker runs the group's shard. */
        GatewayAnswer.@Nullable Builder describeStart(GroupStartQuery query);

        /** Returns the address of each shard's owner. */
        List<String> listOwnerAddresses();
    }

    private final String site;
    private final Positions positions;
    private final LogDescriber logs;

    public GatewayServer(String site, Positions positions, LogDescriber logs) {
        this.site = site;
        this.positions = positions;
        this.logs = logs;
    }

    /** {@code scheduler} is that of the positions and the logs. */
    public void start(Transport transport, Scheduler scheduler) {
        transport.listen(Service.GATEWAY, scheduler, Session::new);
    }

    private final class Session implements ConnectionHandler {
        private final Connection connection;
        private int pendingCount;

        Session(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(ByteBuf message) throws IOException {
            if (!connection.getPeerSite().equals(site)) {
                throw new ProtocolException(
                        "A gateway needs the certificate of site " + site + ", but has " + connection.getPeerSite());
            }
            if (++pendingCount > MAX_PENDING_QUERY_COUNT) {
                throw new ProtocolException("A gateway has over " + MAX_PENDING_QUERY_COUNT + " pending queries");
            }
            GatewayQuery query = GatewayQuery.parseFrom(ByteBufUtil.getBytes(message));
            if (query.hasLog()) {
                logs.describeLog(query.getLog(), answer -> sendAnswer(query, answer));
                return;
            }
            GatewayAnswer.Builder answer = query.hasGroup() ? positions.describeStart(query.getGroup()) : null;
            sendAnswer(
                    query,
                    answer != null
                            ? answer
                            : GatewayAnswer.newBuilder()
                                    .setFailure("No worker of site " + site + " has loaded the group's position shard")
                                    .addAllPositionOwners(positions.listOwnerAddresses()));
        }

        @Override
        public void onClose(Throwable cause) {}

        private void sendAnswer(GatewayQuery query, GatewayAnswer.Builder answer) {
            pendingCount--;
            int size = answer.setId(query.getId()).build().getSerializedSize();
            if (size > Connection.MAX_MESSAGE_SIZE) {
                answer.setFailure(
                        "The answer has " + size + " bytes, above the limit of " + Connection.MAX_MESSAGE_SIZE);
            }
            connection.send(answer.build());
        }
    }
}
