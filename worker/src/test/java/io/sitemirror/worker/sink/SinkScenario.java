package io.sitemirror.worker.sink;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.testing.TestConfigs;
import java.util.List;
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

    /** Asserts that partition 0 lacks no record, and expects that it has one twice. */
    void expectDuplicates(String slug) {
        List<OriginHeader> headers = fixture.getCopiedHeaders(0);
        assertThat(headers).containsAll(fixture.getExpectedHeaders(0));
        expectFailure(slug, "duplicate", () -> assertThat(headers).doesNotHaveDuplicates());
    }
}
