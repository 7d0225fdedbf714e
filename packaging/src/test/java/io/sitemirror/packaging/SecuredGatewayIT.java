package io.sitemirror.packaging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sitemirror.gateway.GatewayStatus;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.worker.route.Route;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.status.Problem;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.commons.lang3.ArrayUtils;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.yaml.snakeyaml.Yaml;

/** A gateway of the release, with TLS, in front of two sites with SASL and an authorizer. Its own principal is the workers'. */
class SecuredGatewayIT extends SecuredSitesTestBase {
    private static final String USER = "shop";
    private static final String PASSWORD = "secret-of-shop";
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** Below the ephemeral range, and below the ports of testbeds. */
    private static final int FIRST_PORT = 26_000;

    /** One for HTTP, and four per listener. */
    private static final int PORT_COUNT = 9;

    private final Set<String> receivedValues = new HashSet<>();
    private Process gateway;
    private Path home;
    private int httpPort;
    private int consumerPort;
    private int producerPort;

    @AfterEach
    void stopGateway() {
        if (gateway != null) {
            gateway.destroyForcibly();
        }
    }

    @Test
    void clientsKeepExactlyTheirPermissionsAcrossASwitch() throws Exception {
        startSites();
        startGateway();
        try (var producer = new KafkaProducer<>(
                        createProperties(producerPort), new StringSerializer(), new StringSerializer());
                var consumer = createConsumer()) {
            producer.send(new ProducerRecord<>("orders", 1, null, "at north")).get();
            consumer.subscribe(List.of("orders"));
            assertThat(pollValue(consumer)).isEqualTo("at north");
            consumer.commitSync();

            checkPreparationAwaitsAcls();
            runCommand(0, "switch", "--to=east");
            producer.send(new ProducerRecord<>("orders", 1, null, "at east")).get();
            assertThat(pollValue(consumer)).isEqualTo("at east");
            assertThatThrownBy(() -> producer.send(new ProducerRecord<>("north.orders", "forged"))
                            .get())
                    .hasCauseInstanceOf(InvalidTopicException.class);
        }
        assertPreparedTopic(2, "123456789");
        checkCopiesNeedTheirOwnAcls();
        checkCertificateRenewal();
        checkWorkersFollowTheActiveSite();
        checkHostAclStopsTheGateway();
        assertThat(Files.readString(home.resolve("gateway.log"))).doesNotContain(PASSWORD, north.password);
    }

    /** The user may read all topics at North. At East it may describe the copy of one of them, and not even that of the other. */
    private void startSites() throws Exception {
        north.admin
                .createTopics(List.of(
                        new NewTopic("orders", 2, (short) 1).configs(Map.of("retention.ms", "123456789")),
                        new NewTopic("described", 1, (short) 1),
                        new NewTopic("hidden", 1, (short) 1)))
                .all()
                .get();
        try (var producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", testbed.getBootstrapServers(north.name)),
                new StringSerializer(),
                new StringSerializer())) {
            producer.send(new ProducerRecord<>("described", "private")).get();
            producer.send(new ProducerRecord<>("hidden", "private")).get();
        }
        ObjectNode config = JSON.createObjectNode();
        ObjectNode example = (ObjectNode) JSON.valueToTree(new Yaml().load(release.readExample("security.md", "yaml")))
                .at("/sites/north");
        config.putObject("tls")
                .put("ca", "ca.pem")
                .put("certificate", "../${site}/site.pem")
                .put("key", "../${site}/site-key.pem");
        ObjectNode route = config.putObject("routes").putObject("default");
        route.putArray("sites").add(north.name).add(east.name);
        route.putArray("producer-topics").add("orders");
        for (SecuredSite site : List.of(north, east)) {
            ObjectNode section = site.createConfigSection(example);
            section.put(
                    "sasl.jaas.config",
                    section.get("sasl.jaas.config")
                            .asText()
                            .replace("kafka-password", "../" + site.name + "/kafka-password"));
            config.withObjectProperty("sites").set(site.name, section);
            site.grantDocumentedAcls(List.of("orders", "described", "hidden"), Testbed.SITES);
            site.admin
                    .alterUserScramCredentials(List.of(new UserScramCredentialUpsertion(
                            USER, new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096), PASSWORD)))
                    .all()
                    .get();
            createAcls(site, allowOperation(USER, ResourceType.GROUP, "billing", "*", AclOperation.READ));
        }
        for (String topic : List.of("orders", "east.orders", "described", "hidden")) {
            createAcls(north, allowOnTopic(topic, AclOperation.READ));
        }
        createAcls(north, allowOnTopic("orders", AclOperation.WRITE));
        createAcls(
                east,
                allowOnTopic("north.orders", AclOperation.READ),
                allowOnTopic("north.described", AclOperation.DESCRIBE));
        createAcls(east, allowOperation("sitemirror", ResourceType.TOPIC, "orders", "*", AclOperation.ALL));
        for (SecuredSite site : List.of(north, east)) {
            site.writeFile("sitemirror.yaml", config.toPrettyString() + "\n...\n");
            site.startWorker();
        }
    }

    private void startGateway() throws Exception {
        home = directory.resolve(north.name);
        httpPort = IntStream.iterate(FIRST_PORT, port -> port + PORT_COUNT)
                .filter(port -> IntStream.range(port, port + PORT_COUNT).allMatch(SecuredGatewayIT::isPortFree))
                .findFirst()
                .orElseThrow();
        consumerPort = httpPort + 1;
        producerPort = httpPort + 5;
        createCertificate();
        Files.writeString(
                home.resolve("tls.properties"),
                "\uFEFFssl.keystore.type=PEM\r\nssl.keystore.location=gateway.pem \r\n");
        String[] options = {
            "gateway",
            "--consumers=127.0.0.1:" + consumerPort,
            "--producers=127.0.0.1:" + producerPort,
            "--nodes-per-site=1",
            "--http=127.0.0.1:" + httpPort
        };
        assertThat(runCommand(2, "gateway", "--consumers=0.0.0.0:" + consumerPort, "--advertised-host=127.0.0.1"))
                .contains("add --tls-properties");
        gateway = new ProcessBuilder(createCommand(ArrayUtils.add(options, "--tls-properties=tls.properties")))
                .directory(home.toFile())
                .redirectErrorStream(true)
                .redirectOutput(home.resolve("gateway.log").toFile())
                .start();
        waitUntil(() -> assertThat(fetchStatus())
                .returns(null, GatewayStatus::unreadyReason)
                .returns("north", GatewayStatus::activeSite));
    }

    private void checkPreparationAwaitsAcls() throws Exception {
        waitUntil(() ->
                assertThat(east.runCommand(0, "status")).contains("User:shop may read it at north, but not here"));
        assertThat(east.admin.listTopics().names().get()).doesNotContain("orders");
        createAcls(east, allowOnTopic("orders", AclOperation.READ), allowOnTopic("orders", AclOperation.WRITE));
    }

    private void assertPreparedTopic(int partitionCount, String retentionMs) throws Exception {
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, "orders");
        assertThat(east.admin
                        .describeTopics(List.of("orders"))
                        .allTopicNames()
                        .get()
                        .get("orders")
                        .partitions())
                .hasSize(partitionCount);
        assertThat(east.admin
                        .describeConfigs(List.of(topic))
                        .all()
                        .get()
                        .get(topic)
                        .get("retention.ms")
                        .value())
                .isEqualTo(retentionMs);
        assertThat(east.admin.listTopics().names().get()).doesNotContain("described", "hidden");
    }

    private void checkCopiesNeedTheirOwnAcls() {
        for (String topic : List.of("described", "hidden")) {
            TopicPartition partition = new TopicPartition(topic, 0);
            try (var consumer = createConsumer()) {
                consumer.assign(List.of(partition));
                consumer.seek(partition, 0);
                assertThatThrownBy(() -> pollValue(consumer)).as(topic).isInstanceOf(TopicAuthorizationException.class);
                assertThatThrownBy(() -> consumer.commitSync(Map.of(partition, new OffsetAndMetadata(0))))
                        .as(topic)
                        .isInstanceOf(TopicAuthorizationException.class);
            }
        }
        try (var consumer = createConsumer()) {
            assertThat(consumer.listTopics()).containsOnlyKeys("orders", "described");
            assertThatThrownBy(() -> consumer.endOffsets(List.of(new TopicPartition("hidden", 0))))
                    .isInstanceOf(TopicAuthorizationException.class);
        }
    }

    private void checkCertificateRenewal() throws Exception {
        Files.writeString(home.resolve("gateway.pem"), "truncated");
        waitUntil(() ->
                assertThat(fetchStatus().problems()).extracting(Problem::kind).contains("tls_files_invalid"));
        try (var consumer = createConsumer()) {
            assertThat(consumer.listTopics()).isNotEmpty();
        }
        createCertificate();
        waitUntil(() ->
                assertThat(fetchStatus().problems()).extracting(Problem::kind).doesNotContain("tls_files_invalid"));
        // This client trusts only the new certificate.
        try (var consumer = createConsumer()) {
            assertThat(consumer.listTopics()).isNotEmpty();
        }
    }

    private void checkWorkersFollowTheActiveSite() throws Exception {
        runCommand(0, "switch", "--to=north", "--force");
        east.admin.deleteTopics(List.of(Route.TOPIC)).all().get();
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, "orders");
        north.admin
                .createPartitions(Map.of("orders", NewPartitions.increaseTo(3)))
                .all()
                .get();
        north.admin
                .incrementalAlterConfigs(Map.of(
                        topic,
                        List.of(new AlterConfigOp(new ConfigEntry("retention.ms", "-1"), AlterConfigOp.OpType.SET))))
                .all()
                .get();

        // East learns from North alone that North is active.
        waitUntil(() -> assertPreparedTopic(3, "-1"));
        runCommand(0, "switch", "--to=east", "--force");
        waitUntil(() -> assertThat(fetchStatus())
                .returns(4, GatewayStatus::generation)
                .returns(null, GatewayStatus::unreadyReason));
    }

    private void checkHostAclStopsTheGateway() throws Exception {
        try (var consumer = createConsumer()) {
            consumer.listTopics();
            createAcls(east, allowOperation(USER, ResourceType.TOPIC, "north.hidden", "127.0.0.1", AclOperation.READ));
            waitUntil(() -> assertThat(fetchStatus().unreadyReason()).contains("only from the host 127.0.0.1"));
            waitUntil(() -> assertThatThrownBy(() -> consumer.listTopics(Duration.ofSeconds(1)))
                    .isInstanceOf(TimeoutException.class));
        }
        assertThat(runCommand(1, "switch", "--to=east")).contains("Gateways refuse site east");
    }

    private void createCertificate() throws Exception {
        Release.runProgram(home, 0, "sh", "-ec", """
                openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=gateway \
                  -addext subjectAltName=IP:127.0.0.1 -keyout new.pem -out gateway-ca.pem
                cat gateway-ca.pem >> new.pem && mv new.pem gateway.pem
                """);
    }

    private GatewayStatus fetchStatus() {
        if (!gateway.isAlive()) {
            throw new IllegalStateException("The gateway has exited; its log is in " + home);
        }
        try (InputStream input = URI.create("http://127.0.0.1:" + httpPort + "/status")
                .toURL()
                .openConnection(Proxy.NO_PROXY)
                .getInputStream()) {
            return Json.decode(input.readAllBytes(), GatewayStatus.class);
        } catch (IOException e) {
            throw new AssertionError("The gateway does not answer; its log is in " + home, e);
        }
    }

    private String runCommand(int expectedExitCode, String... arguments) throws Exception {
        return Release.runProgram(home, expectedExitCode, createCommand(arguments));
    }

    private String[] createCommand(String... arguments) {
        return Stream.of(
                        List.of(release.getLauncher().toString()),
                        List.of(arguments),
                        List.of("--config=sitemirror.yaml", "--route=default"))
                .flatMap(List::stream)
                .toArray(String[]::new);
    }

    private Map<String, Object> createProperties(int port) {
        return new HashMap<>(Map.of(
                "bootstrap.servers",
                "127.0.0.1:" + port,
                "security.protocol",
                "SASL_SSL",
                "ssl.truststore.type",
                "PEM",
                "ssl.truststore.location",
                home.resolve("gateway-ca.pem").toString(),
                "sasl.mechanism",
                "SCRAM-SHA-512",
                "sasl.jaas.config",
                "%s required username=\"%s\" password=\"%s\";"
                        .formatted(ScramLoginModule.class.getName(), USER, PASSWORD)));
    }

    private KafkaConsumer<String, String> createConsumer() {
        Map<String, Object> properties = createProperties(consumerPort);
        properties.putAll(Map.of("group.id", "billing", "auto.offset.reset", "earliest", "enable.auto.commit", false));
        return new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
    }

    /** Returns the next values that no earlier call has returned, because a switch can repeat records. */
    private String pollValue(KafkaConsumer<String, String> consumer) {
        return await().atMost(TIMEOUT)
                .pollInSameThread()
                .until(
                        () -> StreamSupport.stream(
                                        consumer.poll(Duration.ofMillis(200)).spliterator(), false)
                                .map(ConsumerRecord::value)
                                .filter(receivedValues::add)
                                .collect(Collectors.joining(",")),
                        values -> !values.isEmpty());
    }

    private static boolean isPortFree(int port) {
        try (ServerSocket unused = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static void createAcls(SecuredSite site, AclBinding... acls) throws Exception {
        site.admin.createAcls(List.of(acls)).all().get();
    }

    private static AclBinding allowOnTopic(String topic, AclOperation operation) {
        return allowOperation(USER, ResourceType.TOPIC, topic, "*", operation);
    }

    private static AclBinding allowOperation(
            String user, ResourceType type, String name, String host, AclOperation operation) {
        return new AclBinding(
                new ResourcePattern(type, name, PatternType.LITERAL),
                new AccessControlEntry("User:" + user, host, operation, AclPermissionType.ALLOW));
    }
}
