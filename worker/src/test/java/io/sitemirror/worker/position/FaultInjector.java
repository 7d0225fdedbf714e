package io.sitemirror.worker.position;

import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.testing.SimulatedBrokers;
import io.sitemirror.worker.testing.SimulatedProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/** Injects the faults of workers, links and brokers, and records until when each suspends P5. */
final class FaultInjector {
    static final Duration FAILOVER_TIME = Duration.ofSeconds(9);

    private final Map<CopyingSite, Long> lastImpairedNanos = new HashMap<>();
    private final Map<CopyingSite, Long> lastWorkerChangeNanos = new HashMap<>();
    private final Map<CopyingSite, Map<CopyingSite, Long>> lastCutNanos = new HashMap<>();
    private final Map<CopyingSite, Map<TopicPartition, Long>> lastStallNanos = new HashMap<>();
    private final Set<CopyingSite> sitesLosingRequests = new HashSet<>();
    private final Set<CopyingSite> sitesDroppingMarkers = new HashSet<>();
    private final CopyingMesh mesh;

    FaultInjector(CopyingMesh mesh) {
        this.mesh = mesh;
        for (CopyingSite site : mesh.sites) {
            lastImpairedNanos.put(site, 0L);
            lastWorkerChangeNanos.put(site, 0L);
            lastCutNanos.put(site, new HashMap<>());
            lastStallNanos.put(site, new HashMap<>());
        }
    }

    void injectRandomFault() {
        CopyingSite site = mesh.drawSite(null);
        SimulatedProcess process = mesh.drawElement(site.workers).process;
        CopyingSite peer = mesh.drawSite(site);
        switch (mesh.random.nextInt(14)) {
            case 0 -> applyChange("kill a worker", site, process::kill);
            case 1 -> applyChange("pause a worker", site, process::pause);
            case 2 -> applyChange("cut the link to " + peer, site, () -> mesh.cutLink(site, peer));
            case 3 -> isolateSite(site);
            case 4 ->
                applyChange("lose requests", site, () -> {
                    sitesLosingRequests.add(site);
                    site.cluster.setFaultProbability(0.1);
                });
            case 5 ->
                applyChange("drop markers", site, () -> {
                    sitesDroppingMarkers.add(site);
                    site.dropMarkers((transactionalId, partition) -> mesh.random.nextInt(4) == 0);
                });
            case 6 ->
                applyChange("restore markers", site, () -> {
                    sitesDroppingMarkers.remove(site);
                    site.restoreMarkers();
                });
            case 7 -> failBroker(site);
            case 8 ->
                applyChange(
                        "elect leaders",
                        site,
                        () -> site.cluster.getPartitions().stream()
                                .filter(partition -> mesh.random.nextBoolean())
                                .forEach(partition ->
                                        site.cluster.getLog(partition).electLeader()));
            case 9 -> setFeedStalled(site, !site.feedStalled);
            case 10, 11 -> applyChange("restore workers", site, site::restoreWorkers);
            default -> {
                if (mesh.sites.stream().noneMatch(other -> other.dark)) {
                    restoreAll();
                }
            }
        }
    }

    void isolateSite(CopyingSite site) {
        applyChange("isolate", site, () -> mesh.isolateSite(site));
    }

    void setFeedStalled(CopyingSite site, boolean stalled) {
        applyChange(stalled ? "stall the feed" : "resume the feed", site, () -> site.feedStalled = stalled);
    }

    void stopSite(CopyingSite site) {
        applyChange("go dark", site, () -> {
            site.dark = true;
            site.stopSite();
        });
    }

    /** Fails a random broker, unless another one's failover is in progress. */
    void failBroker(CopyingSite site) {
        SimulatedBrokers brokers = site.cluster.getBrokers();
        if (!brokers.isFailoverInProgress()) {
            int brokerId = mesh.random.nextInt(CopyingSite.BROKER_COUNT);
            brokers.restoreBrokers();
            brokers.failBroker(brokerId, FAILOVER_TIME);
            List<TopicPartition> partitions = site.cluster.getPartitions().stream()
                    .filter(brokers::isWriteStalled)
                    .toList();
            partitions.forEach(partition ->
                    lastStallNanos.get(site).put(partition, mesh.simulation.getNanoTime() + FAILOVER_TIME.toNanos()));
            mesh.traceEvent("{}: fail broker {}, which has replicas of {}", site, brokerId, partitions);
        }
    }

    /** Ends every fault but a broker's failover, which takes its time. */
    void restoreAll() {
        applyChange("end all faults", mesh.sites, () -> {
            mesh.restoreAll();
            sitesLosingRequests.clear();
            sitesDroppingMarkers.clear();
            for (CopyingSite site : mesh.sites) {
                site.dark = false;
                site.feedStalled = false;
            }
        });
    }

    /** Starts or ends a fault of {@code subject}. */
    void applyChange(String description, Object subject, Runnable change) {
        mesh.traceEvent("{}: {}", subject, description);
        recordFaults();
        Map<CopyingSite, SiteAssignment> assignments = new HashMap<>();
        mesh.sites.forEach(site -> assignments.put(site, site.createAssignment()));
        change.run();
        long nowNanos = mesh.simulation.getNanoTime();
        for (CopyingSite site : mesh.sites) {
            if (!Objects.equals(assignments.get(site), site.createAssignment())) {

                lastWorkerChangeNanos.put(site, nowNanos);
            }
        }
        recordFaults();
    }

    /** Extends the faults that are in effect to the current time. */
    void recordFaults() {
        long nowNanos = mesh.simulation.getNanoTime();
        for (CopyingSite site : mesh.sites) {
            if (!site.hasLiveWorker() || sitesLosingRequests.contains(site) || sitesDroppingMarkers.contains(site)) {
                lastImpairedNanos.put(site, nowNanos);
            }
            for (CopyingSite peer : mesh.sites) {
                if (!mesh.isConnected(site, peer)) {
                    lastCutNanos.get(site).put(peer, nowNanos);
                }
            }
        }
    }

    /** Returns until when a fault has suspended P5 for all positions of {@code site}. */
    long getLastImpairedNanos(CopyingSite site) {
        return lastImpairedNanos.get(site);
    }

    long getLastWorkerChangeNanos(CopyingSite site) {
        return lastWorkerChangeNanos.get(site);
    }

    long getLastCutNanos(CopyingSite site, CopyingSite peer) {
        return lastCutNanos.get(site).getOrDefault(peer, 0L);
    }

    /** Returns the end of the last failover of a replica of {@code partition}, which may be in the future. */
    long getLastStallNanos(CopyingSite site, TopicPartition partition) {
        return lastStallNanos.get(site).getOrDefault(partition, 0L);
    }
}
