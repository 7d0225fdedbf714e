package io.sitemirror.testbed.failover;

import static io.sitemirror.testbed.failover.ConsumerGroup.expectValues;
import static io.sitemirror.testbed.failover.MirroredTopic.waitUntil;
import static io.sitemirror.testbed.launcher.Testbed.EAST;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testbed.testing.UsesTestbed;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.junit.jupiter.api.Test;

@UsesTestbed
class ResetOffsetsIT extends NorthTopicFixture {
    @Test
    void passesTheEarlierRecordsOfAnOpenTransaction() throws Exception {
        try (Producer<String, String> producer = topic.createProducer(Map.of("transactional.id", topic.name))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(topic.createRecord("earlier")).get();
            Instant time = Instant.ofEpochMilli(System.currentTimeMillis() + 1);
            resetOffsets(NORTH, time, 0);
            producer.send(topic.createRecord("later")).get();
            producer.commitTransaction();
        }

        group.consumeAt(NORTH, LAST_VALUE + 2, LAST_VALUE + 3);
    }

    @Test
    void refusesTheStartOfACopyOnlyIfItLacksRecordsFromThatTime() throws Exception {
        topic.awaitLog(EAST, LAST_VALUE);
        Instant laterTime = Instant.ofEpochMilli(System.currentTimeMillis() + 1);
        waitUntil(() -> assertThat(Instant.now()).isAfter(laterTime));
        topic.produceRecords(1);
        long lastOffset =
                List.copyOf(topic.awaitLog(EAST, LAST_VALUE + 1).keySet()).get(LAST_VALUE + 1);
        topic.getAdmin(EAST)
                .deleteRecords(Map.of(topic.getPartition(EAST), RecordsToDelete.beforeOffset(lastOffset)))
                .all()
                .get();

        resetOffsets(EAST, Instant.EPOCH, 1);
        assertThat(group.fetchCommit(EAST)).isNull();

        resetOffsets(EAST, laterTime, 0);
        assertThat(group.fetchCommit(EAST).offset()).isEqualTo(lastOffset);
    }

    @Test
    void refusesAGroupThatRunsAtAnotherSiteUntilItHasStopped() throws Exception {
        try (Consumer<String, String> consumer = group.joinAt(NORTH)) {
            expectValues(consumer, 0, 50);
            consumer.commitSync();
            group.awaitPosition(EAST, 50, LAST_VALUE);
            long translatedOffset = group.fetchCommit(EAST).offset();

            resetOffsets(EAST, Instant.EPOCH, 1, "--timeout", "0");

            assertThat(group.fetchCommit(EAST).offset()).isEqualTo(translatedOffset);
        }

        resetOffsets(EAST, Instant.EPOCH, 0);
        group.awaitPosition(NORTH, 0, LAST_VALUE);
    }

    @Test
    void refusesBothEndsOfACopyThatNoLongerFollowsItsOrigin() throws Exception {
        topic.awaitLog(EAST, LAST_VALUE);
        topic.getAdmin(NORTH).deleteTopics(List.of(topic.name)).all().get();
        // The origin's list of topics is ordered, so the later topic's copy follows the deletion.
        try (MirroredTopic laterTopic = new MirroredTopic(testbed, NORTH)) {
            laterTopic.produceRecords(1);
            laterTopic.awaitLog(EAST, 0);
        }

        resetOffsets(EAST, Instant.now(), 1);
        assertThat(group.fetchCommit(EAST)).isNull();
        resetOffsets(EAST, Instant.now(), 0, "--allow-incomplete");

        resetOffsets(EAST, Instant.EPOCH, 0, "--allow-active");
        topic.getAdmin(EAST)
                .deleteRecords(Map.of(topic.getPartition(EAST), RecordsToDelete.beforeOffset(20)))
                .all()
                .get();
        resetOffsets(EAST, Instant.EPOCH, 1, "--allow-active");
    }

    @Test
    void refusesAGroupWhoseMemberAtAnotherSiteHasNotCommitted() throws Exception {
        topic.awaitLog(EAST, LAST_VALUE);
        try (Consumer<String, String> consumer = group.joinAt(NORTH)) {
            expectValues(consumer, 0, 2);
            awaitLaterCheckpoint(NORTH, EAST);

            resetOffsets(EAST, Instant.EPOCH, 1, "--timeout", "0");
        }
    }
}
