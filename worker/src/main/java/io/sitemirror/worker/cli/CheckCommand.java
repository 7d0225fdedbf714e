package io.sitemirror.worker.cli;

import io.sitemirror.worker.config.ConfigReader;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.preflight.BudgetCoverageCheck;
import io.sitemirror.worker.preflight.ClusterCheck;
import io.sitemirror.worker.preflight.Findings;
import io.sitemirror.worker.preflight.RouteCheck;
import io.sitemirror.worker.preflight.StatusCheck;
import io.sitemirror.worker.status.SiteStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "check",
        description =
                "Validate the file; with a site, also connectivity, permissions, durability, retention, budget and schema IDs. It fails if a promise is known to break; warnings do not change the exit code.",
        footer = {"%nIt tests group ACLs only with sample IDs, and only Create on topics that do not exist yet."})
final class CheckCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The configuration file.")
    private Path file;

    @Option(names = "--site", paramLabel = "SITE", description = "The local site.")
    private @Nullable String siteName;

    @Mixin
    private Output output;

    private final Findings findings = new Findings();

    @Override
    public Integer call() throws InterruptedException {
        MirrorConfig config = ConfigReader.read(file, siteName);
        findings.addSuccess(
                "configuration", "Sites " + String.join(", ", config.sites().keySet()) + ".");
        config.links()
                .forEach((name, link) -> findings.addSuccess(
                        "configuration",
                        "Link " + name + " between " + link.site() + " and " + String.join(", ", link.peers())
                                + " has a budget of " + link.budget() + "."));
        BudgetCoverageCheck.run(config, findings);
        RouteCheck.checkConfig(config, findings);
        if (!config.tls().enabled()) {
            findings.addWarning(
                    "tls",
                    "Anyone who can reach a worker can read all mirrored topics.",
                    "Configure tls.ca, tls.certificate and tls.key.");
        }
        if (siteName != null) {
            checkSite(LocalSite.load(file, siteName));
        }
        output.printReport(findings, () -> findings.getFindings().forEach(this::printFinding));
        return ExitCode.fromResult(findings.isPassed());
    }

    private void checkSite(LocalSite site) throws InterruptedException {
        try (WorkerClient workers = new WorkerClient(site)) {
            output.showProgress("Checking workers");
            SiteStatus status = checkLocalWorkers(site, workers);
            site.getOtherSites().forEach(peer -> checkPeer(workers, peer, status != null));
            output.showProgress("Checking brokers and sampling the load");
            ClusterCheck.run(site.config(), site.name(), status, findings);
        }
    }

    private @Nullable SiteStatus checkLocalWorkers(LocalSite site, WorkerClient workers) throws InterruptedException {
        SiteStatus status = null;
        try {
            status = workers.fetchStatus();
            StatusCheck.run(status, findings);
            List<String> groups =
                    workers.createPositionsClient().planFailover(MoveRequest.createPreview(".*")).groups().stream()
                            .filter(group -> !group.missedTopics().isEmpty())
                            .map(FailoverReport.Group::group)
                            .toList();
            if (!groups.isEmpty()) {
                findings.addWarning(
                        "subscriptions",
                        "After a move to " + site.name() + ", these groups would read another stream: "
                                + Findings.summarizeNames(groups) + ".",
                        FailoverCommand.describeSubscriptionFix(site));
            }
            return status;
        } catch (IOException e) {
            findings.addResult(
                    status == null ? Findings.Severity.WARNING : Findings.Severity.FAILURE,
                    "workers",
                    String.valueOf(e.getMessage()),
                    status == null
                            ? "Start them with 'sitemirror worker', or correct the site's seed addresses."
                            : "Resolve the problems that 'sitemirror status' names.");
            return status;
        }
    }

    /** Before the first start no site has workers, so an unreachable peer fails the check only once local ones run. */
    private void checkPeer(WorkerClient workers, String peer, boolean localWorkersRunning) {
        output.showProgress("Connecting to " + peer);
        try {
            findings.addSuccess("peers", "Site " + peer + " answers at " + workers.findWorker(peer) + ".");
        } catch (IOException e) {
            String fix =
                    "Check that its workers run, that the firewall admits this site, and that tls.ca signs both certificates.";
            if (localWorkersRunning) {
                findings.addFailure("peers", String.valueOf(e.getMessage()), fix);
            } else {
                findings.addWarning("peers", String.valueOf(e.getMessage()), fix);
            }
        }
    }

    private void printFinding(Findings.Finding finding) {
        output.printLine("%-7s %s: %s".formatted(finding.severity(), finding.check(), finding.message()));
        if (!finding.fix().isEmpty()) {
            output.printLine("        Fix: " + finding.fix());
        }
    }
}
