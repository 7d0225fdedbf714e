package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.offsetsync.OffsetTranslator;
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

    private OffsetTranslator delayConversions(OffsetTranslator delegate) {
        return (OffsetTranslator) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {OffsetTranslator.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("convertCommit")) {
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
