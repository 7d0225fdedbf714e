package io.sitemirror.worker.topic;

/**
 * What a target has applied to its copy. Each subscription carries it, so that no site sends a record that the copy would
 * disclose or compact although its origin does not.
 *
 * @param restrictionTimeMs the time of the last applied {@link Restriction}
 * @param compacts whether the copy is being compacted because its origin was
 */
public record AppliedSettings(long restrictionTimeMs, boolean compacts) {
    public static final AppliedSettings NONE = new AppliedSettings(0, false);

    /** Returns whether a copy with these settings may receive the current records of {@code topic}. */
    public boolean admitsRecords(OriginTopic topic, boolean aclExempt) {
        return (aclExempt || restrictionTimeMs >= topic.getRestrictionTimeMs()) && (!compacts || topic.isCompacted());
    }
}
