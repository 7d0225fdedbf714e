package io.sitemirror.worker.feed;

/**
 * Until {@code untilNanos}, an open transaction at an origin may have held back records that were written from {@code
 * sinceNanos} on. A copy that was complete at a time in between can lack them, although they are committed.
 */
public record RecordHold(long sinceNanos, long untilNanos) {}
