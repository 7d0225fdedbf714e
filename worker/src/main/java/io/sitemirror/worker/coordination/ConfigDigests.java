package io.sitemirror.worker.coordination;

import io.sitemirror.worker.config.CopyOverride;
import io.sitemirror.worker.config.FlowConfig;
import io.sitemirror.worker.config.GroupsConfig;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.NamePattern;
import io.sitemirror.worker.config.ReplicationConfig;
import io.sitemirror.worker.config.RouteConfig;
import io.sitemirror.worker.config.TopicRule;
import io.sitemirror.worker.config.TopicsConfig;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * Digests of the configuration sections on which all sites must agree. Addresses, Kafka client properties and TLS
 * settings are left out: they may differ between sites, and they hold the secrets.
 */
final class ConfigDigests {
    private ConfigDigests() {}

    /**
     * Returns a digest by section name. Where the digest depends on a release's settings, a slash and a digest of their names
     * follow, so that only releases with the same settings compare it. A further number counts the changes of its defaults.
     */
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
                "lost-sites",
                computeDigest(new TreeSet<>(config.lostSites())),
                "links",
                computeDigest(links),
                createKey("flows", FlowConfig.class),
                computeDigest(String.valueOf(convertFlows(config.flows()))),
                createKey("topics", TopicsConfig.class),
                computeDigest(convertTopics(config.topics())),
                createKey("groups", GroupsConfig.class),
                computeDigest(convertGroups(config.groups())),
                createKey("replication", ReplicationConfig.class) + "/2",
                computeDigest(config.replication()),
                createKey("routes", RouteConfig.class),
                computeDigest(new TreeMap<>(config.routes())));
    }

    /** Returns the sorted names of the sections that both sides know and that differ. */
    static List<String> findDifferences(Map<String, Long> local, Map<String, Long> remote) {
        return local.keySet().stream()
                .filter(section ->
                        remote.containsKey(section) && !remote.get(section).equals(local.get(section)))
                .map(section -> StringUtils.substringBefore(section, '/'))
                .sorted()
                .toList();
    }

    /** Replaces the patterns that may contain the local site's name by templates. Both ends of a flow apply an inclusion, so it may not. */
    private static TopicsConfig convertTopics(TopicsConfig topics) {
        return new TopicsConfig(
                topics.include(),
                convertPatterns(topics.exclude()),
                topics.rules().stream()
                        .map(rule -> new TopicRule(
                                rule.pattern().toTemplate(), rule.priority(), rule.paused(), rule.start()))
                        .toList(),
                topics.overrides().stream()
                        .map(override ->
                                new CopyOverride(override.pattern().toTemplate(), override.sites(), override.configs()))
                        .toList());
    }

    private static GroupsConfig convertGroups(GroupsConfig groups) {
        return new GroupsConfig(
                groups.include(),
                convertPatterns(groups.exclude()),
                groups.owners(),
                groups.maxOverlap(),
                groups.latest(),
                groups.copyMetadata(),
                groups.activityTimeout(),
                groups.subscriptions());
    }

    private static @Nullable List<FlowConfig> convertFlows(@Nullable List<FlowConfig> flows) {
        return flows == null
                ? null
                : flows.stream()
                        .map(flow ->
                                new FlowConfig(flow.from(), flow.to(), flow.include(), convertPatterns(flow.exclude())))
                        .toList();
    }

    private static List<NamePattern> convertPatterns(List<NamePattern> patterns) {
        return patterns.stream().map(NamePattern::toTemplate).toList();
    }

    private static String createKey(String section, Class<?> type) {
        return section + "/" + Integer.toHexString(listSettings(type).toList().hashCode());
    }

    private static Stream<String> listSettings(Type type) {
        if (type instanceof ParameterizedType container) {
            return Arrays.stream(container.getActualTypeArguments()).flatMap(ConfigDigests::listSettings);
        }
        return type instanceof Class<?> section && section.isRecord()
                ? Arrays.stream(section.getRecordComponents())
                        .flatMap(setting ->
                                Stream.concat(Stream.of(setting.getName()), listSettings(setting.getGenericType())))
                : Stream.empty();
    }

    private static long computeDigest(Object section) {
        return UUID.nameUUIDFromBytes(section.toString().getBytes(StandardCharsets.UTF_8))
                .getLeastSignificantBits();
    }
}
