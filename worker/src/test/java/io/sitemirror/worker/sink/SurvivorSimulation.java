package io.sitemirror.worker.sink;

import static io.sitemirror.worker.sink.status.PartitionProblems.FORMER_TOPIC_UNFINISHED;
import static io.sitemirror.worker.sink.status.PartitionProblems.PEER_UNANSWERED;
import static io.sitemirror.worker.sink.status.PartitionProblems.RECORDS_ONLY_AT_PEER;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.sink.ThreeSiteFixture.Site;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.TestConfigs;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Checks P2, P3 and P8 under faults. In each episode one copy falls behind the other, the origin goes dark, and it
 * returns in some state or is declared lost.
 */
final class SurvivorSimulation implements AutoCloseable {
    private static final int PARTITION_COUNT = 2;
    private static final int EPISODE_COUNT = 3;
    private static final int ELECTION_EPISODE_COUNT = 4;
    private static final int UNANSWERED_EPISODE_COUNT = 2;
    private static final long CONVERGENCE_TIMEOUT_MS = 90_000;
    private static final long CUT_DURATION_MS = 30_000;
    private static final long MAX_RETURN_DELAY_NANOS = 2_000_000_000L;
    private static final boolean TRACE = Boolean.getBoolean("simulation.trace");
    private static final List<Outcome> OUTCOMES = List.of(
            Outcome.STAYS_DARK,
            Outcome.INTACT,
            Outcome.LOST_TAIL,
            Outcome.RESTORED,
            Outcome.RETENTION,
            Outcome.RECREATED,
            Outcome.EMPTY);
    private static final List<Outcome> ELECTION_OUTCOMES = List.of(
            Outcome.STAYS_DARK, Outcome.LOST_TAIL, Outcome.TAIL_RETURNS, Outcome.TAIL_RETURNS, Outcome.TAIL_RETURNS);

    private static final List<Outcome> UNANSWERED_OUTCOMES =
            List.of(Outcome.LOST_TAIL, Outcome.RESTORED, Outcome.RECREATED);
    private static final List<String> LOSS_KINDS = List.of(
            RECORDS_ONLY_AT_PEER, FORMER_TOPIC_UNFINISHED, "offsets_deleted", LongerCopyReporter.LONGER_COPY_AT_PEER);

    private enum Outcome {
        STAYS_DARK,
        INTACT,
        LOST_TAIL,
        TAIL_RETURNS,
        RESTORED,
        RETENTION,
        RECREATED,
        EMPTY
    }

    final ThreeSiteFixture sites;
    private final Random random;
    private final boolean compacted;
    private final boolean assignsHistoryIds;
    private final List<Site> survivors;
    private final List<OriginHistoryModel> partitions;
    private boolean startedLate;
    private boolean delaysRequests;
    private boolean hasCompacted;
    private boolean hasLostTail;
    private boolean hasReturnedTail;
    private boolean hasTrimmed;
    private boolean hasPassedUnasked;
    private boolean lackedHistoryIds;

    SurvivorSimulation(Random random) {
        this.random = random;
        compacted = random.nextInt(4) == 0;
        assignsHistoryIds = random.nextInt(4) > 0;
        sites = new ThreeSiteFixture(
                random, PARTITION_COUNT, compacted ? "compact,delete" : "delete", assignsHistoryIds);
        survivors = List.of(sites.east, sites.harbor);
        partitions = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new OriginHistoryModel(sites, index))
                .toList();
        if (new Random(sites.north.getLog(0).getTopicId().hashCode()).nextInt(8) == 0) {
            trace("east is the relay");
            sites.harbor.config.set(TestConfigs.createThreeSites(
                    "links: {uplink: {site: north, peers: [east, harbor], budget: 1Gbit, relay: east}}"));
        }
        sites.network.setRate("east", "harbor", 2_000L << random.nextInt(8));
        sites.network.setRate("harbor", "east", 2_000L << random.nextInt(8));
    }

    @Override
    public void close() {
        sites.close();
    }

    /** Returns whether a copy has missed a lost record of its peer because the origin assigned no history IDs. */
    boolean hasLackedHistoryIds() {
        return lackedHistoryIds;
    }

    void runEpisodes() {
        runEpisodes(EPISODE_COUNT, episode -> OUTCOMES.get(random.nextInt(OUTCOMES.size())));
    }

    /** The first episode loses a tail. Most of the others elect the former leader, which brings a lost tail back. */
    void runUncleanElections() {
        runEpisodes(
                ELECTION_EPISODE_COUNT,
                episode -> episode == 0
                        ? Outcome.LOST_TAIL
                        : ELECTION_OUTCOMES.get(random.nextInt(ELECTION_OUTCOMES.size())));
    }

    /** In each episode, one survivor passes what the origin has lost while no site reaches the other one. */
    void runUnansweredGaps() {
        trace("compacted=" + compacted + ", assignsHistoryIds=" + assignsHistoryIds);
        sites.advanceMillis(random.nextInt(2) * 2_000L);
        for (int episode = 0; episode < UNANSWERED_EPISODE_COUNT; episode++) {
            createLag();
            sites.isolate(sites.north);
            sites.cut(sites.east, sites.harbor);
            sites.advanceMillis(5_000);
            Site reached = survivors.get(random.nextInt(2));
            Outcome outcome = UNANSWERED_OUTCOMES.get(random.nextInt(UNANSWERED_OUTCOMES.size()));
            trace("origin is " + outcome);
            returnOrigin(outcome, List.of(reached));
            sites.advanceMillis(10_000);
            healSurvivors();
            sites.heal(sites.north, getPeer(reached));
            getPeer(reached).receiveTopicList();
            runSteps(random.nextInt(120), true, false);
            endFaults();
            waitForConvergence(true);
        }
    }

    private void runEpisodes(int episodeCount, IntFunction<Outcome> outcomes) {
        trace("compacted=" + compacted + ", assignsHistoryIds=" + assignsHistoryIds);
        startedLate = random.nextInt(3) == 0;
        sites.advanceMillis(startedLate ? 0 : 2_000);
        boolean lags = false;
        for (int episode = 0; episode < episodeCount; episode++) {
            delaysRequests = random.nextInt(3) == 0;
            if (!lags) {
                createLag();
            }
            startedLate = false;
            Outcome outcome = outcomes.apply(episode);
            trace("origin is dark, and will be " + outcome);
            healSurvivors();
            sites.isolate(sites.north);
            runSteps(random.nextInt(40), false, true);
            endFaults();
            if (outcome == Outcome.STAYS_DARK && keepOriginDark()) {
                return;
            }
            // The origin then fails again before one survivor has learnt of its state.
            lags = episode < episodeCount - 1 && outcome != Outcome.EMPTY && random.nextInt(4) == 0;
            returnOrigin(outcome, lags ? List.of(survivors.get(random.nextInt(2))) : survivors);
            if (!lags) {
                waitWhileSurvivorsAreCut();
                healSurvivors();
                waitForConvergence(true);
            }
            if (outcome == Outcome.EMPTY) {
                sites.createOriginTopic();
                survivors.forEach(Site::receiveTopicList);
            }
        }
    }

    private void createLag() {
        runSteps(startedLate ? 0 : random.nextInt(10), true, false);
        Site lagging = survivors.get(random.nextInt(2));
        trace(lagging.name + " lags");
        if (random.nextInt(4) == 0) {
            sites.cut(sites.north, lagging);
        } else {
            sites.isolate(lagging);
        }
        runSteps(10 + random.nextInt(20), true, false);
    }

    /** Returns whether the origin has been declared lost. Until then, a copy may wait visibly where only that is safe. */
    private boolean keepOriginDark() {
        if (!advanceUntilEqual(false, CONVERGENCE_TIMEOUT_MS)) {
            trace("a copy waits: " + describeMissingRecords(false));
            assertThat(hasTrimmed || hasPassedUnasked || ((hasCompacted || hasReturnedTail) && !assignsHistoryIds))
                    .as("a reason to wait for the origin; %s", describeMissingRecords(false))
                    .isTrue();
            survivors.stream()
                    .filter(site -> partitions.stream()
                            .anyMatch(partition ->
                                    !findMissingRecords(partition, site, false).isEmpty()))
                    .forEach(site -> assertThat(site.getProblemKinds())
                            .as("problems; %s", describeMissingRecords(false))
                            .contains(LongerCopyReporter.LONGER_COPY_AT_PEER));
        }
        checkCopies();
        if (random.nextInt(3) > 0) {
            return false;
        }
        trace("origin is declared lost");
        partitions.forEach(OriginHistoryModel::startNewTopic);
        survivors.forEach(Site::declareOriginLost);
        waitForConvergence(false);
        return true;
    }

    private void returnOrigin(Outcome outcome, List<Site> reachedSites) {
        if (random.nextInt(reachedSites.size() == 1 ? 2 : 6) == 0) {
            trace("the survivors are cut from each other");
            sites.cut(sites.east, sites.harbor);
        }
        if (outcome == Outcome.RECREATED) {
            sites.createOriginTopic();
        } else if (outcome == Outcome.EMPTY) {
            sites.deleteOriginTopic();
        }
        sites.north.restartWorker(0, () -> partitions.forEach(partition -> damageOrigin(partition, outcome)));
        if (delaysRequests) {
            // A killed worker's batch can arrive after both sites have answered, and no site can know of it before.
            partitions.forEach(partition -> partition.excuseUncopiedRecords(survivors));
        }
        sites.north.assignShards(0);
        long returnNanos = sites.simulation.getNanoTime();
        boolean reverses = reachedSites.size() > 1 && random.nextBoolean();
        for (Site site : reverses ? List.of(sites.harbor, sites.east) : reachedSites) {
            trace("origin returns to " + site.name);
            // The origin reports a site as unreachable after 3 s, which must include the time to reconnect.
            if (sites.simulation.getNanoTime() - returnNanos > MAX_RETURN_DELAY_NANOS) {
                excuseSitesWithIsolatedPeer();
            }
            sites.heal(sites.north, site);
            runSteps(random.nextInt(3), outcome != Outcome.EMPTY, false);
            site.receiveTopicList();
        }
        runSteps(random.nextInt(reachedSites.size() == 1 ? 40 : 20), outcome != Outcome.EMPTY, false);
        endFaults();
    }

    private void damageOrigin(OriginHistoryModel partition, Outcome outcome) {
        if (outcome == Outcome.RECREATED || outcome == Outcome.EMPTY) {
            partition.startNewTopic();
            return;
        }
        if (outcome == Outcome.TAIL_RETURNS) {
            hasReturnedTail = true;
            partition.electFormerLeader();
            return;
        }
        long offset = random.nextLong(partition.getOriginLog().getEndOffset() + 1);
        trace("offset " + offset + " of " + partition.getOriginLog().getEndOffset());
        if (outcome == Outcome.LOST_TAIL || outcome == Outcome.RESTORED) {
            hasLostTail = true;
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
        Site site = survivors.get(random.nextInt(2));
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
                    partition.compactCopy(site);
                }
            }
            case 7 -> {
                long endOffset = site.getLog(partition.getIndex()).getEndOffset();
                // A copy that loses its last records has limits of its own; see SinkSimulationTest.
                if (endOffset > 300 && !hasLostTail && random.nextInt(4) == 0) {
                    trace("copy at " + site.name + " is trimmed");
                    hasTrimmed = true;
                    partition.trimCopy(site, random.nextLong(endOffset - 200));
                }
            }
            default -> {}
        }
    }

    private void endFaults() {
        survivors.forEach(site -> site.cluster.setFaultProbability(0));
    }

    private void healSurvivors() {
        excuseSitesWithIsolatedPeer();
        sites.heal(sites.east, sites.harbor);
    }

    /** P8 does not cover the records that a site has passed with its origin while no site reached their only holder. */
    private void excuseSitesWithIsolatedPeer() {
        for (Site site : survivors) {
            Site peer = getPeer(site);
            if (isConnected(sites.north, site) && !isConnected(site, peer) && !isConnected(sites.north, peer)) {
                partitions.forEach(partition -> hasPassedUnasked |= partition.excuseLostRecords(site));
            }
        }
    }

    /** A site may wait for a peer that only the origin reaches, if it reports that and the peer has such records. */
    private void waitWhileSurvivorsAreCut() {
        if (isConnected(sites.east, sites.harbor) || advanceUntilEqual(true, CUT_DURATION_MS)) {
            return;
        }
        for (Site site : survivors) {
            if (partitions.stream()
                    .anyMatch(partition ->
                            !findMissingRecords(partition, site, true).isEmpty())) {
                trace(site.name + " waits for its peer");
                assertThat(site.getProblemKinds())
                        .as("problems; %s", describeMissingRecords(true))
                        .contains(LongerCopyReporter.LONGER_COPY_AT_PEER);
                // Without IDs, a record that the origin has compacted looks like a lost one.
                assertThat(((hasCompacted || hasReturnedTail) && !assignsHistoryIds)
                                || partitions.stream()
                                        .anyMatch(partition -> partition.hasOnlyCopyOfRecords(getPeer(site), site)))
                        .as("a reason to wait for the peer; %s", describeMissingRecords(true))
                        .isTrue();
            }
        }
    }

    private boolean isConnected(Site first, Site second) {
        return sites.network.areSitesConnected(first.name, second.name);
    }

    private void waitForConvergence(boolean originServes) {
        if (!advanceUntilEqual(originServes, CONVERGENCE_TIMEOUT_MS)
                && !assignsHistoryIds
                && (hasCompacted || hasPassedUnasked || hasReturnedTail)) {
            // An origin of release 023d4171 leaves nothing that relates two copies without a common last record.
            trace("P8 is missed: " + describeMissingRecords(originServes));
            lackedHistoryIds = true;
            survivors.forEach(site -> partitions.forEach(partition -> partition.excuseLostRecords(site)));
        }
        checkCopies();
        assertThat(describeMissingRecords(originServes)).isEmpty();
        survivors.forEach(this::checkReports);
    }

    /** A site reports the records of its peer that it has passed unasked, and no others. */
    private void checkReports(Site site) {
        for (long waitedMs = 0; waitedMs < CONVERGENCE_TIMEOUT_MS && awaitsReport(site); waitedMs += 1_000) {
            sites.advanceMillis(1_000);
        }
        if (assignsHistoryIds || !site.getProblemKinds().contains(LongerCopyReporter.LONGER_COPY_AT_PEER)) {
            assertThat(site.getProblemKinds())
                    .as("problems of %s, which has not settled an unanswered gap", site.name)
                    .doesNotContain(PEER_UNANSWERED);
        }
        for (OriginHistoryModel partition : partitions) {
            List<String> kinds = listProblemKinds(site, partition);
            BitSet passedNumbers = partition.findPassedNumbers(site, getPeer(site));
            String description = "incidents of partition %d at %s, which lacks %s"
                    .formatted(partition.getIndex(), site.name, passedNumbers);
            if (!passedNumbers.isEmpty()) {
                assertThat(kinds).as(description).containsAnyElementsOf(LOSS_KINDS);
            } else if (!hasCompacted
                    && !hasTrimmed
                    && !hasReturnedTail
                    && !partition.hasOnlyCopyOfRecords(getPeer(site), site)) {
                assertThat(kinds).as(description).doesNotContain(RECORDS_ONLY_AT_PEER);
            }
        }
    }

    private boolean awaitsReport(Site site) {
        return site.getProblemKinds().contains(PEER_UNANSWERED)
                || partitions.stream()
                        .anyMatch(partition -> !partition
                                        .findPassedNumbers(site, getPeer(site))
                                        .isEmpty()
                                && Collections.disjoint(listProblemKinds(site, partition), LOSS_KINDS));
    }

    /** The problem of a longer copy has no partition as its subject. */
    private List<String> listProblemKinds(Site site, OriginHistoryModel partition) {
        return site.problems.getProblems().stream()
                .filter(problem -> problem.subject().equals(ThreeSiteFixture.COPY + "-" + partition.getIndex())
                        || (!assignsHistoryIds && problem.kind().equals(LongerCopyReporter.LONGER_COPY_AT_PEER)))
                .map(Problem::kind)
                .toList();
    }

    private boolean advanceUntilEqual(boolean originServes, long timeoutMs) {
        // A copy can still get queued records, or a repeated one, after both have first been equal.
        int equalCount = 0;
        for (long waitedMs = 0; waitedMs < timeoutMs && equalCount < 3; waitedMs += 1_000) {
            sites.advanceMillis(1_000);
            equalCount = describeMissingRecords(originServes).isEmpty() ? equalCount + 1 : 0;
        }
        return equalCount > 0;
    }

    /** Returns the first violation of P8, or an empty string. */
    private String describeMissingRecords(boolean originServes) {
        for (OriginHistoryModel partition : partitions) {
            for (Site site : survivors) {
                BitSet missingNumbers = findMissingRecords(partition, site, originServes);
                if (!missingNumbers.isEmpty()) {
                    return "Partition %d at %s lacks %d records, first %s; compacted=%s, assignsHistoryIds=%s, problems=%s"
                            .formatted(
                                    partition.getIndex(),
                                    site.name,
                                    missingNumbers.cardinality(),
                                    partition.getCoordinates(missingNumbers.nextSetBit(0)),
                                    compacted,
                                    assignsHistoryIds,
                                    site.getProblemKinds());
                }
            }
        }
        return "";
    }

    private BitSet findMissingRecords(OriginHistoryModel partition, Site site, boolean originServes) {
        BitSet missingNumbers =
                isConnected(sites.east, sites.harbor) ? partition.getHeldNumbers(getPeer(site)) : new BitSet();
        partition.removeExcusedNumbers(site, missingNumbers);
        if (originServes) {
            partition.getOriginNumbers().forEach(missingNumbers::set);
        }
        partition.removeSupersededNumbers(missingNumbers);
        partition.getCopiedNumbers(site).forEach(missingNumbers::clear);
        return missingNumbers;
    }

    private Site getPeer(Site site) {
        return site.equals(sites.east) ? sites.harbor : sites.east;
    }

    /** After a lost tail, the search for the last common record can end too early if that has been removed. */
    private void checkCopies() {
        partitions.forEach(partition ->
                survivors.forEach(site -> partition.checkCopy(site, (hasCompacted || hasTrimmed) && hasLostTail)));
    }

    private void trace(String event) {
        if (TRACE) {
            System.out.printf("%.3f %s%n", sites.simulation.getElapsedNanos() / 1e9, event);
        }
    }
}
