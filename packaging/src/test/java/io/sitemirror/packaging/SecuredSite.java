package io.sitemirror.packaging;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** An operator's host at one site: its configuration directory, one worker, and a superuser's access to Kafka. */
final class SecuredSite implements AutoCloseable {
    final String name;
    final Admin admin;
    final String password;
    private final Release release;
    private final Path directory;
    private final int workerPort;
    private Process worker;

    SecuredSite(Release release, Path directory, String superuserAddress, int workerPort) throws Exception {
        this.release = release;
        this.directory = directory;
        this.workerPort = workerPort;
        name = directory.getFileName().toString();
        password = "secret-of-" + name;
        admin = Admin.create(Map.of("bootstrap.servers", superuserAddress));
        admin.alterUserScramCredentials(List.of(new UserScramCredentialUpsertion(
                        "sitemirror", new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096), password)))
                .all()
                .get();
        writeFile("kafka-password", password + "\n");
        Files.copy(directory.resolveSibling("kafka-ca.pem"), directory.resolve("kafka-ca.pem"));
    }

    String readFile(String fileName) throws IOException {
        return Files.readString(directory.resolve(fileName));
    }

    void writeFile(String fileName, String content) throws IOException {
        Files.writeString(directory.resolve(fileName), content);
    }

    /** Returns {@code exampleSection} with this site's addresses. */
    ObjectNode createConfigSection(ObjectNode exampleSection) throws Exception {
        ConfigResource broker = new ConfigResource(ConfigResource.Type.BROKER, "0");
        String listeners = admin.describeConfigs(List.of(broker))
                .all()
                .get()
                .get(broker)
                .get("advertised.listeners")
                .value();
        return exampleSection
                .deepCopy()
                .put("bootstrap.servers", listeners.split("SECURE://")[1].split(",")[0])
                .put("workers", "127.0.0.1:" + workerPort);
    }

    /** Grants exactly the rows of the ACL table in the release's security page. */
    void grantDocumentedAcls(List<String> topics, List<String> sites) throws Exception {
        List<AclBinding> bindings = new ArrayList<>();
        for (String row : release.readDocument("security.md")
                .lines()
                .filter(line -> line.matches("\\| \\w+ \\| `.*"))
                .toList()) {
            String[] cells =
                    row.replace("`", "").replaceAll("([a-z])([A-Z])", "$1_$2").split(" ?\\| ?");
            List<String> resourceNames = switch (cells[2]) {
                case "TOPIC" -> topics;
                case "SITE." ->
                    sites.stream()
                            .filter(site -> !site.equals(name))
                            .map(site -> site + ".")
                            .toList();
                default -> List.of(cells[2]);
            };
            for (String operation : cells[4].split(", ")) {
                resourceNames.forEach(resourceName -> bindings.add(new AclBinding(
                        new ResourcePattern(
                                ResourceType.fromString(cells[1]),
                                resourceName,
                                PatternType.valueOf(cells[3].toUpperCase(Locale.ROOT))),
                        new AccessControlEntry(
                                "User:sitemirror", "*", AclOperation.fromString(operation), AclPermissionType.ALLOW))));
            }
        }
        admin.createAcls(bindings).all().get();
        await().atMost(Duration.ofMinutes(1))
                .until(() ->
                        admin.describeAcls(AclBindingFilter.ANY).values().get().containsAll(bindings));
    }

    String runCommand(int expectedExitCode, String... arguments) throws Exception {
        return Release.runProgram(directory, expectedExitCode, createCommand(arguments));
    }

    void startWorker() throws IOException {
        worker = new ProcessBuilder(createCommand("worker", "--listen=127.0.0.1:" + workerPort, "--http=127.0.0.1:0"))
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("worker.log").toFile())
                .start();
    }

    /** Sends SIGTERM and returns the worker's log. */
    String stopWorker() throws Exception {
        worker.destroy();
        worker.waitFor();
        return Files.readString(directory.resolve("worker.log"));
    }

    @Override
    public void close() {
        if (worker != null) {
            worker.destroyForcibly();
        }
        admin.close();
    }

    private String[] createCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of(release.getLauncher().toString()));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--config=sitemirror.yaml", "--site=" + name));
        return command.toArray(String[]::new);
    }
}
