package io.sitemirror.worker.position.query;

import io.sitemirror.worker.topic.TopicCatalog;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Recognizes Kafka Streams applications that have internal topics, whether those are mirrored or not. */
public record StreamsDetector(NavigableSet<String> internalTopics) {
    /** Base64 of version byte 1 or 2, an 8-byte stream time, and optional further bytes. */
    private static final Pattern COMMIT_METADATA = Pattern.compile("A[Q-Za-v][A-Za-z0-9+/]{10,}={0,2}");

    private static final Pattern GENERATED_NAME = Pattern.compile("-(KSTREAM|KTABLE|COGROUPKSTREAM)-[A-Z-]+-\\d{10}-");

    public StreamsDetector(TopicCatalog catalog) {
        this(Stream.of(
                        catalog.exportedTopics().keySet().stream(),
                        catalog.excludedTopics().keySet().stream(),
                        catalog.remoteTopics().values().stream()
                                .map(copy -> copy.origin().name()))
                .flatMap(names -> names)
                .filter(StreamsDetector::isInternalTopic)
                .collect(Collectors.<String, TreeSet<String>>toCollection(TreeSet::new)));
    }

    /** Returns whether {@code name} is that of a topic which a Kafka Streams application creates for itself. */
    public static boolean isInternalTopic(String name) {
        return name.endsWith("-changelog") || name.endsWith("-repartition");
    }

    public static boolean isInternalTopicOf(String name, String group) {
        return isInternalTopic(name) && name.startsWith(group + "-") && mayBelongTo(name, group);
    }

    public static boolean isCommitMetadata(String metadata) {
        return COMMIT_METADATA.matcher(metadata).matches();
    }

    public boolean isStatefulApplication(String group, Stream<String> commitMetadata) {
        return hasInternalTopics(group) && commitMetadata.anyMatch(StreamsDetector::isCommitMetadata);
    }

    public boolean hasInternalTopics(String group) {
        String prefix = group + "-";
        return internalTopics.tailSet(prefix, true).stream()
                .takeWhile(topic -> topic.startsWith(prefix))
                .anyMatch(topic -> mayBelongTo(topic, group));
    }

    /** A store's own name can contain hyphens, so only a generated one shows where the application ID ends. */
    private static boolean mayBelongTo(String topic, String group) {
        Matcher generatedName = GENERATED_NAME.matcher(topic);
        return !generatedName.find(group.length()) || generatedName.start() == group.length();
    }
}
