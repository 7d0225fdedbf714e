package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.source.DataLaneFixture.Subscriber;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BacklogThrottleTest {
    private static final byte[] VALUE = new byte[20_000];
    private static final int MIN_RECORDS_PER_SECOND = (int) (BacklogThrottle.MIN_BYTES_PER_SECOND / VALUE.length);
    private static final long LINK_BYTES_PER_SECOND = 40_000_000;
    private static final int SKEWED_PARTITION_COUNT = 1000;
    private static final int SKEWED_RECORDS_PER_SECOND = 250;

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
        lane.advanceMillis(1500);
        assertThat(lagging.timestamps).hasSize(3000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void backlogTakesTheWholeLinkAfterTheFirstImport(int unreportedSeconds) {
        ThrottledLink link = new ThrottledLink();
        link.fetchFor(unreportedSeconds, false);
        link.fetchFor(3, true);
        assertThat(link.fetchFor(1, true)).isLessThan(LINK_BYTES_PER_SECOND / 5);
        assertThat(link.fetchFor(1, false)).isEqualTo(LINK_BYTES_PER_SECOND);
    }

    @Test
    void backlogThatWasRunningResumesAtHalfItsRate() {
        ThrottledLink link = new ThrottledLink();
        link.fetchFor(10, false);
        link.fetchFor(8, true);
        assertThat(link.fetchFor(1, true)).isLessThan(LINK_BYTES_PER_SECOND / 20);
        assertThat(link.fetchFor(1, false)).isBetween(LINK_BYTES_PER_SECOND * 4 / 10, LINK_BYTES_PER_SECOND * 6 / 10);
        link.fetchFor(3, false);
        assertThat(link.fetchFor(1, false)).isEqualTo(LINK_BYTES_PER_SECOND);
    }

    /** The backlog and the positions share a capacity of half the link's rate. What exceeds it delays the positions. */
    @Test
    void lastingOverloadKeepsTheDelayOfPositionsBoundedAndUsesMostOfTheCapacity() {
        long capacityBytesPerSecond = LINK_BYTES_PER_SECOND / 2;
        ThrottledLink link = new ThrottledLink();
        List<Double> delaysSeconds = new ArrayList<>(List.of(0.0, 0.0));
        long fetchedBytes = 0;
        for (int second = 0; second < 300; second++) {
            long size = link.fetchFor(1, delaysSeconds.get(second) > 1);
            fetchedBytes += size;
            delaysSeconds.add(Math.max(0, delaysSeconds.get(second + 1) + (double) size / capacityBytesPerSecond - 1));
        }
        assertThat(Collections.max(delaysSeconds)).isLessThan(5);
        assertThat(fetchedBytes / 300).isGreaterThan(capacityBytesPerSecond / 2);
    }

    /** Fetches an endless backlog as fast as a throttle and {@link #LINK_BYTES_PER_SECOND} allow. */
    private static final class ThrottledLink {
        private static final int STEPS_PER_SECOND = 100;

        private final BacklogThrottle throttle = new BacklogThrottle(0);
        private long nowNanos;

        /** Returns the fetched bytes. */
        long fetchFor(int seconds, boolean positionsBehind) {
            long fetchedBytes = 0;
            for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
                nowNanos += TimeUnit.SECONDS.toNanos(1) / STEPS_PER_SECOND;
                throttle.updateLimit(positionsBehind, nowNanos);
                if (throttle.allowsFetch(0)) {
                    throttle.recordBacklogFetch(LINK_BYTES_PER_SECOND / STEPS_PER_SECOND);
                    fetchedBytes += LINK_BYTES_PER_SECOND / STEPS_PER_SECOND;
                }
            }
            return fetchedBytes;
        }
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

    /** Most partitions then wait for a fetch for minutes, so fetches do not show how fast their producers write. */
    @Test
    void recoveryOfManySkewedPartitionsTakesAboutAsLongAsTheOutage() {
        int outageSeconds = 120;
        lane.createExportedTopic("events", SKEWED_PARTITION_COUNT);
        Random random = new Random(1);
        for (int second = 0; second < outageSeconds; second++) {
            appendSkewedRecords(random);
        }
        targetPositionsBehind = true;
        List<Subscriber> subscribers = IntStream.range(0, SKEWED_PARTITION_COUNT)
                .mapToObj(partition -> lane.subscribe("events", partition))
                .toList();
        int recoverySeconds = outageSeconds * 11 / 10 + 60;
        for (int second = 0; second < recoverySeconds; second++) {
            appendSkewedRecords(random);
            lane.advanceMillis(1000);
        }
        int receivedCount = subscribers.stream()
                .mapToInt(subscriber -> subscriber.timestamps.size())
                .sum();
        assertThat((outageSeconds + recoverySeconds) * SKEWED_RECORDS_PER_SECOND - receivedCount)
                .as("backlog after %d s", recoverySeconds)
                .isLessThan(SKEWED_RECORDS_PER_SECOND);
    }

    /** Writes the records of one second. A partition's share is inversely proportional to its rank. */
    private void appendSkewedRecords(Random random) {
        for (int index = 0; index < SKEWED_RECORDS_PER_SECOND; index++) {
            int rank = (int) Math.pow(SKEWED_PARTITION_COUNT, random.nextDouble());
            lane.appendRecords("events", rank * 617 % SKEWED_PARTITION_COUNT, 1, VALUE);
        }
    }

    /** The target of a recovery is 22% of the outage; the link here has no limit. */
    @Test
    void recoveryMeetsItsTargetAlthoughPositionsStayBehind() {
        produceForSeconds(50);
        targetPositionsBehind = true;
        Subscriber subscriber = lane.subscribe("orders", 0);
        produceForSeconds(11);
        KnownBug.expectFailure(
                "backlog-starves-checkpoints",
                "backlog after 11 s",
                () -> assertThat(lane.getLog("orders", 0).getEndOffset() - subscriber.timestamps.size())
                        .as("backlog after 11 s")
                        .isLessThan(100));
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
