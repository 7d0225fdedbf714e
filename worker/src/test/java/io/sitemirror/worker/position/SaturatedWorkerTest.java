package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.testing.SimulatedProcess;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** North's only worker needs CPU time for each conversion. */
class SaturatedWorkerTest {
    private static final String ORIGIN = "north";
    private static final Duration CONVERSION_TIME = Duration.ofMillis(10);
    private static final List<String> GROUPS =
            IntStream.range(0, 60).mapToObj(index -> "group-" + index).toList();

    private long maxTaskDelayNanos;
    private int conversionCount;
    private final SimulatedMesh mesh = new SimulatedMesh(1, this::delayConversions);

    @Test
    void responseDoesNotWaitForTheTicksOfAllShards() {
        SimulatedSite north = mesh.sites.get(0);
        mesh.sites.forEach(site -> site.setEndOffset(ORIGIN, 1_000));
        mesh.advanceSeconds(10);
        north.workers.stream().skip(1).forEach(worker -> worker.process.kill());
        mesh.advanceSeconds(20);

        GROUPS.forEach(group -> north.commitPosition(group, ORIGIN, 100));
        mesh.advanceSeconds(10);

        assertThat(GROUPS).allMatch(group -> mesh.sites.get(1).fetchPosition(group, ORIGIN) == 100);
        assertThat(Duration.ofNanos(maxTaskDelayNanos))
                .isBetween(CONVERSION_TIME, CONVERSION_TIME.multipliedBy(GROUPS.size() * 3L / 4));
    }

    @Test
    void shardsRunTogetherOnlyWhileTheThreadIsSaturated() {
        SimulatedSite north = mesh.sites.get(0);
        SimulatedProcess process = startOneWorker(mesh, north);
        north.commitPosition(GROUPS.get(0), ORIGIN, 50);
        mesh.advanceSeconds(10);
        assertThat(process.getMaxParallelCount()).isEqualTo(1);

        GROUPS.forEach(group -> north.commitPosition(group, ORIGIN, 100));
        mesh.advanceSeconds(10);

        assertThat(process.getMaxParallelCount()).isEqualTo(process.getParallelism());
        assertThat(GROUPS).allMatch(group -> mesh.sites.get(1).fetchPosition(group, ORIGIN) == 100);
    }

    @Test
    void advanceIsConvertedOnce() {
        SimulatedSite north = mesh.sites.get(0);
        startOneWorker(mesh, north);
        for (int position = 100; position <= 105; position++) {
            conversionCount = 0;
            north.commitPosition(GROUPS.get(0), ORIGIN, position);
            mesh.advanceSeconds(2);
        }

        assertThat(conversionCount).isEqualTo(1);
        assertThat(mesh.sites.get(1).fetchPosition(GROUPS.get(0), ORIGIN)).isEqualTo(105);
    }

    @Test
    void shardsImportALargeUpdateTogether() {
        SimulatedMesh fastMesh = new SimulatedMesh(1, translator -> translator);
        SimulatedSite north = fastMesh.sites.get(0);
        SimulatedSite east = fastMesh.sites.get(1);
        List<String> groups =
                IntStream.range(0, 8_000).mapToObj(index -> "group-" + index).toList();
        north.workers.stream().skip(1).forEach(worker -> worker.process.kill());
        SimulatedProcess process = startOneWorker(fastMesh, east);

        fastMesh.isolateSite(east);
        groups.forEach(group -> north.commitPosition(group, ORIGIN, 100));
        fastMesh.advanceSeconds(20);
        fastMesh.network.healAll();
        fastMesh.advanceSeconds(10);

        assertThat(process.getMaxParallelCount()).isGreaterThan(1);
        assertThat(groups).allMatch(group -> east.fetchPosition(group, ORIGIN) == 100);
    }

    /** Gives one worker of {@code site} all of at least nine shards. */
    private static SimulatedProcess startOneWorker(SimulatedMesh mesh, SimulatedSite site) {
        site.stopSite();
        IntStream.range(0, 8).forEach(unused -> site.addShard());
        site.restoreWorkers();
        mesh.sites.forEach(other -> other.setEndOffset(ORIGIN, 1_000));
        site.workers.stream().skip(1).forEach(worker -> worker.process.kill());
        mesh.advanceSeconds(30);
        return site.workers.get(0).process;
    }

    private OffsetTranslator delayConversions(OffsetTranslator delegate) {
        return (OffsetTranslator) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {OffsetTranslator.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("convertCommit")) {
                        conversionCount++;
                        measureTaskDelay();
                        mesh.simulation.consumeTime(CONVERSION_TIME);
                    }
                    return method.invoke(delegate, arguments);
                });
    }

    private void measureTaskDelay() {
        long startNanos = mesh.simulation.getNanoTime();
        mesh.simulation.execute(
                () -> maxTaskDelayNanos = Math.max(maxTaskDelayNanos, mesh.simulation.getNanoTime() - startNanos));
    }
}
