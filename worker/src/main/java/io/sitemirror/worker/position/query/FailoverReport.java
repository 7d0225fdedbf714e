package io.sitemirror.worker.position.query;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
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
            State.DIVERGED,
            State.OUTPUT_STRANDED,
            State.SUBSCRIPTION_UNKNOWN));

    /** The first of these conditions that applies to a group. */
    public enum State {
        /** Share groups are not mirrored. */
        SHARE_GROUP(Action.DECIDE),
        /** The group consumes independently at several sites. */
        CONFLICT(Action.RESOLVE),
        /** The group has members or recent commits at another site. */
        ACTIVE_AT_SOURCE(Action.STOP),
        /** The target's brokers refuse the group's positions. */
        REJECTED(Action.REPAIR),
        /** The group has committed no valid offset, so its reset policy decides where it starts. */
        NO_POSITION(Action.DECIDE),
        /** The target lacks a topic, or records that the group has processed. */
        COPY_BEHIND(Action.WAIT),
        /** The last commits are not yet known to be translated. */
        CHECKPOINT_PENDING(Action.WAIT),
        /** Members at the target, which may be dead, or recent commits keep some positions from being translated. */
        ACTIVE_AT_TARGET(Action.STOP),
        /** The group is a Kafka Streams application whose state stores would not follow its positions. */
        STATEFUL_STREAMS(Action.DECIDE),
        /** The target has deleted records that the group has not processed, or the subscription would miss a topic. */
        WOULD_SKIP(Action.DECIDE),
        /** The group has positions that are not mirrored to the target. */
        PARTLY_MIRRORED(Action.DECIDE),
        /** The command chose one of a conflict's positions, so the move may skip or repeat records. */
        CONFLICT_RESOLVED(Action.DECIDE),
        /** The sites hold different records of a partition, so the move may skip or repeat records. */
        DIVERGED(Action.DECIDE),
        /** The position of a transactional job is later than the output that the target holds of an unreachable site. */
        OUTPUT_STRANDED(Action.REWIND),
        /** Nothing shows which partitions the group would read at the target, so the move may skip records. */
        SUBSCRIPTION_UNKNOWN(Action.DECLARE),
        /** The group can start at the target, and repeats what it processed after the last checkpoint. */
        SOURCE_UNREACHABLE(Action.START),
        /** A checkpoint may precede the commit that it was converted from, so the move may repeat records. */
        INEXACT(Action.START),
        /** A rewind at one site is below what the group has processed at another. */
        REWOUND(Action.START),
        /** A partition without a commit starts at its seed, which may precede the group's start at the source. */
        SEEDED(Action.START),
        /** The group can start at the target with no skip and no repeat. */
        READY(Action.START);

        private final Action action;

        State(Action action) {
            this.action = action;
        }

        public Action getAction() {
            return action;
        }

        /** Returns whether {@code failover} waits for this state to end. */
        public boolean isPending() {
            return action == Action.RESOLVE || action == Action.STOP || action == Action.WAIT;
        }
    }

    /**
     * One group. Topics have their names at the target.
     *
     * @param action the most urgent one among the states of all {@code findings}
     * @param findings all causes, of which the first determines {@code state}
     * @param sources the other sites whose checkpoints are current
     * @param activeSites all sites at which the group has members or recent commits
     * @param checkpointAgeMs the highest age among the sources, or null if unknown, as for the commits that a rewind has lowered
     * @param missingRecordCount origin offsets between the copies' ends and the checkpoints, or null if unknown
     * @param skippedRecordCount origin offsets that a move now would skip, or null if unknown
     * @param repeatedRecordCount origin offsets that a move now would repeat, or null if unknown
     * @param rewoundRecordCount a lower bound of the origin offsets that a rewind repeats
     * @param missingTopics topics with checkpoints for partitions that the target does not have
     * @param missedTopics topics that the group reads at a source, and that its subscription would not match here
     * @param unverifiedTopics topics of which brokers cannot confirm what the group would read here
     * @param unfinishedDeletedTopics deleted topics whose unread records a source holds and the target does not
     * @param raisedUnreadTopics topics that the group has not discovered yet, and whose first records the target lacks
     * @param topicsOutsideTopology topics that a streams group reads, and that its stored topology at the target lacks
     * @param unreadForeignTopics copies at a source, by their names there, with unread records that an application wrote
     */
    public record Group(
            String group,
            State state,
            Action action,
            List<Verdict.Finding> findings,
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
            List<String> conflictSites) {
        /** Orders by action, then by the records that a start skips and repeats, of which an unknown count is the highest. */
        public static final Comparator<Group> WORST_FIRST = Comparator.comparing(Group::action)
                .thenComparing(Group::skippedRecordCount, Comparator.nullsFirst(Comparator.reverseOrder()))
                .thenComparing(Group::repeatedRecordCount, Comparator.nullsFirst(Comparator.reverseOrder()))
                .thenComparing(
                        Comparator.comparingInt(Group::clampedPositionCount).reversed())
                .thenComparing(Group::state)
                .thenComparing(Group::group);

        /** Returns the distinct states of the findings, or only {@code READY}. */
        public List<State> listStates() {
            return findings.isEmpty()
                    ? List.of(State.READY)
                    : findings.stream()
                            .map(finding -> finding.cause().getState())
                            .distinct()
                            .toList();
        }
    }

    /** Returns whether there are groups, and all can start at the target with no skip and no repeat. */
    public boolean isReady() {
        return isReady(Set.of());
    }

    /** Like {@link #isReady()}, apart from the findings of {@code acceptedStates}. Accepting a conflict includes its resolution. */
    public boolean isReady(Set<State> acceptedStates) {
        return !groups.isEmpty()
                && groups.stream()
                        .flatMap(group -> group.findings().stream())
                        .map(finding -> finding.cause().getState())
                        .allMatch(state ->
                                acceptedStates.contains(state == State.CONFLICT_RESOLVED ? State.CONFLICT : state));
    }

    /**
     * Returns why the groups should not start yet. An unreachable source is no reason: waiting gains nothing.
     *
     * @param acceptedStates those of {@link #DECISION_STATES} in which a group may start
     */
    public List<String> listReadinessFailures(Set<State> acceptedStates) {
        if (groups.isEmpty() && !acceptedStates.contains(State.NO_POSITION)) {
            String darkSites = unreachableSites.isEmpty()
                    ? ""
                    : " If it may have run at " + String.join(" or ", unreachableSites)
                            + ", 'sitemirror failover --topics' gives it the log start.";
            return List.of("No mirrored group matches the pattern." + darkSites
                    + describeDecision(List.of(State.NO_POSITION)));
        }
        List<String> failures = new ArrayList<>();
        for (Group group : groups) {
            List<Verdict.Finding> refusals =
                    selectRefusals(group, acceptedStates).toList();
            List<State> states = refusals.stream()
                    .map(finding -> finding.cause().getState())
                    .distinct()
                    .toList();
            if (!refusals.isEmpty()) {
                failures.add("Group " + group.group() + " is in state " + states.get(0) + ". "
                        + refusals.stream().map(Verdict.Finding::describe).collect(Collectors.joining(" "))
                        + describeDecision(states));
            }
        }
        return failures;
    }

    /** Returns whether waiting cannot end the readiness failures while the unreachable sites stay so. */
    public boolean needsDecision(Set<State> acceptedStates) {
        List<Verdict.Cause> causes = groups.stream()
                .flatMap(group -> selectRefusals(group, acceptedStates))
                .map(Verdict.Finding::cause)
                .toList();
        // A group without an offset gets one by a commit, or counts as new once all sites have reported it as unused.
        boolean awaitsSites =
                unreachableSites.isEmpty() && causes.stream().allMatch(Verdict.Cause.NEVER_COMMITTED::equals);
        return !awaitsSites && causes.stream().map(Verdict.Cause::getState).allMatch(DECISION_STATES::contains);
    }

    private static Stream<Verdict.Finding> selectRefusals(Group group, Set<State> acceptedStates) {
        return group.findings().stream().filter(finding -> {
            State state = finding.cause().getState();
            return state.getAction() != Action.START && !acceptedStates.contains(state);
        });
    }

    private static String describeDecision(List<State> states) {
        return DECISION_STATES.containsAll(states)
                ? states.stream()
                        .map(state -> state.name().toLowerCase(Locale.ROOT))
                        .collect(Collectors.joining(",", " To start although records may be skipped, add accept=", "."))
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
