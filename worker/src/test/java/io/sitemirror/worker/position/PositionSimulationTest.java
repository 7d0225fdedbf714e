package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.testing.Seeds;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Runs {@link PositionSimulation} for the seeds that {@link Seeds} selects. */
public class PositionSimulationTest {
    /** The open bug that a seed shows, and exactly the oracles that it violates. */
    private record KnownViolations(String slug, List<Oracle> oracles) {}

    private static final Map<Long, KnownViolations> KNOWN_VIOLATIONS = Map.of(
            272L,
            new KnownViolations(
                    "returning-consumer-restores-seed", List.of(Oracle.BOUNDED_REPEATS, Oracle.REPORTED_AGE)));

    /**
     * Runs without JUnit, on all cores, and lists every violation. The arguments are the first seed or a comma-separated list
     * of first seeds, the count, and optionally {@code history}, which selects {@link HistorySimulation}.
     */
    public static void main(String[] arguments) {
        System.setProperty(
                "org.slf4j.simpleLogger.log.io.sitemirror", Boolean.getBoolean("simulation.trace") ? "info" : "off");
        Statistics statistics = new Statistics(
                arguments.length > 2
                        ? seed -> new HistorySimulation(seed).runEpisodes()
                        : seed -> new PositionSimulation(seed).runEpisodes());
        long failureCount = LongStream.of(Stream.of(arguments[0].split(","))
                        .mapToLong(Long::parseLong)
                        .flatMap(first -> LongStream.range(first, first + Long.parseLong(arguments[1])))
                        .toArray())
                .parallel()
                .filter(seed -> !printViolations(seed, statistics))
                .count();
        System.out.printf("%s%d seeds failed%n", statistics.formatTable(), failureCount);
        System.exit(failureCount == 0 ? 0 : 1);
    }

    @Test
    void movesSkipNothingRepeatLittleAndAreReportedAccurately() {
        Statistics statistics = new Statistics(seed -> new PositionSimulation(seed).runEpisodes());
        Seeds.runAll(seed -> assertNoNewViolations(statistics.runSeed(seed), KNOWN_VIOLATIONS.get(seed)));
        System.out.print(statistics.formatTable());
        for (Oracle oracle : Oracle.values()) {
            assertThat(statistics.evaluationCounts.getOrDefault(oracle, 0))
                    .as("seeds that evaluate %s", oracle)
                    .isGreaterThanOrEqualTo(statistics.seedCount.get() / 100);
        }
    }

    @Test
    void changedHistoriesAndDeletedGroupsSkipNothing() {
        Seeds.runAll(
                200,
                seed -> assertThat(new HistorySimulation(seed).runEpisodes().violations)
                        .as("violations")
                        .isEmpty());
    }

    @Test
    void newVersionIsTranslatedDuringAFailoverOfTheStatePartition() {
        assertNoNewViolations(
                new PositionSimulation(2_284).runEpisodes(),
                new KnownViolations("rewind-waits-for-state-failover", List.of(Oracle.STATE_ISOLATION)));
    }

    /** A step waits for the end of one broker's failover, and another broker fails seconds later. */
    @Test
    void failoverDoesNotDelayTheDetectionOfTheNextOne() {
        assertThat(new PositionSimulation(3_330).runEpisodes().violations).isEmpty();
    }

    /** A transaction begins during a failover, and the origin loses the records of its offsets before that ends. */
    @Test
    void stalledTransactionDoesNotOutlastAFailover() {
        assertThat(new HistorySimulation(305).runEpisodes().violations).isEmpty();
    }

    /** A member joins during a translation's transaction, and seeks to an offset above its site's last commit. */
    @Test
    void seekOfAMemberThatJoinedDuringATranslationIsARewind() {
        assertThat(new PositionSimulation(402_081).runEpisodes().violations).isEmpty();
    }

    /** An abandoned transaction commits a rewind's first offset after the owner has confirmed a later one. */
    @Test
    void lateCommitOfAnAbandonedTranslationHoldsNoPosition() {
        assertThat(new PositionSimulation(410_180).runEpisodes().violations).isEmpty();
    }

    /** A site without stored state withholds its checkpoints until its first import. */
    @Test
    void withheldCheckpointsRaiseTheReportedAge() {
        assertThat(new PositionSimulation(402_775).runEpisodes().violations).isEmpty();
    }

    /** A site that has lost a rewind from its stored state sends an outdated checkpoint before it subscribes. */
    @Test
    void outdatedCheckpointOfARestartedSiteIsReturned() {
        assertThat(new PositionSimulation(663).runEpisodes().violations).isEmpty();
    }

    /** After concurrent rewinds the source has two current checkpoints, and another site has passed one. */
    @Test
    void reportNamesTheTranslatedCheckpointOfASite() {
        assertThat(new PositionSimulation(515_415).runEpisodes().violations).isEmpty();
    }

    /** The origin is recreated before a commit's conversion, and a deleted trial has the furthest checkpoint. */
    @Test
    void lastCommitInARecreatedTopicTakesNoGapOfADeletedTrial() {
        assertThat(new HistorySimulation(610_247).runEpisodes(4).violations).isEmpty();
    }

    /** A restored origin reuses the leader epoch of a partly deleted tail, and then loses a second tail in that epoch. */
    @Test
    void secondLostTailKeepsTheDeletedRecordsOfTheFirstUnread() {
        assertThat(new HistorySimulation(610_788).runEpisodes(4).violations).isEmpty();
    }

    /** A copy reads the sync of a restored origin's records before the entry of their history ID. */
    @Test
    void unknownHistoryOfACopyPassesNoReplacedRecord() {
        assertThat(new HistorySimulation(100_452).runEpisodes().violations).isEmpty();
    }

    @Test
    void detectsTranslationsPastTheProcessedRecords() {
        HistorySimulation simulation = new HistorySimulation(0);
        simulation.mesh.sites.forEach(
                site -> site.coordinator.translationFilter = commit -> new OffsetAndMetadata(commit.offset() + 5));

        assertThat(simulation.runEpisodes().violations).containsKeys(Oracle.NO_SKIP, Oracle.WITHIN_LOG);
    }

    /** Retention passes the seed of a new topic just before {@code failover} starts. */
    @Test
    void failoverSeesARecentDeletionInAnUnreadTopic() {
        assertThat(new PositionSimulation(37_361).runEpisodes().violations).isEmpty();
        assertThat(new PositionSimulation(89_477).runEpisodes().violations).isEmpty();
    }

    @Test
    void detectsTranslationsPastTheirCheckpoints() {
        // Whether one seed's first translation passes a record depends on how far its consumers lag at that time.
        int skipCount = 0;
        for (int seed = 0; seed < 10; seed++) {
            PositionSimulation simulation = new PositionSimulation(seed);
            simulation.mesh.sites.forEach(site -> site.coordinator.translationFilter =
                    commit -> commit.metadata().isEmpty() ? new OffsetAndMetadata(commit.offset() + 5) : commit);
            Set<Oracle> violatedOracles = simulation.runEpisodes().violations.keySet();
            assertThat(violatedOracles).as("violations of seed %d", seed).contains(Oracle.WITHIN_LOG);
            skipCount += violatedOracles.contains(Oracle.NO_SKIP) ? 1 : 0;
        }

        assertThat(skipCount).as("seeds of 10 that violate NO_SKIP").isGreaterThan(5);
    }

    private static void assertNoNewViolations(OracleResults results, @Nullable KnownViolations known) {
        Runnable assertion = () -> assertThat(results.violations.keySet())
                .as("violations %s", results.violations)
                .isEmpty();
        if (known == null) {
            assertion.run();
        } else {
            KnownBug.expectFailure(known.slug(), "Expecting empty but was: " + known.oracles(), assertion::run);
        }
    }

    /** Returns whether {@code seed} passed. */
    private static boolean printViolations(long seed, Statistics statistics) {
        try {
            Map<Oracle, String> violations = statistics.runSeed(seed).violations;
            violations.forEach(
                    (oracle, violation) -> System.out.printf("Seed %d violates %s %s%n", seed, oracle, violation));
            if (statistics.printedCount.incrementAndGet() % 1_000 == 0) {
                System.out.printf("%d seeds have run%n", statistics.printedCount.get());
            }
            return violations.isEmpty();
        } catch (RuntimeException | AssertionError e) {
            System.out.printf("Seed %d throws %s", seed, ExceptionUtils.getStackTrace(e));
            return false;
        }
    }

    /** Counts the seeds that evaluate and that violate each oracle. Thread-safe. */
    private static final class Statistics {
        final AtomicInteger seedCount = new AtomicInteger();
        final AtomicInteger printedCount = new AtomicInteger();
        final Map<Oracle, Integer> evaluationCounts = new ConcurrentHashMap<>();
        final Map<Oracle, Integer> violationCounts = new ConcurrentHashMap<>();

        private final LongFunction<OracleResults> simulation;

        Statistics(LongFunction<OracleResults> simulation) {
            this.simulation = simulation;
        }

        OracleResults runSeed(long seed) {
            OracleResults results = simulation.apply(seed);
            seedCount.incrementAndGet();
            results.evaluatedOracles.forEach(oracle -> evaluationCounts.merge(oracle, 1, Integer::sum));
            results.violations.keySet().forEach(oracle -> violationCounts.merge(oracle, 1, Integer::sum));

            return results;
        }

        String formatTable() {
            return Stream.of(Oracle.values())
                    .map(oracle -> "%-22s evaluated by %6d of %d seeds, violated by %d%n"
                            .formatted(
                                    oracle,
                                    evaluationCounts.getOrDefault(oracle, 0),
                                    seedCount.get(),
                                    violationCounts.getOrDefault(oracle, 0)))
                    .collect(Collectors.joining());
        }
    }
}
