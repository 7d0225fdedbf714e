package io.sitemirror.testbed.chaos;

import io.sitemirror.testbed.bench.Experiment;
import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.load.AdminGroup;
import io.sitemirror.worker.cli.Main;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** A rewind, a conflict and a deletion that begin directly before a worker stops, each in a new group of one site. */
final class GroupChanges {
    private static final int LOW = 1;
    private static final int HIGH = 2;
    private static final Duration MAX_AGE = Duration.ofMillis(HistoryChecker.MAX_CHECKPOINT_AGE_MS);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(300);

    private final Experiment experiment;
    private final int home;
    private final int nextSite;
    private final AdminGroup rewound;
    private final AdminGroup conflicting;
    private final AdminGroup deleted;

    /** {@code driver} has the topics, and {@code round} makes the group IDs unique. */
    GroupChanges(Experiment experiment, GroupDriver driver, int home, int round) {
        this.experiment = experiment;
        this.home = home;
        nextSite = (home + 1) % Testbed.SITES.size();
        rewound = driver.createAdminGroup("rewound-" + round);
        conflicting = driver.createAdminGroup("conflicting-" + round);
        deleted = driver.createAdminGroup("deleted-" + round);
    }

    /** Gives the groups that will be rewound and deleted a position at every site. */
    void prepareGroups() throws InterruptedException {
        rewound.commitPosition(home, HIGH);
        deleted.commitPosition(home, HIGH);
        waitForPositions(rewound, MAX_AGE, HIGH, HIGH, HIGH);
        waitForPositions(deleted, MAX_AGE, HIGH, HIGH, HIGH);
        // This also finds the coordinators, so that no translation arrives between the conflict's two commits.
        waitForPositions(conflicting, MAX_AGE, AdminGroup.NO_POSITION, AdminGroup.NO_POSITION, AdminGroup.NO_POSITION);
    }

    void startChanges() throws InterruptedException {
        ConcurrentSteps.runAll(List.of(
                () -> rewound.commitPosition(nextSite, LOW),
                () -> conflicting.commitPosition(home, HIGH),
                () -> conflicting.commitPosition(nextSite, LOW),
                () -> deleted.deleteGroup(home)));
    }

    /** Checks the changes, which must be due, and then resolves the conflict and restarts the deleted group. */
    void finishChanges() throws InterruptedException {
        waitForPositions(rewound, Duration.ZERO, LOW, LOW, LOW);
        waitForPositions(conflicting, Duration.ZERO, HIGH, LOW, LOW);
        waitForPositions(deleted, Duration.ZERO, AdminGroup.NO_POSITION, HIGH, HIGH);
        deleted.commitPosition(home, LOW);
        waitForPositions(deleted, MAX_AGE, LOW, LOW, LOW);
        runCommand("failover", "--to", home, conflicting, "--accept", "conflict");
        waitForPositions(conflicting, MAX_AGE, HIGH, HIGH, HIGH);
    }

    /** Returns the output of a command for {@code group}. The positions show its effect, so its exit code is not checked. */
    private String runCommand(String name, String siteOption, int site, AdminGroup group, String... options)
            throws InterruptedException {
        ProcessBuilder command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        name,
                        "--config",
                        experiment.getTestbed().getConfigFile().toString(),
                        siteOption,
                        Testbed.SITES.get(site),
                        "--group",
                        group.getGroupId())
                .redirectErrorStream(true);
        command.command().addAll(List.of(options));
        try {
            Process process = command.start();
            try {
                String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
                process.waitFor();
                return output;
            } finally {
                process.destroyForcibly();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** {@code expected} has the positions at {@code home} and at the sites that follow it. */
    private void waitForPositions(AdminGroup group, Duration timeout, int... expected) throws InterruptedException {
        long deadlineMs = experiment.getTimeMs() + timeout.toMillis();
        List<String> differences = findDifferences(group, expected);
        while (!differences.isEmpty()) {
            if (experiment.getTimeMs() >= deadlineMs) {
                for (int site = 0; site < Testbed.SITES.size(); site++) {
                    experiment.printStep(runCommand("positions", "--site", site, group));
                }
                throw new Experiment.StepTimeoutException(
                        group.getGroupId() + " has " + String.join("; ", differences));
            }
            experiment.runFor(POLL_INTERVAL);
            differences = findDifferences(group, expected);
        }
    }

    private List<String> findDifferences(AdminGroup group, int... expected) throws InterruptedException {
        List<String> differences = new ArrayList<>();
        for (int index = 0; index < expected.length; index++) {
            int site = (home + index) % Testbed.SITES.size();
            Set<Integer> positions = group.fetchPositions(site);
            if (!positions.equals(Set.of(expected[index]))) {
                differences.add("the positions " + positions + " at " + Testbed.SITES.get(site) + ", expected "
                        + expected[index]);
            }
        }
        return differences;
    }
}
