package io.sitemirror.worker.kafka;

import io.sitemirror.worker.runtime.DaemonThreads;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ApiMessageType.ListenerType;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/**
 * Two brokers on one port of two loopback addresses, which answer ApiVersions and Metadata. Each
 * names itself as the controller. Other requests get no answer.
 */
final class StubCluster implements AutoCloseable {
    private final List<ServerSocket> sockets;
    private final boolean checksNodeId;

    /** @param checksNodeId whether a broker rejects a connection that was meant for another, as Kafka 4.4 does */
    StubCluster(boolean checksNodeId) throws IOException {
        this.checksNodeId = checksNodeId;
        ServerSocket first = new ServerSocket(0, 50, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}));
        sockets = List.of(
                first, new ServerSocket(first.getLocalPort(), 50, InetAddress.getByAddress(new byte[] {127, 0, 0, 2})));
        for (ServerSocket socket : sockets) {
            DaemonThreads.createThread("stub-broker", () -> acceptConnections(socket))
                    .start();
        }
    }

    Node getNode(int brokerId) {
        return new Node(brokerId, "kafka-" + brokerId + ".test", sockets.get(0).getLocalPort());
    }

    InetAddress getAddress(int brokerId) {
        return sockets.get(brokerId).getInetAddress();
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket socket : sockets) {
            socket.close();
        }
    }

    private void acceptConnections(ServerSocket socket) {
        try {
            while (true) {
                Socket connection = socket.accept();
                DaemonThreads.createThread(
                                "stub-connection", () -> serveConnection(connection, sockets.indexOf(socket)))
                        .start();
            }
        } catch (IOException expected) {
            // The test has closed the socket.
        }
    }

    private void serveConnection(Socket connection, int brokerId) {
        try (connection) {
            DataInputStream input = new DataInputStream(connection.getInputStream());
            DataOutputStream output = new DataOutputStream(connection.getOutputStream());
            while (true) {
                ByteBuffer request = ByteBuffer.wrap(input.readNBytes(input.readInt()));
                RequestHeader header = RequestHeader.parse(request);
                if (header.apiKey() == ApiKeys.API_VERSIONS) {
                    writeResponse(
                            output,
                            header.toResponseHeader(),
                            listVersions(header, request, brokerId),
                            header.apiVersion());
                } else if (header.apiKey() == ApiKeys.METADATA) {
                    writeResponse(output, header.toResponseHeader(), listBrokers(brokerId), header.apiVersion());
                }
            }
        } catch (IOException expected) {
            // The client has disconnected.
        }
    }

    private ApiMessage listVersions(RequestHeader header, ByteBuffer request, int brokerId) {
        int expectedId = ApiVersionsRequest.parse(new ByteBufferAccessor(request), header.apiVersion())
                .data()
                .nodeId();
        return checksNodeId && expectedId >= 0 && expectedId != brokerId
                ? new ApiVersionsResponseData().setErrorCode(Errors.REBOOTSTRAP_REQUIRED.code())
                : new ApiVersionsResponseData()
                        .setApiKeys(ApiVersionsResponse.filterApis(ListenerType.BROKER, false, false));
    }

    private ApiMessage listBrokers(int brokerId) {
        MetadataResponseData response =
                new MetadataResponseData().setClusterId("cluster").setControllerId(brokerId);
        for (Node node : List.of(getNode(0), getNode(1))) {
            response.brokers()
                    .add(new MetadataResponseData.MetadataResponseBroker()
                            .setNodeId(node.id())
                            .setHost(node.host())
                            .setPort(node.port()));
        }
        return response;
    }

    private static void writeResponse(DataOutputStream output, ResponseHeader header, ApiMessage body, short version)
            throws IOException {
        ByteBuffer bytes = RequestUtils.serialize(header.data(), header.headerVersion(), body, version);
        output.writeInt(bytes.remaining());
        output.write(bytes.array(), bytes.arrayOffset(), bytes.remaining());
    }
}
