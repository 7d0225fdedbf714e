package io.sitemirror.testbed.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sitemirror.testbed.TestbedMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostInventoryIT {
    private static final String HOSTS = """
            north controller n1
            North  Broker n1 n2 # first rack
            north broker n3 n4

            north worker n5
            east controller e1
            east broker e1
            east worker e1
            harbor controller h1
            harbor broker h1
            harbor worker h2 h3
            """;

    @TempDir
    Path root;

    @Test
    void readsFileWithByteOrderMarkAndCrlf() throws IOException {
        HostInventory inventory = HostInventory.readFile(writeHosts("\uFEFF" + HOSTS.replace("\n", "\r\n")));

        assertThat(inventory.listNodesOn("N1"))
                .containsExactly(new Node(Role.CONTROLLER, "north", 0), new Node(Role.BROKER, "north", 0));
        assertThat(inventory.getAddress(new Node(Role.BROKER, "north", 3))).isEqualTo("n4:9092");
        assertThat(inventory.getBootstrapServers("north")).isEqualTo("n1:9092,n2:9092,n3:9092");
    }

    @ParameterizedTest
    @CsvSource({
        "west worker h2, hosts:11: expected",
        "harbor worker, hosts:11: expected",
        "harbor worker h2:7400, without a port",
        "harbor worker n5, n5 already runs a worker",
        "'', has no line"
    })
    void rejectsInvalidLine(String line, String expectedMessage) throws IOException {
        Path file = writeHosts(HOSTS.replace("harbor worker h2 h3", line));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> HostInventory.readFile(file))
                .withMessageContaining(expectedMessage);
    }

    @Test
    void configuresWorkersWithoutReplacingExistingCertificates() throws IOException {
        Path output = root.resolve("output");
        String[] arguments = {"testbed", "configure-hosts", "--dir=" + output, "--hosts=" + writeHosts(HOSTS)};

        assertThat(TestbedMain.createCommandLine().execute(arguments)).isZero();
        assertThat(output.resolve("sitemirror.yaml")).content().contains("e1:9092", "h3:7400", "harbor-uplink");
        String authority = Files.readString(output.resolve("tls/ca.pem"));

        assertThat(TestbedMain.createCommandLine().execute(arguments)).isEqualTo(2);
        assertThat(output.resolve("tls/ca.pem")).hasContent(authority);
    }

    @Test
    void derivesClusterIdFromSiteRegardlessOfDirectory() throws IOException {
        String brokerClusterId = prepareServer(new Node(Role.BROKER, "north", 1), "first");

        assertThat(root.resolve("first/nodes/north-broker-1/server.properties"))
                .content()
                .contains(
                        "advertised.listeners=LOCAL\\://n2\\:9092", "voters=100000@n1\\:9093", "process.roles=broker");
        assertThat(prepareServer(new Node(Role.CONTROLLER, "north", 0), "second"))
                .isEqualTo(brokerClusterId);
        assertThat(prepareServer(new Node(Role.BROKER, "east", 0), "first")).isNotEqualTo(brokerClusterId);
    }

    @Test
    void keepsKafkasIndexSize() throws IOException {
        prepareServer(new Node(Role.BROKER, "north", 0), "host");

        assertThat(root.resolve("host/nodes/north-broker-0/server.properties"))
                .content()
                .doesNotContain("log.index.size.max.bytes");
    }

    /** Returns the server's cluster ID. */
    private String prepareServer(Node node, String directoryName) throws IOException {
        TestbedDirectory directory = new TestbedDirectory(root.resolve(directoryName));
        Files.createDirectories(directory.getNodeDirectory(node));
        return new HostServerProgram(
                        TestbedOptions.builder(directory.root()).build(),
                        HostInventory.readFile(writeHosts(HOSTS)),
                        directory)
                .prepareCommand(node)
                .arguments()
                .get(1);
    }

    private Path writeHosts(String content) throws IOException {
        return Files.writeString(root.resolve("hosts"), content);
    }
}
