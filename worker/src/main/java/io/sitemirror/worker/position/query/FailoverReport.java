package io.sitemirror.worker.position.query;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What moving groups to a site would do.
 *
 * @param unreachableSites source sites that did not answer completely, and may have later commits
 */
public record FailoverReport(String target, List<String> unreachableSites, List<Group> groups) {
    /** The states in which a start may skip records, and which do not end by themselves. */
    public static final Set<State> DECISION_STATES = Collections.unmodifiableSet(EnumSet.of(
            State.SHARE_GROUP,
            State.CONFLICT,
            State.NO_POSITION,
            State.STATEFUL_STREAMS,
            State.WOULD_SKIP,
            State.PARTLY_MIRRORED,
            State.DIVERGED));

    private static final Set<State> STARTABLE_STATES =
            EnumSet.of(State.SOURCE_UNREACHABLE, State.INEXACT, State.REWOUND, State.SEEDED, State.READY);

    /** The first of these conditions that applies to a group. */
    public enum State {
        /** Share groups are not mirrored. */
        SHARE_GROUP,
        /** The group consumes independently at several sites. */
        CONFLICT,
        /** The group has members or recent commits at a source. */
        ACTIVE_AT_SOURCE,
        /** The target's brokers refuse the group's positions. */
        REJECTED,
        /** The group has committed no valid offset, so its reset policy decides where it starts. */
        NO_POSITION,
        /** The target lacks a topic, or records that the group has processed. */
        COPY_BEHIND,
        /** The last commits are not yet known to be translated. */
        CHECKPOINT_PENDING,
        /** Members at the target, which may be dead, or recent commits keep some positions from being translated. */
        ACTIVE_AT_TARGET,
        /** The group is a Kafka Streams application whose state stores would not follow its positions. */
        STATEFUL_STREAMS,
        /** The target has deleted records that the group has not processed, or the subscription would miss a topic. */
        WOULD_SKIP,
        /** The group has positions that are not mirrored to the target. */
        PARTLY_MIRRORED,
        /** The command chose one of a conflict's positions, so the move may skip or repeat records. */
        CONFLICT_RESOLVED,
        /** The sites hold different records of a partition, so the move may skip or repeat records. */
        DIVERGED,
        /** The group can start at the target, and repeats what it processed after the last checkpoint. */
        SOURCE_UNREACHABLE,
        /** A checkpoint may precede the commit that it was converted from, so the move may repeat records. */
        INEXACT,
        /** A rewind at one site is below what the group has processed at another. */
        REWOUND,
        /** A partition without a commit starts at its seed, which may precede the group's start at the source. */
        SEEDED,
        /** The group can start at the target with no skip and no repeat. */
        READY;

        /** Returns whether {@code failover} waits for this state to end. */
        public boolean isPending() {
            return this == CONFLICT
                    || this == ACTIVE_AT_SOURCE
                    || this == COPY_BEHIND
                    || this == CHECKPOINT_PENDING
                    || this == ACTIVE_AT_TARGET;
        }
    }

    /**
     * One group. Topics have their names at the target.
     *
     * @param sources the other sites whose checkpoints are current
     * @param activeSites all sites at which the group has members or recent commits
     * @param checkpointAgeMs the highest age among the sources, or null if unknown
     * @param missingRecordCount origin offsets between the copies' ends and the checkpoints, or null if unknown
     * @param skippedRecordCount origin offsets that a move now would skip, or null if unknown
     * @param repeatedRecordCount origin offsets that a move now would repeat, or null if unknown
     * @param rewoundRecordCount a lower bound of the origin offsets that a rewind repeats
     * @param missingTopics topics with checkpoints for partitions that the target does not have
     * @param missedTopics topics that the group reads at a source, and that its subscription would not match here
     * @param unverifiedTopics topics that have another name here, where brokers do not know the group's pattern
     * @param unfinishedDeletedTopics deleted topics whose unread records a source holds and the target does not
     * @param raisedUnreadTopics topics that the group has not discovered yet, and whose first records the target lacks
     * @param topicsOutsideTopology topics that a streams group reads, and that its stored topology at the target lacks
     * @param unreadForeignTopics copies at a source, by their names there, with unread records that an application wrote
     */
    public record Group(
            String group,
            State state,
            List<String> sources,
            List<String> activeSites,
            @Nullable Long checkpointAgeMs,
            int positionCount,
            int clampedPositionCount,
            @Nullable Long missingRecordCount,
            @Nullable Long skippedRecordCount,
            @Nullable Long repeatedRecordCount,
            long rewoundRecordCount,
            List<String> missingTopics,
            List<String> missedTopics,
            List<String> unverifiedTopics,
            List<String> unfinishedDeletedTopics,
            List<String> raisedUnreadTopics,
            List<String> topicsOutsideTopology,
            List<String> unreadForeignTopics,
            List<String> conflictSites) {}

    /** Returns whether there are groups, and all can start at the target with no skip and no repeat. */
    public boolean isReady() {
        return !groups.isEmpty() && groups.stream().allMatch(group -> group.state() == State.READY);
    }

    /**
     * Returns why the groups should not start yet. An unreachable source is no reason: waiting gains nothing.
     *
     * @param acceptedStates those of {@link #DECISION_STATES} in which a group may start
     */
    public List<String> listReadinessFailures(Set<State> acceptedStates) {
        if (groups.isEmpty() && !acceptedStates.contains(State.NO_POSITION)) {
            return List.of("No mirrored group matches the pattern." + describeDecision(State.NO_POSITION));
        }
        return selectUnreadyGroups(acceptedStates)
                .map(group -> "Group " + group.group() + " is in state " + group.state() + "."
                        + describeDecision(group.state()))
                .toList();
    }

    /** Returns whether waiting cannot end the readiness failures while the unreachable sites stay so. */
    public boolean needsDecision(Set<State> acceptedStates) {
        return !unreachableSites.isEmpty()
                && selectUnreadyGroups(acceptedStates).allMatch(group -> DECISION_STATES.contains(group.state()));
    }

    private Stream<Group> selectUnreadyGroups(Set<State> acceptedStates) {
        return groups.stream()
                .filter(group -> !STARTABLE_STATES.contains(group.state()) && !acceptedStates.contains(group.state()));
    }

    private static String describeDecision(State state) {
        return DECISION_STATES.contains(state)
                ? " To start although records may be skipped, add accept="
                        + state.name().toLowerCase(Locale.ROOT) + "."
                : "";
    }

    /** Names the groups whose start would repeat records, or might. */
    public List<String> listReadinessWarnings() {
        return groups.stream()
                .filter(group -> group.state() != State.READY)
                .map(group -> "Group %s is in state %s with %d of %d positions clamped, and may %s records."
                        .formatted(
                                group.group(),
                                group.state(),
                                group.clampedPositionCount(),
                                group.positionCount(),
                                DECISION_STATES.contains(group.state()) ? "skip or repeat" : "repeat"))
                .toList();
    }
}
