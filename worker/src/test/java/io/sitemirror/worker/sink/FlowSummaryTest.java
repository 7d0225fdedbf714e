package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.Map;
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

    /** The origin retains 60 s or 5,000 bytes, which are 10 s of its traffic. */
    @Test
    void marginIncludesTheOriginsSizeLimit() {
        RemoteTopic copy =
                fixture.catalog.get().remoteTopics().values().iterator().next();
        OriginTopic limited = new OriginTopic(
                copy.origin().site(),
                copy.origin().name(),
                copy.origin().topicId(),
                2,
                Map.of("retention.ms", "60000", "retention.bytes", "5000"));
        fixture.catalog.set(new TopicCatalog(
                true,
                Map.of(),
                Map.of(copy.name(), new RemoteTopic(limited, copy.name(), copy.topicId(), 2, 1_000, true)),
                Map.of()));
        SinkFixture.Worker worker = fixture.startOwner();
        for (int recordCount = 0; recordCount < 30; recordCount++) {
            origin.appendRecord(0, fixture.simulation.getCurrentTimeMillis(), 500);
            fixture.advanceMillis(1_000);
        }

        long marginMs = worker.task().getStatus().get(0).retentionMarginMs();

        assertThat(marginMs).isBetween(7_000L, 10_000L);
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
