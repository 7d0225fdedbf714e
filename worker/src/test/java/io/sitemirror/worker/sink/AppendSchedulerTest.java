package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.ManualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AppendSchedulerTest {
    private final ManualScheduler clock = new ManualScheduler(new Random(1));
    private final AppendScheduler scheduler = new AppendScheduler(clock);

    @Test
    void lengthensTheRoundsOnlyWhileABacklogArrives() {
        assertThat(countRoundsInOneSecond()).isBetween(450, 510);
        scheduler.scheduleAppend(() -> {}, 0, 1 << 20);
        assertThat(countRoundsInOneSecond()).isBetween(45, 55);
        assertThat(countRoundsInOneSecond()).isBetween(450, 510);
    }

    private int countRoundsInOneSecond() {
        Set<Long> roundTimesNanos = new HashSet<>();
        for (int index = 0; index < 1_000; index++) {
            scheduler.scheduleAppend(() -> roundTimesNanos.add(clock.getNanoTime()), 0, 1_000);
            clock.advanceTime(Duration.ofMillis(1));
        }
        return roundTimesNanos.size();
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "40, 20"})
    void boundsRequestRateAndDelayOfSmallBatchesDuringABacklog(int brokerCount, long maxDelayMs) {
        Set<List<Long>> requests = new HashSet<>();
        List<Long> delaysNanos = new ArrayList<>();
        List<Long> bulkDelaysNanos = new ArrayList<>();

        for (int index = 0; index < 10_000; index++) {
            int brokerId = index % brokerCount;
            long startNanos = clock.getNanoTime();
            scheduler.scheduleAppend(
                    () -> {
                        requests.add(List.of(clock.getNanoTime(), (long) brokerId));
                        delaysNanos.add(clock.getNanoTime() - startNanos);
                    },
                    brokerId,
                    1_000);
            scheduler.scheduleAppend(() -> bulkDelaysNanos.add(clock.getNanoTime() - startNanos), brokerId, 500_000);
            clock.advanceTime(Duration.ofNanos(100_000));
        }
        clock.advanceTime(Duration.ofSeconds(1));

        assertThat(requests).hasSizeLessThanOrEqualTo(2_000 + 2 * brokerCount);
        assertThat(delaysNanos).hasSize(10_000).allMatch(delayNanos -> delayNanos <= maxDelayMs * 1_000_000);
        assertThat(bulkDelaysNanos).hasSize(10_000).allMatch(delayNanos -> delayNanos == 0);
    }
}
