package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.GroupSettings;
import io.sitemirror.worker.position.core.LocalFacts;
import io.sitemirror.worker.position.core.Overlap;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.core.Selection;
import io.sitemirror.worker.position.core.Translation;
import io.sitemirror.worker.position.core.TranslationState;
import io.sitemirror.worker.position.core.Version;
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

/** Maintains a shard's status figures and per-group problems as the plans of its positions change. */
final class PositionSummary {
    private static final String CONFLICT = "position_conflict";
    private static final String RAISED = "position_below_log_start";
    private static final String REJECTED = Readiness.REJECTED_GROUP_PROBLEM;
    private static final String WITHHELD = Readiness.WITHHELD_GROUP_PROBLEM;
    private static final String OVERRIDDEN = "position_rewind_overridden";
    private static final String OVERTAKEN = "position_overtaken";
    private static final String REWOUND = Readiness.REWOUND_GROUP_PROBLEM;
    private static final String LIMIT = "position_limit_exceeded";
    private static final String SHARE_GROUP = "share_group_not_mirrored";

    /** The figures of one source site. The maps count positions by group. */
    static final class Figures {
        final Map<TrackedGroup, Integer> groups = new HashMap<>();
        final Map<TrackedGroup, Integer> conflictGroups = new HashMap<>();

        /** The positions that lack their translation, with the time since when, oldest first. */
        final Map<TrackedPosition, Long> pendingSinceNanos = new LinkedHashMap<>();

        /** The same, unordered, for the clamped positions that stay below the copy's end until the origin validates it. */
        private final Map<TrackedPosition, Long> unvalidatedSinceNanos = new LinkedHashMap<>();

        long clampedCount;

        long getOldestUnvalidatedNanos() {
            return unvalidatedSinceNanos.values().stream().reduce(Long.MAX_VALUE, Math::min);
        }

        long getOldestPendingNanos() {
            return pendingSinceNanos.isEmpty()
                    ? Long.MAX_VALUE
                    : pendingSinceNanos.values().iterator().next();
        }
    }

    final InexactCommits inexactCommits = new InexactCommits();

    private final Map<String, Figures> sources = new HashMap<>();
    private final Map<String, Map<TrackedGroup, Integer>> problemGroups = new HashMap<>();
    private final Set<TrackedPosition> rewoundPositions = new HashSet<>();
    private final Set<TrackedPosition> overtakenPositions = new HashSet<>();
    private final Set<TrackedPosition> withheldPositions = new HashSet<>();
    private final ProblemRegistry problems;
    private final ToLongFunction<String> translatedNanos;

    /** {@code translatedNanos} returns the time before which a site's commits have been translated or found pending. */
    PositionSummary(ProblemRegistry problems, ToLongFunction<String> translatedNanos) {
        this.problems = problems;
        this.translatedNanos = translatedNanos;
    }

    Figures getFigures(String source) {
        return sources.computeIfAbsent(source, unused -> new Figures());
    }

    /** Records that the broker holds {@code translation}. */
    void setTranslation(TrackedPosition position, Translation translation) {
        setUnvalidated(
                position,
                translation.local().kind() == LocalPosition.Kind.UNVALIDATED
                        && translation.getState() != TranslationState.SEEDED);
        setState(position, translation.getState(), translation.getSource());
        if (position.group.awaitsCheckpoint(position.index)) {
            // The translation is that of an earlier checkpoint.
            setPending(position);
        }
    }

    /** Like {@link #setTranslation} for an advance of the fast path, which changes no conflict or rewind. */
    void setAdvance(TrackedPosition position, Translation translation) {
        setUnvalidated(position, false);
        changeState(position, translation.getState(), translation.getSource());
    }

    void setState(TrackedPosition position, TranslationState state, String source) {
        changeState(position, state, source);
        Position content = state == TranslationState.NONE ? null : position.readPosition();
        Selection selection = content == null ? null : position.group.selectVersions(content);
        List<Checkpoint> current = content == null || selection == null || selection.isIndependent()
                ? List.of()
                : content.listCheckpoints(selection.winners());
        inexactCommits.updatePosition(position, current);
        setOvertaken(
                position,
                state == TranslationState.ACTIVE && content != null
                        ? findOvertakingSite(position, content, current)
                        : null);
        setRewound(position, content == null ? null : RewoundRanges.updateRewoundEnd(position, content, current));
        // Without a mirrored topic, no conversion shows that a site's second start follows a recreation.
        List<String> sites = selection != null
                        && selection.isConflict()
                        && (selection.participants().size() > 1
                                || position.group.owner.getScope().includesPartition(position.partition))
                ? selection.participants()
                : List.of();
        if (sites.equals(position.conflictSites)) {
            return;
        }
        position.conflictSites.forEach(site -> addCount(getFigures(site).conflictGroups, position.group, -1));
        sites.forEach(site -> addCount(getFigures(site).conflictGroups, position.group, 1));
        if (countProblem(CONFLICT, position.group, !position.conflictSites.isEmpty(), !sites.isEmpty())) {
            problems.report(
                    CONFLICT,
                    position.group.getName(),
                    "The group consumes " + position.partition + " independently at " + String.join(" and ", sites)
                            + ". Each keeps its position; other sites get the lowest.",
                    "Stop it at all sites but one and run `sitemirror failover --to` that site, or list it in groups.owners or groups.exclude.");
        }
        position.conflictSites = sites;
    }

    void setPending(TrackedPosition position) {
        changeState(position, TranslationState.PENDING, position.source);
    }

    /** Records whether a translation that is being confirmed stays below an unvalidated end of the copy. */
    private void setUnvalidated(TrackedPosition position, boolean unvalidated) {
        if (!unvalidated) {
            for (Figures figures : sources.values()) {
                if (!figures.unvalidatedSinceNanos.isEmpty()) {
                    figures.unvalidatedSinceNanos.remove(position);
                }
            }
            return;
        }
        for (String site : listSources(position)) {
            Figures figures = getFigures(site);
            figures.unvalidatedSinceNanos.putIfAbsent(
                    position, figures.pendingSinceNanos.getOrDefault(position, translatedNanos.applyAsLong(site)));
        }
    }

    /** Records whether only an application's open transaction keeps an active position from its translation. */
    void setWithheld(TrackedPosition position, boolean withheld) {
        boolean wasWithheld = withheld ? !withheldPositions.add(position) : withheldPositions.remove(position);
        if (countProblem(WITHHELD, position.group, wasWithheld, withheld)) {
            problems.report(
                    WITHHELD,
                    position.group.getName(),
                    "An application's open transaction holds the group's offset in " + position.partition
                            + ", so its position at " + position.source + " is not translated.",
                    "Start the group here only after that transaction has ended or reached its transaction.timeout.ms.");
        }
    }

    void reportRejection(TrackedPosition position, String source, KafkaException error) {
        if (!getProblemGroups(REJECTED).containsKey(position.group)) {
            problems.report(
                    REJECTED,
                    position.group.getName(),
                    "The local cluster rejected the commit of group '" + position.group.getName() + "' for "
                            + position.partition + ": " + error,
                    (error instanceof AuthorizationException
                                    ? "Grant Read on the group and the topic"
                                    : "Correct the cause of this error")
                            + ", or list the group in groups.exclude. The commit is retried.");
        }
        changeState(position, TranslationState.REJECTED, source);
    }

    /** Reports or clears the problems that concern {@code group} as a whole. */
    void checkGroup(TrackedGroup group) {
        setProblem(
                SHARE_GROUP,
                group,
                group.isShareGroup() ? "This is a share group, whose delivery state is not mirrored." : null,
                "Set its start offsets at the other site before moving it, and list it in groups.exclude.");
        LocalFacts.OverriddenRewind rewind = group.readLocalFacts().overriddenRewind;
        setProblem(
                OVERRIDDEN,
                group,
                rewind == null
                        ? null
                        : "The group kept advancing in " + rewind.partition()
                                + " for longer than groups.max-overlap after its position was set at " + rewind.site()
                                + ", so all sites follow this one.",
                "If a rewind was intended, stop the group and repeat it.");
        if (group.speculativeSeedLimitExceeded && group.findExceededLimit() == null) {
            setProblem(
                    LIMIT,
                    group,
                    "The group has no start position in some topics that appeared around the current outage, because one partition of __consumer_offsets is limited to at most "
                            + SeedRunner.MAX_SPECULATIVE_SEED_COUNT + " such seeds.",
                    "If the group reads those topics, start it with auto.offset.reset=earliest, or set its offsets in them.");
            return;
        }
        setProblem(
                LIMIT,
                group,
                group.findExceededLimit(),
                "Delete unused groups, narrow the subscription, or list the group in groups.exclude.");
    }

    /** Returns a site whose run has ended ahead of the one that continues here, as a trial start does; or null. */
    private static @Nullable String findOvertakingSite(
            TrackedPosition tracked, Position position, List<Checkpoint> current) {
        GroupSettings settings = tracked.group.getSettings();
        Checkpoint own = position.findConvertedCheckpoint(settings.site());
        Overlap overlap = position.overlap;
        if (own == null
                || overlap == null
                || position.lastCommitTimeMs - overlap.remoteChangeMs() <= settings.activityTimeoutMs()) {
            return null;
        }
        OriginPosition end = own.progress().position();
        return current.stream()
                .filter(other -> other.progress().position().topicId().equals(end.topicId())
                        && other.progress().position().offset() > end.offset())
                .map(Checkpoint::getSite)
                .findFirst()
                .orElse(null);
    }

    private void setOvertaken(TrackedPosition position, @Nullable String site) {
        boolean wasOvertaken = site == null
                ? !overtakenPositions.isEmpty() && overtakenPositions.remove(position)
                : !overtakenPositions.add(position);
        if (countProblem(OVERTAKEN, position.group, wasOvertaken, site != null)) {
            problems.report(
                    OVERTAKEN,
                    position.group.getName(),
                    "The group runs here, but has committed further in " + position.partition + " at " + site
                            + ". If it stops before it has caught up, it continues from there.",
                    "If that run was a trial, list this site in groups.owners before the group's next restart, and use `sitemirror rehearse` for trials.");
        }
    }

    private void setRewound(TrackedPosition position, @Nullable String site) {
        boolean wasRewound = site == null
                ? !rewoundPositions.isEmpty() && rewoundPositions.remove(position)
                : !rewoundPositions.add(position);
        if (countProblem(REWOUND, position.group, wasRewound, site != null)) {
            problems.report(
                    REWOUND,
                    position.group.getName(),
                    "A rewind has lowered the group's position in " + position.partition + " to that of " + site
                            + ", at all sites.",
                    "If no replay is intended, stop the group and reset it forward. Otherwise this ends with the replay.");
        }
    }

    private static boolean isConfigured(TrackedGroup group) {
        return group.owner.getScope().includesGroup(group.getName());
    }

    /** Returns the sites of the checkpoints that may be current, or that the committed offset may not reflect yet. */
    private static List<String> listSources(TrackedPosition tracked) {
        Position position = tracked.readPosition();
        List<Version> winners = Selection.of(position.listVersions(), tracked.group.getSettings())
                .winners();
        return position.listVersions().stream()
                .filter(version ->
                        winners.contains(version) || version.lineage().includes(position.lineage))
                .map(Version::site)
                .toList();
    }

    /** Reports {@code cause}, or clears the problem if it is null. */
    private void setProblem(String kind, TrackedGroup group, @Nullable String cause, String fix) {
        if (countProblem(
                kind, group, getProblemGroups(kind).containsKey(group), isConfigured(group) && cause != null)) {
            problems.report(kind, group.getName(), Objects.requireNonNull(cause), fix);
        }
    }

    void clearProblems() {
        problemGroups.forEach(
                (kind, groups) -> groups.keySet().forEach(group -> problems.clear(kind, group.getName())));
    }

    private void changeState(TrackedPosition position, TranslationState state, String source) {
        TranslationState previous = position.state;
        boolean sameSource = source.equals(position.source);
        if (state == previous && sameSource && state != TranslationState.PENDING) {
            return;
        }
        if (previous == TranslationState.ACTIVE && state != previous) {
            setWithheld(position, false);
        }
        Figures previousFigures = getFigures(position.source);
        Figures figures = getFigures(source);
        if (!sameSource && !position.source.isEmpty()) {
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
            listSources(position).forEach(site -> holdAge(position, site));
        } else if (previous == TranslationState.PENDING) {
            sources.values().forEach(each -> each.pendingSinceNanos.remove(position));
        }
        countProblem(
                REJECTED, position.group, previous == TranslationState.REJECTED, state == TranslationState.REJECTED);
        if (countProblem(
                RAISED, position.group, previous == TranslationState.RAISED, state == TranslationState.RAISED)) {
            problems.report(
                    RAISED,
                    position.group.getName(),
                    "The group's position at " + source + " is below the log start of " + position.partition
                            + ", so it would miss deleted records here.",
                    "Let the group catch up before moving it, or raise the topic's retention.");
        }
        position.state = state;
        position.source = source;
    }

    /** The commit may be much older than its checkpoint's arrival, so the age continues from its previous value. */
    private void holdAge(TrackedPosition position, String source) {
        getFigures(source).pendingSinceNanos.putIfAbsent(position, translatedNanos.applyAsLong(source));
    }

    /** Counts one position's change, clears the problem with its last position, and returns whether it has begun. */
    private boolean countProblem(String kind, TrackedGroup group, boolean wasAffected, boolean isAffected) {
        if (wasAffected == isAffected) {
            return false;
        }
        int count = addCount(getProblemGroups(kind), group, isAffected ? 1 : -1);
        if (count == 0) {
            problems.clear(kind, group.getName());
        }
        return isAffected && count == 1;
    }

    private Map<TrackedGroup, Integer> getProblemGroups(String kind) {
        return problemGroups.computeIfAbsent(kind, unused -> new HashMap<>());
    }

    private static int addCount(Map<TrackedGroup, Integer> counts, TrackedGroup group, int delta) {
        int count = counts.merge(group, delta, Integer::sum);
        counts.remove(group, 0);
        return count;
    }
}
