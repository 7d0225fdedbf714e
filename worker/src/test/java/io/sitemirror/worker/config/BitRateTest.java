package io.sitemirror.worker.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BitRateTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "400Mbit",
                "400 Mbps",
                "400mbps",
                "400 MBIT/S",
                "400Mb/s",
                "0.4Gbit",
                "50MB/s",
                "400000 kbit",
                "400\u00a0Mbit"
            })
    void parsesEquivalentSpellings(String text) {
        assertThat(BitRate.parse(text)).isEqualTo(new BitRate(400_000_000)).hasToString("400Mbit");
    }

    @ParameterizedTest
    @ValueSource(strings = {"400", "400M", "400MB", "400mb/s", "400MBPS", "1,000Mbit", "-1Mbit", "9999999Tbit", ""})
    void refusesAmbiguousOrInvalidRates(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> BitRate.parse(text))
                .withMessageContaining("'" + text + "'");
    }
}
