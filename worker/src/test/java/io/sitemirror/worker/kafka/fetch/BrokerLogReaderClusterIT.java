package io.sitemirror.worker.kafka.fetch;

import static io.sitemirror.worker.testing.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.fetch.LogReaderFixture.RecordingCursor;
import io.sitemirror.worker.testing.EmbeddedKafka;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Two brokers that compact promptly and refuse fetch sessions, as a broker with a full session cache does. */
class BrokerLogReaderClusterIT {
    private static EmbeddedKafka kafka;
    private static LogReaderFixture fixture;

    @BeforeAll
    static void startCluster() throws Exception {
        kafka = new EmbeddedKafka(
                2,
                Map.of(
                        "max.incremental.fetch.session.cache.slots", "0",
                        "log.cleaner.backoff.ms", "100"));
        fixture = new LogReaderFixture(kafka);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        fixture.close();
        kafka.close();
    }

    @Test
    void followsLeaderChangesAndDetectsReusedOffsets() throws Exception {
        TopicIdPartition partition = fixture.createTopic(new NewTopic("moving", Map.of(0, List.of(0))));
        RecordingCursor cursor = fixture.openCursor(partition, 0);
        AtomicInteger recordCount = new AtomicInteger();
        fixture.sendValues(partition, "v" + recordCount.getAndIncrement());
        cursor.waitForEvents("0:v0");
        for (int brokerId : List.of(1, 0)) {
            fixture.admin
                    .alterPartitionReassignments(Map.of(
                            partition.topicPartition(), Optional.of(new NewPartitionReassignment(List.of(brokerId)))))
                    .all()
                    .get();
            int previousEpoch = cursor.lastChunk.nextPosition().leaderEpoch();
            waitUntil(() -> {
                fixture.sendValues(partition, "v" + recordCount.getAndIncrement());
                assertThat(cursor.lastChunk.nextPosition().leaderEpoch()).isGreaterThan(previousEpoch);
            });
        }
        cursor.waitForEvents(IntStream.range(0, recordCount.get())
                .mapToObj(index -> index + ":v" + index)
                .toArray(String[]::new));

        // A reader that saw the last offsets under the first leader must read the log's own records there.
        long firstEpochEnd = cursor.batches.stream()
                .filter(batch -> batch.leaderEpoch() == 0)
                .count();
        List<String> expected = new ArrayList<>(List.of("truncated " + recordCount + " to " + firstEpochEnd));
        cursor.events.stream().skip(firstEpochEnd).forEach(expected::add);
        fixture.openCursor(partition, new LogPosition(0, recordCount.get()), IsolationLevel.READ_COMMITTED)
                .waitForEvents(expected.toArray(String[]::new));
    }

    @Test
    void deliversEveryRecordAtTheRateOfABrokerQuota() throws Exception {
        TopicIdPartition partition = fixture.createPartition(Map.of());
        String value = "x".repeat(100_000);
        int recordCount = 14;
        IntStream.range(0, recordCount).forEach(index -> fixture.sendValues(partition, value));
        setFetchQuota(100_000.0);
        try {
            // Repeated until the quota is in effect. It then admits ten seconds of its rate at once, which is less than
            // the log.
            waitUntil(() -> {
                long startNanos = System.nanoTime();
                fixture.openCursor(partition, 0)
                        .waitForEvents(IntStream.range(0, recordCount)
                                .mapToObj(index -> index + ":" + value)
                                .toArray(String[]::new));
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(1));
            });
        } finally {
            setFetchQuota(null);
        }
    }

    @Test
    void skipsCompactionGapsWithoutReportingLoss() throws Exception {
        TopicIdPartition partition = fixture.createPartition(
                Map.of("cleanup.policy", "compact", "segment.bytes", "1048576", "min.cleanable.dirty.ratio", "0"));
        // Two of these do not fit in one segment.
        String large = "x".repeat(600_000);
        for (String value : List.of("a", "b", "c", large, large)) {
            fixture.sendValues(partition, value);
        }
        waitUntil(() -> {
            RecordingCursor cursor = fixture.openCursor(partition, 1);
            cursor.waitForEvents("3:" + large, "4:" + large);
        });
    }

    private static void setFetchQuota(Double bytesPerSecond) throws Exception {
        fixture.admin
                .alterClientQuotas(List.of(new ClientQuotaAlteration(
                        new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "sitemirror-reader-test")),
                        List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", bytesPerSecond)))))
                .all()
                .get();
    }
}
