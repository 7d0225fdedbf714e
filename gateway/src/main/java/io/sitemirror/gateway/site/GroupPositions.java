package io.sitemirror.gateway.site;

import io.sitemirror.client.ClampedPosition;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** What a site's workers know about a group beyond its committed offsets. Thread-safe. */
public interface GroupPositions {
    /**
     * The state of a group at the site.
     *
     * @param ranElsewhere whether another site has committed any of its positions
     * @param committedTopics the local topics in which it has a committed offset
     * @param pendingPartitions the local partitions whose translation is not yet committed
     * @param clampedPartitions the local partitions whose checkpoint is beyond the copy
     */
    record GroupView(
            boolean ranElsewhere,
            Set<String> committedTopics,
            Set<TopicPartition> pendingPartitions,
            Set<TopicPartition> clampedPartitions) {}

    /** Asks the owner of the group's position shard. Fails if the shard has no owner, or has not been loaded. */
    CompletableFuture<GroupView> fetchGroup(String groupId);

    /** Returns the group's checkpoint in a local partition if it was beyond the copy, and has not been passed or rewound. */
    @Nullable
    ClampedPosition findClampedPosition(String groupId, TopicPartition partition);
}
