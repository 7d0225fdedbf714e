package io.sitemirror.testbed.launcher;

/**
 * Resource use of one running process. {@code cpuNanos} restarts at zero with each new {@code pid}.
 *
 * @param site empty for the shaper
 */
public record ProcessUsage(Role role, String site, int index, long pid, long cpuNanos, long rssBytes) {}
