package io.sitemirror.worker.migration;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sitemirror.worker.config.InvalidConfigException;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.SafeConstructor;

/** Rewrites Kafka Connect's connector JSON and Strimzi's {@code KafkaMirrorMaker2} as {@code mm2.properties}. */
final class ConnectDocuments {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Pattern CLUSTER_KEY = Pattern.compile("(source|target)\\.cluster\\.(.+)");
    private static final Pattern CLIENT_KEY = Pattern.compile(
            "(source|target|producer)\\.(?:consumer|producer|admin|override)\\.((?:bootstrap|security|ssl|sasl)\\..+)");
    private static final Pattern CHECKPOINT_KEY =
            Pattern.compile("groups(\\..*)?|group\\.filter\\.class|(sync\\.group|emit\\.checkpoints)\\..*");

    private final Map<String, String> properties = new HashMap<>();
    private final Set<String> aliases = new LinkedHashSet<>();
    private final Set<String> flowPrefixes = new HashSet<>();
    private final Path file;

    private ConnectDocuments(Path file) {
        this.file = file;
    }

    static boolean isConnectFile(Path file) {
        return file.toString().matches("(?is).*\\.(json|ya?ml)");
    }

    static Map<String, String> readProperties(Path file, Reader reader) throws IOException {
        List<Object> documents = new ArrayList<>();
        if (file.toString().matches("(?is).*\\.json")) {
            documents.addAll(JSON.readerFor(JsonNode.class).readValues(reader).readAll());
        } else {
            new Yaml(new SafeConstructor(new LoaderOptions())).loadAll(reader).forEach(documents::add);
        }
        JsonNode root = JSON.valueToTree(documents);
        ConnectDocuments result = new ConnectDocuments(file);
        List<JsonNode> specs = root.findParents("mirrors");
        specs.forEach(result::addStrimziSpec);
        if (specs.isEmpty()) {
            root.findParents("connector.class")
                    .forEach(config -> result.addConnector(
                            config.path("source.cluster.alias").asText("source"),
                            config.path("target.cluster.alias").asText("target"),
                            config.path("connector.class").asText(),
                            toMap(config)));
        }
        if (result.flowPrefixes.isEmpty()) {
            throw new InvalidConfigException(
                    file + ": expected a MirrorSourceConnector or a KafkaMirrorMaker2 resource");
        }
        result.flowPrefixes.forEach(
                prefix -> result.properties.putIfAbsent(prefix + "emit.checkpoints.enabled", "false"));
        result.properties.put("clusters", String.join(",", result.aliases));
        return result.properties;
    }

    /** Version v1beta2 lists the clusters, and v1 nests them as {@code target} and {@code source}. */
    private void addStrimziSpec(JsonNode spec) {
        spec.path("clusters").forEach(this::addStrimziCluster);
        for (JsonNode mirror : spec.path("mirrors")) {
            String source = mirror.has("source")
                    ? addStrimziCluster(mirror.path("source"))
                    : mirror.path("sourceCluster").asText();
            String target = spec.has("target")
                    ? addStrimziCluster(spec.path("target"))
                    : mirror.path("targetCluster").asText();
            if (mirror.has("sourceConnector")) {
                addConnector(
                        source, target, "MirrorSourceConnector", getStrimziConfig(mirror, "sourceConnector", "topics"));
            }
            if (mirror.has("checkpointConnector")) {
                addConnector(
                        source,
                        target,
                        "MirrorCheckpointConnector",
                        getStrimziConfig(mirror, "checkpointConnector", "groups"));
            }
        }
    }

    private static Map<String, String> getStrimziConfig(JsonNode mirror, String connector, String filterKey) {
        Map<String, String> config = toMap(mirror.path(connector).path("config"));
        Map.of("Pattern", "", "ExcludePattern", ".exclude", "BlacklistPattern", ".blacklist")
                .forEach((fieldSuffix, keySuffix) -> {
                    if (mirror.hasNonNull(filterKey + fieldSuffix)) {
                        config.put(
                                filterKey + keySuffix,
                                mirror.path(filterKey + fieldSuffix).asText());
                    }
                });
        return config;
    }

    /** Returns the cluster's alias. */
    private String addStrimziCluster(JsonNode cluster) {
        String alias = cluster.path("alias").asText();
        Map<String, String> config = toMap(cluster.path("config"));
        config.put("bootstrap.servers", cluster.path("bootstrapServers").asText());
        String protocol = cluster.has("tls") ? "SSL" : "PLAINTEXT";
        String authentication = cluster.path("authentication").path("type").asText();
        if (authentication.matches("plain|scram-.*|oauth")) {
            protocol = "SASL_" + protocol;
            config.put(
                    "sasl.mechanism",
                    authentication.replace("oauth", "oauthbearer").toUpperCase(Locale.ROOT));
            config.put("sasl.jaas.config", "");
        }
        config.put("security.protocol", protocol);
        config.forEach((key, value) -> addProperty(alias + "." + key, value));
        return alias;
    }

    private void addConnector(String source, String target, String connectorClass, Map<String, String> config) {
        boolean checkpoints = connectorClass.contains("MirrorCheckpoint");
        if (!checkpoints && !connectorClass.contains("MirrorSource")) {
            return;
        }
        String prefix = source + "->" + target + ".";
        aliases.addAll(List.of(source, target));
        config.keySet().removeAll(Set.of("name", "connector.class", "source.cluster.alias", "target.cluster.alias"));
        config.putIfAbsent(checkpoints ? "emit.checkpoints.enabled" : "enabled", "true");
        flowPrefixes.add(prefix);
        config.forEach((key, value) -> {
            Matcher connection = (key.contains(".cluster.") ? CLUSTER_KEY : CLIENT_KEY).matcher(key);
            if (connection.matches()) {
                addProperty(
                        (connection.group(1).equals("source") ? source : target) + "." + connection.group(2), value);
            } else if (CHECKPOINT_KEY.matcher(key).matches() == checkpoints) {
                addProperty(prefix + key, value);
            }
        });
    }

    private void addProperty(String key, String value) {
        String earlierValue = properties.put(key, value);
        if (earlierValue != null && !earlierValue.equals(value)) {
            throw new InvalidConfigException(
                    file + ": the connectors differ in '" + key + "'; give them the same value");
        }
    }

    private static Map<String, String> toMap(JsonNode config) {
        Map<String, String> values = new HashMap<>();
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
