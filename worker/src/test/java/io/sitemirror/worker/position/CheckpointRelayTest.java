package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.FailoverRun;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checkpoints that their own site has lost or cannot send. */
class CheckpointRelayTest extends PositionScenario {
    /** Only East has North's rewind when Harbor's link returns, and the gate is polled throughout. */
    @Test
    void gateWaitsForTheRelayOfADarkSitesLastCheckpoint() {
        mesh.isolateSite(harbor);
        mesh.advanceSeconds(10);
        commitAndWait(north, 20);
        mesh.isolateSite(north);
        mesh.advanceSeconds(15);

        mesh.restoreAll();
        mesh.isolateSite(north);
        SimulatedCommands commands = new SimulatedCommands(mesh, report -> {});
        MoveRequest request = SimulatedCommands.createRequest(MoveRequest.Mode.START_GATE, GROUP, null);
        boolean admitted = false;
        for (int count = 0; count < 100 && !admitted; count++) {
            mesh.simulation.advanceTime(Duration.ofMillis(100));
            FailoverRun run = new FailoverRun(harbor.name, request);
            // As after a refused connection, the query does not wait for North.
            PositionsResponse response = commands.sendRequest(
                    harbor,
                    run.createRequest().toBuilder().addOmittedSites(north.name).build());
            FailoverReport report = run.applyResponse(response, 100, Long.MAX_VALUE);
            admitted = report.unreachableSites().equals(List.of(north.name))
                    && report.listReadinessFailures(request.acceptedStates()).isEmpty();
        }

        assertThat(admitted).isTrue();
        assertThat(harbor.fetchPosition(GROUP, ORIGIN)).isEqualTo(20);
    }

    @Test
    void rebuiltSiteRegainsThePositionOfAnIdleGroup() {
        rebuildNorth();
        assertPositions(100, 100, 100);

        commitAndWait(north, 110);
        assertPositions(110, 110, 110);
        mesh.sites.forEach(site -> assertThat(site.getProblemKinds()).isEmpty());
    }

    @Test
    void advancesCrossAThirdSiteWithinTenSecondsWhileOnePathIsCut() {
        mesh.cutLink(north, harbor);
        north.commitPosition(GROUP, ORIGIN, 110);
        mesh.advanceSeconds(9);
        assertPositions(110, 110, 110);

        commitAndWait(north, 120);
        assertPositions(120, 120, 120);
        east.killWorkers();
        east.restoreWorkers();
        north.commitPosition(GROUP, ORIGIN, 130);
        mesh.advanceSeconds(9);
        assertPositions(130, 130, 130);

        commitAndWait(north, 50);
        mesh.restoreAll();
        mesh.advanceSeconds(6);
        assertPositions(50, 50, 50);
    }

    @Test
    void startMoveAndRewindCrossAThirdSiteWithinTenSecondsWhileOnePathIsCut() {
        mesh.cutLink(north, harbor);
        north.commitPosition("other", ORIGIN, 7);
        north.commitPosition(GROUP, ORIGIN, 50);
        mesh.advanceSeconds(9);
        assertThat(harbor.fetchPosition("other", ORIGIN)).isEqualTo(7);
        assertPositions(50, 50, 50);

        commitAndWait(harbor, 300);
        assertPositions(300, 300, 300);
        mesh.advanceSeconds(8);
        commitAndWait(north, 20);
        assertPositions(20, 20, 20);
    }

    @Test
    void rebuiltSiteRegainsARewindThatOnlyOneSiteReceived() {
        mesh.cutLink(north, east);
        commitAndWait(north, 10);
        north.stopSite();
        mesh.network.healAll();

        rebuildNorth();
        mesh.restoreAll();
        mesh.advanceSeconds(6);

        assertPositions(10, 10, 10);
    }

    @Test
    void requestOfARebuiltSiteSurvivesATakeover() {
        mesh.isolateSite(north);
        rebuildNorth();
        assertPositions(-1, 100, 100);

        north.killWorkers();
        mesh.restoreAll();
        mesh.advanceSeconds(6);

        assertPositions(100, 100, 100);
    }

    @Test
    void restartedSiteDoesNotRegainADeletedPosition() {
        north.stopSite();
        north.coordinator.commitOffset(GROUP, north.getPartition(ORIGIN), null);

        mesh.restoreAll();
        mesh.advanceSeconds(6);

        assertPositions(-1, 100, 100);
    }

    @Test
    void darkSitesCheckpointsAreRelayedWhileAFourthSiteIsDarkToo() {
        mesh.config.set(TestConfigs.createSites("north", "east", "harbor", "west"));
        mesh.advanceSeconds(10);

        darkSitesCheckpointsReachASiteThatWasCutOff();
    }

    @Test
    void darkSitesCheckpointsReachASiteThatWasCutOff() {
        mesh.isolateSite(harbor);
        north.commitPosition("created", ORIGIN, 40);
        commitAndWait(north, 10);
        mesh.advanceSeconds(4);
        mesh.restoreAll();
        mesh.isolateSite(north);

        mesh.advanceSeconds(10);

        assertThat(harbor.fetchPosition("created", ORIGIN)).isEqualTo(40);
        assertPositions(10, 10, 10);
    }

    @Test
    void firstCommitAndRewindThatReachedOneSiteJustBeforeAnOutageReachTheOther() {
        mesh.cutLink(north, harbor);
        north.commitPosition("created", ORIGIN, 40);
        north.commitPosition(GROUP, ORIGIN, 10);
        mesh.advanceSeconds(1);

        north.stopSite();
        mesh.advanceSeconds(9);

        assertThat(harbor.fetchPosition("created", ORIGIN)).isEqualTo(40);
        assertPositions(10, 10, 10);
    }

    @ParameterizedTest
    @CsvSource({"east, 900", "east, 10", "north, 900", "north, 10"})
    void rebuiltSiteRegainsTheLaterCheckpointFromThePeerThatConnectsLast(String origin, long position) {
        north.commitPosition(GROUP, origin, 200);
        mesh.advanceSeconds(12);
        east.killWorkers();
        north.commitPosition(GROUP, origin, position);
        mesh.advanceSeconds(2);

        mesh.isolateSite(harbor);
        east.restoreWorkers();
        north.killWorkers();
        north.catalog.set(new TopicCatalog(
                true,
                Map.of("orders", new OriginTopic("north", "orders", new Uuid(2, 2), 1, Map.of())),
                north.catalog.get().remoteTopics(),
                Map.of()));
        rebuildNorth();
        assertThat(north.fetchPosition(GROUP, origin)).isEqualTo(200);
        mesh.restoreAll();
        mesh.advanceSeconds(10);

        assertThat(mesh.sites).map(site -> site.fetchPosition(GROUP, origin)).containsOnly(position);
    }

    @Test
    void outdatedCheckpointOfADarkSiteReplacesNoLaterOne() {
        mesh.cutLink(north, harbor);
        commitAndWait(north, 200);
        north.stopSite();

        // New workers do not know which of the two sites lost North first, so both forward its checkpoints.
        for (SimulatedSite site : List.of(east, harbor)) {
            site.killWorkers();
            site.restoreWorkers();
        }
        mesh.advanceSeconds(12);

        assertPositions(200, 200, 200);
    }

    /** A relay would add the whole state to the work of sites that are behind already. */
    @Test
    void siteThatIsLateButConnectedIsNotRelayed() {
        IntStream.range(0, 1_000).forEach(index -> north.commitPosition("group-" + index, ORIGIN, index * 7 % 1_000));
        mesh.advanceSeconds(10);
        long startBytes = mesh.network.getSentBytes("east", "harbor");
        mesh.advanceSeconds(10);
        long idleBytes = mesh.network.getSentBytes("east", "harbor") - startBytes;

        north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).setHealth(SimulatedLog.Health.BELOW_MIN_ISR);
        north.commitPosition(GROUP, ORIGIN, 20);
        mesh.advanceSeconds(10);

        assertThat(harbor.getStatus("north")).anyMatch(status -> status.ageMs() > 9_000);
        assertThat(mesh.network.getSentBytes("east", "harbor") - startBytes - idleBytes)
                .isLessThan(idleBytes + 1_000);
    }

    private void rebuildNorth() {
        north.stopSite();
        north.coordinator.truncateLog(GROUP, 0);
        north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).truncate(0);
        north.restoreWorkers();
        mesh.advanceSeconds(6);
    }
}
