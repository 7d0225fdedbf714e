package io.sitemirror.testbed.chaos;

import java.util.Locale;

/** The consumer moves of {@code chaos}: what a group does before its last start. */
enum MoveKind {
    /** It runs at two sites for some seconds. */
    OVERLAP(false),
    /** It moves six times, a few seconds apart. */
    RAPID(false),
    /** A suspended consumer commits its old position after the group has moved on. */
    OLD_CONSUMER(false),
    /** It moves, stops and is reset to an earlier offset. */
    REWIND(false),
    /** It moves to a site that then creates the same topic. */
    NEW_ORIGIN(false),
    /** It stops, and a copy that it has read is deleted. */
    DELETED_COPY(false),
    /** It runs on both sides of a cut, and for some seconds after the link's return. */
    BOTH_SIDES(true),
    /** It runs at an isolated site, and briefly at another. */
    TRIAL_RUN(true),
    /** Partitions and a topic are added while its site is cut off. */
    NEW_PARTITIONS(true),
    /** It fails back to a site that has its positions, but lacks one origin's records. */
    CLAMPED_FAILBACK(true);

    private final boolean cutsLinks;

    MoveKind(boolean cutsLinks) {
        this.cutsLinks = cutsLinks;
    }

    boolean cutsLinks() {
        return cutsLinks;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
