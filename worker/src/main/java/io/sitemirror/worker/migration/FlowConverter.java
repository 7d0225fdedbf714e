package io.sitemirror.worker.migration;

import static io.sitemirror.worker.migration.MirrorMakerProperties.splitList;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;

/**
 * Reads the effective settings of one flow, and notes what SiteMirror does differently.
 *
 * @param connectorNumber counts the source connectors from {@code source} to {@code target}, from 1
 */
record FlowConverter(MirrorMakerProperties properties, String source, String target, int connectorNumber) {
    private static final String PACKAGE = "org.apache.kafka.connect.mirror.";

    /** The patterns of a topic or group filter. */
    record Filter(List<String> include, List<String> exclude) {}

    /** Returns the enabled connectors from {@code source} to {@code target}. */
    static List<FlowConverter> findEnabledFlows(MirrorMakerProperties properties, String source, String target) {
        return Stream.iterate(
                        1,
                        number -> number == 1 || properties.hasKey(getName(source, target, number) + ".enabled"),
                        number -> number + 1)
                .map(number -> new FlowConverter(properties, source, target, number))
                .filter(FlowConverter::isEnabled)
                .toList();
    }

    /** Returns the prefix of a connector's keys, without its dot. */
    static String getName(String source, String target, int connectorNumber) {
        return source + "->" + target + (connectorNumber == 1 ? "" : "#" + connectorNumber);
    }

    private boolean isEnabled() {
        return getBoolean("enabled", false);
    }

    boolean getBoolean(String key, boolean defaultValue) {
        return properties.getBoolean(getName() + ".", key, defaultValue);
    }

    int getReplicationFactor() {
        String factor = getValue("replication.factor", "0");
        if (!factor.matches("-1|\\d{1,4}")) {
            throw properties.createError(
                    "'replication.factor' of " + getName() + " must be an integer, found '" + factor + "'");
        }
        return Math.max(0, Integer.parseInt(factor));
    }

    /** Returns the topic filter, which also excludes the copies that MirrorMaker 2 has made at the source. */
    Filter convertTopicFilter(List<String> upstreamAliases) {
        Filter filter = convertFilter("topics", "topic.filter.class", "DefaultTopicFilter", ".*\\.replica");
        List<String> exclude = new ArrayList<>(filter.exclude());
        String policy = getValue("replication.policy.class", PACKAGE + "DefaultReplicationPolicy");
        String separator = getValue("replication.policy.separator", ".");
        String consequence = " Copies are named " + source
                + ".TOPIC, so the existing ones cannot be adopted: topics are copied again, and consumers need the new names.";
        if (!policy.equals(PACKAGE + "DefaultReplicationPolicy")) {
            properties.addNote(getName() + ": " + policy + " has no equivalent." + consequence + " A flow from "
                    + target + " mirrors the old copies unless you exclude them.");
        } else {
            if (separator.isEmpty()) {
                throw properties.createError(
                        "'replication.policy.separator' of " + getName()
                                + " is empty, so its copies cannot be told from other topics; remove the key, and add the copies to 'topics.exclude'");
            }
            String separatorPattern = separator.replaceAll("\\W", "\\\\$0");
            // MirrorMaker 2 takes the target's alias in any but the last part of a name for a cycle.
            exclude.add("(.*" + separatorPattern + ")?" + target + separatorPattern + ".+");
            upstreamAliases.stream()
                    .filter(alias -> !alias.equals(target))
                    .forEach(alias -> exclude.add(alias + separatorPattern + ".+"));
            if (!separator.equals(".")) {
                properties.addNote(getName() + ": replication.policy.separator '" + separator + "' has no equivalent."
                        + consequence);
            }
        }
        return new Filter(filter.include(), exclude);
    }

    Filter convertGroupFilter() {
        if (connectorNumber > 1) {
            return new FlowConverter(properties, source, target, 1).convertGroupFilter();
        }
        Filter filter = convertFilter(
                "groups", "group.filter.class", "DefaultGroupFilter", "console-consumer-.*, connect-.*, __.*");
        boolean commitsOffsets = getBoolean("sync.group.offsets.enabled", false);
        if (!getBoolean("emit.checkpoints.enabled", true)) {
            return new Filter(List.of(), filter.exclude());
        }
        if (!commitsOffsets) {
            properties.addNote(getName()
                    + ": sync.group.offsets.enabled was false, but SiteMirror commits the positions of all mirrored groups at "
                    + target + ".");
        }
        return filter;
    }

    /** Returns whether a partition without progress starts at its end. */
    boolean startsAtLatest() {
        String key = "consumer.auto.offset.reset";
        // The innermost default is the one that MirrorMaker 2 overrides first.
        return getValue("source." + key, properties.getValue(source + ".", key, getValue(key, "")))
                .equalsIgnoreCase("latest");
    }

    private Filter convertFilter(String key, String classKey, String defaultClass, String defaultExclude) {
        List<String> include = parsePatterns(key, getValue(key, ".*"));
        List<String> exclude = parsePatterns(
                key + ".exclude", getValue(key + ".exclude", getValue(key + ".blacklist", defaultExclude)));
        if (!getValue(classKey, PACKAGE + defaultClass).equals(PACKAGE + defaultClass)) {
            throw properties.createError("'" + classKey + "' of " + getName()
                    + " has no equivalent; replace it with patterns in '" + key + "'");
        }
        return new Filter(include, exclude);
    }

    private List<String> parsePatterns(String key, String value) {
        List<String> patterns = splitList(value);
        // MirrorMaker 2 compiles one alternation, in which a group or an inline flag can span several elements.
        String alternation = String.join("|", patterns);
        try {
            Pattern.compile(alternation);
        } catch (PatternSyntaxException e) {
            throw properties.createError(
                    "'" + key + "' of " + getName() + " is not a list of regular expressions: " + e.getDescription());
        }
        return alternation.contains("(") || alternation.contains("[") ? List.of(alternation) : patterns;
    }

    private String getValue(String key, String defaultValue) {
        return properties.getValue(getName() + ".", key, defaultValue);
    }

    String getName() {
        return getName(source, target, connectorNumber);
    }
}
