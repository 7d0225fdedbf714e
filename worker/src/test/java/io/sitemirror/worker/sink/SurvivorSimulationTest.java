package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.testing.Seeds;
import io.sitemirror.worker.testing.TestConfigs;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * P2, P3 and P8 under faults. In each episode one copy falls behind the other, the origin goes dark, and it returns in
 * some state or stays dark.
 */
class SurvivorSimulationTest {
    private static final int PARTITION_COUNT = 2;
    private static final int EPISODE_COUNT = 3;
    private static final long CONVERGENCE_TIMEOUT_MS = 90_000;
    private static final long OPEN_MISS_TIMEOUT_MS = 20_000;
    private static final boolean TRACE = Boolean.getBoolean("simulation.trace");
    private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

    private enum Outcome {
        STAYS_DARK,
        INTACT,
        LOST_TAIL,
        RESTORED,
        RETENTION,
        RECREATED,
        EMPTY
    }

    /** The triggers after which P8 is known to be missed. docs/known-issues.md lists them. P2 and P3 are still required. */
    private enum OpenMiss {
        PEER_UNREACHABLE,
        PEER_COMPACTED,
        PEER_TRIMMED,
        LAST_RECORD_COMPACTED,
        EPOCH_START_COMPACTED,
        COPY_NOT_STARTED,
        SECOND_TAIL_AFTER_RESTORE,
        ORIGIN_UNVERIFIED
    }

    @Test
    void survivorsConvergeExactlyOnceAndInOrder() {
        Map<OpenMiss, Integer> seedCounts = new ConcurrentSkipListMap<>();
        AtomicInteger missedSeedCount = new AtomicInteger();
        Seeds.runAll(200, seed -> {
            try (Run run = new Run(new Random(new Random(seed).nextLong()))) {
                run.runEpisodes();
                run.observedMisses.forEach(miss -> seedCounts.merge(miss, 1, Integer::sum));
                missedSeedCount.addAndGet(run.observedMisses.isEmpty() ? 0 : 1);
            }
        });
        System.out.printf("%s seeds missed P8; by trigger: %s%n", missedSeedCount, seedCounts);
        if (System.getProperty("simulation.seedCount") == null) {
            KnownBug.expectFailure(
                    "records-only-at-another-target",
                    "seeds that missed P8",
                    () -> assertThat(seedCounts).as("seeds that missed P8").isEmpty());
        }
    }

    @Test
    void detectsSurvivorsThatDoNotAskEachOther() {
        assertThatThrownBy(() -> LongStream.range(0, 20).forEach(seed -> {
                    try (Run run = new Run(new Random(seed))) {
                        run.sites.harbor.config.set(TestConfigs.createThreeSites("flows: [{from: north, to: harbor}]"));
                        run.runEpisodes();
                    }
                }))
                .hasMessageContaining("lacks");
    }

    private static final class Run implements AutoCloseable {
        private final Random random;
        private final boolean compacted;
        private final ThreeSiteFixture sites;
        private final List<ThreeSiteFixture.Site> survivors;
        private final List<OriginHistoryModel> partitions;

        /** For each partition, the first record number from which on both copies must hold the same records. */
        private final int[] firstSharedNumbers = new int[PARTITION_COUNT];

        private boolean startedLate;
        private boolean closesEpisode;
        private boolean delaysRequests;
        private boolean hasCompacted;
        private boolean hasLostTail;
        private boolean hasTrimmed;
        private boolean hasRestored;

        /** The open misses of P8 whose triggers the episode has. */
        private final Set<OpenMiss> triggeredMisses = EnumSet.noneOf(OpenMiss.class);

        /** Those of all episodes in which a copy did lack a record of its peer. */
        private final Set<OpenMiss> observedMisses = EnumSet.noneOf(OpenMiss.class);

        Run(Random random) {
            this.random = random;
            compacted = random.nextInt(4) == 0;
            sites = new ThreeSiteFixture(
                    random, PARTITION_COUNT, compacted ? "compact,delete" : "delete", random.nextInt(4) > 0);
            survivors = List.of(sites.east, sites.harbor);
            partitions = IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(index -> new OriginHistoryModel(sites, index))
                    .toList();
            sites.network.setRate("east", "harbor", 2_000L << random.nextInt(8));
            sites.network.setRate("harbor", "east", 2_000L << random.nextInt(8));
        }

        @Override
        public void close() {
            sites.close();
        }

        void runEpisodes() {
            startedLate = random.nextInt(3) == 0;
            sites.advanceMillis(startedLate ? 0 : 2_000);
            for (int episode = 0; episode < EPISODE_COUNT; episode++) {
                delaysRequests = random.nextInt(3) == 0;
                createLag();
                Outcome outcome = OUTCOMES.get(random.nextInt(OUTCOMES.size()));
                triggerMissIf(OpenMiss.COPY_NOT_STARTED, outcome == Outcome.RECREATED && startedLate);
                triggerMissIf(
                        OpenMiss.SECOND_TAIL_AFTER_RESTORE,
                        hasRestored && (outcome == Outcome.LOST_TAIL || outcome == Outcome.RESTORED));
                hasRestored |= outcome == Outcome.RESTORED;
                trace("origin is dark, and will be " + outcome);
                sites.isolate(sites.north);
                sites.heal(sites.east, sites.harbor);
                runSteps(random.nextInt(40), false, true);
                endFaults();
                // A killed worker's delayed batch would add records to a copy after its peer has asked for them.
                sites.advanceMillis(delaysRequests ? 5_000 : 0);
                delaysRequests &= outcome == Outcome.INTACT || outcome == Outcome.STAYS_DARK;
                if (outcome == Outcome.STAYS_DARK) {
                    waitForConvergence(false);
                }
                returnOrigin(outcome);
                waitForConvergence(true);
                if (outcome == Outcome.EMPTY) {
                    sites.createOriginTopic();
                    survivors.forEach(ThreeSiteFixture.Site::receiveTopicList);
                }
                startedLate = false;
                if (outcome == Outcome.LOST_TAIL || outcome == Outcome.RESTORED) {
                    // Only the origin reports a divergence, so both copies must learn of it before the next outage.
                    sites.advanceMillis(5_000);
                }
                if (!triggeredMisses.isEmpty() || outcome == Outcome.EMPTY || outcome == Outcome.RESTORED) {
                    // A record that both copies hold gives the next episode a common end.
                    partitions.forEach(partition -> partition.appendRecords(1));
                    closesEpisode = true;
                    waitForConvergence(true);
                    closesEpisode = false;
                }
                if (!triggeredMisses.isEmpty()) {
                    Arrays.setAll(
                            firstSharedNumbers, index -> partitions.get(index).getRecordCount());
                    triggeredMisses.clear();
                }
            }
        }

        private void createLag() {
            runSteps(startedLate ? 0 : random.nextInt(10), true, false);
            ThreeSiteFixture.Site lagging = survivors.get(random.nextInt(2));
            trace(lagging.name + " lags");
            if (random.nextInt(4) == 0) {
                sites.cut(sites.north, lagging);
            } else {
                sites.isolate(lagging);
            }
            runSteps(10 + random.nextInt(20), true, false);
        }

        private void returnOrigin(Outcome outcome) {
            if (random.nextInt(6) == 0) {
                trace("the survivors are cut from each other");
                sites.cut(sites.east, sites.harbor);
                triggerMissIf(OpenMiss.PEER_UNREACHABLE, outcome != Outcome.INTACT && outcome != Outcome.STAYS_DARK);
            }
            if (outcome == Outcome.RECREATED) {
                sites.createOriginTopic();
            } else if (outcome == Outcome.EMPTY) {
                sites.deleteOriginTopic();
            }
            sites.north.restartWorker(0, () -> partitions.forEach(partition -> damageOrigin(partition, outcome)));
            sites.north.assignShards(0);
            for (ThreeSiteFixture.Site site : random.nextBoolean() ? survivors : List.of(sites.harbor, sites.east)) {
                trace("origin returns to " + site.name);
                sites.heal(sites.north, site);
                runSteps(random.nextInt(3), outcome != Outcome.EMPTY, false);
                site.receiveTopicList();
            }
            runSteps(random.nextInt(20), outcome != Outcome.EMPTY, false);
            endFaults();
        }

        private void damageOrigin(OriginHistoryModel partition, Outcome outcome) {
            if (outcome == Outcome.RECREATED || outcome == Outcome.EMPTY) {
                partition.startNewTopic();
                return;
            }
            long offset = random.nextLong(partition.getOriginLog().getEndOffset() + 1);
            trace("offset " + offset + " of " + partition.getOriginLog().getEndOffset());
            if (outcome == Outcome.LOST_TAIL || outcome == Outcome.RESTORED) {
                hasLostTail = true;
                triggerMissIf(OpenMiss.EPOCH_START_COMPACTED, partition.hasCompactedEpochStart());
                partition.loseTail(offset, outcome == Outcome.RESTORED);
            } else {
                partition.getOriginLog().electLeader();
                if (outcome == Outcome.RETENTION) {
                    partition.deleteRecordsBefore(offset);
                }
            }
        }

        /** Unless {@code cutsSurvivors}, each survivor keeps a reachable worker. */
        private void runSteps(int stepCount, boolean writes, boolean cutsSurvivors) {
            survivors.forEach(site -> site.cluster.setFaultProbability(delaysRequests ? 0.01 : 0));
            for (int step = 0; step < stepCount; step++) {
                OriginHistoryModel partition = partitions.get(random.nextInt(PARTITION_COUNT));
                if (writes) {
                    writeToOrigin(partition);
                }
                injectFault(partition, cutsSurvivors);
                sites.advanceMillis(1 + random.nextInt(500));
            }
            checkCopies();
        }

        private void writeToOrigin(OriginHistoryModel partition) {
            switch (random.nextInt(20)) {
                case 0 -> partition.getOriginLog().electLeader();
                case 1, 2, 3, 4 -> partition.appendTransaction(1 + random.nextInt(3), random.nextInt(3) > 0);
                case 5 -> IntStream.range(0, 60).forEach(index -> partition.appendTransaction(2, index % 7 > 0));
                case 6 -> {
                    if (compacted) {
                        trace("origin is compacted");
                        hasCompacted = true;
                        partition.compactOrigin();
                    }
                }
                default -> partition.appendRecords(1 + random.nextInt(10));
            }
        }

        private void injectFault(OriginHistoryModel partition, boolean cutsSurvivors) {
            ThreeSiteFixture.Site site = survivors.get(random.nextInt(2));
            int workerIndex = random.nextInt(2);
            switch (random.nextInt(50)) {
                case 0, 1 -> {
                    trace("kill " + site.name + " " + workerIndex);
                    site.restartWorker(workerIndex, () -> {});
                    sites.advanceMillis(random.nextInt(1_500));
                    site.assignShards(random.nextInt(2), random.nextInt(2));
                }
                case 2 -> site.assignShards(random.nextInt(2), random.nextInt(2));
                case 3 -> {
                    trace("pause " + site.name + " " + workerIndex);
                    site.workers[workerIndex].process().pause();
                    site.assignShards(1 - workerIndex, 1 - workerIndex);
                    sites.advanceMillis(random.nextInt(4_000));
                    site.workers[workerIndex].process().resume();
                }
                case 4 -> site.getLog(random.nextInt(PARTITION_COUNT)).electLeader();
                case 5 -> {
                    if (cutsSurvivors) {
                        trace("peer fails");
                        sites.cut(sites.east, sites.harbor);
                        sites.advanceMillis(random.nextInt(6_000));
                        sites.heal(sites.east, sites.harbor);
                    }
                }
                case 6 -> {
                    if (compacted && random.nextBoolean()) {
                        trace("copy at " + site.name + " is compacted");
                        hasCompacted = true;
                        triggeredMisses.add(OpenMiss.PEER_COMPACTED);
                        partition.compactCopy(site);
                    }
                }
                case 7 -> {
                    long endOffset = site.getLog(partition.getIndex()).getEndOffset();
                    // A copy that loses its last records has limits of its own; see SinkSimulationTest.
                    if (endOffset > 300 && !hasLostTail && random.nextInt(4) == 0) {
                        trace("copy at " + site.name + " is trimmed");
                        hasTrimmed = true;
                        triggeredMisses.add(OpenMiss.PEER_TRIMMED);
                        partition.trimCopy(site, random.nextLong(endOffset - 200));
                    }
                }
                default -> {}
            }
        }

        private void triggerMissIf(OpenMiss miss, boolean triggered) {
            if (triggered) {
                triggeredMisses.add(miss);
            }
        }

        private void endFaults() {
            survivors.forEach(site -> site.cluster.setFaultProbability(0));
        }

        private void waitForConvergence(boolean originServes) {
            // A copy can still get queued records, or a repeated one, after both have first been equal.
            int equalCount = 0;
            for (long waitedMs = 0; waitedMs < CONVERGENCE_TIMEOUT_MS && equalCount < 3; waitedMs += 1_000) {
                sites.advanceMillis(1_000);
                equalCount =
                        findMissingRecords(originServes, waitedMs < OPEN_MISS_TIMEOUT_MS) == null ? equalCount + 1 : 0;
            }
            checkCopies();
            assertThat(findMissingRecords(originServes, false)).isNull();
            if (findMissingRecords(originServes, true) != null) {
                observedMisses.addAll(triggeredMisses);
            }
            if (!sites.network.areSitesConnected("east", "harbor")) {
                sites.heal(sites.east, sites.harbor);
                sites.advanceMillis(500);
            }
        }

        /** Checks P8, and returns a description of the first violation or null. Only a {@code strict} check counts open misses. */
        private @Nullable String findMissingRecords(boolean originServes, boolean strict) {
            // Compaction or retention has removed the records that could show a restore, which a copy reports.
            boolean unverified = hasCompacted
                    && hasLostTail
                    && survivors.stream()
                            .anyMatch(site -> site.getProblemKinds().contains(PartitionProblems.ORIGIN_UNVERIFIED));
            triggerMissIf(OpenMiss.ORIGIN_UNVERIFIED, unverified);
            for (int index = 0; index < PARTITION_COUNT; index++) {
                OriginHistoryModel partition = partitions.get(index);
                triggerMissIf(
                        OpenMiss.LAST_RECORD_COMPACTED,
                        partition.lacksCompactedLastRecord(sites.east, sites.harbor)
                                || partition.lacksCompactedLastRecord(sites.harbor, sites.east));
                BitSet expectedNumbers = new BitSet();
                if (strict || triggeredMisses.isEmpty()) {
                    survivors.forEach(site -> partition.getCopiedNumbers(site).forEach(expectedNumbers::set));
                    expectedNumbers.clear(0, firstSharedNumbers[index]);
                    partition.getCompactedNumbers().forEach(expectedNumbers::clear);
                }
                if (originServes) {
                    int closingNumber = closesEpisode ? partition.getRecordCount() - 1 : -1;
                    partition.getOriginNumbers().stream()
                            .filter(number -> !unverified || number == closingNumber)
                            .forEach(expectedNumbers::set);
                }
                for (ThreeSiteFixture.Site site : survivors) {
                    BitSet missingNumbers = (BitSet) expectedNumbers.clone();
                    partition.getCopiedNumbers(site).forEach(missingNumbers::clear);
                    if (!missingNumbers.isEmpty()) {
                        return "Partition %d at %s lacks %s; problems: %s"
                                .formatted(index, site.name, missingNumbers, site.getProblemKinds());
                    }
                }
            }
            return null;
        }

        /** After a lost tail, the search for the last common record can end too early if that has been removed. */
        private void checkCopies() {
            partitions.forEach(partition ->
                    survivors.forEach(site -> partition.checkCopy(site, (hasCompacted || hasTrimmed) && hasLostTail)));
        }

        private void trace(String event) {
            if (TRACE) {
                System.out.printf("%.3f %s%n", sites.simulation.getNanoTime() / 1e9, event);
            }
        }
    }
}
