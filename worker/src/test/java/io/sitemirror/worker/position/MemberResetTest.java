package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.FailoverReport.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * KafkaJS resets a stopped group by joining it with one plain topic, and commits -1 for the log end.
 * Workers take that topic for the subscription, so {@code failover} refuses the move.
 */
class MemberResetTest extends CommitScenario {
    @BeforeEach
    void readAllOriginsAtNorth() {
        north.joinGroup(GROUP, SimulatedMesh.SITE_NAMES);
        SimulatedMesh.SITE_NAMES.forEach(origin -> north.commitPosition(GROUP, origin, 200));
        mesh.advanceSeconds(10);
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"range", "RoundRobinAssigner"})
    void latestSentinelMovesTheOtherSitesToTheLogEnd(String assignor) {
        resetAsMember(-1, assignor);

        assertPositions(-1, 1_000, 1_000);
        restartWorkers(north);
        mesh.sites.forEach(site -> site.setEndOffset(ORIGIN, 1_200));
        mesh.advanceSeconds(10);
        assertPositions(-1, 1_000, 1_000);
        runConsumer(east, ORIGIN, 1_100);
        assertPositions(1_100, 1_100, 1_100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"range", "RoundRobinAssigner"})
    void consumerThatStartsAtTheEarliestOffsetAfterTheLatestSentinelIsFollowed(String assignor) {
        resetAsMember(-1, assignor);
        runConsumer(north, ORIGIN, 10);

        assertPositions(10, 10, 10);
    }

    @Test
    void latestSentinelWithoutAMemberPassesNoRecord() {
        commitRawOffset(-1);
        mesh.advanceSeconds(10);

        assertThat(east.fetchPosition(GROUP, ORIGIN)).isLessThanOrEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(longs = {-2, -1, 40})
    void resetMakesFailoverRefuse(long offset) {
        resetAsMember(offset);

        assertThat(runFailoverToEast()).isEqualTo(State.WOULD_SKIP);
    }

    @ParameterizedTest
    @ValueSource(longs = {-2, -1, 40})
    void resetWithAnotherAssignorMakesFailoverRefuse(long offset) {
        resetAsMember(offset, "range");

        assertThat(runFailoverToEast()).isEqualTo(State.WOULD_SKIP);
    }

    @Test
    void resetToALaterOffsetMakesFailoverRefuse() {
        resetAsMember(400);
        assertThat(runFailoverToEast()).isEqualTo(State.WOULD_SKIP);
    }

    @ParameterizedTest
    @CsvSource({"range, 0, 2", "RoundRobinAssigner, 0, 60", "RoundRobinAssigner, 4, 1"})
    void consumerOfThePlainTopicThatCommitsOnceReplacesTheSubscription(
            String assignor, int secondsBeforeCommit, int secondsAfterCommit) {
        joinWithPlainTopic(assignor);
        mesh.advanceSeconds(secondsBeforeCommit);
        commitRawOffset(400);
        mesh.advanceSeconds(secondsAfterCommit);
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(10);

        assertThat(runFailoverToEast()).isEqualTo(State.WOULD_SKIP);
    }

    @Test
    void earliestSentinelIsTheLogStart() {
        mesh.sites.forEach(site -> site.startOffset = 50);

        resetAsMember(-2);

        assertPositions(-2, 50, 50);
        assertThat(runFailoverToEast()).isEqualTo(State.WOULD_SKIP);
        restartWorkers(north);
        assertThat(runFailoverToEast()).isEqualTo(State.WOULD_SKIP);
    }

    @Test
    void earliestSentinelWouldSkipRecordsThatOnlyTheTargetHasDeleted() {
        north.startOffset = 50;
        east.startOffset = 60;

        resetAsMember(-2);

        assertThat(runFailoverToEast()).isEqualTo(State.WOULD_SKIP);
    }

    @Test
    void consumerOfThePlainTopicThatSeeksBackReplacesTheSubscription() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        commitRawOffset(40);
        mesh.advanceSeconds(10);
        commitRawOffset(60);
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(10);

        assertThat(runFailoverToEast()).isEqualTo(State.WOULD_SKIP);
    }

    private void joinWithPlainTopic(String assignor) {
        north.coordinator.setSubscribedTopics(GROUP, List.of("orders"), assignor);
    }

    private void resetAsMember(long offset) {
        resetAsMember(offset, "RoundRobinAssigner");
    }

    private void resetAsMember(long offset, String assignor) {
        joinWithPlainTopic(assignor);
        commitRawOffset(offset);
        mesh.advanceSeconds(2);
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(10);
    }

    private void commitRawOffset(long offset) {
        LogRecord record = north.coordinator.createCommit(GROUP, north.getPartition(ORIGIN), new OffsetAndMetadata(0));
        // The Java client refuses a negative offset, which follows the value's version.
        record.value().putLong(record.value().position() + Short.BYTES, offset);
        north.coordinator.getLog(GroupRecord.TOPIC, GROUP).appendRecords(List.of(record));
    }

    private State runFailoverToEast() {
        List<FailoverReport> reports = new ArrayList<>();
        new SimulatedCommands(mesh, reports::add).runFailover(east, GROUP, Duration.ofSeconds(30));
        return reports.get(reports.size() - 1).groups().get(0).state();
    }
}
