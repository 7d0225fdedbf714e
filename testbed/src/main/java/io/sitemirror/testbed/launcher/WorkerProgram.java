package io.sitemirror.testbed.launcher;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.sitemirror.worker.config.BitRate;
import io.sitemirror.worker.config.Risk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A SiteMirror worker. */
record WorkerProgram(TestbedOptions options, PortLayout ports, TestbedDirectory directory) implements NodeProgram {
    private static final int MAX_GC_THREAD_COUNT = 6;

    @Override
    public JavaCommand prepareCommand(Node node) {
        Path checkout = options.workerBuild() == null || Files.exists(directory.getUpgradeMarker(node))
                ? Classpaths.CHECKOUT
                : options.workerBuild();
        List<String> jvmOptions = new ArrayList<>(List.of("@" + checkout.resolve("bin/worker.jvm-options")));
        // The default assumes that a worker has all cores of its machine.
        jvmOptions.add("-XX:ParallelGCThreads="
                + Math.min(MAX_GC_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
        if (options.jvmProfile() == JvmProfile.SMALL) {
            jvmOptions.addAll(JavaCommand.FAST_START_OPTIONS);
            jvmOptions.addAll(List.of("-XX:-UseG1GC", "-Xms160m", "-XX:NewSize=96m"));
        }
        if (options.workerIsolation()) {
            Path hostsFile = directory.getNodeDirectory(node).resolve("hosts");
            Io.runUnchecked(
                    () -> Files.writeString(hostsFile, ShaperProgram.getBrokerProxyHost(node) + " localhost\n"));
            jvmOptions.add("-Djdk.net.hosts.file=" + hostsFile);
        }
        return new JavaCommand(
                jvmOptions,
                Classpaths.getWorkerClasspath(checkout),
                "io.sitemirror.worker.cli.Main",
                List.of(
                        "worker",
                        "--config=" + directory.getConfigFile(),
                        "--site=" + node.site(),
                        "--listen=" + getLinkAddress(node),
                        "--advertise=" + getLinkAddress(node),
                        "--http=" + PortLayout.formatAddress(ports.getMainPort(node))));
    }

    @Override
    public boolean isReady(Node node) {
        return fetchPage(node, "/health").isPresent();
    }

    Optional<byte[]> fetchPage(Node node, String path) {
        return Io.fetchPage(ports.getHttpUri(node).resolve(path));
    }

    /** Writes the configuration file and the certificates that all workers share. */
    void writeSharedFiles() {
        ObjectNode sites = JsonNodeFactory.instance.objectNode();
        for (String site : Testbed.SITES) {
            sites.putObject(site)
                    .put(
                            "bootstrap.servers",
                            new BrokerProgram(options, ports, directory).getBootstrapServers(site, site));
        }
        for (String site : Testbed.SITES) {
            ArrayNode seeds = sites.withObjectProperty(site).putArray("workers");
            for (Node worker : Node.listNodes(options, Role.WORKER, site)) {
                seeds.add(getLinkAddress(worker));
                for (String remoteSite : worker.getRemoteSites()) {
                    sites.withObjectProperty(remoteSite)
                            .withObjectProperty("address-map")
                            .put(
                                    getLinkAddress(worker),
                                    PortLayout.formatAddress(ports.getProxyPort(worker, remoteSite)));
                }
            }
        }
        writeSharedFiles(options, directory, sites);
    }

    /** Writes the certificates and a configuration file whose {@code sites} section is given. */
    static void writeSharedFiles(TestbedOptions options, TestbedDirectory directory, ObjectNode sites) {
        YAMLMapper yaml = new YAMLMapper();
        ObjectNode config = yaml.createObjectNode().set("sites", sites);
        if (options.budgetBitsPerSecond() > 0) {
            config.putObject("links")
                    .putObject("harbor-uplink")
                    .put("site", Testbed.HARBOR)
                    .put("budget", new BitRate(options.budgetBitsPerSecond()).toString())
                    .putArray("peers")
                    .add(Testbed.NORTH)
                    .add(Testbed.EAST);
        }
        if (options.gatewayCount() > 0) {
            ObjectNode route = config.putObject("routes").putObject(Testbed.ROUTE);
            Testbed.SITES.forEach(route.putArray("sites")::add);
            route.put("switch", options.automaticSwitch() ? "automatic" : "manual");
            Optional.ofNullable(options.producerTopics())
                    .ifPresent(pattern -> route.putArray("producer-topics").add(pattern));
        }
        // The brokers have no authorizer and do not flush. Another build may not know the setting.
        if (options.workerBuild() == null) {
            ArrayNode risks = config.putArray("accepted-risks");
            EnumSet.complementOf(EnumSet.of(Risk.SHORT_RETENTION)).stream()
                    .map(Risk::toString)
                    .forEach(risks::add);
        }
        config.putObject("tls")
                .put("ca", "tls/ca.pem")
                .put("certificate", "tls/${site}.pem")
                .put("key", "tls/${site}-key.pem");
        try {
            if (!options.workerYaml().isBlank()) {
                mergeObjects(config, yaml.readValue(options.workerYaml(), ObjectNode.class));
            }
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("worker-yaml is not a YAML mapping: " + e.getOriginalMessage(), e);
        }
        Io.runUnchecked(() -> {
            yaml.writeValue(directory.getConfigFile().toFile(), config);
            // A worker waits for the writer of a recent file. An end marker would prevent appending to the file.
            Files.setLastModifiedTime(
                    directory.getConfigFile(), FileTime.from(Instant.now().minusSeconds(60)));
        });
        Certificates.writeCertificates(directory.getCertificateDirectory(), Testbed.SITES);
    }

    String getLinkAddress(Node worker) {
        return PortLayout.formatAddress(ports.getPeerPort(worker));
    }

    /** Merges mappings recursively. Unlike Jackson's own merge, it replaces lists. */
    private static void mergeObjects(ObjectNode target, JsonNode overrides) {
        for (Map.Entry<String, JsonNode> override : overrides.properties()) {
            if (override.getValue().isObject() && target.get(override.getKey()) instanceof ObjectNode existing) {
                mergeObjects(existing, override.getValue());
            } else {
                target.set(override.getKey(), override.getValue());
            }
        }
    }
}
