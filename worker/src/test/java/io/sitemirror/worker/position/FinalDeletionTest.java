package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Removals that only timestamps show to be deletions at the site where the group last ran. */
class FinalDeletionTest extends CommitScenario {
    /** Harbor knows of the run at North, but not of the one at East. */
    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "1, false", "1, true"})
    void deletionDuringACutIsFinalIfTheGroupRanElsewhereBefore(int siteIndex, boolean takeover) {
        mesh.isolateSite(harbor);
        mesh.advanceSeconds(5);
        runConsumer(mesh.sites.get(siteIndex), ORIGIN, 200);
        runConsumer(harbor, ORIGIN, 900);
        deleteGroup(harbor);

        endCut(takeover);

        assertPositions(200, 200, -1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedTrialRunRetiresNoGroupThatMovedBeforeItAndRanAfterIt(boolean takeover) {
        mesh.isolateSite(harbor);
        runConsumer(east, ORIGIN, 200);
        runConsumer(harbor, ORIGIN, 900);
        deleteGroup(harbor);
        runConsumer(east, ORIGIN, 300);

        endCut(takeover);

        assertPositions(300, 300, -1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionInTheDocumentedOrderIsFinalAlthoughAFormerSiteWasFurther(boolean takeover) {
        mesh.isolateSite(harbor);
        runConsumer(north, ORIGIN, 400);
        runConsumer(harbor, ORIGIN, 300);
        endCut(takeover);
        assertPositions(400, 400, 400);

        List.of(harbor, north, east).forEach(this::deleteGroup);
        mesh.advanceSeconds(10);

        assertPositions(-1, -1, -1);
    }

    /** A Connect sink commits nothing until it has processed a record. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionIsFinalWhereMembersRanWithoutCommitting(boolean ranThereBefore) {
        if (ranThereBefore) {
            runConsumer(east, ORIGIN, 150);
        }
        runConsumer(north, ORIGIN, 200);
        runIdleMemberAtEast();

        deleteGroup(east);
        mesh.advanceSeconds(10);

        assertPositions(200, -1, 200);
    }

    @Test
    void deletionAfterAnIdleTrialRunRetiresNoGroupThatRunsElsewhere() {
        north.joinGroup(GROUP, ORIGINS);
        commitAndWait(north, 200);
        runIdleMemberAtEast();

        deleteGroup(east);
        mesh.advanceSeconds(10);

        assertPositions(200, -1, 200);
        assertThat(mesh.sites).map(site -> site.fetchPosition(GROUP, "east")).containsExactly(-1L, -1L, 0L);
    }

    @Test
    void deletionOfAnEarlierRunAfterACutIsLocal() {
        mesh.isolateSite(harbor);
        runConsumer(harbor, ORIGIN, 300);
        runConsumer(north, ORIGIN, 400);
        endCut(false);

        deleteGroup(harbor);
        mesh.advanceSeconds(10);

        assertPositions(400, 400, -1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedOffsetOfATopicThatAnAssignGroupHasNotCommittedSinceItsMoveStaysDeleted(boolean replayed) {
        moveAssignGroupToEast();
        if (replayed) {
            east.killWorkers();
        }

        removeOffsetAtEast();

        assertPositions(100, -1, 100);
        assertThat(mesh.sites).map(site -> site.fetchPosition(GROUP, "east")).containsOnly(7L);
    }

    @Test
    void translationThatExpiresWithoutAWorkerIsRestoredWhereTheGroupLastRan() {
        moveAssignGroupToEast();
        east.killWorkers();
        mesh.advanceSeconds(180);

        removeOffsetAtEast();

        assertPositions(100, 100, 100);
    }

    /** That ends the seed's hold on the retention of a copy. */
    @Test
    void seedThatIsDeletedWhereTheGroupRunsCanBeDeletedEverywhere() {
        TopicPartition partition = new TopicPartition("harbor.orders-eu", 0);
        north.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(north, 200);
        List<SimulatedSite> sites = List.of(north, east);
        sites.forEach(FinalDeletionTest::setOffsetRetention);
        sites.forEach(site -> SeedingTest.addCopies(site, "orders-eu"));
        mesh.advanceSeconds(5);

        for (SimulatedSite site : sites) {
            assertThat(site.coordinator.fetchOffset(GROUP, partition)).isNotNull();
            site.coordinator.commitOffset(GROUP, partition, null);
            mesh.advanceSeconds(3);
        }
        commitAndWait(north, 300);
        mesh.advanceSeconds(70);

        assertThat(sites)
                .map(site -> site.coordinator.fetchOffset(GROUP, partition))
                .containsOnlyNulls();
        assertPositions(300, 300, 300);
    }

    /** Kafka Connect resets one partition of a sink in this way. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedOffsetOfOneSubscribedPartitionIsResetAtAllSitesByTheRestart(boolean commitsAtEast) {
        moveTwoPartitionsToEast(commitsAtEast);

        removeOffsetAtEast();
        runConsumer(east, "east", 8);

        assertPositions(0, -1, 0);
        assertThat(mesh.sites)
                .map(site -> SeedingTest.fetchPosition(site, GROUP, 1))
                .containsOnly(50L);
    }

    @Test
    void deletedOffsetsOfAWholeSubscribedTopicChangeNoOtherSite() {
        moveTwoPartitionsToEast(true);

        east.coordinator.commitOffset(GROUP, new TopicPartition("north.orders", 1), null);
        removeOffsetAtEast();

        assertPositions(300, -1, 300);
    }

    @Test
    void expiredOffsetOfOneSubscribedPartitionIsRestored() {
        moveTwoPartitionsToEast(true);
        mesh.advanceSeconds(180);

        removeOffsetAtEast();

        assertPositions(300, 300, 300);
    }

    /** North's last commit reaches East after the group has already run there. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionIsFinalAfterARunThatWasShorterThanTheCheckpointDelay(boolean deletedAtEast) {
        north.joinGroup(GROUP, ORIGINS);
        commitAndWait(north, 150);
        north.commitPosition(GROUP, "east", 7);
        north.leaveGroup(GROUP);
        mesh.cutLink(north, east);
        mesh.simulation.advanceTime(Duration.ofMillis(300));
        east.joinGroup(GROUP, ORIGINS);
        east.commitPosition(GROUP, ORIGIN, 300);
        east.leaveGroup(GROUP);
        mesh.simulation.advanceTime(Duration.ofMillis(300));
        endCut(false);

        deleteGroup(deletedAtEast ? east : north);
        mesh.advanceSeconds(10);

        assertPositions(deletedAtEast ? 300 : -1, deletedAtEast ? -1 : 300, 300);
        assertThat(mesh.sites)
                .map(site -> site.fetchPosition(GROUP, "east"))
                .containsExactly(deletedAtEast ? 7L : -1L, deletedAtEast ? -1L : 7L, 7L);
    }

    @Test
    void deletionDuringACutIsFinalAfterRunsThatEndedThreeSecondsApart() {
        mesh.isolateSite(harbor);
        mesh.advanceSeconds(5);
        north.joinGroup(GROUP, ORIGINS);
        north.commitPosition(GROUP, ORIGIN, 200);
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(3);
        runConsumer(harbor, ORIGIN, 900);
        deleteGroup(harbor);

        endCut(false);

        assertPositions(200, 200, -1);
    }

    @Test
    void groupThatIsDeletedAndRestartedDuringACutGetsNoOffsetOfAnUnknownRun() {
        runConsumer(harbor, ORIGIN, 150);
        mesh.isolateSite(harbor);
        runConsumer(east, ORIGIN, 200);

        restartAtHarborAfterADeletion();

        assertPositions(0, 0, -1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartAfterADeletionDuringACutRewindsAGroupThatHadMembersElsewhere(boolean restartedThere) {
        runConsumer(harbor, ORIGIN, 150);
        mesh.isolateSite(harbor);
        if (restartedThere) {
            runConsumer(east, ORIGIN, 200);
        }
        east.joinGroup(GROUP, ORIGINS);
        commitAndWait(east, 200);

        restartAtHarborAfterADeletion();
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(10);

        assertPositions(0, 0, -1);
    }

    /** Harbor's last commit arrives first, and the time at which its run ended only afterwards. */
    @ParameterizedTest
    @CsvSource({"250, false", "250, true", "950, false", "950, true"})
    void deletionIsFinalDirectlyAfterAFormerSiteHasReturned(long formerOffset, boolean restartsWorkers) {
        runAtBothSidesOfACut(formerOffset);
        if (restartsWorkers) {
            harbor.killWorkers();
        }

        endCutUntilEastImports(formerOffset);
        deleteGroup(east);
        mesh.advanceSeconds(20);

        assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionDirectlyAfterACutRetiresNoGroupThatRanLaterAtTheReturningSite(boolean keepsRunning) {
        runAtBothSidesOfACut(250);
        mesh.advanceSeconds(3);
        harbor.commitPosition(GROUP, ORIGIN, 950);
        mesh.advanceSeconds(keepsRunning ? 1 : 12);

        endCutUntilEastImports(950);
        deleteGroup(east);
        if (keepsRunning) {
            harbor.commitPosition(GROUP, ORIGIN, 950);
        }
        mesh.advanceSeconds(20);

        assertPositions(950, keepsRunning ? 950 : -1, 950);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionIsFinalIfAReturningSiteIsCutOffBeforeItExportsTheEndOfItsRun(boolean takeover) {
        runAtBothSidesOfACut(250);
        endCutUntilEastImports(250);
        mesh.isolateSite(harbor);
        mesh.advanceSeconds(takeover ? 1 : 20);
        if (takeover) {
            restartWorkers(east);
        }

        deleteGroup(east);
        mesh.advanceSeconds(10);

        assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(-1);
    }

    private void runAtBothSidesOfACut(long harborOffset) {
        commitAndWait(harbor, 150);
        mesh.isolateSite(harbor);
        mesh.advanceSeconds(3);
        harbor.commitPosition(GROUP, ORIGIN, harborOffset);
        for (long offset = 300; offset <= 900; offset += 100) {
            mesh.advanceSeconds(2);
            east.commitPosition(GROUP, ORIGIN, offset);
        }
        mesh.advanceSeconds(1);
    }

    private void endCutUntilEastImports(long harborOffset) {
        mesh.restoreAll();
        for (int elapsedMs = 0; !hasImportedAtEast(harborOffset); elapsedMs++) {
            assertThat(elapsedMs).isLessThan(20_000);
            mesh.simulation.advanceTime(Duration.ofMillis(1));
        }
    }

    private boolean hasImportedAtEast(long harborOffset) {
        return east.listHeldPositions(GROUP, east.getPartition(ORIGIN)).stream()
                .map(held -> held.checkpointsBySite().get("harbor"))
                .anyMatch(checkpoint ->
                        checkpoint != null && checkpoint.position().offset() == harborOffset);
    }

    private void restartAtHarborAfterADeletion() {
        runConsumer(harbor, ORIGIN, 300);
        deleteGroup(harbor);
        runConsumer(harbor, "east", 7);
        endCut(false);
    }

    private void moveTwoPartitionsToEast(boolean commitsAtEast) {
        setOffsetRetention(east);
        mesh.sites.forEach(site -> site.setPartitionCount(2));
        north.joinGroup(GROUP, SimulatedMesh.SITE_NAMES);
        north.coordinator.resetOffset(GROUP, new TopicPartition("orders", 1), 50);
        north.commitPosition(GROUP, "east", 7);
        north.commitPosition(GROUP, "harbor", 7);
        commitAndWait(north, 200);
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(3);
        east.joinGroup(GROUP, SimulatedMesh.SITE_NAMES);
        if (commitsAtEast) {
            commitAndWait(east, 300);
        }
        mesh.advanceSeconds(12);
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(3);
    }

    private void runIdleMemberAtEast() {
        east.joinGroup(GROUP, ORIGINS);
        mesh.advanceSeconds(12);
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(3);
    }

    private void endCut(boolean takeover) {
        if (takeover) {
            mesh.advanceSeconds(12);
            mesh.sites.forEach(SimulatedSite::killWorkers);
        }
        mesh.restoreAll();
        mesh.advanceSeconds(15);
    }

    private void moveAssignGroupToEast() {
        setOffsetRetention(east);
        east.commitPosition(GROUP, "east", 7);
        mesh.advanceSeconds(15);
    }

    private void removeOffsetAtEast() {
        east.coordinator.commitOffset(GROUP, east.getPartition(ORIGIN), null);
        east.restoreWorkers();
        setOffsetRetention(east);
        mesh.advanceSeconds(10);
    }

    private static void setOffsetRetention(SimulatedSite site) {
        site.workers.forEach(worker -> worker.mirror.setOffsetRetention(Duration.ofMinutes(3)));
    }
}
