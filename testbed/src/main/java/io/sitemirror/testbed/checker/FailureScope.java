package io.sitemirror.testbed.checker;

import java.util.function.Predicate;

/**
 * What had a replica on the failed brokers of one site.
 *
 * @param groups selects a group by its partition of {@code __consumer_offsets} at {@code site}
 * @param partitions selects an origin partition by its log or copy at {@code site}
 */
public record FailureScope(int site, Predicate<GroupHistory> groups, Predicate<PartitionHistory> partitions) {
    public static FailureScope ofSite(int site) {
        return new FailureScope(site, group -> true, partition -> true);
    }

    /** Returns whether any position of {@code group} is affected at some site. */
    public boolean affectsGroup(GroupHistory group) {
        return groups.test(group) || group.getPartitions().stream().anyMatch(partitions);
    }

    boolean affectsPosition(GroupHistory group, PartitionHistory partition, int target) {
        return (site == group.getSite() || site == target) && (groups.test(group) || partitions.test(partition));
    }
}
