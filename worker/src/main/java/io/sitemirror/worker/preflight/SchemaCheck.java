package io.sitemirror.worker.preflight;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.topic.OriginTopic;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/** Compares the schema IDs in the topic of a site's registry and in its copies. Records name their schema only by that ID. */
final class SchemaCheck {
    private static final String CHECK = "schema IDs";
    private static final Pattern REGISTRY_TOPIC = Pattern.compile("_schemas.*");

    /** A subject in a context starts with that context, and each context has IDs of its own. */
    private static final Pattern CONTEXT = Pattern.compile("^:\\.[^:]+:");

    private record Schema(String id, UUID digest) {}

    private SchemaCheck() {}

    static void run(SiteTopics topics, RangeReader reader, Findings findings) {
        Map<String, List<TopicDescription>> topicsByOriginName = topics.topics().stream()
                .collect(Collectors.groupingBy(topics::getOriginName, TreeMap::new, Collectors.toList()));
        Set<String> detectedNames = detectRegistries(topics, reader);
        topicsByOriginName
                .keySet()
                .removeIf(name -> !REGISTRY_TOPIC.matcher(name).matches() && !detectedNames.contains(name));
        topicsByOriginName.forEach((name, registries) -> {
            List<TopicDescription> readable =
                    registries.stream().filter(SiteTopics::isReadable).toList();
            List<String> conflicts = findConflicts(readSchemas(reader, readable));
            String names = Findings.summarizeNames(
                    registries.stream().map(TopicDescription::name).toList());
            if (!conflicts.isEmpty()) {
                findings.addFailure(
                        CHECK,
                        "In " + names
                                + ", these IDs stand for different schemas, so a copied record is decoded with the wrong one: "
                                + Findings.summarizeNames(conflicts) + ".",
                        "Use one registry for all sites, or import each site's schemas everywhere under disjoint IDs.");
            } else if (readable.size() < registries.size() || !isCopiedFromAllSites(topics, name)) {
                findings.addWarning(
                        CHECK,
                        "Not all sites' " + name + " can be read here, so an ID may stand for two schemas.",
                        "Include the topic in every flow, and grant Read on it.");
            } else if (registries.size() > 1) {
                findings.addWarning(
                        CHECK,
                        "No ID in " + names
                                + " stands for two schemas yet, but independent registries assign the same ones.",
                        "Give each registry its own range of IDs, and import its schemas at the other sites.");
            } else {
                findings.addSuccess(CHECK, "The only registry known here is that of " + names + ".");
            }
        });
    }

    /** Returns the origin names of the topics whose first record has the key of a registry. */
    private static Set<String> detectRegistries(SiteTopics topics, RangeReader reader) {
        Map<String, TopicDescription> candidates = topics.topics().stream()
                .filter(topic -> topic.partitions().size() == 1
                        && SiteTopics.isReadable(topic)
                        && topics.findConfig(topic, TopicConfig.CLEANUP_POLICY_CONFIG)
                                .filter(OriginTopic::isCompactionPolicy)
                                .isPresent())
                .collect(Collectors.toMap(TopicDescription::name, topic -> topic));
        Set<String> names = new HashSet<>();
        reader.readRanges(
                reader.getLogRanges(SiteTopics.listPartitions(List.copyOf(candidates.values()))),
                (partition, record) -> {
                    if (parseJson(record.key()).has("keytype")) {
                        names.add(topics.getOriginName(requireNonNull(candidates.get(partition.topic()))));
                    }
                    return false;
                });
        return names;
    }

    private static boolean isCopiedFromAllSites(SiteTopics topics, String name) {
        return topics.config().topics().isIncluded(name)
                && topics.config().getOtherSites(topics.site()).stream()
                        .allMatch(origin -> topics.config().hasFlow(origin, topics.site(), name));
    }

    /** Returns each topic's current schemas by record key. */
    private static Collection<Map<JsonNode, Schema>> readSchemas(
            RangeReader reader, List<TopicDescription> registries) {
        Map<String, Map<JsonNode, Schema>> schemasByTopic = new HashMap<>();
        reader.readRanges(reader.getLogRanges(SiteTopics.listPartitions(registries)), (partition, record) -> {
            JsonNode key = parseJson(record.key());
            if (key.path("keytype").asText().equals("SCHEMA")) {
                JsonNode value = parseJson(record.value());
                schemasByTopic
                        .computeIfAbsent(partition.topic(), unused -> new HashMap<>())
                        .compute(key, (unused, previous) -> value.has("id") ? decodeSchema(key, value) : null);
            }
            return true;
        });
        return schemasByTopic.values();
    }

    private static Schema decodeSchema(JsonNode key, JsonNode value) {
        Matcher context = CONTEXT.matcher(key.path("subject").asText());
        String text = value.path("schema").asText();
        JsonNode parsed = parseJson(UTF_8.encode(text));
        String meaning = value.path("schemaType").asText("AVRO")
                + (parsed.isContainerNode() ? parsed.toString() : text)
                + (value.path("references").isEmpty()
                        ? ""
                        : value.path("references").toString());
        return new Schema(
                (context.find() ? context.group() : "") + value.path("id").asText(),
                UUID.nameUUIDFromBytes(meaning.getBytes(UTF_8)));
    }

    private static List<String> findConflicts(Collection<Map<JsonNode, Schema>> registries) {
        Map<String, Set<Set<UUID>>> meaningsById = new HashMap<>();
        registries.forEach(schemas -> schemas.values().stream()
                .collect(Collectors.groupingBy(Schema::id, Collectors.mapping(Schema::digest, Collectors.toSet())))
                .forEach((id, digests) -> meaningsById
                        .computeIfAbsent(id, unused -> new HashSet<>())
                        .add(digests)));
        return meaningsById.entrySet().stream()
                .filter(entry -> entry.getValue().size() > 1)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns a missing node for a tombstone, and for anything but JSON. */
    private static JsonNode parseJson(@Nullable ByteBuffer bytes) {
        try {
            return bytes == null
                    ? MissingNode.getInstance()
                    : Json.decode(UTF_8.decode(bytes.duplicate()).toString().getBytes(UTF_8), JsonNode.class);
        } catch (IOException e) {
            return MissingNode.getInstance();
        }
    }
}
