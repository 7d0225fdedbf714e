package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.clients.MockClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestTestUtils;
import org.apache.kafka.common.utils.MockTime;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StallMonitorTest {
    private static final String HEALTHY_CONNECTION = "0";
    private static final String PAUSED_CONNECTION = "2";
    private static final String SECOND_PAUSED_CONNECTION = "002";
    private static final int POLL_INTERVAL_MS = 100;

    private final MockTime time = new MockTime();
    private final TopicMetadata metadata = new TopicMetadata(new LogContext());
    private final MockClient client = new MockClient(time, metadata);
    private final StallMonitor monitor = new StallMonitor(client, metadata);

    @BeforeEach
    void listThreeBrokers() {
        updateMetadata(3);
        monitor.checkConnections(time.milliseconds());
    }

    @Test
    void closesStalledConnectionsOnlyAfterTheirBrokerIsFenced() {
        sendMonitoredRequest(HEALTHY_CONNECTION);
        sendMonitoredRequest(PAUSED_CONNECTION);
        sendMonitoredRequest(SECOND_PAUSED_CONNECTION);

        advanceTime(900);
        assertThat(metadata.updateRequested()).isFalse();
        advanceTime(100);
        assertThat(metadata.updateRequested()).isTrue();

        updateMetadata(3);
        advanceTime(5_000);
        assertThat(client.inFlightRequestCount()).isEqualTo(3);

        updateMetadata(2);
        advanceTime(POLL_INTERVAL_MS);
        assertThat(client.inFlightRequestCount()).isOne();
        assertThat(client.inFlightRequestCount(HEALTHY_CONNECTION)).isOne();
    }

    @Test
    void requestsNoMetadataWhileResponsesArriveOrAfterTheLastOne() {
        monitor.onRequestQueued(HEALTHY_CONNECTION, time.milliseconds());
        for (int count = 0; count < 5; count++) {
            monitor.onRequestQueued(HEALTHY_CONNECTION, time.milliseconds());
            advanceTime(900);
            monitor.onRequestEnded(HEALTHY_CONNECTION, time.milliseconds());
        }
        monitor.onRequestEnded(HEALTHY_CONNECTION, time.milliseconds());
        advanceTime(5_000);

        assertThat(metadata.updateRequested()).isFalse();
    }

    @Test
    void doublesTheTimeoutOfConsecutiveMetadataRequests() {
        metadata.requestUpdate(true);
        assertThat(measureMetadataTimeoutMs()).isEqualTo(1_500);
        assertThat(measureMetadataTimeoutMs()).isEqualTo(2_500);
        assertThat(measureMetadataTimeoutMs()).isEqualTo(4_500);

        listThreeBrokers();
        metadata.requestUpdate(true);
        assertThat(measureMetadataTimeoutMs()).isEqualTo(1_500);
    }

    @Test
    void closesAConnectionWhoseHandshakeBlocksAQueuedRequest() {
        monitor.onRequestQueued(PAUSED_CONNECTION, time.milliseconds());

        assertThat(measureMetadataTimeoutMs()).isLessThanOrEqualTo(2_500);
    }

    @Test
    void waitsForTheMetadataResponseOfASingleBroker() {
        updateMetadata(1);
        metadata.requestUpdate(true);
        sendRequest(HEALTHY_CONNECTION);
        advanceTime(9_000);

        assertThat(client.inFlightRequestCount()).isOne();
    }

    /** The client sends its Metadata and ApiVersions requests without notifying the monitor. */
    private long measureMetadataTimeoutMs() {
        long startMs = time.milliseconds();
        sendRequest(PAUSED_CONNECTION);
        while (client.hasInFlightRequests() && time.milliseconds() - startMs < 10_000) {
            advanceTime(POLL_INTERVAL_MS);
        }
        return time.milliseconds() - startMs;
    }

    private void sendMonitoredRequest(String connectionId) {
        monitor.onRequestQueued(connectionId, time.milliseconds());
        monitor.onRequestDequeued(connectionId);
        sendRequest(connectionId);
    }

    private void sendRequest(String connectionId) {
        long nowMs = time.milliseconds();
        client.ready(new Node(Integer.parseInt(connectionId), "localhost", 9092, null, false, connectionId) {}, nowMs);
        client.send(client.newClientRequest(connectionId, MetadataRequest.Builder.allTopics(), nowMs, true), nowMs);
    }

    private void updateMetadata(int brokerCount) {
        metadata.updateWithCurrentRequestVersion(
                RequestTestUtils.metadataUpdateWith(brokerCount, Map.of()), false, time.milliseconds());
    }

    private void advanceTime(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += POLL_INTERVAL_MS) {
            time.sleep(POLL_INTERVAL_MS);
            monitor.checkConnections(time.milliseconds());
        }
    }
}
