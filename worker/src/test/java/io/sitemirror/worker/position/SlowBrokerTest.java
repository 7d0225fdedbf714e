package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.ConnectionRange;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.testing.SimulatedBrokers;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of East's brokers is slow, and has the offsets of as many groups as a shard has at the full load. */
class SlowBrokerTest {
    private static final String ORIGIN = "north";
    private static final int GROUP_COUNT = 270;
    private static final int STEP_MS = 100;
    private static final int COMMIT_INTERVAL_STEP_COUNT = 50;

    private SimulatedMesh mesh;
    private SimulatedSite north;
    private SimulatedSite east;
    private List<String> groups;
    private int stepCount;

    @ParameterizedTest
    @CsvSource({
        "3, 40, 700, true",
        "3, 40, 1000, false",
        "1, 40, 1400, true",
        "1, 9, 1000, false",
        "1, 3, 1000, false",
        "3, 3, 1000, true"
    })
    void checkpointAgeStaysWithinTenSeconds(long seed, int brokerCount, int meanWriteDelayMs, boolean backlog) {
        mesh = new SimulatedMesh(seed, UnaryOperator.identity());
        north = mesh.sites.get(0);
        east = mesh.sites.get(1);
        east.stopSite();
        IntStream.range(0, 12).forEach(unused -> east.addShard());
        east.restoreWorkers();
        // A sixth of the connections is reserved for other shards.
        east.coordinator.connectionCount = ConnectionRange.GROUP_WRITE.getCount(true) * 5 / 6;
        SimulatedBrokers brokers = east.cluster.getBrokers();
        brokers.setBrokerCount(brokerCount);
        TopicPartition slowPartition = east.coordinator.getPartition(GroupRecord.TOPIC, "group-0");
        groups = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "group-" + index)
                .filter(group ->
                        east.coordinator.getPartition(GroupRecord.TOPIC, group).equals(slowPartition))
                .limit(GROUP_COUNT)
                .toList();
        mesh.sites.forEach(site -> site.setEndOffset(ORIGIN, backlog && site.equals(east) ? 0 : 1_000_000));
        IntStream.range(0, 200).forEach(unused -> advanceStep(backlog));

        Random random = new Random(seed);
        long maxAgeMs = 0;
        for (int step = 0; step < 900; step++) {
            if (step % 10 == 0) {
                brokers.setWriteDelay(
                        brokers.getLeaderId(slowPartition),
                        Duration.ofMillis(meanWriteDelayMs / 2 + random.nextInt(meanWriteDelayMs)));
            }
            maxAgeMs = Math.max(maxAgeMs, advanceStep(backlog));
        }
        assertThat(maxAgeMs).isBetween(1_000L, 10_000L);
    }

    /** Returns the highest age at East in milliseconds. A position there is the step in which it became possible. */
    private long advanceStep(boolean backlog) {
        stepCount++;
        for (int index = stepCount % COMMIT_INTERVAL_STEP_COUNT;
                index < GROUP_COUNT;
                index += COMMIT_INTERVAL_STEP_COUNT) {
            north.commitPosition(groups.get(index), ORIGIN, backlog ? 500_000 + stepCount : stepCount);
        }
        // These keep the other shards busy.
        IntStream.range(0, 5)
                .forEach(index -> north.commitPosition("other-" + (5 * stepCount + index) % 50, ORIGIN, stepCount));
        if (backlog) {
            east.setEndOffset(ORIGIN, stepCount);
        }
        mesh.simulation.advanceTime(Duration.ofMillis(STEP_MS));
        long oldestPosition = groups.stream()
                .mapToLong(group -> east.fetchPosition(group, ORIGIN))
                .min()
                .orElseThrow();
        return STEP_MS * (stepCount + 1 - oldestPosition - (backlog ? 1 : COMMIT_INTERVAL_STEP_COUNT));
    }
}
