package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.offsetsync.OffsetTranslator;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A position does not miss one of East's slow transactions because a further checkpoint arrives just before it. */
class SlowImportTest {
    private static final String ORIGIN = "north";
    private static final Duration LOOKUP_DELAY = Duration.ofMillis(700);
    private static final int STEP_MS = 100;

    /** One starts in each step, and commits every second. */
    private static final List<String> GROUPS =
            IntStream.range(0, 20).mapToObj(index -> "group-" + index).toList();

    private Duration metadataDelay = Duration.ZERO;
    private final SimulatedMesh mesh = new SimulatedMesh(1, this::delayTopicChecks);
    private final SimulatedSite north = mesh.sites.get(0);
    private final SimulatedSite east = mesh.sites.get(1);

    @BeforeEach
    void startSites() {
        mesh.sites.forEach(site -> site.setEndOffset(ORIGIN, 1_000));
        east.cluster.setReplicationDelay(Duration.ofMillis(800));
        mesh.advanceSeconds(20);
        for (int step = 0; step < 300; step++) {
            advanceStep();
        }
    }

    @Test
    void furtherCommitsDoNotRepeatTheTopicCheckOfAFirstTranslation() {
        metadataDelay = LOOKUP_DELAY;

        assertThat(measureImportMs()).isLessThan(10_000);
    }

    @Test
    void checkpointIsTranslatedWhileTheLookupOfItsSuccessorIsPending() {
        east.lookupDelay = LOOKUP_DELAY;

        assertThat(measureImportMs()).isLessThan(9_000);
    }

    /** Returns the mean time until a group has a position. */
    private long measureImportMs() {
        long missingCount = 0;
        for (int step = 0; step < 300; step++) {
            for (int index = step % 10; index <= Math.min(step, GROUPS.size() - 1); index += 10) {
                north.commitPosition(GROUPS.get(index), ORIGIN, step + 1);
            }
            advanceStep();
            missingCount += GROUPS.stream()
                    .filter(group -> east.fetchPosition(group, ORIGIN) < 0)
                    .count();
        }
        return missingCount * STEP_MS / GROUPS.size();
    }

    /** Keeps the shards busy. A new end offset also notifies the waiting positions, as a metadata update does. */
    private void advanceStep() {
        mesh.sites.forEach(site -> site.setEndOffset(ORIGIN, site.getEndOffset(ORIGIN) + 1));
        long endOffset = north.getEndOffset(ORIGIN);
        north.commitPosition("running-" + endOffset % 20, ORIGIN, endOffset);
        mesh.simulation.advanceTime(Duration.ofMillis(STEP_MS));
    }

    private OffsetTranslator delayTopicChecks(OffsetTranslator delegate) {
        Map<Object, Long> requestNanosByCheck = new HashMap<>();
        return (OffsetTranslator) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {OffsetTranslator.class},
                (proxy, method, arguments) -> method.getName().equals("isTopicCurrent")
                        ? mesh.simulation.getNanoTime()
                                        - requestNanosByCheck.computeIfAbsent(
                                                arguments[1], unused -> mesh.simulation.getNanoTime())
                                >= metadataDelay.toNanos()
                        : method.invoke(delegate, arguments));
    }
}
