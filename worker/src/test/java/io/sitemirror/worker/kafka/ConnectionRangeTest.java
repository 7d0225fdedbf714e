package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionRangeTest {
    private static final int CONNECTION_BUDGET = 48;

    @Test
    void staysWithinTheConnectionBudgetAtASingleBrokerWithALimit() {
        int count = Arrays.stream(ConnectionRange.values())
                .mapToInt(range -> range.getCount(ConnectionLimit.areLimitsHigh(List.of("100"))))
                .sum();

        assertThat(count).as("connections").isLessThanOrEqualTo(CONNECTION_BUDGET);
    }
}
