package io.sitemirror.worker.sink;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.source.DataLaneFixture;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.topic.CopyHistory;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.AfterEach;

/** One partition that the production source, link feed and sink copy between two simulated clusters. */
abstract class LinkedSinkScenario {
    static final long ABORTED_TIMESTAMP = Long.MAX_VALUE;
    private static final ProducerIdentity PRODUCER = new ProducerIdentity("application", 1, (short) 0);

    final DataLaneFixture lane = new DataLaneFixture(new Random(1), UnaryOperator.identity());
    final SinkFixture target = new SinkFixture(lane.simulation, new Random(1), 1, 1);
    final SimulatedLog copy = target.getLog(0);
    SimulatedLog origin;

    @AfterEach
    void closeLane() {
        lane.close();
    }

    void createTopic(String cleanupPolicy) {
        createTopic(Map.of("cleanup.policy", cleanupPolicy));
    }

    void createTopic(Map<String, String> configs) {
        lane.createExportedTopic("orders", 1);
        origin = lane.getLog("orders", 0);
        OriginTopic topic = new OriginTopic("north", "orders", origin.getTopicId(), 1, configs);
        RemoteTopic remoteTopic = new RemoteTopic(topic, SinkFixture.COPY, copy.getTopicId(), 1, 1_000, true)
                .withHistory(new CopyHistory(false, 0, target.simulation.getCurrentTimeMillis()));
        lane.catalog.set(new TopicCatalog(true, Map.of("orders", topic), Map.of(), Map.of()));
        target.catalog.set(new TopicCatalog(true, Map.of(), Map.of(SinkFixture.COPY, remoteTopic), Map.of()));
        target.syncs.restoresTrailingProgress = true;
        target.feedFactory = process -> lane.feed;
    }

    void appendAbortedTransaction() {
        origin.appendTransactionalRecords(
                PRODUCER, List.of(new LogRecord(0, ABORTED_TIMESTAMP, null, null, new Header[0])));
        origin.appendMarker(PRODUCER, false);
    }

    /** Lets a new worker take over the partition, copy it and release it. */
    void runSink() {
        SinkFixture.Worker worker = target.startOwner();
        target.advanceMillis(20_000);
        target.owners.set(0, target.startWorker().membership().getSelf());
        worker.membership().refreshView();
        target.advanceMillis(1_000);
    }
}
