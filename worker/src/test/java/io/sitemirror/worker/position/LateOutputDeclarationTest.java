package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.FailoverReport.State;
import io.sitemirror.worker.position.query.MoveRequest.Mode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job at Harbor is declared with {@code writes-output} while the workers already run. */
class LateOutputDeclarationTest extends CommitScenario {
    private static final String JOB = "invoicer";

    private final List<FailoverReport> reports = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void checkpointWhoseOutputHasArrivedIsNotRewound(boolean declaredByRestart, boolean takeoverDuringOutage) {
        commitInput();
        declareOutput(declaredByRestart);
        stopCopying();
        stopHarbor();
        if (takeoverDuringOutage) {
            restartWorkers(east);
        }

        assertThat(moveJob(Mode.MOVE)).isEqualTo(State.SOURCE_UNREACHABLE);
        assertThat(moveJob(Mode.CONSISTENT_MOVE)).isEqualTo(State.SOURCE_UNREACHABLE);
        assertThat(east.fetchPosition(JOB, ORIGIN)).isEqualTo(100);
    }

    @Test
    void checkpointWhoseOutputMayBeMissingIsRewound() {
        stopCopying();
        commitInput();
        declareOutput(false);
        stopHarbor();

        assertThat(moveJob(Mode.MOVE)).isEqualTo(State.OUTPUT_STRANDED);
        assertThat(moveJob(Mode.CONSISTENT_MOVE)).isEqualTo(State.SOURCE_UNREACHABLE);
        assertThat(east.fetchPosition(JOB, ORIGIN)).isZero();
    }

    @Test
    void waitForOutputNamesOpenTransactionsAsACause() {
        declareOutput(false);
        stopCopying();
        commitInput();

        assertThat(moveJob(Mode.MOVE)).isEqualTo(State.COPY_BEHIND);
        assertThat(reports.get(reports.size() - 1).listReadinessFailures(Set.of()))
                .singleElement()
                .asString()
                .contains("harbor", "origin_transactions_open");
    }

    private void commitInput() {
        harbor.commitPosition(JOB, ORIGIN, 100);
        mesh.advanceSeconds(10);
    }

    private void declareOutput(boolean byRestart) {
        if (byRestart) {
            east.killWorkers();
        }
        configureGroups("subscriptions: [{pattern: invoicer, topics: orders, writes-output: true}]");
        if (byRestart) {
            east.restoreWorkers();
        }
        mesh.advanceSeconds(15);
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
