package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.SimulatedLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Positions in copies that hold a lost tail or adopted records. */
class OriginHistoryMoveTest {
    private static final String GROUP = "billing";
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);
    private static final int BACKUP_END_INDEX = 20;

    private final CopyingMesh mesh = new CopyingMesh(1);
    private final CopyingSite north = mesh.getSite("north");
    private final CopyingSite harbor = mesh.getSite("harbor");
    private final CopyingSite east = mesh.getSite("east");

    private boolean restoreReusesEpoch;

    @BeforeEach
    void createTopic() {
        mesh.sites.forEach(site -> site.feedValidatesEpoch = true);
        north.addPartition(PARTITION.topic());
        north.producedTopics.clear();
    }

    /** The replacement of the tail is longer than the tail when the group's coordinator answers again. */
    @Test
    void transactionThatWaitsForItsCoordinatorCommitsNoOffsetOfALostTail() {
        produceRecords(20);
        NumberedLog origin = north.findLog(PARTITION);
        long divergenceOffset = origin.log.getEndOffset();
        runConsumer(harbor, 10);
        int tailEndIndex = produceRecords(20);
        List<Long> translations = new ArrayList<>();
        north.coordinator.listener = (commit, recordOffset, replacesOffset) -> translations.add(commit.offset());
        // A new worker's transactions have a timeout of 12 s.
        north.killWorkers();
        north.restoreWorkers();
        mesh.advanceSeconds(5);
        north.coordinator.serviceTime = Duration.ofSeconds(9);
        commitIndex(harbor, tailEndIndex);
        mesh.advanceSeconds(2);

        origin.log.truncate(divergenceOffset);
        origin.appendRecords(40);
        north.coordinator.serviceTime = Duration.ZERO;
        mesh.advanceSeconds(20);

        assertThat(translations).containsOnly(divergenceOffset);
    }

    @Test
    void restoreKeepsTheGapOfARaisedStart() {
        restoreAfterRaisedStart();

        assertThat(fetchIndex(east)).isEqualTo(BACKUP_END_INDEX);
    }

    @Test
    void commitAtARestoredOriginKeepsTheGapOfARaisedStart() {
        int endIndex = restoreAfterRaisedStart();

        runConsumer(north, endIndex);

        assertThat(fetchIndex(east)).isEqualTo(BACKUP_END_INDEX);
    }

    @Test
    void laterMovesKeepTheGapInTheLostTailAndDoNotHoldTheOrigin() {
        int endIndex = restoreAfterRaisedStart();
        runConsumer(north, endIndex);

        runConsumer(harbor, endIndex + 3);
        assertThat(List.of(north, east)).map(this::fetchIndex).containsExactly(endIndex + 3, BACKUP_END_INDEX);

        runConsumer(north, endIndex + 6);
        assertThat(List.of(harbor, east)).map(this::fetchIndex).containsExactly(endIndex + 6, BACKUP_END_INDEX);

        runConsumer(east, endIndex + 8);
        runConsumer(north, endIndex + 10);
        assertThat(mesh.sites).map(this::fetchIndex).containsOnly(endIndex + 10);
    }

    @Test
    void commitAtALowerOffsetOfTheReplacementKeepsTheGapOfARaisedStart() {
        raiseStartInTail().run();
        int endIndex = produceRecords(5);

        runConsumer(harbor, endIndex);

        assertThat(fetchIndex(east)).isEqualTo(BACKUP_END_INDEX);
    }

    @Test
    void commitBeforeTheDivergenceIsKnownKeepsTheGapOfARaisedStart() {
        Runnable restore = raiseStartInTail();
        harbor.feedStalled = true;
        restore.run();
        NumberedLog origin = north.findLog(PARTITION);
        origin.appendRecords(20);
        runConsumer(north, origin.getEndIndex());
        harbor.feedStalled = false;
        int endIndex = produceRecords(10);

        runConsumer(north, endIndex - 5);
        assertThat(fetchIndex(east)).isEqualTo(BACKUP_END_INDEX);

        runConsumer(harbor, endIndex);
        assertThat(fetchIndex(east)).isEqualTo(BACKUP_END_INDEX);
    }

    /** The deleted records of the replacement have lower origin offsets than the position in the lost tail. */
    @ParameterizedTest
    @CsvSource({"harbor, harbor", "harbor, north", "east, harbor", "north, harbor"})
    void otherSitesKeepTheDeletedReplacementOfATailThatTheGroupHasRead(String tailSite, String raisedSite) {
        int tailEndIndex = produceRecords(40);
        Runnable restore = commitAndBackUpNorth();
        runConsumer(mesh.getSite(tailSite), tailEndIndex);
        restore.run();
        int endIndex = produceRecords(15);
        CopyingSite raised = mesh.getSite(raisedSite);
        deleteRecordsBefore(raised, tailEndIndex + 5);

        for (int index : List.of(endIndex - 5, endIndex - 1)) {
            runConsumer(raised, index);
            assertThat(mesh.sites)
                    .filteredOn(site -> !site.equals(raised))
                    .map(this::fetchIndex)
                    .containsOnly(tailEndIndex);
        }

        runConsumer(east, endIndex);
        assertThat(mesh.sites).map(this::fetchIndex).containsOnly(endIndex);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void otherSitesStayAtADeletionWithinAReplacement(boolean reusesEpoch) {
        deleteWithinReplacement(reusesEpoch, 120);

        assertThat(fetchIndex(east)).isEqualTo(120);
    }

    /** The group has read only the replacement, whose leader epoch and offsets the tail has too. */
    @Test
    void deletedLostTailIsUnreadAlthoughTheGroupHasPassedItsOffsets() {
        restoreReusesEpoch = true;
        produceRecords(30);
        commitAndBackUpNorth().run();
        int endIndex = produceRecords(30);
        runConsumer(north, BACKUP_END_INDEX + 15);
        deleteRecordsBefore(harbor, endIndex - 5);

        runConsumer(harbor, endIndex - 1);
        runConsumer(harbor, endIndex);

        assertThat(fetchIndex(east)).isEqualTo(BACKUP_END_INDEX);
    }

    /** The group has read only the tail, whose leader epoch and offsets the deleted records of the replacement have too. */
    @ParameterizedTest
    @ValueSource(strings = {"north", "harbor"})
    void deletedReplacementIsUnreadAlthoughTheGroupHasPassedItsOffsets(String raisedSite) {
        restoreReusesEpoch = true;
        int tailEndIndex = produceRecords(40);
        Runnable restore = commitAndBackUpNorth();
        runConsumer(east, tailEndIndex);
        restore.run();
        int endIndex = produceRecords(15);
        deleteRecordsBefore(mesh.getSite(raisedSite), endIndex - 5);

        runConsumer(mesh.getSite(raisedSite), endIndex - 1);

        assertThat(fetchIndex(east)).isEqualTo(tailEndIndex);
        assertThat(fetchIndex(harbor)).isLessThanOrEqualTo(raisedSite.equals("north") ? tailEndIndex : endIndex);
    }

    /** Index 59 of the replacement has the leader epoch and offset of index 39, the last record of the tail. */
    @ParameterizedTest
    @CsvSource({"38, 99", "39, 99", "40, 99", "58, 46", "59, 46", "60, 46"})
    void originPassesNoDeletionThatEndsAtTheCoordinatesOfTheTailEnd(int logStartIndex, int expectedIndex) {
        raiseStartAfterReadingReplacement(logStartIndex);

        runConsumer(east, 99);

        assertThat(fetchIndex(north)).isEqualTo(expectedIndex);
    }

    /** The position before index 60 has the leader epoch and offset of the tail's end. */
    @Test
    void commitAtTheCoordinatesOfTheTailEndKeepsTheDeletedTailUnread() {
        raiseStartAfterReadingReplacement(40);

        runConsumer(east, 60);

        KnownBug.expectFailure(
                "raised-start-after-restored-origin",
                "but was: 40",
                () -> assertThat(fetchIndex(harbor)).isEqualTo(BACKUP_END_INDEX));
    }

    /** The commit at the origin's log start has no leader epoch or history ID. */
    @Test
    void startAtTheRaisedLogStartOfARestoredOriginKeepsALostTailUnread() {
        restoreWithTailOnlyAtEast(() -> {});
        NumberedLog origin = north.findLog(PARTITION);
        origin.appendRecords(55);
        mesh.advanceSeconds(30);
        assertThat(List.of(north, east))
                .map(site -> site.findLog(PARTITION).getEndIndex())
                .containsOnly(95);
        runConsumer(north, 70);
        assertThat(fetchIndex(east)).isEqualTo(BACKUP_END_INDEX);
        deleteRecordsBefore(north, 85);

        north.coordinator.setSubscribedTopics(GROUP, List.of(PARTITION.topic()));
        north.coordinator.commitOffset(GROUP, origin.partition, new OffsetAndMetadata(origin.toOffset(85)));
        mesh.advanceSeconds(30);

        assertThat(fetchIndex(east)).isEqualTo(BACKUP_END_INDEX);
    }

    /** East gets no record of the replacement, and its checkpoints only after the recreation. */
    @Test
    void recreationBeforeACopyHasFoundARestoreKeepsItsLostTailUnread() {
        restoreWithTailOnlyAtEast(() -> {
            mesh.isolateSite(east);
            east.feedStalled = true;
        });
        north.findLog(PARTITION).appendRecords(30);
        mesh.advanceSeconds(30);
        runConsumer(north, north.findLog(PARTITION).getEndIndex());
        north.recreateTopic(PARTITION.topic());
        north.producedTopics.clear();
        north.findLog(PARTITION).appendRecords(10);
        mesh.advanceSeconds(30);
        runConsumer(north, north.findLog(PARTITION).getEndIndex());
        NumberedLog copy = east.findLog(PARTITION);
        long tailStartOffset = copy.toOffset(BACKUP_END_INDEX);
        long tailEndOffset = copy.log.getEndOffset();

        east.feedStalled = false;
        mesh.restoreAll();
        mesh.advanceSeconds(30);

        assertThat(copy.log.getEndOffset()).isGreaterThanOrEqualTo(tailEndOffset + 10);
        assertThat(east.coordinator.fetchOffset(GROUP, copy.partition).offset()).isEqualTo(tailStartOffset);
    }

    /** Index 45 of the replacement has the leader epoch and offset of index 25 of the tail. */
    @Test
    void otherSitesPassNoDeletionAtReusedCoordinates() {
        deleteWithinReplacement(true, 45);

        assertThat(fetchIndex(east)).isLessThanOrEqualTo(45);
        KnownBug.expectFailure(
                "raised-start-in-replacement",
                "but was: 25",
                () -> assertThat(fetchIndex(east)).isEqualTo(45));
    }

    @Test
    void otherSitesKeepTheDeletedReplacementOfATailThatTheGroupHasReadAtTheOrigin() {
        restoreAfterReadingTail();
        int endIndex = produceRecords(15);
        deleteRecordsBefore(north, endIndex - 10);

        runConsumer(north, endIndex);

        assertThat(fetchIndex(east)).isEqualTo(endIndex - 15);
    }

    @Test
    void formerSiteThatAGapKeepsBehindALaterRunIsNotReady() {
        int tailEndIndex = produceRecords(40);
        Runnable restore = commitAndBackUpNorth();
        runConsumer(harbor, tailEndIndex);
        restore.run();
        int endIndex = produceRecords(15);
        deleteRecordsBefore(north, tailEndIndex + 5);
        runConsumer(north, endIndex);
        assertThat(fetchIndex(harbor)).isEqualTo(tailEndIndex);

        assertThat(new SimulatedCommands(mesh).runFailover(harbor, GROUP, Duration.ofSeconds(15)))
                .isFalse();

        runConsumer(harbor, endIndex);
        assertThat(mesh.sites)
                .allMatch(site -> new SimulatedCommands(mesh).runFailover(site, GROUP, Duration.ofSeconds(15)));
    }

    @ParameterizedTest
    @CsvSource({"east, 45, 95", "east, 40, 95", "north, 40, 95", "east, 30, 30"})
    void onlyCopyOfALostTailFollowsAGroupOnceThatHasReadIt(String tailSite, int readEndIndex, int expectedIndex) {
        produceRecords(BACKUP_END_INDEX);
        Runnable restore = commitAndBackUpNorth();
        NumberedLog origin = north.findLog(PARTITION);
        harbor.feedStalled = true;
        mesh.advanceSeconds(3);
        origin.appendRecords(20);
        mesh.advanceSeconds(10);
        assertThat(List.of(north, east))
                .map(site -> site.findLog(PARTITION).getEndIndex())
                .containsOnly(40);
        runConsumer(mesh.getSite(tailSite), Math.min(readEndIndex, 40));
        restore.run();
        harbor.feedStalled = false;
        origin.appendRecords(55);
        mesh.advanceSeconds(30);
        assertThat(east.findLog(PARTITION).getEndIndex()).isEqualTo(95);
        if (readEndIndex > 40) {
            runConsumer(east, readEndIndex);
        }

        NumberedLog copy = harbor.findLog(PARTITION);
        harbor.coordinator.commitOffset(
                GROUP, copy.partition, new OffsetAndMetadata(copy.log.getEndOffset(), Optional.of(0), ""));
        mesh.advanceSeconds(30);

        assertThat(fetchIndex(east)).isEqualTo(expectedIndex);
    }

    @Test
    void recordFilterDropsNoRecordOfAGapInTheBacklog() {
        produceRecords(5);
        harbor.feedStalled = true;
        mesh.advanceSeconds(3);
        NumberedLog origin = north.findLog(PARTITION);
        origin.appendRecords(120);
        assertThat(origin.getEndIndex()).isGreaterThan(120);
        assertThat(harbor.findLog(PARTITION).getEndIndex()).isLessThan(20);
        runConsumer(north, 20);
        deleteRecordsBefore(east, 110);

        runConsumer(east, 120);

        assertThat(harbor.readUnclampedOffset(GROUP)).isEqualTo(origin.toOffset(20));
    }

    @Test
    void copyFollowsAGroupThatHasReadTheLostTail() {
        restoreAfterReadingTail();
        int endIndex = produceRecords(100);

        runConsumer(north, endIndex);

        assertThat(fetchIndex(east)).isEqualTo(endIndex);
    }

    @Test
    void copyFollowsAGroupThatFirstCommitsItsRestoredOffset() {
        restoreAfterReadingTail();
        runConsumer(north, BACKUP_END_INDEX);
        int endIndex = produceRecords(100);

        runConsumer(north, endIndex);

        assertThat(fetchIndex(east)).isEqualTo(endIndex);
    }

    @Test
    void copyFollowsAMemberThatRereadsRecordsBeforeTheLostTail() {
        int tailEndIndex = produceRecords(40);
        north.coordinator.setSubscribedTopics(GROUP, List.of(PARTITION.topic()));
        commitIndex(north, 10);
        mesh.advanceSeconds(15);
        Runnable restore = backUpNorth();
        runConsumer(north, tailEndIndex);
        restore.run();
        north.coordinator.setSubscribedTopics(GROUP, List.of(PARTITION.topic()));
        assertThat(fetchIndex(north)).isEqualTo(10);

        commitIndex(north, 15);
        int endIndex = produceRecords(100);
        runConsumer(north, endIndex);

        assertThat(fetchIndex(east)).isEqualTo(endIndex);
    }

    @Test
    void rewindAtARestoredOriginReachesTheCopies() {
        restoreAfterReadingTail();
        runConsumer(north, BACKUP_END_INDEX);
        assertThat(fetchIndex(east)).isEqualTo(40);

        runConsumer(north, 5);

        assertThat(mesh.sites).map(this::fetchIndex).containsOnly(5);
    }

    @Test
    void firstCommitAmongAdoptedRecordsReachesTheOrigin() {
        adoptRecordsAtEast();

        runConsumer(east, 60, 0);

        assertThat(fetchIndex(north)).isEqualTo(60);
    }

    @Test
    void commitAmongAdoptedRecordsReachesTheOriginAfterAMove() {
        adoptRecordsAtEast();
        runConsumer(north, 10);
        assertThat(fetchIndex(east)).isEqualTo(10);

        runConsumer(east, 60, 0);

        assertThat(mesh.sites).map(this::fetchIndex).containsOnly(60);
    }

    @Test
    void commitAmongAdoptedRecordsIsKeptWhileTheOriginIsUnreachable() {
        adoptRecordsAtEast();
        runConsumer(north, 10);
        north.killWorkers();

        runConsumer(east, 60);
        east.killWorkers();
        east.restoreWorkers();
        mesh.advanceSeconds(30);
        assertThat(fetchIndex(east)).isEqualTo(60);

        north.restoreWorkers();
        mesh.advanceSeconds(30);
        assertThat(mesh.sites).map(this::fetchIndex).containsOnly(60);
    }

    @Test
    void furtherCommitAtTheOriginReplacesOneAmongAdoptedRecords() {
        adoptRecordsAtEast();
        runConsumer(north, 10);
        runConsumer(east, 60, 0);

        runConsumer(north, 90);

        assertThat(mesh.sites).map(this::fetchIndex).containsOnly(90);
    }

    @ParameterizedTest
    @CsvSource({"150, false", "150, true", "210, false", "210, true"})
    void otherSitesKeepTheAdoptedRecordsThatWereDeletedUnread(int index, boolean originUnreachable) {
        adoptRecordsAtEast();
        produceRecords(20);
        runConsumer(north, 10);
        deleteRecordsBefore(east, 100);
        if (originUnreachable) {
            north.killWorkers();
        }

        runConsumer(east, index);
        north.restoreWorkers();
        mesh.advanceSeconds(30);
        assertThat(List.of(north, harbor, east)).map(this::fetchIndex).containsExactly(10, 10, index);

        runConsumer(east, 215);
        assertThat(List.of(north, harbor)).map(this::fetchIndex).containsOnly(10);

        deleteRecordsBefore(north, 100);
        assertThat(fetchIndex(north)).as("index after the same deletion").isEqualTo(215);
    }

    @ParameterizedTest
    @CsvSource({"200, east", "210, east", "210, north"})
    void copyKeepsTheAdoptedRecordsOfAnotherSitesGap(int index, String readingSite) {
        adoptRecordsAtEast();
        produceRecords(20);
        runConsumer(north, 100);
        deleteRecordsBefore(harbor, 110);

        runConsumer(harbor, index);
        assertThat(List.of(north, east)).map(this::fetchIndex).containsOnly(100);

        runConsumer(mesh.getSite(readingSite), 115);
        assertThat(mesh.sites).map(this::fetchIndex).containsOnly(index);
    }

    @Test
    void gapHoldsNoCopyThatHasDeletedThoseAdoptedRecords() {
        adoptRecordsAtEast();
        produceRecords(20);
        runConsumer(north, 100);
        deleteRecordsBefore(harbor, 110);
        runConsumer(harbor, 210);

        deleteRecordsBefore(east, 110);

        assertThat(List.of(north, east)).map(this::fetchIndex).containsExactly(100, 210);
    }

    @Test
    void otherSitesKeepTheAdoptedRecordsThatTheGroupsOwnSiteDeleted() {
        adoptRecordsAtEast();
        runConsumer(east, 60);
        deleteRecordsBefore(east, 100);

        runConsumer(east, 150);

        assertThat(List.of(north, harbor)).map(this::fetchIndex).containsOnly(60);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionOfReadAdoptedRecordsHoldsNoSite(boolean restartsWorkers) {
        adoptRecordsAtEast();
        produceRecords(20);
        runConsumer(north, 110);
        deleteRecordsBefore(east, 100);
        if (restartsWorkers) {
            east.killWorkers();
            east.restoreWorkers();
            mesh.advanceSeconds(15);
        }

        runConsumer(east, 150);
        assertThat(mesh.sites).map(this::fetchIndex).containsOnly(150);

        deleteRecordsBefore(east, 140);
        runConsumer(east, 210);
        assertThat(mesh.sites).map(this::fetchIndex).containsOnly(210);
    }

    /** The tail has the indexes 20 to 39, and its replacement 40 to 99. The group has read 40 to 45, and none of the tail. */
    private void raiseStartAfterReadingReplacement(int logStartIndex) {
        restoreReusesEpoch = true;
        produceRecords(40);
        commitAndBackUpNorth().run();
        produceRecords(60);
        runConsumer(north, 46);
        deleteRecordsBefore(east, logStartIndex);
    }

    /** The tail has the indexes 20 to 39. Harbor deletes five records from {@code readEndIndex} on, and the group continues there. */
    private void deleteWithinReplacement(boolean reusesEpoch, int readEndIndex) {
        restoreReusesEpoch = reusesEpoch;
        produceRecords(40);
        commitAndBackUpNorth().run();
        int endIndex = produceRecords(100);
        runConsumer(harbor, readEndIndex);
        assertThat(fetchIndex(east)).isEqualTo(readEndIndex);
        deleteRecordsBefore(harbor, readEndIndex + 5);
        runConsumer(harbor, endIndex);
    }

    /** Returns the index up to which the group has read the replacement at Harbor. */
    private int restoreAfterRaisedStart() {
        raiseStartInTail().run();
        int endIndex = produceRecords(30) - 10;
        runConsumer(harbor, endIndex);
        return endIndex;
    }

    /** The group reads only the last of ten records at Harbor. Returns the task that makes North lose them. */
    private Runnable raiseStartInTail() {
        int tailEndIndex = produceRecords(30);
        Runnable restore = commitAndBackUpNorth();
        deleteRecordsBefore(harbor, tailEndIndex - 1);
        runConsumer(harbor, tailEndIndex);
        return restore;
    }

    private void deleteRecordsBefore(CopyingSite site, int index) {
        NumberedLog log = site.findLog(PARTITION);
        assertThat(log.getEndIndex()).isGreaterThan(index);
        log.log.deleteRecordsBefore(log.getEntry(index).offset());
        mesh.advanceSeconds(14);
    }

    private void restoreAfterReadingTail() {
        int tailEndIndex = produceRecords(40);
        Runnable restore = commitAndBackUpNorth();
        runConsumer(north, tailEndIndex);
        restore.run();
    }

    /** The tail has the indexes 20 to 39, and its replacement has the same leader epoch. */
    private void restoreWithTailOnlyAtEast(Runnable beforeRestore) {
        restoreReusesEpoch = true;
        produceRecords(BACKUP_END_INDEX);
        Runnable restore = commitAndBackUpNorth();
        Runnable restoreHistories = north.backUpHistories();
        NumberedLog origin = north.findLog(PARTITION);
        origin.log.electLeader();
        harbor.feedStalled = true;
        mesh.advanceSeconds(3);
        origin.appendRecords(20);
        mesh.advanceSeconds(10);
        assertThat(List.of(north, east))
                .map(site -> site.findLog(PARTITION).getEndIndex())
                .containsOnly(40);
        beforeRestore.run();
        north.stopSite();
        restoreHistories.run();
        restore.run();
        harbor.feedStalled = false;
    }

    /** Returns the task that restores the backup. */
    private Runnable commitAndBackUpNorth() {
        runConsumer(north, BACKUP_END_INDEX);
        return backUpNorth();
    }

    private Runnable backUpNorth() {
        SimulatedLog stateLog = north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        long stateEndOffset = stateLog.getEndOffset();
        long commitsEndOffset =
                north.coordinator.getLog(GroupRecord.TOPIC, GROUP).getEndOffset();
        return () -> {
            north.stopSite();
            north.coordinator.truncateLog(GROUP, commitsEndOffset);
            stateLog.truncate(stateEndOffset);
            north.findLog(PARTITION).truncateTail(BACKUP_END_INDEX, restoreReusesEpoch);
            north.restoreWorkers();
            mesh.advanceSeconds(30);
        };
    }

    private void adoptRecordsAtEast() {
        north.findLog(PARTITION).appendRecords(200);
        east.adoptCopy(PARTITION);
        assertThat(List.of(north, east))
                .map(site -> site.findLog(PARTITION).getEndIndex())
                .containsOnly(200);
        mesh.advanceSeconds(30);
    }

    /** Waits until {@code count} new records are copied, and returns the end index. */
    private int produceRecords(int count) {
        north.findLog(PARTITION).appendRecords(count);
        mesh.advanceSeconds(30);
        int endIndex = north.findLog(PARTITION).getEndIndex();
        assertThat(mesh.sites)
                .map(site -> site.findLog(PARTITION).getEndIndex())
                .containsOnly(endIndex);
        return endIndex;
    }

    private void runConsumer(CopyingSite site, int index) {
        runConsumer(site, index, 1);
    }

    /** A member joins at {@code site}, commits the position before record {@code index}, and leaves. */
    private void runConsumer(CopyingSite site, int index, int leaveDelaySeconds) {
        NumberedLog log = site.findLog(PARTITION);
        site.coordinator.setSubscribedTopics(GROUP, List.of(log.partition.topic()));
        mesh.advanceSeconds(1);
        commitIndex(site, index);
        mesh.advanceSeconds(leaveDelaySeconds);
        site.coordinator.setSubscribedTopics(GROUP, List.of());
        mesh.advanceSeconds(30);
    }

    private void commitIndex(CopyingSite site, int index) {
        NumberedLog log = site.findLog(PARTITION);
        site.coordinator.commitOffset(
                GROUP,
                log.partition,
                new OffsetAndMetadata(
                        log.toOffset(index), Optional.of(log.getEntry(index - 1).leaderEpoch()), ""));
    }

    private int fetchIndex(CopyingSite site) {
        NumberedLog log = site.findLog(PARTITION);
        return log.toIndex(site.coordinator.fetchOffset(GROUP, log.partition).offset());
    }
}
