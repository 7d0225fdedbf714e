package io.sitemirror.worker.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartPositionTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-01T00:00:00Z",
                "2027-01-01t00:00z",
                "2027-01-01 00:00:00.000Z",
                "2027-01-01T05:30:00+05:30",
                "2027-01-01T05:30:00+0530",
                "2027-01-01 05:30:00 +0530",
                "2026-12-31 19:00:00-05"
            })
    void parsesEquivalentTimestamps(String text) {
        assertThat(StartPosition.parse(text).timestampMs()).isEqualTo(1_798_761_600_000L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-01-01", "2027-01-01T00:00:00", "2027-02-30T00:00:00Z", "01/02/2027", "1798761600"})
    void refusesAmbiguousOrInvalidTimestamps(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> StartPosition.parse(text))
                .withMessageContaining(text);
    }
}
