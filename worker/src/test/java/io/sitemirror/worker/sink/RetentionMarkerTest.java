package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.topic.CopyRetention;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RetentionMarkerTest extends SinkScenario {
    private final SimulatedLog log = fixture.getLog(0);

    @Test
    void recordWithoutATimestampFollowsAnEntryWithinTheRetentionMargin() {
        fixture.startOwner();
        fixture.advanceMillis(3_000);
        long initialMarkerCount = countMarkers();

        for (int minute = 0; minute < 30; minute++) {
            assertThat(copyAndGetExpiryAge(-1)).isLessThan(CopyRetention.TIMESTAMP_MARGIN);
            fixture.advanceMillis(60_000);
        }

        assertThat(countMarkers() - initialMarkerCount).isLessThanOrEqualTo(7);
    }

    @Test
    void recordWithoutATimestampInABatchWithAnEarlierOneGetsAMarker() {
        fixture.startOwner();
        fixture.advanceMillis(Duration.ofMinutes(20).toMillis());

        origin.appendRecord(0, fixture.simulation.getCurrentTimeMillis() - 1_200_000, 10);

        assertThat(copyAndGetExpiryAge(-1)).isLessThan(CopyRetention.TIMESTAMP_MARGIN);
    }

    @Test
    void backfillFollowsAnEntryOfTheLastDay() {
        fixture.startOwner();
        copyAndGetExpiryAge(1);
        fixture.advanceMillis(Duration.ofHours(25).toMillis());

        assertThat(copyAndGetExpiryAge(2)).isLessThan(Duration.ofDays(1));
    }

    /** Copies one record, and returns the age by which retention judges it. */
    private Duration copyAndGetExpiryAge(long timestamp) {
        origin.appendRecord(0, timestamp, 10);
        fixture.advanceMillis(3_000);
        fixture.assertCopiesComplete();
        long offset =
                log.getRecordHistory().get(log.getRecordHistory().size() - 1).offset();
        return Duration.ofMillis(fixture.simulation.getCurrentTimeMillis() - log.getMaxTimestampUpTo(offset));
    }

    private long countMarkers() {
        return log.getBatches(0, 1_000).stream().filter(LogBatch::isMarker).count();
    }
}
