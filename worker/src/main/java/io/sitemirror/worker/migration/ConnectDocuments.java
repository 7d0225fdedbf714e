package io.sitemirror.worker.migration;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.SafeConstructor;

/** Rewrites Kafka Connect's connector JSON and Strimzi's resources as {@code mm2.properties}. */
final class ConnectDocuments {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Pattern CLUSTER_KEY = Pattern.compile("(source|target)\\.cluster\\.(.+)");
    private static final Pattern CLIENT_KEY = Pattern.compile(
            "(source|target|producer)\\.(?:consumer|producer|admin|override)\\.((?:bootstrap|security|ssl|sasl)\\..+)");
    private static final Pattern CHECKPOINT_KEY =
            Pattern.compile("groups(\\..*)?|group\\.filter\\.class|(sync\\.group|emit\\.checkpoints)\\..*");
    private static final Pattern TOPIC_FILTER_KEY = Pattern.compile("topics(\\..*)?|topic\\.filter\\.class");

    private final Set<String> aliases = new LinkedHashSet<>();
    private final Map<String, Integer> sourceConnectorCounts = new HashMap<>();
    private final Map<String, Map<String, String>> groupKeysByFlow = new HashMap<>();
    private final MirrorMakerProperties result;

    ConnectDocuments(MirrorMakerProperties result) {
        this.result = result;
    }

    static boolean isConnectFile(Path file) {
        return file.toString().matches("(?is).*\\.(json|ya?ml)");
    }

    void readFile(Path file, Reader reader) throws IOException {
        List<Object> documents = new ArrayList<>();
        if (file.toString().matches("(?is).*\\.json")) {
            documents.addAll(JSON.readerFor(JsonNode.class).readValues(reader).readAll());
        } else {
            new Yaml(new SafeConstructor(new LoaderOptions())).loadAll(reader).forEach(documents::add);
        }
        addNode(JSON.valueToTree(documents), JSON.missingNode());
    }

    /** Adds the properties that follow from all files together. */
    void finishReading() {
        if (sourceConnectorCounts.isEmpty()) {
            throw result.createError(
                    "expected a MirrorSourceConnector, or a KafkaMirrorMaker2 resource with a 'sourceConnector'; name the files of all connectors in one command");
        }
        sourceConnectorCounts.keySet().stream()
                .filter(flow -> !groupKeysByFlow.containsKey(flow))
                .forEach(flow -> result.addValue(flow + ".emit.checkpoints.enabled", "false"));
        result.addValue("clusters", String.join(",", aliases));
    }

    private void addNode(JsonNode node, JsonNode parent) {
        if (node.has("mirrors")) {
            addStrimziSpec(node);
        } else if (node.has("connector.class")) {
            addConnector(node.path("connector.class").asText(), toMap(node), parent);
        } else if (node.has("class") && node.has("config")) {
            // The spec of Strimzi's KafkaConnector resource.
            addConnector(node.path("class").asText(), toMap(node.path("config")), node);
        } else {
            node.forEach(child -> addNode(child, node));
        }
    }

    /** Version v1beta2 lists the clusters, and v1 nests them as {@code target} and {@code source}. */
    private void addStrimziSpec(JsonNode spec) {
        spec.path("clusters").forEach(cluster -> StrimziCluster.addCluster(cluster, result));
        for (JsonNode mirror : spec.path("mirrors")) {
            String source = mirror.has("source")
                    ? StrimziCluster.addCluster(mirror.path("source"), result)
                    : mirror.path("sourceCluster").asText();
            String target = spec.has("target")
                    ? StrimziCluster.addCluster(spec.path("target"), result)
                    : mirror.path("targetCluster").asText();
            addStrimziConnector(mirror, "Source", "topics", source, target);
            addStrimziConnector(mirror, "Checkpoint", "groups", source, target);
        }
    }

    private void addStrimziConnector(JsonNode mirror, String kind, String filterKey, String source, String target) {
        JsonNode connector = mirror.path(StringUtils.uncapitalize(kind) + "Connector");
        if (connector.isMissingNode()) {
            return;
        }
        Map<String, String> config = toMap(connector.path("config"));
        Map.of("Pattern", "", "ExcludePattern", ".exclude", "BlacklistPattern", ".blacklist")
                .forEach((fieldSuffix, keySuffix) -> {
                    if (mirror.hasNonNull(filterKey + fieldSuffix)) {
                        config.put(
                                filterKey + keySuffix,
                                mirror.path(filterKey + fieldSuffix).asText());
                    }
                });
        config.put("source.cluster.alias", source);
        config.put("target.cluster.alias", target);
        addConnector("Mirror" + kind + "Connector", config, connector);
    }

    /** {@code definition} is the object that has the connector's run state. */
    private void addConnector(String connectorClass, Map<String, String> config, JsonNode definition) {
        boolean checkpoints = connectorClass.contains("MirrorCheckpoint");
        if (!checkpoints && !connectorClass.contains("MirrorSource")) {
            if (!connectorClass.contains("MirrorHeartbeat")) {
                result.addNote("A connector of the class " + connectorClass + " is not converted.");
            }
            return;
        }
        String source = config.getOrDefault("source.cluster.alias", "source").strip();
        String target = config.getOrDefault("target.cluster.alias", "target").strip();
        String flow = source + "->" + target;
        String name = checkpoints
                ? flow
                : FlowConverter.getName(source, target, sourceConnectorCounts.merge(flow, 1, Integer::sum));
        aliases.addAll(List.of(source, target));
        config.keySet().removeAll(Set.of("name", "connector.class", "source.cluster.alias", "target.cluster.alias"));
        config.putIfAbsent(checkpoints ? "emit.checkpoints.enabled" : "enabled", "true");
        if (checkpoints) {
            addGroupKeys(flow, config);
        }
        if (isSuspended(definition)) {
            result.addNote(name + ": its " + connectorClass + " is paused or stopped, but is converted as if it ran.");
        }
        config.forEach((key, value) -> {
            Matcher connection = (key.contains(".cluster.") ? CLUSTER_KEY : CLIENT_KEY).matcher(key);
            if (connection.matches()) {
                result.addClusterValue(
                        connection.group(1).equals("source") ? source : target, connection.group(2), value);
            } else if (CHECKPOINT_KEY.matcher(key).matches() == checkpoints) {
                result.addValue(name + "." + key, value);
            } else if (checkpoints && TOPIC_FILTER_KEY.matcher(key).matches()) {
                result.addNote(name + ": a mirrored group's positions follow in all mirrored topics, whatever '" + key
                        + "' of the MirrorCheckpointConnector selects.");
            }
        });
    }

    /** Two connectors mirror the union of their groups, which their merged keys would not select. */
    private void addGroupKeys(String flow, Map<String, String> config) {
        Map<String, String> groupKeys = new HashMap<>(config);
        groupKeys.keySet().removeIf(key -> !key.startsWith("groups"));
        Map<String, String> earlierKeys = groupKeysByFlow.put(flow, groupKeys);
        if (earlierKeys != null && !earlierKeys.equals(groupKeys)) {
            throw result.createError("the MirrorCheckpointConnectors of " + flow
                    + " select different groups; name only one, whose 'groups' and 'groups.exclude' select them all");
        }
    }

    private static boolean isSuspended(JsonNode definition) {
        return definition.path("pause").asBoolean()
                || (definition.path("state").asText()
                                + definition.path("initial_state").asText())
                        .matches("(?i)paused|stopped");
    }

    static Map<String, String> toMap(JsonNode config) {
        Map<String, String> values = new TreeMap<>();
        for (Map.Entry<String, JsonNode> entry : config.properties()) {
            if (entry.getValue().isContainerNode()) {
                throw new IllegalArgumentException("Expected a single value for " + entry.getKey());
            }
            if (!entry.getValue().isNull()) {
                values.put(entry.getKey(), entry.getValue().asText());
            }
        }
        return values;
    }
}
