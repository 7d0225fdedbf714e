package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One scenario per rule, on the simulated mesh. */
class PositionMirrorTest extends PositionScenario {
    @Test
    void propagatesRewindsAndMetadata() {
        north.coordinator.commitOffset(
                GROUP, north.getPartition(ORIGIN), new OffsetAndMetadata(10, Optional.of(7), "état"));
        mesh.advanceSeconds(2);

        assertPositions(10, 10, 10);
        GroupRecord.OffsetCommit translation = harbor.coordinator.fetchOffset(GROUP, harbor.getPartition(ORIGIN));
        assertThat(translation.metadata()).isEqualTo("état");
        assertThat(translation.leaderEpoch()).isEqualTo(-1);
    }

    @ParameterizedTest
    @CsvSource({"110, 130", "900, 900"})
    void mergesChainedMovesWithTheUnexportedCommitOfAReturningSite(long unexported, long expected) {
        north.joinGroup(GROUP, List.of(ORIGIN));
        north.commitPosition(GROUP, ORIGIN, unexported);
        north.stopSite();
        commitAndWait(east, 120);
        commitAndWait(harbor, 130);

        mesh.restoreAll();
        assertThat(north.getStatus("harbor")).noneMatch(CheckpointStatus::initialImportComplete);
        for (int step = 0;
                step < 1_000 && !north.getStatus("harbor").stream().allMatch(CheckpointStatus::initialImportComplete);
                step++) {
            mesh.simulation.advanceTime(Duration.ofMillis(10));
        }

        assertThat(north.getStatus("harbor")).allMatch(CheckpointStatus::initialImportComplete);
        assertThat(north.fetchPosition(GROUP, ORIGIN)).isEqualTo(expected);
        mesh.advanceSeconds(8);
        assertPositions(expected, expected, expected);
    }

    @Test
    void ignoresAutoCommitOfAMemberThatSurvivedItsSitesRestart() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        north.stopSite();
        commitAndWait(east, 120);
        mesh.restoreAll();
        mesh.advanceSeconds(10);

        commitAndWait(north, 100);

        assertPositions(100, 120, 120);
    }

    @Test
    void seedsSubscribedPartitionsWithoutACommitAtTheLogStart() {
        harbor.startOffset = 20;
        north.joinGroup(GROUP, List.of(ORIGIN, "east"));
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(2);

        assertThat(mesh.sites).map(site -> site.fetchPosition(GROUP, "east")).containsExactly(-1L, 0L, 20L);
        assertThat(harbor.getProblemKinds()).isEmpty();
    }

    @Test
    void raisesAPositionBelowTheLogStartWithAProblem() {
        harbor.startOffset = 150;
        commitAndWait(north, 110);
        assertPositions(110, 110, 150);
        assertThat(harbor.getProblemKinds()).containsExactly("position_below_log_start");
        commitAndWait(north, 160);
        assertThat(harbor.getProblemKinds()).isEmpty();
    }

    @Test
    void rejectedGroupDelaysNoOtherAndIsRetried() {
        String deniedGroup = "billing-1";
        assertThat(east.coordinator.getLog(GroupRecord.TOPIC, deniedGroup))
                .isSameAs(east.coordinator.getLog(GroupRecord.TOPIC, GROUP));
        east.coordinator.unauthorizedGroups.add(deniedGroup);
        north.commitPosition(deniedGroup, ORIGIN, 40);
        commitAndWait(north, 110);
        assertPositions(110, 110, 110);
        assertThat(east.getProblemKinds()).containsExactly("position_commit_rejected");

        east.coordinator.unauthorizedGroups.clear();
        mesh.advanceSeconds(5);

        assertThat(east.fetchPosition(deniedGroup, ORIGIN)).isEqualTo(40);
        assertThat(east.getProblemKinds()).isEmpty();
    }

    @Test
    void exportsEarlierCommitsOnceTheirGroupAndTopicAreIncluded() {
        TopicCatalog catalog = north.catalog.get();
        mesh.config.set(TestConfigs.createThreeSites("groups: {exclude: [billing]}"));
        commitAndWait(north, 110);
        north.catalog.set(new TopicCatalog(true, Map.of(), Map.of(), Map.of()));
        mesh.config.set(TestConfigs.createThreeSites(""));
        mesh.advanceSeconds(2);
        assertPositions(110, 100, 100);

        north.catalog.set(catalog);
        mesh.advanceSeconds(2);

        assertPositions(110, 110, 110);
    }

    @Test
    void commitBeforeAnAdoptionRewindsNoSiteThatHasItsOwn() {
        TopicCatalog catalog = east.catalog.get();
        mesh.config.set(TestConfigs.createThreeSites("migration: {adopt-topics: true}"));
        east.catalog.set(new TopicCatalog(true, Map.of(), Map.of(), Map.of("north.orders", "reserved")));
        mesh.advanceSeconds(2);
        commitAndWait(east, 40);
        east.catalog.set(catalog);
        mesh.advanceSeconds(10);
        assertPositions(100, 100, 100);

        commitAndWait(north, 110);
        assertPositions(110, 110, 110);
    }

    @Test
    void ageRisesOnlyWhileNothingArrives() {
        mesh.cutLink(north, harbor);
        mesh.advanceSeconds(30);

        assertThat(harbor.getStatus("north")).anyMatch(status -> status.ageMs() >= 29_900);
        assertThat(harbor.getStatus("east")).allMatch(status -> status.ageMs() < 2_000);
    }

    @Test
    void ageIncludesAReplayedCommitThatIsNotConverted() {
        north.killWorkers();
        north.commitPosition(GROUP, ORIGIN, 1_100);
        mesh.advanceSeconds(20);
        north.startWorkers();
        mesh.advanceSeconds(5);
        assertThat(harbor.getStatus("north")).anyMatch(status -> status.ageMs() >= 24_900);

        north.setEndOffset(ORIGIN, 1_100);
        mesh.advanceSeconds(3);
        assertThat(harbor.getStatus("north")).allMatch(status -> status.ageMs() < 2_000);
    }

    @Test
    void ageIncludesTheSecondOfTwoWaitingCommits() {
        commitAndWait(north, 1_100);
        north.commitPosition(GROUP, ORIGIN, 1_200);
        mesh.advanceSeconds(20);
        north.setEndOffset(ORIGIN, 1_100);
        mesh.advanceSeconds(3);

        assertThat(harbor.getStatus("north")).anyMatch(status -> status.ageMs() >= 22_900 && status.ageMs() < 24_900);
    }

    @Test
    void advancesAGroupWhoseCommitsOutpaceOffsetLookups() {
        east.lookupDelay = Duration.ofSeconds(1);
        for (int position = 101; position <= 300; position++) {
            north.commitPosition(GROUP, ORIGIN, position);
            mesh.simulation.advanceTime(Duration.ofMillis(100));
            assertThat(east.fetchPosition(GROUP, ORIGIN)).isBetween(position - 50L, (long) position);
        }
        mesh.advanceSeconds(4);

        assertPositions(300, 300, 300);
    }

    @Test
    void advancesEveryGroupWhileCommitsExceedTheBrokersCapacity() {
        List<String> groups =
                IntStream.range(0, 400).mapToObj(index -> "group-" + index).toList();
        east.coordinator.serviceTime = Duration.ofMillis(100);
        for (int position = 1; position <= 12; position++) {
            for (String group : groups) {
                north.commitPosition(group, ORIGIN, position);
            }
            mesh.advanceSeconds(5);
        }
        assertThat(groups).allMatch(group -> east.fetchPosition(group, ORIGIN) > 0);

        east.coordinator.serviceTime = Duration.ZERO;
        mesh.advanceSeconds(10);
        assertThat(groups).allMatch(group -> east.fetchPosition(group, ORIGIN) == 12);
    }

    @Test
    void limitsTheRateOfCommitsThatOnlyFollowAGrowingCopy() {
        harbor.setEndOffset(ORIGIN, 200);
        IntStream.range(0, 2_000).forEach(index -> north.commitPosition("group-" + index, ORIGIN, 900));
        mesh.advanceSeconds(5);
        List<Long> offsets = new ArrayList<>();
        harbor.coordinator.listener = (commit, recordOffset, replacesOffset) -> offsets.add(commit.offset());
        for (int endOffset = 201; endOffset <= 320; endOffset++) {
            harbor.setEndOffset(ORIGIN, endOffset);
            mesh.simulation.advanceTime(Duration.ofMillis(100));
        }

        assertThat(offsets).hasSizeBetween(3 * 2_000, 7 * 2_000);
    }

    @Test
    void exportsARepeatedTranslationThatItsDarkSourceSentToOnlyOneSite() {
        mesh.cutLink(north, harbor);
        commitAndWait(north, 150);
        north.stopSite();
        east.joinGroup(GROUP, List.of(ORIGIN));
        east.commitPosition(GROUP, ORIGIN, 150);
        mesh.advanceSeconds(10);

        assertPositions(150, 150, 150);
    }

    @Test
    void exportsPositionsOnlyToTheOriginAndAlongFlows() {
        mesh.config.set(TestConfigs.createThreeSites("flows: [{from: north, to: east}]"));
        mesh.advanceSeconds(1);
        east.commitPosition("other", ORIGIN, 30);
        mesh.advanceSeconds(3);
        assertThat(north.fetchPosition("other", ORIGIN)).isEqualTo(30);
        assertThat(harbor.workers)
                .flatMap(worker -> worker.mirror.getRunningShards())
                .isNotEmpty()
                .noneMatch(shard -> shard.engine.getGroupNames().contains("other"));

        mesh.config.set(TestConfigs.createThreeSites(""));
        mesh.advanceSeconds(3);
        assertThat(harbor.fetchPosition("other", ORIGIN)).isEqualTo(30);
    }
}
