package io.sitemirror.worker.cli;

import io.sitemirror.worker.config.NamePattern;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.PositionsClient;
import io.sitemirror.worker.status.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "failover",
        description =
                "Wait until groups can start at a site with no skip and no repeat, and resolve their conflicts. Optional for unplanned moves.")
final class FailoverCommand implements Callable<Integer> {
    private static final int MAX_LISTED_GROUPS = 100;

    record Report(
            boolean ready,
            boolean dryRun,
            String target,
            List<String> unreachableSites,
            List<FailoverReport.Group> groups) {}

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The configuration file.")
    private Path file;

    @Option(
            names = "--to",
            required = true,
            paramLabel = "SITE",
            description = "The site that the groups move to. Run the command there.")
    private String target;

    @Option(names = "--from", paramLabel = "SITE", description = "Consider only this source site. Default: all.")
    private @Nullable String source;

    @Option(
            names = "--group",
            required = true,
            paramLabel = "PATTERN",
            description = "A regular expression that matches whole group IDs.")
    private NamePattern groups;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            defaultValue = "300",
            description = "How long to wait. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds;

    @Option(names = "--dry-run", description = "Report what a move now would do, without waiting or changing anything.")
    private boolean dryRun;

    @Mixin
    private Output output;

    static String describeSubscriptionFix(LocalSite site) {
        return "The subscription must be a pattern such as ^(("
                + String.join("|", site.config().sites().keySet()) + ")\\.)?TOPIC$.";
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalSite site = LocalSite.load(file, target);
        String sourceSite = source == null ? null : site.findOtherSite(source);
        try (WorkerClient workers = new WorkerClient(site)) {
            PositionsClient client = workers.createPositionsClient();
            FailoverReport result = dryRun
                    ? client.planFailover(groups, sourceSite)
                    : client.runFailover(
                            groups,
                            sourceSite,
                            Duration.ofSeconds(timeoutSeconds),
                            progress -> output.showProgress("Waiting: " + summarizeStates(progress.groups())));
            Report report =
                    new Report(result.isReady(), dryRun, result.target(), result.unreachableSites(), result.groups());
            output.printReport(report, () -> printReport(site, report));
            return ExitCode.fromResult(
                    report.ready() || (dryRun && !report.groups().isEmpty()));
        }
    }

    private static boolean isReady(FailoverReport.Group group) {
        return group.state() == FailoverReport.State.READY;
    }

    private void printReport(LocalSite site, Report report) {
        if (report.groups().isEmpty()) {
            output.printLine("No mirrored group matches the regular expression '" + groups + "'.");
            return;
        }
        boolean unverified = report.ready()
                && report.groups().stream()
                        .anyMatch(group -> !group.unverifiedTopics().isEmpty());
        output.printLine(
                (report.ready() ? "The groups can start at " : "NOT all groups can start at ") + report.target()
                        + " without repeats" + (unverified ? ", but ONLY IF they subscribe with a pattern: " : ": ")
                        + summarizeStates(report.groups()) + ".");
        report.unreachableSites()
                .forEach(
                        name -> output.printLine(
                                "Site " + name
                                        + " does not answer: its groups can start now, and repeat what they processed after their last checkpoint."));
        List<FailoverReport.Group> listed = report.groups().stream()
                .sorted(Comparator.comparing(FailoverCommand::isReady))
                .limit(MAX_LISTED_GROUPS)
                .toList();
        output.printTable(Table.of(
                List.of(
                        "Group",
                        "State",
                        "From",
                        "Active at",
                        "Checkpoint age",
                        "Positions",
                        "Clamped",
                        "Missing records",
                        "Would skip",
                        "Would repeat"),
                listed,
                group -> new Object[] {
                    group.group(),
                    Output.formatState(group.state()),
                    String.join(",", group.sources()),
                    String.join(",", group.activeSites()),
                    Output.formatDuration(group.checkpointAgeMs()),
                    group.positionCount(),
                    group.clampedPositionCount(),
                    Output.formatCount(group.missingRecordCount()),
                    Output.formatCount(group.skippedRecordCount()),
                    Output.formatCount(group.repeatedRecordCount())
                }));
        if (listed.size() < report.groups().size()) {
            output.printLine("... and " + (report.groups().size() - listed.size()) + " more; --json lists all.");
        }
        for (FailoverReport.Group group : listed) {
            printTopics(
                    group,
                    "the target does not have",
                    group.missingTopics(),
                    "Check the flow with 'sitemirror status'.");
            printTopics(
                    group,
                    "only its source still has unread records of the deleted or truncated",
                    group.unfinishedDeletedTopics(),
                    "Let it read them there first, or start it here without them.");
            printTopics(
                    group,
                    "only its source has the unread records that an application wrote to",
                    group.unreadForeignTopics(),
                    "Stop that application, and let the group read them there first. To give them up, run 'sitemirror acknowledge' there.");
            printTopics(
                    group,
                    "the target lacks the first records of the new topics",
                    group.raisedUnreadTopics(),
                    "If its pattern matches them, let it read them at its source first. Otherwise they cause no skip.");
            printTopics(
                    group,
                    "the brokers keep its former Streams topology, which lacks",
                    group.topicsOutsideTopology(),
                    "Start it here once with group.protocol=classic, which discards that topology and keeps the offsets.");
            if (source != null && group.state() == FailoverReport.State.CONFLICT) {
                output.printLine("Group " + group.group() + ": its conflict is between "
                        + String.join(", ", group.conflictSites())
                        + ". With --from, a conflict that involves a third site is left unchanged.");
            }
            printTopics(group, "its subscription would miss", group.missedTopics(), describeSubscriptionFix(site));
            printTopics(
                    group,
                    "brokers cannot confirm that its subscription covers",
                    group.unverifiedTopics(),
                    describeSubscriptionFix(site));
        }
    }

    private void printTopics(FailoverReport.Group group, String cause, List<String> topics, String fix) {
        if (!topics.isEmpty()) {
            output.printLine("Group " + group.group() + ": " + cause + " " + String.join(", ", topics) + ". " + fix);
        }
    }

    private static String summarizeStates(List<FailoverReport.Group> groups) {
        return groups.stream()
                .collect(Collectors.groupingBy(FailoverReport.Group::state, TreeMap::new, Collectors.counting()))
                .entrySet()
                .stream()
                .map(entry -> entry.getValue() + " " + Output.formatState(entry.getKey()))
                .collect(Collectors.joining(", "));
    }
}
