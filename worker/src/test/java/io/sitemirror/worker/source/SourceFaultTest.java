package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.FaultyBatchReader;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An unexpected exception at the origin stops only the partition whose data caused it. */
class SourceFaultTest {
    private boolean faulty;
    private final DataLaneFixture lane = new DataLaneFixture(
            new Random(1), reader -> new FaultyBatchReader(reader, partition -> faulty && partition.partition() == 0));

    @AfterEach
    void closeLane() {
        lane.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsThePartitionAndResumesWithoutAGap(boolean validatesLastRecord) {
        lane.createExportedTopic("orders", 2);
        DataLaneFixture.Subscriber stopped = lane.subscribe("orders", 0);
        DataLaneFixture.Subscriber other = lane.subscribe("orders", 1);
        appendToBothPartitions();

        lane.simulation.allowPartitionFaults();
        faulty = true;
        if (validatesLastRecord) {
            stopped.resubscribe();
        }
        appendToBothPartitions();

        assertThat(stopped.timestamps).containsExactly(0L);
        assertThat(other.timestamps).containsExactly(0L, 1L);
        assertThat(lane.problems.getProblems()).anySatisfy(problem -> {
            assertThat(problem.kind()).isEqualTo("partition_unreadable");
            assertThat(problem.subject()).isEqualTo("orders-0 to harbor");
            assertThat(problem.cause()).contains(FaultyBatchReader.MESSAGE);
        });

        faulty = false;
        lane.advanceMillis(15_000);

        assertThat(stopped.timestamps).containsExactly(0L, 1L);
        assertThat(lane.problems.getProblems()).isEmpty();
    }

    private void appendToBothPartitions() {
        lane.appendRecords("orders", 0, 1, new byte[1]);
        lane.appendRecords("orders", 1, 1, new byte[1]);
        lane.advanceMillis(3_000);
    }
}
