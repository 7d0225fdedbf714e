package io.sitemirror.worker.position.core;

import org.apache.kafka.common.TopicPartition;

/**
 * A partition that a group may read and has not committed, where its consumer would start at the log end.
 *
 * @param newAtOrigin whether this site is its origin, and has seen it appear after the group. A copy also appears when an
 *     old topic becomes mirrored
 */
public record Seed(TopicPartition partition, Reason reason, boolean newAtOrigin) {
    /** Why a partition is seeded, in order of priority under a limit. */
    public enum Reason {
        /** The group subscribes to the topic, or its declared subscription matches it. */
        SUBSCRIBED,
        /** The partition is new, or the group's commits or the names of its topics suggest that it reads the topic. */
        INFERRED,
        /** The topic appeared during an outage of a site where the group has members. */
        OUTAGE,
        /** The topic appeared shortly before an outage, or during one of a site where the group uses {@code assign()}. */
        OUTAGE_UNLIKELY,
        /** The topic is an existing further origin of one that an {@code assign()} group of an unreachable site reads. */
        OUTAGE_EXISTING,
        /** The group runs here and is in {@code groups.latest}, so all sites get the current log end. */
        LATEST,
        /** The group runs here, and its reset policy has decided about the partition. It gets no offset. */
        RESET_POLICY;

        /** Returns whether the seed expires after the outage. */
        public boolean isSpeculative() {
            return this == OUTAGE || this == OUTAGE_UNLIKELY || this == OUTAGE_EXISTING;
        }
    }
}
