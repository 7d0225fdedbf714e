package io.sitemirror.testbed.demo;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sitemirror.testbed.TestbedMain;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class DemoIT {
    @Test
    void shortDemoHoldsEveryPromiseAndLeavesNoProcess() throws IOException {
        List<ProcessHandle> earlierProcesses =
                ProcessHandle.current().descendants().toList();
        StringWriter output = new StringWriter();

        int exitCode = TestbedMain.createCommandLine()
                .setOut(new PrintWriter(output))
                .execute("demo", "--outage=10s", "--step-interval=6s", "--dir=target/demo", "--json");

        assertThat(exitCode).as(output.toString()).isZero();
        JsonNode report = new ObjectMapper().readTree(output.toString());
        assertThat(report.get("promises").findValuesAsText("outcome"))
                .as(output.toString())
                .hasSize(8)
                .containsOnly("held");
        assertThat(report.at("/failover/group_count").asInt())
                .isPositive()
                .isEqualTo(report.at("/failback/group_count").asInt());
        assertThat(report.required("gateway_write_count").asInt()).isPositive();
        assertThat(report.required("gateway_skipped_record_count").asInt()).isZero();
        assertThat(ProcessHandle.current().descendants()).isSubsetOf(earlierProcesses);
    }
}
