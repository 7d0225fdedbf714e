package io.sitemirror.worker.topic;

import org.apache.kafka.common.Uuid;

/**
 * A local copy of another site's topic, which exists and may be written.
 *
 * @param origin the last known state of the origin topic; it is stored locally, so it is known while the origin is dark
 * @param topicId the local topic's ID
 * @param partitionCount the local topic's partition count
 * @param maxMessageBytes the local topic's {@code max.message.bytes}
 * @param exported false if the origin deleted or excluded the topic, or is no longer configured
 */
public record RemoteTopic(
        OriginTopic origin, String name, Uuid topicId, int partitionCount, int maxMessageBytes, boolean exported) {}
