package io.sitemirror.worker.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TailScheduleTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final TailSchedule schedule = new TailSchedule(Duration.ofMillis(10));

    @Test
    void boundsTheRequestRateOverAllBrokers() {
        for (int sessionCount = 1; sessionCount <= 200; sessionCount++) {
            schedule.onSessionResized(0, 25);
            assertThat(sessionCount * countRequestsPerSecond(25)).isBetween(Math.min(100 * sessionCount, 1000), 2000);
        }
    }

    @Test
    void ignoresEmptySessionsAndSlowsLargeOnes() {
        for (int sessionCount = 0; sessionCount < 40; sessionCount++) {
            schedule.onSessionResized(0, 25);
            schedule.onSessionResized(25, 30);
            schedule.onSessionResized(30, 0);
        }
        assertThat(countRequestsPerSecond(25)).isEqualTo(100);
        assertThat(countRequestsPerSecond(5000)).isEqualTo(10);
    }

    @Test
    void slowsLargeSessionsFurtherOnlyDuringABacklog() {
        schedule.recordBacklogFetch(0);
        assertThat(schedule.getPeriodNanos(25, 0)).isEqualTo(SECOND_NANOS / 100);
        assertThat(schedule.getPeriodNanos(1000, 0)).isEqualTo(8 * SECOND_NANOS / 100);
        assertThat(schedule.getPeriodNanos(1000, SECOND_NANOS)).isEqualTo(2 * SECOND_NANOS / 100);
    }

    private int countRequestsPerSecond(int partitionCount) {
        int requestCount = -1;
        for (long nanos = 0; nanos <= SECOND_NANOS; nanos = schedule.getNextFetchNanos(partitionCount, nanos + 1000)) {
            requestCount++;
        }
        return requestCount;
    }
}
