package io.sitemirror.worker.coordination;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.ConfigReader;
import io.sitemirror.worker.testing.TestConfigs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigDigestsTest {
    /** A worker whose digest differs from its leader's gets no shards, which would stop a rolling upgrade. */
    @Test
    void defaultFileOfTheLastReleaseIsNoMismatch() {
        Map<String, Long> releasedDigests = Map.of(
                "flows/93786184", -7374778098427891523L,
                "groups/8e34cc67", -6638689738557753463L,
                "links", -5078998355442734789L,
                "lost-sites", -5649762005003695666L,
                "replication/3dd613e6", -5980970681176997787L,
                "routes/ded06ccc", -5078998355442734789L,
                "sites", -5529335065945633741L,
                "topics/eb3e4c5e", -5271833415964277200L);

        assertThat(ConfigDigests.findDifferences(
                        ConfigDigests.computeDigests(TestConfigs.createThreeSites("")), releasedDigests))
                .isEmpty();
    }

    @Test
    void releaseWithFewerSettingsIsNoMismatch() {
        Map<String, Long> local = ConfigDigests.computeDigests(TestConfigs.createThreeSites(""));
        Map<String, Long> firstRelease = Map.of(
                "groups",
                UUID.nameUUIDFromBytes("GroupsConfig[include=[.*], exclude=[], owners=[]]".getBytes(UTF_8))
                        .getLeastSignificantBits());

        assertThat(ConfigDigests.findDifferences(local, firstRelease)).isEmpty();
        assertThat(ConfigDigests.findDifferences(firstRelease, local)).isEmpty();
    }

    /** A target applies its own filter too, so no topic would pass an inclusion that differs. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "topics: {exclude: ['${site}-local']} | 0",
                "topics: {rules: [{pattern: '${site}-local', paused: true}]} | 0",
                "topics: {overrides: [{pattern: '${site}-local', configs: {retention.ms: 1000}}]} | 0",
                "groups: {exclude: ['${site}-local']} | 0",
                "flows: [{from: north, to: east, exclude: ['${site}-local']}] | 0",
                "topics: {include: ['${site}-orders']} | 1",
                "groups: {owners: [{pattern: billing, site: '${site}'}]} | 1"
            })
    void siteNameIsAMismatchOnlyWhereSitesMustAgree(String section, int expectedCount, @TempDir Path directory)
            throws IOException {
        Path file = Files.writeString(directory.resolve("sitemirror.yaml"), """
   sites:
     north: {bootstrap.servers: '127.0.0.1:1', workers: ['127.0.0.1:2']}
     east: {bootstrap.servers: '127.0.0.1:3', workers: ['127.0.0.1:4']}
   tls: {enabled: false}
   """ + section);

        assertThat(ConfigDigests.findDifferences(
                        ConfigDigests.computeDigests(ConfigReader.read(file, "north")),
                        ConfigDigests.computeDigests(ConfigReader.read(file, "east"))))
                .hasSize(expectedCount);
    }
}
