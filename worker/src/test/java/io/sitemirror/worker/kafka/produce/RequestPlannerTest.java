package io.sitemirror.worker.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.ManualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nine brokers with replication factor 3 in virtual time. Each partition has one batch in flight. */
class RequestPlannerTest {
    private static final int BROKER_COUNT = 9;
    private static final int SLOW_BROKER_ID = 4;
    private static final int BULK_SIZE = 1_000_000;

    private final Random random = new Random(1);
    private final ManualScheduler scheduler = new ManualScheduler(random);
    private final SlowBrokerDetector detector = new SlowBrokerDetector();
    private final List<Leader> leaders =
            IntStream.range(0, BROKER_COUNT).mapToObj(unused -> new Leader()).toList();
    private final List<Partition> partitions = new ArrayList<>();
    private IntToLongFunction latencyMsByBroker = brokerId -> 5;
    private int connectionCount = 12;

    /** The time for which a leader serves one batch and no other. */
    private long serviceTimeMs;

    @ParameterizedTest
    @CsvSource({"1000, 8, 200", "1000000, 12, 500"})
    void slowBrokerDelaysOnlyItsOwnPartitions(int batchSize, int usableCount, int intervalMs) {
        connectionCount = usableCount;
        startPartitions(450, BROKER_COUNT, batchSize, intervalMs);
        advanceMillis(2000);
        latencyMsByBroker = brokerId -> brokerId == SLOW_BROKER_ID ? 2000 : 5;
        advanceMillis(4000);

        resetStatistics();
        advanceMillis(20_000);

        assertThat(detector.getSuspects()).containsExactly(SLOW_BROKER_ID);
        assertThat(partitions).allMatch(partition -> partition.appendCount > 0);
        assertThat(findMaxLatencyMs(false)).isLessThan(50);
    }

    @Test
    void brokerWithRepeatedPausesRemainsSuspectedUntilTheyEnd() {
        connectionCount = 8;
        startPartitions(450, BROKER_COUNT, 1000, 200);
        // The broker runs in the last 100 ms of each second.
        latencyMsByBroker = brokerId -> 5 + (brokerId == SLOW_BROKER_ID ? Math.max(0, 900 - getTimeMs() % 1000) : 0);
        advanceMillis(5000);

        resetStatistics();
        advanceMillis(20_000);
        assertThat(findMaxLatencyMs(false)).isLessThan(50);

        latencyMsByBroker = brokerId -> 5;
        advanceMillis(7000);
        assertThat(detector.getSuspects()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 600, 2000})
    void bytesInFlightFollowTheLatencyOfTheOnlyLeader(int latencyMs) {
        // An epoch query and the phase of the followers' fetches vary the latency.
        latencyMsByBroker = brokerId -> brokerId == 0 ? latencyMs * (random.nextInt(4) == 0 ? 5L : 10L) / 10 : 0;
        startPartitions(70, 1, BULK_SIZE, 0);
        advanceMillis(8L * latencyMs);

        resetStatistics();
        advanceMillis(20L * latencyMs);

        // Two requests of 4 MB would append 160 batches.
        assertThat(countAppends()).isGreaterThan(800);
    }

    @Test
    void saturatedLeaderGetsNoLongQueueAndStaysBusy() {
        serviceTimeMs = 100;
        startPartitions(100, 1, BULK_SIZE, 0);
        advanceMillis(30_000);

        // Twelve requests of 4 MB would take 4,800 ms.
        assertThat(leaders.get(0).maxRequestLatencyMs).isLessThan(1200);
        assertThat(countAppends()).isGreaterThan(290);
    }

    @Test
    void leaderThatIsSaturatedBySmallBatchesGetsNoLongQueue() {
        serviceTimeMs = 2;
        startPartitions(2500, 1, 1000, 200);
        advanceMillis(30_000);

        assertThat(countAppends()).isGreaterThan(10_000);
        assertThat(leaders.get(0).maxRequestLatencyMs).isLessThan(1200);
    }

    @Test
    void batchLimitCostsAtMostEightRoundTripsWhereTheLatencyHasOtherCauses() {
        latencyMsByBroker = brokerId -> brokerId == 0 ? 2000 : 0;
        startPartitions(2500, 1, 1000, 200);
        advanceMillis(60_000);

        assertThat(partitions)
                .allMatch(partition -> partition.appendCount >= 3 && partition.maxLatencyMs < 9 * 2000 + 400);
    }

    @Test
    void batchLimitDoesNotDelayATimelyLeader() {
        latencyMsByBroker = brokerId -> 50;
        startPartitions(2500, 1, 1000, 200);
        advanceMillis(3000);

        resetStatistics();
        advanceMillis(10_000);

        assertThat(partitions).allMatch(partition -> partition.appendCount > 0 && partition.maxLatencyMs <= 150);
    }

    @Test
    void smallBatchesUseTwoConnectionsWhileAllBrokersAreTimely() {
        latencyMsByBroker = brokerId -> 100;
        startPartitions(450, BROKER_COUNT, 1000, 200);
        advanceMillis(10_000);

        assertThat(leaders).allMatch(leader -> leader.maxInFlightCount == 2);
    }

    @Test
    void brokerWithLowConnectionLimitsGetsAllBatchesOnTwoConnections() {
        connectionCount = 2;
        latencyMsByBroker = brokerId -> brokerId == SLOW_BROKER_ID ? 2000 : 5;
        startPartitions(450, BROKER_COUNT, BULK_SIZE, 0);
        advanceMillis(60_000);

        assertThat(leaders).allMatch(leader -> leader.maxInFlightCount == 2);
        assertThat(partitions).allMatch(partition -> partition.appendCount > 0);
    }

    private void startPartitions(int partitionCount, int leaderCount, int batchSize, int intervalMs) {
        for (int index = 0; index < partitionCount; index++) {
            int[] replicaIds = IntStream.concat(IntStream.of(index % leaderCount), random.ints(0, BROKER_COUNT))
                    .distinct()
                    .limit(3)
                    .toArray();
            Partition partition = new Partition(replicaIds, batchSize, intervalMs);
            partitions.add(partition);
            partition.scheduleBatch();
        }
    }

    private long findMaxLatencyMs(boolean hasSlowReplica) {
        return partitions.stream()
                .filter(partition ->
                        Arrays.stream(partition.replicaIds).anyMatch(id -> id == SLOW_BROKER_ID) == hasSlowReplica)
                .mapToLong(partition -> partition.maxLatencyMs)
                .max()
                .orElseThrow();
    }

    private int countAppends() {
        return partitions.stream().mapToInt(partition -> partition.appendCount).sum();
    }

    private void resetStatistics() {
        for (Partition partition : partitions) {
            partition.appendCount = 0;
            partition.maxLatencyMs = 0;
        }
    }

    private void advanceMillis(long durationMs) {
        scheduler.advanceTime(Duration.ofMillis(durationMs));
    }

    private long getTimeMs() {
        return scheduler.getNanoTime() / 1_000_000;
    }

    private final class Partition {
        private final int[] replicaIds;
        private final int batchSize;
        private final int intervalMs;
        private long queuedMs;
        private long maxLatencyMs;
        private int appendCount;

        Partition(int[] replicaIds, int batchSize, int intervalMs) {
            this.replicaIds = replicaIds;
            this.batchSize = batchSize;
            this.intervalMs = intervalMs;
        }

        void scheduleBatch() {
            scheduler.schedule(Duration.ofMillis(random.nextInt(2 * intervalMs + 1)), () -> {
                queuedMs = getTimeMs();
                Leader leader = leaders.get(replicaIds[0]);
                leader.planner.addBatch(this, replicaIds, batchSize);
                leader.sendRequests();
            });
        }

        void onAppended() {
            appendCount++;
            maxLatencyMs = Math.max(maxLatencyMs, getTimeMs() - queuedMs);
            scheduleBatch();
        }
    }

    private final class Leader {
        private final RequestPlanner<Partition> planner = new RequestPlanner<>(scheduler, detector, this::sendRequests);
        private long busyUntilMs;
        private long maxRequestLatencyMs;
        private int inFlightCount;
        private int maxInFlightCount;

        void sendRequests() {
            for (var plan = planner.planRequest(connectionCount);
                    plan != null;
                    plan = planner.planRequest(connectionCount)) {
                sendRequest(plan);
            }
        }

        private void sendRequest(RequestPlanner<Partition>.Plan plan) {
            List<Partition> batches = new ArrayList<>();

            plan.takeBatches(batch -> plan.getSize() + batch.batchSize <= plan.getMaxSize() && batches.add(batch));
            maxInFlightCount = Math.max(maxInFlightCount, ++inFlightCount);
            busyUntilMs = Math.max(busyUntilMs, getTimeMs()) + serviceTimeMs * batches.size();
            long latencyMs = busyUntilMs
                    - getTimeMs()
                    + batches.stream()
                            .flatMapToInt(batch -> Arrays.stream(batch.replicaIds))
                            .mapToLong(latencyMsByBroker)
                            .max()
                            .orElseThrow();
            maxRequestLatencyMs = Math.max(maxRequestLatencyMs, latencyMs);
            scheduler.schedule(Duration.ofMillis(latencyMs), () -> {
                inFlightCount--;
                batches.forEach(Partition::onAppended);
                plan.finishRequest(true);
                sendRequests();
            });
        }
    }
}
