package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.testing.Seeds;
import io.sitemirror.worker.testing.TestConfigs;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SurvivorSimulationTest {
    @Test
    void survivorsConvergeExactlyOnceAndInOrder() {
        Seeds.runAll(200, seed -> {
            try (SurvivorSimulation simulation = new SurvivorSimulation(new Random(new Random(seed).nextLong()))) {
                simulation.runEpisodes();
            }
        });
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
