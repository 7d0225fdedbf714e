package io.sitemirror.worker.position;

import static io.sitemirror.worker.position.GroupRunner.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.position.GroupRunner.Client;
import io.sitemirror.worker.position.GroupRunner.Expectation;
import io.sitemirror.worker.position.query.Action;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.FailoverReport.State;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.testing.Seeds;
import io.sitemirror.worker.testing.TestConfigs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Random histories of one application with idle and late partitions, beside trials and other jobs under its group ID. The
 * oracles are the manual's: the application skips no record that it has not processed itself, it repeats none after a planned
 * move or a restart, and {@code failover} and the start gate admit it. {@code -Dsimulation.episodes} selects episodes.
 */
class GroupDecisionSimulationTest {
    private static final String TOPIC = "orders";
    private static final int EPISODE_COUNT = Integer.getInteger("simulation.episodeCount", 3);
    private static final int MAX_OVERLAP_SECONDS = 40;

    private enum Episode {
        RESTART,
        PLANNED_MOVE,
        /** The application returns from another site, and a reload then makes its site the owner. */
        RELOAD,
        /** Another job runs while the application, whose site is the owner, has stopped. */
        OTHER_JOB,
        TRIAL,
        CONFLICT
    }

    @Test
    void applicationSkipsNoRecordInAnyPartition() {
        String names = System.getProperty("simulation.episodes");
        List<Episode> episodes = Stream.of(Episode.values())
                .filter(episode -> names == null || List.of(names.split(",")).contains(episode.name()))
                .toList();
        Seeds.runAll(100, seed -> {
            History history = new History(seed);
            try {
                while (!episodes.isEmpty() && history.episodes.size() < EPISODE_COUNT) {
                    history.runEpisode(history.mesh.drawElement(episodes));
                }
            } catch (AssertionError e) {
                throw new AssertionError(history.client + " " + history.episodes + ": " + e.getMessage(), e);
            }
        });
    }

    private static final class History {
        final CopyingMesh mesh;
        final Client client;
        final List<Episode> episodes = new ArrayList<>();

        private final Random random;
        private final Map<OriginPartition, Integer> unprocessedIndexes = new HashMap<>();
        private final OriginPartition busyPartition = new OriginPartition("north", TOPIC, 0);
        private GroupRunner application;
        private boolean hasRunOtherJob;

        History(long seed) {
            mesh = new CopyingMesh(seed);
            random = mesh.random;
            boolean subscribes = random.nextInt(3) > 0;
            client = new Client(
                    subscribes, random.nextBoolean(), random.nextBoolean(), subscribes && random.nextBoolean());
            configureOwner(null);
            addPartition(mesh.getSite("north"));
            addPartition(mesh.getSite("north"));
            appendRecords();
            mesh.advanceSeconds(15);
            CopyingSite site = mesh.drawSite(null);
            site.getLogs()
                    .forEach((partition, log) ->
                            unprocessedIndexes.put(partition, client.startsAtLatest() ? log.getEndIndex() : 0));
            application = new GroupRunner(mesh, site, client, unprocessedIndexes, Expectation.NO_SKIP_AND_NO_REPEAT);
            consume(4, 100, application);
        }

        void runEpisode(Episode episode) {
            episodes.add(episode);
            mesh.traceEvent("episode {} at {}", episode, application.site);
            CopyingSite site = application.site;
            CopyingSite otherSite = mesh.drawSite(site);
            switch (episode) {
                case RESTART -> {
                    stopApplication();
                    startApplication(site, MoveRequest.Mode.START_GATE, Expectation.NO_SKIP_AND_NO_REPEAT);
                }
                case PLANNED_MOVE -> moveApplication(otherSite);
                case RELOAD -> reloadBeforeStart(site, otherSite);
                case OTHER_JOB -> runBesideOwner(site, otherSite);
                case TRIAL -> runTrial(site, otherSite);
                case CONFLICT -> runConflict(site, otherSite);
            }
            consume(3, 100, application);
        }

        private void moveApplication(CopyingSite target) {
            stopApplication();
            startApplication(target, MoveRequest.Mode.MOVE, Expectation.NO_SKIP_AND_NO_REPEAT);
        }

        private void reloadBeforeStart(CopyingSite site, CopyingSite otherSite) {
            configureOwner(null);
            moveApplication(otherSite);
            consume(3, 100, application);
            stopApplication();
            configureOwner(site);
            mesh.advanceSeconds(5);
            startApplication(site, MoveRequest.Mode.START_GATE, Expectation.NO_SKIP_AND_NO_REPEAT);
        }

        private void runBesideOwner(CopyingSite site, CopyingSite otherSite) {
            configureOwner(site);
            if (random.nextBoolean()) {
                moveApplication(otherSite);
                consume(3, 100, application);
                moveApplication(site);
                consume(3, 100, application);
            }
            stopApplication();
            changePartitions();
            GroupRunner job = startOtherJob(otherSite);
            consume(3, 100, job);
            job.stop();
            mesh.advanceSeconds(12);
            startApplication(site, MoveRequest.Mode.START_GATE, Expectation.NO_SKIP_AND_NO_REPEAT);
            hasRunOtherJob = true;
        }

        /** The application has a backlog in its busy partition, and has not discovered the new partitions. */
        private void runTrial(CopyingSite site, CopyingSite otherSite) {
            appendRecords(busyPartition, 50);
            changePartitions();
            consume(2, 1, application);
            GroupRunner trial = startOtherJob(otherSite);
            for (int round = random.nextInt(1, 6); round > 0; round--) {
                trial.processRecords(100);
                consume(1, 1, application);
            }
            trial.stop();
            hasRunOtherJob = true;
            consume(8, 1, application);
            stopApplication();
            startApplication(site, MoveRequest.Mode.START_GATE, Expectation.NO_SKIP);
        }

        private void runConflict(CopyingSite site, CopyingSite otherSite) {
            configureOwner(null);
            mesh.advanceSeconds(3);
            GroupRunner job = startOtherJob(otherSite);
            consume(MAX_OVERLAP_SECONDS / 2 + 8, 100, job, application);
            assertThat(site.getProblemKinds(GROUP)).contains(GroupChecker.CONFLICT_PROBLEM);
            stopApplication();
            changePartitions();
            job.refreshMetadata();
            consume(6, 100, job);
            job.stop();
            mesh.advanceSeconds(12);
            boolean resolvesFirst = random.nextBoolean();
            // Without members and leader epochs, the job's first commit is a rewind, which the resolution passes.
            Set<State> accepted = client.subscribes() || client.commitsEpochs() ? Set.of() : Set.of(State.CONFLICT);
            if (resolvesFirst) {
                runCommand(site, MoveRequest.Mode.MOVE, accepted);
            }
            application = new GroupRunner(mesh, site, client, unprocessedIndexes, Expectation.NO_SKIP);
            consume(2, 100, application);
            if (!resolvesFirst) {
                runCommand(site, MoveRequest.Mode.MOVE, accepted);
            }
        }

        private GroupRunner startOtherJob(CopyingSite site) {
            return new GroupRunner(mesh, site, client, new HashMap<>(), Expectation.NOTHING);
        }

        private void stopApplication() {
            application.stop();
            appendRecords();
            mesh.advanceSeconds(12);
            if (random.nextInt(3) == 0) {
                CopyingSite site = mesh.drawSite(null);
                mesh.traceEvent("{}: restart the workers", site);
                site.killWorkers();
                site.restoreWorkers();
                mesh.advanceSeconds(10);
            }
        }

        private void startApplication(CopyingSite site, MoveRequest.Mode mode, Expectation expectation) {
            assertThat(runCommand(site, mode, Set.of()))
                    .as("the verdict at %s", site)
                    .matches(group -> group.action() == Action.START, "permits the start");
            // Without members and leader epochs, another job's first commit is a rewind, which only an owner
            // ignores.
            boolean rewound = !client.subscribes() && !client.commitsEpochs() && hasRunOtherJob;
            application = new GroupRunner(
                    mesh, site, client, unprocessedIndexes, rewound ? Expectation.NO_SKIP : expectation);
        }

        private FailoverReport.Group runCommand(CopyingSite site, MoveRequest.Mode mode, Set<State> accepted) {
            List<FailoverReport> reports = new ArrayList<>();
            new SimulatedCommands(mesh, reports::add)
                    .runFailover(site, new MoveRequest(mode, GROUP, null, TOPIC, accepted), Duration.ofSeconds(30));
            mesh.traceEvent("{}: {} reports {}", site, mode, reports.get(reports.size() - 1));
            return reports.get(reports.size() - 1).groups().get(0);
        }

        /** Only the busy partition gets records meanwhile. */
        private void consume(int roundCount, int maxRecordCount, GroupRunner... runners) {
            for (int round = 0; round < roundCount; round++) {
                appendRecords(busyPartition, 2);
                mesh.advanceSeconds(1);
                Stream.of(runners).forEach(runner -> runner.processRecords(maxRecordCount));
                mesh.advanceSeconds(1);
            }
        }

        /** May add a partition, or the topic of a further origin, and writes to some partitions. */
        private void changePartitions() {
            if (random.nextBoolean()) {
                addPartition(mesh.drawSite(null));
            }
            appendRecords();
            mesh.advanceSeconds(4);
        }

        private void addPartition(CopyingSite origin) {
            mesh.traceEvent("{}: add a partition", origin);
            origin.addPartition(TOPIC);
            origin.producedTopics.clear();
        }

        private void appendRecords() {
            for (CopyingSite site : mesh.sites) {
                site.getLogs().keySet().stream()
                        .filter(partition -> partition.site().equals(site.name) && random.nextBoolean())
                        .forEach(partition -> appendRecords(partition, 5));
            }
        }

        private void appendRecords(OriginPartition partition, int recordCount) {
            mesh.getSite(partition.site()).findLog(partition).appendRecords(recordCount);
        }

        private void configureOwner(@Nullable CopyingSite owner) {
            mesh.config.set(TestConfigs.createThreeSites("groups: {max-overlap: %ds, latest: [%s], owners: [%s]}"
                    .formatted(
                            MAX_OVERLAP_SECONDS,
                            client.startsAtLatest() ? GROUP : "",
                            owner == null ? "" : "{pattern: %s, site: %s}".formatted(GROUP, owner.name))));
        }
    }
}
