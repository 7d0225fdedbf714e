package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.testing.Seeds;
import io.sitemirror.worker.testing.TestConfigs;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SurvivorSimulationTest {
    @Test
    void survivorsConvergeExactlyOnceAndInOrder() {
        runSeeds(200, SurvivorSimulation::runEpisodes);
    }

    @Test
    void survivorsConvergeThroughRepeatedUncleanElections() {
        runSeeds(60, SurvivorSimulation::runUncleanElections);
    }

    private static void runSeeds(int seedCount, Consumer<SurvivorSimulation> episodes) {
        AtomicInteger missedSeedCount = new AtomicInteger();
        Seeds.runAll(seedCount, seed -> {
            try (SurvivorSimulation simulation = new SurvivorSimulation(new Random(new Random(seed).nextLong()))) {
                episodes.accept(simulation);
                missedSeedCount.addAndGet(simulation.hasLackedHistoryIds() ? 1 : 0);
            }
        });
        System.out.printf("%s seeds missed P8 with an origin that assigns no history IDs%n", missedSeedCount);
    }

    @Test
    void detectsSurvivorsThatDoNotAskEachOther() {
        assertThatThrownBy(() -> LongStream.range(0, 20).forEach(seed -> {
                    try (SurvivorSimulation simulation = new SurvivorSimulation(new Random(seed))) {
                        simulation.sites.harbor.config.set(
                                TestConfigs.createThreeSites("flows: [{from: north, to: harbor}]"));
                        simulation.runEpisodes();
                    }
                }))
                .hasMessageContaining("lacks");
    }
}
