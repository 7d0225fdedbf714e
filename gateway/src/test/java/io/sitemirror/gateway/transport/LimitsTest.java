package io.sitemirror.gateway.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LimitsTest {
    @ParameterizedTest
    @CsvSource({"1024, 256", "20000, 8976", "131072, 50000", "9223372036854775807, 50000"})
    void clientsLeaveFileDescriptorsForTheGateway(long maxDescriptorCount, int expectedCount) {
        assertThat(Limits.computeMaxConnectionCount(maxDescriptorCount, 2L << 30))
                .isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"256, 6553", "1024, 26214", "8192, 50000"})
    void readBuffersOfAllClientsFitTheMemory(long memoryMebibytes, int expectedCount) {
        assertThat(Limits.computeMaxConnectionCount(1 << 20, memoryMebibytes << 20))
                .isEqualTo(expectedCount);
    }
}
