package io.sitemirror.client;

import org.apache.kafka.common.TopicPartition;

/**
 * Identifies a partition independently of the site at which it is read.
 *
 * @param site alias of the site where applications write the partition
 * @param topic topic name at that site, without an origin prefix
 * @param partition partition index, which is the same at every site
 */
public record OriginPartition(String site, String topic, int partition) {
    /** Returns the name that {@code topic} of {@code originSite} has at every other site. */
    public static String getRemoteTopicName(String originSite, String topic) {
        return originSite + "." + topic;
    }

    /** Returns the partition that holds these records at {@code localSite}: the origin itself or its copy. */
    public TopicPartition toLocalPartition(String localSite) {
        return new TopicPartition(site.equals(localSite) ? topic : getRemoteTopicName(site, topic), partition);
    }
}
