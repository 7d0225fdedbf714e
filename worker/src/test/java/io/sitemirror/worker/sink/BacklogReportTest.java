package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.status.FlowStatus;
import io.sitemirror.worker.status.UnsentStatus;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The reported backlog is the number of missing records, or unknown. */
class BacklogReportTest extends LinkedSinkScenario {
    private final Random random = new Random(1);
    private SinkFixture.Worker worker;

    @BeforeEach
    void startCopying() {
        createTopic("delete");
        worker = target.startOwner();
        produceFor(3);
        target.advanceMillis(2_000);
    }

    @Test
    void followsTheOriginOnACongestedLink() {
        lane.network.setRate("north", "harbor", 40_000);

        for (int step = 0; step < 8; step++) {
            produceFor(10);
            assertThat(getFlow().hasKnownBacklog())
                    .as("backlog is known in %s", getFlow())
                    .isTrue();
            assertThat(getFlow().backlogRecords())
                    .isCloseTo(origin.getEndOffset() - getFlow().copiedRecords(), withinPercentage(10));
        }
    }

    @Test
    void isKnownOnlyAtTheOriginWhileTheLinkIsCut() {
        lane.network.cut("north", "harbor");
        produceFor(10);
        target.advanceMillis(10_000);

        assertThat(getFlow().hasKnownBacklog()).isFalse();
        assertThat(getFlow().backlogAgeMs()).isBetween(19_000L, 21_000L);
        assertThat(lane.getUnsent(0)).extracting(UnsentStatus::offsetCount).containsExactly(2_000L);

        lane.network.healAll();
        target.advanceMillis(20_000);

        assertThat(getFlow().hasKnownBacklog()).isTrue();
        assertThat(getFlow().backlogRecords()).isZero();
        assertThat(lane.getUnsent(0)).isEmpty();
    }

    /** Appends 200 incompressible records of 500 bytes per second. */
    private void produceFor(int seconds) {
        for (int index = 0; index < 200 * seconds; index++) {
            byte[] value = new byte[500];
            random.nextBytes(value);
            origin.appendRecords(List.of(new LogRecord(
                    0, lane.simulation.getCurrentTimeMillis(), null, ByteBuffer.wrap(value), new Header[0])));
            target.advanceMillis(5);
        }
    }

    private FlowStatus getFlow() {
        return worker.task().getStatus().get(0);
    }
}
