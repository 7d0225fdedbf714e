package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.runtime.DescriptorBudget;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionRangeTest {
    private static final int CONNECTION_BUDGET = 48;

    @Test
    void staysWithinTheConnectionBudgetAtASingleBrokerWithALimit() {
        int count = Arrays.stream(ConnectionRange.values())
                .mapToInt(range -> range.getCount(ConnectionLimit.areLimitsHigh(List.of("100"))))
                .sum();

        assertThat(count).as("connections").isLessThanOrEqualTo(CONNECTION_BUDGET);
    }

    @ParameterizedTest
    @CsvSource({"8192, 12, 384", "8192, 40, 91", "8192, 96, 12", "65536, 109, 384", "1024, 1, 240"})
    void burstsAtAllBrokersFitTheDescriptors(long descriptorCount, int brokerCount, int commitConnectionCount) {
        DescriptorBudget budget = new DescriptorBudget(descriptorCount);
        long maxCount = budget.getConnectionCountPerBroker(brokerCount);
        // The sink and the positions each have a pool for transactions.
        int burstCount =
                List.of(ConnectionRange.GROUP_WRITE, ConnectionRange.TRANSACTION, ConnectionRange.TRANSACTION).stream()
                        .mapToInt(range -> range.getExtendedCount(maxCount) - range.getCount(false))
                        .sum();

        assertThat(ConnectionRange.GROUP_WRITE.getExtendedCount(maxCount)).isEqualTo(commitConnectionCount);
        assertThat(brokerCount * (ConnectionRange.MIN_EXTENDED_TOTAL_COUNT + (long) burstCount))
                .isLessThanOrEqualTo(descriptorCount - budget.getHttpConnectionCount() - 512);
    }
}
