package io.sitemirror.worker.position;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.FailoverReport.State;
import io.sitemirror.worker.position.query.MoveRequest.Mode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transactional job at Harbor processes one record per second, and its checkpoints overtake its output on the way to East. */
class PipelineMoveTest extends CommitScenario {
    private static final String JOB = "invoicer";

    private final List<FailoverReport> reports = new ArrayList<>();
    private int position;

    @Test
    void plannedMoveWaitsForTheOutput() {
        runJob(10);
        stopCopying();
        runJob(10);
        assertThat(moveJob(Mode.CONSISTENT_MOVE)).isEqualTo(State.COPY_BEHIND);

        east.completeUntilMs.clear();

        assertThat(moveJob(Mode.MOVE)).isEqualTo(State.READY);
        assertThat(east.fetchPosition(JOB, ORIGIN)).isEqualTo(20);
    }

    @Test
    void jobWhoseOutputHasArrivedIsNotRewound() {
        runJob(10);
        mesh.advanceSeconds(10);
        stopCopying();
        stopHarbor();

        assertThat(moveJob(Mode.CONSISTENT_MOVE)).isEqualTo(State.SOURCE_UNREACHABLE);
        assertThat(east.fetchPosition(JOB, ORIGIN)).isEqualTo(10);
    }

    /** The repeats are bounded by a multiple of the lag. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 60, 200})
    void consistentMoveStartsBeforeTheStrandedOutputAlsoAfterATakeover(int lagSeconds) {
        runJob(600);
        stopCopying();
        runJob(lagSeconds);
        stopHarbor();
        restartWorkers(east);
        assertThat(moveJob(Mode.MOVE)).isEqualTo(State.OUTPUT_STRANDED);
        assertThat(reports.get(reports.size() - 1).needsDecision(Set.of())).isTrue();
        assertThat(east.fetchPosition(JOB, ORIGIN)).isEqualTo(position);

        assertThat(moveJob(Mode.CONSISTENT_MOVE)).isEqualTo(State.SOURCE_UNREACHABLE);

        long start = east.fetchPosition(JOB, ORIGIN);
        assertThat(start).isBetween(590L - 2L * lagSeconds, 599L);
        mesh.restoreAll();
        mesh.advanceSeconds(30);
        assertThat(mesh.sites).map(site -> site.fetchPosition(JOB, ORIGIN)).containsOnly(start);
    }

    @Test
    void declaredJobWithoutTransactionsIsRewoundToo() throws Exception {
        configureGroups("subscriptions: [{pattern: invoicer, topics: orders, writes-output: true}]");
        strandOutputWithoutTransactions();

        assertThat(countStrandedGroups()).isEqualTo(Map.of("north", 0, "harbor", 1));
        assertThat(moveJob(Mode.MOVE)).isEqualTo(State.OUTPUT_STRANDED);
        assertThat(moveJob(Mode.CONSISTENT_MOVE)).isEqualTo(State.SOURCE_UNREACHABLE);
        assertThat(east.fetchPosition(JOB, ORIGIN)).isBetween(30L, 49L);
    }

    @Test
    void undeclaredJobWithoutTransactionsPassesNoInputWhoseOutputIsStranded() {
        strandOutputWithoutTransactions();

        moveJob(Mode.CONSISTENT_MOVE);

        expectFailure(
                "output-without-transactions-is-stranded",
                "60L",
                () -> assertThat(east.fetchPosition(JOB, ORIGIN)).isLessThan(50));
    }

    @Test
    void positionBeforeACutOutlastsTheBacklogAfterIt() {
        runJob(100);
        mesh.advanceSeconds(5);
        stopCopying();
        mesh.isolateSite(harbor);
        runJob(200);
        mesh.restoreAll();
        runJob(200);
        stopHarbor();

        moveJob(Mode.CONSISTENT_MOVE);

        assertThat(east.fetchPosition(JOB, ORIGIN)).isEqualTo(100);
    }

    @Test
    void jobWithoutAnyCompleteOutputStartsAtTheFirstRecord() {
        stopCopying();
        runJob(20);
        stopHarbor();

        moveJob(Mode.CONSISTENT_MOVE);

        assertThat(east.fetchPosition(JOB, ORIGIN)).isZero();
    }

    @Test
    void readinessCountsAStrandedJobUntilItIsRewound() throws Exception {
        runJob(30);
        stopCopying();
        runJob(10);
        stopHarbor();
        assertThat(countStrandedGroups()).isEqualTo(Map.of("north", 0, "harbor", 1));
        restartWorkers(east);
        assertThat(countStrandedGroups()).isEqualTo(Map.of("north", 0, "harbor", 1));

        moveJob(Mode.CONSISTENT_MOVE);

        assertThat(countStrandedGroups()).isEqualTo(Map.of("north", 0, "harbor", 0));
    }

    @Test
    void readinessDoesNotCountAJobWhoseOutputHasArrived() throws Exception {
        runJob(10);
        mesh.advanceSeconds(10);
        stopCopying();
        stopHarbor();

        assertThat(countStrandedGroups()).isEqualTo(Map.of("north", 0, "harbor", 0));
    }

    private Map<String, Integer> countStrandedGroups() throws IOException, InterruptedException {
        return new SimulatedCommands(mesh, reports::add)
                .createClient(east)
                .countStrandedGroups(List.of("north", "harbor"));
    }

    private void runJob(int seconds) {
        for (int step = 0; step < seconds; step++) {
            position++;
            OffsetAndMetadata offset = new OffsetAndMetadata(position + harbor.getShift(ORIGIN), Optional.of(0), "");
            harbor.coordinator
                    .commitInTransaction(JOB, harbor.getPartition(ORIGIN), offset)
                    .accept(true);
            mesh.advanceSeconds(1);
        }
    }

    private void strandOutputWithoutTransactions() {
        for (int step = 0; step < 60; step++) {
            if (step == 50) {
                stopCopying();
            }
            harbor.commitPosition(JOB, ORIGIN, ++position);
            mesh.advanceSeconds(1);
        }
        stopHarbor();
    }

    private void stopCopying() {
        east.completeUntilMs.put(harbor.name, mesh.simulation.getCurrentTimeMillis());
    }

    private void stopHarbor() {
        harbor.stopSite();
        mesh.advanceSeconds(20);
    }

    private State moveJob(Mode mode) {
        new SimulatedCommands(mesh, reports::add)
                .runFailover(east, SimulatedCommands.createRequest(mode, JOB, null), Duration.ofSeconds(30));
        return reports.get(reports.size() - 1).groups().get(0).state();
    }
}
