package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FlowSummaryTest extends SinkScenario {
    @Test
    void partitionsAreNotCountedAfterTheirRevocation() {
        SinkFixture.Worker former = fixture.startOwner();
        copyRecords(1);
        fixture.advanceMillis(100);

        fixture.startOwner();
        former.membership().refreshView();
        fixture.advanceMillis(1);

        assertThat(former.task().getStatus().get(0).partitionCount()).isZero();
        assertThat(former.task().getStatus().get(0).sitePartitionCount()).isEqualTo(2);
    }

    /** The retention is 60 s, and the second record is too large for the copy. */
    @Test
    void marginOfAFirstCopyCountsFromItsRecords() {
        fixture.advanceMillis(50_000);
        long timestampMs = fixture.simulation.getCurrentTimeMillis() - 50_000;
        origin.appendRecord(0, timestampMs, 10);
        origin.appendRecord(0, timestampMs, 2_000);

        SinkFixture.Worker worker = fixture.startOwner();
        fixture.advanceMillis(3_000);

        assertThat(worker.task().getStatus().get(0).recordMarginMs()).isBetween(7_000L, 7_500L);
    }
}
