package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.testing.Seeds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A group moves, is deleted and reuses its ID in random order, during cuts and takeovers. */
class DeletionSimulationTest {
    @Test
    void deletionsAndReusedIdsSkipNothing() {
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

        /** The sites whose deletion no commit has acknowledged, and which may therefore have no offsets. */
        private final Set<SimulatedSite> deletedSites = new HashSet<>();

        /** By site and origin, the last commit. A site keeps it during a conflict. */
        private final Map<List<String>, Long> lastCommits = new HashMap<>();

        /** By site and origin, the offset at the last restart after a deletion. A participant of a conflict keeps that too. */
        private final Map<List<String>, Long> offsetsAtRestart = new HashMap<>();

        /** Where the group has restarted without offsets since the last cut ended, or null. */
        private @Nullable SimulatedSite restartSite;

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
            if (!lastCommits.isEmpty() && ORIGINS.stream().allMatch(origin -> site.fetchPosition(GROUP, origin) < 0)) {
                // The restart after a deletion is a reset of all partitions.
                processedOffsets.clear();
                restartSite = site;
                mesh.sites.forEach(other -> ORIGINS.forEach(origin ->
                        offsetsAtRestart.put(List.of(other.name, origin), other.fetchPosition(GROUP, origin))));
            }
            deletedSites.removeIf(deleted -> mesh.isConnected(site, deleted));
            lastSite = site;
            sitesWithRuns.add(site);
            if (subscribes) {
                site.joinGroup(GROUP, ORIGINS);
            }
            // A run that has not seen the restart is superseded by it.
            boolean missesRestart = restartSite != null && !mesh.isConnected(site, restartSite);
            int originMask = commitsAllOrigins ? 7 : random.nextInt(1, 8);
            StringBuilder event = new StringBuilder("run at " + site.name);
            for (String origin : ORIGINS) {
                if ((originMask & (1 << ORIGINS.indexOf(origin))) != 0) {
                    long offset = Math.max(0, site.fetchPosition(GROUP, origin)) + random.nextInt(1, 100);
                    site.commitPosition(GROUP, origin, offset);
                    lastCommits.put(List.of(site.name, origin), offset);
                    if (!missesRestart) {
                        processedOffsets.merge(origin, offset, Math::max);
                    }
                    event.append(" %s=%d".formatted(origin, offset));
                }
            }
            if (!missesRestart) {
                ORIGINS.forEach(origin -> lastOffsets.put(origin, Math.max(0, site.fetchPosition(GROUP, origin))));
            }
            events.add(event.toString());
            mesh.advanceSeconds(2);
            if (subscribes) {
                site.leaveGroup(GROUP);
            }
            advanceWithTakeover(11);
        }

        private void deleteGroup(SimulatedSite site) {
            events.add("delete at " + site.name);
            deletedSites.add(site);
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
            restartSite = null;
            mesh.restoreAll();
            mesh.advanceSeconds(10);
        }

        private void checkDeletion(List<SimulatedSite> sites) {
            endFaults();
            sites.forEach(this::checkSite);
        }

        /** A restart beyond another site's run is a conflict, which the operator resolves. */
        private void checkPositions() {
            checkDeletion(mesh.sites);
            if (ORIGINS.stream().anyMatch(origin -> lastSite.hasConflict(GROUP, origin))) {
                events.add("resolve at " + lastSite.name);
                lastSite.resolveConflicts(GROUP);
                checkDeletion(mesh.sites);
                assertThat(ORIGINS)
                        .as("conflicts after %s", events)
                        .noneMatch(origin -> lastSite.hasConflict(GROUP, origin));
            }
            assertThat(mesh.sites).as("participants after %s", events).noneMatch(Scenario::isParticipant);
        }

        /** A seed is as good as no offset. */
        private void checkSite(SimulatedSite site) {
            for (String origin : ORIGINS) {
                long position = site.fetchPosition(GROUP, origin);
                boolean conflict = site.hasConflict(GROUP, origin);
                List<String> key = List.of(site.name, origin);
                if (conflict && position == lastCommits.getOrDefault(key, -1L)) {
                    continue;
                }
                if (isParticipant(site) && Objects.equals(offsetsAtRestart.get(key), position)) {
                    assertThat(site.getProblemKinds())
                            .as("problems at %s after %s", site.name, events)
                            .contains("position_conflict");
                    continue;
                }
                boolean mayRepeat = (position < 0 && deletedSites.contains(site)) || conflict;
                assertThat(Math.max(0, position))
                        .as("position in the topic of %s at %s after %s", origin, site.name, events)
                        .isBetween(
                                mayRepeat ? 0 : lastOffsets.getOrDefault(origin, 0L),
                                processedOffsets.getOrDefault(origin, 0L));
            }
        }

        private static boolean isParticipant(SimulatedSite site) {
            return site
                    .queryShards(
                            site.name,
                            PositionsRequest.newBuilder().setGroup(GROUP).build())
                    .stream()
                    .anyMatch(summary -> summary.getConflictSitesList().contains(site.name));
        }

        private SimulatedSite drawSite() {
            return mesh.sites.get(random.nextInt(3));
        }
    }
}
