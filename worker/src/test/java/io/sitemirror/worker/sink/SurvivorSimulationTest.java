package io.sitemirror.worker.sink;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.testing.Seeds;
import io.sitemirror.worker.testing.TestConfigs;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SurvivorSimulationTest {
    @Test
    void survivorsConvergeExactlyOnceAndInOrder() {
        runSeeds(200, SurvivorSimulation::runEpisodes);
    }

    @Test
    void survivorsConvergeThroughRepeatedUncleanElections() {
        runSeeds(60, SurvivorSimulation::runUncleanElections);
    }

    @Test
    void survivorsReportWhatTheyHavePassedUnanswered() {
        runSeeds(20, SurvivorSimulation::runUnansweredGaps);
    }

    @ParameterizedTest
    @ValueSource(longs = {339, 424, 743, 889})
    void survivorsReportEveryMissAfterUnansweredGaps(long seed) {
        try (SurvivorSimulation simulation = new SurvivorSimulation(new Random(new Random(seed).nextLong()))) {
            assertThatCode(simulation::runUnansweredGaps).doesNotThrowAnyException();
        }
    }

    /** Two empty copies have queued records of a topic and of its successor, and ask each other. */
    @ParameterizedTest
    @ValueSource(longs = {800_674, 819_551})
    void emptyCopiesDoNotAwaitEachOtherAfterARecreation(long seed) {
        try (SurvivorSimulation simulation = new SurvivorSimulation(new Random(new Random(seed).nextLong()))) {
            assertThatCode(simulation::runEpisodes).doesNotThrowAnyException();
        }
    }

    /** The topic is compacted, and its origin assigns no history IDs. */
    @ParameterizedTest
    @ValueSource(longs = {804_565, 808_966})
    void survivorsReportEveryMissWithoutHistoryIds(long seed) {
        expectFailure("passed-gap-is-not-appended", "longer_copy_at_peer", () -> {
            try (SurvivorSimulation simulation = new SurvivorSimulation(new Random(new Random(seed).nextLong()))) {
                simulation.runEpisodes();
            }
        });
    }

    @Test
    void survivorsExchangeTwoLostTailsOnce() {
        expectFailure("survivors-exchange-tails-repeatedly", "is repeated or late", () -> {
            try (SurvivorSimulation simulation = new SurvivorSimulation(new Random(new Random(820_163).nextLong()))) {
                simulation.runEpisodes();
            }
        });
    }

    /** In this seed, a passed lost tail returns to the origin. */
    @Test
    void copyRepeatsNoRecordThatTheOriginHasAgain() {
        try (SurvivorSimulation simulation = new SurvivorSimulation(new Random(new Random(500_514).nextLong()))) {
            assertThatCode(simulation::runUncleanElections).doesNotThrowAnyException();
        }
    }

    private static void runSeeds(int seedCount, Consumer<SurvivorSimulation> episodes) {
        Set<Long> missedSeeds = new ConcurrentSkipListSet<>();
        Seeds.runAll(seedCount, seed -> {
            try (SurvivorSimulation simulation = new SurvivorSimulation(new Random(new Random(seed).nextLong()))) {
                episodes.accept(simulation);
                if (simulation.hasLackedHistoryIds()) {
                    missedSeeds.add(seed);
                }
            }
        });
        System.out.printf("%s seeds missed P8 with an origin that assigns no history IDs%n", missedSeeds.size());
        // Other seeds than the default ones can reach the limit in docs/known-issues.md.
        assertThat(missedSeeds)
                .as("default seeds that miss P8 without history IDs")
                .filteredOn(seed -> seed >= 0 && seed < seedCount)
                .isEmpty();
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
