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
        List<LagSample> samples = List.of(new LagSample(1_000, 100, 0, 0), new LagSample(2_000, 0, 0, 0));
        assertThat(DrainBenchmark.findCrossingSeconds(samples, 25)).isEqualTo(1.75);
    }
}
