package io.sitemirror.worker.position.core;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * What only this site knows about a group. Instances that {@link Group} returns are copies. All fields are stored, and times
 * are this site's wall clock.
 */
public final class LocalFacts {
    /** The local topics to which the current members subscribe. */
    public Set<String> memberTopics = Set.of();

    /** The broker-side patterns of the current or last members. */
    public Set<String> patterns = Set.of();

    /** The topics of all members since the group was last empty before a join. */
    public Set<String> runTopics = Set.of();

    /** Whether the group has had members whose subscription was compacted before a worker read it. */
    public boolean subscriptionCompacted;

    /** A time such that the group's first consumers discovered all older topics when they started. */
    public long startTimeMs;

    /** When the last member left, or 0. */
    public long departureTimeMs;

    /** Until this time, the members may have died with their site. */
    public long membersUnconfirmedUntilMs;

    /** Whether another site's checkpoint has changed since the members last joined or committed. */
    public boolean movedAway;

    /** Whether the group's seeds have been selected once. */
    public boolean seeded;

    /** Whether an offset was removed since the last commit. */
    public boolean hasRemovals;

    /** Whether an operator has moved the group to this protected site, and it has run at no site since. */
    public boolean moveAccepted;

    /** The first offset in {@code __consumer_offsets} after another site began a later run than this one, or 0. */
    public long laterRunRecordOffset;

    public @Nullable OverriddenRewind overriddenRewind;

    /** A rewind of {@code site} that a local consumer has outlasted. */
    public record OverriddenRewind(TopicPartition partition, String site, long timeMs) {}

    public LocalFacts copy() {
        LocalFacts copy = new LocalFacts();
        copy.memberTopics = memberTopics;
        copy.patterns = patterns;
        copy.runTopics = runTopics;
        copy.subscriptionCompacted = subscriptionCompacted;
        copy.startTimeMs = startTimeMs;
        copy.departureTimeMs = departureTimeMs;
        copy.membersUnconfirmedUntilMs = membersUnconfirmedUntilMs;
        copy.movedAway = movedAway;
        copy.seeded = seeded;
        copy.hasRemovals = hasRemovals;
        copy.moveAccepted = moveAccepted;
        copy.laterRunRecordOffset = laterRunRecordOffset;
        copy.overriddenRewind = overriddenRewind;
        return copy;
    }

    /** Returns the values of all fields, for comparisons. */
    public List<Object> listValues() {
        return Arrays.asList(collectValues());
    }

    boolean hasSameValues(LocalFacts other) {
        return Arrays.equals(collectValues(), other.collectValues());
    }

    private @Nullable Object[] collectValues() {
        return new @Nullable Object[] {
            memberTopics,
            patterns,
            runTopics,
            subscriptionCompacted,
            startTimeMs,
            departureTimeMs,
            membersUnconfirmedUntilMs,
            movedAway,
            seeded,
            hasRemovals,
            moveAccepted,
            laterRunRecordOffset,
            overriddenRewind
        };
    }
}
