package io.sitemirror.worker.cli;

import io.sitemirror.worker.config.ConfigReader;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.NamePattern;
import io.sitemirror.worker.overview.Audit;
import io.sitemirror.worker.overview.GroupViews;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.status.Section;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "audit",
        description =
                "Show what the loss of a site would do now: which groups could move, which would break, and which producers would find no topic. It changes nothing, and exits with 1 unless every audited target is prepared.",
        footer = {
            "%nA target is not prepared if a group has an unaccepted state whose action is decide, repair, resolve, rewind or declare; if a topic of the lost site exists there only as a copy; if a lag or checkpoint age is above 10 s; or if a site or worker does not answer. ACLs and schemas are not examined."
        })
final class AuditCommand implements Callable<Integer> {
    /** The {@code unauditedSites} are the survivors whose certificate this host lacks. */
    record Report(boolean prepared, List<Audit> audits, List<String> unauditedSites) {}

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The configuration file.")
    private Path file;

    @Option(names = "--lose", required = true, paramLabel = "SITE", description = "The site that is assumed to fail.")
    private String lostSiteName;

    @Option(
            names = "--to",
            paramLabel = "SITE",
            description =
                    "The site that its applications move to. Run the command there. Default: each other site whose certificate this host has.")
    private @Nullable String target;

    @Option(
            names = "--group",
            paramLabel = "PATTERN",
            defaultValue = ".*",
            description = "A regular expression that matches whole group IDs. Default: all.")
    private NamePattern groups;

    @Option(
            names = "--producer-topics",
            paramLabel = "PATTERN",
            defaultValue = ".*",
            description = "The lost site's topics whose producers move. Default: all mirrored ones.")
    private NamePattern producerTopics;

    @Mixin
    private MoveOptions moveOptions;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        MirrorConfig config = ConfigReader.read(file, null);
        String lostSite = LocalSite.findSite(
                "a site after --lose", lostSiteName, config.sites().keySet());
        List<String> survivors = config.getOtherSites(lostSite);
        List<String> targets = target == null
                ? survivors
                : List.of(LocalSite.findSite("a surviving site after --to", target, survivors));
        Audit.Options options = new Audit.Options(
                moveOptions.createRequest(MoveRequest.Mode.PREVIEW, groups, null),
                producerTopics::matches,
                output.getMaxGroupCount());
        List<Audit> audits = auditTargets(targets, lostSite, options);
        Report report = new Report(
                audits.stream().allMatch(audit -> audit.failures().isEmpty()),
                audits,
                targets.stream()
                        .filter(site -> audits.stream()
                                .noneMatch(audit -> audit.target().equals(site)))
                        .toList());
        output.printReport(report, () -> printReport(report));
        return ExitCode.fromResult(report.prepared());
    }

    private List<Audit> auditTargets(List<String> targets, String lostSite, Audit.Options options)
            throws InterruptedException {
        List<WorkerClient> clients = WorkerClient.openClients(file, targets);
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            output.showProgress("Examining the groups");
            List<Audit> audits = new ArrayList<>();
            for (Future<List<Audit>> result : executor.invokeAll(clients.stream()
                    .<Callable<List<Audit>>>map(
                            client -> () -> client.createSiteClient().auditLosses(List.of(lostSite), options))
                    .toList())) {
                audits.addAll(result.get());
            }
            return audits;
        } catch (ExecutionException e) {
            throw ExceptionUtils.asRuntimeException(e.getCause());
        } finally {
            executor.shutdown();
            clients.forEach(WorkerClient::close);
        }
    }

    /** The verdicts of all targets come before the groups of any. */
    private void printReport(Report report) {
        output.printSections(Stream.of(
                        report.audits().stream().map(GroupViews::describeAudit),
                        report.unauditedSites().stream()
                                .map(site -> new Section(site + " is not audited. Run the command there.", List.of())),
                        GroupViews.describeAffectedGroups(report.audits()).stream())
                .flatMap(Function.identity())
                .toList());
    }
}
