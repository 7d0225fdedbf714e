package io.sitemirror.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.LagSample;
import io.sitemirror.testbed.launcher.Testbed;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReportTest {
    private final Report report = new Report();
    private final StringWriter output = new StringWriter();

    @Test
    void violationFailsTheRunAndUnmeasuredFigureIsNull() throws IOException {
        HistoryChecker checker = new HistoryChecker(Testbed.SITES);
        checker.checkLinkTraffic("to_harbor", 2, 1, 0);
        report.setVerdicts(checker.finish(0));
        report.put("worker_rss_mb", Double.NaN);

        assertThat(report.print(new PrintWriter(output), true)).isOne();
        JsonNode json = new ObjectMapper().readTree(output.toString());
        assertThat(json.get("promises_held").asBoolean()).isFalse();
        assertThat(json.get("worker_rss_mb").isNull()).isTrue();
        assertThat(json.at("/promises/P6/outcome").asText()).isEqualTo("violated");
        assertThat(json.at("/promises/P7/outcome").asText()).isEqualTo("not_exercised");
    }

    @Test
    void incompleteScenarioFailsTheRun() {
        report.setError("Timed out");
        assertThat(report.print(new PrintWriter(output), false)).isOne();
        assertThat(output.toString()).contains("Timed out").doesNotContain("held");
    }

    @Test
    void computesRecoveryLimit() {
        assertThat(RecoveryBenchmark.computeLimitSeconds(1_800, 240, 1, 400)).isEqualTo(2_700);
        assertThat(RecoveryBenchmark.computeLimitSeconds(1_800, 240, 1.5, 400)).isEqualTo(1_200);
        assertThat(RecoveryBenchmark.computeLimitSeconds(1_800, 240, 1, 200)).isNaN();
    }

    @Test
    void interpolatesDrainTime() {
        List<LagSample> samples = List.of(createSample(1_000, 100, 0), createSample(2_000, 0, 0));
        assertThat(DrainBenchmark.findCrossingSeconds(samples, 25)).isEqualTo(1.75);
    }

    @Test
    void directionRecoversWhenItsLagStaysLow() {
        List<LagSample> samples = List.of(
                createSample(100, 0, 900),
                createSample(200, 0, 1_001),
                createSample(300, 0, 1_000),
                createSample(400, 0, 0),
                createSample(600, 0, 5_000));

        assertThat(RecoveryBenchmark.findRecoveryMs(samples, 500, LagSample::maxLagMs))
                .isEqualTo(300);
    }

    private static LagSample createSample(int timeMs, long backlog, int lagMs) {
        return new LagSample(timeMs, backlog, List.of(lagMs), List.of(lagMs), 0);
    }
}
