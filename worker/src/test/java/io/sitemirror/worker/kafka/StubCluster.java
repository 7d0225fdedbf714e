package io.sitemirror.worker.kafka;

import io.sitemirror.worker.runtime.DaemonThreads;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiMessageType.ListenerType;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/**
 * Two brokers on one port of two loopback addresses, which answer ApiVersions and Metadata. Each
 * names itself as the controller. Other requests are recorded, and get no answer.
 */
public final class StubCluster implements AutoCloseable {
    /** Broker 0 leads all partitions of this topic. */
    public static final String TOPIC = "orders";

    public static final Uuid TOPIC_ID = new Uuid(1, 2);
    public static final int PARTITION_COUNT = 3;

    /** Below the clients' request timeout, after which they would send a request again. */
    private static final int TIMEOUT_SECONDS = 20;

    private final BlockingQueue<AbstractRequest> unansweredRequests = new LinkedBlockingQueue<>();
    private volatile boolean advertisesAddresses;
    private final List<ServerSocket> sockets;
    private final boolean checksNodeId;

    /** @param checksNodeId whether a broker rejects a connection that was meant for another, as Kafka 4.4 does */
    public StubCluster(boolean checksNodeId) throws IOException {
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
        String host = advertisesAddresses ? getAddress(brokerId).getHostAddress() : "kafka-" + brokerId + ".test";
        return new Node(brokerId, host, sockets.get(0).getLocalPort());
    }

    /** Returns an event loop that knows the leaders of {@link #TOPIC}. The brokers then advertise their addresses. */
    public KafkaEventLoop startEventLoop() throws Exception {
        advertisesAddresses = true;
        KafkaEventLoop eventLoop = new KafkaClients(Map.of(
                        "bootstrap.servers",
                        getNode(0).host() + ":" + getNode(0).port()))
                .startEventLoop("stub-client");
        CompletableFuture<Void> leaderKnown = new CompletableFuture<>();
        eventLoop.execute(() -> {
            TopicMetadata metadata = eventLoop.getBrokerClient().getMetadata();
            metadata.addTopic(TOPIC);
            eventLoop.scheduleRepeatedly(
                    Duration.ofMillis(10),
                    () -> metadata.currentLeader(new TopicPartition(TOPIC, 0))
                            .leader
                            .ifPresent(leader -> leaderKnown.complete(null)));
        });
        leaderKnown.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        return eventLoop;
    }

    /** Returns the next request that got no answer. */
    public AbstractRequest takeRequest() throws InterruptedException {
        return Objects.requireNonNull(
                unansweredRequests.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS), "No further request has arrived");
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
                } else {
                    unansweredRequests.add(AbstractRequest.parseRequest(
                                    header.apiKey(), header.apiVersion(), new ByteBufferAccessor(request))
                            .request);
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
        MetadataResponseTopic topic = new MetadataResponseTopic().setName(TOPIC).setTopicId(TOPIC_ID);
        for (int index = 0; index < PARTITION_COUNT; index++) {
            topic.partitions()
                    .add(new MetadataResponsePartition()
                            .setPartitionIndex(index)
                            .setLeaderId(0)
                            .setLeaderEpoch(0));
        }
        response.topics().add(topic);
        return response;
    }

    private static void writeResponse(DataOutputStream output, ResponseHeader header, ApiMessage body, short version)
            throws IOException {
        ByteBuffer bytes = RequestUtils.serialize(header.data(), header.headerVersion(), body, version);
        output.writeInt(bytes.remaining());
        output.write(bytes.array(), bytes.arrayOffset(), bytes.remaining());
    }
}
