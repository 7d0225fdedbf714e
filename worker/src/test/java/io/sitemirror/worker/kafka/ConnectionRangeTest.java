package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testing.KnownBug;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class ConnectionRangeTest {
    private static final int CONNECTION_BUDGET = 48;

    @Test
    void staysWithinTheConnectionBudgetAtASingleBroker() {
        List<Node> brokers = List.of(new Node(0, "kafka.test", 9092));
        int count = Arrays.stream(ConnectionRange.values())
                .mapToInt(range -> range.getCount(brokers))
                .sum();

        KnownBug.expectFailure(
                "single-broker-connections",
                "connections",
                () -> assertThat(count).as("connections").isLessThanOrEqualTo(CONNECTION_BUDGET));
    }
}
