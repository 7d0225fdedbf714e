package io.sitemirror.testbed.launcher;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sitemirror.worker.config.BitRate;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

@Command(
        name = "configure-hosts",
        description = "Write sitemirror.yaml and certificates for workers on separate machines.")
final class ConfigureHostsCommand implements Runnable {
    @ParentCommand
    private TestbedCommand parent;

    @Option(names = "--hosts", required = true, paramLabel = "FILE", description = "Lines of 'SITE ROLE HOST...'.")
    private Path hostsFile;

    @Option(
            names = "--budget",
            paramLabel = "RATE",
            description = "Budget on Harbor's link, or 'none' (default: 400Mbit).")
    private Optional<BitRate> budget;

    @Option(names = "--worker-yaml", paramLabel = "FILE", description = "YAML to merge into sitemirror.yaml.")
    private Optional<Path> workerYamlFile;

    @Override
    public void run() {
        HostInventory inventory = HostInventory.readFile(hostsFile);
        TestbedOptions.Builder builder = TestbedOptions.builder(parent.getDirectory());
        budget.map(BitRate::bitsPerSecond).ifPresent(builder::budgetBitsPerSecond);
        workerYamlFile.map(UpCommand::readWorkerYaml).ifPresent(builder::workerYaml);
        TestbedOptions options = builder.build();
        TestbedDirectory directory = new TestbedDirectory(options.directory());
        for (Path output : List.of(directory.getConfigFile(), directory.getCertificateDirectory())) {
            if (Files.exists(output)) {
                throw new IllegalArgumentException(output + " exists; delete it or choose another --dir");
            }
        }
        ObjectNode sites = JsonNodeFactory.instance.objectNode();
        for (String site : Testbed.SITES) {
            ObjectNode siteConfig = sites.putObject(site).put("bootstrap.servers", inventory.getBootstrapServers(site));
            inventory.listSeedWorkers(site).forEach(siteConfig.putArray("workers")::add);
        }
        Io.runUnchecked(() -> Files.createDirectories(directory.root()));
        WorkerProgram.writeSharedFiles(options, directory, sites);
        parent.getOutput().println(directory.getConfigFile());
    }
}
