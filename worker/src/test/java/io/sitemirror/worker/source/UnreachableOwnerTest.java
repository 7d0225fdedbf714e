package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.source.DataLaneFixture.Subscriber;
import io.sitemirror.worker.status.Problem;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class UnreachableOwnerTest {
    @Test
    void anotherWorkerServesThePartitionsUntilTheirOwnerIsReachableAgain() {
        try (DataLaneFixture fixture = new DataLaneFixture(new Random(1), UnaryOperator.identity())) {
            fixture.createExportedTopic("orders", 1);
            Subscriber subscriber = fixture.subscribe("orders", 0);
            fixture.appendRecords("orders", 0, 1, new byte[10]);
            fixture.advanceMillis(1_000);

            fixture.network.cut(fixture.workers[0].address(), DataLaneFixture.TARGET_ADDRESS);
            fixture.appendRecords("orders", 0, 1, new byte[10]);
            fixture.advanceMillis(10_000);
            assertThat(subscriber.timestamps).containsExactly(0L, 1L);
            fixture.advanceMillis(10_000);
            assertThat(fixture.problems.getProblems()).extracting(Problem::kind).contains("origin_worker_unreachable");

            fixture.network.healAll();
            fixture.advanceMillis(2_000);
            fixture.processes[1].pause();
            fixture.appendRecords("orders", 0, 1, new byte[10]);
            fixture.advanceMillis(1_000);
            assertThat(subscriber.timestamps).containsExactly(0L, 1L, 2L);
        }
    }
}
