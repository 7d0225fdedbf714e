package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.status.FlowStatus;
import org.junit.jupiter.api.Test;

class StalledSinkStatusTest extends SinkScenario {
    @Test
    void lagRisesWhileTheSinksThreadIsStalled() {
        SinkFixture.Worker worker = fixture.startOwner();
        copyRecords(1);

        worker.process().pause();
        fixture.advanceMillis(20_000);

        FlowStatus flow = worker.task().getStatus().get(0);
        assertThat(flow.lagMs()).isGreaterThanOrEqualTo(19_000);
        assertThat(flow.hasKnownBacklog()).isFalse();
        assertThat(flow.catchUp().unchangedMs()).isZero();
    }
}
