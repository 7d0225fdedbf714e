package io.sitemirror.worker.topic.catalog;

import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Notices without blocking that one incarnation of a topic no longer exists. Not thread-safe. */
final class TopicLossDetector {
    private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

    /** One answer proves nothing, because a broker's metadata may be older than the topic. */
    private static final int REQUIRED_MISS_COUNT = 3;

    private final Supplier<Future<TopicDescription>> describeTopic;
    private final Uuid topicId;
    private Future<TopicDescription> description;
    private long requestNanos = System.nanoTime();
    private int missCount;

    TopicLossDetector(Supplier<Future<TopicDescription>> describeTopic, Uuid topicId) {
        this.describeTopic = describeTopic;
        this.topicId = topicId;
        description = describeTopic.get();
    }

    boolean isLost() {
        if (description.isDone() && System.nanoTime() - requestNanos >= CHECK_INTERVAL_NANOS) {
            try {
                missCount = TopicAdmin.getResult(description).topicId().equals(topicId) ? 0 : missCount + 1;
            } catch (KafkaException e) {
                missCount = e instanceof UnknownTopicOrPartitionException ? missCount + 1 : 0;
            }
            requestNanos = System.nanoTime();
            description = describeTopic.get();
        }
        return missCount >= REQUIRED_MISS_COUNT;
    }
}
