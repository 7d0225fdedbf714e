package io.sitemirror.worker.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void followsChainedMovesPastTheStaleCommitsOfAReturningSite() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        north.commitPosition(GROUP, ORIGIN, 900);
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
        assertThat(north.fetchPosition(GROUP, ORIGIN)).isEqualTo(130);
        mesh.advanceSeconds(8);
        assertPositions(130, 130, 130);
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
    void exportsCommitsThatNoWorkerSawBeforeATakeover() {
        north.killWorkers();
        north.commitPosition(GROUP, ORIGIN, 5);
        mesh.restoreAll();
        mesh.advanceSeconds(6);

        assertPositions(5, 5, 5);
    }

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

    @Test
    void activeGroupKeepsItsOwnPositionsAndGetsThoseOfOtherTopics() {
        east.joinGroup(GROUP, List.of("east"));
        east.commitPosition(GROUP, "east", 7);
        mesh.advanceSeconds(10);
        north.commitPosition(GROUP, "east", 50);
        commitAndWait(north, 200);

        assertPositions(200, 200, 200);
        assertThat(east.fetchPosition(GROUP, "east")).isEqualTo(7);
    }

    @Test
    void abortsWhenALocalCommitPrecedesTheTranslation() {
        east.coordinator.beforeTranslation = () -> east.commitPosition(GROUP, ORIGIN, 3);

        commitAndWait(north, 200);

        assertPositions(200, 3, 3);
    }

    @Test
    void reportsIndependentConsumersUntilFailoverResolvesTheConflict() {
        startConflict();
        mesh.sites.forEach(SimulatedSite::killWorkers);
        mesh.restoreAll();
        mesh.advanceSeconds(20);
        commitAndWait(north, 600);

        assertPositions(600, 203, 203);
        assertThat(harbor.getProblemKinds()).containsExactly("position_conflict");
        north.resolveConflicts(GROUP);
        mesh.advanceSeconds(2);
        assertPositions(600, 600, 600);
        mesh.sites.forEach(site -> assertThat(site.getProblemKinds()).isEmpty());
    }

    @Test
    void configuredOwnerWinsAConflictButNotALaterMove() {
        startConflict();
        mesh.config.set(TestConfigs.createThreeSites("groups: {owners: [{pattern: billing, site: north}]}"));
        mesh.advanceSeconds(10);

        assertPositions(503, 503, 503);
        assertThat(harbor.getProblemKinds()).isEmpty();
        commitAndWait(harbor, 700);
        assertPositions(700, 700, 700);
    }

    @Test
    void rewritesAnExpiredTranslationWhileTheSourceIsDark() {
        north.stopSite();
        removeAndWait(east);

        assertPositions(100, 100, 100);
    }

    @Test
    void positionWithoutAnOffsetWaitsUntilItsTopicIsConfirmed() {
        east.setCatalogCurrent(false);
        east.commitPosition("other", ORIGIN, 30);
        removeAndWait(east);
        assertPositions(100, -1, 100);
        assertThat(harbor.fetchPosition("other", ORIGIN)).isEqualTo(-1);

        east.setCatalogCurrent(true);
        mesh.advanceSeconds(2);

        assertPositions(100, 100, 100);
        assertThat(harbor.fetchPosition("other", ORIGIN)).isEqualTo(30);
    }

    @Test
    void refreshesTranslationsWithinTheRetention() {
        List<Long> refreshedOffsets = new ArrayList<>();
        east.coordinator.listener = (commit, recordOffset, replacesOffset) -> refreshedOffsets.add(commit.offset());
        east.workers.forEach(worker -> worker.mirror.setOffsetRetention(Duration.ofMinutes(1)));
        north.stopSite();
        mesh.advanceSeconds(60);

        assertThat(refreshedOffsets).hasSize(3).containsOnly(100 + east.getShift(ORIGIN));
    }

    @Test
    void expiryAtTheSourceDeletesNothingButLetsTranslationsExpire() {
        removeAndWait(north);
        assertPositions(-1, 100, 100);
        removeAndWait(east);
        assertPositions(-1, -1, 100);
        commitAndWait(north, 1);
        assertPositions(1, 1, 1);
    }

    @Test
    void idlePositionOfAMovedGroupOutlivesItsExpiryAtTheFirstSite() {
        east.joinGroup(GROUP, List.of(ORIGIN));
        removeAndWait(north);
        removeAndWait(harbor);

        assertPositions(100, 100, 100);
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
    void openTransactionSurvivesATakeoverAndDelaysNoOtherGroup() {
        Consumer<Boolean> endTransaction =
                north.coordinator.commitInTransaction("other", north.getPartition(ORIGIN), new OffsetAndMetadata(40));
        Consumer<Boolean> endOvertakenTransaction =
                north.coordinator.commitInTransaction(GROUP, north.getPartition(ORIGIN), new OffsetAndMetadata(900));
        commitAndWait(north, 110);
        assertPositions(110, 110, 110);
        assertThat(east.fetchPosition("other", ORIGIN)).isEqualTo(-1);

        north.killWorkers();
        endTransaction.accept(true);
        endOvertakenTransaction.accept(true);
        mesh.restoreAll();
        mesh.advanceSeconds(6);

        assertPositions(110, 110, 110);
        assertThat(east.fetchPosition("other", ORIGIN)).isEqualTo(40);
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
    void rewritesATranslationThatTheTargetLostInAPowerFailure() {
        long durableEndOffset =
                east.coordinator.getLog(GroupRecord.TOPIC, GROUP).getEndOffset();
        commitAndWait(north, 10);
        east.killWorkers();
        east.coordinator.truncateLog(GROUP, durableEndOffset);
        assertPositions(10, 100, 10);

        mesh.restoreAll();
        mesh.advanceSeconds(6);

        assertPositions(10, 10, 10);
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
        assertPositions(100, 40, 40);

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
    void rebuildsStateThatWasLostWhileTheWorkerRan() {
        mesh.isolateSite(north);
        north.commitPosition("billing-1", ORIGIN, 40);
        mesh.advanceSeconds(2);
        north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).truncate(0);
        commitAndWait(north, 110);
        north.killWorkers();
        mesh.restoreAll();
        mesh.advanceSeconds(10);

        assertPositions(110, 110, 110);
        assertThat(east.fetchPosition("billing-1", ORIGIN)).isEqualTo(40);
    }

    @Test
    void resumesAfterTheTransactionCoordinatorLostProducerEpochs() {
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            east.killWorkers();
            mesh.restoreAll();
            mesh.advanceSeconds(4);
        }
        east.killWorkers();
        east.cluster.getCoordinator().loseEpochs(2);
        mesh.restoreAll();
        mesh.advanceSeconds(4);
        commitAndWait(north, 110);

        assertPositions(110, 110, 110);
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
    void ignoresForeignRecordsInTheStateTopic() {
        north.coordinator
                .getLog(ShardId.STATE_TOPIC, GROUP)
                .appendRecords(
                        List.of(new LogRecord(0, 0, ByteBuffer.allocate(3), ByteBuffer.allocate(3), new Header[0])));
        north.killWorkers();
        mesh.restoreAll();
        mesh.advanceSeconds(6);
        commitAndWait(north, 110);

        assertPositions(110, 110, 110);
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
                .noneMatch(shard -> shard.state.groups.containsKey("other"));

        mesh.config.set(TestConfigs.createThreeSites(""));
        mesh.advanceSeconds(3);
        assertThat(harbor.fetchPosition("other", ORIGIN)).isEqualTo(30);
    }

    private void startConflict() {
        for (int round = 1; round <= 3; round++) {
            east.commitPosition(GROUP, ORIGIN, 200 + round);
            commitAndWait(north, 500 + round);
        }
    }

    private void removeAndWait(SimulatedSite site) {
        site.coordinator.commitOffset(GROUP, site.getPartition(ORIGIN), null);
        mesh.advanceSeconds(2);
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
