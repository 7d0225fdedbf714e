package io.sitemirror.worker.retention;

import io.sitemirror.worker.topic.RemoteTopic;
import java.util.Set;
import org.apache.kafka.common.errors.ApiException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the copies on disks below {@code replication.min-free-disk-percent}, with at most one lookup per round. */
final class FullDisks {
    private static final Logger LOG = LoggerFactory.getLogger(FullDisks.class);

    private final RetentionContext context;
    private @Nullable Set<String> topicNames;

    FullDisks(RetentionContext context) {
        this.context = context;
    }

    void startRound() {
        topicNames = null;
    }

    /** Returns false if the brokers do not report their free space. */
    boolean containsCopy(RemoteTopic copy) {
        if (topicNames == null) {
            try {
                topicNames = context.admin()
                        .findTopicsOnFullDisks(
                                context.config().get().replication().minFreeDiskPercent());
            } catch (ApiException e) {
                LOG.info("Cannot read the free space of the brokers' disks: {}", e.toString());
                topicNames = Set.of();
            }
        }
        return topicNames.contains(copy.name());
    }
}
