package io.sitemirror.gateway.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.sitemirror.gateway.monitoring.Monitor;
import io.sitemirror.gateway.testing.RawClient;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.status.Problem;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses SaslAuthenticate as a request and a response of any size. */
class ClientConnectionTest {
    private static final int MAX_REQUEST_BYTES = 1 << 20;
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(100);

    private final AtomicInteger startedCount = new AtomicInteger();
    private final AtomicInteger closedCount = new AtomicInteger();
    private volatile boolean authenticated = true;
    private volatile boolean opensEvictable;
    private volatile Function<Request, CompletableFuture<Reply>> responder = ClientConnectionTest::echoRequest;
    private final Monitor monitor = new Monitor(System::nanoTime);
    private final AtomicInteger openedCount = new AtomicInteger();
    private volatile Executor loopExecutor;
    private EventLoops loops;
    private int port;

    @AfterEach
    void stopLoops() {
        loops.close();
    }

    @Test
    void answersFragmentedAndPipelinedRequestsInOrder() throws Exception {
        // The budget admits one large request at a time.
        listen(new Limits(10, 10, MAX_REQUEST_BYTES, 1, LONG_TIMEOUT, LONG_TIMEOUT));
        Random random = new Random(1);
        try (RawClient client = RawClient.connect(port)) {
            List<byte[]> payloads = new ArrayList<>();
            var stream = new ByteArrayOutputStream();
            for (int count = 0; count < 60; count++) {
                payloads.add(new byte[random.nextInt(1 << random.nextInt(20))]);
                random.nextBytes(payloads.get(count));
                stream.write(
                        client.encodeRequest(new SaslAuthenticateRequestData().setAuthBytes(payloads.get(count)), 2));
            }
            CompletableFuture<Void> writes = writeFragments(client, stream.toByteArray(), random);
            for (byte[] payload : payloads) {
                assertThat(client.readResponse(SaslAuthenticateResponseData.class)
                                .authBytes())
                        .isEqualTo(payload);
            }
            writes.get();
        }
    }

    @Test
    void overlapsProduceRequestsAndKeepsTheirOrder() throws Exception {
        listen(Limits.DEFAULT);
        List<Runnable> completions = new CopyOnWriteArrayList<>();
        responder = request -> {
            if (request.getApi() == ApiKeys.PRODUCE) {
                CompletableFuture<Reply> reply = new CompletableFuture<>();
                completions.add(0, () -> reply.complete(request.createReply(new ProduceResponseData())));
                if (completions.size() == 3) {
                    completions.forEach(Runnable::run);
                }
                return reply;
            }
            return echoRequest(request);
        };
        try (RawClient client = RawClient.connect(port)) {
            for (int count = 0; count < 3; count++) {
                client.writeBytes(client.encodeRequest(new ProduceRequestData(), 9));
            }
            for (int count = 0; count < 3; count++) {
                assertThat(client.readResponse(ProduceResponseData.class).responses())
                        .isEmpty();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 100_000})
    void processesTheRequestsThatPrecedeAClose(int requestBytes) throws Exception {
        // The budget admits one large request at a time.
        listen(new Limits(10, 10, MAX_REQUEST_BYTES, 1, LONG_TIMEOUT, LONG_TIMEOUT));
        responder = request -> CompletableFuture.supplyAsync(
                () -> Reply.NONE, CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS, loopExecutor));
        try (RawClient client = RawClient.connect(port)) {
            for (int count = 0; count < 50; count++) {
                client.writeBytes(client.encodeRequest(
                        new SaslAuthenticateRequestData().setAuthBytes(new byte[requestBytes]), 2));
            }
        }
        await().until(() -> closedCount.get() == 1);
        assertThat(startedCount).hasValue(50);
    }

    @Test
    void switchAnswersTheWriteInFlightAndStartsNoOther() throws Exception {
        listen(Limits.DEFAULT);
        CompletableFuture<Void> stored = new CompletableFuture<>();
        responder = request ->
                stored.thenApplyAsync(unused -> request.createReply(new ProduceResponseData()), loopExecutor);
        try (RawClient client = RawClient.connect(port)) {
            client.writeBytes(client.encodeRequest(new ProduceRequestData().setAcks((short) -1), 9));
            await().until(() -> startedCount.get() == 1);
            loops.closeClients();
            CompletableFuture.runAsync(() -> {}, loopExecutor).get();
            stored.complete(null);

            assertThat(client.readResponse(ProduceResponseData.class).responses())
                    .isEmpty();
            client.writeBytes(client.encodeRequest(new ProduceRequestData().setAcks((short) -1), 9));
            await().until(() -> closedCount.get() == 1);
        }
        assertThat(startedCount).hasValue(1);
    }

    @Test
    void switchClosesAConnectionWhoseWriteIsNeverAnswered() throws Exception {
        listen(Limits.DEFAULT);
        responder = request -> new CompletableFuture<>();
        try (RawClient client = RawClient.connect(port)) {
            client.writeBytes(client.encodeRequest(new ProduceRequestData().setAcks((short) -1), 9));
            await().until(() -> startedCount.get() == 1);
            loops.closeClients();

            assertThat(client.awaitClose()).isZero();
        }
    }

    /** The gateway's own port is the broker. The budget admits one large response at a time. */
    @Test
    void clientThatDoesNotReadItsResponseYieldsTheBudget() throws Exception {
        listen(new Limits(10, 10, MAX_REQUEST_BYTES, 1, Duration.ofHours(1), Duration.ofHours(1)));
        int responseBytes = 32 << 20;
        responder = request -> completedFuture(
                request.createReply(new SaslAuthenticateResponseData().setAuthBytes(new byte[responseBytes])));
        AtomicInteger relayedCount = new AtomicInteger();
        int gatewayPort = loops.listen(
                new HostPort("127.0.0.1", 0),
                null,
                client -> client.connectBroker(new HostPort("127.0.0.1", port), null, () -> {})
                        .thenApply(broker -> createHandler(request -> broker.sendRetainedRequest(
                                        request.body(), 2, "test")
                                .thenApply(response -> {
                                    relayedCount.incrementAndGet();
                                    return new Reply(
                                            new SaslAuthenticateResponseData().setAuthBytes(new byte[responseBytes]),
                                            (short) 2,
                                            response.frame());
                                }))));
        try (RawClient sleeping = RawClient.connect(gatewayPort);
                RawClient reading = RawClient.connect(gatewayPort)) {
            sleeping.writeBytes(sleeping.encodeRequest(new SaslAuthenticateRequestData(), 2));
            await().until(() -> relayedCount.get() == 1);

            assertThat(reading.sendRequest(new SaslAuthenticateRequestData(), 2, SaslAuthenticateResponseData.class)
                            .authBytes()
                            .length)
                    .isEqualTo(responseBytes);
        }
        assertThat(listProblemSubjects()).contains("memory");
    }

    @Test
    void closeOfAClientDoesNotWaitForItsJoin() throws Exception {
        listen(Limits.DEFAULT);
        responder = request -> new CompletableFuture<>();
        try (RawClient client = RawClient.connect(port)) {
            client.writeBytes(client.encodeRequest(new JoinGroupRequestData(), 5));
        }
        await().untilAsserted(() -> assertThat(closedCount).hasValue(1));
    }

    /** The broker closes the connection at a Produce request, as Kafka does at the first request of a client without SASL. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostRequestIsReportedOnlyIfTheBrokerHadServedTheClient(boolean served) throws Exception {
        listen(Limits.DEFAULT);
        responder = request -> switch (request.getApi()) {
            case PRODUCE -> CompletableFuture.failedFuture(new IOException("refused"));
            case METADATA -> completedFuture(request.createReply(new MetadataResponseData()));
            default -> echoRequest(request);
        };
        AtomicInteger lostCount = new AtomicInteger();
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        int gatewayPort = loops.listen(
                new HostPort("127.0.0.1", 0),
                null,
                client -> client.connectBroker(new HostPort("127.0.0.1", port), null, lostCount::incrementAndGet)
                        .thenCompose(broker -> (served
                                        ? broker.sendRequest(createMetadataRequest(1), 4, "test")
                                        : broker.sendRequest(new SaslAuthenticateRequestData(), 2, "test"))
                                .thenCompose(unused -> broker.sendRequest(new ProduceRequestData(), 9, "test")))
                        .handle((unused, cause) -> {
                            failure.complete(cause);
                            return createHandler();
                        }));
        try (RawClient client = RawClient.connect(gatewayPort)) {
            assertThat(client.awaitClose()).isZero();
        }
        assertThat(failure.get()).hasMessageContaining("has ended");
        assertThat(lostCount).hasValue(served ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, MAX_REQUEST_BYTES + 1, 0x1603_0100})
    void closesAfterAnInvalidLength(int length) throws Exception {
        listen(new Limits(10, 10, MAX_REQUEST_BYTES, 1, LONG_TIMEOUT, LONG_TIMEOUT));
        try (RawClient client = RawClient.connect(port)) {
            client.writeBytes(ByteBuffer.allocate(4).putInt(length).array());
            assertThat(client.awaitClose()).isZero();
        }
    }

    @Test
    void unauthenticatedClientHasALowerLimit() throws Exception {
        listen(Limits.DEFAULT);
        authenticated = false;
        try (RawClient client = RawClient.connect(port)) {
            client.writeBytes(ByteBuffer.allocate(4).putInt(MAX_REQUEST_BYTES).array());
            assertThat(client.awaitClose()).isZero();
        }
    }

    @Test
    void incompleteRequestIsClosedAndReleasesItsMemory() throws Exception {
        listen(new Limits(10, 10, MAX_REQUEST_BYTES, 1, Duration.ofMillis(500), LONG_TIMEOUT));
        var request = new SaslAuthenticateRequestData().setAuthBytes(new byte[100_000]);
        try (RawClient slow = RawClient.connect(port);
                RawClient other = RawClient.connect(port)) {
            slow.writeBytes(Arrays.copyOf(slow.encodeRequest(request, 2), 100));
            assertThat(slow.awaitClose()).isZero();
            assertThat(other.sendRequest(request, 2, SaslAuthenticateResponseData.class)
                            .authBytes())
                    .hasSize(100_000);
        }
    }

    @Test
    void clientThatDoesNotReadGetsNoFurtherResponsesAndIsClosed() throws Exception {
        listen(new Limits(10, 10, MAX_REQUEST_BYTES, 1, SHORT_TIMEOUT, LONG_TIMEOUT));
        responder = request -> completedFuture(
                request.createReply(new SaslAuthenticateResponseData().setAuthBytes(new byte[2 << 20])));
        try (RawClient client = RawClient.connect(port)) {
            var stream = new ByteArrayOutputStream();
            for (int count = 0; count < 100; count++) {
                stream.write(client.encodeRequest(new SaslAuthenticateRequestData(), 2));
            }
            client.writeBytes(stream.toByteArray());
            await().until(() -> closedCount.get() == 1);
            assertThat(startedCount.get()).isBetween(1, 20);
        }
    }

    @Test
    void closesAnIdleConnection() throws Exception {
        listen(new Limits(10, 10, MAX_REQUEST_BYTES, 1, SHORT_TIMEOUT, SHORT_TIMEOUT));
        try (RawClient client = RawClient.connect(port)) {
            assertThat(client.awaitClose()).isZero();
        }
    }

    @Test
    void refusesConnectionsBeyondTheLimit() throws Exception {
        listen(new Limits(1, 10, MAX_REQUEST_BYTES, 1, LONG_TIMEOUT, LONG_TIMEOUT));
        try (RawClient first = RawClient.connect(port)) {
            first.sendRequest(new SaslAuthenticateRequestData(), 2, SaslAuthenticateResponseData.class);
            try (RawClient second = RawClient.connect(port)) {
                assertThat(second.awaitClose()).isZero();
            }
        }
    }

    /** After a switch, each consumer has idle connections to the former site's nodes. */
    @Test
    void connectionAtTheLimitReplacesOnlyAnIdleEvictableOne() throws Exception {
        listen(new Limits(3, 10, MAX_REQUEST_BYTES, 1, LONG_TIMEOUT, LONG_TIMEOUT));
        CompletableFuture<Void> answer = new CompletableFuture<>();
        responder = request -> request.getApi() == ApiKeys.METADATA
                ? answer.thenApplyAsync(unused -> request.createReply(new MetadataResponseData()), loopExecutor)
                : echoRequest(request);
        try (RawClient retained = RawClient.connect(port)) {
            sendEcho(retained, 1);
            opensEvictable = true;
            try (RawClient waiting = RawClient.connect(port)) {
                waiting.writeBytes(waiting.encodeRequest(createMetadataRequest(1), 4));
                await().until(() -> startedCount.get() == 2);
                try (RawClient idle = RawClient.connect(port)) {
                    sendEcho(idle, 1);
                    await().ignoreExceptions().untilAsserted(() -> {
                        try (RawClient later = RawClient.connect(port)) {
                            sendEcho(later, 1);
                        }
                    });
                    assertThat(idle.awaitClose()).isZero();
                }
                answer.complete(null);
                assertThat(waiting.readResponse(MetadataResponseData.class).topics())
                        .isEmpty();
            }
            sendEcho(retained, 1);
        }
    }

    @Test
    void idleUnauthenticatedConnectionsDisplaceNeitherClientsNorNewLogins() throws Exception {
        listen(new Limits(10, 1, MAX_REQUEST_BYTES, 1, LONG_TIMEOUT, LONG_TIMEOUT));
        try (RawClient client = RawClient.connect(port)) {
            sendEcho(client, 1);
            try (RawClient idle = RawClient.connect(port)) {
                await().until(() -> openedCount.get() == 2);
                try (RawClient early = RawClient.connect(port)) {
                    assertThat(early.awaitClose()).isZero();
                }
                await().ignoreExceptions().untilAsserted(() -> {
                    try (RawClient later = RawClient.connect(port)) {
                        sendEcho(later, 1);
                    }
                });
                assertThat(idle.awaitClose()).isZero();
            }
            sendEcho(client, 1);
        }
        assertThat(listProblemSubjects()).containsExactly("unauthenticated_limit");
    }

    @Test
    void clientThatNeverAuthenticatesIsClosedAlthoughItSendsRequests() throws Exception {
        listen(new Limits(10, 10, MAX_REQUEST_BYTES, 1, SHORT_TIMEOUT, LONG_TIMEOUT));
        authenticated = false;
        try (RawClient client = RawClient.connect(port)) {
            await().untilAsserted(
                            () -> assertThatThrownBy(() -> sendEcho(client, 1)).isInstanceOf(IOException.class));
        }
    }

    @Test
    void parsedRequestWaitsForTheHeapThatAnotherHolds() throws Exception {
        listen(new Limits(10, 10, MAX_REQUEST_BYTES, 100_000, LONG_TIMEOUT, LONG_TIMEOUT));
        CompletableFuture<Void> release = new CompletableFuture<>();
        responder = request -> request.getApi() == ApiKeys.METADATA
                ? release.thenApplyAsync(unused -> request.createReply(new MetadataResponseData()), loopExecutor)
                : echoRequest(request);
        try (RawClient first = RawClient.connect(port);
                RawClient second = RawClient.connect(port);
                RawClient small = RawClient.connect(port)) {
            // It has 3 KB on the wire.
            first.writeBytes(first.encodeRequest(createMetadataRequest(1_000), 4));
            await().until(() -> startedCount.get() == 1);
            second.writeBytes(second.encodeRequest(createMetadataRequest(1_000), 4));
            for (int count = 0; count < 20; count++) {
                sendEcho(small, 100);
            }
            assertThat(startedCount).hasValue(21);

            release.complete(null);
            first.readResponse(MetadataResponseData.class);
            assertThat(second.readResponse(MetadataResponseData.class).topics()).isEmpty();
        }
    }

    /** Each is a producer whose broker does not answer. */
    @Test
    void smallRequestsWaitOnceTheyExceedTheBudgetByHalf() throws Exception {
        listen(new Limits(10, 10, MAX_REQUEST_BYTES, 100_000, LONG_TIMEOUT, LONG_TIMEOUT));
        CompletableFuture<Void> release = new CompletableFuture<>();
        responder = request -> request.getApi() == ApiKeys.PRODUCE
                ? release.thenApplyAsync(unused -> request.createReply(new ProduceResponseData()), loopExecutor)
                : echoRequest(request);
        try (RawClient producer = RawClient.connect(port);
                RawClient small = RawClient.connect(port)) {
            sendEcho(producer, 1);
            for (int count = 0; count < 4; count++) {
                producer.writeBytes(producer.encodeRequest(createProduceRequest(60_000), 9));
            }
            await().until(() -> startedCount.get() >= 4);
            for (int count = 0; count < 20; count++) {
                sendEcho(small, 100);
            }
            assertThat(startedCount).hasValue(24);

            release.complete(null);
            await().until(() -> startedCount.get() == 25);
        }
    }

    @Test
    void requestThatWaitsForTheBudgetHoldsOnlyASmallBuffer() throws Exception {
        listen(new Limits(100, 100, MAX_REQUEST_BYTES, 1, LONG_TIMEOUT, LONG_TIMEOUT));
        PooledByteBufAllocator allocator = fetchAllocator();
        responder = request -> request.getApi() == ApiKeys.PRODUCE
                ? new CompletableFuture<>()
                : completedFuture(request.createReply(new SaslAuthenticateResponseData()));
        List<RawClient> clients = new ArrayList<>();
        try {
            for (int count = 0; count < 40; count++) {
                clients.add(RawClient.connect(port));
                // An adaptive buffer grows with these.
                var request = new SaslAuthenticateRequestData().setAuthBytes(new byte[900_000]);
                clients.get(count).sendRequest(request, 2, SaslAuthenticateResponseData.class);
            }
            long initialBytes = allocator.pinnedDirectMemory();
            for (RawClient client : clients) {
                client.writeBytes(client.encodeRequest(createProduceRequest(70_000), 9));
            }
            try (RawClient small = RawClient.connect(port)) {
                small.sendRequest(new SaslAuthenticateRequestData(), 2, SaslAuthenticateResponseData.class);
            }

            assertThat(allocator.pinnedDirectMemory() - initialBytes).isLessThan(clients.size() * 32_768L);
        } finally {
            for (RawClient client : clients) {
                client.close();
            }
        }
    }

    @Test
    void requestThatWouldExpandBeyondTheLimitIsNotParsedToItsEnd() throws Exception {
        listen(Limits.DEFAULT);
        try (RawClient client = RawClient.connect(port)) {
            client.writeBytes(client.encodeRequest(createMetadataRequest(300_000), 4));
            assertThat(client.awaitClose()).isZero();
        }
        assertThat(startedCount).hasValue(0);
        assertThat(listProblemSubjects()).containsExactly("oversized");
    }

    @Test
    void acceptsACommitOf200000Partitions() throws Exception {
        listen(Limits.DEFAULT);
        responder = request -> completedFuture(request.createReply(new OffsetCommitResponseData()));
        OffsetCommitRequestTopic topic = new OffsetCommitRequestTopic()
                .setName("orders")
                .setPartitions(Collections.nCopies(200_000, new OffsetCommitRequestPartition()));
        try (RawClient client = RawClient.connect(port)) {
            var request = new OffsetCommitRequestData().setTopics(List.of(topic));
            assertThat(client.sendRequest(request, 9, OffsetCommitResponseData.class)
                            .topics())
                    .isEmpty();
        }
    }

    @Test
    void closesTheClientsOfABrokerThatHasLeftTheMetadata() throws Exception {
        listen(Limits.DEFAULT);
        HostPort broker = new HostPort("127.0.0.1", port);
        int gatewayPort = loops.listen(
                new HostPort("127.0.0.1", 0),
                null,
                client -> client.connectBroker(broker, null, () -> {}).thenApply(unused -> createHandler()));
        try (RawClient client = RawClient.connect(gatewayPort)) {
            sendEcho(client, 1);
            loops.retainBrokers(Set.of(broker));
            sendEcho(client, 1);

            loops.retainBrokers(Set.of());
            assertThat(client.awaitClose()).isZero();
        }
    }

    private PooledByteBufAllocator fetchAllocator() throws Exception {
        CompletableFuture<ByteBufAllocator> allocator = new CompletableFuture<>();
        int gatewayPort = loops.listen(
                new HostPort("127.0.0.1", 0),
                null,
                client -> client.connectBroker(new HostPort("127.0.0.1", port), null, () -> {})
                        .thenCompose(broker -> broker.sendRetainedRequest(new SaslAuthenticateRequestData(), 2, "test"))
                        .thenApply(response -> {
                            allocator.complete(response.frame().getContent().alloc());
                            response.frame().release();
                            return createHandler();
                        }));
        RawClient client = RawClient.connect(gatewayPort);
        try {
            return (PooledByteBufAllocator) allocator.get();
        } finally {
            client.close();
        }
    }

    private static ProduceRequestData createProduceRequest(int recordBytes) {
        ProduceRequestData request = new ProduceRequestData();
        request.topicData()
                .add(new TopicProduceData()
                        .setPartitionData(List.of(new PartitionProduceData()
                                .setRecords(MemoryRecords.readableRecords(ByteBuffer.allocate(recordBytes))))));
        return request;
    }

    private List<String> listProblemSubjects() {
        return monitor.getProblems().getProblems().stream()
                .map(Problem::subject)
                .toList();
    }

    private static MetadataRequestData createMetadataRequest(int topicCount) {
        return new MetadataRequestData()
                .setTopics(Collections.nCopies(topicCount, new MetadataRequestTopic().setName("t")));
    }

    private static void sendEcho(RawClient client, int size) throws IOException {
        var request = new SaslAuthenticateRequestData().setAuthBytes(new byte[size]);
        assertThat(client.sendRequest(request, 2, SaslAuthenticateResponseData.class)
                        .authBytes())
                .hasSize(size);
    }

    private static CompletableFuture<Reply> echoRequest(Request request) {
        byte[] payload = ((SaslAuthenticateRequestData) request.body()).authBytes();
        return completedFuture(request.createReply(new SaslAuthenticateResponseData().setAuthBytes(payload)));
    }

    private static CompletableFuture<Void> writeFragments(RawClient client, byte[] bytes, Random random) {
        return CompletableFuture.runAsync(() -> {
            try {
                int index = 0;
                while (index < bytes.length) {
                    int endIndex = Math.min(bytes.length, index + 1 + random.nextInt(1 << random.nextInt(17)));
                    client.writeBytes(Arrays.copyOfRange(bytes, index, endIndex));
                    index = endIndex;
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private void listen(Limits limits) throws IOException {
        loops = new EventLoops(1, limits, monitor);
        port = loops.listen(new HostPort("127.0.0.1", 0), null, client -> {
            loopExecutor = client.getExecutor();
            openedCount.incrementAndGet();
            return completedFuture(createHandler());
        });
    }

    private RequestHandler createHandler() {
        return createHandler(request -> responder.apply(request));
    }

    private RequestHandler createHandler(Function<Request, CompletableFuture<Reply>> answerRequest) {
        boolean evictable = opensEvictable;
        return new RequestHandler() {
            @Override
            public boolean isEvictable() {
                return evictable;
            }

            @Override
            public CompletableFuture<Reply> handleRequest(Request request) {
                startedCount.incrementAndGet();
                return answerRequest.apply(request);
            }

            @Override
            public boolean isAuthenticated() {
                return authenticated;
            }

            @Override
            public void close() {
                closedCount.incrementAndGet();
            }
        };
    }
}
