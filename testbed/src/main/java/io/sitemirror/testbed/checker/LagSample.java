package io.sitemirror.testbed.checker;

/**
 * The state of all copies at one time.
 *
 * @param backlog saved records that copies lack, summed over the copies
 * @param maxLagMs the age of the oldest of them
 * @param checkpointAgeMs the highest checkpoint age observed since the previous sample
 */
public record LagSample(int timeMs, long backlog, int maxLagMs, int checkpointAgeMs) {}
