package io.sitemirror.worker.kafka.group;

import java.util.Set;

/**
 * One record's contribution to what a group reads. While any part has members, the group reads the topics of all parts.
 *
 * @param pattern a pattern that the broker evaluates, or empty; classic consumers report only its matches
 * @param kafkaJs whether the members use KafkaJS's default assignor; it is not stored
 * @param sessionTimeoutMs the longest of a classic group's members, or 0 if the broker sets it
 */
public record Subscription(
        boolean hasMembers, Set<String> topics, String pattern, boolean kafkaJs, int sessionTimeoutMs) {
    /** The key of the part that marks a share group. */
    public static final String SHARE_GROUP_KEY = "share";

    /** The key of a streams group's input topics, which the broker keeps while the group is empty. */
    public static final String TOPOLOGY_KEY = "topology";

    public Subscription(boolean hasMembers, Set<String> topics, String pattern) {
        this(hasMembers, topics, pattern, false, 0);
    }
}
