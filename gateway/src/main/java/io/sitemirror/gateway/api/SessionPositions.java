package io.sitemirror.gateway.api;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The positions that one connection has fetched or committed, for the group that it named last. */
final class SessionPositions {
    /**
     * The last position in one partition.
     *
     * @param committedOffset the broker's offset at that time
     * @param confirmed whether the group has received all records of this site's log below {@code position}, or has chosen
     *     to pass them. That is unknown while the position is in a leader epoch which the copy has not reached.
     * @param queried whether it is an answer to OffsetFetch. A new member starts there, but an {@code assign()} consumer
     *     can have asked while it runs.
     */
    record Entry(long position, long committedOffset, boolean confirmed, boolean queried) {}

    private final Map<TopicPartition, Entry> entries = new HashMap<>();
    private final Set<TopicPartition> startedPartitions = new HashSet<>();
    private String groupId = "";

    /** Returns whether OffsetFetch has answered for {@code partition} since the connection's last JoinGroup. */
    boolean hasStarted(String queriedGroupId, TopicPartition partition) {
        return groupId.equals(queriedGroupId) && startedPartitions.contains(partition);
    }

    void startGeneration() {
        startedPartitions.clear();
    }

    /** {@code partition} is virtual. */
    @Nullable
    Entry findEntry(String queriedGroupId, TopicPartition partition) {
        return groupId.equals(queriedGroupId) ? entries.get(partition) : null;
    }

    void removeEntry(String entryGroupId, TopicPartition partition) {
        if (groupId.equals(entryGroupId)) {
            entries.remove(partition);
            startedPartitions.remove(partition);
        }
    }

    /** {@code partition} must exist at the site, which bounds the entries. */
    void putEntry(String entryGroupId, TopicPartition partition, Entry entry) {
        if (!groupId.equals(entryGroupId)) {
            groupId = entryGroupId;
            entries.clear();
            startedPartitions.clear();
        }
        if (entry.queried()) {
            startedPartitions.add(partition);
        }
        entries.put(partition, entry);
    }
}
