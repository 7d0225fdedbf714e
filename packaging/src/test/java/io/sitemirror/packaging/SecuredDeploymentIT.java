package io.sitemirror.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sitemirror.testbed.launcher.Testbed;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.yaml.snakeyaml.Yaml;

/**
 * A new operator's path against three clusters with TLS, SASL and an authorizer. The certificate commands, the
 * configuration and the ACLs are read from the release's documents.
 */
class SecuredDeploymentIT extends SecuredSitesTestBase {
    @Test
    void mirrorsWithDocumentedAclsWhileSitesAreAddedAndRemoved() throws Exception {
        north.admin
                .createTopics(List.of(new NewTopic("orders", 1, (short) 1)))
                .all()
                .get();
        sendOrders(north, 0, 10);
        writeConfig(north, east);
        checkBeforeFirstStart();

        north.startWorker();
        east.startWorker();
        waitUntilVerified(east, north, 10);
        north.admin
                .alterConsumerGroupOffsets("billing", Map.of(new TopicPartition("orders", 0), new OffsetAndMetadata(4)))
                .all()
                .get();
        waitUntil(() -> assertThat(east.runCommand(0, "positions", "--group=billing"))
                .containsPattern("north.orders +0 +north +4 +\\d+ +exact"));
        changeTopic();

        writeConfig(north, east, harbor);
        harbor.startWorker();
        sendOrders(harbor, 0, 3);
        waitUntilVerified(harbor, north, 15);
        waitUntilVerified(north, harbor, 3);
        for (SecuredSite site : sites) {
            waitUntil(() -> assertThat(site.runCommand(0, "status"))
                    .contains("No problems.")
                    .doesNotContain("not imported"));
        }

        assertThat(harbor.runCommand(0, "check")).doesNotContain("FAILURE");
        checkAcknowledgement();

        assertThat(harbor.stopWorker()).contains("Worker stopped").doesNotContain(harbor.password);
        assertThat(harbor.runCommand(1, "check")).contains("FAILURE workers: Workers have run at this site");
        writeConfig(north, east);
        waitUntil(() -> assertThat(north.runCommand(0, "status"))
                .contains("No problems.")
                .doesNotContain("harbor"));
        sendOrders(north, 0, 1);
        waitUntilVerified(east, north, 17);
        assertThat(east.admin.listTopics().names().get()).doesNotContain("north.harbor.orders");
        assertThat(north.stopWorker()).doesNotContain(north.password).doesNotContainIgnoringCase("authoriz");
    }

    private void checkBeforeFirstStart() throws Exception {
        north.writeFile("kafka-password", "wrong-password");
        assertThat(north.runCommand(1, "check"))
                .contains("Authentication failed")
                .doesNotContain("wrong-password");
        north.writeFile("kafka-password", "unescaped\"quote-in-password");
        assertThat(north.runCommand(2, "check")).contains("sasl.jaas.config").doesNotContain("quote-in-password");
        north.writeFile("kafka-password", north.password);
        assertThat(north.runCommand(1, "check"))
                .contains(
                        "lacks CREATE on topic prefix __sitemirror., east.",
                        "lacks READ on topic __consumer_offsets",
                        "lacks WRITE on transactional ID prefix",
                        "lacks READ on group *");
        checkNarrowedGroups(north);
        checkNarrowedGroups(east);
        for (SecuredSite site : sites) {
            site.grantDocumentedAcls(List.of("orders"), Testbed.SITES);
        }
        String configText = north.readFile("sitemirror.yaml");
        ObjectNode aclSyncConfig = (ObjectNode) JSON.readTree(configText);
        aclSyncConfig.withObjectProperty("replication").put("sync-acls", true);
        north.writeFile("sitemirror.yaml", aclSyncConfig.toPrettyString());
        assertThat(north.runCommand(1, "check")).contains("lacks ALTER on cluster");
        ObjectNode strictConfig = (ObjectNode) JSON.readTree(configText);
        strictConfig.remove("accepted-risks");
        north.writeFile("sitemirror.yaml", strictConfig.toPrettyString());
        assertThat(north.runCommand(1, "check"))
                .contains("FAILURE flush.messages", "FAILURE Kafka release", "FAILURE readers of copies");
        north.writeFile("sitemirror.yaml", configText);
        assertThat(north.runCommand(0, "check"))
                .contains(
                        "OK      permissions",
                        "WARNING replication factor",
                        "OK      writers of copies",
                        "WARNING readers of copies",
                        "OK      hidden topics",
                        "WARNING flush.messages",
                        "OK      unclean election",
                        "OK      retention.bytes");
    }

    private static void checkNarrowedGroups(SecuredSite site) throws Exception {
        List<AclBinding> acls =
                List.of(createGroupAcl("billing", AclOperation.DESCRIBE), createGroupAcl("granted", AclOperation.READ));
        site.admin.createAcls(acls).all().get();
        String configText = site.readFile("sitemirror.yaml");
        ObjectNode config = (ObjectNode) JSON.readTree(configText);
        config.putObject("groups")
                .putArray("include")
                .add("billing|granted")
                .add("app.v2-.*")
                .add("job-[0-9]+");
        site.writeFile("sitemirror.yaml", config.toPrettyString());
        waitUntil(() -> assertThat(
                        site.admin.describeAcls(AclBindingFilter.ANY).values().get())
                .containsAll(acls));

        assertThat(site.runCommand(1, "check"))
                .contains("lacks READ on group app.v2-*, billing", "'job-[0-9]+' is not tested")
                .doesNotContain("billing, granted");
        site.writeFile("sitemirror.yaml", configText);
        site.admin
                .deleteAcls(acls.stream().map(AclBinding::toFilter).toList())
                .all()
                .get();
    }

    private static AclBinding createGroupAcl(String groupId, AclOperation operation) {
        return new AclBinding(
                new ResourcePattern(ResourceType.GROUP, groupId, PatternType.LITERAL),
                new AccessControlEntry("User:sitemirror", "*", operation, AclPermissionType.ALLOW));
    }

    private void checkAcknowledgement() throws Exception {
        try (KafkaProducer<String, String> producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", testbed.getBootstrapServers(harbor.name)),
                new StringSerializer(),
                new StringSerializer())) {
            producer.send(new ProducerRecord<>("north.orders", 0, null, "foreign"))
                    .get();
        }
        sendOrders(north, 0, 1);
        waitUntil(
                () -> assertThat(harbor.runCommand(1, "acknowledge")).contains("Open: foreign_records north.orders-0"));
        assertThat(harbor.runCommand(1, "acknowledge", "--topic=north.other")).contains("No incident matches");
        assertThat(harbor.runCommand(0, "acknowledge", "--topic=north.orders"))
                .contains("Acknowledged: foreign_records");
        waitUntil(() -> assertThat(harbor.runCommand(0, "status")).contains("No problems."));
    }

    private void changeTopic() throws Exception {
        north.admin
                .createPartitions(Map.of("orders", NewPartitions.increaseTo(2)))
                .all()
                .get();
        north.admin
                .incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, "orders"),
                        List.of(new AlterConfigOp(new ConfigEntry("retention.ms", "-1"), AlterConfigOp.OpType.SET))))
                .all()
                .get();
        sendOrders(north, 1, 5);
        waitUntilVerified(east, north, 15);
        ConfigResource copy = new ConfigResource(ConfigResource.Type.TOPIC, "north.orders");
        waitUntil(() -> assertThat(east.admin
                        .describeConfigs(List.of(copy))
                        .all()
                        .get()
                        .get(copy)
                        .get("retention.ms")
                        .value())
                .isEqualTo("-1"));
    }

    /** Writes the same file at every site. Harbor uses PLAIN; the others use the example's SCRAM. */
    private void writeConfig(SecuredSite... configuredSites) throws Exception {
        JsonNode example = JSON.valueToTree(new Yaml().load(release.readExample("security.md", "yaml")));
        ObjectNode config = JSON.valueToTree(new Yaml().load(release.readExample("configuration.md", "yaml")));
        config.putArray("accepted-risks")
                .add("few-replicas")
                .add("power-loss")
                .add("compacted-commits")
                .add("readable-copies")
                .add("skipped-markers");
        ObjectNode sections = config.putObject("sites");
        for (SecuredSite site : configuredSites) {
            sections.set(site.name, site.createConfigSection((ObjectNode) example.at("/sites/north")));
        }
        if (sections.has(harbor.name)) {
            sections.withObjectProperty(harbor.name)
                    .put("sasl.mechanism", "PLAIN")
                    .put(
                            "sasl.jaas.config",
                            example.at("/sites/north/sasl.jaas.config").asText().replace("scram.Scram", "plain.Plain"));
        } else {
            config.remove("links");
        }
        for (SecuredSite site : configuredSites) {
            site.writeFile("sitemirror.yaml", config.toPrettyString());
        }
    }

    private void sendOrders(SecuredSite site, int partition, int count) throws Exception {
        try (KafkaProducer<String, String> producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", testbed.getBootstrapServers(site.name)),
                new StringSerializer(),
                new StringSerializer())) {
            for (int index = 0; index < count; index++) {
                producer.send(new ProducerRecord<>("orders", partition, null, "order " + index))
                        .get();
            }
        }
    }

    private static void waitUntilVerified(SecuredSite target, SecuredSite origin, int recordCount) {
        waitUntil(() -> assertThat(target.runCommand(0, "verify"))
                .containsPattern("(?m)^" + origin.name + " +\\d+ +" + recordCount + " +0 +0 "));
    }
}
