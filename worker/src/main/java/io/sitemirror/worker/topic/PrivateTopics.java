package io.sitemirror.worker.topic;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sitemirror.worker.config.TopicsConfig;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.metadata.TopicLister.ListedTopic;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the state topics of brokers and of Kafka Connect, whose config topic holds the connectors' passwords.
 * They are mirrored only if {@code topics.include} names them.
 */
public final class PrivateTopics {
    private static final Pattern CONNECT_ROLE =
            Pattern.compile("(?i)(.*[-._])(configs?|offsets?|status(?:es)?)([-._](?:storage|topic))*");
    private static final Pattern CONNECT_WORD = Pattern.compile("(?i)(?:^|[-._]|kafka)connect[-._]");
    private static final int CONNECT_ROLE_COUNT = 3;

    private PrivateTopics() {}

    /** Returns, by name, why topics of one cluster's {@code listing} are private. */
    public static Map<String, String> findPrivateTopics(TopicsConfig config, Collection<ListedTopic> listing) {
        Map<String, String> reasons = new HashMap<>();
        findConnectTopics(listing)
                .forEach(name -> reasons.put(
                        name, "its name is that of a state topic of Kafka Connect, which can hold passwords"));
        listing.stream()
                .filter(ListedTopic::internal)
                .forEach(topic -> reasons.put(topic.name(), "the brokers flag it as internal"));
        reasons.keySet().removeIf(config::isIncludedExplicitly);
        return reasons;
    }

    /** Connect's topic names are configurable. Either they contain its name, or all three exist with one prefix. */
    private static List<String> findConnectTopics(Collection<ListedTopic> listing) {
        Map<String, List<MatchResult>> candidatesByPrefix = listing.stream()
                .map(topic -> CONNECT_ROLE.matcher(topic.name()))
                .filter(Matcher::matches)
                .map(Matcher::toMatchResult)
                .collect(Collectors.groupingBy(match -> match.group(1)));
        return candidatesByPrefix.entrySet().stream()
                .filter(entry -> CONNECT_WORD.matcher(entry.getKey()).find()
                        || entry.getValue().stream()
                                        .map(match -> Character.toLowerCase(
                                                match.group(2).charAt(0)))
                                        .distinct()
                                        .count()
                                == CONNECT_ROLE_COUNT)
                .flatMap(entry -> entry.getValue().stream())
                .map(MatchResult::group)
                .toList();
    }

    /** Connect requires a config topic with one compacted partition. */
    public static boolean needsRecordInspection(TopicsConfig config, OriginTopic topic) {
        return topic.partitionCount() == 1 && topic.isCompacted() && !config.isIncludedExplicitly(topic.name());
    }

    /** Returns whether {@code record} has the form of a config or session key of Kafka Connect. */
    public static boolean isConnectConfig(LogRecord record) {
        return ((startsWith(record.key(), "connector-") || startsWith(record.key(), "task-"))
                        && startsWith(record.value(), "{\"properties\""))
                || (startsWith(record.key(), "session-key") && startsWith(record.value(), "{\"key\""));
    }

    private static boolean startsWith(@Nullable ByteBuffer bytes, String prefix) {
        return bytes != null
                && bytes.remaining() >= prefix.length()
                && bytes.slice(bytes.position(), prefix.length()).equals(UTF_8.encode(prefix));
    }
}
