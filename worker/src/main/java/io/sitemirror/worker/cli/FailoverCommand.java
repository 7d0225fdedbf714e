package io.sitemirror.worker.cli;

import io.sitemirror.worker.config.NamePattern;
import io.sitemirror.worker.overview.GroupViews;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.GroupTotals;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.position.query.PositionsClient;
import io.sitemirror.worker.status.Formats;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "failover",
        description =
                "Wait until groups can start at a site with no skip and no repeat, and resolve their conflicts. Optional for unplanned moves.",
        footer = {
            "%nIt does not wait for an unreachable site. Such a site may have later commits, so it prevents exit code 0 unless --from names another. A dry run exits with 0 whenever a group matches."
        })
final class FailoverCommand implements Callable<Integer> {
    record Report(
            boolean ready,
            boolean dryRun,
            String target,
            List<String> unreachableSites,
            GroupTotals totals,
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

    @Mixin
    private MoveOptions moveOptions;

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
        MoveRequest request = moveOptions.createRequest(
                dryRun
                        ? MoveRequest.Mode.PREVIEW
                        : consistent ? MoveRequest.Mode.CONSISTENT_MOVE : MoveRequest.Mode.MOVE,
                groups,
                sourceSite);
        try (WorkerClient workers = new WorkerClient(site)) {
            PositionsClient client = workers.createPositionsClient();
            FailoverReport result = dryRun
                    ? client.planFailover(request)
                    : client.runFailover(
                            request,
                            Duration.ofSeconds(timeoutSeconds),
                            progress -> output.showProgress(
                                    "Waiting: " + summarizeStates(GroupTotals.countGroups(progress.groups()))));
            Report report = new Report(
                    result.isReady(request.acceptedStates()),
                    dryRun,
                    result.target(),
                    result.unreachableSites(),
                    GroupTotals.countGroups(result.groups()),
                    result.groups());
            output.printReport(report, () -> printReport(site, report));
            return ExitCode.fromResult(
                    report.ready() || (dryRun && !report.groups().isEmpty()));
        }
    }

    private void printReport(LocalSite site, Report report) {
        if (report.groups().isEmpty()) {
            output.printLine("No mirrored group matches the regular expression '" + groups + "'.");
            return;
        }
        report.unreachableSites().forEach(name -> output.printLine("Site " + name + " does not answer."));
        boolean exact = report.totals().stateCounts().keySet().equals(Set.of(FailoverReport.State.READY));
        List<FailoverReport.Group> worst = report.groups().stream()
                .sorted(FailoverReport.Group.WORST_FIRST)
                .limit(GroupViews.MAX_LISTED_GROUP_COUNT)
                .toList();
        output.printSections(GroupViews.describeGroups(
                (report.ready() ? "The groups can start at " : "NOT all groups can start at ")
                        + report.target()
                        + (report.ready() && !exact ? " in the accepted states: " : " without skips or repeats: ")
                        + summarizeStates(report.totals()) + ".",
                report.totals(),
                worst));
        if (worst.stream()
                .anyMatch(group -> !group.missedTopics().isEmpty()
                        || !group.unverifiedTopics().isEmpty())) {
            output.printLine(describeSubscriptionFix(site));
        }
    }

    private static String summarizeStates(GroupTotals totals) {
        return totals.stateCounts().entrySet().stream()
                .map(entry -> Formats.formatCount(entry.getValue()) + " " + Formats.formatState(entry.getKey()))
                .collect(Collectors.joining(", "));
    }
}
