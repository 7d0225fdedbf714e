package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.feed.FeedProtocol;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.proto.FeedRequest;
import io.sitemirror.worker.source.DataLaneFixture.Subscriber;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DataLaneTest {
    private static final byte[] VALUE = new byte[10];

    private final DataLaneFixture lane = new DataLaneFixture(new Random(1), UnaryOperator.identity());
    private SimulatedLog log;

    @BeforeEach
    void createTopic() {
        lane.createExportedTopic("orders", 1);
        lane.appendRecords("orders", 0, 3, VALUE);
        log = lane.getLog("orders", 0);
    }

    @AfterEach
    void closeLane() {
        lane.close();
    }

    @Test
    void resolvesEachKindOfStart() {
        Subscriber earliest = lane.subscribe("orders", 0);
        Subscriber latest = lane.subscribe("orders", 0, StartPosition.LATEST);
        Subscriber past = lane.subscribe("orders", 0, new StartPosition(2));
        Subscriber future = lane.subscribe("orders", 0, new StartPosition(1000));
        lane.advanceMillis(1000);
        lane.appendRecords("orders", 0, 1, VALUE);
        lane.advanceMillis(1000);

        assertThat(earliest.timestamps).containsExactly(0L, 1L, 2L, 3L);
        assertThat(latest.timestamps).containsExactly(3L);
        assertThat(past.timestamps).containsExactly(2L, 3L);
        assertThat(future.timestamps).containsExactly(3L);
    }

    @Test
    void servesATopicOnlyWhileItIsExportedWithTheRequestedId() {
        Uuid topicId = lane.cluster.createTopic("payments", 1);
        lane.appendRecords("payments", 0, 1, VALUE);
        Subscriber subscriber = lane.subscribe("payments", 0);
        lane.advanceMillis(1000);
        lane.exportTopic("payments", Uuid.ONE_UUID, 1);
        lane.advanceMillis(1000);
        assertThat(subscriber.position).isNull();

        lane.exportTopic("payments", topicId, 1);
        lane.advanceMillis(1000);
        lane.catalog.set(new TopicCatalog(true, Map.of(), Map.of(), Map.of()));
        lane.appendRecords("payments", 0, 1, VALUE);
        lane.advanceMillis(1000);
        assertThat(subscriber.timestamps).containsExactly(0L);

        lane.exportTopic("payments", topicId, 1);
        lane.advanceMillis(1000);
        assertThat(subscriber.timestamps).containsExactly(0L, 1L);
    }

    @Test
    void servesATopicOnlyAlongAFlow() {
        lane.config.set(TestConfigs.createThreeSites("flows: [{from: north, to: east}, {from: harbor, to: north}]"));
        Subscriber subscriber = lane.subscribe("orders", 0);
        lane.advanceMillis(1000);
        lane.config.set(TestConfigs.createThreeSites("flows: [{from: north, to: harbor, exclude: [orders]}]"));
        lane.advanceMillis(1000);
        assertThat(subscriber.position).isNull();

        lane.config.set(TestConfigs.createThreeSites("flows: [{from: north, to: harbor}]"));
        lane.advanceMillis(1000);
        assertThat(subscriber.timestamps).containsExactly(0L, 1L, 2L);
    }

    @Test
    void reportsAnOpenTransactionSeparatelyAndItsAbortAsProgress() {
        ProducerIdentity producer = new ProducerIdentity("producer", 7, (short) 0);
        log.appendTransactionalRecords(producer, DataLaneFixture.createRecord(3, VALUE));
        Subscriber subscriber = lane.subscribe("orders", 0);
        lane.advanceMillis(12_000);
        assertThat(getLag(subscriber)).isLessThan(Duration.ofMillis(400));
        assertThat(getProblemKinds()).containsExactly("origin_transactions_open", "transaction_open");

        log.appendMarker(producer, false);
        lane.advanceMillis(1000);
        assertThat(subscriber.timestamps).containsExactly(0L, 1L, 2L);
        assertThat(subscriber.position.offset()).isEqualTo(5);
        assertThat(getProblemKinds()).isEmpty();
    }

    @Test
    void reportsLagAndRetentionLossOfAnOutage() {
        Subscriber subscriber = lane.subscribe("orders", 0);
        startOutage();
        assertThat(getLag(subscriber)).isGreaterThan(Duration.ofSeconds(20));
        assertThat(getProblemKinds()).containsExactly("origin_worker_unreachable");
        lane.appendRecords("orders", 0, 3, VALUE);
        log.deleteRecordsBefore(5);
        lane.network.healAll();
        lane.advanceMillis(2000);

        assertThat(subscriber.events).containsExactly("lost 3 to 5");
        assertThat(subscriber.timestamps).containsExactly(0L, 1L, 2L, 5L);
        assertThat(getLag(subscriber)).isLessThan(Duration.ofMillis(400));
        assertThat(getProblemKinds()).isEmpty();
    }

    @Test
    void skipsNoRecordAtReusedOffsets() {
        Subscriber subscriber = lane.subscribe("orders", 0);
        startOutage();
        log.truncate(1);
        lane.appendRecords("orders", 0, 3, VALUE);
        lane.network.healAll();
        lane.advanceMillis(2000);

        assertThat(subscriber.events).containsExactly("diverged 3 to 1");
        assertThat(subscriber.timestamps).containsExactly(0L, 1L, 2L, 1L, 2L, 3L);
    }

    @Test
    void fragmentsARecordAboveTheMessageLimit() {
        byte[] value = new byte[2 * Connection.MAX_MESSAGE_SIZE];
        new Random(1).nextBytes(value);
        lane.appendRecords("orders", 0, 1, value);
        Subscriber subscriber = lane.subscribe("orders", 0);
        lane.advanceMillis(2000);

        assertThat(subscriber.lastRecord.value()).isEqualTo(ByteBuffer.wrap(value));
    }

    @Test
    void closesConnectionsOfItsOwnSiteAndThoseWithInvalidRequests() {
        FeedRequest valid =
                FeedRequest.newBuilder().setVersion(FeedProtocol.VERSION).build();
        FeedRequest.Subscribe subscribe = FeedRequest.Subscribe.newBuilder()
                .setStreamId(1)
                .setTimestampMs(0)
                .build();

        assertThat(sendRequest("east", valid.toBuilder().addSubscriptions(subscribe)))
                .containsOnly("message");
        assertThat(sendRequest("north", valid.toBuilder())).containsExactly("closed");
        assertThat(List.of(
                        valid.toBuilder().setVersion(2),
                        valid.toBuilder().setWindowBytes(-1),
                        valid.toBuilder().setReleasedBytes(1),
                        valid.toBuilder().addSubscriptions(subscribe).addSubscriptions(subscribe),
                        valid.toBuilder().addSubscriptions(subscribe.toBuilder().setPartition(-1)),
                        valid.toBuilder().addSubscriptions(subscribe.toBuilder().setTimestampMs(-3))))
                .allSatisfy(request -> assertThat(sendRequest("east", request)).containsExactly("closed"));
    }

    private List<String> sendRequest(String site, FeedRequest.Builder request) {
        List<String> events = new ArrayList<>();
        ConnectionHandler handler = new ConnectionHandler() {
            @Override
            public void onMessage(ByteBuf message) {
                events.add("message");
            }

            @Override
            public void onClose(Throwable cause) {
                events.add("closed");
            }
        };
        lane.network
                .addWorker(site, new HostPort("client", 7400))
                .connect("north", lane.workers[0].address(), Service.RECORDS, lane.simulation, handler)
                .send(request.build());
        lane.advanceMillis(1000);
        return List.copyOf(events);
    }

    private void startOutage() {
        lane.advanceMillis(1000);
        lane.network.cut("north", "harbor");
        lane.advanceMillis(20_000);
    }

    private Duration getLag(Subscriber subscriber) {
        return Duration.ofNanos(lane.simulation.getNanoTime() - subscriber.subscription.getCaughtUpNanos());
    }

    private List<String> getProblemKinds() {
        return lane.problems.getProblems().stream().map(Problem::kind).toList();
    }
}
