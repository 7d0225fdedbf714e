package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(value = OS.LINUX, disabledReason = "Needs the loopback address 127.0.0.2")
class BrokerClientTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int REQUEST_TIMEOUT_MS = 600_000;
    private static final int FAILURE = -1;

    private final Map<String, InetAddress> addressesByHost = new ConcurrentHashMap<>();
    private final SteppedTime systemTime = new SteppedTime();
    private StubCluster cluster;
    private BrokerClient client;

    @AfterEach
    void closeCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void requestTimesOutAfterABackwardClockStep() throws IOException {
        startCluster(false);
        assertThat(findRespondingBroker(0)).isZero();
        List<Exception> failures = new ArrayList<>();
        client.send(
                0, 1, new ListGroupsRequest.Builder(new ListGroupsRequestData()), 200, response -> {}, failures::add);
        client.poll(0);
        systemTime.stepMs = -Duration.ofHours(1).toMillis();

        pollUntil("the request has timed out", () -> !failures.isEmpty());
    }

    @Test
    void pollsVisitOnlyTheConnectionsWithARequestInFlight() throws IOException {
        startCluster(false);
        List<Object> results = new ArrayList<>();
        // Testbeds use indexes beyond the ranges.
        for (int index = ConnectionRange.INDEX_COUNT; index < ConnectionRange.INDEX_COUNT + 10; index++) {
            client.send(0, index, new MetadataRequest.Builder(List.of(), false), results::add, results::add);
        }
        pollUntil("the requests have ended", () -> results.size() == 10);

        assertThat(results).hasOnlyElementsOfType(MetadataResponse.class);
        // Kafka's own metadata requests use the bootstrap server and the two brokers.
        assertThat(client.inFlightTable.getConnectionCount()).isLessThanOrEqualTo(3);
    }

    @Test
    void doesNotSendARequestAfterItsQueueTimeout() throws IOException {
        startCluster(false);
        assertThat(findRespondingBroker(0)).isZero();
        List<Object> results = new ArrayList<>();

        client.sendWithin(
                Duration.ofMillis(-1), 0, 1, new MetadataRequest.Builder(List.of(), false), results::add, results::add);
        pollUntil("the request has ended", () -> !results.isEmpty());

        assertThat(results).singleElement().isInstanceOf(TimeoutException.class);
    }

    @Test
    void failsOnlyTheConnectionThatAnotherBrokerRejects() throws IOException {
        startCluster(true);
        addressesByHost.put(cluster.getNode(1).host(), cluster.getAddress(0));

        assertThat(findRespondingBroker(1)).isEqualTo(FAILURE);
        assertThat(findRespondingBroker(0)).isZero();

        addressesByHost.put(cluster.getNode(1).host(), cluster.getAddress(1));
        pollUntil("broker 1 answers", () -> findRespondingBroker(1) == 1);
    }

    @Test
    void leavesABrokerThatServesAnotherBrokersConnection() throws IOException {
        startCluster(false);
        addressesByHost.put(cluster.getNode(1).host(), cluster.getAddress(0));
        assertThat(findRespondingBroker(1)).isZero();

        addressesByHost.put(cluster.getNode(1).host(), cluster.getAddress(1));
        pollUntil("broker 1 answers", () -> findRespondingBroker(1) == 1);
    }

    private void startCluster(boolean checksNodeId) throws IOException {
        cluster = new StubCluster(checksNodeId);
        addressesByHost.put("127.0.0.1", cluster.getAddress(0));
        List.of(0, 1).forEach(id -> addressesByHost.put(cluster.getNode(id).host(), cluster.getAddress(id)));
        client = new BrokerClient(
                () -> Map.of(
                        "bootstrap.servers", "127.0.0.1:" + cluster.getNode(0).port()),
                Runnable::run,
                systemTime,
                host -> new InetAddress[] {addressesByHost.get(host)});
        pollUntil("the brokers are known", () -> client.getMetadata().fetch().nodeById(1) != null);
    }

    private int findRespondingBroker(int brokerId) {
        List<Integer> results = new ArrayList<>();
        client.send(
                brokerId,
                1,
                new MetadataRequest.Builder(List.of(), false),
                REQUEST_TIMEOUT_MS,
                (MetadataResponse response) -> results.add(response.data().controllerId()),
                failure -> results.add(FAILURE));
        pollUntil("the request has ended", () -> !results.isEmpty());
        return results.get(0);
    }

    private void pollUntil(String description, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("time until " + description)
                    .isLessThan(TIMEOUT);
            client.poll(10);
        }
    }
}
