package io.sitemirror.worker.cli;

import io.sitemirror.worker.config.NamePattern;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.progress.IncidentRecords;
import io.sitemirror.worker.status.Incident;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "acknowledge",
        description = "Remove losses and other incidents from a site's status. Without a selection, list them all.")
final class AcknowledgeCommand implements Callable<Integer> {
    record Report(List<Incident> acknowledged, List<Incident> open) {}

    @Mixin
    private SiteOptions options;

    @Mixin
    private Output output;

    @Option(
            names = "--kind",
            paramLabel = "KIND",
            description = "Select the incidents of this kind, such as offsets_deleted.")
    private @Nullable String kind;

    @Option(
            names = "--topic",
            paramLabel = "PATTERN",
            description = "Select the incidents of the copies that match, such as north.orders.")
    private @Nullable NamePattern topic;

    @Option(names = "--all", description = "Select all incidents.")
    private boolean all;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        boolean filtered = kind != null || topic != null;
        if (all && filtered) {
            throw new ParameterException(command.commandLine(), "Expected either --all, or --kind and --topic");
        }
        LocalSite site = options.loadSite();
        KafkaClients clients = site.createKafkaClients();
        try {
            Map<Boolean, List<Incident>> incidents = IncidentRecords.readOpenIncidents(clients).stream()
                    .collect(Collectors.partitioningBy(incident -> all || (filtered && isSelected(incident))));
            Report report =
                    new Report(incidents.getOrDefault(true, List.of()), incidents.getOrDefault(false, List.of()));
            if (!report.acknowledged().isEmpty()) {
                IncidentRecords.acknowledgeIncidents(clients, report.acknowledged());
            }
            output.printReport(report, () -> printReport(report, filtered));
            return ExitCode.fromResult(
                    filtered ? !report.acknowledged().isEmpty() : report.open().isEmpty());
        } catch (KafkaException e) {
            throw new IOException(
                    "Cannot access " + IncidentRecords.PARTITION.topic() + " at site " + site.name() + ": "
                            + e.getMessage(),
                    e);
        }
    }

    private boolean isSelected(Incident incident) {
        return (kind == null || kind.strip().equalsIgnoreCase(incident.kind()))
                && (topic == null
                        || topic.matches(incident.subject())
                        || topic.matches(incident.subject().replaceFirst("-\\d+$", "")));
    }

    private void printReport(Report report, boolean filtered) {
        report.acknowledged().forEach(incident -> printIncident("Acknowledged", incident));
        if (filtered && report.acknowledged().isEmpty()) {
            output.printLine("No incident matches --kind and --topic.");
        }
        report.open().forEach(incident -> printIncident("Open", incident));
        output.printLine(
                report.open().isEmpty()
                        ? "No incident is open."
                        : report.open().size() + " open. Acknowledge them with --kind, --topic or --all.");
    }

    private void printIncident(String state, Incident incident) {
        output.printLine(state + ": " + incident.kind() + " " + incident.subject() + ": "
                + incident.toProblem().cause());
    }
}
