package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that has lost commits or stored state, to a restore or to the deletion of the state topic, moves no position. */
class StateLossTest extends CommitScenario {
    private record Backup(SimulatedSite site, long offsetsEndOffset, long stateEndOffset) {}

    @Test
    void restoredSiteRegainsItsLaterCommit() {
        Backup backup = commitAndBackUp(east, 200);
        commitAndWait(east, 900);

        restoreBackup(backup);

        assertPositions(900, 900, 900);
    }

    @Test
    void consumerThatRepeatsRecordsAtARestoredSiteLowersNoOtherSite() {
        Backup backup = commitAndBackUp(east, 200);
        commitAndWait(east, 900);
        east.joinGroup(GROUP, SimulatedMesh.SITE_NAMES);
        restoreBackup(backup, () -> east.commitPosition(GROUP, ORIGIN, 210), 3);

        commitAndWait(east, 220);
        assertPositions(900, 220, 900);

        commitAndWait(east, 950);
        assertPositions(950, 950, 950);
    }

    @Test
    void restoredSiteRegainsItsLaterRewind() {
        Backup backup = commitAndBackUp(east, 500);
        commitAndWait(east, 20);

        restoreBackup(backup);
        assertPositions(20, 20, 20);

        commitAndWait(east, 30);
        assertPositions(30, 30, 30);
    }

    /** Its log may have other records at the lost offsets, so it keeps the restored commit. */
    @Test
    void restoredOriginLowersNoCopyUntilItsGroupCommits() {
        restoreOriginFromEarlierLeaderEpoch();
        assertPositions(200, 900, 900);

        commitAndWait(north, 210);
        assertPositions(210, 210, 210);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ownRewindSurvivesTheLossOfTheState(boolean compacted) {
        commitAndWait(east, 500);
        mesh.advanceSeconds(10);
        commitAndWait(north, 20);
        commitAndWait(north, 120);
        mesh.advanceSeconds(10);
        assertPositions(120, 120, 120);
        north.coordinator.listener = (commit, recordOffset, replacesOffset) ->
                assertThat(commit.offset()).as("translation at north").isEqualTo(120);

        deleteState(north, compacted);
        mesh.advanceSeconds(15);

        assertPositions(120, 120, 120);
        mesh.sites.forEach(site -> assertThat(site.getProblemKinds()).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void progressAfterAnotherSitesRewindSurvivesTheLossOfTheState(boolean compacted) {
        commitAndWait(north, 20);
        for (long offset = 100; offset <= 800; offset += 100) {
            commitAndWait(east, offset);
        }

        deleteState(east, compacted);
        commitAndWait(east, 850);
        commitAndWait(east, 900);
        assertPositions(900, 900, 900);

        mesh.advanceSeconds(15);
        assertPositions(900, 900, 900);
        mesh.sites.forEach(site -> assertThat(site.getProblemKinds()).isEmpty());
    }

    /** Harbor knows East's run with its start ID, and North first receives it without one. */
    @Test
    void exportsEndAlthoughThePeersKnowARunWithDifferentStartIds() {
        east.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(2);
        commitAndWait(north, 110);
        mesh.isolateSite(north);
        commitAndWait(east, 200);
        deleteState(east, false);
        mesh.isolateSite(east);
        mesh.advanceSeconds(5);
        mesh.restoreAll();
        mesh.advanceSeconds(30);

        assertThat(new SimulatedCommands(mesh, report -> {})
                        .describeGroup(east, GROUP)
                        .orElseThrow()
                        .getUnchangedMs())
                .isGreaterThan(15_000);
        assertPositions(200, 200, 200);
        mesh.sites.forEach(site -> assertThat(site.getProblemKinds()).isEmpty());
    }

    @Test
    void progressAfterARewindSurvivesTheLossOfTheStatesTail() {
        mesh.advanceSeconds(12);
        SimulatedLog stateLog = east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        long stateEndOffset = stateLog.getEndOffset();
        commitAndWait(north, 20);
        commitAndWait(east, 800);
        mesh.advanceSeconds(10);

        east.killWorkers();
        stateLog.truncate(stateEndOffset);
        east.restoreWorkers();
        mesh.advanceSeconds(15);

        assertPositions(800, 800, 800);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupThatStartedOnATranslatedRewindContinuesItAfterTheLossOfTheState(boolean commitsFirst) {
        commitAndWait(north, 20);
        east.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(2);

        deleteState(east, false);
        mesh.advanceSeconds(commitsFirst ? 0 : 10);
        commitAndWait(east, 800);
        mesh.advanceSeconds(10);

        assertPositions(20, 800, 20);
        mesh.sites.forEach(site -> assertThat(site.getProblemKinds()).isEmpty());
    }

    @Test
    void rewindOfATranslationIsNoConflictAfterTheLossOfTheState() {
        mesh.cutLink(north, east);
        east.killWorkers();
        east.commitPosition(GROUP, ORIGIN, 20);

        deleteState(east, false);
        mesh.advanceSeconds(5);
        assertThat(harbor.getProblemKinds()).containsExactlyElementsOf(List.<String>of());

        commitAndWait(north, 110);
        mesh.restoreAll();
        mesh.advanceSeconds(15);
        assertPositions(20, 20, 20);
    }

    @Test
    void ownRewindThatAnotherSiteContinuedSurvivesTheLossOfTheStatesTail() {
        Backup backup = commitAndBackUp(north, 500);
        commitAndWait(north, 20);
        commitAndWait(east, 30);
        mesh.advanceSeconds(10);

        mesh.isolateSite(north);
        north.killWorkers();
        north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).truncate(backup.stateEndOffset());
        restartWorkers(north);
        assertPositions(30, 30, 30);

        mesh.restoreAll();
        mesh.advanceSeconds(10);
        commitAndWait(east, 40);
        assertPositions(40, 40, 40);
    }

    @Test
    void translatedRewindIsRecognizedAfterATakeoverHasAppendedMarkers() {
        east.setEndOffset(ORIGIN, 20);
        commitAndWait(north, 20);
        east.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(2);

        east.markerCount = 2;
        deleteState(east, false);
        mesh.advanceSeconds(10);
        east.setEndOffset(ORIGIN, 1_000);
        commitAndWait(east, 800);

        assertPositions(20, 800, 20);
    }

    @Test
    void translatedRewindSurvivesTheLossOfTheStateWhileItsSourceIsUnreachable() {
        mesh.cutLink(north, east);
        commitAndWait(east, 20);
        mesh.cutLink(east, harbor);

        deleteState(harbor, false);
        mesh.advanceSeconds(5);

        assertPositions(100, 20, 20);
    }

    @Test
    void takeoverAfterACopysDeletionLowersNoOtherSite() {
        commitAndBackUp(east, 200);
        commitAndWait(east, 900);

        east.killWorkers();
        east.coordinator.commitOffset(GROUP, east.getPartition(ORIGIN), null);
        TopicCatalog catalog = east.catalog.get();
        Map<String, RemoteTopic> copies = new HashMap<>(catalog.remoteTopics());
        copies.compute(
                "north.orders", (name, copy) -> new RemoteTopic(copy.origin(), name, new Uuid(2, 2), 1, 1 << 20, true));
        east.catalog.set(new TopicCatalog(true, catalog.exportedTopics(), copies, Map.of()));
        east.restoreWorkers();
        mesh.advanceSeconds(10);

        assertPositions(900, 900, 900);
    }

    @Test
    void expiryOfARestoredOffsetLowersNoOtherSite() {
        Backup backup = commitAndBackUp(east, 200);
        commitAndWait(east, 900);

        restoreBackup(backup, () -> east.coordinator.commitOffset(GROUP, east.getPartition(ORIGIN), null), 15);

        assertThat(north.fetchPosition(GROUP, ORIGIN)).isEqualTo(900);
        assertThat(harbor.fetchPosition(GROUP, ORIGIN)).isEqualTo(900);
    }

    @Test
    void seedOfARebuiltSiteReplacesNoCommit() {
        commitAndWait(east, 900);
        restoreBackup(
                new Backup(east, 0, 0),
                () -> {
                    mesh.isolateSite(east);
                    east.joinGroup(GROUP, SimulatedMesh.SITE_NAMES);
                    east.commitPosition(GROUP, "east", 7);
                },
                10);

        mesh.restoreAll();
        mesh.advanceSeconds(15);

        assertPositions(900, 900, 900);
    }

    @Test
    void moveIsTranslatedWhileItsVersionCannotBeStoredAndSurvivesATakeover() {
        SimulatedLog stateLog = north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        stateLog.setHealth(SimulatedLog.Health.LEADERLESS);
        commitAndWait(east, 200);
        commitAndWait(east, 300);
        assertPositions(300, 300, 300);

        mesh.isolateSite(north);
        north.killWorkers();
        stateLog.setHealth(SimulatedLog.Health.WRITABLE);
        restartWorkers(north);
        assertPositions(300, 300, 300);

        mesh.restoreAll();
        mesh.advanceSeconds(10);
        commitAndWait(east, 400);
        assertPositions(400, 400, 400);
    }

    @Test
    void firstCommitIsTranslatedWhileItsVersionCannotBeStoredAndCausesNoConflict() {
        SimulatedLog stateLog = east.coordinator.getLog(ShardId.STATE_TOPIC, "other");
        stateLog.setHealth(SimulatedLog.Health.LEADERLESS);
        north.commitPosition("other", ORIGIN, 40);
        mesh.advanceSeconds(2);
        assertThat(east.fetchPosition("other", ORIGIN)).isEqualTo(40);

        mesh.isolateSite(east);
        east.killWorkers();
        stateLog.setHealth(SimulatedLog.Health.WRITABLE);
        restartWorkers(east);
        east.commitPosition("other", ORIGIN, 50);
        mesh.restoreAll();
        mesh.advanceSeconds(10);

        assertThat(mesh.sites).map(site -> site.fetchPosition("other", ORIGIN)).containsOnly(50L);
        mesh.sites.forEach(site -> assertThat(site.getProblemKinds()).isEmpty());
    }

    @Test
    void rewindIsNeitherTranslatedNorConfirmedWhileItsStatePartitionHasNoLeader() {
        SimulatedLog stateLog = east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        SimulatedCommands commands = new SimulatedCommands(mesh, report -> {});
        stateLog.setHealth(SimulatedLog.Health.LEADERLESS);

        commitAndWait(north, 20);
        assertPositions(20, 100, 20);
        commitAndWait(north, 30);
        assertPositions(30, 100, 30);

        assertThat(commands.runFailover(east, GROUP, Duration.ofSeconds(9))).isFalse();
        stateLog.setHealth(SimulatedLog.Health.WRITABLE);
        assertThat(commands.runFailover(east, GROUP, Duration.ofSeconds(15))).isTrue();
        assertPositions(30, 30, 30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rewindThatATakeoverHasLostAppliesOnceItsSourceIsReachable(boolean hasRunAtEast) {
        commitAndBackUp(hasRunAtEast ? east : north, 200);
        SimulatedLog stateLog = east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        stateLog.setHealth(SimulatedLog.Health.LEADERLESS);
        commitAndWait(north, 20);

        mesh.isolateSite(east);
        east.killWorkers();
        stateLog.setHealth(SimulatedLog.Health.WRITABLE);
        restartWorkers(east);
        mesh.advanceSeconds(10);
        assertPositions(20, 200, 20);

        mesh.restoreAll();
        mesh.advanceSeconds(15);
        assertPositions(20, 20, 20);
    }

    /** Each case keeps another number of the state records that followed the rewind. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2, 4, 6})
    void replayIsNeverLoweredToItsStoredStart(int keptRecordCount) {
        Backup backup = commitAndBackUp(east, 200);
        commitAndWait(north, 20);
        commitAndWait(north, 90);
        List<Long> translations = new ArrayList<>();
        east.coordinator.listener =
                (commit, recordOffset, replacesOffset) -> translations.add(commit.offset() - east.getShift(ORIGIN));

        mesh.isolateSite(east);
        east.killWorkers();
        east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).truncate(backup.stateEndOffset() + keptRecordCount);
        east.restoreWorkers();
        mesh.advanceSeconds(3);
        mesh.restoreAll();
        mesh.advanceSeconds(10);

        assertThat(translations).doesNotContain(20L);
        assertPositions(90, 90, 90);
    }

    /** North's checkpoint arrives first, and is that of the rewind from which East has continued. */
    @Test
    void formerSitesRewindLowersNoTranslationBeforeTheFirstImport() {
        commitAndWait(north, 20);
        commitAndWait(east, 900);
        mesh.advanceSeconds(10);

        mesh.cutLink(east, harbor);
        deleteState(harbor, false);
        mesh.advanceSeconds(4);

        assertPositions(900, 900, 900);
    }

    @Test
    void restoredOriginRegainsItsLaterCommit() {
        Backup backup = commitAndBackUp(north, 200);
        commitAndWait(north, 900);

        restoreBackup(backup);

        assertPositions(900, 900, 900);
    }

    /** The restored log may have other records at the lost offsets. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredOriginRegainsNoCommitWithoutAHistoryId(boolean backupHasTranslation) {
        mesh.sites.forEach(site -> site.identifiesHistories = false);
        commitAndBackUp(backupHasTranslation ? east : north, 200);
        Backup backup = createBackup(north);
        commitAndWait(north, 900);

        restoreBackup(backup);

        assertPositions(200, 900, 900);
    }
    /** The epoch of that commit may be one that the restored log has reused. */
    @Test
    void restoredOriginKeepsACommitThatFollowsTheRestore() {
        Backup backup = commitAndBackUp(north, 200);
        commitAndWait(north, 900);
        north.replacementStartOffset = 200;

        restoreBackup(backup, () -> north.commitPosition(GROUP, ORIGIN, 210), 15);

        assertPositions(210, 900, 900);
    }

    @Test
    void restoredOriginKeepsACommitThatFollowsTheRestoreAfterASecondRestart() {
        Backup backup = commitAndBackUp(north, 200);
        commitAndWait(north, 900);
        north.replacementStartOffset = 200;
        restoreBackup(backup, () -> mesh.isolateSite(north), 5);
        commitAndWait(north, 210);
        mesh.advanceSeconds(12);

        north.stopSite();
        mesh.restoreAll();
        mesh.advanceSeconds(15);

        assertPositions(210, 900, 900);
    }

    /** The import has ended, and North's checkpoint has advanced beyond the replayed translation. */
    @Test
    void resetIsNoConflictWhileTheFirstTranslationAfterTheLossOfTheStateIsPending() {
        commitAndWait(north, 20);
        east.killWorkers();
        commitAndWait(north, 30);
        east.joinGroup(GROUP, List.of(ORIGIN));
        deleteState(east, false);
        mesh.advanceSeconds(10);

        commitWithoutLeaderEpoch(east, 5);
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(10);

        assertThat(harbor.getProblemKinds()).isEmpty();
        assertPositions(5, 5, 5);
    }

    @Test
    void takeoverDoesNotLowerATranslationToTheLogStartThatHasPassedItsStoredCheckpoint() {
        SimulatedLog stateLog = east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        stateLog.setHealth(SimulatedLog.Health.LEADERLESS);
        commitAndWait(north, 900);
        mesh.isolateSite(east);
        east.killWorkers();
        stateLog.setHealth(SimulatedLog.Health.WRITABLE);
        east.startOffset = 500;

        restartWorkers(east);

        assertPositions(900, 900, 900);
        assertThat(east.getProblemKinds()).isEmpty();
    }

    @Test
    void progressOnAnOutdatedTranslationOfARewindSurvivesTheLossOfTheState() {
        commitAndWait(north, 20);
        east.killWorkers();
        commitAndWait(north, 30);
        commitAndWait(east, 800);

        deleteState(east, false);
        mesh.advanceSeconds(15);

        assertPositions(30, 30, 30);
    }

    @Test
    void compactedCommitOfAFormerSiteIsNoConflictAfterTheLossOfTheState() {
        east.killWorkers();
        east.commitPosition(GROUP, ORIGIN, 140);
        east.commitPosition(GROUP, ORIGIN, 150);
        commitAndWait(north, 900);

        deleteState(east, true);
        mesh.advanceSeconds(15);

        KnownBug.expectFailure(
                "lost-site-state",
                "position_conflict",
                () -> assertThat(harbor.getProblemKinds()).isEmpty());
    }

    @Test
    void rewindToTheOffsetOfAnEarlierTranslationSurvivesTheLossOfTheState() {
        commitAndWait(east, 120);
        east.killWorkers();
        commitAndWait(harbor, 100);

        deleteState(east, false);
        mesh.advanceSeconds(15);

        assertPositions(100, 100, 100);
    }

    @Test
    void rewindToTheOffsetOfATranslationSurvivesTheLossOfTheStateAndAnUnexportedCommit() {
        east.killWorkers();
        commitAndWait(east, 120);
        commitAndWait(north, 110);
        commitAndWait(north, 100);

        deleteState(east, false);
        mesh.advanceSeconds(15);

        assertPositions(100, 100, 100);
    }

    /** The backup ends at offset 700, and the restored log has other records from there on. */
    @Test
    void restoredOriginRegainsItsCommitOfALaterLeaderEpochUpToTheBackupsEnd() {
        Backup backup = commitAndBackUp(north, 200);
        north.originLeaderEpoch = 1;
        commitAndWait(north, 900);
        north.firstEpochEndOffset = 700;
        north.replacementStartOffset = 700;

        restoreBackup(backup);
        assertPositions(700, 900, 900);
        restartWorkers(north);
        assertPositions(700, 900, 900);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostRewindSurvivesAConsumerThatStartsAtTheRestoredSiteBeforeTheImport(boolean backupHasTranslation) {
        Backup backup = commitAndBackUp(backupHasTranslation ? north : east, 500);
        restoreAfterRewind(backupHasTranslation ? createBackup(east) : backup);

        commitAndWait(east, 510);
        restartWorkers(east);
        commitAndWait(east, 520);
        assertPositions(20, 520, 20);

        east.leaveGroup(GROUP);
        mesh.advanceSeconds(3);
        assertPositions(20, 20, 20);
        runConsumer(east, ORIGIN, 30);
        assertPositions(30, 30, 30);
    }

    @Test
    void consumerThatKeepsRunningAtARestoredSiteOverridesTheLostRewind() {
        configureGroups("max-overlap: 20s");
        restoreAfterRewind(commitAndBackUp(east, 500));

        for (long offset = 510; offset <= 620; offset += 10) {
            commitAndWait(east, offset);
        }

        assertPositions(620, 620, 620);
        assertThat(east.getProblemKinds()).containsExactly("position_rewind_overridden");
    }

    @Test
    void seekAtARestoredSiteReplacesTheLostRewind() {
        restoreAfterRewind(commitAndBackUp(east, 500));

        commitAndWait(east, 10);
        commitAndWait(east, 15);

        assertPositions(15, 15, 15);
    }

    /** North has not received East's rewind when it makes its own, and its checkpoints reach Harbor first. */
    @Test
    void concurrentRewindDoesNotRaiseATranslatedRewindBeforeTheFirstImport() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(east, 20);
        commitAndWait(north, 90);
        mesh.cutLink(east, harbor);

        deleteState(harbor, false);
        commitAndWait(north, 91);
        commitAndWait(north, 92);
        commitAndWait(north, 93);

        assertPositions(93, 20, 20);
    }

    @Test
    void earlierRewindDoesNotExplainATranslatedRewindWhoseSourceIsUnreachable() {
        commitAndWait(north, 90);
        mesh.advanceSeconds(60);
        mesh.cutLink(north, east);
        commitAndWait(east, 20);
        mesh.cutLink(east, harbor);

        deleteState(harbor, false);
        mesh.advanceSeconds(20);

        assertPositions(90, 20, 20);
    }

    @Test
    void replayIsTranslatedAfterTheLossOfTheStateWhileAThirdSiteIsDark() {
        commitAndWait(north, 20);
        harbor.killWorkers();
        commitAndWait(north, 90);
        east.stopSite();

        deleteState(harbor, false);
        mesh.advanceSeconds(10);

        assertThat(harbor.fetchPosition(GROUP, ORIGIN)).isEqualTo(20L);
    }

    /** The replay has passed East's last translation, but the rewind is later than East's run. */
    @Test
    void laterRewindIsNotTakenForTheSourceOfAnOutdatedTranslation() {
        commitAndWait(north, 20);
        east.killWorkers();
        commitAndWait(east, 800);
        commitAndWait(north, 10);
        commitAndWait(north, 30);

        deleteState(east, false);
        mesh.advanceSeconds(15);

        assertPositions(30, 30, 30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostRewindSurvivesACommitAtTheRestoredSiteBeforeTheImport(boolean backupHasTranslation) {
        commitAndBackUp(backupHasTranslation ? north : east, 500);
        Backup backup = createBackup(east);
        commitAndWait(east, 20);

        restoreBackup(backup, () -> east.commitPosition(GROUP, ORIGIN, 510), 15);

        assertPositions(20, 20, 20);
        commitAndWait(east, 30);
        assertPositions(30, 30, 30);
    }

    /** Leader epoch 1 began at offset 200, and the backup has all of its records. */
    @Test
    void restoredOriginRegainsItsCommitOfALaterLeaderEpoch() {
        Backup backup = commitAndBackUp(north, 200);
        north.originLeaderEpoch = 1;
        north.firstEpochEndOffset = 200;
        commitAndWait(north, 900);

        restoreBackup(backup);

        assertPositions(900, 900, 900);
    }

    @Test
    void restoredOriginWhoseBackupHasATranslationRegainsItsLaterCommit() {
        commitAndBackUp(east, 200);
        Backup backup = createBackup(north);
        commitAndWait(north, 900);

        restoreBackup(backup);

        assertPositions(900, 900, 900);
    }

    /** A replay cannot derive the override, so East gets it back as a checkpoint below its offset. */
    @Test
    void lostOverrideDoesNotHoldBackTheRunningGroup() {
        configureGroups("max-overlap: 20s");
        east.joinGroup(GROUP, List.of(ORIGIN));
        Backup backup = commitAndBackUp(east, 500);
        commitWithoutLeaderEpoch(north, 20);
        for (long offset = 510; offset <= 620; offset += 10) {
            commitAndWait(east, offset);
        }
        assertPositions(620, 620, 620);

        east.killWorkers();
        east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).truncate(backup.stateEndOffset());
        commitAndWait(east, 700);
        // Harbor returns the override before North's rewind arrives again.
        mesh.cutLink(north, east);
        restartWorkers(east);
        mesh.restoreAll();
        commitAndWait(east, 800);
        mesh.advanceSeconds(5);

        assertPositions(800, 800, 800);
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "east"})
    void reusedGroupKeepsItsProgressAfterTheLossOfTheState(String origin) {
        runConsumer(east, origin, 200);
        deleteGroup(east);
        runConsumer(east, origin, 30);
        runConsumer(north, origin, 50);
        east.killWorkers();
        runConsumer(north, origin, 70);
        runConsumer(east, origin, 140);

        deleteState(east, false);
        mesh.advanceSeconds(15);

        assertThat(harbor.fetchPosition(GROUP, origin)).isEqualTo(140);
    }

    private void restoreAfterRewind(Backup backup) {
        commitAndWait(east, 20);
        restoreBackup(backup, () -> east.joinGroup(GROUP, List.of(ORIGIN)), 3);
    }

    private void restoreOriginFromEarlierLeaderEpoch() {
        Backup backup = commitAndBackUp(north, 200);
        north.originLeaderEpoch = 1;
        commitAndWait(north, 900);
        north.originLeaderEpoch = 0;
        north.firstEpochEndOffset = 200;
        north.replacementStartOffset = 200;
        restoreBackup(backup);
    }

    private Backup commitAndBackUp(SimulatedSite site, long offset) {
        commitAndWait(site, offset);
        mesh.advanceSeconds(12);
        return createBackup(site);
    }

    private static Backup createBackup(SimulatedSite site) {
        return new Backup(
                site,
                site.coordinator.getLog(GroupRecord.TOPIC, GROUP).getEndOffset(),
                site.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).getEndOffset());
    }

    private void restoreBackup(Backup backup) {
        restoreBackup(backup, () -> {}, 15);
    }

    private void restoreBackup(Backup backup, Runnable beforeWorkersStart, int waitSeconds) {
        SimulatedSite site = backup.site();
        site.stopSite();
        site.coordinator.truncateLog(GROUP, backup.offsetsEndOffset());
        site.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).truncate(backup.stateEndOffset());
        mesh.advanceSeconds(10);
        beforeWorkersStart.run();
        site.restoreWorkers();
        mesh.advanceSeconds(waitSeconds);
    }

    private void deleteState(SimulatedSite site, boolean compacted) {
        site.killWorkers();
        if (compacted) {
            site.coordinator.compactLog(GROUP);
        }
        site.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).truncate(0);
        site.restoreWorkers();
    }
}
