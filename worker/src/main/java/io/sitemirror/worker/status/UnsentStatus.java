package io.sitemirror.worker.status;

/**
 * What one worker has not delivered to a site that is no longer connected to it.
 *
 * @param offsetCount the offsets that {@code target} has not confirmed, in the partitions that this worker served to it;
 *     -1 if unknown
 */
public record UnsentStatus(String target, long offsetCount, long disconnectedMs) {}
