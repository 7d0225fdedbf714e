package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.TestConfigs;
import java.util.Random;

/** A simulated sink that copies one topic with two partitions. */
abstract class SinkScenario {
    final SinkFixture fixture = new SinkFixture(new Random(1), 2, 1);
    final InMemoryOrigin origin = fixture.origin;

    void copyRecords(int countPerPartition) {
        fixture.appendToAllPartitions(countPerPartition);
        fixture.advanceMillis(3_000);
        fixture.assertCopiesComplete();
    }

    void setRule(String setting) {
        fixture.config.set(TestConfigs.createThreeSites("topics: {rules: [{pattern: orders, " + setting + "}]}"));
        fixture.advanceMillis(1);
    }

    void assertOnlyProblem(String kind, String... expectedCause) {
        assertThat(fixture.problems.getProblems()).singleElement().satisfies(problem -> {
            assertThat(problem.kind()).isEqualTo(kind);
            assertThat(problem.subject()).isEqualTo("north.orders-0");
            assertThat(problem.cause()).contains(expectedCause);
        });
    }
}
