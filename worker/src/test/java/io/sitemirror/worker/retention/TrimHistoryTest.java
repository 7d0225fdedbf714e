package io.sitemirror.worker.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.ReplicationConfig;
import io.sitemirror.worker.offsetsync.map.CopyLayout;
import io.sitemirror.worker.offsetsync.map.CopyLayout.Section;
import io.sitemirror.worker.retention.TrimHistory.LogStart;
import io.sitemirror.worker.retention.TrimHistory.Replacement;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.TrimPolicy;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class TrimHistoryTest {
    private static final long MINUTE_MS = 60_000;
    private static final long HOUR_MS = 60 * MINUTE_MS;
    private static final ReplicationConfig CONFIG =
            TestConfigs.createThreeSites("").replication();

    /** The origin's log start is the time in minutes. */
    @Test
    void fewSamplesKeepEachDeletionWithinAQuarterOfItsDelay() {
        TrimHistory history = TrimHistory.EMPTY;
        for (long minute = 5; minute < 10_000; minute += 5) {
            history = history.addLogStart(Uuid.ONE_UUID, new LogStart(minute * MINUTE_MS, minute), CONFIG);

            assertThat(history.logStarts()).hasSizeLessThan(20);
            for (long delayMinutes : List.of(60L, 25 * 60L)) {
                long expected = Math.max(0, minute - delayMinutes);
                assertThat(history.findLogStart(expected * MINUTE_MS)).isBetween(expected - delayMinutes / 4, expected);
            }
        }
    }

    @Test
    void frequentRecreationsDoNotPostponeTheExpiryOfEarlierOnes() {
        TrimHistory history = TrimHistory.EMPTY;
        for (int hour = 1; hour <= 100; hour++) {
            history = history.addReplacement(0, new Replacement(hour * HOUR_MS, hour, 90 * HOUR_MS));
        }

        assertThat(history.replacements()).hasSizeLessThanOrEqualTo(32);
        assertThat(history.findExpiredEnd(100 * HOUR_MS, 0)).isEqualTo(10);
        assertThat(history.findExpiredEnd(100 * HOUR_MS, 95 * HOUR_MS)).isEqualTo(5);
    }

    @Test
    void topicThatIsExportedAgainRestartsTheRetentionAtItsNextDeletion() {
        TrimHistory history = TrimHistory.EMPTY
                .addReplacement(0, new Replacement(0, 100, HOUR_MS))
                .addReplacement(0, new Replacement(1, 0, HOUR_MS))
                .addReplacement(0, new Replacement(HOUR_MS, 100, HOUR_MS));

        assertThat(history.findExpiredEnd(HOUR_MS, 0)).isZero();
    }

    @Test
    void copyOnAFullDiskHoldsAtMostItsOwnSizeAgainForAPeer() {
        TrimHistory history = TrimHistory.EMPTY.addLogStart(Uuid.ONE_UUID, new LogStart(0, 9_000_000), CONFIG);
        CopyLayout layout = new CopyLayout(List.of(new Section(0, 10_000_000, 0, Long.MAX_VALUE, false, true)));

        TrimPlan plan = TrimPlan.createPlan(
                new TrimPlan.Inputs(layout, history, 0, 10_000_000, -1, HOUR_MS),
                new TrimPolicy(0, HOUR_MS, true),
                CONFIG,
                /* diskFull= */ true);

        assertThat(plan.originEndOffset()).isEqualTo(8_000_000);
    }
}
