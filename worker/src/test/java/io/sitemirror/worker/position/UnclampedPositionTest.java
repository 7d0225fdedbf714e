package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.sitemirror.client.ClampedPosition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.testing.SimulatedLog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The lifetime of a position that is ahead of the local copy. */
class UnclampedPositionTest extends PositionScenario {
    @Test
    void keepsTheUnclampedPositionUntilTheGroupPassesIt() {
        harbor.setEndOffset(ORIGIN, 200);
        commitAndWait(north, 500);
        harbor.setEndOffset(ORIGIN, 300);
        mesh.advanceSeconds(2);

        assertThat(harbor.getStatus(ORIGIN))
                .anyMatch(status -> status.clampedPositionCount() == 1 && status.groupCount() == 1);
        commitAndWait(harbor, 300);

        assertPositions(500, 500, 300);
        harbor.setEndOffset(ORIGIN, 1_000);
        commitAndWait(harbor, 400);
        assertThat(readClampedPosition().unclamped().offset()).isEqualTo(500);
        assertThat(readClampedPosition().committedOffset()).isEqualTo(400 + harbor.getShift(ORIGIN));
        commitAndWait(harbor, 500);
        assertThat(readClampedPosition()).isNull();
    }

    @Test
    void rewindWhoseStoredCheckpointIsLostStillDiscardsTheUnclampedValue() {
        harbor.setEndOffset(ORIGIN, 200);
        commitAndWait(north, 500);
        // The next snapshot stores the unclamped value.
        mesh.advanceSeconds(12);
        SimulatedLog stateLog = harbor.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        long durableEndOffset = stateLog.getEndOffset();
        commitAndWait(north, 20);

        mesh.isolateSite(harbor);
        harbor.killWorkers();
        stateLog.truncate(durableEndOffset);
        harbor.restoreWorkers();
        mesh.advanceSeconds(5);

        assertPositions(20, 20, 20);
        assertThat(readClampedPosition()).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void discardsTheUnclampedPositionAfterARewindAtAnySite(int siteIndex) {
        harbor.setEndOffset(ORIGIN, 200);
        commitAndWait(north, 500);
        harbor.joinGroup(GROUP, List.of(ORIGIN));
        assertThat(readClampedPosition()).isNotNull();

        commitAndWait(mesh.sites.get(siteIndex), 150);

        assertThat(readClampedPosition()).isNull();
    }

    @Test
    void discardsTheUnclampedPositionAfterAResetBetweenItAndTheClamp() {
        harbor.setEndOffset(ORIGIN, 200);
        commitAndWait(north, 500);
        harbor.setEndOffset(ORIGIN, 400);
        harbor.coordinator.commitOffset(
                GROUP, harbor.getPartition(ORIGIN), new OffsetAndMetadata(300 + harbor.getShift(ORIGIN)));
        mesh.advanceSeconds(10);

        assertThat(readClampedPosition()).isNull();
        assertPositions(300, 300, 300);
    }

    @ParameterizedTest
    @CsvSource({"500, 0, 300", "500, -1, 300", "0, 0, 500", "150, 0, 500"})
    void keepsTheCommitOfAReplayThatARecordFilterHasStored(long replayEnd, int leaderEpoch, long expectedPosition) {
        harbor.setEndOffset(ORIGIN, 200);
        commitAndWait(north, 500);
        harbor.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(1);
        harbor.setEndOffset(ORIGIN, 1_000);

        TopicPartition partition = harbor.getPartition(ORIGIN);
        String replayGroup = ClampedPosition.REPLAY_GROUP_PREFIX + GROUP;
        SimulatedLog replayLog = harbor.coordinator.getLog(GroupRecord.TOPIC, replayGroup);
        harbor.coordinator.commitOffset(replayGroup, partition, new OffsetAndMetadata(replayEnd));
        harbor.coordinator.commitOffset(
                GROUP, partition, new OffsetAndMetadata(300 + harbor.getShift(ORIGIN), Optional.of(leaderEpoch), ""));
        harbor.leaveGroup(GROUP);
        // Only the next owner can read the stored seek.
        replayLog.setHealth(SimulatedLog.Health.LEADERLESS);
        mesh.advanceSeconds(5);
        harbor.killWorkers();
        replayLog.setHealth(SimulatedLog.Health.WRITABLE);
        mesh.restoreAll();
        mesh.advanceSeconds(20);

        assertPositions(expectedPosition, expectedPosition, expectedPosition);
    }

    /** Another group of the shard starts at Harbor during the transaction, which aborts it. */
    @Test
    void reportedAgeCoversTheUnclampedPositionAfterAnAbort() {
        harbor.setEndOffset(ORIGIN, 200);
        north.commitPosition("billing-1", "east", 500);
        commitAndWait(north, 500);
        mesh.advanceSeconds(10);
        harbor.coordinator.beforeTranslation = () -> {
            harbor.commitPosition("billing-1", "east", 501);
            harbor.coordinator.serviceTime = Duration.ofMillis(500);
        };
        harbor.markerCount = 1;
        north.commitPosition("billing-1", "east", 600);
        north.commitPosition(GROUP, ORIGIN, 600);

        for (long ageMs = 0; readClampedPosition().unclamped().offset() < 600; ageMs += 50) {
            assertThat(ageMs).isLessThan(10_000);
            assertThat(harbor.getStatus(ORIGIN).stream()
                            .mapToLong(CheckpointStatus::ageMs)
                            .max()
                            .orElseThrow())
                    .as("reported age")
                    .isGreaterThanOrEqualTo(ageMs);
            mesh.simulation.advanceTime(Duration.ofMillis(50));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clampedPositionDoesNotFollowTheRecordsOfARestoredOrigin(boolean restartsWorkers) {
        commitAndWait(north, 100);
        mesh.advanceSeconds(12);
        SimulatedLog stateLog = north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        long stateEndOffset = stateLog.getEndOffset();
        long commitsEndOffset =
                north.coordinator.getLog(GroupRecord.TOPIC, GROUP).getEndOffset();

        harbor.setEndOffset(ORIGIN, 200);
        commitAndWait(north, 500);
        assertThat(readClampedPosition()).isNotNull();

        north.stopSite();
        north.replacementStartOffset = 100;
        harbor.replacementStartOffset = 200;
        north.coordinator.truncateLog(GROUP, commitsEndOffset);
        stateLog.truncate(stateEndOffset);
        north.commitPosition(GROUP, ORIGIN, 110);
        north.restoreWorkers();
        mesh.advanceSeconds(15);
        if (restartsWorkers) {
            mesh.isolateSite(north);
            harbor.killWorkers();
            harbor.restoreWorkers();
        }
        harbor.setEndOffset(ORIGIN, 700);
        mesh.advanceSeconds(15);

        assertPositions(110, 500, 200);
        assertThat(readClampedPosition()).isNull();

        mesh.restoreAll();
        commitAndWait(north, 650);
        assertPositions(650, 650, 650);
    }

    /** Harbor finds a lost tail from offset 100 on after North's commit, which was made after a restore if North was silent. */
    @ParameterizedTest
    @CsvSource({"true, 2, 0, false, 100", "true, 2, 1, true, 120", "true, 60, 0, false, 100", "false, 2, 0, true, 120"})
    void commitThatOvertakesTheDivergenceOfARestoredOriginIsTakenBack(
            boolean silent, int delaySeconds, int replacementEpoch, boolean identified, long expectedPosition) {
        mesh.sites.forEach(site -> site.identifiesHistories = identified);
        if (silent) {
            north.stopSite();
            mesh.advanceSeconds(20);
            north.restoreWorkers();
        }
        commitAndWait(north, 120);
        mesh.advanceSeconds(5 + delaySeconds);
        assertPositions(120, 120, 120);

        Uuid topicId = north.catalog.get().exportedTopics().get("orders").topicId();
        harbor.copyGaps =
                List.of(new OriginGap(new OriginPosition(topicId, 0, 120), new OriginPosition(topicId, 0, 100)));
        harbor.lostTailOffset = 100;
        harbor.originLeaderEpoch = replacementEpoch;
        harbor.setEndOffset(ORIGIN, 900);
        mesh.advanceSeconds(60);

        assertPositions(120, 120, expectedPosition);
    }

    @Test
    void commitOfTheUnchangedOffsetEndsTheClampedPosition() {
        harbor.setEndOffset(ORIGIN, 200);
        commitAndWait(north, 500);
        harbor.joinGroup(GROUP, List.of(ORIGIN));
        harbor.coordinator.commitOffset(
                GROUP, harbor.getPartition(ORIGIN), new OffsetAndMetadata(200 + harbor.getShift(ORIGIN)));
        mesh.advanceSeconds(10);

        ClampedPosition position = readClampedPosition();
        KnownBug.expectFailure(
                "interceptor-unchanged-commit",
                "clamped position",
                () -> assertThat(position).as("clamped position").isNull());
    }

    @Test
    void advanceOfAMemberWithoutALeaderEpochKeepsTheClampedPosition() {
        harbor.setEndOffset(ORIGIN, 200);
        commitAndWait(north, 500);
        harbor.joinGroup(GROUP, List.of(ORIGIN));
        harbor.setEndOffset(ORIGIN, 400);
        commitAndWait(harbor, 250);
        assertThat(readClampedPosition()).isNotNull();

        harbor.coordinator.commitOffset(
                GROUP, harbor.getPartition(ORIGIN), new OffsetAndMetadata(300 + harbor.getShift(ORIGIN)));
        mesh.advanceSeconds(10);

        ClampedPosition position = readClampedPosition();
        KnownBug.expectFailure(
                "interceptor-resume-as-seek",
                "clamped position",
                () -> assertThat(position).as("clamped position").isNotNull());
    }

    private @Nullable ClampedPosition readClampedPosition() {
        List<LogRecord> records =
                harbor.coordinator.getLog(ClampedPosition.TOPIC, GROUP).getRecordHistory();
        ByteBuffer value = records.get(records.size() - 1).value();
        return value == null
                ? null
                : ClampedPosition.decodeValue(
                        ByteString.copyFrom(value.duplicate()).toByteArray());
    }
}
