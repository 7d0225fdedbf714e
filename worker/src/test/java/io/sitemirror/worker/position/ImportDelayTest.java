package io.sitemirror.worker.position;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.exchange.BacklogGate;
import io.sitemirror.worker.position.exchange.ImportDelayMonitor;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When a worker asks backlogs to yield. */
class ImportDelayTest extends PositionScenario {
    @Test
    void positionsAreBehindFromALinksReturnUntilTheFirstImport() {
        assertThat(isEverBehind(harbor)).isFalse();
        mesh.isolateSite(harbor);
        mesh.advanceSeconds(5);
        commitAndWait(north, 200);
        assertThat(isEverBehind(east)).as("with a dark peer").isFalse();

        mesh.restoreAll();
        assertThat(isEverBehind(harbor)).isTrue();
        assertPositions(200, 200, 200);
        assertThat(isEverBehind(harbor)).isFalse();
    }

    @Test
    void positionsAreNotBehindWhileReplicationIsSlow() {
        east.cluster.setReplicationDelay(Duration.ofMillis(250));
        for (int position = 1; position <= 3; position++) {
            north.commitPosition(GROUP, ORIGIN, position);
            assertThat(isEverBehind(east)).isFalse();
            assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(position);
        }
    }

    @Test
    void positionsAreBehindWhileCommitsQueueAlthoughNoneIsOld() {
        east.coordinator.serviceTime = Duration.ofMillis(8);
        IntStream.range(0, 300).forEach(index -> north.commitPosition("group-" + index, ORIGIN, 100));
        assertThat(isEverBehind(east, Duration.ofSeconds(4))).isTrue();

        mesh.advanceSeconds(3);
        assertThat(isEverBehind(east)).isFalse();
    }

    @Test
    void stalledShardStopsCountingAndHidesNoOther() {
        ImportDelayMonitor monitor = new ImportDelayMonitor();
        assertThat(checkBesideStalledShard(monitor, 0, 0)).isTrue();
        assertThat(checkBesideStalledShard(monitor, 14, 14)).isTrue();
        assertThat(checkBesideStalledShard(monitor, 16, 16)).isFalse();
        assertThat(checkBesideStalledShard(monitor, 16, 22)).isTrue();
    }

    @Test
    void minorityOfLateShardsDoesNotCount() {
        long nowNanos = SECONDS.toNanos(8);
        Map<Integer, Long> translatedNanos = Map.of(0, 0L, 1, nowNanos, 2, nowNanos, 3, nowNanos);
        ImportDelayMonitor monitor = new ImportDelayMonitor();

        assertThat(monitor.checkShards(translatedNanos, Set.of(), nowNanos, nowNanos))
                .isFalse();
        assertThat(monitor.checkShards(translatedNanos, Set.of(1), nowNanos, nowNanos))
                .isTrue();
    }

    @Test
    void quarterOfLoadingOrOverloadedShardsCounts() {
        Map<Integer, Long> translatedNanos = new HashMap<>(Map.of(0, ImportDelayMonitor.NOT_IMPORTED));
        IntStream.range(1, 8).forEach(shard -> translatedNanos.put(shard, 0L));
        ImportDelayMonitor monitor = new ImportDelayMonitor();

        assertThat(monitor.checkShards(translatedNanos, Set.of(), 0, 0)).isFalse();
        assertThat(monitor.checkShards(translatedNanos, Set.of(1), 0, 0)).isTrue();
    }

    @Test
    void backlogsYieldForLongOnlyUnderContention() {
        BacklogGate gate = new BacklogGate();
        gate.update(false, 0);
        assertThat(gate.mustYield(true)).isFalse();

        gate.update(true, SECONDS.toNanos(60));
        gate.update(true, SECONDS.toNanos(67));
        assertThat(gate.mustYield(false)).isTrue();

        gate.update(true, SECONDS.toNanos(68));
        assertThat(gate.mustYield(false)).isFalse();
        assertThat(gate.mustYield(true)).isTrue();
    }

    private static boolean checkBesideStalledShard(ImportDelayMonitor monitor, int translatedSeconds, int nowSeconds) {
        long nowNanos = SECONDS.toNanos(nowSeconds);
        return monitor.checkShards(
                Map.of(0, ImportDelayMonitor.NOT_IMPORTED, 1, SECONDS.toNanos(translatedSeconds)),
                Set.of(),
                nowNanos,
                nowNanos);
    }

    private boolean isEverBehind(SimulatedSite site) {
        return isEverBehind(site, Duration.ofSeconds(10));
    }

    private boolean isEverBehind(SimulatedSite site, Duration duration) {
        boolean behind = false;
        for (long elapsedMs = 0; elapsedMs < duration.toMillis(); elapsedMs += 20) {
            mesh.simulation.advanceTime(Duration.ofMillis(20));
            behind |= site.workers.stream().anyMatch(worker -> worker.mirror.arePositionsBehind());
        }
        return behind;
    }
}
