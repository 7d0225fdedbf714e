package io.sitemirror.worker.kafka.metadata;

import io.sitemirror.worker.kafka.BrokerClient;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Lists all topics with their partition counts in one request. {@code Admin.listTopics} sends the same request but
 * discards the partitions, and {@code Admin.describeTopics} then needs a request per 2,000 partitions.
 */
public final class TopicLister {
    /** A topic in one broker's metadata, which may lag behind the controller's. */
    public record ListedTopic(String name, Uuid topicId, int partitionCount, boolean internal, boolean replicated) {
        /** Describes a topic of which it is unknown whether each partition has several replicas. */
        public ListedTopic(String name, Uuid topicId, int partitionCount, boolean internal) {
            this(name, topicId, partitionCount, internal, false);
        }
    }

    private static final int REQUEST_TIMEOUT_MS = 5_000;

    private final KafkaEventLoop eventLoop;

    public TopicLister(KafkaEventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** Returns the topics that the worker may describe, by name. */
    public CompletableFuture<Map<String, ListedTopic>> listTopics() {
        CompletableFuture<Map<String, ListedTopic>> result = new CompletableFuture<>();
        eventLoop.execute(() -> eventLoop
                .getBrokerClient()
                .send(
                        BrokerClient.ANY_BROKER,
                        0,
                        MetadataRequest.Builder.allTopics(),
                        REQUEST_TIMEOUT_MS,
                        (MetadataResponse response) -> result.complete(response.data().topics().stream()
                                .filter(topic -> topic.errorCode() == Errors.NONE.code()
                                        && !topic.partitions().isEmpty())
                                .map(topic -> new ListedTopic(
                                        topic.name(),
                                        topic.topicId(),
                                        topic.partitions().size(),
                                        topic.isInternal(),
                                        topic.partitions().stream()
                                                .allMatch(partition ->
                                                        partition.replicaNodes().size() > 1)))
                                .collect(Collectors.toMap(ListedTopic::name, topic -> topic))),
                        result::completeExceptionally));
        return result;
    }
}
