package io.sitemirror.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.config.ConfigReader;
import io.sitemirror.worker.config.InvalidConfigException;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.migration.ConfigConverter.Conversion;
import io.sitemirror.worker.topic.TopicNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.mirror.DefaultTopicFilter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigConverterTest {
    private static final String ONE_FLOW = """
            clusters = north, east, harbor
            north.bootstrap.servers = 127.0.0.1:1, 127.0.0.1:4
            east.bootstrap.servers = 127.0.0.1:2
            harbor.bootstrap.servers = 127.0.0.1:3
            north->east.enabled = true
            """;

    @TempDir
    private Path directory;

    private Conversion conversion;
    private MirrorConfig config;

    @Test
    void keepsTheDirectionAndFilterOfEachFlow() throws IOException {
        convertText(ONE_FLOW + "topics = orders\neast->harbor.enabled = TRUE\neast->harbor.topics = audit");

        assertThat(selectMirrored("north", "east", "orders", "audit")).containsExactly("orders");
        assertThat(selectMirrored("east", "harbor", "orders", "audit")).containsExactly("audit");
        assertThat(selectMirrored("east", "north", "orders", "audit")).isEmpty();
        assertThat(selectMirrored("north", "harbor", "orders", "audit")).isEmpty();
        assertNote("east.north.TOPIC at harbor is no longer updated");
    }

    @Test
    void excludesWhatMirrorMakerNeverCopiedAndItsOwnTopics() throws IOException {
        convertText(ONE_FLOW);

        assertThat(selectMirrored(
                        "north",
                        "east",
                        "orders",
                        "heartbeats",
                        "east.heartbeats",
                        "mm2-offsets.east.internal",
                        "west.checkpoints.internal",
                        "harbor.east.orders",
                        "north.pole",
                        "__schemas",
                        ".hidden",
                        "orders.east.v1",
                        "orders.replica"))
                .containsExactly("orders", "north.pole");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "'';''",
                "orders.* , audit;.*-dlq",
                ".*;(?i)ORDERS,AUDIT",
                "(orders,audit);''",
                "orders|audit;a[u,x]dit"
            })
    void selectsTheSameTopicsAsMirrorMakersFilter(String include, String exclude) throws IOException {
        String[] names = {"orders", "orders-dlq", "audit", "billing"};
        convertText(ONE_FLOW + "topics=" + include + "\ntopics.exclude=" + exclude);
        try (DefaultTopicFilter filter = new DefaultTopicFilter()) {
            filter.configure(Map.of("topics", include, "topics.exclude", exclude));

            assertThat(selectMirrored("north", "east", names))
                    .isEqualTo(Arrays.stream(names)
                            .filter(filter::shouldReplicateTopic)
                            .toList());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"groups = a", "emit.checkpoints.enabled = false", "consumer.auto.offset.reset = latest"})
    void refusesFlowsThatDifferInASharedSetting(String line) {
        assertThatThrownBy(() -> convertText(ONE_FLOW + "east->north.enabled = true\neast->north." + line))
                .hasMessageContaining("the flows north->east and east->north differ");
    }

    @Test
    void convertsConnectorsAndStrimziResources() throws IOException {
        String connectors = """
                [{"name": "records", "config": {"connector.class": "MirrorSourceConnector", %1$s,
                  "source.cluster.bootstrap.servers": "a:1", "target.cluster.bootstrap.servers": "b:1",
                  "source.cluster.security.protocol": "SSL", "topics": "o.*", "topics.exclude": "old"}},
                 {"connector.class": "MirrorCheckpointConnector", %1$s, "groups": "billing", "topics": ".*"}]
                """.formatted("\"source.cluster.alias\": \"north\", \"target.cluster.alias\": \"east\"");
        String north = "{alias: north, bootstrapServers: 'a:1', tls: {}}";
        String east = "{alias: east, bootstrapServers: 'b:1'}";
        String resource = """
                kind: KafkaMirrorMaker2
                spec:
                  CLUSTERS
                  mirrors:
                    - {FLOW, topicsPattern: o.*, topicsExcludePattern: old, groupsPattern: billing,
                       sourceConnector: {}, checkpointConnector: {}}
                """;
        for (Map.Entry<String, String> file : Map.of(
                        "connectors.json", connectors,
                        "v1.yaml",
                                resource.replace("CLUSTERS", "target: " + east).replace("FLOW", "source: " + north),
                        "v1beta2.yaml",
                                resource.replace("CLUSTERS", "clusters: [" + north + ", " + east + "]")
                                        .replace("FLOW", "sourceCluster: north, targetCluster: east"))
                .entrySet()) {
            convertFile(file.getKey(), file.getValue());

            assertThat(selectMirrored("north", "east", "orders", "old", "audit"))
                    .containsExactly("orders");
            assertThat(selectMirrored("east", "north", "orders")).isEmpty();
            assertThat(List.of("billing", "other"))
                    .filteredOn(config.groups()::isIncluded)
                    .containsExactly("billing");
            assertThat(config.getSite("north").kafkaProperties())
                    .isEqualTo(Map.of("bootstrap.servers", "a:1", "security.protocol", "SSL"));
            assertThat(config.migration().adoptTopics()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"driver app", "-driver", "driver;app", "driver's app"})
    void keepsAGroupIdThatNeedsQuotes(String groupId) throws IOException {
        convertText(ONE_FLOW + "groups = billing, " + groupId);

        assertThat(List.of("billing", groupId, "driver"))
                .filteredOn(config.groups()::isIncluded)
                .containsExactly("billing", groupId);
    }

    @Test
    void excludesCopiesWithAnotherSeparator() throws IOException {
        convertText(ONE_FLOW + "replication.policy.separator = -");

        assertThat(selectMirrored("north", "east", "orders", "east-orders")).containsExactly("orders");
        assertNote("replication.policy.separator '-'");
    }

    @Test
    void namesWhatHasNoEquivalent() throws IOException {
        convertText(ONE_FLOW + """
                replication.policy.class = IdentityReplicationPolicy
                north.consumer.auto.offset.reset = latest
                east.group.id = mirror
                tasks.max = 8
                """);

        assertThat(conversion.ignoredKeys()).containsExactly("east.group.id", "tasks.max");
        assertThat(selectMirrored("north", "east", "orders")).containsExactly("orders");
        assertThat(config.topics().getRule("orders").start()).isEqualTo(StartPosition.LATEST);
        List.of("IdentityReplicationPolicy", "east.group.id").forEach(this::assertNote);
    }

    @Test
    void replacesSecretsWithPlaceholders() throws IOException {
        convertText(ONE_FLOW + """
                security.protocol = SASL_SSL
                east.security.protocol = SSL
                north.sasl.jaas.config = Module required
                  password="SECRET";
                SECRETx0
                east.producer.ssl.key.password = SECRET
                east.ssl.keystore.location = ${vault:SECRET}
                harbor.sasl.oauthbearer.token.endpoint.url = https://user:SECRET@login.example
                harbor.plugin.token = SECRET
                """);

        assertThat(conversion.toString()).doesNotContain("SECRET");
        assertThat(config.getSite("north").kafkaProperties())
                .containsEntry("security.protocol", "SASL_SSL")
                .containsEntry("sasl.jaas.config", "${env:NORTH_SASL_JAAS_CONFIG}");
        assertThat(config.getSite("east").kafkaProperties()).containsEntry("security.protocol", "SSL");
        assertNote("EAST_SSL_KEY_PASSWORD");
    }

    @Test
    void ignoresAByteOrderMarkAndWindowsLineEnds() throws IOException {
        convertText(ONE_FLOW);
        Conversion expected = conversion;
        convertText("\uFEFF" + ONE_FLOW.replace("\n", " \r\n"));

        assertThat(conversion).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "clusters =;must list the sites",
                "clusters = north, e.ast;site name 'e.ast'",
                "clusters = north, east, west;west.bootstrap.servers",
                "north->east.enabled = false;no flow is enabled",
                "north->east.enabled = yes;true or false",
                "topics = *;regular expressions",
                "replication.policy.separator =;is empty",
                "topic.filter.class = a.B;has no equivalent",
                "north->east.transforms = mask;has no equivalent",
                "replication.factor = three;must be an integer"
            })
    void namesTheCauseOfARejection(String line, String message) {
        assertThatThrownBy(() -> convertText(ONE_FLOW + line))
                .isInstanceOf(InvalidConfigException.class)
                .hasMessageContaining(message);
    }

    private void convertText(String text) throws IOException {
        convertFile("mm2.properties", text);
    }

    private void convertFile(String name, String text) throws IOException {
        conversion = ConfigConverter.convertFiles(List.of(Files.writeString(directory.resolve(name), text)));
        config = ConfigReader.parse(conversion.yaml(), directory.resolve("sitemirror.yaml"), null);
    }

    private List<String> selectMirrored(String origin, String target, String... topics) {
        return Arrays.stream(topics)
                .filter(topic -> config.hasFlow(origin, target, topic)
                        && TopicNames.findExclusion(config, origin, topic).isEmpty())
                .toList();
    }

    private void assertNote(String text) {
        assertThat(conversion.notes()).anyMatch(note -> note.contains(text));
    }
}
