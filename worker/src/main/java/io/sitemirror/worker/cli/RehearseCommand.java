package io.sitemirror.worker.cli;

import io.sitemirror.worker.cli.ResetOffsetsCommand.PartitionOffset;
import io.sitemirror.worker.config.InvalidConfigException;
import io.sitemirror.worker.position.query.GroupCommandClient;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "rehearse",
        description =
                "Copy a group's offsets at this site to a group that is never mirrored, so that a trial start cannot move the real one.")
final class RehearseCommand implements Callable<Integer> {
    record Report(String site, String group, String rehearsalGroup, List<PartitionOffset> offsets) {}

    @Mixin
    private SiteOptions options;

    @Option(names = "--group", required = true, paramLabel = "ID", description = "The consumer group.")
    private String group;

    @Option(
            names = "--as",
            required = true,
            paramLabel = "NAME",
            description = "The group ID of the trial: a new one, or that of an earlier rehearsal.")
    private String rehearsalGroup;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            defaultValue = "30",
            description = "How long to wait for pending translations. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (rehearsalGroup.isBlank() || rehearsalGroup.equals(group)) {
            throw new InvalidConfigException(
                    "--as is '" + rehearsalGroup + "', but must be a group ID other than that of --group.");
        }
        LocalSite site = options.loadSite();
        try (WorkerClient workers = new WorkerClient(site);
                Admin admin = site.createKafkaClients().createAdmin("rehearse")) {
            GroupCommandClient client = workers.createCommandClient(timeoutSeconds);
            client.waitUntilTranslated(group);
            Map<TopicPartition, OffsetAndMetadata> offsets = fetchOffsets(admin, group);
            if (offsets.isEmpty()) {
                throw new IOException("Group " + group + " has no offset at " + site.name() + ".");
            }
            if (!site.config().groups().isIncluded(rehearsalGroup)
                    && !fetchOffsets(admin, rehearsalGroup).isEmpty()) {
                throw new IOException(
                        "The excluded group " + rehearsalGroup + " has offsets; delete them, or choose a new name.");
            }
            client.markRehearsal(rehearsalGroup);
            admin.alterConsumerGroupOffsets(rehearsalGroup, offsets).all().get();
            // Workers forget a group without offsets at their next expiry check.
            client.markRehearsal(rehearsalGroup);
            Report report = new Report(
                    site.name(),
                    group,
                    rehearsalGroup,
                    offsets.entrySet().stream()
                            .map(entry -> new PartitionOffset(
                                    entry.getKey().topic(),
                                    entry.getKey().partition(),
                                    entry.getValue().offset()))
                            .sorted(Comparator.comparing(PartitionOffset::topic)
                                    .thenComparingInt(PartitionOffset::partition))
                            .toList());
            output.printReport(report, () -> {
                output.printLine("Start the trial at " + site.name() + " with group ID " + rehearsalGroup
                        + ". Its commits reach no other site, but what it produces does.");
                output.printTable(ResetOffsetsCommand.createTable(report.offsets()));
            });
            return ExitCode.fromResult(true);
        } catch (ExecutionException e) {
            throw new IOException(
                    "Cannot copy the offsets of group " + group + " to " + rehearsalGroup
                            + ", which must have no running member: " + e.getCause(),
                    e);
        }
    }

    private static Map<TopicPartition, OffsetAndMetadata> fetchOffsets(Admin admin, String groupId)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(admin.listConsumerGroupOffsets(groupId)
                .partitionsToOffsetAndMetadata()
                .get());
        offsets.values().removeIf(Objects::isNull);
        return offsets;
    }
}
