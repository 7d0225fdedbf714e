package io.sitemirror.worker.position;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedNetwork;
import io.sitemirror.worker.testing.TestConfigs;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Three {@link SimulatedSite}s in virtual time. Assignments follow failures, and reach other sites, with random delays. */
final class SimulatedMesh {
    static final List<String> SITE_NAMES = List.of("north", "east", "harbor");
    private static final MirrorConfig DEFAULT_CONFIG = TestConfigs.createThreeSites("");

    final ManualScheduler simulation = new ManualScheduler();
    final SimulatedNetwork network = new SimulatedNetwork(simulation);
    final ObservableValue<MirrorConfig> config = new ObservableValue<>(DEFAULT_CONFIG);
    final Random random;
    final UnaryOperator<OffsetTranslator> translatorDecorator;
    final List<SimulatedSite> sites;
    private final Set<Set<String>> cuts = new HashSet<>();

    SimulatedMesh(long seed, UnaryOperator<OffsetTranslator> translatorDecorator) {
        this.translatorDecorator = translatorDecorator;
        random = new Random(new Random(seed).nextLong());
        network.setDelay("north", "harbor", Duration.ofMillis(45));
        network.setDelay("east", "harbor", Duration.ofMillis(90));
        sites = SITE_NAMES.stream().map(name -> new SimulatedSite(this, name)).toList();
        publishAssignments();
    }

    void advanceSeconds(int seconds) {
        simulation.advanceTime(Duration.ofSeconds(seconds));
        sites.forEach(site -> site.coordinator.readLogs());
    }

    void cutLink(SimulatedSite first, SimulatedSite second) {
        if (!first.equals(second)) {
            cuts.add(Set.of(first.name, second.name));
            network.cut(first.name, second.name);
        }
    }

    void isolateSite(SimulatedSite site) {
        sites.forEach(other -> cutLink(site, other));
    }

    boolean isConnected(SimulatedSite first, SimulatedSite second) {
        return first.equals(second) || !cuts.contains(Set.of(first.name, second.name));
    }

    /** Ends every fault. */
    void restoreAll() {
        cuts.clear();
        network.healAll();
        for (SimulatedSite site : sites) {
            site.cluster.setFaultProbability(0);
            site.restoreMarkers();
            site.restoreWorkers();
        }
    }

    private void publishAssignments() {
        for (SimulatedSite site : sites) {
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
