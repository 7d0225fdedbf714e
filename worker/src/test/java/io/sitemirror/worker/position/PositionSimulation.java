package io.sitemirror.worker.position;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.testing.TestConfigs;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** One seed: two groups go through random episodes on a {@link CopyingMesh}, under random faults and every oracle. */
final class PositionSimulation {
    private static final int EPISODE_COUNT = Integer.getInteger("simulation.episodeCount", 2);
    /** By default a failed broker's partitions get a leader among their other replicas, and no election loses a record. */
    private static final LeaderEpochs.ElectionPolicy ELECTION_POLICY =
            LeaderEpochs.ElectionPolicy.valueOf(System.getProperty("simulation.electionPolicy", "CLEAN_ONLY"));

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    private static final int SHORT_MAX_OVERLAP_SECONDS = 20;
    private static final MirrorConfig SHORT_MAX_OVERLAP_CONFIG =
            TestConfigs.createThreeSites("groups: {max-overlap: " + SHORT_MAX_OVERLAP_SECONDS + "s}");

    /** These outlast {@code groups.max-overlap}, so they run rarely, and before the first fault. */
    private static final EnumSet<Episode> LONG_EPISODES =
            EnumSet.of(Episode.INDEPENDENT_CONSUMERS, Episode.OVERRIDDEN_REWIND);

    /** What operators and applications do. */
    enum Episode {
        ROLLING_MOVE,
        RAPID_MOVES,
        PLANNED_MOVE,
        CLAMPED_MOVE,
        CONSUMPTION_DURING_CUT,
        RETURNING_CONSUMER,
        REWIND,
        DARK_SITE,
        TOPIC_CHANGE,
        DELETED_COPY,
        RETENTION,
        COMPACTION,
        BROKER_FAILURE,
        EXPIRY,
        STATE_LOSS,
        INDEPENDENT_CONSUMERS,
        OVERRIDDEN_REWIND
    }

    final CopyingMesh mesh;
    private final Random random;
    private final FaultInjector faults;
    private final OracleResults results;
    private final List<SimulatedGroup> groups;
    private final List<ReportChecker> reportCheckers;

    /** The probability of a fault in each second. */
    private double faultProbability;

    /** The site at which the groups consume between episodes. */
    private CopyingSite activeSite;

    PositionSimulation(long seed) {
        mesh = new CopyingMesh(seed);
        random = mesh.random;
        faults = new FaultInjector(mesh);
        results = new OracleResults(mesh);
        groups = Stream.of("group-a", "group-b")
                .map(name -> new SimulatedGroup(name, mesh, faults, results))
                .toList();
        reportCheckers = groups.stream()
                .map(group -> new ReportChecker(group, mesh, faults, results))
                .toList();
        activeSite = mesh.drawSite(null);
        for (CopyingSite site : mesh.sites) {
            site.electionPolicy = ELECTION_POLICY;
            site.coordinator.listener = (commit, logOffset, replacesOffset) -> groups.stream()
                    .filter(group -> group.name.equals(commit.group()))
                    .forEach(group -> group.checker.checkTranslation(site, commit, logOffset, replacesOffset));
        }
        mesh.simulation.scheduleRepeatedly(CHECK_INTERVAL, () -> {
            faults.recordFaults();
            groups.forEach(group -> group.checker.checkPositions());
            reportCheckers.forEach(ReportChecker::checkAges);
        });
    }

    OracleResults runEpisodes() {
        CopyingSite origin = mesh.drawSite(null);
        origin.addPartition(SimulatedGroup.TOPIC);
        if (random.nextBoolean()) {
            mesh.drawSite(null).addPartition(SimulatedGroup.TOPIC);
        }
        advanceSeconds(3);
        startConsumers(activeSite);
        switch (random.nextInt(12)) {
            case 0 -> advanceSeconds(1);
            case 1 -> {
                origin.producedTopics.clear();
                advanceSeconds(8);
            }
            case 2 -> {
                MirrorConfig config = mesh.config.get();
                mesh.config.set(SHORT_MAX_OVERLAP_CONFIG);
                mesh.advanceSeconds(8);
                runEpisode(mesh.drawElement(List.copyOf(LONG_EPISODES)));
                mesh.config.set(config);
            }
            default -> advanceSeconds(8);
        }
        faultProbability = mesh.drawElement(List.of(0.0, 0.1, 0.5));
        while (results.episodes.size() < EPISODE_COUNT) {
            runEpisode(mesh.drawElement(List.copyOf(EnumSet.complementOf(LONG_EPISODES))));
        }
        checkRecovery();
        return results;
    }

    private void runEpisode(Episode episode) {
        results.episodes.add(episode);
        mesh.traceEvent("episode {}", episode);
        CopyingSite otherSite = mesh.drawSite(activeSite);
        switch (episode) {
            case ROLLING_MOVE -> moveGroups(otherSite, random.nextInt(1, 16));
            case RAPID_MOVES -> moveRapidly();
            case PLANNED_MOVE -> moveWithFailover(otherSite);
            case CLAMPED_MOVE -> moveOntoClampedPositions(otherSite);
            case CONSUMPTION_DURING_CUT -> consumeOnBothSidesOfCut(otherSite);
            case RETURNING_CONSUMER -> resumeOldConsumers(otherSite);
            case REWIND -> rewindAndMove(otherSite);
            case DARK_SITE -> moveFromDarkSite(otherSite);
            case TOPIC_CHANGE -> changeTopics();
            case DELETED_COPY -> deleteCopy(mesh.drawSite(null));
            case RETENTION -> deleteUnreadRecords(otherSite);
            case COMPACTION -> compactWhileWorkersAreDown(otherSite);
            case EXPIRY -> {
                groups.forEach(group -> group.expireTranslations(otherSite));
                advanceSeconds(random.nextInt(14));
                moveGroups(otherSite, 0);
            }
            case STATE_LOSS -> loseWorkerState(mesh.drawSite(null));
            case INDEPENDENT_CONSUMERS -> runIndependentConsumers(otherSite);
            case OVERRIDDEN_REWIND -> rewindWithoutMove(otherSite);
            case BROKER_FAILURE -> {
                faults.failBroker(mesh.drawSite(null));
                advanceSeconds((int) FaultInjector.FAILOVER_TIME.toSeconds());
            }
        }
        advanceSeconds(random.nextInt(4));
    }

    /** Ends the faults, lets the groups consume until P5 applies again, and makes a planned move. */
    private void checkRecovery() {
        faultProbability = 0;
        faults.restoreAll();
        advanceSeconds(11);
        stopConsumers(activeSite, false);
        CopyingSite target = mesh.drawSite(activeSite);
        reportCheckers.forEach(checker -> checker.checkFailover(target, Duration.ofSeconds(20), true));
        advanceSeconds(3);
        for (CopyingSite site : mesh.sites) {
            reportCheckers.forEach(checker -> checker.checkStates(site));
            groups.forEach(group -> group.checker.checkFalseRewinds(site));
            List<String> kinds = site.getProblemKinds().stream()
                    .filter(kind ->
                            !kind.equals("position_below_log_start") || !results.episodes.contains(Episode.RETENTION))
                    .filter(kind -> !kind.equals(GroupChecker.OVERRIDE_PROBLEM))
                    .toList();
            results.checkCondition(Oracle.PROBLEMS_END, kinds.isEmpty(), () -> site + " reports " + kinds);
        }
    }

    private void moveGroups(CopyingSite target, int overlapSeconds) {
        startConsumers(target);
        advanceSeconds(overlapSeconds);
        stopConsumers(activeSite, random.nextInt(4) == 0);
        activeSite = target;
    }

    private void moveRapidly() {
        for (int moveCount = random.nextInt(2, 6); moveCount > 0; moveCount--) {
            moveGroups(mesh.drawSite(activeSite), random.nextInt(2));
            advanceSeconds(random.nextInt(4));
            if (random.nextInt(8) == 0) {
                seekBackward();
            }
        }
    }

    private void moveWithFailover(CopyingSite target) {
        stopConsumers(activeSite, false);
        reportCheckers.forEach(checker -> checker.checkFailover(target, Duration.ofSeconds(10), false));
        startConsumers(target);
        activeSite = target;
    }

    private void moveOntoClampedPositions(CopyingSite target) {
        faults.setFeedStalled(target, true);
        advanceSeconds(random.nextInt(5, 15));
        moveGroups(target, 0);
        advanceSeconds(random.nextInt(3));
        faults.setFeedStalled(target, false);
        advanceSeconds(random.nextInt(1, 4));
        if (random.nextBoolean()) {
            moveWithFailover(mesh.drawSite(target));
        }
    }

    private void consumeOnBothSidesOfCut(CopyingSite otherSite) {
        faults.isolateSite(random.nextBoolean() ? activeSite : otherSite);
        advanceSeconds(random.nextInt(4));
        startConsumers(otherSite);
        advanceSeconds(random.nextInt(2, 10));
        if (random.nextBoolean()) {
            faults.restoreAll();
            advanceSeconds(random.nextInt(10));
        }
        keepOneSite(otherSite);
        advanceSeconds(random.nextInt(10));
        stopConsumers(activeSite, false);
        faults.restoreAll();
        advanceSeconds(random.nextInt(10));
        startConsumers(activeSite);
    }

    private void resumeOldConsumers(CopyingSite target) {
        List<SimulatedConsumer> oldConsumers =
                groups.stream().map(group -> group.findConsumer(activeSite)).toList();
        mesh.traceEvent("{}: pause the consumers", activeSite);
        oldConsumers.forEach(SimulatedConsumer::pause);
        startConsumers(target);
        advanceSeconds(random.nextInt(3, 15));
        oldConsumers.forEach(SimulatedConsumer::resume);
        advanceSeconds(random.nextInt(1, 6));
        keepOneSite(target);
    }

    private void rewindAndMove(CopyingSite target) {
        if (random.nextBoolean()) {
            seekBackward();
        } else {
            if (random.nextInt(3) > 0) {
                stopConsumers(activeSite, false);
                advanceSeconds(random.nextInt(10));
            }
            CopyingSite site = mesh.drawSite(null);
            groups.forEach(group -> group.resetOffsets(site));
        }
        if (random.nextBoolean()) {
            stopConsumers(activeSite, false);
        }
        advanceSeconds(random.nextInt(14));
        moveGroups(target, 0);
    }

    private void seekBackward() {
        groups.forEach(group -> group.findConsumer(activeSite).rewindPositions());
    }

    private void moveFromDarkSite(CopyingSite target) {
        stopConsumers(activeSite, true);
        faults.stopSite(activeSite);
        if (random.nextBoolean()) {
            changeTopics();
        }
        advanceSeconds(random.nextInt(5));
        moveGroups(target, 0);
        advanceSeconds(random.nextInt(3, 15));
        faults.restoreAll();
    }

    /** Adds a partition or a topic at a random site, to which the producer may move. */
    private void changeTopics() {
        if (random.nextInt(3) == 0) {
            mesh.sites.forEach(site -> site.producedTopics.clear());
        }
        CopyingSite site = mesh.drawSite(null);
        String topic = random.nextInt(4) == 0 ? SimulatedGroup.MATCHING_TOPIC : SimulatedGroup.TOPIC;
        mesh.traceEvent("{}: add a partition of {}", site, topic);
        site.addPartition(topic);
        advanceSeconds(random.nextInt(4, 14));
    }

    private void deleteCopy(CopyingSite site) {
        stopConsumers(site, false);
        advanceSeconds(random.nextInt(3));
        if (!site.getCopyNames().isEmpty() && !site.cluster.getBrokers().isFailoverInProgress()) {
            String copyName = mesh.drawElement(site.getCopyNames());
            mesh.traceEvent("{}: delete {}", site, copyName);
            site.getLogs().forEach((partition, log) -> {
                if (log.partition.topic().equals(copyName)) {
                    groups.forEach(group -> group.checker.recordDeletion(site, partition));
                }
            });
            site.deleteCopy(copyName);
            advanceSeconds(random.nextInt(4, 14));
        }
        stopConsumers(activeSite, false);
        startConsumers(site);
        activeSite = site;
    }

    /** Lets retention overtake the stopped groups in the copies of {@code target}, and then moves them there. */
    private void deleteUnreadRecords(CopyingSite target) {
        stopConsumers(activeSite, false);
        advanceSeconds(3);
        target.getLogs().forEach((partition, log) -> {
            if (!partition.site().equals(target.name)) {
                log.log.deleteRecordsBefore(log.toOffset(Math.max(0, log.getEndIndex() - random.nextInt(6))));
                mesh.traceEvent("{}: {} starts at record {}", target, log.partition, log.getStartIndex());
            }
        });
        moveWithFailover(target);
    }

    private void compactWhileWorkersAreDown(CopyingSite target) {
        CopyingSite site = activeSite;
        faults.applyChange("kill all workers", site, site::killWorkers);
        if (random.nextBoolean()) {
            seekBackward();
        }
        mesh.advanceSeconds(random.nextInt(1, 8));
        moveGroups(target, 0);
        mesh.traceEvent("{}: compact the committed offsets", site);
        for (SimulatedGroup group : groups) {
            site.coordinator.compactLog(group.name);
            group.checker.recordCompaction(site);
        }
        faults.applyChange("restore workers", site, site::restoreWorkers);
    }

    /** Loses the tail of the workers' state topic, as a power loss does. The other sites stay reachable. */
    private void loseWorkerState(CopyingSite site) {
        if (random.nextBoolean()) {
            seekBackward();
        }
        advanceSeconds(random.nextInt(4));
        faults.applyChange("kill all workers and lose state", site, site::killWorkers);
        for (SimulatedGroup group : groups) {
            SimulatedLog log = site.coordinator.getLog(ShardId.STATE_TOPIC, group.name);
            log.truncate(random.nextLong(log.getEndOffset() + 1));
            group.checker.recordStateLoss(site);
        }
        faults.restoreAll();
        mesh.advanceSeconds(5);
    }

    private void runIndependentConsumers(CopyingSite otherSite) {
        startConsumers(otherSite);
        mesh.advanceSeconds(SHORT_MAX_OVERLAP_SECONDS - 6);
        groups.forEach(group -> group.checker.permitConflict());
        mesh.advanceSeconds(26);
        stopConsumers(otherSite, false);
        List<List<Long>> lastCommits = fetchOffsets(otherSite);
        mesh.advanceSeconds(12);
        boolean reported = groups.stream().allMatch(group -> group.checker.isReported(GroupChecker.CONFLICT_PROBLEM));
        results.checkCondition(
                Oracle.INDEPENDENT_CONSUMERS,
                reported && fetchOffsets(otherSite).equals(lastCommits),
                () -> "%s has the offsets %s, expected %s; conflicts reported: %b"
                        .formatted(otherSite, fetchOffsets(otherSite), lastCommits, reported));
        stopConsumers(activeSite, false);
        reportCheckers.forEach(checker -> checker.checkFailover(activeSite, Duration.ofSeconds(20), false));
        startConsumers(activeSite);
    }

    private List<List<Long>> fetchOffsets(CopyingSite site) {
        return groups.stream()
                .map(group -> site.getLogs().keySet().stream()
                        .map(partition -> group.fetchOffset(site, partition))
                        .toList())
                .toList();
    }

    private void rewindWithoutMove(CopyingSite inactiveSite) {
        List<List<Long>> previousOffsets = fetchOffsets(inactiveSite);
        groups.forEach(group -> group.resetOffsets(inactiveSite));
        boolean rewound = !fetchOffsets(inactiveSite).equals(previousOffsets);
        mesh.advanceSeconds(SHORT_MAX_OVERLAP_SECONDS - 1);
        groups.forEach(group -> group.checker.permitOverride());
        mesh.advanceSeconds(11);
        results.checkCondition(
                Oracle.OVERRIDE_REPORTED,
                rewound == groups.stream().anyMatch(group -> group.checker.isReported(GroupChecker.OVERRIDE_PROBLEM)),
                () -> "the rewind at " + inactiveSite + " is not reported as overridden");
        groups.forEach(group -> group.checker.markAllCommitsDue(activeSite));
    }

    /** Stops the consumers at either the active site or {@code otherSite}. */
    private void keepOneSite(CopyingSite otherSite) {
        if (random.nextBoolean()) {
            moveGroups(otherSite, 0);
        } else {
            stopConsumers(otherSite, false);
        }
    }

    private void startConsumers(CopyingSite site) {
        groups.forEach(group -> group.startConsumer(site));
    }

    private void stopConsumers(CopyingSite site, boolean crash) {
        groups.forEach(group -> group.stopConsumer(site, crash));
    }

    /** Advances by about {@code seconds}, in steps of random length, each of which may begin with a fault. */
    private void advanceSeconds(int seconds) {
        for (int step = 0; step < seconds; step++) {
            if (random.nextDouble() < faultProbability) {
                faults.injectRandomFault();
            }
            mesh.simulation.advanceTime(Duration.ofMillis(random.nextInt(700, 1_400)));
        }
    }
}
