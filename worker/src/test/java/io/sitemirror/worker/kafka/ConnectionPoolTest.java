package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionPoolTest {
    private boolean extended;

    @Test
    void singleBrokerGetsMoreConnections() {
        ConnectionPool pool =
                new ConnectionPool(ConnectionRange.GROUP_WRITE, () -> ConnectionRange.GROUP_WRITE.getCount(extended));
        List<ConnectionPool.Lease> leases = new ArrayList<>();
        IntStream.range(0, 100).forEach(key -> pool.acquireConnection(1, key, leases::add));
        assertThat(leases).hasSize(12);

        extended = true;
        leases.get(0).release().run();

        assertThat(leases).hasSize(100);
    }

    @Test
    void burstOfOneKeyLeavesConnectionsForOthers() {
        ConnectionPool pool =
                new ConnectionPool(ConnectionRange.GROUP_WRITE, () -> ConnectionRange.GROUP_WRITE.getCount(extended));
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
        ConnectionPool pool =
                new ConnectionPool(ConnectionRange.TRANSACTION, () -> ConnectionRange.TRANSACTION.getCount(extended));
        int connectionCount = ConnectionRange.TRANSACTION.getCount(extended);
        List<ConnectionPool.Lease> leases = new ArrayList<>();
        IntStream.rangeClosed(0, connectionCount).forEach(key -> pool.acquireConnection(1, key, leases::add));
        assertThat(leases).hasSize(connectionCount);

        leases.get(1).release().run();

        assertThat(leases.get(connectionCount).connectionIndex())
                .isEqualTo(leases.get(1).connectionIndex());
    }
}
