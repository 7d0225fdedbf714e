package io.sitemirror.gateway.log;

/**
 * Where a position is in a local log.
 *
 * @param offset no record below it is at or above the position
 * @param localEpoch the leader epoch to commit with {@code offset}
 * @param minVirtualOffset the lowest virtual offset that a record from {@code offset} on can have
 */
public record LocalPosition(Kind kind, long offset, int localEpoch, long minVirtualOffset) {
    /** How the position relates to the log's bounds. */
    public enum Kind {
        WITHIN,
        /** The log has not reached the position. {@code offset} follows its last record. */
        BEYOND,
        /** Records at the position may have been deleted. {@code offset} is the log start. */
        DELETED
    }
}
