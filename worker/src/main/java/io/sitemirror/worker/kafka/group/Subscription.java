package io.sitemirror.worker.kafka.group;

import java.util.Set;

/**
 * One record's contribution to what a group reads. While any part has members, the group reads the topics of all parts.
 *
 * @param pattern a pattern that the broker evaluates, or empty; classic consumers report only its matches
 */
public record Subscription(boolean hasMembers, Set<String> topics, String pattern) {
    /** The key of the part that marks a share group. */
    public static final String SHARE_GROUP_KEY = "share";
}
