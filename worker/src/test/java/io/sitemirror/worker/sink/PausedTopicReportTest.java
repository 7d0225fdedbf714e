package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.status.FlowStatus;
import org.junit.jupiter.api.Test;

class PausedTopicReportTest extends SinkScenario {
    @Test
    void pausedTopicLagsUntilItIsResumed() {
        SinkFixture.Worker worker = fixture.startOwner();
        copyRecords(1);

        setRule("paused: true");
        fixture.appendToAllPartitions(4);
        fixture.advanceMillis(20_000);

        FlowStatus flow = worker.task().getStatus().get(0);
        assertThat(flow.lagMs()).isGreaterThan(19_000);
        assertThat(flow.hasKnownBacklog()).isFalse();
        assertThat(flow.catchUp().laggingPartitionCount()).isEqualTo(2);

        setRule("paused: false");
        copyRecords(1);
        assertThat(worker.task().getStatus().get(0).lagMs()).isLessThan(3_000);
    }
}
