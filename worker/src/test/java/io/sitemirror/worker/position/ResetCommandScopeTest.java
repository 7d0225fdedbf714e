package io.sitemirror.worker.position;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resets that must reach across a topic's recreation, or a first run that their site has not heard of. */
class ResetCommandScopeTest {
    private static final String GROUP = "billing";
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);

    private final CopyingMesh mesh = new CopyingMesh(1);
    private final CopyingSite north = mesh.getSite("north");
    private final CopyingSite east = mesh.getSite("east");

    @BeforeEach
    void createTopic() {
        mesh.sites.forEach(site -> site.feedValidatesEpoch = true);
        north.addPartition(PARTITION.topic());
        north.producedTopics.clear();
        north.findLog(PARTITION).appendRecords(100);
        mesh.advanceSeconds(30);
        assertThat(east.findLog(PARTITION).getEndIndex()).isEqualTo(100);
    }

    @Test
    void resetLowersAFirstRunThatArrivesLater() {
        mesh.isolateSite(north);
        runMember(north, 50);

        resetGroup(east, east.findLog(PARTITION).toOffset(20));
        mesh.restoreAll();
        mesh.advanceSeconds(20);

        assertThat(mesh.sites).map(this::readNextRecord).containsOnly(20);
        assertThat(mesh.sites).allMatch(site -> site.getProblemKinds().isEmpty());
    }

    @Test
    void laterForwardResetSupersedesAnUnknownRewind() {
        runMember(north, 50);
        mesh.isolateSite(north);
        runMember(north, 20);

        resetGroup(east, east.findLog(PARTITION).toOffset(70));
        mesh.restoreAll();
        mesh.advanceSeconds(20);

        expectFailure(
                "reset-loses-to-unknown-run",
                "but was: 20",
                () -> assertThat(readNextRecord(east)).isEqualTo(70));
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 80})
    void forwardResetPassesTheUnreadRecordsOfAFormerTopic(int formerOffset) {
        recreateTopicAfter(formerOffset);

        resetGroup(north, 30);

        expectFailure("forward-reset-keeps-former-topic", "but was: " + formerOffset, () -> {
            assertThat(readNextRecord(east)).isEqualTo(130);
            runMember(north, 40);
            assertThat(readNextRecord(east)).isEqualTo(140);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void memberThatCommitsBeforeTheResetIsConvertedContinuesIt(int resetOffset) {
        recreateTopicAfter(10);

        TopicPartition partition = north.findLog(PARTITION).partition;
        north.coordinator.resetOffset(GROUP, partition, resetOffset);
        mesh.simulation.advanceTime(Duration.ofMillis(50));
        new SimulatedCommands(mesh).storeReset(north, GROUP, partition, resetOffset);
        runMember(north, 40);

        if (resetOffset == 0) {
            assertThat(readNextRecord(east)).isEqualTo(10);
        } else {
            expectFailure(
                    "forward-reset-keeps-former-topic",
                    "but was: 10",
                    () -> assertThat(readNextRecord(east)).isEqualTo(140));
        }
    }

    /** The commits of an {@code assign()} consumer without leader epochs equal resets with Kafka's tools. */
    @ParameterizedTest
    @ValueSource(ints = {10, 80})
    void commitsWithoutMembersAndLeaderEpochPassNoRecordOfAFormerTopic(int formerOffset) {
        recreateTopicAfter(formerOffset);

        for (int offset = 20; offset <= 40; offset += 10) {
            north.coordinator.resetOffset(GROUP, north.findLog(PARTITION).partition, offset);
            mesh.advanceSeconds(15);
            assertThat(readNextRecord(east)).isEqualTo(formerOffset);
        }
    }

    @Test
    void resetToTheLogStartPassesNoRecordOfAFormerTopic() {
        recreateTopicAfter(10);

        resetGroup(north, 0);
        runMember(north, 40);

        assertThat(readNextRecord(east)).isEqualTo(10);
    }

    @Test
    void backwardResetPassesNoRecordOfAFormerTopic() {
        recreateTopicAfter(10);
        runMember(north, 40);

        resetGroup(north, 30);

        assertThat(readNextRecord(east)).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "east"})
    void resetThatEndsAConflictRaisesNoPositionInARecreatedTopic(String siteName) {
        OriginPartition returns = new OriginPartition("north", "returns", 0);
        north.addPartition(returns.topic());
        north.findLog(returns).appendRecords(100);
        recreateTopicAfter(100);
        for (CopyingSite site : List.of(north, east)) {
            NumberedLog log = site.findLog(returns);
            site.coordinator.commitOffset(GROUP, log.partition, new OffsetAndMetadata(20, Optional.of(0), ""));
        }
        mesh.advanceSeconds(15);
        assertThat(east.getProblemKinds()).contains("position_conflict");
        NumberedLog orders = east.findLog(PARTITION);
        runMember(east, orders.toOffset(orders.getEndIndex()));

        CopyingSite site = mesh.getSite(siteName);
        NumberedLog log = site.findLog(returns);
        new SimulatedCommands(mesh).resetOffset(site, GROUP, log.partition, log.toOffset(0));
        mesh.advanceSeconds(15);

        assertThat(east.getProblemKinds()).doesNotContain("position_conflict");
        assertThat(north.coordinator
                        .fetchOffset(GROUP, north.findLog(PARTITION).partition)
                        .offset())
                .isZero();
        assertThat(readNextRecord(east)).isEqualTo(100);
    }

    private void recreateTopicAfter(int offset) {
        runMember(north, offset);
        north.recreateTopic(PARTITION.topic());
        north.producedTopics.clear();
        for (int index = 100; index < 150; index++) {
            north.findLog(PARTITION).appendRecord(index);
        }
        mesh.advanceSeconds(30);
    }

    private void runMember(CopyingSite site, long offset) {
        NumberedLog log = site.findLog(PARTITION);
        site.coordinator.setSubscribedTopics(GROUP, List.of(log.partition.topic()));
        site.coordinator.commitOffset(
                GROUP, log.partition, new OffsetAndMetadata(offset, Optional.of(log.log.getLeaderEpoch()), ""));
        mesh.advanceSeconds(2);
        site.coordinator.setSubscribedTopics(GROUP, List.of());
        mesh.advanceSeconds(15);
    }

    private void resetGroup(CopyingSite site, long offset) {
        new SimulatedCommands(mesh).resetOffset(site, GROUP, site.findLog(PARTITION).partition, offset);
        mesh.advanceSeconds(15);
    }

    private int readNextRecord(CopyingSite site) {
        NumberedLog log = site.findLog(PARTITION);
        return log.toIndex(site.coordinator.fetchOffset(GROUP, log.partition).offset());
    }
}
