package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.Seeds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A group moves, is deleted and reuses its ID in random order, during cuts and takeovers. */
class DeletionSimulationTest {
    @Test
    void deletionIsFinalOnlyWhereTheGroupLastRanAndAReusedIdSkipsNothing() {
        Seeds.runAll(seed -> new Scenario(seed).runEpisodes());
    }

    private static final class Scenario {
        private static final int EPISODE_COUNT = 2;
        private static final List<String> ORIGINS = SimulatedMesh.SITE_NAMES;
        private static final String GROUP = "billing";

        private final SimulatedMesh mesh;
        private final Random random;
        private final boolean subscribes;
        private final List<String> events = new ArrayList<>();

        /** By origin, the highest commit since the group was last deleted. */
        private final Map<String, Long> processedOffsets = new HashMap<>();

        /** By origin, the offset with which the last consumer stopped. A further commit can be deleted with its site's run. */
        private final Map<String, Long> lastOffsets = new HashMap<>();

        /** Where the group has run since the last cut ended. */
        private final List<SimulatedSite> sitesWithRuns = new ArrayList<>();

        private SimulatedSite lastSite;

        Scenario(long seed) {
            mesh = new SimulatedMesh(seed, UnaryOperator.identity());
            random = new Random(new Random(seed).nextLong());
            subscribes = random.nextBoolean();
            lastSite = drawSite();
            mesh.sites.forEach(site -> ORIGINS.forEach(origin -> site.setEndOffset(origin, 10_000)));
            events.add(subscribes ? "subscribe" : "assign");
        }

        void runEpisodes() {
            mesh.advanceSeconds(3);
            runConsumer(lastSite, true);
            for (int index = 0; index < EPISODE_COUNT; index++) {
                if (random.nextInt(3) > 0) {
                    SimulatedSite site = drawSite();
                    events.add("cut " + site.name);
                    mesh.isolateSite(site);
                }
                for (int runCount = random.nextInt(3); runCount > 0; runCount--) {
                    runConsumer(drawSite(), false);
                }
                switch (random.nextInt(3)) {
                    case 0 -> deleteAtFormerSite();
                    case 1 -> resetByDeletion();
                    default -> deleteEverywhere();
                }
                checkPositions();
            }
        }

        private void deleteAtFormerSite() {
            if (random.nextBoolean()) {
                endFaults();
            }
            deleteGroup(mesh.sites.get((mesh.sites.indexOf(lastSite) + random.nextInt(1, 3)) % 3));
        }

        private void resetByDeletion() {
            deleteAtLastSite();
            // OpenSeedBugsTest has the restart at a site that does not know of another site's run.
            if (random.nextBoolean() || !sitesWithRuns.stream().allMatch(site -> mesh.isConnected(site, lastSite))) {
                checkDeletion(List.of(lastSite));
            }
            runConsumer(lastSite, false);
        }

        private void deleteEverywhere() {
            deleteAtLastSite();
            checkDeletion(List.of(lastSite));
            mesh.sites.stream().filter(site -> !site.equals(lastSite)).forEach(this::deleteGroup);
            checkDeletion(mesh.sites);
            runConsumer(drawSite(), true);
        }

        private void deleteAtLastSite() {
            if (random.nextBoolean()) {
                endFaults();
            }
            deleteGroup(lastSite);
            processedOffsets.clear();
            lastOffsets.clear();
        }

        private void runConsumer(SimulatedSite site, boolean commitsAllOrigins) {
            lastSite = site;
            sitesWithRuns.add(site);
            if (subscribes) {
                site.joinGroup(GROUP, ORIGINS);
            }
            int originMask = commitsAllOrigins ? 7 : random.nextInt(1, 8);
            StringBuilder event = new StringBuilder("run at " + site.name);
            for (String origin : ORIGINS) {
                if ((originMask & (1 << ORIGINS.indexOf(origin))) != 0) {
                    long offset = Math.max(0, site.fetchPosition(GROUP, origin)) + random.nextInt(1, 100);
                    site.commitPosition(GROUP, origin, offset);
                    processedOffsets.merge(origin, offset, Math::max);
                    event.append(" %s=%d".formatted(origin, offset));
                }
            }
            ORIGINS.forEach(origin -> lastOffsets.put(origin, site.fetchPosition(GROUP, origin)));
            events.add(event.toString());
            mesh.advanceSeconds(2);
            if (subscribes) {
                site.leaveGroup(GROUP);
            }
            advanceWithTakeover(11);
        }

        private void deleteGroup(SimulatedSite site) {
            events.add("delete at " + site.name);
            ORIGINS.stream()
                    .filter(origin -> site.fetchPosition(GROUP, origin) >= 0)
                    .forEach(origin -> site.coordinator.commitOffset(GROUP, site.getPartition(origin), null));
            advanceWithTakeover(3);
        }

        private void advanceWithTakeover(int seconds) {
            mesh.advanceSeconds(seconds);
            if (random.nextInt(4) == 0) {
                SimulatedSite site = drawSite();
                events.add("takeover at " + site.name);
                site.killWorkers();
                site.restoreWorkers();
                mesh.advanceSeconds(5);
            }
        }

        private void endFaults() {
            events.add("end faults");
            sitesWithRuns.clear();
            mesh.restoreAll();
            mesh.advanceSeconds(10);
        }

        private void checkDeletion(List<SimulatedSite> sites) {
            endFaults();
            sites.forEach(this::checkSite);
        }

        private void checkPositions() {
            checkDeletion(mesh.sites);
        }

        /** A seed is as good as no offset. */
        private void checkSite(SimulatedSite site) {
            for (String origin : ORIGINS) {
                assertThat(Math.max(0, site.fetchPosition(GROUP, origin)))
                        .as("position in the topic of %s at %s after %s", origin, site.name, events)
                        .isBetween(lastOffsets.getOrDefault(origin, 0L), processedOffsets.getOrDefault(origin, 0L));
            }
        }

        private SimulatedSite drawSite() {
            return mesh.sites.get(random.nextInt(3));
        }
    }
}
