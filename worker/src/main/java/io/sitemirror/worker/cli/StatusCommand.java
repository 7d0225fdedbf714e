package io.sitemirror.worker.cli;

import static io.sitemirror.worker.cli.Output.formatCount;
import static io.sitemirror.worker.cli.Output.formatDuration;

import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.status.Table;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "status", description = "Show a site's flows, checkpoints, links and problems.")
final class StatusCommand implements Callable<Integer> {
    @Mixin
    private SiteOptions options;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        // Jackson's start-up is a fifth of the command's time, and can overlap with that of TLS.
        DaemonThreads.createThread("json-start-up", () -> Json.prepareDecoder(SiteStatus.class))
                .start();
        try (WorkerClient workers = new WorkerClient(options.loadSite())) {
            SiteStatus status = workers.fetchStatus();
            output.printReport(status, () -> printStatus(status));
        }
        return ExitCode.SUCCESS;
    }

    private void printStatus(SiteStatus status) {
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
                    formatBacklog(flow),
                    formatDuration(flow.hasKnownLag() ? flow.lagMs() : null),
                    flow.hasKnownLag() ? formatTimeAgo(flow.lagMs()) : "unknown",
                    formatRecovery(flow)
                }));
        output.printTable(Table.of(
                List.of("Positions from", "Groups", "Checkpoint age", "Clamped", "Conflicts"),
                status.checkpoints(),
                checkpoint -> new Object[] {
                    checkpoint.source(),
                    formatCount(checkpoint.groupCount()),
                    formatDuration(checkpoint.hasKnownAge() ? checkpoint.ageMs() : null)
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
        boolean complete = status.workers().stream().allMatch(SiteStatus.Worker::reachable)
                && status.workers().stream().anyMatch(SiteStatus.Worker::leader);
        output.printLine(
                problemCount == 0
                        ? (complete
                                ? "No problems."
                                : "Problems are unknown, because a worker does not answer or has no assignment.")
                        : "Problems, counted per worker: " + status.problemCounts());
        for (Problem problem : status.problems()) {
            output.printLine("  " + problem.kind() + " " + problem.subject() + ": " + problem.cause());
            output.printLine("    Fix: " + problem.fix());
        }
    }

    /** Workers report no flow until they have an assignment. */
    private static boolean hasReports(SiteStatus.Flow flow) {
        return flow.backlogRecords() != null || flow.partitionCount() > 0;
    }

    private static String formatBacklog(SiteStatus.Flow flow) {
        if (flow.backlogRecords() != null) {
            return formatCount(flow.backlogRecords());
        }
        return hasReports(flow) ? "unknown since " + formatTimeAgo(flow.backlogAgeMs()) : "unknown";
    }

    private static String formatUnsentRecords(SiteStatus.Peer peer) {
        if (peer.unsentRecords() != null) {
            return formatCount(peer.unsentRecords());
        }
        return peer.connectionCount() == 0 ? "unknown" : "see its backlog";
    }

    private static String formatTimeAgo(long ageMs) {
        return Instant.now().minusMillis(ageMs).truncatedTo(ChronoUnit.SECONDS).toString();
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
