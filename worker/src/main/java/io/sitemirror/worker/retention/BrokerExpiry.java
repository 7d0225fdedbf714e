package io.sitemirror.worker.retention;

import io.sitemirror.worker.topic.CopyRetention;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Returns the deletion of old records to the brokers, for a site whose workers have stopped for good. */
public final class BrokerExpiry {
    private BrokerExpiry() {}

    /** Gives each copy in {@code catalog} the limits of its origin, or the longer ones that it keeps. */
    public static void restoreLimits(TopicAdmin admin, TopicCatalog catalog) {
        Map<String, RemoteTopic> copies = catalog.remoteTopics();
        Map<String, Map<String, String>> changes = new HashMap<>();
        admin.describeConfigs(copies.keySet(), BrokerExpiry::rethrowFailure).forEach((name, configs) -> {
            RemoteTopic copy = Objects.requireNonNull(copies.get(name));
            changes.put(name, CopyRetention.getPlainLimits(copy.origin(), configs));
        });
        changes.values().removeIf(Map::isEmpty);
        admin.alterConfigs(changes, BrokerExpiry::rethrowFailure);
    }

    private static void rethrowFailure(String name, KafkaException failure) {
        if (!(failure instanceof UnknownTopicOrPartitionException)) {
            throw new KafkaException("Cannot set the retention of " + name + ": " + failure.getMessage(), failure);
        }
    }
}
