package io.sitemirror.client;

import org.apache.kafka.common.Uuid;

/**
 * A point between two records of an origin partition.
 *
 * @param topicId incarnation of the origin topic
 * @param leaderEpoch origin leader epoch of the log entry before {@code offset}, or {@link #UNKNOWN_EPOCH}
 * @param offset origin offset of the next record to read
 */
public record OriginPosition(Uuid topicId, int leaderEpoch, long offset) {
    /** The leader epoch of a position that no known log entry precedes. */
    public static final int UNKNOWN_EPOCH = -1;
}
