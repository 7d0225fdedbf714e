package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.feed.FeedProtocol;
import io.sitemirror.worker.source.DataLaneFixture.Subscriber;
import io.sitemirror.worker.testing.SimulatedLog;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog of several windows, whose copies have three replicas each. */
class SlowBrokerCreditTest {
    private static final int PARTITION_COUNT = 180;
    private static final int RECORD_COUNT = 100;
    private static final byte[] VALUE = new byte[20_000];

    private final Random random = new Random(1);
    private final DataLaneFixture lane = new DataLaneFixture(random, UnaryOperator.identity());

    @AfterEach
    void closeLane() {
        lane.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void stalledTargetBrokersHoldOnlyTheirOwnPartitions(int stalledBrokerCount) {
        List<Subscriber> subscribers = subscribeToBacklog(9);
        subscribers.forEach(subscriber ->
                subscriber.blocked = Arrays.stream(subscriber.replicaIds).anyMatch(id -> id < stalledBrokerCount));
        List<Subscriber> others =
                subscribers.stream().filter(subscriber -> !subscriber.blocked).toList();

        lane.advanceMillis(10_000);
        assertThat(countRecords(others)).isEqualTo((long) others.size() * RECORD_COUNT);
        assertThat(sumHeldCredit(subscribers)).isGreaterThan(FeedProtocol.MAX_WINDOW_BYTES * 2L / 3);

        subscribers.forEach(Subscriber::unblock);
        lane.advanceMillis(5000);
        assertThat(countRecords(subscribers)).isEqualTo(PARTITION_COUNT * RECORD_COUNT);
    }

    @Test
    void liveRecordsOfAStalledTargetBrokerLeaveCreditToOthers() {
        lane.createExportedTopic("orders", PARTITION_COUNT);
        List<Subscriber> subscribers = subscribeAll(9);
        subscribers.forEach(subscriber ->
                subscriber.blocked = Arrays.stream(subscriber.replicaIds).anyMatch(id -> id == 0));
        List<Subscriber> others =
                subscribers.stream().filter(subscriber -> !subscriber.blocked).toList();

        for (int round = 0; round < RECORD_COUNT; round++) {
            lane.advanceMillis(200);
            appendToAllPartitions(1);
        }
        lane.advanceMillis(500);

        assertThat(countRecords(others)).isEqualTo((long) others.size() * RECORD_COUNT);
        assertThat(sumHeldCredit(subscribers)).isLessThan(FeedProtocol.MAX_WINDOW_BYTES * 9L / 10);
    }

    @Test
    void hotPartitionOfASlowBrokerHoldsLittleMoreThanItsNextBatches() {
        lane.network.setRate("north", "harbor", 10_000_000);
        lane.createExportedTopic("orders", PARTITION_COUNT);
        for (int index = 0; index < 5000; index++) {
            byte[] value = new byte[VALUE.length];
            random.nextBytes(value);
            lane.appendRecords("orders", index < 1500 ? 0 : index % PARTITION_COUNT, 1, value);
        }
        Subscriber hot = subscribeAll(9).get(0);
        hot.blocked = true;

        for (int second = 0; second < 5; second++) {
            lane.advanceMillis(1000);
            assertThat(hot.heldCredit).isBetween(1_000_000, 6_000_000);
            hot.heldCredit -= 1_000_000;
            hot.subscription.releaseCredit(1_000_000);
        }
    }

    @Test
    void blockedPartitionsDoNotStopTheOthersOfTheirBrokers() {
        lane.createExportedTopic("orders", PARTITION_COUNT);
        List<Subscriber> subscribers = subscribeAll(9);
        List<Subscriber> blocked = subscribers.subList(0, 2);
        for (Subscriber subscriber : blocked) {
            subscriber.blocked = true;
            subscriber.replicaIds = new int[] {0, 1, 2};
        }
        for (Subscriber subscriber : blocked) {
            lane.appendRecords("orders", subscriber.partition.partition(), 4000, VALUE);
            lane.advanceMillis(3000);
            subscriber.subscription.reportBlocked();
        }
        assertThat(sumHeldCredit(blocked)).isGreaterThan(FeedProtocol.MAX_WINDOW_BYTES * 4L / 5);

        appendToAllPartitions(RECORD_COUNT);
        lane.advanceMillis(20_000);

        assertThat(countRecords(subscribers.subList(2, PARTITION_COUNT)))
                .isEqualTo((PARTITION_COUNT - 2) * RECORD_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"9, 2, 500000, 90", "5, 1, 2147483647, 95"})
    void liveRecordsAboveTheCapacityOfABrokerLeaveCreditToOthers(
            int brokerCount, int roundsPerPartition, int maxBatchCredit, long maxHeldPercent) {
        lane.createExportedTopic("orders", PARTITION_COUNT);
        List<Subscriber> subscribers = subscribeAll(brokerCount);
        subscribers.forEach(subscriber ->
                subscriber.blocked = Arrays.stream(subscriber.replicaIds).anyMatch(id -> id == 0));
        List<Subscriber> slow =
                subscribers.stream().filter(subscriber -> subscriber.blocked).toList();

        for (int round = 0; round < 300; round++) {
            appendToAllPartitions(1);
            lane.advanceMillis(200);
            // The broker appends to one partition per round.
            Subscriber served = slow.get(round / roundsPerPartition % slow.size());
            int batchCredit = Math.min(served.heldCredit, maxBatchCredit);
            served.heldCredit -= batchCredit;
            served.subscription.releaseCredit(batchCredit);
            assertThat(sumHeldCredit(slow)).isLessThan(FeedProtocol.MAX_WINDOW_BYTES * maxHeldPercent / 100);
        }
    }

    @Test
    void brokersWithAllPartitionsGetTheWholeWindow() {
        List<Subscriber> subscribers = subscribeToBacklog(3);
        subscribers.forEach(subscriber -> subscriber.blocked = true);

        lane.advanceMillis(5000);

        assertThat(sumHeldCredit(subscribers)).isGreaterThanOrEqualTo(FeedProtocol.MAX_WINDOW_BYTES);
    }

    @Test
    void fetchesFromAStalledOriginBrokerReserveNoCredit() {
        List<Subscriber> subscribers = subscribeToBacklog(4);
        lane.advanceMillis(300);
        IntStream.range(0, PARTITION_COUNT - 10)
                .forEach(index -> lane.getLog("orders", index).setHealth(SimulatedLog.Health.LEADERLESS));
        List<Subscriber> others = subscribers.subList(PARTITION_COUNT - 10, PARTITION_COUNT);
        others.forEach(subscriber -> lane.appendRecords("orders", subscriber.partition.partition(), 100, VALUE));

        lane.advanceMillis(10_000);

        assertThat(countRecords(others)).isEqualTo(10 * (RECORD_COUNT + 100));
    }

    private List<Subscriber> subscribeToBacklog(int brokerCount) {
        lane.createExportedTopic("orders", PARTITION_COUNT);
        appendToAllPartitions(RECORD_COUNT);
        return subscribeAll(brokerCount);
    }

    private void appendToAllPartitions(int recordCount) {
        IntStream.range(0, PARTITION_COUNT).forEach(index -> lane.appendRecords("orders", index, recordCount, VALUE));
    }

    private List<Subscriber> subscribeAll(int brokerCount) {
        List<Subscriber> subscribers = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> lane.subscribe("orders", index))
                .toList();
        subscribers.forEach(subscriber -> subscriber.replicaIds =
                random.ints(0, brokerCount).distinct().limit(3).toArray());
        return subscribers;
    }

    private static long countRecords(List<Subscriber> subscribers) {
        return subscribers.stream()
                .mapToLong(subscriber -> subscriber.timestamps.size())
                .sum();
    }

    private static long sumHeldCredit(List<Subscriber> subscribers) {
        return subscribers.stream()
                .mapToLong(subscriber -> subscriber.heldCredit)
                .sum();
    }
}
