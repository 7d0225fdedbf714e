package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.OriginTopic;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * A local topic that is proven to be a copy of {@code origin}, or is empty.
 *
 * @param storedOrigin the origin in the catalog, or null if the topic is being adopted
 * @param empty whether it is being adopted and has no records
 * @param exported see {@link io.sitemirror.worker.topic.RemoteTopic#exported}
 */
record ExistingCopy(
        Uuid topicId, OriginTopic origin, @Nullable OriginTopic storedOrigin, boolean empty, boolean exported) {}
