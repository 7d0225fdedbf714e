package io.sitemirror.worker.config;

/**
 * Where the copy of a partition starts if the target has no progress for it.
 *
 * @param timestampMs a record timestamp, or the ListOffsets value for earliest (-2) or latest (-1)
 */
public record StartPosition(long timestampMs) {
    public static final StartPosition EARLIEST = new StartPosition(-2);
    public static final StartPosition LATEST = new StartPosition(-1);
}
