package io.sitemirror.worker.position.state;

import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.MergeResult;
import io.sitemirror.worker.position.model.TranslationState;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.status.Readiness;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;

/** Maintains a shard's status figures and per-group problems as positions change state. */
public final class ShardSummary {
    private static final String CONFLICT = "position_conflict";
    private static final String RAISED = "position_below_log_start";
    private static final String REJECTED = Readiness.REJECTED_GROUP_PROBLEM;
    private static final String WITHHELD = Readiness.WITHHELD_GROUP_PROBLEM;
    private static final String OVERRIDDEN = "position_rewind_overridden";
    private static final String REPLAY_UNCONFIRMED = "position_replay_unconfirmed";
    private static final String AMBIGUOUS_REWIND = Readiness.AMBIGUOUS_REWIND_PROBLEM;
    private static final String LIMIT = "position_limit_exceeded";
    private static final String SHARE_GROUP = "share_group_not_mirrored";

    /** The figures of one source site. The maps count positions by group. */
    public static final class SourceFigures {
        public final Map<GroupState, Integer> groups = new HashMap<>();
        public final Map<GroupState, Integer> conflictGroups = new HashMap<>();

        /** The positions that lack their translation, with the time since when, oldest first. */
        public final Map<PositionState, Long> pendingSinceNanos = new LinkedHashMap<>();

        /** The same, unordered, for the clamped positions that stay below the copy's end until the origin validates it. */
        private final Map<PositionState, Long> unvalidatedSinceNanos = new LinkedHashMap<>();

        public long clampedCount;

        public long getOldestUnvalidatedNanos() {
            return unvalidatedSinceNanos.values().stream().reduce(Long.MAX_VALUE, Math::min);
        }

        public long getOldestPendingNanos() {
            return pendingSinceNanos.isEmpty()
                    ? Long.MAX_VALUE
                    : pendingSinceNanos.values().iterator().next();
        }
    }

    private final Map<String, SourceFigures> sources = new HashMap<>();
    private final Map<String, Map<GroupState, Integer>> problemGroups = new HashMap<>();
    private final Set<PositionState> ambiguousPositions = new HashSet<>();
    private final Set<PositionState> withheldPositions = new HashSet<>();
    private final ProblemRegistry problems;
    private final ToLongFunction<String> translatedNanos;

    /** {@code translatedNanos} returns the time before which a site's commits have been translated or found pending. */
    public ShardSummary(ProblemRegistry problems, ToLongFunction<String> translatedNanos) {
        this.problems = problems;
        this.translatedNanos = translatedNanos;
    }

    public SourceFigures getFigures(String source) {
        return sources.computeIfAbsent(source, unused -> new SourceFigures());
    }

    public void setState(PositionState position, TranslationState state, String source, MergeResult merge) {
        changeState(position, state, source);
        checkRewind(
                position, state == TranslationState.NONE ? null : RewindAmbiguity.findLoweringSite(position, merge));
        List<String> sites = state != TranslationState.NONE && merge.isConflict()
                ? merge.winners().stream().map(CheckpointVersion::site).sorted().toList()
                : List.of();
        if (sites.equals(position.getConflictSites())) {
            return;
        }
        position.getConflictSites().forEach(site -> addCount(getFigures(site).conflictGroups, position.group, -1));
        sites.forEach(site -> addCount(getFigures(site).conflictGroups, position.group, 1));
        if (countProblem(CONFLICT, position.group, !position.getConflictSites().isEmpty(), !sites.isEmpty())) {
            problems.report(
                    CONFLICT,
                    position.group.name,
                    "The group consumes " + position.partition + " independently at " + String.join(" and ", sites)
                            + ". Each keeps its position; other sites get the lowest.",
                    "Stop it at all sites but one and run `sitemirror failover --to` that site, or list it in groups.owners or groups.exclude.");
        }
        position.setConflictSites(sites);
    }

    public void setPending(PositionState position) {
        changeState(position, TranslationState.PENDING, position.getSource());
    }

    /** Records whether a translation that is being confirmed stays below an unvalidated end of the copy. */
    public void setUnvalidated(PositionState position, boolean unvalidated) {
        if (!unvalidated) {
            sources.values().forEach(figures -> figures.unvalidatedSinceNanos.remove(position));
            return;
        }
        for (CheckpointVersion version : position.getVersions()) {
            if (!version.passive()) {
                SourceFigures figures = getFigures(version.site());
                figures.unvalidatedSinceNanos.putIfAbsent(
                        position,
                        figures.pendingSinceNanos.getOrDefault(position, translatedNanos.applyAsLong(version.site())));
            }
        }
    }

    /** Records whether only an application's open transaction keeps an active position from its translation. */
    public void setWithheld(PositionState position, boolean withheld) {
        boolean wasWithheld = withheld ? !withheldPositions.add(position) : withheldPositions.remove(position);
        if (countProblem(WITHHELD, position.group, wasWithheld, withheld)) {
            problems.report(
                    WITHHELD,
                    position.group.name,
                    "An application's open transaction holds the group's offset in " + position.partition
                            + ", so its position at " + position.getSource() + " is not translated.",
                    "Start the group here only after that transaction has ended or reached its transaction.timeout.ms.");
        }
    }

    public void reportRejection(PositionState position, String source, KafkaException error) {
        if (!getProblemGroups(REJECTED).containsKey(position.group)) {
            problems.report(
                    REJECTED,
                    position.group.name,
                    "The local cluster rejected the commit of group '" + position.group.name + "' for "
                            + position.partition + ": " + error,
                    (error instanceof AuthorizationException
                                    ? "Grant Read on the group and the topic"
                                    : "Correct the cause of this error")
                            + ", or list the group in groups.exclude. The commit is retried.");
        }
        changeState(position, TranslationState.REJECTED, source);
    }

    /** Reports or clears the problems that concern {@code group} as a whole. */
    public void checkGroup(GroupState group) {
        setProblem(
                SHARE_GROUP,
                group,
                group.isShareGroup() ? "This is a share group, whose delivery state is not mirrored." : null,
                "Set its start offsets at the other site before moving it, and list it in groups.exclude.");
        GroupState.OverriddenRewind rewind = group.getOverriddenRewind();
        setProblem(
                OVERRIDDEN,
                group,
                rewind == null || rewind.possiblyReplayed()
                        ? null
                        : "The group kept advancing in " + rewind.partition()
                                + " for longer than groups.max-overlap after its position was set at " + rewind.site()
                                + ", so all sites follow this one.",
                "If a rewind was intended, stop the group and repeat it.");
        setProblem(
                REPLAY_UNCONFIRMED,
                group,
                rewind == null || !rewind.possiblyReplayed()
                        ? null
                        : "The group's first commit in " + rewind.partition() + " after its rewind at " + rewind.site()
                                + " has reached its former offset. Either it has replayed all records, or a paused consumer has overwritten the rewind.",
                "If it has not replayed them, stop the group and repeat the rewind.");
        if (group.presumedSeedLimitExceeded && group.getExceededLimit() == null) {
            setProblem(
                    LIMIT,
                    group,
                    "The group has no start position in some topics that appeared around the current outage, because one partition of __consumer_offsets is limited to at most "
                            + PresumedSeeds.MAX_SEED_COUNT + " such seeds.",
                    "If the group reads those topics, start it with auto.offset.reset=earliest, or set its offsets in them.");
            return;
        }
        setProblem(
                LIMIT,
                group,
                group.getExceededLimit(),
                "Delete unused groups, narrow the subscription, or list the group in groups.exclude.");
    }

    private void checkRewind(PositionState position, @Nullable String site) {
        boolean wasAmbiguous = site == null
                ? !ambiguousPositions.isEmpty() && ambiguousPositions.remove(position)
                : !ambiguousPositions.add(position);
        if (countProblem(AMBIGUOUS_REWIND, position.group, wasAmbiguous, site != null)) {
            problems.report(
                    AMBIGUOUS_REWIND,
                    position.group.name,
                    "A commit at " + site + " has lowered the group's position in " + position.partition
                            + " at all sites. It counts as a rewind, but may be that of a consumer which never read the later position.",
                    "If no replay is intended, stop the group and reset it forward. Otherwise this ends with the replay.");
        }
    }

    /** Reports {@code cause}, or clears the problem if it is null. */
    private void setProblem(String kind, GroupState group, @Nullable String cause, String fix) {
        if (countProblem(kind, group, getProblemGroups(kind).containsKey(group), group.included && cause != null)) {
            problems.report(kind, group.name, Objects.requireNonNull(cause), fix);
        }
    }

    public void clearProblems() {
        problemGroups.forEach((kind, groups) -> groups.keySet().forEach(group -> problems.clear(kind, group.name)));
    }

    private void changeState(PositionState position, TranslationState state, String source) {
        TranslationState previous = position.getTranslationState();
        boolean sameSource = source.equals(position.getSource());
        if (state == previous && sameSource && state != TranslationState.PENDING) {
            return;
        }
        if (previous == TranslationState.ACTIVE && state != previous) {
            setWithheld(position, false);
        }
        SourceFigures previousFigures = getFigures(position.getSource());
        SourceFigures figures = getFigures(source);
        if (!sameSource && !position.getSource().isEmpty()) {
            addCount(previousFigures.groups, position.group, -1);
        }
        if (!sameSource && !source.isEmpty()) {
            addCount(figures.groups, position.group, 1);
        }
        previousFigures.clampedCount -= previous == TranslationState.CLAMPED ? 1 : 0;
        figures.clampedCount += state == TranslationState.CLAMPED ? 1 : 0;
        if (state != TranslationState.CLAMPED && state != TranslationState.PENDING) {
            setUnvalidated(position, false);
        }
        // A rejection concerns one group, so it is a problem and does not raise the age of all.
        if (state == TranslationState.PENDING) {
            // Until the lookups complete, the checkpoint of any site may turn out to be the current one.
            // A commit that a pending rewind supersedes is not reflected yet either.
            holdAge(position, source);
            position.getVersions().stream()
                    .filter(version -> !version.passive())
                    .forEach(version -> holdAge(position, version.site()));
        } else if (previous == TranslationState.PENDING) {
            sources.values().forEach(each -> each.pendingSinceNanos.remove(position));
        }
        countProblem(
                REJECTED, position.group, previous == TranslationState.REJECTED, state == TranslationState.REJECTED);
        if (countProblem(
                RAISED, position.group, previous == TranslationState.RAISED, state == TranslationState.RAISED)) {
            problems.report(
                    RAISED,
                    position.group.name,
                    "The group's position at " + source + " is below the log start of " + position.partition
                            + ", so it would miss deleted records here.",
                    "Let the group catch up before moving it, or raise the topic's retention.");
        }
        position.setTranslationState(state, source);
    }

    /** The commit may be much older than its checkpoint's arrival, so the age continues from its previous value. */
    private void holdAge(PositionState position, String source) {
        getFigures(source).pendingSinceNanos.putIfAbsent(position, translatedNanos.applyAsLong(source));
    }

    /** Counts one position's change, clears the problem with its last position, and returns whether it has begun. */
    private boolean countProblem(String kind, GroupState group, boolean wasAffected, boolean isAffected) {
        if (wasAffected == isAffected) {
            return false;
        }
        int count = addCount(getProblemGroups(kind), group, isAffected ? 1 : -1);
        if (count == 0) {
            problems.clear(kind, group.name);
        }
        return isAffected && count == 1;
    }

    private Map<GroupState, Integer> getProblemGroups(String kind) {
        return problemGroups.computeIfAbsent(kind, unused -> new HashMap<>());
    }

    private static int addCount(Map<GroupState, Integer> counts, GroupState group, int delta) {
        int count = counts.merge(group, delta, Integer::sum);
        counts.remove(group, 0);
        return count;
    }
}
