package io.sitemirror.worker.position;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedNetwork;
import io.sitemirror.worker.testing.TestConfigs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;

/** Three sites in virtual time. Assignments follow failures, and reach other sites, with random delays. */
abstract class AbstractMesh<S extends AbstractSite> {
    static final List<String> SITE_NAMES = List.of("north", "east", "harbor");
    private static final MirrorConfig DEFAULT_CONFIG =
            TestConfigs.createThreeSites("groups: {copy-metadata: [billing]}");

    final ManualScheduler simulation = new ManualScheduler();
    final SimulatedNetwork network = new SimulatedNetwork(simulation);
    final ObservableValue<MirrorConfig> config = new ObservableValue<>(DEFAULT_CONFIG);
    final Random random;
    final List<S> sites = new ArrayList<>();
    private final Set<Set<String>> cuts = new HashSet<>();

    AbstractMesh(long seed) {
        random = new Random(new Random(seed).nextLong());
        network.setDelay("north", "harbor", Duration.ofMillis(45));
        network.setDelay("east", "harbor", Duration.ofMillis(90));
    }

    final void startSites(Function<String, S> siteFactory) {
        for (String name : SITE_NAMES) {
            S site = siteFactory.apply(name);
            sites.add(site);
            site.startWorkers();
        }
        publishAssignments();
    }

    void advanceSeconds(int seconds) {
        simulation.advanceTime(Duration.ofSeconds(seconds));
        sites.forEach(site -> site.coordinator.readLogs());
    }

    void cutLink(AbstractSite first, AbstractSite second) {
        if (!first.equals(second)) {
            cuts.add(Set.of(first.name, second.name));
            network.cut(first.name, second.name);
        }
    }

    void isolateSite(AbstractSite site) {
        sites.forEach(other -> cutLink(site, other));
    }

    boolean isConnected(AbstractSite first, AbstractSite second) {
        return first.equals(second) || !cuts.contains(Set.of(first.name, second.name));
    }

    /** Ends every fault. */
    void restoreAll() {
        cuts.clear();
        network.healAll();
        for (AbstractSite site : sites) {
            site.cluster.setFaultProbability(0);
            site.cluster.getBrokers().restoreBrokers();
            site.restoreMarkers();
            site.restoreWorkers();
        }
    }

    private void publishAssignments() {
        for (AbstractSite site : sites) {
            SiteAssignment assignment = site.createAssignment();
            sites.stream()
                    .filter(observer -> assignment != null && isConnected(site, observer))
                    .flatMap(observer -> observer.workers.stream())
                    .filter(worker -> worker.isAlive()
                            && !assignment.equals(
                                    worker.membership.getAssignments().get().get(site.name)))
                    .forEach(worker -> worker.process.schedule(Duration.ofMillis(random.nextInt(500)), () -> {
                        Map<String, SiteAssignment> known =
                                new HashMap<>(worker.membership.getAssignments().get());
                        known.put(site.name, assignment);
                        worker.membership.getAssignments().set(known);
                    }));
        }
        simulation.schedule(Duration.ofMillis(500 + random.nextInt(1_500)), this::publishAssignments);
    }
}
