package io.sitemirror.testbed.launcher;

/** How the testbed sizes the JVMs that it starts. */
public enum JvmProfile {
    /** Small heaps and the C1 compiler only: the fastest start, for tests and the demo. */
    SMALL,
    /** Large heaps and full compilation; workers run with their production options. */
    BENCHMARK
}
