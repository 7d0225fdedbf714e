package io.sitemirror.worker.migration;

import io.sitemirror.worker.config.ConfigReader;
import io.sitemirror.worker.config.InvalidConfigException;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.migration.FlowConverter.Filter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.representer.Representer;

/** Converts a MirrorMaker 2 configuration, or refuses one whose selection of data has no equivalent. */
public final class ConfigConverter {
    /** Any other key may be a line of a multi-line secret whose continuation backslash is missing. */
    private static final Pattern PRINTABLE_KEY = Pattern.compile("[\\w>#-]+(\\.[\\w-]+)+|[a-z]{1,16}");

    /** YAML needs no quotes for these, but the configuration reader would take them for a malformed list. */
    private static final Pattern AMBIGUOUS_TEXT = Pattern.compile("^-|[,;]|[^!-~]");

    private static final Pattern STATE_NAME_KEY = Pattern.compile(
            "(.*\\.)?(offset\\.storage\\.topic|group\\.id|(source|target)\\.cluster\\.alias)|(.*->[^.]*\\.)?name");
    private static final Pattern TRANSFORM_KEY = Pattern.compile("(.*\\.)?transforms");

    /**
     * A valid configuration file.
     *
     * @param notes what the operator must do or know, each on one line
     * @param ignoredKeys the keys that had no effect on the result
     */
    public record Conversion(String yaml, List<String> notes, List<String> ignoredKeys) {}

    private final MirrorMakerProperties properties;
    private final List<String> aliases;
    private final List<FlowConverter> flows;

    private ConfigConverter(MirrorMakerProperties properties) {
        this.properties = properties;
        aliases = MirrorMakerProperties.splitList(properties.getValue("", "clusters", ""));
        try {
            MirrorConfig.validateSiteNames(aliases);
        } catch (IllegalArgumentException e) {
            throw properties.createError(
                    "'clusters' must list the sites, as in a file for connect-mirror-maker.sh (the name of a Connect or Strimzi file must end in .json or .yaml): "
                            + e.getMessage());
        }
        flows = new ArrayList<>();
        for (String source : aliases) {
            aliases.stream()
                    .filter(target -> !target.equals(source))
                    .forEach(target -> flows.addAll(FlowConverter.findEnabledFlows(properties, source, target)));
        }
        if (flows.isEmpty()) {
            throw properties.createError("no flow is enabled; expected a line such as '" + aliases.get(0) + "->"
                    + aliases.get(1) + ".enabled = true'");
        }
    }

    /** Converts {@code files}, or throws {@link InvalidConfigException}. */
    public static Conversion convertFiles(List<Path> files) {
        Conversion conversion = new ConfigConverter(MirrorMakerProperties.read(files)).convertProperties();
        ConfigReader.parse(conversion.yaml(), Path.of(files.get(0) + " (converted)"), null);
        return conversion;
    }

    private Conversion convertProperties() {
        properties.addNote(
                "Replace each site's 'workers' address, provide the 'tls' files, and add 'links' to limit bandwidth.");
        Map<String, Object> sites = new LinkedHashMap<>();
        aliases.forEach(alias -> sites.put(alias, new SiteConverter(properties).convertSite(alias)));
        Map<String, Object> document = new LinkedHashMap<>();
        document.put("sites", sites);
        document.put("tls", new TreeMap<>(Map.of("ca", "ca.pem", "certificate", "site.pem", "key", "site-key.pem")));
        document.put("flows", flows.stream().map(this::convertFlow).toList());
        document.put("topics", convertTopics());
        document.put("groups", convertGroups());
        document.put("replication", convertReplication());
        document.put(
                "migration",
                new TreeMap<>(Map.of("adopt-topics", properties.isDedicatedMode(), "compatibility-topics", false)));
        properties.addNote(
                properties.isDedicatedMode()
                        ? "'adopt-topics' continues the existing remote topics once MirrorMaker 2 has stopped."
                        : "To continue the existing remote topics, list each flow's connector name, Connect group and offset topic in 'migration.connectors', and set 'adopt-topics'. Add any certificates and credentials that the Connect workers provided.");
        properties.addNote("Set 'compatibility-topics' if applications call RemoteClusterUtils.");
        List<String> ignoredKeys = listIgnoredKeys();
        DumperOptions options = new DumperOptions();
        options.setDefaultFlowStyle(DumperOptions.FlowStyle.BLOCK);
        options.setDereferenceAliases(true);
        options.setSplitLines(false);
        Representer representer = new Representer(options) {
            @Override
            protected Node representScalar(Tag tag, String value, DumperOptions.@Nullable ScalarStyle style) {
                boolean quoted =
                        tag.equals(Tag.STR) && AMBIGUOUS_TEXT.matcher(value).find();
                return super.representScalar(tag, value, quoted ? DumperOptions.ScalarStyle.SINGLE_QUOTED : style);
            }
        };
        return new Conversion(new Yaml(representer, options).dump(document), properties.getNotes(), ignoredKeys);
    }

    private Map<String, Object> convertFlow(FlowConverter flow) {
        flows.stream()
                .filter(next ->
                        next.source().equals(flow.target()) && !next.target().equals(flow.source()))
                .forEach(next -> properties.addNote(
                        "Copies are not copied again: %2$s.%1$s.TOPIC at %3$s is no longer updated. A flow from %1$s to %3$s provides %1$s.TOPIC."
                                .formatted(flow.source(), flow.target(), next.target())));
        Map<String, Object> section = new LinkedHashMap<>();
        section.put("from", flow.source());
        section.put("to", flow.target());
        section.putAll(toSection(flow.convertTopicFilter(flows.stream()
                .filter(upstream -> upstream.target().equals(flow.source()))
                .map(FlowConverter::source)
                .toList())));
        return section;
    }

    private Map<String, Object> convertTopics() {
        Map<String, Object> section = new LinkedHashMap<>();
        section.put("exclude", List.of("heartbeats", "__.*", "\\..*", ".*[-.]internal"));
        properties.addNote(
                "Topics that end in '-internal' or '.internal' are excluded, as by MirrorMaker 2 before Kafka 4.0. Remove that pattern to mirror them.");
        properties.addNote(
                "Kafka Connect's config, offset and status topics are mirrored only if 'topics.include' has their exact names.");
        if (getCommonValue(FlowConverter::startsAtLatest, "'auto.offset.reset'")) {
            section.put("rules", List.of(new TreeMap<>(Map.of("pattern", ".*", "start", "latest"))));
            properties.addNote(
                    "'auto.offset.reset' was 'latest', so a new copy omits the records that its origin already has. Remove the rule with 'start: latest' to copy them.");
        }
        return section;
    }

    private Map<String, Object> convertGroups() {
        Filter filter = getCommonValue(
                FlowConverter::convertGroupFilter,
                "'groups', 'groups.exclude' or 'emit.checkpoints.enabled' (false without a MirrorCheckpointConnector)");
        properties.addNote(
                filter.include().isEmpty()
                        ? "No group is mirrored, so no consumer can fail over: the input has no enabled MirrorCheckpointConnector, or it selects no group. Name that connector's file in the same command, or list the groups in 'groups.include'."
                        : "Positions of mirrored groups are sent to all sites, also against the direction of a flow, so that groups can move back.");
        return toSection(filter);
    }

    private <T> T getCommonValue(Function<FlowConverter, T> getValue, String keys) {
        T value = getValue.apply(flows.get(0));
        for (FlowConverter flow : flows) {
            if (!getValue.apply(flow).equals(value)) {
                throw properties.createError(
                        "the flows " + flows.get(0).getName() + " and " + flow.getName() + " differ in " + keys
                                + ", but SiteMirror has one such setting for all sites; give all flows the same value");
            }
        }
        return value;
    }

    private Map<String, Object> convertReplication() {
        Set<Integer> factors =
                flows.stream().map(FlowConverter::getReplicationFactor).collect(Collectors.toSet());
        Set<Boolean> aclSyncs = flows.stream()
                .map(flow -> flow.getBoolean("sync.topic.acls.enabled", true))
                .collect(Collectors.toSet());
        if (factors.size() > 1) {
            properties.addNote("The flows differ in 'replication.factor'; the highest applies to all sites.");
        }
        if (aclSyncs.contains(true)) {
            properties.addNote(
                    "MirrorMaker 2 mirrored topic ACLs. 'sync-acls' also mirrors group ACLs, so it is left off.");
        }
        return new TreeMap<>(Map.of("factor", Collections.max(factors), "sync-acls", false));
    }

    private List<String> listIgnoredKeys() {
        List<String> keys = properties.getUnusedKeys().stream()
                .filter(PRINTABLE_KEY.asMatchPredicate())
                .toList();
        int malformedCount = properties.getUnusedKeys().size() - keys.size();
        if (malformedCount > 0) {
            properties.addNote(malformedCount
                    + " lines have no valid key. They are not shown, because they may be part of a secret.");
        }
        for (String key : keys) {
            if (STATE_NAME_KEY.matcher(key).matches()) {
                properties.addNote(
                        "'" + key
                                + "' renames MirrorMaker 2's state; list the names that adoption needs in 'migration.connectors'.");
            } else if (TRANSFORM_KEY.matcher(key).matches()
                    && !properties.getValue("", key, "").isEmpty()) {
                throw properties.createError(
                        "'" + key
                                + "' has no equivalent, so what a transform removes would be copied; exclude the affected topics, and remove the key");
            }
        }
        return keys;
    }

    private static Map<String, Object> toSection(Filter filter) {
        Map<String, Object> section = new LinkedHashMap<>();
        section.put("include", filter.include());
        section.put("exclude", filter.exclude());
        return section;
    }
}
