package io.sitemirror.worker.coordination;

import io.sitemirror.worker.config.MirrorConfig;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/**
 * Digests of the configuration sections on which all sites must agree. Addresses, Kafka client properties and TLS
 * settings are left out: they may differ between sites, and they hold the secrets.
 */
final class ConfigDigests {
    private ConfigDigests() {}

    /** Returns a digest by section name. */
    static Map<String, Long> computeDigests(MirrorConfig config) {
        Map<String, List<Object>> links = new TreeMap<>();
        config.links()
                .forEach((name, link) -> links.put(
                        name,
                        List.of(
                                link.site(),
                                new TreeSet<>(link.peers()),
                                link.budget().bitsPerSecond())));
        return Map.of(
                "sites",
                computeDigest(new TreeSet<>(config.sites().keySet())),
                "links",
                computeDigest(links),
                "flows",
                computeDigest(String.valueOf(config.flows())),
                "topics",
                computeDigest(config.topics()),
                "groups",
                computeDigest(config.groups()),
                "replication",
                computeDigest(config.replication()));
    }

    /** Returns the sorted names of the sections that both sides know and that differ. */
    static List<String> findDifferences(Map<String, Long> local, Map<String, Long> remote) {
        return local.keySet().stream()
                .filter(section ->
                        remote.containsKey(section) && !remote.get(section).equals(local.get(section)))
                .sorted()
                .toList();
    }

    private static long computeDigest(Object section) {
        return UUID.nameUUIDFromBytes(section.toString().getBytes(StandardCharsets.UTF_8))
                .getLeastSignificantBits();
    }
}
