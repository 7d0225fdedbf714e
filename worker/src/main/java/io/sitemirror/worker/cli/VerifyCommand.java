package io.sitemirror.worker.cli;

import static io.sitemirror.worker.status.Formats.formatCount;

import io.sitemirror.worker.preflight.Findings;
import io.sitemirror.worker.status.Table;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.verify.CopyVerifier;
import io.sitemirror.worker.verify.DigestService;
import io.sitemirror.worker.verify.VerificationReport;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.commons.lang3.function.Failable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "verify",
        description = "Compare a site's copies with their origins by digest, inside the link budget.",
        footer = {
            "%nIt reads every record at both sites. Exit code 0 means that the copies have every record that their origins had when it began.",
            "%nIt exits with 1 for a missing, repeated, altered or foreign record, for a deleted key that a copy still has, and for a copy that is absent, paused, blocked or over 10 s behind.",
            "%nIt cannot compare records that the origin has deleted, compacted or lost. Of a lost site's copies, it checks only that the workers await no survivor's records. Both ends use the workers' batch decoder, so it cannot find a fault of that decoder."
        })
final class VerifyCommand implements Callable<Integer> {
    /** The copies of {@code lostSites} have no origin to be compared with, and may be {@code lostSitesBehind} a survivor's. */
    record Report(
            boolean verified, List<VerificationReport> origins, List<String> lostSites, boolean lostSitesBehind) {}

    @Mixin
    private SiteOptions options;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalSite site = options.loadSite();
        try (WorkerClient workers = new WorkerClient(site)) {
            CopyVerifier.Origin relay =
                    DigestService.connectThrough(workers.getTransport(), site.name(), workers.findWorker(site.name()));
            List<String> lostSites = List.copyOf(site.config().lostSites());
            boolean lostSitesBehind = !lostSites.isEmpty()
                    && !new CompletenessWaiter(workers::fetchStatus, CompletenessWaiter.DEFAULT_TIMEOUT)
                            .waitForSurvivorRecords();
            TopicCatalog catalog = site.readCatalog();
            List<VerificationReport> origins = site.getOtherSites().parallelStream()
                    .map(Failable.asFunction(origin -> verifyOrigin(site, origin, relay, workers, catalog)))
                    .toList();
            Report report = new Report(
                    !lostSitesBehind && origins.stream().allMatch(VerificationReport::isVerified),
                    origins,
                    lostSites,
                    lostSitesBehind);
            output.printReport(report, () -> printReport(report));
            return ExitCode.fromResult(report.verified());
        }
    }

    private VerificationReport verifyOrigin(
            LocalSite site, String origin, CopyVerifier.Origin relay, WorkerClient workers, TopicCatalog catalog)
            throws InterruptedException {
        List<RemoteTopic> copies = catalog.remoteTopics().values().stream()
                .filter(copy -> copy.origin().site().equals(origin))
                .toList();
        int partitionCount =
                copies.stream().mapToInt(RemoteTopic::partitionCount).sum();
        return new CopyVerifier(
                        site.name(),
                        origin,
                        relay,
                        () -> new CompletenessWaiter(workers::fetchStatus, CompletenessWaiter.DEFAULT_TIMEOUT)
                                .findIncompleteOrigins(Set.of(origin), Instant.now())
                                .isEmpty(),
                        progress -> output.showProgress("%s: %d of %d partitions, %s records"
                                .formatted(
                                        origin,
                                        progress.getPartitionCount(),
                                        partitionCount,
                                        formatCount(progress.getIdenticalRecords()))))
                .verifyCopies(site.createKafkaClients(), site.config().topics(), copies);
    }

    private void printReport(Report report) {
        output.printLine(report.verified() ? "The copies match their origins." : "Verification FAILED.");
        output.printTable(Table.of(
                List.of(
                        "Origin",
                        "Partitions",
                        "Identical records",
                        "Differences",
                        "Not comparable",
                        "Later origin offsets"),
                report.origins(),
                origin -> new Object[] {
                    origin.getOrigin(),
                    origin.getPartitionCount(),
                    formatCount(origin.getIdenticalRecords()),
                    formatCount(origin.getDifferenceCount()),
                    formatCount(origin.getUncomparableRecords()),
                    formatCount(origin.getTrailingOffsets())
                }));
        if (!report.lostSites().isEmpty()) {
            output.printLine(String.join(", ", report.lostSites())
                    + ": lost, so these sites' copies were not compared."
                    + (report.lostSitesBehind() ? " They may still lack records that a survivor holds." : ""));
        }
        if (report.lostSitesBehind()) {
            output.printLine("  Fix: resolve what 'sitemirror status' shows, and repeat the command.");
        }
        for (VerificationReport origin : report.origins()) {
            origin.getDifferences()
                    .forEach(difference -> output.printLine(
                            difference.topic() + "-" + difference.partition() + ": " + difference.cause()));
            if (origin.getDifferenceCount() > 0) {
                output.printLine(
                        "  Fix: if a compacted topic has had origin_diverged, its lost records supersede the origin's values in the copy;"
                                + " write those keys again at the origin. Otherwise stop other writers of these topics."
                                + " Deleting a copy copies it again, but destroys every record that its origin no longer has, so save its records first.");
            }
            if (origin.isBehind()) {
                output.printLine(origin.getOrigin() + ": a copy is absent, stopped or more than "
                        + CompletenessWaiter.DEFAULT_TIMEOUT.toSeconds()
                        + " s behind, so only the copied records were compared.");
                output.printLine("  Fix: resolve what 'sitemirror status' shows, and repeat the command.");
            }
            if (!origin.getDivergedTopics().isEmpty()) {
                output.printLine(origin.getOrigin()
                        + ": these copies keep records that their origins have lost; do not delete them: "
                        + Findings.summarizeNames(origin.getDivergedTopics()) + ".");
            }
            if (!origin.getReplacedTopics().isEmpty()) {
                output.printLine(origin.getOrigin()
                        + ": the origins of these copies were recreated, so their earlier records were not compared: "
                        + Findings.summarizeNames(origin.getReplacedTopics()) + ".");
            }
            if (origin.getError() != null) {
                output.printLine(origin.getOrigin() + ": incomplete. " + origin.getError());
                output.printLine("  Fix: repeat the command once 'sitemirror status' shows the site as connected.");
            }
        }
    }
}
