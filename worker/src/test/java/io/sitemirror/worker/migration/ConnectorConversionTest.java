package io.sitemirror.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.config.ConfigReader;
import io.sitemirror.worker.config.InvalidConfigException;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.migration.ConfigConverter.Conversion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Converts Kafka Connect's connectors and Strimzi's resources, each in a file of its own. */
class ConnectorConversionTest {
    private static final String CLUSTERS = """
            source.cluster.alias: north, source.cluster.bootstrap.servers: 'a:1',
            target.cluster.alias: east, target.cluster.bootstrap.servers: 'b:1'""";

    @TempDir
    private Path directory;

    private Conversion conversion;
    private MirrorConfig config;

    @Test
    void notesThatNoGroupIsMirroredWithoutACheckpointConnector() throws IOException {
        convertDocuments(createConnector("Source", "topics: orders"));

        assertThat(config.groups().isIncluded("billing")).isFalse();
        assertNote("No group is mirrored");
    }

    @Test
    void combinesTheFilesOfAllConnectors() throws IOException {
        convertDocuments(
                createConnector("Checkpoint", "groups: billing, topics: orders"),
                createConnector("Source", "topics: 'o.*', topics.exclude: '.*-dlq'"),
                createConnector("Source", "topics: 'scans.*'"));

        assertThat(List.of("orders", "orders-dlq", "scans-dlq", "audit"))
                .filteredOn(topic -> config.hasFlow("north", "east", topic))
                .containsExactly("orders", "scans-dlq");
        assertThat(List.of("billing", "other"))
                .filteredOn(config.groups()::isIncluded)
                .containsExactly("billing");
        assertNote("whatever 'topics' of the MirrorCheckpointConnector selects");
        assertThat(conversion.notes()).noneMatch(note -> note.contains("No group"));
    }

    @Test
    void refusesCheckpointConnectorsThatSelectDifferentGroups() {
        assertThatThrownBy(() -> convertDocuments(
                        createConnector("Source", "topics: orders"),
                        createConnector("Checkpoint", "groups.exclude: billing"),
                        createConnector("Checkpoint", "groups: billing")))
                .hasMessageContaining("select different groups");
    }

    @Test
    void notesAConnectorOfAnotherClass() throws IOException {
        convertDocuments(createConnector("Source", "topics: orders"), createConnector("Custom", "topics: scans"));

        assertNote("MirrorCustomConnector is not converted");
    }

    @Test
    void startsAtTheEndOnlyIfTheMostSpecificKeySaysSo() throws IOException {
        String keys = "consumer.auto.offset.reset: %s, source.consumer.auto.offset.reset: %s";
        convertDocuments(createConnector("Source", keys.formatted("latest", "earliest")));
        assertThat(config.topics().rules()).isEmpty();

        convertDocuments(createConnector("Source", keys.formatted("earliest", "latest")));
        assertThat(config.topics().rules()).hasSize(1);
        assertNote("a new copy omits the records");
    }

    @Test
    void trimsAnAliasAsKafkaDoes() throws IOException {
        convertDocuments(createConnector("Source", "topics: orders").replace("alias: north", "alias: ' north '"));

        assertThat(config.hasFlow("north", "east", "orders")).isTrue();
    }

    @Test
    void refusesTheTransformOfASecondConnector() {
        assertThatThrownBy(() -> convertDocuments(
                        createConnector("Source", "topics: orders"), createConnector("Source", "transforms: mask")))
                .hasMessageContaining("'north->east#2.transforms' has no equivalent");
    }

    @Test
    void convertsAKafkaConnectorResourceAndNotesThatItIsPaused() throws IOException {
        convertDocuments(
                "{kind: KafkaConnector, spec: {class: MirrorSourceConnector, state: paused, config: {%s, topics: orders}}}"
                        .formatted(CLUSTERS));

        assertThat(config.hasFlow("north", "east", "orders")).isTrue();
        assertNote("paused or stopped");
    }

    @Test
    void convertsResourcesWhoseConnectClustersShareATarget() throws IOException {
        convertDocuments(createResource("north", "config: {}"), createResource("harbor", "config: {}"));

        assertThat(config.hasFlow("north", "east", "orders")).isTrue();
        assertThat(config.hasFlow("harbor", "east", "orders")).isTrue();
    }

    @Test
    void refusesResourcesThatConnectDifferentlyToOneCluster() {
        assertThatThrownBy(() ->
                        convertDocuments(createResource("north", "tls: {}"), createResource("north", "config: {}")))
                .hasMessageContaining("differ in 'north.security.protocol'");
    }

    @Test
    void convertsOauthAndNamesTheRemainingFields() throws IOException {
        assertThat(
                        convertAuthentication(
                                "type: oauth, clientId: mirror, tokenEndpointUri: 'https://login.example/token', clientSecret: {secretName: a, key: b}, audience: kafka"))
                .containsEntry("security.protocol", "SASL_SSL")
                .containsEntry("sasl.mechanism", "OAUTHBEARER")
                .containsEntry("sasl.oauthbearer.token.endpoint.url", "https://login.example/token")
                .containsEntry("sasl.oauthbearer.client.credentials.client.id", "mirror")
                .containsKeys("sasl.login.callback.handler.class", "sasl.oauthbearer.client.credentials.client.secret");
        List.of("'authentication.audience' of north", "allowed.urls", "'authentication.clientSecret'")
                .forEach(this::assertNote);
    }

    @Test
    void convertsCustomSaslWithoutPrintingItsLogin() throws IOException {
        assertThat(
                        convertAuthentication(
                                "type: custom, sasl: true, config: {sasl.mechanism: AWS_MSK_IAM, sasl.jaas.config: SECRET, sasl.client.callback.handler.class: example.Handler}"))
                .containsEntry("security.protocol", "SASL_SSL")
                .containsEntry("sasl.mechanism", "AWS_MSK_IAM")
                .containsEntry("sasl.client.callback.handler.class", "example.Handler");
        assertThat(conversion.toString()).doesNotContain("SECRET");
        assertNote("names a plug-in");
    }

    @Test
    void convertsAClientCertificate() throws IOException {
        assertThat(convertAuthentication("type: tls, certificateAndKey: {secretName: a}"))
                .containsEntry("security.protocol", "SSL")
                .containsKeys("ssl.keystore.key", "ssl.keystore.certificate.chain", "ssl.truststore.certificates");
    }

    @Test
    void refusesAnUnknownAuthenticationType() {
        assertThatThrownBy(() -> convertAuthentication("type: kerberos"))
                .isInstanceOf(InvalidConfigException.class)
                .hasMessageContaining("'authentication.type' of north is 'kerberos'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "type: scram-sha-512, username: 'CN=\"mirror\"', passwordSecret: {secretName: a}",
                "type: plain, username: mirror",
                "type: oauth, tokenEndpointUri: 'https://login.example/token'",
                "type: custom, sasl: true, config: {sasl.mechanism: GSSAPI}"
            })
    void writesALoginThatItsSiteAccepts(String authentication) throws IOException {
        convertAuthentication(authentication);
        String yaml = conversion
                .yaml()
                .replace("${env:NORTH_SASL_JAAS_CONFIG}", "example.LoginModule required;")
                .replaceAll("\\$\\{env:\\w+}", "value");

        assertThat(ConfigReader.parse(yaml, directory.resolve("sitemirror.yaml"), "north")
                        .getSite("north")
                        .kafkaProperties())
                .hasEntrySatisfying(
                        "sasl.jaas.config", login -> assertThat(login).contains("LoginModule required"));
    }

    private Map<String, String> convertAuthentication(String fields) throws IOException {
        convertDocuments(createResource(
                "north", "tls: {trustedCertificates: [{secretName: ca}]}, authentication: {" + fields + "}"));
        return config.getSite("north").kafkaProperties();
    }

    private static String createConnector(String kind, String settings) {
        return "{name: test, config: {connector.class: Mirror%sConnector, %s, %s}}".formatted(kind, CLUSTERS, settings);
    }

    private static String createResource(String source, String sourceFields) {
        return """
                kind: KafkaMirrorMaker2
                spec:
                  clusters:
                    - {alias: %1$s, bootstrapServers: '%1$s:1', %2$s}
                    - {alias: east, bootstrapServers: 'east:1', config: {group.id: %1$s-mirror}}
                  mirrors:
                    - {sourceCluster: %1$s, targetCluster: east, sourceConnector: {}, checkpointConnector: {}}
                """.formatted(source, sourceFields);
    }

    private void convertDocuments(String... documents) throws IOException {
        List<Path> files = new ArrayList<>();
        for (String document : documents) {
            files.add(Files.writeString(directory.resolve(files.size() + ".yaml"), document));
        }
        conversion = ConfigConverter.convertFiles(files);
        config = ConfigReader.parse(conversion.yaml(), directory.resolve("sitemirror.yaml"), null);
    }

    private void assertNote(String text) {
        assertThat(conversion.notes()).anyMatch(note -> note.contains(text));
    }
}
