package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.source.DataLaneFixture.Subscriber;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BacklogThrottleTest {
    private static final byte[] VALUE = new byte[20_000];
    private static final int MIN_RECORDS_PER_SECOND = (int) (BacklogThrottle.MIN_BYTES_PER_SECOND / VALUE.length);

    private final DataLaneFixture lane = new DataLaneFixture(new Random(1), UnaryOperator.identity());
    private boolean targetPositionsBehind;

    @BeforeEach
    void createTopic() {
        lane.createExportedTopic("orders", 2);
        lane.feed.throttleBacklogWhile(() -> targetPositionsBehind);
    }

    @AfterEach
    void closeLane() {
        lane.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void backlogYieldsToThePositionsOfEitherEndWhileLiveRecordsPass(boolean atTarget) {
        Subscriber live = lane.subscribe("orders", 1);
        lane.advanceMillis(2000);
        targetPositionsBehind = atTarget;
        lane.originPositionsBehind = !atTarget;
        lane.appendRecords("orders", 0, 3000, VALUE);
        Subscriber lagging = lane.subscribe("orders", 0);
        for (int recordCount = 1; recordCount <= 10; recordCount++) {
            lane.appendRecords("orders", 1, 1, VALUE);
            lane.advanceMillis(400);
            assertThat(live.timestamps).hasSize(recordCount);
        }
        assertThat(lagging.timestamps.size()).isBetween(3 * MIN_RECORDS_PER_SECOND, 7 * MIN_RECORDS_PER_SECOND);

        targetPositionsBehind = false;
        lane.originPositionsBehind = false;
        lane.advanceMillis(4000);
        assertThat(lagging.timestamps.size())
                .as("records 4 s after the positions have caught up")
                .isLessThan(20 * MIN_RECORDS_PER_SECOND);
        lane.advanceMillis(12_000);
        assertThat(lagging.timestamps).hasSize(3000);
    }

    @Test
    void backlogShrinksAsFastAsProducersWriteWhilePositionsStayBehind() {
        targetPositionsBehind = true;
        lane.appendRecords("orders", 0, 200 * MIN_RECORDS_PER_SECOND, VALUE);
        Subscriber subscriber = lane.subscribe("orders", 0);
        lane.subscribe("orders", 1);
        produceForSeconds(30);
        long previousBacklog = lane.getLog("orders", 0).getEndOffset() - subscriber.timestamps.size();
        long producedCount = produceForSeconds(30);
        long backlog = lane.getLog("orders", 0).getEndOffset() - subscriber.timestamps.size();
        assertThat(previousBacklog - backlog).isBetween(producedCount * 8 / 10, producedCount * 12 / 10);
    }

    /** Writes to both partitions, and returns the record count. */
    private long produceForSeconds(int seconds) {
        for (int step = 0; step < 10 * seconds; step++) {
            lane.appendRecords("orders", 0, 10, VALUE);
            lane.appendRecords("orders", 1, 5, VALUE);
            lane.advanceMillis(100);
        }
        return 150L * seconds;
    }

    @Test
    void copyCatchesUpWithAFastProducerAlthoughPositionsStayBehind() {
        targetPositionsBehind = true;
        lane.appendRecords("orders", 0, 3000, VALUE);
        Subscriber subscriber = lane.subscribe("orders", 0);
        for (int step = 0; step < 3000; step++) {
            lane.appendRecords("orders", 0, MIN_RECORDS_PER_SECOND / 2, VALUE);
            lane.advanceMillis(100);
        }
        assertThat(lane.getLog("orders", 0).getEndOffset() - subscriber.timestamps.size())
                .isLessThan(5L * MIN_RECORDS_PER_SECOND);
    }
}
