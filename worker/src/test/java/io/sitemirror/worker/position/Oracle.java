package io.sitemirror.worker.position;

/** What {@link PositionSimulation} checks. "A start" is that of a real consumer, or of one that would start now. */
enum Oracle {
    /** P4: no translation is past the end of its log. */
    WITHIN_LOG,
    /** P4: no translation and no start passes a record that the group has not processed. */
    NO_SKIP,
    /** P4: no start passes a record that must be processed again because of a rewind that has arrived. */
    REWIND_KEPT,
    /** P4: a consumer with {@code auto.offset.reset=latest} finds an offset wherever the log end would skip records. */
    NO_SKIP_AT_LATEST,
    /** No translation replaces the offset of a group whose members read the partition. */
    MEMBERS_KEEP_OFFSETS,
    /** P5: no start is below a commit that has had 10 s to arrive, unless the site lacked the records. */
    BOUNDED_REPEATS,
    /** P5: during a broker's failover, positions without a replica there are at most 2.5 s old. */
    BROKER_ISOLATION,
    /**
     * As {@link #BROKER_ISOLATION}, for a position that has just moved or been rewound, while the broker
     * has a replica of the workers' state.
     */
    STATE_ISOLATION,
    /** No start is below a commit that is older than the reported checkpoint age. */
    REPORTED_AGE,
    /** The offsets and states of {@code positions} are those that a consumer gets. */
    REPORTED_STATE,
    /** After {@code failover} exits with 0, a start neither skips nor repeats. */
    FAILOVER_SUCCESS,
    /** {@code failover} exits with 0 for a stopped group that would neither skip nor repeat, if nothing has failed. */
    FAILOVER_COMPLETES,
    /** Moves and rewinds alone cause no conflict. */
    NO_FALSE_CONFLICT,
    /** Consumers that run at two sites for longer than {@code groups.max-overlap} are reported and keep their offsets. */
    INDEPENDENT_CONSUMERS,
    /** A rewind is reported as overridden if, and only if, another site outlasts {@code groups.max-overlap}. */
    OVERRIDE_REPORTED,
    /** A group that nobody has rewound and that is in no conflict is below its furthest commit only if that is reported. */
    FALSE_REWIND_REPORTED,
    /** A problem is not reported after its cause has ended. */
    PROBLEMS_END
}
