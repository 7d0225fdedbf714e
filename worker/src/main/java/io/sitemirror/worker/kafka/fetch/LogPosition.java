package io.sitemirror.worker.kafka.fetch;

/**
 * A point between two entries of a local log.
 *
 * @param leaderEpoch leader epoch of the entry before {@code offset}, or {@link LogReader#UNKNOWN_EPOCH}
 * @param offset the next offset to read
 */
public record LogPosition(int leaderEpoch, long offset) {
    /** Returns a position without a leader epoch. */
    public static LogPosition ofOffset(long offset) {
        return new LogPosition(LogReader.UNKNOWN_EPOCH, offset);
    }
}
