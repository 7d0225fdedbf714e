package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.status.Problem;
import org.junit.jupiter.api.Test;

class IdleCopyTest extends SinkScenario {
    @Test
    void refillsACopyThatIsTruncatedWithinItsLeaderEpoch() {
        fixture.startOwner();
        copyRecords(3);
        long endOffset = fixture.getLog(0).getEndOffset();
        copyRecords(3);

        fixture.getLog(0).restoreSnapshot(endOffset);
        fixture.advanceMillis(22_000);

        fixture.assertCopiesComplete();
        assertThat(fixture.problems.getProblems())
                .extracting(Problem::kind)
                .containsExactly(PartitionProblems.COPY_TRUNCATED);
    }
}
