package io.sitemirror.worker.cli;

import static io.sitemirror.worker.cli.Output.formatCount;

import io.sitemirror.worker.preflight.Findings;
import io.sitemirror.worker.preflight.SiteTopics;
import io.sitemirror.worker.status.Table;
import io.sitemirror.worker.verify.CopyVerifier;
import io.sitemirror.worker.verify.DigestService;
import io.sitemirror.worker.verify.VerificationReport;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "verify", description = "Compare a site's copies with their origins by digest, inside the link budget.")
final class VerifyCommand implements Callable<Integer> {
    record Report(boolean verified, List<VerificationReport> origins) {}

    @Mixin
    private SiteOptions options;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalSite site = options.loadSite();
        try (WorkerClient workers = new WorkerClient(site);
                Admin admin = site.createKafkaClients().createAdmin("verify")) {
            CopyVerifier.Origin relay =
                    DigestService.connectThrough(workers.getTransport(), site.name(), workers.findWorker(site.name()));
            SiteTopics topics = SiteTopics.load(admin, site.config(), site.name());
            List<VerificationReport> origins = site.getOtherSites().parallelStream()
                    .map(origin ->
                            verifyOrigin(site, origin, relay, SiteTopics.listPartitions(topics.getCopies(origin))))
                    .toList();
            Report report = new Report(origins.stream().allMatch(VerificationReport::isVerified), origins);
            output.printReport(report, () -> printReport(report));
            return ExitCode.fromResult(report.verified());
        } catch (ExecutionException e) {
            throw new IOException("Cannot list the topics of site " + site.name() + ": " + e.getCause(), e);
        }
    }

    private VerificationReport verifyOrigin(
            LocalSite site, String origin, CopyVerifier.Origin relay, List<TopicPartition> partitions) {
        return new CopyVerifier(
                        origin,
                        relay,
                        progress -> output.showProgress("%s: %d of %d partitions, %s records"
                                .formatted(
                                        origin,
                                        progress.getPartitionCount(),
                                        partitions.size(),
                                        formatCount(progress.getIdenticalRecords()))))
                .verifyPartitions(site.createKafkaClients(), site.config().topics(), partitions);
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
        for (VerificationReport origin : report.origins()) {
            origin.getDifferences()
                    .forEach(difference -> output.printLine(
                            difference.topic() + "-" + difference.partition() + ": " + difference.cause()));
            if (origin.getDifferenceCount() > 0) {
                output.printLine(
                        "  Fix: stop other writers of these topics. To copy one again, delete it at this site.");
            }
            if (!origin.getReplacedTopics().isEmpty()) {
                output.printLine(origin.getOrigin()
                        + ": the origins of these copies were recreated, so it is unknown whether they have all earlier records: "
                        + Findings.summarizeNames(origin.getReplacedTopics()) + ".");
                output.printLine(
                        "  Fix: let groups finish those records at the site with the longest copy. This ends when they expire or are deleted.");
            }
            if (origin.getError() != null) {
                output.printLine(origin.getOrigin() + ": incomplete. " + origin.getError());
                output.printLine("  Fix: repeat the command once 'sitemirror status' shows the site as connected.");
            }
        }
    }
}
