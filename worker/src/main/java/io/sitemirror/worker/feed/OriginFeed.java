package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.StartPosition;
import org.apache.kafka.common.Uuid;

/**
 * The target's end of the data lane. It routes subscriptions to origin workers and resumes them after reconnecting,
 * so a listener sees one gapless stream. All calls and callbacks are on one scheduler.
 */
public interface OriginFeed {
    /** Streams {@code partition} from {@code position}, which the origin validates by topic ID and leader epoch. */
    FeedSubscription resume(OriginPartition partition, OriginPosition position, FeedListener listener);

    /** Streams a partition for which the target has no progress. */
    FeedSubscription start(OriginPartition partition, Uuid topicId, StartPosition start, FeedListener listener);
}
