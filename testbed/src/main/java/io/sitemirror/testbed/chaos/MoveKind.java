package io.sitemirror.testbed.chaos;

import java.util.Locale;

/** The consumer moves of {@code chaos}; docs/testbed.md describes them. */
enum MoveKind {
    OVERLAP(false),
    RAPID(false),
    OLD_CONSUMER(false),
    REWIND(false),
    NEW_ORIGIN(false),
    DELETED_COPY(false),
    BOTH_SIDES(true),
    TRIAL_RUN(true),
    NEW_PARTITIONS(true),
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
