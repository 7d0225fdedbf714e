package io.sitemirror.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.transport.Request;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/**
 * Asks the broker once per connection whether the client may describe a topic. That guards what the gateway answers or
 * looks up by itself, such as placeholders. The broker still authorizes each read and commit.
 */
final class TopicAccess {
    private static final CompletableFuture<Map<String, Errors>> NO_ERRORS = completedFuture(Map.of());

    /** It has only topics that exist, so a client cannot fill it. */
    private final Set<String> visibleTopics = new HashSet<>();

    private final MetadataHandler metadata;

    TopicAccess(MetadataHandler metadata) {
        this.metadata = metadata;
    }

    /** Returns the error of each of {@code topics} that the client cannot describe, by name. */
    <T> CompletableFuture<Map<String, Errors>> checkTopics(
            Request request, List<T> topics, Function<T, String> getName) {
        Set<String> uncheckedNames = null;
        for (T topic : topics) {
            if (!visibleTopics.contains(getName.apply(topic))) {
                uncheckedNames = uncheckedNames == null ? new HashSet<>() : uncheckedNames;
                uncheckedNames.add(getName.apply(topic));
            }
        }
        return uncheckedNames == null
                ? NO_ERRORS
                : metadata.describeTopics(request, uncheckedNames).thenApply(this::collectErrors);
    }

    private Map<String, Errors> collectErrors(MetadataResponseData response) {
        Map<String, Errors> errors = new HashMap<>();
        for (MetadataResponseTopic topic : response.topics()) {
            if (topic.errorCode() == Errors.NONE.code()) {
                visibleTopics.add(topic.name());
            } else {
                errors.put(topic.name(), Errors.forCode(topic.errorCode()));
            }
        }
        return errors;
    }
}
