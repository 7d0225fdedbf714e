package io.sitemirror.worker.position;

import io.sitemirror.worker.testing.SimulatedLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * One seed of the episodes after which the sites' logs differ, or the group has lost its offsets. The oracles of {@link
 * PositionSimulation} compare record indexes, so these episodes have those of {@link ReadingGroup}, which compare sets.
 */
final class HistorySimulation {
    private static final int EPISODE_COUNT = Integer.getInteger("simulation.episodeCount", 2);
    private static final List<Episode> EPISODES = Optional.ofNullable(System.getProperty("simulation.episodes"))
            .map(names -> Stream.of(names.split(",")).map(Episode::valueOf).toList())
            .orElse(List.of(Episode.values()));
    private static final String TOPIC = SimulatedGroup.TOPIC;

    /** What happens to the origin, to a site or to the group. */
    enum Episode {
        RECREATED_TOPIC,
        LOST_TAIL,
        RESTORED_SITE,
        DELETED_GROUP,
        RAISED_START
    }

    final CopyingMesh mesh;
    private final Random random;
    private final FaultInjector faults;
    private final OracleResults results;
    private final ReadingGroup group;
    private final CopyingSite origin;
    private double faultProbability;
    private boolean producing = true;
    private int recordCount;
    private CopyingSite activeSite;

    HistorySimulation(long seed) {
        mesh = new CopyingMesh(seed);
        random = mesh.random;
        faults = new FaultInjector(mesh);
        results = new OracleResults(mesh);
        group = new ReadingGroup(mesh, results);
        origin = mesh.drawSite(null);
        activeSite = mesh.drawSite(null);
        mesh.sites.forEach(site -> site.feedValidatesEpoch = true);
        mesh.simulation.scheduleRepeatedly(Duration.ofSeconds(1), this::produceRecords);
    }

    OracleResults runEpisodes() {
        return runEpisodes(EPISODE_COUNT);
    }

    OracleResults runEpisodes(int episodeCount) {
        origin.addPartition(TOPIC);
        if (random.nextBoolean()) {
            origin.addPartition(TOPIC);
        }
        origin.producedTopics.clear();
        advanceSeconds(3);
        group.startConsumer(activeSite);
        advanceSeconds(8);
        double probability = mesh.drawElement(List.of(0.0, 0.1, 0.3));
        while (results.episodes.size() < episodeCount) {
            faultProbability = probability;
            Episode episode = mesh.drawElement(EPISODES);
            results.episodes.add(episode);
            mesh.traceEvent("episode {}", episode);
            switch (episode) {
                case RECREATED_TOPIC -> recreateTopic();
                case LOST_TAIL -> loseTail();
                case RESTORED_SITE -> restoreSite(random.nextBoolean() ? origin : mesh.drawSite(null));
                case DELETED_GROUP -> deleteGroup();
                case RAISED_START -> deleteUnreadRecords(mesh.drawSite(activeSite));
            }
            moveGroup();
        }
        checkRecovery();
        return results;
    }

    private void recreateTopic() {
        stallFeed();
        moveGroup();
        group.stopConsumer(origin, false);
        advanceSeconds(random.nextInt(3));
        mesh.traceEvent("{}: recreate the topic", origin);
        int partitionCount = origin.getLogs().size();
        group.recordLogChange(origin);
        origin.recreateTopic(TOPIC);
        if (partitionCount > 1) {
            origin.addPartition(TOPIC);
        }
        origin.producedTopics.clear();
        advanceSeconds(random.nextInt(8));
        group.startConsumer(activeSite);
    }

    /** An unclean election removes the records of the last seconds, which some copies and the group may have. */
    private void loseTail() {
        Map<SimulatedLog, Long> endOffsets = new LinkedHashMap<>();
        origin.getLogs().values().forEach(log -> endOffsets.put(log.log, log.log.getEndOffset()));
        stallFeed();
        moveGroup();
        mesh.traceEvent("{}: lose the tails from {}", origin, endOffsets.values());
        group.recordLogChange(origin);
        endOffsets.forEach(SimulatedLog::truncate);
    }

    /** The site is backed up offline, so the lost history and its replacement continue in the same leader epochs. */
    private void restoreSite(CopyingSite site) {
        endFaults(1);
        while (site.cluster.getPartitions().stream()
                .map(site.cluster::getLog)
                .anyMatch(log -> log.getLastStableOffset() < log.getEndOffset())) {
            mesh.simulation.advanceTime(Duration.ofMillis(30));
        }
        stopSite(site);
        mesh.traceEvent("{}: back up", site);
        Map<TopicPartition, Long> endOffsets = new LinkedHashMap<>();
        Map<TopicPartition, Integer> leaderEpochs = new HashMap<>();
        for (TopicPartition partition : site.cluster.getPartitions()) {
            SimulatedLog log = site.cluster.getLog(partition);
            log.electLeader();
            endOffsets.put(partition, log.getEndOffset());
            leaderEpochs.put(partition, log.getLeaderEpoch());
        }
        faults.restoreAll();
        group.startConsumer(activeSite);
        faultProbability = mesh.drawElement(List.of(0.0, 0.1));
        stallFeed();
        moveGroup();
        stopSite(site);
        // The backup also rolls the transaction coordinator back, which here has to end the lost transactions instead.
        mesh.advanceSeconds(12);
        mesh.traceEvent("{}: restore the backup", site);
        group.recordLogChange(site);
        endOffsets.forEach((partition, offset) ->
                site.cluster.getLog(partition).restoreSnapshot(offset, leaderEpochs.get(partition)));
        site.coordinator.reloadLogs();
        site.dark = false;
        group.expireMembers(site);
        advanceSeconds(random.nextInt(8));
        faults.applyChange("restore workers", site, site::restoreWorkers);
        advanceSeconds(random.nextInt(8));
        group.startConsumer(activeSite);
    }

    private void deleteGroup() {
        CopyingSite otherSite = mesh.drawSite(activeSite);
        switch (random.nextInt(3)) {
            case 0 -> {
                CopyingSite formerSite = activeSite;
                moveGroup(otherSite);
                group.deleteOffsets(formerSite);
            }
            case 1 -> runTrial(otherSite);
            default -> {
                endFaults(10);
                group.stopConsumer(activeSite, false);
                advanceSeconds(random.nextInt(8));
                if (group.deleteOffsets(activeSite)) {
                    advanceSeconds(random.nextInt(8));
                    group.restartConsumer(activeSite);
                    advanceSeconds(3);
                    // Without a commit, the restart leaves no trace.
                    while (!group.hasCommitted(activeSite)) {
                        advanceSeconds(1);
                    }
                    group.stopConsumer(activeSite, false);
                    checkOffsets();
                }
                group.startConsumer(activeSite);
            }
        }
    }

    /** Lets retention overtake the stopped group at {@code target}, and then moves it there. */
    private void deleteUnreadRecords(CopyingSite target) {
        group.stopConsumer(activeSite, false);
        endFaults(12);
        for (NumberedLog log : target.getLogs().values()) {
            log.log.deleteRecordsBefore(log.log.getEndOffset() - random.nextInt(4, 10));
            mesh.traceEvent("{}: {} starts at offset {}", target, log.partition, log.log.getStartOffset());
        }
        advanceSeconds(7);
        moveGroup(target);
    }
    /** The records that a trial reads at a cut-off site do not count as processed, and its offsets are deleted. */
    private void runTrial(CopyingSite site) {
        endFaults(10);
        group.stopConsumer(activeSite, false);
        advanceSeconds(8);
        faults.isolateSite(site);
        group.runTrial(site);
        if (random.nextBoolean()) {
            faults.applyChange("kill all workers", site, site::killWorkers);
        }
        group.deleteOffsets(site);
        advanceSeconds(random.nextInt(3));
        checkOffsets();
        group.startConsumer(activeSite);
        advanceSeconds(3);
    }

    /** Lets the group read every record at each site, which must bring all sites to their log ends. */
    private void checkRecovery() {
        producing = false;
        group.stopConsumer(activeSite, false);
        checkOffsets();
        List<CopyingSite> sites = new ArrayList<>(mesh.sites);
        Collections.shuffle(sites, random);
        for (CopyingSite site : sites) {
            group.checkFailover(site, Duration.ofSeconds(9));
            group.readToLogEnd(site);
            advanceSeconds(10);
        }
        mesh.sites.forEach(group::checkLogEnd);
    }

    private void checkOffsets() {
        endFaults(15);
        mesh.sites.forEach(group::checkOffsets);
    }

    private void moveGroup() {
        advanceSeconds(random.nextInt(1, 6));
        if (random.nextInt(3) > 0) {
            moveGroup(mesh.drawSite(activeSite));
        }
    }

    private void moveGroup(CopyingSite target) {
        boolean planned = random.nextInt(3) == 0;
        group.stopConsumer(activeSite, !planned && random.nextInt(4) == 0);
        if (planned) {
            group.checkFailover(target, Duration.ofSeconds(10));
        }
        advanceSeconds(planned ? 0 : random.nextInt(4));
        group.startConsumer(target);
        activeSite = target;
        advanceSeconds(random.nextInt(2, 8));
    }

    private void stallFeed() {
        if (random.nextBoolean()) {
            faults.setFeedStalled(mesh.drawSite(origin), true);
        }
    }

    private void stopSite(CopyingSite site) {
        group.stopConsumer(site, true);
        faults.stopSite(site);
    }

    private void endFaults(int waitSeconds) {
        faultProbability = 0;
        faults.restoreAll();
        advanceSeconds(waitSeconds);
    }

    /** Each record's value is unique in the simulation. */
    private void produceRecords() {
        for (NumberedLog log : origin.getLogs().values()) {
            if (producing && !origin.dark && !origin.cluster.getBrokers().isWriteStalled(log.partition)) {
                for (int count = random.nextInt(1, 3); count > 0; count--) {
                    log.appendRecord(recordCount++);
                }
            }
        }
    }

    private void advanceSeconds(int seconds) {
        for (int step = 0; step < seconds; step++) {
            if (random.nextDouble() < faultProbability) {
                faults.injectRandomFault();
            }
            mesh.simulation.advanceTime(Duration.ofMillis(random.nextInt(700, 1_400)));
        }
    }
}
