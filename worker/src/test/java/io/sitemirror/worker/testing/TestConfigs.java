package io.sitemirror.worker.testing;

import io.sitemirror.worker.config.ConfigReader;
import io.sitemirror.worker.config.MirrorConfig;
import java.nio.file.Path;

/** Configurations for tests, parsed from YAML so that new settings take their defaults. */
public final class TestConfigs {
    private TestConfigs() {}

    /** Parses a complete configuration as the site {@code north} reads it. */
    public static MirrorConfig parse(String yaml) {
        return parse(yaml, "north");
    }

    public static MirrorConfig parse(String yaml, String site) {
        return ConfigReader.parse(yaml, Path.of("sitemirror.yaml"), site);
    }

    /** Returns north, east and harbor with unused loopback addresses and no TLS, plus {@code additionalYaml}. */
    public static MirrorConfig createThreeSites(String additionalYaml) {
        return parse("""
                sites:
                  north: {bootstrap.servers: "127.0.0.1:1", workers: ["127.0.0.1:11"]}
                  east: {bootstrap.servers: "127.0.0.1:2", workers: ["127.0.0.1:12"]}
                  harbor: {bootstrap.servers: "127.0.0.1:3", workers: ["127.0.0.1:13"]}
                tls: {enabled: false}
                """ + additionalYaml);
    }

    public static MirrorConfig createSites(String... names) {
        StringBuilder yaml = new StringBuilder("tls: {enabled: false}\nsites:\n");
        for (int index = 0; index < names.length; index++) {
            yaml.append("  %s: {bootstrap.servers: \"127.0.0.1:%d\", workers: [\"127.0.0.1:%d\"]}\n"
                    .formatted(names[index], 1 + index, 11 + index));
        }
        return parse(yaml.toString());
    }
}
