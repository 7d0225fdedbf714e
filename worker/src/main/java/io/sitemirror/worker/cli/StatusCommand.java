package io.sitemirror.worker.cli;

import static io.sitemirror.worker.status.Formats.formatAge;
import static io.sitemirror.worker.status.Formats.formatCheckpointAge;
import static io.sitemirror.worker.status.Formats.formatCount;
import static io.sitemirror.worker.status.Formats.formatDuration;
import static io.sitemirror.worker.status.Formats.formatTimeBefore;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.sitemirror.worker.config.ConfigReader;
import io.sitemirror.worker.config.InvalidConfigException;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.overview.Audit;
import io.sitemirror.worker.overview.GroupViews;
import io.sitemirror.worker.overview.Overview;
import io.sitemirror.worker.overview.SiteClient;
import io.sitemirror.worker.overview.SiteViews;
import io.sitemirror.worker.overview.TopicReport;
import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.Section;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.status.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Show a site's flows, checkpoints, links and problems, or the selected views.",
        footer = {"%nIt exits with 0 whenever a worker answers, also if there are problems."})
final class StatusCommand implements Callable<Integer> {
    /** The selected views. The {@code groups} are those of each other site, as {@code audit} assesses them. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Views(
            String site,
            @Nullable Overview allSites,
            @Nullable TopicReport topics,
            @Nullable List<Audit> groups) {}

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The configuration file.")
    private Path file;

    @Option(
            names = "--site",
            paramLabel = "SITE",
            description = "The local site. Default: that of this host's certificate.")
    private @Nullable String siteName;

    @Option(names = "--all-sites", description = "Show all sites and flows, and the better target after an outage.")
    private boolean allSites;

    @Option(names = "--topics", description = "Show the site's copies, the worst first.")
    private boolean topics;

    @Option(
            names = "--groups",
            description = "Show the other sites' groups by their next action here, the worst first.")
    private boolean groups;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        // Jackson's start-up is a fifth of the command's time, and can overlap with that of TLS.
        DaemonThreads.createThread("json-start-up", () -> Json.prepareDecoder(SiteStatus.class))
                .start();
        boolean hasViews = allSites || topics || groups;
        List<WorkerClient> clients = siteName == null
                ? WorkerClient.openClients(
                        file, List.copyOf(ConfigReader.read(file, null).sites().keySet()))
                : List.of(new WorkerClient(LocalSite.load(file, siteName)));
        try {
            if (clients.size() > 1 && !hasViews) {
                throw new InvalidConfigException(
                        "This host has the certificates of several sites; add --site or --all-sites.");
            }
            SiteClient client = connectToAnySite(clients);
            Instant requestTime = Instant.now();
            if (hasViews) {
                Views views = fetchViews(client, clients.get(0).getSite().config());
                output.printReport(views, () -> printViews(views, requestTime));
            } else {
                SiteStatus status = client.fetchStatus();
                output.printReport(status, () -> printStatus(status, requestTime));
            }
        } finally {
            clients.forEach(WorkerClient::close);
        }
        return ExitCode.SUCCESS;
    }

    private static SiteClient connectToAnySite(List<WorkerClient> clients) throws IOException {
        List<String> failures = new ArrayList<>();
        for (WorkerClient client : clients) {
            try {
                return client.createSiteClient();
            } catch (IOException e) {
                failures.add(String.valueOf(e.getMessage()));
            }
        }
        throw new IOException(String.join(" ", failures));
    }

    private Views fetchViews(SiteClient client, MirrorConfig config) throws IOException, InterruptedException {
        return new Views(
                client.site(),
                allSites ? client.fetchOverview() : null,
                topics ? client.fetchTopics() : null,
                groups
                        ? client.auditLosses(
                                config.getOtherSites(client.site()), Audit.Options.selectAll(output.getMaxGroupCount()))
                        : null);
    }

    private void printViews(Views views, Instant requestTime) {
        List<Section> sections = new ArrayList<>();
        if (views.allSites() != null) {
            sections.addAll(SiteViews.describeOverview(requestTime, views.allSites()));
            if (!views.allSites().problems().isEmpty()) {
                sections.add(new Section(
                        "Problems at " + views.site(),
                        describeProblems(views.allSites().problems())));
            }
        }
        if (views.groups() != null) {
            sections.addAll(GroupViews.describeAffectedGroups(views.groups()));
        }
        if (views.topics() != null) {
            sections.addAll(SiteViews.describeTopics(views.site(), views.topics()));
        }
        output.printSections(sections);
    }

    private static List<String> describeProblems(List<Problem> problems) {
        return problems.stream()
                .flatMap(problem -> Stream.of(
                        problem.kind() + " " + problem.subject() + ": " + problem.cause(), "  Fix: " + problem.fix()))
                .toList();
    }

    private void printStatus(SiteStatus status, Instant requestTime) {
        output.printLine("Site " + status.site() + ", workers: "
                + status.workers().stream()
                        .map(worker -> worker.address()
                                + (worker.leader() ? " (leader)" : "")
                                + (worker.reachable() ? "" : " (NO ANSWER; its figures are missing)"))
                        .collect(Collectors.joining(", ")));
        output.printTable(Table.of(
                List.of(
                        "Records from",
                        "Active partitions",
                        "Blocked",
                        "Records/s",
                        "Backlog",
                        "Lag",
                        "Complete until",
                        "Recovery"),
                status.flows(),
                flow -> new Object[] {
                    flow.origin(),
                    flow.activePartitionCount() + "/" + flow.partitionCount(),
                    flow.blockedPartitionCount(),
                    formatCount(Math.round(flow.recordsPerS())),
                    formatBacklog(flow, requestTime),
                    formatAge(flow.lagMs()),
                    formatTimeBefore(requestTime, flow.computeCompleteAgeMs()),
                    formatRecovery(flow)
                }));
        output.printTable(Table.of(
                List.of("Positions from", "Groups", "Checkpoint age", "Clamped", "Conflicts"),
                status.checkpoints(),
                checkpoint -> new Object[] {
                    checkpoint.source(),
                    formatCount(checkpoint.groupCount()),
                    formatCheckpointAge(checkpoint.ageMs(), status.problemCounts())
                            + (checkpoint.initialImportComplete() ? "" : " (not imported yet)"),
                    formatCount(checkpoint.clampedPositionCount()),
                    checkpoint.conflictCount()
                }));
        output.printTable(Table.of(
                List.of("Peer", "Connections", "In Mbit/s", "Out Mbit/s", "Unsent records"),
                status.peers(),
                peer -> new Object[] {
                    peer.site(),
                    peer.connectionCount() == 0 ? "UNREACHABLE" : peer.connectionCount(),
                    formatMegabits(peer.receivedBitsPerS()),
                    formatMegabits(peer.sentBitsPerS()),
                    formatUnsentRecords(peer)
                }));
        output.printTable(Table.of(List.of("Link", "Budget Mbit/s", "In", "Out"), status.links(), link -> new Object[] {
            link.name(),
            formatMegabits((double) link.budgetBitsPerS()),
            Math.round(100 * link.receivedBitsPerS() / link.budgetBitsPerS()) + "%",
            Math.round(100 * link.sentBitsPerS() / link.budgetBitsPerS()) + "%"
        }));
        int problemCount = status.problemCounts().values().stream()
                .mapToInt(Integer::intValue)
                .sum();
        output.printLine("");
        output.printLine(
                problemCount == 0
                        ? (status.hasAllReports()
                                ? "No problems."
                                : "Problems are unknown, because a worker does not answer or has no assignment.")
                        : "Problems, counted per worker: " + status.problemCounts());
        describeProblems(status.problems()).forEach(line -> output.printLine("  " + line));
    }

    /** Workers report no flow until they have an assignment. */
    private static boolean hasReports(SiteStatus.Flow flow) {
        return flow.backlogRecords() != null || flow.partitionCount() > 0;
    }

    private static String formatBacklog(SiteStatus.Flow flow, Instant requestTime) {
        if (flow.backlogRecords() != null) {
            return formatCount(flow.backlogRecords());
        }
        return hasReports(flow) ? "unknown since " + formatTimeBefore(requestTime, flow.backlogAgeMs()) : "unknown";
    }

    private static String formatUnsentRecords(SiteStatus.Peer peer) {
        if (peer.unsentRecords() != null) {
            return formatCount(peer.unsentRecords());
        }
        return peer.connectionCount() == 0 ? "unknown" : "see its backlog";
    }

    private static String formatRecovery(SiteStatus.Flow flow) {
        Double seconds = flow.estimatedRecoveryS();
        if (seconds == null) {
            return flow.backlogRecords() == null ? "unknown" : "not catching up";
        }
        return seconds == 0 ? "current" : formatDuration(Math.round(seconds * 1000));
    }

    private static String formatMegabits(double bitsPerSecond) {
        return String.format(Locale.ROOT, "%.1f", bitsPerSecond / 1e6);
    }
}
