package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.testing.SimulatedBrokers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.config.TopicConfig;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group moves to a site whose retention is shorter. The workers run the production translator. */
class RaisedStartTest {
    private static final String GROUP = "billing";
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);
    private static final OriginPartition SECOND_PARTITION = new OriginPartition("north", "orders", 1);

    private final CopyingMesh mesh = new CopyingMesh(1);

    /** The partition in which the scenario commits, deletes and fetches. */
    private OriginPartition partition = PARTITION;

    @BeforeEach
    void copyRecords() {
        mesh.getSite("north").addPartition(PARTITION.topic());
        mesh.advanceSeconds(70);
        mesh.sites.forEach(
                site -> assertThat(site.findLog(PARTITION).getEndIndex()).isGreaterThan(60));
    }

    @ParameterizedTest
    @CsvSource({"north, harbor, east", "harbor, north, east", "east, harbor, north"})
    void otherSitesKeepTheRecordsThatTheTargetHadDeleted(String source, String target, String third) {
        commitAndWait(source, 10);
        deleteRecordsBefore(target, 30);
        assertThat(fetchIndex(target)).isEqualTo(30);

        commitAndWait(target, 40);
        mesh.getSite(target).killWorkers();
        mesh.getSite(target).restoreWorkers();
        commitAndWait(target, 50);
        assertThat(fetchIndex(source)).isEqualTo(10);
        assertThat(fetchIndex(third)).isEqualTo(10);
        for (String site : List.of(source, third)) {
            assertThat(new SimulatedCommands(mesh)
                            .describeGroup(mesh.getSite(site), GROUP)
                            .orElseThrow()
                            .getPositions(0)
                            .getState())
                    .as("state at %s", site)
                    .isEqualTo("DIVERGED");
        }

        commitAndWait(source, 55);
        assertThat(fetchIndex(third)).isEqualTo(55);
        commitAndWait(target, 60);
        assertThat(fetchIndex(source)).isEqualTo(60);
        assertThat(fetchIndex(third)).isEqualTo(60);
    }

    /** A member that had read the deleted records, and not committed them, would leave the same log and commits. */
    @ParameterizedTest
    @CsvSource({"north, harbor, 40", "harbor, north, 40", "north, harbor, 30", "harbor, north, 30"})
    void deletionBeforeTheCommitOfAMemberIsAGap(String source, String target, int nextIndex) {
        commitAndWait(source, 10);
        joinGroup(target);
        commitAndWait(target, 20);
        deleteRecordsWithoutWait(target, 30);
        mesh.advanceSeconds(6);

        commitAndWait(target, nextIndex);
        commitAndWait(target, 50);

        assertThat(fetchIndex(source)).isEqualTo(20);
        assertThat(fetchIndex("east")).isEqualTo(20);
    }

    /** A gateway adds a leader epoch to the commit of a consumer that has read nothing. */
    @ParameterizedTest
    @CsvSource({"north, 0", "north, 20", "harbor, 0", "harbor, 20"})
    void restartThatCommitsTheLogStartWithALeaderEpochHasItsGap(String site, int stopSeconds) {
        commitAndWait(site, 10);
        deleteRecordsWithoutWait(site, 30);
        mesh.advanceSeconds(stopSeconds);

        commitAndWait(site, 30);

        assertThat(fetchIndex("east")).isEqualTo(10);
    }

    /** The member is at the log end until the deleted records are written, and commits before any periodic sample. */
    @ParameterizedTest
    @CsvSource({"north, 0", "north, 1", "harbor, 0", "harbor, 1"})
    void deletionOfYoungRecordsDirectlyBeforeACommitIsAGap(String site, int readRecordCount) {
        joinGroup(site);
        NumberedLog log = mesh.getSite(site).findLog(PARTITION);
        int index = 0;
        for (int count = 0; count < 20; count++) {
            mesh.advanceSeconds(5);
            index = log.getEndIndex() - 1;
            commitIndex(site, index);
        }
        mesh.advanceSeconds(8);
        int startIndex = log.getEndIndex() - 2;
        assertThat(startIndex).isGreaterThan(index);

        deleteRecordsWithoutWait(site, startIndex);
        commitAndWait(site, startIndex + readRecordCount);

        assertThat(fetchIndex("east")).isEqualTo(index);
    }

    /** The deletion follows the last commit by {@code stopSeconds}, and the first commit of the new run follows it by 100 ms. */
    @ParameterizedTest
    @CsvSource({"north, 8, 35", "harbor, 8, 35", "harbor, 30, 35", "harbor, 8, 30"})
    void otherSitesKeepTheRecordsThatWereDeletedWhileAnAssignedConsumerWasStopped(
            String site, int stopSeconds, int nextIndex) {
        commitAndWait(site, 5);
        commitIndex(site, 10);
        mesh.advanceSeconds(stopSeconds);
        deleteRecordsWithoutWait(site, 30);
        mesh.simulation.advanceTime(Duration.ofMillis(100));

        if (nextIndex == 30) {
            commitWithoutLeaderEpoch(site, nextIndex);
        }
        commitAndWait(site, 35);

        assertThat(fetchIndex("east")).isEqualTo(10);
    }

    /** The consumer is stopped, or stalled as a member, and then resets to record 30. */
    @ParameterizedTest
    @CsvSource({
        "harbor, north, false, false",
        "north, harbor, false, false",
        "harbor, north, true, false",
        "north, harbor, true, true",
        "harbor, north, false, true"
    })
    void otherSitesKeepTheUnreadRecordsThatTheGroupsOwnSiteDeleted(
            String site, String otherSite, boolean hasMember, boolean restartsWorkers) {
        if (hasMember) {
            joinGroup(site);
        }
        commitAndWait(site, 20);
        deleteRecordsBefore(site, 30);
        if (restartsWorkers) {
            mesh.getSite(site).killWorkers();
            mesh.getSite(site).restoreWorkers();
        }
        mesh.advanceSeconds(hasMember || restartsWorkers ? 15 : 0);

        commitAndWait(site, 40);
        commitAndWait(site, 50);

        assertThat(fetchIndex(otherSite)).isEqualTo(20);
        assertThat(fetchIndex("east")).isEqualTo(20);
        assertThat(fetchIndex(site)).isEqualTo(50);

        deleteRecordsBefore(otherSite, 30);
        assertThat(fetchIndex(otherSite))
                .as("position after the same deletion there")
                .isEqualTo(50);
    }

    @ParameterizedTest
    @CsvSource({"north, 1", "north, 20", "harbor, 1", "harbor, 20"})
    void otherSitesKeepTheRecordsThatWereDeletedWhileTheGroupWasStopped(String site, int stopSeconds) {
        joinGroup(site);
        commitAndWait(site, 10);
        mesh.getSite(site).coordinator.setSubscribedTopics(GROUP, List.of());
        mesh.advanceSeconds(1);
        deleteRecordsWithoutWait(site, 30);
        mesh.advanceSeconds(stopSeconds);

        joinGroup(site);
        commitAndWait(site, 35);

        assertThat(fetchIndex("east")).isEqualTo(10);
    }

    /** The slower consumer falls behind the ranges that the offset map retains. */
    @ParameterizedTest
    @CsvSource({"1", "4"})
    void deletionOfExpiredRecordsAfterEachCommitHoldsNoSite(int recordsPerCommit) {
        verifyDeletionsOfExpiredRecords(recordsPerCommit, 1_000);
    }

    @ParameterizedTest
    @CsvSource({"1", "4"})
    void deletionOfExpiredRecordsDirectlyAfterEachCommitHoldsNoSite(int recordsPerCommit) {
        KnownBug.expectFailure(
                "read-records-become-gap", "but was: 10", () -> verifyDeletionsOfExpiredRecords(recordsPerCommit, 0));
    }

    private void verifyDeletionsOfExpiredRecords(int recordsPerCommit, int deletionDelayMs) {
        mesh.getSite("north").topicConfigs = Map.of(TopicConfig.RETENTION_MS_CONFIG, "20000");
        addSecondPartition();
        commitAndWait("harbor", 10);
        joinGroup("harbor");
        NumberedLog log = mesh.getSite("harbor").findLog(PARTITION);

        for (int index = 20; index <= 60; index += recordsPerCommit) {
            commitIndex("harbor", index);
            mesh.simulation.advanceTime(Duration.ofMillis(deletionDelayMs));
            log.log.deleteRecordsBefore(log.toOffset(index));
            mesh.simulation.advanceTime(Duration.ofMillis(10_450 - deletionDelayMs));

            assertThat(fetchIndex("north")).isEqualTo(index);
        }
    }

    /** The commits follow the deletion before any periodic sample of the log start, and no site ever gets one of them. */
    @ParameterizedTest
    @CsvSource({"harbor, north, 0", "north, harbor, 0", "harbor, north, 50", "north, harbor, 50"})
    void overtakenMemberThatCommitsAtOnceHasItsGap(String site, String otherSite, int commitIntervalMs) {
        joinGroup(site);
        commitAndWait(site, 18);
        commitIndex(site, 20);
        mesh.simulation.advanceTime(Duration.ofMillis(commitIntervalMs == 0 ? 30_000 : 3 * commitIntervalMs));
        deleteRecordsWithoutWait(site, 30);

        for (int index = 40; index <= 60; index++) {
            commitIndex(site, index);
            mesh.simulation.advanceTime(Duration.ofMillis(commitIntervalMs));
        }

        for (int step = 0; step < 100; step++) {
            mesh.simulation.advanceTime(Duration.ofMillis(100));
            assertThat(fetchIndex(otherSite)).isLessThanOrEqualTo(20);
        }
        assertThat(fetchIndex(otherSite)).isEqualTo(20);
    }

    /** The leader of the partition fails after the deletion, so no lookup of its log start is answered for 5 s. */
    @ParameterizedTest
    @CsvSource({"north", "harbor"})
    void overtakenMemberHasItsGapWhileTheLogStartIsUnknown(String site) {
        SimulatedBrokers brokers = mesh.getSite(site).cluster.getBrokers();
        brokers.setBrokerCount(40);
        joinGroup(site);
        commitAndWait(site, 20);
        deleteRecordsWithoutWait(site, 30);
        brokers.failBroker(brokers.getLeaderId(mesh.getSite(site).findLog(PARTITION).partition), Duration.ofSeconds(5));

        commitAndWait(site, 40);

        mesh.simulation.advanceTime(Duration.ofSeconds(15));
        assertThat(fetchIndex("east")).isEqualTo(20);
    }

    /** A consumer that was reset to the log start can commit exactly that offset. */
    @ParameterizedTest
    @CsvSource({"30, 25", "25, 20", "40, 25"})
    void deletionAmongTheCommitsOfASiteWithoutAWorkerIsAGap(int startIndex, int expectedIndex) {
        joinGroup("harbor");
        commitAndWait("harbor", 20);
        mesh.getSite("harbor").killWorkers();
        List.of(25, 40, 50).forEach(index -> commitIndex("harbor", index));
        deleteRecordsBefore("harbor", startIndex);

        mesh.getSite("harbor").restoreWorkers();
        mesh.advanceSeconds(15);

        assertThat(fetchIndex("north")).isEqualTo(expectedIndex);
    }

    /** The consumer has read the deleted records. Its commits equal those of one that was stopped. */
    @Test
    void lateCommitOfRecordsThatWereReadBeforeTheirDeletionHoldsNoSite() {
        commitAndWait("harbor", 20);
        deleteRecordsBefore("harbor", 30);

        commitAndWait("harbor", 40);

        KnownBug.expectFailure(
                "read-records-become-gap",
                "but was: 20",
                () -> assertThat(fetchIndex("north")).isEqualTo(40));
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void failbackOfAnIdleGroupOntoARaisedPositionHasItsGap(boolean restartsWorkers) {
        commitAndWait("east", 10);
        commitAndWait("north", 10);
        deleteRecordsBefore("east", 30);
        assertThat(fetchIndex("east")).isEqualTo(30);
        if (restartsWorkers) {
            mesh.getSite("east").killWorkers();
            mesh.getSite("east").restoreWorkers();
        }

        commitAndWait("east", 40);

        assertThat(fetchIndex("north")).isEqualTo(10);
        assertThat(fetchIndex("harbor")).isEqualTo(10);
    }

    @Test
    void startOnARaisedPositionInARefilledCopyHasItsGap() {
        commitAndWait("east", 10);
        mesh.getSite("east").deleteCopy("north.orders");
        mesh.advanceSeconds(40);
        assertThat(mesh.getSite("east").findLog(PARTITION).getEndIndex())
                .as("refilled records")
                .isGreaterThan(40);
        deleteRecordsBefore("east", 30);

        commitAndWait("east", 40);

        assertThat(fetchIndex("north")).isEqualTo(10);
    }

    @Test
    void thirdSiteKeepsTheRecordsThatTheCopyOfAnAddedPartitionNeverGot() {
        mesh.getSite("harbor").feedStartsAtLogStart = true;
        joinGroup("harbor");
        commitAndWait("harbor", 10);
        mesh.getSite("harbor").coordinator.setSubscribedTopics(GROUP, List.of());
        mesh.isolateSite(mesh.getSite("harbor"));
        mesh.getSite("north").addPartition(SECOND_PARTITION.topic());
        mesh.advanceSeconds(70);
        partition = SECOND_PARTITION;
        deleteRecordsBefore("north", 30);
        mesh.restoreAll();
        mesh.advanceSeconds(30);

        CopyingSite harbor = mesh.getSite("harbor");
        for (long offset = 5; offset <= 10; offset += 5) {
            harbor.coordinator.commitOffset(
                    GROUP, harbor.findLog(partition).partition, new OffsetAndMetadata(offset, Optional.of(0), ""));
            mesh.advanceSeconds(10);
        }

        assertThat(fetchIndex("east")).isZero();
        int nextIndex = harbor.findLog(partition).log.getRecordHistory().stream()
                .filter(record -> record.offset() >= 10)
                .mapToInt(NumberedLog::decodeIndex)
                .findFirst()
                .orElseThrow();
        assertThat(fetchIndex("north")).isEqualTo(nextIndex).isGreaterThan(30);
    }

    @Test
    void restartAtTheLogStartAfterADeletionOfTheGroupHasItsGap() {
        commitAndWait("harbor", 10);
        CopyingSite harbor = mesh.getSite("harbor");
        harbor.coordinator.commitOffset(GROUP, harbor.findLog(partition).partition, null);
        deleteRecordsBefore("harbor", 30);

        commitAndWait("harbor", 40);

        assertThat(fetchIndex("north")).isEqualTo(10);
    }

    @Test
    void otherSitesFollowAResetOfAnOvertakenCommit() {
        commitAndWait("harbor", 20);
        deleteRecordsBefore("harbor", 30);

        resetAtHarbor(45);
        commitAndWait("harbor", 50);

        assertThat(fetchIndex("north")).isEqualTo(50);
    }

    @ParameterizedTest
    @CsvSource({"north", "harbor"})
    void lastOfFortyDeletionsHasItsGap(String site) {
        mesh.advanceSeconds(60);
        mesh.sites.forEach(
                each -> assertThat(each.findLog(PARTITION).getEndIndex()).isGreaterThan(123));
        commitAndWait(site, 3);
        for (int index = 3; index <= 120; index += 3) {
            deleteRecordsBefore(site, index + 1);
            commitAndWait(site, index + 3);
            // An irregular interval shows no running consumer.
            mesh.advanceSeconds(index % 2 * 20);
        }

        assertThat(fetchIndex("east")).isEqualTo(3);
        deleteRecordsBefore("east", 119);
        assertThat(fetchIndex("east")).isEqualTo(120);
    }

    @ParameterizedTest
    @CsvSource({"north, harbor, 250", "harbor, north, 250", "north, harbor, 1000", "harbor, north, 1000"})
    void deletionAfterEachCommitHoldsNoSite(String source, String target, int deletionDelayMs) {
        verifyDeletionsAfterCommits(source, target, deletionDelayMs);
    }

    @ParameterizedTest
    @CsvSource({"north, harbor", "harbor, north"})
    void deletionDirectlyAfterEachCommitHoldsNoSite(String source, String target) {
        KnownBug.expectFailure(
                "read-records-become-gap", "but was: 10", () -> verifyDeletionsAfterCommits(source, target, 0));
    }

    private void verifyDeletionsAfterCommits(String source, String target, int deletionDelayMs) {
        commitAndWait(source, 10);
        mesh.advanceSeconds(2);

        for (int index = 20; index <= 60; index += 4) {
            commitIndex(target, index);
            mesh.simulation.advanceTime(Duration.ofMillis(deletionDelayMs));
            deleteRecordsWithoutWait(target, index);
            mesh.simulation.advanceTime(Duration.ofMillis(10_450 - deletionDelayMs));
        }

        assertThat(fetchIndex(source)).isEqualTo(60);
        assertThat(fetchIndex("east")).isEqualTo(60);
    }

    @ParameterizedTest
    @CsvSource({"45, 50", "35, 10"})
    void onlyAForwardResetPassesTheDeletedRecords(int resetIndex, int expectedIndex) {
        commitAndWait("north", 10);
        deleteRecordsBefore("harbor", 30);
        commitAndWait("harbor", 40);

        resetAtHarbor(resetIndex);
        commitAndWait("harbor", 50);

        assertThat(fetchIndex("north")).isEqualTo(expectedIndex);
        assertThat(fetchIndex("east")).isEqualTo(expectedIndex);
    }

    @Test
    void otherSitesFollowAResetOfARaisedPosition() {
        commitAndWait("harbor", 5);
        commitAndWait("north", 10);
        deleteRecordsBefore("harbor", 30);

        resetAtHarbor(45);
        commitAndWait("harbor", 50);

        assertThat(fetchIndex("north")).isEqualTo(50);
        assertThat(fetchIndex("east")).isEqualTo(50);
    }

    @ParameterizedTest
    @CsvSource({"north, harbor", "harbor, north"})
    void startDirectlyAfterTheDeletionHasItsGap(String source, String target) {
        commitAndWait(source, 10);
        NumberedLog log = mesh.getSite(target).findLog(PARTITION);
        mesh.advanceSeconds(2);
        log.log.deleteRecordsBefore(log.getEntry(30).offset());
        mesh.advanceSeconds(1);

        commitAndWait(target, 40);

        assertThat(fetchIndex(source)).isEqualTo(10);
    }

    @ParameterizedTest
    @CsvSource({"north, harbor, east", "harbor, north, east", "east, harbor, north"})
    void otherSitesKeepTheRecordsBeforeARaisedSeed(String source, String target, String third) {
        seedPartition(source);
        deleteRecordsBefore(target, 30);
        assertThat(fetchIndex(target)).isEqualTo(30);

        commitAndWait(target, 40);
        commitAndWait(target, 50);
        assertThat(fetchIndex(source)).isZero();
        assertThat(fetchIndex(third)).isZero();

        commitAndWait(source, 55);
        assertThat(fetchIndex(target)).isEqualTo(55);
        assertThat(fetchIndex(third)).isEqualTo(55);
    }

    @ParameterizedTest
    @CsvSource({"north, harbor, 20, 20", "north, harbor, 30, 40", "harbor, north, 20, 20", "harbor, north, 30, 40"})
    void raisedSeedHoldsASiteOnlyAtARetainedRecord(String source, String target, int startIndex, int expectedIndex) {
        seedPartition(source);
        deleteRecordsBefore(source, startIndex);
        deleteRecordsBefore("east", startIndex);
        deleteRecordsBefore(target, 30);

        commitAndWait(target, 40);

        assertThat(fetchIndex(source)).isEqualTo(expectedIndex);
        assertThat(fetchIndex("east")).isEqualTo(expectedIndex);
    }

    @Test
    void recordsThatWereReadBeforeTheirDeletionHoldNoSite() {
        seedPartition("north");
        mesh.getSite("harbor").killWorkers();
        commitAndWait("harbor", 40);
        deleteRecordsBefore("harbor", 30);
        mesh.getSite("harbor").restoreWorkers();
        mesh.advanceSeconds(30);

        commitAndWait("harbor", 50);

        KnownBug.expectFailure(
                "read-records-become-gap",
                "but was: 0",
                () -> assertThat(fetchIndex("north")).isEqualTo(50));
    }

    @Test
    void seedOfAGroupThatHasNotMovedHoldsNoSite() {
        deleteRecordsBefore("harbor", 30);
        seedPartition("harbor");

        commitAndWait("harbor", 40);

        assertThat(fetchIndex("north")).isEqualTo(40);
        assertThat(fetchIndex("east")).isEqualTo(40);
    }

    @Test
    void otherSitesFollowAResetOfARaisedSeed() {
        seedPartition("north");
        deleteRecordsBefore("harbor", 30);

        resetAtHarbor(45);

        assertThat(fetchIndex("north")).isEqualTo(45);
        assertThat(fetchIndex("east")).isEqualTo(45);
    }

    @Test
    void otherSitesKeepTheRecordsBeforeTheRaisedSeedOfAnAddedPartition() {
        commitAndWait("north", 10);
        addSecondPartition();
        partition = SECOND_PARTITION;
        deleteRecordsBefore("harbor", 30);
        assertThat(fetchIndex("harbor")).isEqualTo(30);

        commitAndWait("harbor", 40);

        assertThat(fetchIndex("north")).isZero();
    }

    @Test
    void moveOfAnAssignedConsumerWithoutLeaderEpochsHasItsGap() {
        commitWithoutLeaderEpoch("north", 10);
        deleteRecordsBefore("harbor", 30);

        commitWithoutLeaderEpoch("harbor", 40);
        commitWithoutLeaderEpoch("harbor", 50);

        assertThat(fetchIndex("north")).isEqualTo(10);
        assertThat(fetchIndex("east")).isEqualTo(10);
    }

    @Test
    void otherSitesFollowAResetWhereAnAssignedConsumerHasNeverCommitted() {
        commitAndWait("north", 10);
        deleteRecordsBefore("harbor", 30);

        resetAtHarbor(45);

        assertThat(fetchIndex("north")).isEqualTo(45);
        commitWithoutLeaderEpoch("north", 45);
        commitAndWait("harbor", 50);
        assertThat(fetchIndex("east")).as("position after a reset at north too").isEqualTo(50);
    }

    @Test
    void seedOfAFurtherOriginAtTheGroupsOwnSiteHoldsNoSite() {
        mesh.getSite("harbor").addPartition(PARTITION.topic());
        deleteRecordsBefore("harbor", 30);
        partition = new OriginPartition("harbor", PARTITION.topic(), 0);
        commitAndWait("harbor", 5);
        partition = PARTITION;
        assertThat(fetchIndex("north")).isZero();

        commitAndWait("harbor", 40);

        assertThat(fetchIndex("north")).isEqualTo(40);
    }

    /** Runs a member at {@code siteName} that commits only in another partition of the topic. */
    private void seedPartition(String siteName) {
        addSecondPartition();
        CopyingSite site = mesh.getSite(siteName);
        joinGroup(siteName);
        partition = SECOND_PARTITION;
        commitAndWait(siteName, 5);
        partition = PARTITION;
        site.coordinator.setSubscribedTopics(GROUP, List.of());
        mesh.advanceSeconds(10);
    }

    private void addSecondPartition() {
        mesh.getSite("north").addPartition(SECOND_PARTITION.topic());
        mesh.advanceSeconds(70);
        mesh.sites.forEach(
                site -> assertThat(site.findLog(SECOND_PARTITION).getEndIndex()).isGreaterThan(60));
    }

    private void resetAtHarbor(int index) {
        commitWithoutLeaderEpoch("harbor", index);
    }

    private void commitWithoutLeaderEpoch(String site, int index) {
        NumberedLog log = mesh.getSite(site).findLog(partition);
        mesh.getSite(site).coordinator.commitOffset(GROUP, log.partition, new OffsetAndMetadata(log.toOffset(index)));
        mesh.advanceSeconds(30);
    }

    private void joinGroup(String siteName) {
        CopyingSite site = mesh.getSite(siteName);
        site.coordinator.setSubscribedTopics(
                GROUP, List.of(site.findLog(PARTITION).partition.topic()));
    }

    private void deleteRecordsBefore(String site, int index) {
        deleteRecordsWithoutWait(site, index);
        mesh.advanceSeconds(10);
    }

    private void deleteRecordsWithoutWait(String site, int index) {
        NumberedLog log = mesh.getSite(site).findLog(partition);
        log.log.deleteRecordsBefore(log.getEntry(index).offset());
    }

    private void commitAndWait(String site, int index) {
        commitIndex(site, index);
        mesh.advanceSeconds(30);
    }

    private void commitIndex(String site, int index) {
        NumberedLog log = mesh.getSite(site).findLog(partition);
        mesh.getSite(site)
                .coordinator
                .commitOffset(GROUP, log.partition, new OffsetAndMetadata(log.toOffset(index), Optional.of(0), ""));
    }

    private int fetchIndex(String site) {
        NumberedLog log = mesh.getSite(site).findLog(partition);
        return log.toIndex(
                mesh.getSite(site).coordinator.fetchOffset(GROUP, log.partition).offset());
    }
}
