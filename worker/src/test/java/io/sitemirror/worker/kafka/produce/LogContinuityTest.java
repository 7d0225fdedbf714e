package io.sitemirror.worker.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogContinuityTest {
    @ParameterizedTest
    @CsvSource({"NONE, 10, true", "NONE, 9, false", "FENCED_LEADER_EPOCH, 10, false"})
    void intactEpochEndConfirmsTheLogForConnectionsThatWereAlreadyOpen(Errors error, long endOffset, boolean expected) {
        LogContinuity continuity = new LogContinuity();
        continuity.recordAppend(0, 10);

        continuity.recordEpochEnd(
                200, new EpochEndOffset().setErrorCode(error.code()).setEndOffset(endOffset));

        assertThat(continuity.isConfirmed(KnownLogEnd.ANY, 100, 400)).isEqualTo(expected);
        assertThat(continuity.isConfirmed(KnownLogEnd.ANY, 300, 400)).isFalse();
    }

    @Test
    void acknowledgementConfirmsTheLogForLessThanAShortBrokerSession() {
        LogContinuity continuity = new LogContinuity();
        continuity.recordAppend(0, 10);

        assertThat(continuity.isConfirmed(KnownLogEnd.ANY, 0, 999_000_000)).isTrue();
        assertThat(continuity.isConfirmed(KnownLogEnd.ANY, 0, 1_000_000_000)).isFalse();
    }
}
