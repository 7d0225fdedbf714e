package io.sitemirror.worker.position;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.GroupCommandClient;
import io.sitemirror.worker.position.query.Verdict;
import io.sitemirror.worker.position.session.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that state an operator's intent: {@code delete-group}, {@code reset-offsets}, {@code rehearse} and a move. */
class GroupCommandTest extends CommitScenario {
    private static final String TRIAL = "billing-trial";

    private final List<FailoverReport> reports = new ArrayList<>();
    private final SimulatedCommands commands = new SimulatedCommands(mesh, reports::add);

    @Test
    void deletionRemovesAllOffsetsAndTheNextRunStartsAnew() throws Exception {
        runConsumer(north, ORIGIN, 500);

        GroupCommandClient.Deletion deletion = createClient(east).deleteGroup(GROUP);

        assertThat(deletion).isEqualTo(new GroupCommandClient.Deletion(List.of(), List.of()));
        assertPositions(-1, -1, -1);
        mesh.sites.forEach(this::restartWorkers);
        assertPositions(-1, -1, -1);
        runConsumer(harbor, ORIGIN, 20);
        assertPositions(20, 20, 20);
    }

    /** After an hour, the reachable sites have dropped the group's positions. */
    @ParameterizedTest
    @ValueSource(ints = {10, 7_500})
    void siteThatMissedADeletionAppliesItAtItsReturn(int outageSeconds) throws Exception {
        mesh.isolateSite(north);
        commitAndWait(north, 900);
        north.stopSite();
        mesh.advanceSeconds(15);

        assertThat(createClient(east).deleteGroup(GROUP).unreachableSites()).containsExactly("north");
        restartWorkers(east);
        mesh.advanceSeconds(outageSeconds);
        mesh.restoreAll();
        mesh.advanceSeconds(30);

        assertPositions(-1, -1, -1);
    }

    @Test
    void deletionNeedsAStoppedAndKnownGroup() {
        north.joinGroup(GROUP, ORIGINS);
        mesh.advanceSeconds(1);
        GroupCommandClient client = new GroupCommandClient(commands.createClient(east), Duration.ZERO);

        assertThatIOException()
                .isThrownBy(() -> client.waitUntilGroupStops(GROUP, true))
                .withMessageContaining("north");
        assertThatIOException().isThrownBy(() -> client.deleteGroup("absent")).withMessageContaining("absent");
    }

    /** Without the command, 100 is an idle consumer's commit. */
    @ParameterizedTest
    @ValueSource(longs = {50, 100, 300})
    void resetSupersedesTheLaterCommitsOfACutOffSite(long position) throws Exception {
        mesh.isolateSite(north);
        commitAndWait(north, 900);
        long offset = position + east.getShift(ORIGIN);
        east.coordinator.resetOffset(GROUP, east.getPartition(ORIGIN), offset);

        createClient(east).storeReset(GROUP, Map.of(east.getPartition(ORIGIN), offset));
        restartWorkers(east);
        mesh.restoreAll();
        mesh.advanceSeconds(20);

        assertPositions(position, position, position);
    }

    @Test
    void resetOfAnOffsetThatWasNotCommittedIsRefused() {
        GroupCommandClient client = new GroupCommandClient(commands.createClient(east), Duration.ZERO);

        assertThatIOException()
                .isThrownBy(() -> client.storeReset(GROUP, Map.of(east.getPartition(ORIGIN), 7L)))
                .withMessageContaining("offset 7");
    }

    @Test
    void commitsOfARehearsalReachNoOtherSiteAlsoAfterATakeover() throws Exception {
        createClient(east).markRehearsal(TRIAL);
        east.commitPosition(TRIAL, ORIGIN, 100);
        createClient(east).markRehearsal(TRIAL);
        restartWorkers(east);

        east.joinGroup(TRIAL, ORIGINS);
        east.commitPosition(TRIAL, ORIGIN, 900);
        mesh.advanceSeconds(10);

        assertThat(mesh.sites).map(site -> site.fetchPosition(TRIAL, ORIGIN)).containsExactly(-1L, 900L, -1L);
    }

    @Test
    void commitsOfARehearsalReachNoOtherSiteAfterTheLossOfTheState() throws Exception {
        createClient(east).markRehearsal(TRIAL);
        east.commitPosition(TRIAL, ORIGIN, 700);
        mesh.advanceSeconds(10);

        east.killWorkers();
        east.coordinator.getLog(ShardId.STATE_TOPIC, TRIAL).truncate(0);
        east.restoreWorkers();
        mesh.advanceSeconds(15);

        expectFailure(
                "deleted-checkpoints-mirror-rehearsal",
                "but was: 700L",
                () -> assertThat(north.fetchPosition(TRIAL, ORIGIN)).isEqualTo(-1));
    }

    @Test
    void trialWithTheProductionIdIsReportedAndAnOwnerKeepsItsOffset() {
        north.joinGroup(GROUP, ORIGINS);
        commitAndWait(north, 101);
        runConsumer(east, ORIGIN, 900);
        commitAndWait(north, 102);
        assertThat(north.getProblemKinds()).containsExactly("position_overtaken");

        configureGroups("owners: [{pattern: billing, site: north}]");
        mesh.advanceSeconds(1);
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(10);

        assertThat(north.fetchPosition(GROUP, ORIGIN)).isEqualTo(102);
        assertThat(north.getProblemKinds()).isEmpty();
    }

    @Test
    void productionThatOutlastsATrialWithItsIdKeepsItsOffsetsAtAllSites() {
        configureGroups("max-overlap: 20s");
        north.joinGroup(GROUP, ORIGINS);
        north.commitPosition(GROUP, "east", 50);
        commitAndWait(north, 101);
        east.commitPosition(GROUP, "east", 800);
        runConsumer(east, ORIGIN, 900);

        for (int offset = 102; offset <= 114; offset++) {
            commitAndWait(north, offset);
        }
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(10);

        assertPositions(114, 114, 114);
        assertThat(mesh.sites).map(site -> site.fetchPosition(GROUP, "east")).containsOnly(50L);
    }

    /** Production commits twice after the trial, and then restarts long before {@code groups.max-overlap} has elapsed. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void productionThatRestartsSoonAfterATrialWithItsIdKeepsItsOffsets(boolean cut, boolean takeover) {
        north.joinGroup(GROUP, ORIGINS);
        north.commitPosition(GROUP, "east", 50);
        commitAndWait(north, 101);
        if (cut) {
            mesh.isolateSite(east);
        }
        east.joinGroup(GROUP, ORIGINS);
        east.commitPosition(GROUP, "east", 800);
        runConsumer(east, ORIGIN, 900);
        mesh.restoreAll();
        mesh.advanceSeconds(5);
        if (takeover) {
            restartWorkers(north);
            restartWorkers(east);
        }

        commitAndWait(north, 102);
        commitAndWait(north, 103);
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(10);

        assertPositions(103, 103, 103);
        assertThat(mesh.sites).map(site -> site.fetchPosition(GROUP, "east")).containsOnly(50L);
    }

    @Test
    void trialOfAnAssignConsumerMovesNoProductionThatGoesOn() {
        east.commitPosition(GROUP, ORIGIN, 900);
        for (int offset = 101; offset <= 106; offset++) {
            commitAndWait(north, offset);
        }
        mesh.advanceSeconds(10);

        assertPositions(106, 106, 106);
    }

    @Test
    void runThatStartsBehindAnEarlierOneRewindsNoSite() {
        north.joinGroup(GROUP, ORIGINS);
        commitAndWait(north, 101);
        east.joinGroup(GROUP, ORIGINS);
        commitAndWait(north, 900);
        north.leaveGroup(GROUP);

        for (int offset = 102; offset <= 110; offset++) {
            commitAndWait(east, offset);
        }
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(10);

        assertPositions(900, 900, 900);
    }

    @Test
    void mirroredGroupCannotBecomeARehearsal() {
        assertThatIOException()
                .isThrownBy(() -> createClient(east).markRehearsal(GROUP))
                .withMessageContaining("in use");
        commitAndWait(north, 200);
        assertPositions(200, 200, 200);
    }

    @Test
    void moveRestoresTheOffsetsThatWereCleanedUpAtAFormerSite() {
        mesh.advanceSeconds(10);
        commitAndWait(east, 500);
        commitWithoutLeaderEpoch(east, 500);
        mesh.advanceSeconds(10);
        deleteGroup(north);
        mesh.advanceSeconds(10);

        assertThat(commands.runFailover(north, GROUP, Duration.ofSeconds(30)))
                .as("%s", reports)
                .isTrue();
        assertPositions(500, 500, 500);
    }

    @Test
    void moveAfterADeletionAtTheLastSiteIsNoSuccess() {
        deleteGroup(north);

        assertThat(commands.runFailover(east, GROUP, Duration.ofSeconds(30))).isFalse();
        assertThat(reports.get(reports.size() - 1).groups().get(0).findings())
                .map(Verdict.Finding::cause)
                .containsExactly(Verdict.Cause.DELETION_UNDONE);
    }

    @Test
    void moveBackToTheOwnerIsExact() {
        configureGroups("owners: [{pattern: billing, site: north}]");
        commitAndWait(east, 500);
        mesh.advanceSeconds(10);
        assertPositions(100, 500, 500);

        assertThat(commands.runFailover(north, GROUP, Duration.ofSeconds(30))).isTrue();

        assertThat(reports.get(0).groups().get(0).findings())
                .map(Verdict.Finding::cause)
                .contains(Verdict.Cause.OFFSETS_PROTECTED);
        assertPositions(500, 500, 500);
    }

    private GroupCommandClient createClient(SimulatedSite site) {
        return new GroupCommandClient(commands.createClient(site), Duration.ofSeconds(30));
    }
}
