package io.sitemirror.testbed.launcher;

import java.util.Arrays;
import java.util.Locale;

/** The software that mirrors the sites. */
public enum Replicator {
    SITEMIRROR,
    /** MirrorMaker 2 at the target, at least once. */
    MM2,
    /** MirrorMaker 2 at the target, exactly once. */
    MM2_EOS,
    /** MirrorMaker 2 at the source, at least once, with zstd. */
    MM2_SOURCE,
    /** Brokers and shaper only. {@link Testbed#startWorker} starts SiteMirror workers. */
    NONE;

    /** Parses a command-line name such as {@code mm2-eos}. */
    public static Replicator parse(String name) {
        return Arrays.stream(values())
                .filter(replicator -> replicator.toString().equalsIgnoreCase(name.strip()))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "replicator must be one of " + Arrays.toString(values()) + ", but is '" + name + "'"));
    }

    public boolean isMirrorMaker() {
        return this != SITEMIRROR && this != NONE;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
