package io.sitemirror.testbed.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sitemirror.testbed.TestbedMain;
import io.sitemirror.testbed.checker.ViolationKind;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * A short run of {@code chaos}. Bounds on time and rate need idle cores, so only the command itself checks them. A write or
 * position that never arrives is an error of the run, a start below a position that the site had is a violation, and {@link LinkBudgetIT}
 * bounds the rate. Nine brokers
 * saturate a few cores even without faults, so a small machine runs one broker per site and no broker faults.
 */
@Isolated
class ChaosIT {
    private static final boolean REPLICATED = Runtime.getRuntime().availableProcessors() >= 8;
    private static final String SIZE_OPTIONS = REPLICATED
            ? "--rate 30 --partitions 6 --groups 30"
            : "--rate 10 --partitions 3 --groups 12 --brokers 1 --broker-property offsets.topic.num.partitions=3";
    private static final List<String> KINDS = Stream.of(
                    FaultKind.KILL_WORKER,
                    FaultKind.PAUSE_WORKER,
                    FaultKind.ISOLATE_WORKER,
                    FaultKind.KILL_ALL_WORKERS,
                    FaultKind.PAUSE_BUDGET_LEADER,
                    FaultKind.PAUSE_COORDINATOR,
                    FaultKind.EMPTY_DISK,
                    FaultKind.ONE_WAY_LINK,
                    FaultKind.DARK_SITE,
                    FaultKind.LOST_SITE,
                    FaultKind.CUT_PATH)
            .filter(kind -> REPLICATED || kind.getScope() != FaultKind.Scope.BROKER)
            .map(FaultKind::toString)
            .toList();

    /** The other moves give a new partition 10 s to get its position, and skip records if a slow machine needs longer. */
    private static final String MOVES = "overlap,rapid,old-consumer,rewind,both-sides,trial-run,clamped-failback";

    private static final Set<ViolationKind> TIMING_VIOLATIONS = Set.of(
            ViolationKind.WRITE_BLOCKED,
            ViolationKind.CHECKPOINT_TOO_OLD,
            ViolationKind.REPEATS_BEYOND_CHECKPOINT,
            ViolationKind.BUDGET_EXCEEDED);

    @Test
    void copiesEachRecordOnceAndSkipsNoPositionUnderFaults() throws IOException {
        StringWriter output = new StringWriter();
        String arguments = "chaos --seed 4 " + SIZE_OPTIONS
                + " --workers 2 --moves " + MOVES + " --keep-going --json --dir target/chaos --kinds "
                + String.join(",", KINDS);

        TestbedMain.createCommandLine().setOut(new PrintWriter(output)).execute(arguments.split(" "));

        JsonNode report = new ObjectMapper().readTree(output.toString());
        assertThat(report.path("fault_count").asInt())
                .as("fault_count in %s", report)
                .isEqualTo(KINDS.size());
        assertThat(report.has("error")).as("error in %s", report).isFalse();
        assertThat(report.findValues("violations").stream()
                        .flatMap(counts -> counts.properties().stream())
                        .map(count -> ViolationKind.valueOf(count.getKey())))
                .as("violations in %s", report)
                .isSubsetOf(TIMING_VIOLATIONS);
        assertThat(report.required("outstanding_count").asLong())
                .as("outstanding_count in %s", report)
                .isZero();
        assertThat(report.at("/gateway_fault_counts/switch").asInt())
                .as("switches in %s", report)
                .isPositive();
        assertThat(report.required("gateway_write_count").asInt()).isPositive();
        for (String promise : List.of("P2", "P3", "P4", "P7", "P8")) {
            assertThat(report.at("/promises/" + promise + "/outcome").asText())
                    .as(promise)
                    .isEqualTo("held");
        }
    }
}
