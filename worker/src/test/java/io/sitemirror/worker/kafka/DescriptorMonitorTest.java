package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DescriptorMonitorTest {
    @ParameterizedTest
    @CsvSource({"40, 100, 2048", "129, 100, 8192", "3, 8192, 8192"})
    void reportsALowLimitUntilItSuffices(int brokerCount, long openCount, long maxCount) {
        ProblemRegistry problems = new ProblemRegistry();

        DescriptorMonitor.checkCounts(problems, "worker", brokerCount, openCount, maxCount);
        assertThat(problems.getProblems()).map(Problem::kind).containsExactly("descriptor_limit_too_low");

        DescriptorMonitor.checkCounts(problems, "worker", 128, 6_000, 8_192);
        assertThat(problems.getProblems()).isEmpty();
    }
}
