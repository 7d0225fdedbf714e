package io.sitemirror.worker.preflight;

import static io.sitemirror.worker.testing.TestTopics.createAcl;
import static io.sitemirror.worker.topic.admin.TopicAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.metadata.TopicLister;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.testing.TestTopics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** One broker that allows everyone by default, with anonymous clients. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClusterCheckIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final EmbeddedKafka kafka = new EmbeddedKafka(
            1,
            Map.of(
                    "authorizer.class.name",
                    "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                    "allow.everyone.if.no.acl.found",
                    "true"));
    private final Admin admin = kafka.createAdmin();

    @AfterAll
    void stopBroker() throws Exception {
        admin.close();
        kafka.close();
    }

    @Test
    void failsForEachUnsafeStateUntilItIsCorrected() throws InterruptedException {
        TestTopics.createTopic(admin, "hidden", 1);
        storeAcls(createAcl(ResourceType.TOPIC, "hidden", "app", AclPermissionType.ALLOW, AclOperation.READ));
        createCompactedTopic("pipelines", "connector-sink", "{\"properties\":{}}");
        createCompactedTopic("connect-offsets");
        createCompactedTopic(
                "registry",
                getKey("a"),
                getSchema(1, "charge"),
                getKey("b"),
                getSchema(2, "same"),
                getKey("c"),
                getSchema(3, "deleted"),
                getKey("c"),
                null,
                "not json",
                "null");
        createCompactedTopic(
                "north.registry",
                getKey("d"),
                getSchema(1, "refund"),
                getKey("e"),
                getSchema(2, "same"),
                getKey("f"),
                getSchema(3, "other"),
                getKey(":.north:g"),
                getSchema(2, "other"));

        assertThat(listFailures("replication: {sync-acls: true}"))
                .satisfiesExactly(
                        failure -> assertThat(failure).contains("may not describe them: hidden."),
                        failure -> assertThat(failure).contains("User:* may write to", "east.*"),
                        failure -> assertThat(failure).contains("locks them out"),
                        failure -> assertThat(failure).contains("Kafka Connect: connect-offsets."),
                        failure -> assertThat(failure).contains("passwords: pipelines."),
                        failure -> assertThat(failure).contains("the wrong one: 1."));

        storeAcls(Stream.of("north.", "east.", "__sitemirror.")
                .map(prefix -> new AclBinding(
                        new ResourcePattern(ResourceType.TOPIC, prefix, PatternType.PREFIXED),
                        new AccessControlEntry("User:ANONYMOUS", "*", AclOperation.ALL, AclPermissionType.ALLOW)))
                .toArray(AclBinding[]::new));
        sendRecords("north.registry", getKey("d"), null);
        assertThat(listFailures(
                        "replication: {sync-acls: true}\ntopics: {exclude: [hidden, pipelines, connect-offsets]}"))
                .isEmpty();
        assertThat(listFailures("lost-sites: [west]\ntopics: {exclude: [hidden, pipelines, connect-offsets]}"))
                .anyMatch(failure -> failure.contains("west.*"));
    }

    @Test
    void workerNamesAQuotaThatThrottlesIt() {
        ClientQuotaEntity client = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "sitemirror-throttled"));
        getResult(admin.alterClientQuotas(List.of(new ClientQuotaAlteration(
                        client, List.of(new ClientQuotaAlteration.Op("request_percentage", 0.001)))))
                .all());
        KafkaClients clients = new KafkaClients(kafka.getClientProperties());
        ProblemRegistry problems = new ProblemRegistry();
        try (KafkaEventLoop eventLoop = clients.withShortRequestTimeout().startEventLoop("throttled")) {
            await().atMost(TIMEOUT).ignoreExceptions().until(() -> {
                new TopicLister(eventLoop).listTopics().join();
                clients.getThrottleMonitor().publishProblems(problems, System.nanoTime());
                return !problems.getProblems().isEmpty();
            });
        }
        assertThat(problems.getProblems()).extracting(Problem::subject).containsExactly("request_percentage");

        clients.getThrottleMonitor()
                .publishProblems(
                        problems, System.nanoTime() + TIMEOUT.multipliedBy(2).toNanos());
        assertThat(problems.getProblems()).isEmpty();
    }

    private List<String> listFailures(String additionalYaml) throws InterruptedException {
        String yaml = """
                sites:
                  north: &site {bootstrap.servers: "%s", workers: "127.0.0.1:1"}
                  east: *site
                  harbor: *site
                tls: {enabled: false}
                accepted-risks: [few-replicas, power-loss, compacted-commits, skipped-markers]
                """.formatted(kafka.getCluster().bootstrapServers());
        Findings findings = new Findings();
        ClusterCheck.run(TestConfigs.parse(yaml + additionalYaml), "harbor", null, findings);
        return findings.getFindings().stream()
                .filter(finding -> finding.severity() == Findings.Severity.FAILURE)
                .map(Findings.Finding::message)
                .toList();
    }

    private static String getKey(String subject) {
        return "{\"keytype\":\"SCHEMA\",\"subject\":\"" + subject + "\",\"version\":1,\"magic\":1}";
    }

    private static String getSchema(int id, String name) {
        return "{\"id\":" + id + ",\"schema\":\"" + name + "\"}";
    }

    private void createCompactedTopic(String name, String... keysAndValues) {
        getResult(admin.createTopics(
                        List.of(new NewTopic(name, 1, (short) 1).configs(Map.of("cleanup.policy", "compact"))))
                .all());
        sendRecords(name, keysAndValues);
    }

    private void sendRecords(String topic, String... keysAndValues) {
        try (KafkaProducer<String, String> producer =
                new KafkaProducer<>(kafka.getClientProperties(), new StringSerializer(), new StringSerializer())) {
            for (int index = 0; index < keysAndValues.length; index += 2) {
                getResult(producer.send(new ProducerRecord<>(topic, keysAndValues[index], keysAndValues[index + 1])));
            }
        }
    }

    private void storeAcls(AclBinding... acls) {
        getResult(admin.createAcls(List.of(acls)).all());
        await().atMost(TIMEOUT)
                .until(() -> getResult(admin.describeAcls(AclBindingFilter.ANY).values())
                        .containsAll(List.of(acls)));
    }
}
