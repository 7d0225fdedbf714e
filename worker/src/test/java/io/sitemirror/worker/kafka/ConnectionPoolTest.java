package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.ManualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionPoolTest {
    private final ManualScheduler clock = new ManualScheduler();
    private final List<Integer> closedIndexes = new ArrayList<>();
    private boolean extended;
    private boolean limitsHigh;

    @Test
    void lastingQueueDoublesTheCountUntilTheBurstEnds() {
        limitsHigh = true;
        ConnectionPool pool = createPool(ConnectionRange.GROUP_WRITE);
        List<ConnectionPool.Lease> leases = new ArrayList<>();
        IntStream.range(0, 600).forEach(key -> pool.acquireConnection(1, key, leases::add));
        clock.advanceTime(Duration.ofMillis(100));
        assertThat(leases).hasSize(24);
        clock.advanceTime(Duration.ofSeconds(1));
        assertThat(leases).hasSize(384);

        for (int index = 0; index < 600; index++) {
            leases.get(index).release().run();
        }
        clock.advanceTime(Duration.ofSeconds(30));
        leases.clear();
        IntStream.range(0, 600).forEach(key -> pool.acquireConnection(1, key, leases::add));

        assertThat(leases).hasSize(12);
        assertThat(closedIndexes)
                .hasSize(384 - 12)
                .doesNotContainAnyElementsOf(leases.stream()
                        .map(ConnectionPool.Lease::connectionIndex)
                        .toList());
    }

    @Test
    void burstLastsWhileMostOfItsConnectionsAreUsed() {
        limitsHigh = true;
        ConnectionPool pool = createPool(ConnectionRange.GROUP_WRITE);
        List<ConnectionPool.Lease> leases = new ArrayList<>();
        for (int round = 0; round < 30; round++) {
            IntStream.range(0, 270).forEach(unused -> pool.acquireConnection(1, "shard", leases::add));
            assertThat(leases).as("leases at the start of round %d", round).hasSize(round == 0 ? 10 : 270);
            clock.advanceTime(Duration.ofSeconds(3));
            leases.forEach(lease -> lease.release().run());
            leases.clear();
        }
    }

    @Test
    void senderThatWaitsForSpareConnectionsStartsAFullBurst() {
        limitsHigh = true;
        ConnectionPool pool = createPool(ConnectionRange.GROUP_WRITE);
        List<ConnectionPool.Lease> leases = new ArrayList<>();
        while (pool.hasSpareConnection(1)) {
            pool.acquireConnection(1, "shard", leases::add);
        }

        clock.advanceTime(Duration.ofMillis(500));

        assertThat(leases).hasSize(384 - 384 / 6);
    }

    @Test
    void shortQueueAndLowLimitsAddNoConnection() {
        limitsHigh = true;
        ConnectionPool pool = createPool(ConnectionRange.GROUP_WRITE);
        List<ConnectionPool.Lease> leases = new ArrayList<>();
        IntStream.range(0, 13).forEach(key -> pool.acquireConnection(1, key, leases::add));
        clock.advanceTime(Duration.ofMillis(90));
        leases.get(0).release().run();
        clock.advanceTime(Duration.ofSeconds(1));

        limitsHigh = false;
        assertThat(pool.hasSpareConnection(1)).isFalse();
        pool.acquireConnection(1, "queued", leases::add);
        clock.advanceTime(Duration.ofSeconds(1));
        assertThat(leases).hasSize(13);
    }

    @Test
    void singleBrokerGetsMoreConnections() {
        ConnectionPool pool = createPool(ConnectionRange.GROUP_WRITE);
        List<ConnectionPool.Lease> leases = new ArrayList<>();
        IntStream.range(0, 100).forEach(key -> pool.acquireConnection(1, key, leases::add));
        assertThat(leases).hasSize(12);

        extended = true;
        leases.get(0).release().run();

        assertThat(leases).hasSize(100);
    }

    @Test
    void burstOfOneKeyLeavesConnectionsForOthers() {
        ConnectionPool pool = createPool(ConnectionRange.GROUP_WRITE);
        List<Integer> stalledIndexes = new ArrayList<>();
        List<Integer> otherIndexes = new ArrayList<>();

        IntStream.range(0, 100)
                .forEach(count ->
                        pool.acquireConnection(1, "stalled", lease -> stalledIndexes.add(lease.connectionIndex())));
        pool.acquireConnection(1, "other", lease -> otherIndexes.add(lease.connectionIndex()));

        assertThat(stalledIndexes).hasSizeGreaterThan(1).doesNotHaveDuplicates();
        assertThat(otherIndexes).hasSize(1).doesNotContainAnyElementsOf(stalledIndexes);
    }

    @Test
    void requestTakesTheFirstConnectionThatBecomesIdle() {
        ConnectionPool pool = createPool(ConnectionRange.TRANSACTION);
        int connectionCount = ConnectionRange.TRANSACTION.getCount(extended);
        List<ConnectionPool.Lease> leases = new ArrayList<>();
        IntStream.rangeClosed(0, connectionCount).forEach(key -> pool.acquireConnection(1, key, leases::add));
        assertThat(leases).hasSize(connectionCount);

        leases.get(1).release().run();

        assertThat(leases.get(connectionCount).connectionIndex())
                .isEqualTo(leases.get(1).connectionIndex());
    }

    private ConnectionPool createPool(ConnectionRange range) {
        return new ConnectionPool(range, clock, new ConnectionPool.Connections() {
            @Override
            public int getCount() {
                return range.getCount(extended);
            }

            @Override
            public int getBurstCount(int brokerId) {
                return range.getCount(limitsHigh);
            }

            @Override
            public void closeIfIdle(int brokerId, int connectionIndex) {
                closedIndexes.add(connectionIndex);
            }
        });
    }
}
