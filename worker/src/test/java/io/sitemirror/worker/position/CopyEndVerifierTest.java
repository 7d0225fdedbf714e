package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.proto.CopyEnd;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedCluster;
import io.sitemirror.worker.testing.SimulatedLog;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The copy ends in leader epoch 0 with offset 2, whose timestamp is 3,000. A position has leader epoch 1. */
class CopyEndVerifierTest {
    private final ManualScheduler scheduler = new ManualScheduler();
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler, new Random(1));
    private final Uuid topicId = cluster.createTopic("orders", 1);
    private final SimulatedLog origin = cluster.getLog(new TopicPartition("orders", 0));

    @Test
    void endIsRetainedAfterACleanElection() {
        appendRecords(1_000, 2_000, 3_000);
        origin.electLeader();
        appendRecords(9_000);

        assertThat(listVerdicts()).containsExactly(true);
    }

    @Test
    void endIsRetainedBehindALaterTimestamp() {
        appendRecords(1_000, 8_000, 3_000);
        origin.electLeader();
        appendRecords(9_000);

        assertThat(listVerdicts()).containsExactly(true);
    }

    @Test
    void endIsLostInAnUncleanElection() {
        appendRecords(1_000, 2_000);
        origin.electLeader();
        appendRecords(3_000, 9_000);

        assertThat(listVerdicts()).containsExactly(false);
    }

    @Test
    void endIsLostInARestoreThatReusesItsLeaderEpoch() {
        appendRecords(1_000, 2_000, 8_000);
        origin.electLeader();
        appendRecords(9_000);

        assertThat(listVerdicts()).containsExactly(false);
    }

    @ParameterizedTest
    @ValueSource(longs = {500, 3_001})
    void endIsLostInARestoreThatReplacesItByARecordWithAnOldTimestamp(long timestampMs) {
        appendRecords(1_000, 2_000, timestampMs);
        origin.electLeader();
        appendRecords(9_000);

        assertThat(listVerdicts()).containsExactly(false);
    }

    @Test
    void endIsRetainedAfterAnEqualTimestamp() {
        appendRecords(1_000, 3_000, 3_000);
        origin.electLeader();
        appendRecords(9_000);

        assertThat(listVerdicts()).containsExactly(true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endIsRetainedIfItsRecordWasRemoved(boolean compacted) {
        appendRecords(1_000, 2_000, 3_000);
        origin.electLeader();
        appendRecords(9_000);
        if (compacted) {
            origin.compact(record -> record.offset() == 2);
        } else {
            origin.deleteRecordsBefore(3);
        }

        assertThat(listVerdicts()).containsExactly(true);
    }

    @Test
    void formerLeaderGivesNoVerdict() {
        appendRecords(1_000, 2_000, 3_000);

        assertThat(listVerdicts()).isEmpty();
    }

    private void appendRecords(long... timestampsMs) {
        origin.appendRecords(LongStream.of(timestampsMs)
                .mapToObj(CopyEndVerifierTest::createRecord)
                .toList());
    }

    private List<Boolean> listVerdicts() {
        CopyEnd end = CopyEnd.newBuilder()
                .setTopic("orders")
                .setTopicId(TopicIds.toProto(topicId))
                .setOffset(3)
                .setPositionEpoch(1)
                .setLastRecordOffset(2)
                .setLastRecordTimestamp(3_000)
                .setLastRecordChecksum(RecordFingerprint.of(new OriginHeader(topicId, 0, 2), createRecord(3_000))
                        .checksum())
                .build();
        CompletableFuture<List<CopyEnd>> verdicts =
                CopyEndVerifier.verifyEnds(scheduler, cluster.createLogReader(scheduler), List.of(end));
        scheduler.advanceTime(Duration.ofSeconds(3));
        assertThat(verdicts).isCompleted();
        return verdicts.join().stream().map(CopyEnd::getRetained).toList();
    }

    private static LogRecord createRecord(long timestampMs) {
        return new LogRecord(0, timestampMs, null, null, new Header[0]);
    }
}
