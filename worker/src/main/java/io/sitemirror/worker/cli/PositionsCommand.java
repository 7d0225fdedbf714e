package io.sitemirror.worker.cli;

import io.sitemirror.worker.overview.GroupViews;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.position.query.PositionReport;
import io.sitemirror.worker.position.query.PositionsClient;
import io.sitemirror.worker.status.Formats;
import io.sitemirror.worker.status.Table;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "positions", description = "Show a group's checkpoint, translation, age and clamping per partition.")
final class PositionsCommand implements Callable<Integer> {
    /** {@code verdict} is that of {@code failover --dry-run}, or null if the group is unknown. */
    record Report(String site, String group, List<PositionReport> positions, FailoverReport.@Nullable Group verdict) {}

    @Mixin
    private SiteOptions options;

    @Option(names = "--group", required = true, paramLabel = "GROUP", description = "The group ID.")
    private String group;

    @Mixin
    private Output output;

    static Table createTable(List<PositionReport> positions) {
        return Table.of(
                List.of(
                        "Topic",
                        "Partition",
                        "Checkpoint from",
                        "Origin offset",
                        "Offset here",
                        "State",
                        "Missing records",
                        "Age",
                        "Conflict"),
                positions,
                position -> new Object[] {
                    position.topic(),
                    position.partition(),
                    position.source(),
                    formatOffset(position.originOffset()),
                    formatOffset(position.committedOffset()),
                    Formats.formatState(position.state()),
                    position.missingRecordCount(),
                    Formats.formatDuration(position.ageMs()),
                    String.join(",", position.conflictSites())
                });
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalSite site = options.loadSite();
        try (WorkerClient workers = new WorkerClient(site)) {
            PositionsClient client = workers.createPositionsClient();
            FailoverReport.Group verdict =
                    client.planFailover(MoveRequest.createPreview(Pattern.quote(group))).groups().stream()
                            .findFirst()
                            .orElse(null);
            List<PositionReport> positions = client.getPositions(group);
            output.printReport(new Report(site.name(), group, positions, verdict), () -> {
                output.printLine("Group " + group + " has " + positions.size() + " mirrored position(s) at "
                        + site.name()
                        + (site.config().groups().isIncluded(group) ? "." : ": the configuration excludes it."));
                output.printTable(createTable(positions));
                if (verdict != null) {
                    output.printLine("Its state for a start here is '" + Formats.formatState(verdict.state())
                            + "', and the next action '" + Formats.formatState(verdict.action()) + "'.");
                    GroupViews.describeFindings(List.of(verdict)).forEach(output::printLine);
                }
            });
            return ExitCode.fromResult(!positions.isEmpty());
        }
    }

    private static String formatOffset(long offset) {
        return offset < 0 ? "-" : Long.toString(offset);
    }
}
