package io.sitemirror.worker.position.core;

/** Learns which work an event has caused. It must not apply events itself. */
@FunctionalInterface
public interface GroupListener {
    /** The index with which changes of the group's own facts are reported. */
    int GROUP_INDEX = -1;

    /** The stored state has changed. */
    int STORE = 1;

    /** As {@link #STORE}, and exports or translations wait for {@link GroupEvent.Stored}. */
    int STORE_AT_ONCE = 1 << 1;

    /** {@link Group#listExports} or {@link Group#findExportedFacts} has a new result. */
    int EXPORT = 1 << 2;

    /** {@link OffsetPlanner#planOffset} may have a new result. */
    int PLAN = 1 << 3;

    /** {@link ConversionPlanner#planConversion} may have an event. */
    int CONVERT = 1 << 4;

    /** {@link LogView#findTopicId} must reflect every recreation before now. */
    int CHECK_TOPIC = 1 << 5;

    /** {@link Position#unclamped}, or the offset to which it applies, has changed. */
    int STORE_UNCLAMPED = 1 << 6;

    /** A received checkpoint was outdated, so its site may have lost a later one that this position has. */
    int RETURN = 1 << 7;

    /** {@link SeedSelector#selectSeeds} may have a new result. */
    int SEED = 1 << 8;

    /** The position no longer exists, and its index can be reused. For the group: it has no state left. */
    int REMOVED = 1 << 9;

    /** Reports {@code changes}, a mask of this interface's constants, for the position at {@code index} of {@code group}. */
    void onChange(Group group, int index, int changes);
}
