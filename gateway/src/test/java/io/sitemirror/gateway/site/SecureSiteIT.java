package io.sitemirror.gateway.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.gateway.BrokerSecurity;
import io.sitemirror.gateway.ListenerOptions;
import io.sitemirror.gateway.Listeners;
import io.sitemirror.gateway.api.ListenerRole;
import io.sitemirror.gateway.log.SearchingLookup;
import io.sitemirror.gateway.monitoring.Monitor;
import io.sitemirror.gateway.numbering.Namespace;
import io.sitemirror.gateway.numbering.VirtualNodes;
import io.sitemirror.gateway.testing.FreePorts;
import io.sitemirror.gateway.testing.RawClient;
import io.sitemirror.gateway.testing.TlsProperties;
import io.sitemirror.gateway.transport.Limits;
import io.sitemirror.gateway.transport.TlsContext;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.proto.GatewayAnswer;
import io.sitemirror.worker.proto.GatewayQuery;
import io.sitemirror.worker.route.Route;
import io.sitemirror.worker.route.SiteSlots;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.sasl.SaslClient;
import org.apache.kafka.clients.admin.Admin;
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
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.network.ConnectionMode;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.security.scram.internals.ScramSaslClient;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.apache.kafka.common.security.ssl.SslFactory;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.test.JaasUtils;
import org.apache.kafka.common.test.KafkaClusterTestKit;
import org.apache.kafka.common.test.TestKitNodes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway with TLS on both sides, whose own principal is a superuser, in front of a broker with SASL and ACLs. */
class SecureSiteIT {
    private static final String USER = JaasUtils.KAFKA_PLAIN_USER1;
    private static final String PASSWORD = JaasUtils.KAFKA_PLAIN_USER1_PASSWORD;
    private static final Route ROUTE = new Route("default", 1, "east", new SiteSlots(7, List.of("east", "north")), 0);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    /** The first port, the bootstrap node, and one node per site. */
    private static final int LISTENER_PORT_COUNT = 4;

    private static KafkaClusterTestKit cluster;
    private static Map<String, String> siteProperties;
    private static Admin admin;
    private static BrokerAccess brokers;
    private static SiteContext site;
    private static Listeners listeners;
    private static int consumerPort;

    @BeforeAll
    static void startSite() throws Exception {
        cluster = new KafkaClusterTestKit.Builder(new TestKitNodes.Builder()
                        .setBaseDirectory(
                                Files.createTempDirectory(Path.of("target").toAbsolutePath(), "kafka-"))
                        .setBrokerSecurityProtocol(SecurityProtocol.SASL_SSL)
                        .setControllerSecurityProtocol(SecurityProtocol.SASL_SSL)
                        .setNumControllerNodes(1)
                        .setNumBrokerNodes(1)
                        .build())
                .setConfigProp("sasl.enabled.mechanisms", "PLAIN,SCRAM-SHA-256")
                .setConfigProp(
                        "listener.name.external.scram-sha-256.sasl.jaas.config",
                        ScramLoginModule.class.getName() + " required;")
                .setConfigProp("listener.name.controller.sasl.enabled.mechanisms", "PLAIN")
                .setConfigProp("offsets.topic.replication.factor", "1")
                .setConfigProp("offsets.topic.num.partitions", "1")
                .setConfigProp("group.initial.rebalance.delay.ms", "0")
                .build();
        cluster.format();
        cluster.startup();
        cluster.waitForReadyBrokers();
        siteProperties = createProperties(
                cluster.bootstrapServers(), "PLAIN", JaasUtils.KAFKA_PLAIN_ADMIN, JaasUtils.KAFKA_PLAIN_ADMIN_PASSWORD);
        admin = Admin.create(new HashMap<>(siteProperties));
        admin.createTopics(Stream.of("open", "described", "secret", "partial", "north.partial")
                        .map(name -> new NewTopic(name, 1, (short) 1))
                        .toList())
                .all()
                .get();
        admin.alterUserScramCredentials(List.of(new UserScramCredentialUpsertion(
                        USER, new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4_096), PASSWORD)))
                .all()
                .get();
        admin.createAcls(List.of(
                        allowOperation(ResourceType.TOPIC, "open", AclOperation.ALL),
                        allowOperation(ResourceType.TOPIC, "described", AclOperation.DESCRIBE),
                        allowOperation(ResourceType.TOPIC, "partial", AclOperation.READ),
                        allowOperation(ResourceType.GROUP, "billing", AclOperation.READ)))
                .all()
                .get();
        try (var producer = createProducer(siteProperties)) {
            producer.send(new ProducerRecord<>("described", "private")).get();
            producer.send(new ProducerRecord<>("secret", "private")).get();
        }
        startGateway();
    }

    @AfterAll
    static void stopSite() throws Exception {
        listeners.close();
        brokers.close();
        admin.close();
        cluster.close();
    }

    @Test
    void clientWritesAndReadsWithItsOwnScramCredentials() throws Exception {
        String value = "x".repeat(900_000);
        try (var producer = createProducer(createUserProperties(consumerPort + LISTENER_PORT_COUNT, PASSWORD));
                var consumer = createConsumer("billing", PASSWORD)) {
            producer.send(new ProducerRecord<>("open", value)).get();
            consumer.subscribe(List.of("open"));
            assertThat(consumer.poll(TIMEOUT)).singleElement().returns(value, ConsumerRecord::value);
            consumer.commitSync();
            assertThat(consumer.listTopics()).containsOnlyKeys("open", "described");
        }
        assertThat(admin.listConsumerGroupOffsets("billing")
                        .partitionsToOffsetAndMetadata()
                        .get()
                        .get(new TopicPartition("open", 0))
                        .offset())
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"described", "secret", "partial"})
    void aclsRefuseReadsWritesAndCommits(String topic) {
        TopicPartition partition = new TopicPartition(topic, 0);
        try (var producer = createProducer(createUserProperties(consumerPort + LISTENER_PORT_COUNT, PASSWORD));
                var consumer = createConsumer("billing", PASSWORD)) {
            assertThatThrownBy(() ->
                            producer.send(new ProducerRecord<>(topic, "value")).get())
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
            assertThatThrownBy(() -> consumer.commitSync(Map.of(partition, new OffsetAndMetadata(0))))
                    .isInstanceOf(TopicAuthorizationException.class);
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            assertThatThrownBy(() -> consumer.poll(TIMEOUT)).isInstanceOf(TopicAuthorizationException.class);
        }
    }

    @Test
    void aclsRefuseAnotherGroup() {
        try (var consumer = createConsumer("payroll", PASSWORD)) {
            assertThatThrownBy(() -> consumer.committed(Set.of(new TopicPartition("open", 0))))
                    .isInstanceOf(GroupAuthorizationException.class);
        }
    }

    @Test
    void wrongPasswordGetsTheBrokersError() {
        try (var consumer = createConsumer("billing", "wrong")) {
            assertThatThrownBy(consumer::listTopics).isInstanceOf(SaslAuthenticationException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void incompleteSaslExchangeGetsNoAnswer(boolean sendsHandshake) throws Exception {
        try (RawClient client = connectRawClient()) {
            if (sendsHandshake) {
                assertThat(client.sendRequest(
                                        new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-256"),
                                        1,
                                        SaslHandshakeResponseData.class)
                                .errorCode())
                        .isZero();
            }
            client.writeBytes(client.encodeRequest(new MetadataRequestData().setTopics(null), 12));
            assertThat(client.awaitClose()).isZero();
        }
    }

    @Test
    void transactionalProducerIsToldWhyItFails() {
        Map<String, String> properties = createUserProperties(consumerPort + LISTENER_PORT_COUNT, PASSWORD);
        properties.put("transactional.id", "payments");
        try (var producer = createProducer(properties)) {
            assertThatThrownBy(producer::initTransactions).hasStackTraceContaining("remove transactional.id");
        }
    }

    @Test
    void administrationIsToldWhyItFails() {
        try (Admin client = Admin.create(new HashMap<>(createUserProperties(consumerPort, PASSWORD)))) {
            ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, "open");
            List<KafkaFuture<?>> results = List.of(
                    client.createTopics(List.of(new NewTopic("new", 1, (short) 1)))
                            .all(),
                    client.deleteTopics(List.of("open")).all(),
                    client.createPartitions(Map.of("open", NewPartitions.increaseTo(2)))
                            .all(),
                    client.describeConfigs(List.of(topic)).all(),
                    client.incrementalAlterConfigs(Map.of(topic, List.of())).all(),
                    client.describeAcls(AclBindingFilter.ANY).values(),
                    client.createAcls(List.of(allowOperation(ResourceType.TOPIC, "secret", AclOperation.ALL)))
                            .all(),
                    client.deleteAcls(List.of(AclBindingFilter.ANY)).all());
            assertThat(results)
                    .allSatisfy(result -> assertThatThrownBy(result::get)
                            .hasMessageContaining("The SiteMirror gateway does not support"));
        }
    }

    @Test
    void clientWithTheFirstHandshakeVersionExchangesBareTokens() throws Exception {
        try (RawClient client = connectRawClient()) {
            client.sendRequest(
                    new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-256"), 0, SaslHandshakeResponseData.class);
            SaslClient scram = new ScramSaslClient(
                    org.apache.kafka.common.security.scram.internals.ScramMechanism.SCRAM_SHA_256, callbacks -> {
                        for (Callback callback : callbacks) {
                            if (callback instanceof NameCallback name) {
                                name.setName(USER);
                            } else if (callback instanceof PasswordCallback password) {
                                password.setPassword(PASSWORD.toCharArray());
                            }
                        }
                    });
            byte[] token = scram.evaluateChallenge(new byte[0]);
            while (!scram.isComplete()) {
                token = scram.evaluateChallenge(client.exchangeToken(token));
            }

            assertThat(client.sendRequest(new MetadataRequestData().setTopics(null), 12, MetadataResponseData.class)
                            .topics())
                    .extracting(MetadataResponseTopic::name)
                    .containsExactlyInAnyOrder("open", "described");
        }
        try (RawClient client = connectRawClient()) {
            client.sendRequest(
                    new SaslHandshakeRequestData().setMechanism("PLAIN"), 0, SaslHandshakeResponseData.class);
            assertThatThrownBy(() -> client.exchangeToken(("\0" + USER + "\0wrong").getBytes(UTF_8)))
                    .isInstanceOf(IOException.class);
        }
    }

    private static RawClient connectRawClient() throws IOException {
        SslFactory tls = new SslFactory(ConnectionMode.CLIENT);
        tls.configure(new ConfigDef().withClientSslSupport().parse(siteProperties));
        Socket socket = ((DefaultSslEngineFactory) tls.sslEngineFactory())
                .sslContext()
                .getSocketFactory()
                .createSocket("localhost", consumerPort);
        return new RawClient(socket);
    }

    private static void startGateway() throws Exception {
        Namespace namespace = new Namespace(ROUTE.slots(), ROUTE.activeSite());
        brokers = new BrokerAccess(new KafkaClients(siteProperties));
        MetadataPoller poller = new MetadataPoller(brokers, ROUTE.activeSite());
        WorkerProvenance.Source source = new WorkerProvenance.Source(
                ROUTE.activeSite(),
                0,
                new HistoryWitness(Set.of()),
                SecureSiteIT::answerQuery,
                SecureSiteIT::answerQuery);
        PartitionDirectory partitions = new PartitionDirectory(
                namespace,
                (partition, leaderEpoch) -> new WorkerProvenance(source, partition, false, leaderEpoch),
                poller::requestRefresh);
        poller.start(partitions).get();
        site = new SiteContext(
                namespace,
                partitions,
                new SearchingLookup(brokers),
                SecureSiteIT::answerQuery,
                new MemberRegistry(System::nanoTime),
                new PendingResets(
                        new PendingResets.Store() {
                            @Override
                            public void writeReset(PendingResets.Reset reset) {}

                            @Override
                            public boolean isLoaded() {
                                return true;
                            }
                        },
                        System::currentTimeMillis),
                new ClientPositions(1 << 20),
                new MovedConsumers(),
                new KnownProducers((brokerId, partition) -> new CompletableFuture<>()),
                System.nanoTime());
        consumerPort = FreePorts.findRange(2 * LISTENER_PORT_COUNT);
        listeners = new Listeners(
                List.of(
                        createListener(ListenerRole.CONSUMERS, consumerPort),
                        createListener(ListenerRole.PRODUCERS, consumerPort + LISTENER_PORT_COUNT)),
                1,
                Limits.DEFAULT,
                new Monitor(System::nanoTime));
        listeners.serveRoute(ROUTE, completedFuture(site), BrokerSecurity.fromProperties(siteProperties));
    }

    /** Answers as the workers of a site whose topics have one history, and whose groups have run nowhere else. */
    private static CompletableFuture<GatewayAnswer> answerQuery(GatewayQuery.Builder query) {
        GatewayAnswer.Builder answer = GatewayAnswer.newBuilder();
        if (query.hasLog()) {
            answer.getLogBuilder()
                    .setHistory(HistoryCodec.encodeHistory(OriginHistory.EMPTY.startEpoch(
                            1, TopicIds.fromProto(query.getLog().getTopicId()), 0, 0, HistoryEntry.NO_ID)));
        }
        query.getGroup()
                .getTopicsList()
                .forEach(topic -> topic.getPartitionsList()
                        .forEach(index -> answer.getGroupBuilder()
                                .addPartitionsBuilder()
                                .setLocal(true)
                                .setCommittedOffset(-1)));
        return completedFuture(answer.build());
    }

    private static ListenerOptions createListener(ListenerRole role, int port) {
        return new ListenerOptions(
                role,
                new HostPort("127.0.0.1", port),
                new VirtualNodes(new HostPort("localhost", port), 1),
                TlsContext.createForListener(TlsProperties.toStrings(
                        cluster.brokers().get(0).config().originalsWithPrefix("ssl.", false))));
    }

    private static AclBinding allowOperation(ResourceType type, String name, AclOperation operation) {
        return new AclBinding(
                new ResourcePattern(type, name, PatternType.LITERAL),
                new AccessControlEntry("User:" + USER, "*", operation, AclPermissionType.ALLOW));
    }

    private static KafkaProducer<String, String> createProducer(Map<String, String> properties) {
        return new KafkaProducer<>(new HashMap<>(properties), new StringSerializer(), new StringSerializer());
    }

    private static KafkaConsumer<String, String> createConsumer(String groupId, String password) {
        Map<String, Object> properties = new HashMap<>(createUserProperties(consumerPort, password));
        properties.putAll(Map.of("group.id", groupId, "auto.offset.reset", "earliest", "enable.auto.commit", false));
        return new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
    }

    private static Map<String, String> createUserProperties(int port, String password) {
        return createProperties("localhost:" + port, "SCRAM-SHA-256", USER, password);
    }

    private static Map<String, String> createProperties(
            String bootstrapServers, String mechanism, String user, String password) {
        Map<String, String> properties =
                TlsProperties.toStrings(cluster.sslManager().createClientSslConfig());
        Class<?> module = mechanism.equals("PLAIN") ? PlainLoginModule.class : ScramLoginModule.class;
        properties.putAll(Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "security.protocol",
                "SASL_SSL",
                "sasl.mechanism",
                mechanism,
                "sasl.jaas.config",
                "%s required username=\"%s\" password=\"%s\";".formatted(module.getName(), user, password)));
        return properties;
    }
}
