package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.feed.FeedProtocol;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.source.DataLaneFixture.Subscriber;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.InterceptingReader;
import io.sitemirror.worker.testing.SimulatedLog;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.InvalidRecordException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlowControlTest {
    private static final int RECORD_SIZE = 20_000;
    private static final byte[] VALUE = new byte[RECORD_SIZE];

    private final Random random = new Random(1);
    private final DataLaneFixture lane =
            new DataLaneFixture(random, reader -> new InterceptingReader(reader, this::interceptChunk));
    private long fetchedBytes;
    private int openBatchCount;
    private int maxOpenBatchCount;
    private long invalidOffset = -1;

    @AfterEach
    void closeLane() {
        lane.close();
    }

    @Test
    void fillsTheBandwidthDelayProductWithOnePartitionAndDoesNotBlockOthers() {
        List<Subscriber> subscribers = subscribeAll("orders", 2);
        Subscriber blocked = subscribers.get(0);
        blocked.blocked = true;
        lane.appendRecords("orders", 0, 5000, VALUE);
        lane.advanceMillis(5000);
        lane.appendRecords("orders", 1, 5000, VALUE);
        lane.advanceMillis(5000);

        // 400 Mbit/s of 4:1 compressed records for 180 ms.
        assertThat(blocked.heldCredit).isBetween(36_000_000, FeedProtocol.MAX_WINDOW_BYTES * 3 / 4);
        assertThat(subscribers.get(1).timestamps).hasSize(5000);
        blocked.unblock();
        lane.advanceMillis(5000);
        assertThat(blocked.timestamps).hasSize(5000);
    }

    @Test
    void boundsMemoryAtBothEndsWhenEveryLivePartitionBurstsAndBlocks() {
        List<Subscriber> subscribers = subscribeAll("orders", 300);
        lane.advanceMillis(2000);
        for (Subscriber subscriber : subscribers) {
            subscriber.blocked = true;
            lane.appendRecords("orders", subscriber.partition.partition(), 40, VALUE);
        }
        lane.advanceMillis(5000);
        assertThat(fetchedBytes - countRecords(subscribers) * RECORD_SIZE)
                .isBetween(1L, FetchAdmission.MAX_BUFFERED_BYTES + (1 << 20));

        // A new connection gets no credit that the blocks of the previous one still hold.
        lane.assignShards(1);
        lane.advanceMillis(5000);
        assertThat(countRecords(subscribers) * RECORD_SIZE).isLessThan(FeedProtocol.MAX_WINDOW_BYTES + (2 << 20));

        subscribers.forEach(Subscriber::unblock);
        lane.advanceMillis(5000);
        assertThat(countRecords(subscribers)).isEqualTo(300 * 40);
    }

    @Test
    void servesHigherPriorityFirstWithoutStarvingOthers() {
        lane.network.setRate("north", "harbor", 10_000_000);
        List<Subscriber> orders = subscribeAll("orders", 40);
        List<Subscriber> billing = subscribeAll("billing", 40);
        for (int index = 0; index < 2 * 40 * 40; index++) {
            byte[] value = new byte[RECORD_SIZE];
            random.nextBytes(value);
            lane.appendRecords(index % 2 == 0 ? "orders" : "billing", index / 2 % 40, 1, value);
        }
        for (int stepCount = 0; stepCount < 1000 && countRecords(billing) < 1600; stepCount++) {
            lane.advanceMillis(10);
        }

        assertThat(countRecords(billing)).isEqualTo(1600);
        assertThat(countRecords(orders)).isBetween(1L, 400L);
    }

    @Test
    void drainsTheLargestBacklogAheadOfItsTurn() {
        lane.network.setRate("north", "harbor", 10_000_000);
        List<Subscriber> subscribers = subscribeAll("orders", 101);
        for (int index = 0; index < 101; index++) {
            appendRandomRecords(index, index == 0 ? 1500 : 30);
        }

        for (int stepCount = 0; stepCount < 2000 && countRecords(subscribers.subList(1, 101)) < 2700; stepCount++) {
            lane.advanceMillis(10);
        }

        assertThat(countRecords(subscribers.subList(1, 101))).isGreaterThanOrEqualTo(2700);
        // Equal turns would give it about 30 records.
        assertThat(subscribers.get(0).timestamps).hasSizeGreaterThan(300);
    }

    @Test
    void findsTheLargestBacklogBeforeItsFirstTurn() {
        lane.network.setRate("north", "harbor", 10_000_000);
        lane.createExportedTopic("orders", 101);
        IntStream.range(0, 101).forEach(index -> appendRandomRecords(index, index == 100 ? 1500 : 30));
        List<Subscriber> subscribers = IntStream.range(0, 101)
                .mapToObj(index -> lane.subscribe("orders", index))
                .toList();

        for (int stepCount = 0; stepCount < 2000 && countRecords(subscribers.subList(0, 100)) < 2000; stepCount++) {
            lane.advanceMillis(10);
        }

        assertThat(countRecords(subscribers.subList(0, 100))).isGreaterThanOrEqualTo(2000);
        assertThat(subscribers.get(100).timestamps).hasSizeGreaterThan(500);
    }

    @Test
    void servesTheLargestBacklogWhileASlowTargetKeepsTheWindowFull() {
        List<Subscriber> subscribers = subscribeAll("orders", 301);
        subscribers.forEach(subscriber -> subscriber.blocked = true);
        lane.appendRecords("orders", 0, 6000, VALUE);
        IntStream.range(1, 301).forEach(index -> lane.appendRecords("orders", index, 100, VALUE));

        for (int stepCount = 0; stepCount < 10_000 && countRecords(subscribers.subList(1, 301)) < 27_000; stepCount++) {
            lane.advanceMillis(10);
            for (Subscriber subscriber : List.of(subscribers.get(0), subscribers.get(1 + stepCount % 300))) {
                subscriber.unblock();
                subscriber.blocked = true;
            }
        }

        // Without a minimum share of the window, it would have about 1,700 records. Other seeds give 2,000 to 2,500.
        assertThat(subscribers.get(0).timestamps).hasSizeGreaterThan(1900);
    }

    @Test
    void keepsLivePartitionsCurrentBesideOneLargeBacklog() {
        lane.network.setRate("north", "harbor", 10_000_000);
        List<Subscriber> subscribers = subscribeAll("orders", 101);
        lane.advanceMillis(2000);
        appendRandomRecords(0, 1500);
        lane.advanceMillis(500);

        for (int index = 1; index < 101; index++) {
            lane.appendRecords("orders", index, 1, new byte[100]);
        }
        lane.advanceMillis(500);

        assertThat(countRecords(subscribers.subList(1, 101))).isEqualTo(100);
        assertThat(subscribers.get(0).timestamps).hasSizeLessThan(1500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idlePartitionDoesNotWaitBehindTheBacklogOfAnotherTopic(boolean subscribedBeforeBacklog) {
        lane.network.setRate("north", "harbor", 7_500_000);
        lane.createExportedTopic("orders", 90);
        lane.createExportedTopic("alerts", 1);
        IntStream.range(0, 90).forEach(index -> appendRandomRecords(index, subscribedBeforeBacklog ? 1 : 60));
        List<Subscriber> backlogs = IntStream.range(0, 90)
                .mapToObj(index -> lane.subscribe("orders", index))
                .toList();
        Subscriber idle = lane.subscribe("alerts", 0);
        if (subscribedBeforeBacklog) {
            lane.advanceMillis(2000);
            IntStream.range(0, 90).forEach(index -> appendRandomRecords(index, 60));
            lane.advanceMillis(1500);
        }
        lane.advanceMillis(500);

        for (int recordCount = 1; recordCount <= 10; recordCount++) {
            lane.appendRecords("alerts", 0, 1, new byte[100]);
            lane.advanceMillis(700);
            assertThat(idle.timestamps).hasSize(recordCount);
        }
        assertThat(countRecords(backlogs)).isBetween(2000L, 4000L);
    }

    @Test
    void idlePartitionDoesNotWaitBehindHighlyCompressedBatches() {
        lane.network.setRate("north", "harbor", 7_500_000);
        Subscriber idle = subscribeAll("alerts", 1).get(0);
        lane.advanceMillis(1000);
        lane.createExportedTopic("orders", 12);
        List<LogRecord> batch = IntStream.range(0, 500)
                .mapToObj(index ->
                        DataLaneFixture.createRecord(0, createRandomValue()).get(0))
                .toList();
        for (int index = 0; index < 12; index++) {
            lane.getLog("orders", index).appendRecords(batch);
            lane.getLog("orders", index).appendRecords(batch);
            lane.subscribe("orders", index);
        }

        for (int recordCount = 1; recordCount <= 5; recordCount++) {
            lane.appendRecords("alerts", 0, 1, new byte[100]);
            lane.advanceMillis(700);
            assertThat(idle.timestamps).hasSize(recordCount);
        }
        assertThat(maxOpenBatchCount).isGreaterThanOrEqualTo(FrameSender.MAX_OPEN_BATCH_COUNT - 1);
    }

    @Test
    void keepsLivePartitionsOfEveryPriorityCurrentDuringAWideBacklog() {
        lane.network.setRate("north", "harbor", 2_000_000);
        lane.createExportedTopic("archive", 400);
        Subscriber orders = subscribeAll("orders", 1).get(0);
        Subscriber billing = subscribeAll("billing", 1).get(0);
        lane.advanceMillis(2000);
        for (int index = 0; index < 400; index++) {
            byte[] value = new byte[4 * RECORD_SIZE];
            random.nextBytes(value);
            lane.appendRecords("archive", index, 1, value);
            lane.subscribe("archive", index);
        }
        lane.advanceMillis(1000);

        appendLiveRecords(4);
        assertThat(billing.timestamps).hasSize(4);
        assertThat(orders.timestamps).hasSize(4);
    }

    @Test
    void leaderlessPartitionsDoNotDelayOthers() {
        List<Subscriber> subscribers = subscribeAll("orders", 200);
        lane.advanceMillis(2000);
        IntStream.range(0, 199)
                .forEach(index -> lane.getLog("orders", index).setHealth(SimulatedLog.Health.LEADERLESS));
        lane.appendRecords("orders", 199, 100, VALUE);
        lane.assignShards(1);
        lane.advanceMillis(2000);

        assertThat(subscribers.get(199).timestamps).hasSize(100);
    }

    @Test
    void stopsOnlyThePartitionWithAnInvalidBatch() {
        List<Subscriber> subscribers = subscribeAll("orders", 2);
        invalidOffset = 3;
        lane.appendRecords("orders", 0, 5, VALUE);
        lane.advanceMillis(1000);
        lane.appendRecords("orders", 1, 2, VALUE);
        lane.advanceMillis(1000);
        assertThat(subscribers.get(0).timestamps).containsExactly(0L, 1L, 2L);
        assertThat(subscribers.get(1).timestamps).containsExactly(0L, 1L);
        assertThat(lane.problems.getProblems())
                .extracting(Problem::kind)
                .containsExactly("origin_partitions_unreadable", "partition_unreadable");

        lane.getLog("orders", 0).deleteRecordsBefore(4);
        lane.advanceMillis(11_000);
        assertThat(subscribers.get(0).timestamps).containsExactly(0L, 1L, 2L, 4L);
        assertThat(lane.problems.getProblems()).isEmpty();
    }

    @Test
    void boundsOpenDecompressorsIfBatchesAreHighlyCompressed() {
        List<Subscriber> subscribers = subscribeAll("orders", 60);
        for (int index = 0; index < 60; index++) {
            subscribers.get(index).blocked = true;
            lane.getLog("orders", index)
                    .appendRecords(Collections.nCopies(
                            100, DataLaneFixture.createRecord(0, VALUE).get(0)));
        }
        lane.advanceMillis(5000);

        subscribers.forEach(Subscriber::unblock);
        lane.advanceMillis(5000);

        assertThat(countRecords(subscribers)).isEqualTo(6000);
        assertThat(maxOpenBatchCount).isBetween(FrameSender.MAX_OPEN_BATCH_COUNT - 1, FrameSender.MAX_OPEN_BATCH_COUNT);
    }

    /** Gives a batch of several records a small stored size, and counts its open iterators. */
    private LogBatch compressBatch(LogBatch batch) {
        if (batch.baseOffset() == batch.lastOffset()) {
            return batch;
        }
        return new LogBatch(
                batch.baseOffset(), batch.lastOffset(), 0, -1, (short) -1, -1, batch.kind(), "zstd", 1000, 0, () -> {
                    RecordIterator records = batch.records().get();
                    maxOpenBatchCount = Math.max(maxOpenBatchCount, ++openBatchCount);
                    return new RecordIterator() {
                        @Override
                        public LogRecord readNext() {
                            return records.readNext();
                        }

                        @Override
                        public void close() {
                            openBatchCount--;
                        }
                    };
                });
    }

    private void appendLiveRecords(int secondCount) {
        for (int second = 0; second < secondCount; second++) {
            lane.appendRecords("orders", 0, 1, new byte[100]);
            lane.appendRecords("billing", 0, 1, new byte[100]);
            lane.advanceMillis(1000);
        }
    }

    private void appendRandomRecords(int partition, int recordCount) {
        for (int index = 0; index < recordCount; index++) {
            lane.appendRecords("orders", partition, 1, createRandomValue());
        }
    }

    private byte[] createRandomValue() {
        byte[] value = new byte[RECORD_SIZE];
        random.nextBytes(value);
        return value;
    }

    private static long countRecords(List<Subscriber> subscribers) {
        return subscribers.stream()
                .mapToLong(subscriber -> subscriber.timestamps.size())
                .sum();
    }

    private List<Subscriber> subscribeAll(String topic, int partitionCount) {
        lane.createExportedTopic(topic, partitionCount);
        return IntStream.range(0, partitionCount)
                .mapToObj(index -> lane.subscribe(topic, index))
                .toList();
    }

    private LogChunk interceptChunk(LogChunk chunk) {
        fetchedBytes += (long) chunk.batches().size() * RECORD_SIZE;
        LogBatch invalidBatch = new LogBatch(
                invalidOffset,
                invalidOffset,
                0,
                -1,
                (short) -1,
                -1,
                LogBatch.Kind.NON_TRANSACTIONAL,
                "gzip",
                1,
                0,
                () -> {
                    throw new InvalidRecordException("Injected");
                });
        chunk.batches().replaceAll(batch -> batch.baseOffset() == invalidOffset ? invalidBatch : compressBatch(batch));
        return chunk;
    }
}
