package io.sitemirror.testbed.chaos;

/** One planned fault. {@code seed} determines its delay, its durations and the process that it affects. */
record Fault(FaultKind kind, String site, long seed) {}
