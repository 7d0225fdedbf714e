package io.sitemirror.worker.cli;

import io.sitemirror.worker.config.InvalidConfigException;
import io.sitemirror.worker.config.NamePattern;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.position.query.PositionsClient;
import io.sitemirror.worker.status.AcceptedValues;
import io.sitemirror.worker.status.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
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
            names = "--topics",
            paramLabel = "PATTERN",
            description =
                    "The topics that the groups read from every site, by their names at the origin. Each of their partitions gets an offset. Default: groups.subscriptions.")
    private @Nullable NamePattern topics;

    @Option(
            names = "--accept",
            paramLabel = "STATES",
            description = "States that do not prevent exit code 0, separated by commas, such as subscription_unknown.")
    private List<String> acceptedStates = List.of();

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            defaultValue = "300",
            description = "How long to wait. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds;

    @Option(names = "--dry-run", description = "Report what a move now would do, without waiting or changing anything.")
    private boolean dryRun;

    @Option(
            names = "--consistent",
            description =
                    "Rewind the transactional groups of an unreachable site to the positions whose output this site holds.")
    private boolean consistent;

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
        MoveRequest request = new MoveRequest(
                dryRun
                        ? MoveRequest.Mode.PREVIEW
                        : consistent ? MoveRequest.Mode.CONSISTENT_MOVE : MoveRequest.Mode.MOVE,
                groups.toString(),
                sourceSite,
                topics == null ? null : topics.toString(),
                parseAcceptedStates());
        try (WorkerClient workers = new WorkerClient(site)) {
            PositionsClient client = workers.createPositionsClient();
            FailoverReport result = dryRun
                    ? client.planFailover(request)
                    : client.runFailover(
                            request,
                            Duration.ofSeconds(timeoutSeconds),
                            progress -> output.showProgress("Waiting: " + summarizeStates(progress.groups())));
            Report report = new Report(
                    result.isReady(request.acceptedStates()),
                    dryRun,
                    result.target(),
                    result.unreachableSites(),
                    result.groups());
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
        boolean exact = report.groups().stream().allMatch(FailoverCommand::isReady);
        output.printLine((report.ready() ? "The groups can start at " : "NOT all groups can start at ")
                + report.target()
                + (report.ready() && !exact ? " in the accepted states: " : " without skips or repeats: ")
                + summarizeStates(report.groups()) + ".");
        report.unreachableSites().forEach(name -> output.printLine("Site " + name + " does not answer."));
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
        listed.forEach(group -> printFindings(output, group));
        if (listed.stream()
                .anyMatch(group -> !group.missedTopics().isEmpty()
                        || !group.unverifiedTopics().isEmpty())) {
            output.printLine(describeSubscriptionFix(site));
        }
    }

    static void printFindings(Output output, FailoverReport.Group group) {
        group.findings().forEach(finding -> output.printLine("Group " + group.group() + ": " + finding.describe()));
    }

    private Set<FailoverReport.State> parseAcceptedStates() {
        try {
            return AcceptedValues.parseValues(acceptedStates, FailoverReport.DECISION_STATES);
        } catch (IllegalArgumentException e) {
            throw new InvalidConfigException(String.valueOf(e.getMessage()));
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
