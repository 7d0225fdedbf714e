package io.sitemirror.worker.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.testing.TestConfigs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigReaderTest {
    private static final String EXAMPLE = """
            sites:
              north:  {bootstrap.servers: "kafka.north.example:9092",  workers: ["mirror.north.example:7400"]}
              east:   {bootstrap.servers: "kafka.east.example:9092",   workers: ["mirror.east.example:7400"]}
              harbor: {bootstrap.servers: "kafka.harbor.example:9092", workers: ["mirror.harbor.example:7400"]}
            links:
              harbor-uplink: {site: harbor, peers: [north, east], budget: 400Mbit}
            tls: {ca: ca.pem, certificate: "${site}.pem", key: site-key.pem}
            """;

    @TempDir
    private Path directory;

    @Test
    void readsExampleWithDefaults() throws IOException {
        MirrorConfig config = read(EXAMPLE);

        assertThat(config.sites().keySet()).containsExactly("north", "east", "harbor");
        assertThat(config.getSite("east").workers()).containsExactly(new HostPort("mirror.east.example", 7400));
        assertThat(config.links().values())
                .containsExactly(new LinkConfig("harbor", List.of("north", "east"), new BitRate(400_000_000), null));
        assertThat(config.tls().certificate()).isEqualTo(directory.resolve("north.pem"));
        assertThat(config.topics().isIncluded("orders")).isTrue();
        assertThat(config.topics().getRule("orders")).isEqualTo(TopicRule.DEFAULT);
    }

    @Test
    void ignoresLineEndingsByteOrderMarkAndLetterCase() throws IOException {
        String typed = "\uFEFF"
                + EXAMPLE.replace("\n", "  \r\n")
                        .replace("budget: 400Mbit", "Budget: 400 Mbps")
                        .replace("[north, east]", "[North, EAST]")
                        .replace("sites:", "SITES:");

        assertThat(read(typed)).isEqualTo(read(EXAMPLE));
        Path utf16File = Files.writeString(directory.resolve("utf16.yaml"), EXAMPLE, StandardCharsets.UTF_16);
        assertThat(ConfigReader.read(utf16File, "NORTH")).isEqualTo(read(EXAMPLE));
    }

    @Test
    void appliesFirstMatchingTopicRule() {
        TopicsConfig topics = TestConfigs.createThreeSites("""
                topics:
                  exclude: tmp-.*
                  rules:
                    - {pattern: billing.*, priority: 10, start: "2027-01-01T00:00:00Z"}
                    - {pattern: .*, paused: yes}
                """).topics();

        assertThat(topics.isIncluded("tmp-1")).isFalse();
        assertThat(topics.getRule("billing-eu"))
                .isEqualTo(
                        new TopicRule(new NamePattern("billing.*"), 10, false, new StartPosition(1_798_761_600_000L)));
        assertThat(topics.getRule("orders").paused()).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            budget:         | budgte:                | line 6: links.harbor-uplink.budgte: unknown key 'budgte'; did you mean 'budget'?
            bootstrap.servers | bootstrap.server     | line 2: sites.north.bootstrap.server: unknown key 'bootstrap.server'; did you mean 'bootstrap.servers'?
            [north, east]   | [north, eats]          | unknown site 'eats'; did you mean 'east'?
            [north, east]   | [north, harbor]        | not 'harbor' itself
            [north, east]   | [north, north]         | are joined twice
            400Mbit         | 400                    | line 6: links.harbor-uplink.budget: expected a rate
            `east:  `       | north:                 | line 3: sites.north: duplicate key, first set on line 2
            `ca: ca.pem, `  | ``                     | line 7: tls: set 'ca', 'certificate' and 'key'
            example:7400    | example                | expected HOST:PORT
            example:9092    | example                | expected HOST:PORT
            links:          | @links:                | starts with this character needs quotes
            links:          | links: [               | invalid YAML
            """)
    void namesLineAndCause(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> read(EXAMPLE.replace(original, replacement)))
                .isInstanceOf(InvalidConfigException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void expandsOnlyLocalSecretsAndNeverPrintsThem() throws IOException {
        Files.writeString(directory.resolve("north.secret"), "s3cr$t\r\n");
        MirrorConfig config = read(EXAMPLE.replace("north:  {", "north: {ssl.key.password: '${file:north.secret}', ")
                .replace("east:   {", "east: {ssl.key.password: '${file:absent.secret}', "));

        assertThat(config.getSite("north").kafkaProperties()).containsEntry("ssl.key.password", "s3cr$t");
        assertThat(config.toString()).doesNotContain("s3cr$t");
        for (String malformedEntry :
                List.of("ssl.key.password: \"s3cret, ", "ssl.key.password=s3cret, ", "ssl.key.password:s3cret, ")) {
            assertThatThrownBy(() -> read(EXAMPLE.replace("north:  {", "north: {" + malformedEntry)))
                    .isInstanceOf(InvalidConfigException.class)
                    .hasMessageNotContaining("s3cret");
        }
    }

    @Test
    void readsAddressMap() throws IOException {
        MirrorConfig config =
                read(EXAMPLE.replace("north:  {", "north: {address-map: {'10.0.0.1:7400': 'gateway:7500'}, "));

        assertThat(config.getSite("north").addressMap())
                .containsEntry(new HostPort("10.0.0.1", 7400), new HostPort("gateway", 7500));
    }

    @Test
    void refusesPatternsThatWouldSilentlyMatchNothing() throws IOException {
        assertThatThrownBy(() -> read(EXAMPLE + "topics:\n  exclude: payroll, audit"))
                .hasMessageContaining("line 9: topics.exclude: expected a list in brackets");
        assertThatThrownBy(() -> read(EXAMPLE + "topics:\n  exclude: [payroll,\u00A0audit]"))
                .hasMessageContaining("line 9, column 21: found a no-break space");

        TopicsConfig topics = read(EXAMPLE + "topics:\n  exclude: tmp-.{1,3} # 3\u00A0characters")
                .topics();
        assertThat(topics.isIncluded("tmp-12")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "topics:\n  exclude:\n    - audit\n     - salaries",
                "groups:\n  exclude:\n    - audit\n     - salaries",
                "topics:\n  exclude:\n    - a, b",
                "topics:\n  exclude: |\n    a\n    b",
                "topics:\n  exclude:\n    -",
                "topics:\n  exclude:",
                "topics:\n  exclude:\n    -salaries",
                "groups:\n  exclude:\n    -payroll",
                "flows:",
                "topics: {exclude: [pii secret]}",
                "topics: {exclude: ['a, b']}",
                "topics: {exclude: [a;b]}",
                "topics: {exclude: [pii-*]}",
                "topics: {exclude: ['/pii/']}",
                "topics: {exclude: ['pii\\\\.eu']}",
                "flows: [{from: north, to: east, exclude: ['a | b']}]"
            })
    void refusesAFilterThatCannotMeanWhatItSays(String section) {
        assertThatThrownBy(() -> read(EXAMPLE + section))
                .isInstanceOf(InvalidConfigException.class)
                .hasMessageFindingMatch("line (8|9|10): (topics|groups|flows)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(?i)PII.*",
                "^pii\\.(eu|us)-\\d*$",
                "[a-z]{1,3}[^,; ]+",
                "(?!x)(?<name>\\p{Lower}+)\\..*",
                "\\Qpii.eu\\E-1|${site}"
            })
    void acceptsRegularExpressionSyntax(String pattern) throws IOException {
        assertThat(read(EXAMPLE + "topics: {exclude: ['" + pattern + "']}")
                        .topics()
                        .isIncluded("pii.eu-1"))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"*s3cret", "!s3cret", "!s3cret!x", "!!s3cret", "&s3cret", "a,s3cret", "\"\\Us3cret00\""})
    void refusesAnUnquotedSecretWithoutPrintingIt(String password) {
        assertThatThrownBy(() -> read(EXAMPLE.replace("north:  {", "north: {ssl.key.password: " + password + " , ")))
                .hasMessageContaining("line 2")
                .hasMessageNotContaining("s3cret");
    }

    @Test
    void namesAMissingLoginModule() {
        assertThatThrownBy(() -> read(EXAMPLE.replace("north:  {", "north: {security.protocol: SASL_SSL, ")))
                .hasMessageContaining("SASL needs the key 'sasl.jaas.config'");
    }

    @Test
    void namesAMarkdownCodeFence() {
        assertThatThrownBy(() -> read("```yaml\n" + EXAMPLE)).hasMessageContaining("Markdown code fences");
    }

    @Test
    void refusesOtherEncodings() throws IOException {
        Path file =
                Files.writeString(directory.resolve("latin1.yaml"), EXAMPLE + "# Zürich", StandardCharsets.ISO_8859_1);

        assertThatThrownBy(() -> ConfigReader.read(file, "north")).hasMessageContaining("expected YAML text in UTF-8");
    }

    @Test
    void refusesOversizedFile() {
        assertThatThrownBy(() -> read(EXAMPLE + "#".repeat(2 << 20)))
                .hasMessageContaining("exceeds the limit of 1048576 bytes");
    }

    @Test
    void validatesAPatternWithTheSiteNameWithoutALocalSite() {
        MirrorConfig config = ConfigReader.parse(
                EXAMPLE + "topics: {exclude: ['${site}-local']}", directory.resolve("sitemirror.yaml"), null);

        assertThat(config.topics().exclude().get(0).toTemplate()).hasToString("${site}-local");
    }

    private MirrorConfig read(String yaml) throws IOException {
        return ConfigReader.read(Files.writeString(directory.resolve("sitemirror.yaml"), yaml), "north");
    }

    @Test
    void lostSiteRemainsAnOriginOfFlows() throws IOException {
        MirrorConfig config = read(EXAMPLE + "lost-sites: [west]\nflows: [{from: West, to: east}]");

        assertThat(config.getOtherSites("east")).containsExactly("north", "harbor");
        assertThat(config.getOrigins("east")).containsExactly("north", "harbor", "west");
        assertThat(config.hasFlow("west", "east", "orders")).isTrue();
        assertThatThrownBy(() -> read(EXAMPLE + "lost-sites: [west]\nflows: [{from: east, to: west}]"))
                .hasMessageContaining("unknown site 'west'");
        assertThatThrownBy(() -> read(EXAMPLE + "lost-sites: [North]"))
                .hasMessageContaining("site 'North' is in both 'sites' and 'lost-sites'");
    }
}
