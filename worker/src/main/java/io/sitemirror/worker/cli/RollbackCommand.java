package io.sitemirror.worker.cli;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.migration.Rollback;
import io.sitemirror.worker.retention.BrokerExpiry;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "prepare-rollback",
        description = "Store the progress of the site's stopped workers, so that MirrorMaker 2 continues after it.")
final class RollbackCommand implements Callable<Integer> {
    @Mixin
    private SiteOptions options;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        LocalSite site = options.loadSite();
        KafkaClients clients = site.createKafkaClients();
        try (Admin admin = clients.createAdmin("rollback")) {
            TopicCatalog catalog = site.readCatalog();
            Rollback.Report report = Rollback.storeProgress(
                    admin, clients, catalog, origin -> site.config().migration().getConnector(origin, site.name()));
            BrokerExpiry.restoreLimits(new TopicAdmin(admin, clients), catalog);
            output.printReport(report, () -> {
                output.printLine(
                        "Stored MirrorMaker 2's progress for " + report.storedPartitionCount() + " partitions.");
                report.unconfirmedPartitions()
                        .forEach(
                                partition -> output.printLine(
                                        partition
                                                + " does not end with its last known record, so its progress is unchanged. Unless MirrorMaker 2 has continued it, run a worker, stop it with SIGTERM, and repeat this command."));
            });
            return ExitCode.fromResult(report.unconfirmedPartitions().isEmpty());
        } catch (KafkaException e) {
            throw new IOException(
                    "Cannot store MirrorMaker 2's progress at site " + site.name() + ": " + e.getMessage(), e);
        }
    }
}
