package io.sitemirror.worker.cli;

import io.sitemirror.worker.config.ConfigReader;
import io.sitemirror.worker.config.InvalidConfigException;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.position.query.GroupCommandClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "delete-group",
        description =
                "Delete the offsets of a stopped group at all sites, also at unreachable ones once they return. Its next start applies its reset policy.")
final class DeleteGroupCommand implements Callable<Integer> {
    record Report(String group, boolean deleted, List<String> unreachableSites, List<String> remainingSites) {}

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The configuration file.")
    private Path file;

    @Option(
            names = "--site",
            paramLabel = "SITE",
            description = "The local site. Default: the first whose workers accept the command and know the group.")
    private @Nullable String siteName;

    @Option(names = "--group", required = true, paramLabel = "ID", description = "The consumer group.")
    private String group;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            defaultValue = "30",
            description =
                    "How long to wait for the group to stop, and then for its deletion. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (WorkerClient workers = new WorkerClient(findSite())) {
            GroupCommandClient client = workers.createCommandClient(timeoutSeconds);
            try {
                client.waitUntilGroupStops(group, /* allowsUnreachable= */ true);
            } catch (IOException e) {
                throw new IOException(
                        "Nothing was changed, because group " + group + " has not stopped. " + e.getMessage(), e);
            }
            GroupCommandClient.Deletion deletion = client.deleteGroup(group);
            Report report = new Report(
                    group, deletion.remainingSites().isEmpty(), deletion.unreachableSites(), deletion.remainingSites());
            output.printReport(report, () -> printReport(report));
            return ExitCode.fromResult(report.deleted());
        }
    }

    /** The certificate and the secrets on this machine may be those of one site only. */
    private LocalSite findSite() throws IOException, InterruptedException {
        MirrorConfig config = ConfigReader.read(file, siteName);
        List<String> failures = new ArrayList<>();
        for (String name : siteName == null ? config.sites().keySet() : List.of(siteName)) {
            try {
                LocalSite site = LocalSite.load(file, name);
                try (WorkerClient workers = new WorkerClient(site)) {
                    if (!workers.createPositionsClient().getPositions(group).isEmpty()) {
                        return site;
                    }
                }
                failures.add("Site " + name + " has no mirrored position of it.");
            } catch (IOException | InvalidConfigException e) {
                failures.add(String.valueOf(e.getMessage()));
            }
        }
        throw new IOException(
                "Nothing was changed, because group " + group + " was not found. " + String.join(" ", failures));
    }

    private void printReport(Report report) {
        output.printLine(
                report.deleted()
                        ? "Deleted the offsets of group " + group + " at all sites that answer."
                        : "The deletion of group " + group + " is stored, but "
                                + String.join(", ", report.remainingSites())
                                + " has not applied it. That needs upgraded workers there, and no running consumer of the group.");
        report.unreachableSites()
                .forEach(name ->
                        output.printLine("Site " + name + " does not answer, and deletes them when it returns."));
    }
}
