package io.sitemirror.worker.topic;

import java.util.Map;
import org.apache.kafka.common.Uuid;

/**
 * A topic as its origin site exports it.
 *
 * @param configs effective topic configs, including those inherited from broker defaults
 */
public record OriginTopic(String site, String name, Uuid topicId, int partitionCount, Map<String, String> configs) {}
