package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checkpoint age is a multiple of the brokers' replication delay. */
class SlowReplicationTest extends PositionScenario {
    private static final int GROUP_COUNT = 50;
    private static final Duration STEP = Duration.ofMillis(100);

    private Runnable beforeStep = () -> {};
    private int stepCount;

    @Test
    void checkpointAgeStaysWithinTenSecondsThroughWorkerKills() {
        east.cluster.setReplicationDelay(Duration.ofMillis(250));
        measureMaxAge();
        Duration steadyAge = measureMaxAge();

        List<Duration> takeoverAges = new ArrayList<>();
        for (int killCount = 0; killCount < 6; killCount++) {
            east.workers.get(0).process.kill();
            takeoverAges.add(measureMaxAge());
            east.restoreWorkers();
            measureMaxAge();
        }

        assertThat(steadyAge).isBetween(Duration.ofSeconds(1), Duration.ofSeconds(4));
        assertThat(takeoverAges).allSatisfy(age -> assertThat(age).isLessThan(Duration.ofSeconds(10)));
    }

    @Test
    void groupsThatArriveDuringABacklogDoNotAbortEveryTransaction() {
        int movingGroupCount = 4 * GROUP_COUNT;
        north.setEndOffset("harbor", 10_000);
        IntStream.range(0, movingGroupCount)
                .forEach(index -> north.commitPosition("moving-" + index, "harbor", 10_000));
        east.cluster.setReplicationDelay(Duration.ofMillis(250));
        beforeStep = () -> east.setEndOffset("harbor", 1_000 + stepCount);
        measureMaxAge();

        Runnable extendCopy = beforeStep;
        beforeStep = () -> {
            extendCopy.run();
            String group = "moving-" + stepCount % movingGroupCount;
            east.commitPosition(group, "harbor", east.fetchPosition(group, "harbor") + 1);
        };

        assertThat(measureMaxAge()).isLessThan(Duration.ofSeconds(10));
    }

    @Test
    void clampedPositionsFollowTheirCopyWithinTenSeconds() {
        List<String> groups =
                IntStream.range(0, 600).mapToObj(index -> "clamped-" + index).toList();
        north.setEndOffset(ORIGIN, 10_000);
        groups.forEach(group -> north.commitPosition(group, ORIGIN, 10_000));
        mesh.advanceSeconds(10);
        east.cluster.setReplicationDelay(Duration.ofMillis(400));

        // The copy grows by one record per second.
        long maxAgeSeconds = 0;
        for (long endOffset = 1_001; endOffset <= 1_040; endOffset++) {
            east.setEndOffset(ORIGIN, endOffset);
            mesh.advanceSeconds(1);
            for (String group : groups) {
                maxAgeSeconds = Math.max(maxAgeSeconds, endOffset - east.fetchPosition(group, ORIGIN));
            }
        }

        // With a third of the groups per transaction, the age is 9 s.
        assertThat(maxAgeSeconds).isBetween(1L, 7L);
    }

    /** Lets each group commit at North every 5 s for 20 s, and returns the highest age at East. */
    private Duration measureMaxAge() {
        long maxStepCount = 0;
        for (int endStep = stepCount + 4 * GROUP_COUNT; stepCount < endStep; stepCount++) {
            north.commitPosition("group-" + stepCount % GROUP_COUNT, ORIGIN, stepCount / GROUP_COUNT);
            beforeStep.run();
            mesh.simulation.advanceTime(STEP);
            for (int index = 0; index < GROUP_COUNT; index++) {
                long untranslatedStep = (east.fetchPosition("group-" + index, ORIGIN) + 1) * GROUP_COUNT + index;
                maxStepCount = Math.max(maxStepCount, stepCount + 1 - untranslatedStep);
            }
        }
        return STEP.multipliedBy(maxStepCount);
    }
}
