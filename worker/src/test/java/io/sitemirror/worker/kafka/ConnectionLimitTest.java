package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionLimitTest {
    @ParameterizedTest
    @CsvSource({
        "'', true",
        "4800, true",
        "4799, false",
        "'host:5000, [::1]:6000', true",
        "'host:5000,10.0.0.1:100', false"
    })
    void lowestLimitDecides(String value, boolean expected) {
        assertThat(ConnectionLimit.areLimitsHigh(List.of("2147483647", value))).isEqualTo(expected);
    }

    @Test
    void unreadableLimitsAreNotHigh() {
        assertThat(ConnectionLimit.areLimitsHigh(List.of())).isFalse();
    }
}
