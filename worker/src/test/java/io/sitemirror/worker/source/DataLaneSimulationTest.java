package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.source.DataLaneFixture.Subscriber;
import io.sitemirror.worker.testing.InterceptingReader;
import io.sitemirror.worker.testing.Seeds;
import io.sitemirror.worker.testing.SimulatedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Invariants under faults: a listener sees exactly the committed records, and lag is never understated. */
class DataLaneSimulationTest {
    private static final int PARTITION_COUNT = 4;
    private static final ProducerIdentity PRODUCER = new ProducerIdentity("producer", 1, (short) 0);

    @Test
    void deliversEveryCommittedRecordOnceThroughFaults() {
        Seeds.runAll(seed -> runSimulation(seed, UnaryOperator.identity()));
    }

    @Test
    void detectsAReaderThatDropsABatch() {
        assertThatThrownBy(() -> runSimulation(
                        0,
                        reader -> new InterceptingReader(reader, chunk -> {
                            chunk.batches().removeIf(batch -> batch.baseOffset() == 5);
                            return chunk;
                        })))
                .hasMessageContaining("delivered records");
    }

    private static void runSimulation(long seed, UnaryOperator<LogReader> readerDecorator) {
        Random random = new Random(seed);
        try (DataLaneFixture lane = new DataLaneFixture(random, readerDecorator)) {
            lane.createExportedTopic("orders", PARTITION_COUNT);
            lane.cluster.setFaultProbability(0.02);
            lane.network.setRate("north", "harbor", 100_000L << random.nextInt(8));
            List<PartitionModel> partitions = IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(index -> new PartitionModel(lane, index))
                    .toList();
            for (int stepCount = 0; stepCount < 150; stepCount++) {
                PartitionModel partition = partitions.get(random.nextInt(PARTITION_COUNT));
                partition.appendRecord(random);
                injectFault(lane, partition, random);
                lane.advanceMillis(1 + random.nextInt(200));
                partition.checkInvariants();
            }
            lane.cluster.setFaultProbability(0);
            endFaults(lane);
            partitions.forEach(partition -> partition.subscriber.unblock());
            lane.advanceMillis(8000);
            partitions.forEach(PartitionModel::checkComplete);
        }
    }

    private static void injectFault(DataLaneFixture lane, PartitionModel partition, Random random) {
        switch (random.nextInt(60)) {
            case 0 -> lane.network.cutOneWay("north", "harbor");
            case 1 -> lane.network.cutOneWay("harbor", "north");
            case 2 -> lane.processes[random.nextInt(2)].pause();
            case 3 -> lane.restartWorker(random.nextInt(2));
            case 4, 5 -> lane.assignShards(random.nextInt(2), random.nextInt(2), random.nextInt(2));
            case 6, 7 -> partition.log.electLeader();
            case 8, 9 -> partition.subscriber.blocked = true;
            case 10, 11 -> partition.subscriber.unblock();
            case 12, 13 -> partition.resubscribe();
            case 14, 15, 16, 17 -> endFaults(lane);
            default -> {}
        }
    }

    private static void endFaults(DataLaneFixture lane) {
        lane.network.healAll();
        lane.processes[0].resume();
        lane.processes[1].resume();
    }

    /** A record's timestamp is the simulation time of its append, in nanoseconds. */
    private static final class PartitionModel {
        private final List<Long> committedTimestamps = new ArrayList<>();
        private final DataLaneFixture lane;
        private final SimulatedLog log;
        private final Subscriber subscriber;
        private long subscribedNanos;

        PartitionModel(DataLaneFixture lane, int index) {
            this.lane = lane;
            log = lane.getLog("orders", index);
            subscriber = lane.subscribe("orders", index);
            subscribedNanos = lane.simulation.getNanoTime();
        }

        void resubscribe() {
            subscriber.resubscribe();
            subscribedNanos = lane.simulation.getNanoTime();
        }

        void appendRecord(Random random) {
            long timestamp = lane.simulation.getNanoTime();
            var records = DataLaneFixture.createRecord(timestamp, new byte[1 << random.nextInt(18)]);
            boolean committed = true;
            if (random.nextInt(3) == 0) {
                committed = random.nextBoolean();
                log.appendTransactionalRecords(PRODUCER, records);
                log.appendMarker(PRODUCER, committed);
            } else {
                log.appendRecords(records);
            }
            if (committed) {
                committedTimestamps.add(timestamp);
            }
        }

        void checkInvariants() {
            int deliveredCount = subscriber.timestamps.size();
            assertThat(subscriber.timestamps)
                    .as("delivered records")
                    .isEqualTo(committedTimestamps.subList(0, deliveredCount));
            if (deliveredCount < committedTimestamps.size()) {
                assertThat(subscriber.subscription.getCaughtUpNanos())
                        .as("caught-up time")
                        .isLessThanOrEqualTo(Math.max(subscribedNanos, committedTimestamps.get(deliveredCount)));
            }
        }

        void checkComplete() {
            assertThat(subscriber.timestamps).as("delivered records").isEqualTo(committedTimestamps);
            assertThat(subscriber.position.offset()).isEqualTo(log.getEndOffset());
            assertThat(subscriber.events).isEmpty();
            assertThat(lane.simulation.getNanoTime() - subscriber.subscription.getCaughtUpNanos())
                    .isLessThan(1_000_000_000L);
        }
    }
}
