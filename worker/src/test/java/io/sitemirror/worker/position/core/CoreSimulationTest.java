package io.sitemirror.worker.position.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Random histories of moves, rewinds and deletions under takeovers, cuts, stalled stores and outdated messages. */
class CoreSimulationTest {
    private static final int FIRST_SEED = Integer.getInteger("simulation.firstSeed", 0);
    private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 150);
    private static final int EPISODE_COUNT = 12;
    private static final List<TopicPartition> PARTITIONS = List.of(CoreSite.FIRST, CoreSite.SECOND);

    @Test
    void sitesConvergeOnTheExpectedOffsetsWithAndWithoutTheFastPath() {
        int fastPathCount = 0;
        for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            History slow = new History(seed, false);
            History fast = new History(seed, true);
            for (int episode = 0; episode < EPISODE_COUNT; episode++) {
                slow.runEpisode();
                fast.runEpisode();
                assertThat(fast.describeState()).as("seed %d", seed).isEqualTo(slow.describeState());
            }
            fastPathCount += fast.mesh.sites.stream()
                    .mapToInt(site -> site.fastPathCount)
                    .sum();
        }
        assertThat(fastPathCount).isGreaterThan(10 * SEED_COUNT);
    }

    @Test
    void commitsWithoutLeaderEpochsTakeTheFastPathWithTheSameResult() {
        History slow = new History(0, false);
        History fast = new History(0, true);
        for (History history : List.of(slow, fast)) {
            CoreSite site = history.mesh.sites.get(0);
            for (int step = 1; step <= 12; step++) {
                if (step == 7) {
                    site.fastPathCount = 0;
                }
                site.log.lookupsPending = step % 2 == 0;
                site.resetOffset(CoreSite.FIRST, 100L + step);
                site.log.lookupsPending = false;
                history.expected.put(CoreSite.FIRST, 100L + step);
                history.mesh.advanceSeconds(1);
            }
            history.convergeSites();
        }

        assertThat(fast.describeState()).isEqualTo(slow.describeState());
        // Six commits, and the conversions of three.
        assertThat(fast.mesh.sites.get(0).fastPathCount).isEqualTo(9);
    }

    /** Each episode starts from converged sites, so the offset that one cluster would have is the expected one at all. */
    private static final class History {
        final CoreMesh mesh = new CoreMesh();
        private final Map<TopicPartition, Long> expected = new HashMap<>();
        private final List<String> trace = new ArrayList<>();
        private final Random random;
        private final int seed;

        History(int seed, boolean usesFastPath) {
            this.seed = seed;
            random = new Random(new Random(seed).nextLong());
            mesh.sites.forEach(site -> site.usesFastPath = usesFastPath);
            PARTITIONS.forEach(partition -> expected.put(partition, 0L));
            consume(List.of(chooseSite()));
            convergeSites();
        }

        void runEpisode() {
            CoreSite site = chooseSite();
            CoreSite other = mesh.sites.get((mesh.sites.indexOf(site) + 1 + random.nextInt(2)) % 3);
            int kind = random.nextInt(6);
            trace.add("episode " + kind + " at " + site.name);
            switch (kind) {
                case 0 -> consume(List.of(site, other));
                case 1 -> rewind(site, other);
                case 2 -> deleteAndRestart(site);
                default -> consume(List.of(site));
            }
            convergeSites();
        }

        List<Object> describeState() {
            return mesh.sites.stream()
                    .<Object>map(site -> List.of(
                            site.group.getFacts(),
                            site.group.readLocalFacts().listValues(),
                            site.group.readPositions().stream()
                                    .map(Position::listStoredValues)
                                    .toList()))
                    .toList();
        }

        /** Several sites overlap for less than {@code groups.max-overlap}, as in a rolling move. */
        private void consume(List<CoreSite> sites) {
            sites.forEach(site -> site.changeMembers(true));
            for (int step = 1 + random.nextInt(6); step > 0; step--) {
                for (CoreSite site : sites) {
                    for (TopicPartition partition : PARTITIONS) {
                        long offset = Math.max(0, site.fetchOffset(partition)) + random.nextInt(3) * 10L;
                        trace.add(site.name + " commits " + partition + " " + offset);
                        site.commitOffset(partition, offset);
                        expected.merge(partition, offset, Math::max);
                        injectFault();
                    }
                }
            }
            sites.forEach(site -> site.changeMembers(false));
        }

        /** The rewind outlasts the progress of a site that has not seen it. */
        private void rewind(CoreSite site, CoreSite runningSite) {
            TopicPartition partition = PARTITIONS.get(random.nextInt(2));
            long current = expected.get(partition);
            long offset = random.nextBoolean() && current > 0 ? random.nextLong(current) : current + 5;
            boolean concurrent = random.nextBoolean();
            if (concurrent) {
                runningSite.changeMembers(true);
            }
            trace.add(site.name + " resets " + partition + " to " + offset);
            site.resetOffset(partition, offset);
            expected.put(partition, offset);
            injectFault();
            if (concurrent) {
                trace.add(runningSite.name + " commits " + (current + 50));
                runningSite.commitOffset(partition, current + 50);
                injectFault();
                runningSite.changeMembers(false);
            }
        }

        private void deleteAndRestart(CoreSite site) {
            consume(List.of(site));
            convergeSites();
            site.changeMembers(true);
            site.changeMembers(false);
            trace.add(site.name + " deletes the group");
            site.removeOffsets(CoreSite.FIRST, CoreSite.SECOND);
            injectFault();
            injectFault();
            assertThat(site.fetchOffset(CoreSite.FIRST))
                    .as("seed %d: %s", seed, trace)
                    .isEqualTo(-1);
            site.changeMembers(true);
            site.commitOffset(CoreSite.FIRST, 7);
            injectFault();
            site.commitOffset(CoreSite.SECOND, 3);
            injectFault();
            site.changeMembers(false);
            expected.putAll(Map.of(CoreSite.FIRST, 7L, CoreSite.SECOND, 3L));
        }

        private void injectFault() {
            CoreSite site = chooseSite();
            int kind = random.nextInt(16);
            trace.add(kind > 7 ? "wait" : "fault " + kind + " at " + site.name);
            switch (kind) {
                case 0 -> mesh.takeOver(site, /* hasState= */ true);
                case 1 -> mesh.isolateSite(site);
                case 2 -> site.storeStalled = !site.storeStalled;
                case 3 -> site.log.lookupsPending = !site.log.lookupsPending;
                case 4 -> site.storeState();
                case 5 ->
                    site.log.originEndOffset = site.equals(mesh.north) || site.group.local.memberTopics.size() > 0
                            ? site.log.originEndOffset
                            : Math.max(site.fetchOffset(CoreSite.FIRST), site.fetchOffset(CoreSite.SECOND)) + 15;
                case 6, 7 -> {
                    int choice = random.nextInt(Integer.MAX_VALUE);
                    if (!mesh.sentMessages.isEmpty()) {
                        site.receiveMessage(mesh.sentMessages.get(choice % mesh.sentMessages.size()));
                    }
                }
                default -> mesh.advanceSeconds(1);
            }
        }

        private void convergeSites() {
            for (CoreSite site : mesh.sites) {
                site.storeStalled = false;
                site.log.lookupsPending = false;
                site.log.originEndOffset = Integer.MAX_VALUE;
            }
            mesh.restoreLinks();
            mesh.advanceSeconds(10);
            mesh.advanceSeconds(10);
            for (TopicPartition partition : PARTITIONS) {
                assertThat(mesh.fetchOffsets(partition))
                        .as(() -> "seed %d, %s: %s%n%s".formatted(seed, partition, trace, describeState()))
                        .containsOnly(expected.get(partition));
            }
            assertThat(mesh.sites).as("seed %d: %s", seed, trace).noneMatch(CoreSite::hasConflict);
        }

        private CoreSite chooseSite() {
            return mesh.sites.get(random.nextInt(3));
        }
    }
}
