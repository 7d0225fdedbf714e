package io.sitemirror.worker.position.query;

import io.sitemirror.worker.position.core.TranslationState;
import io.sitemirror.worker.position.query.FailoverReport.State;
import io.sitemirror.worker.position.query.Verdict.Cause;
import io.sitemirror.worker.proto.GroupSummary;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.Strings;
import org.jspecify.annotations.Nullable;

/**
 * Derives one group's {@link Verdict} from the sites' summaries. The target's summary describes the plans that its committer
 * has carried out. Whatever lacks evidence is a finding, so a group without findings skips and repeats nothing.
 */
final class MoveAssessor {
    /** What earlier requests of the same command have done to the group. */
    enum Change {
        CONFLICT_RESOLVED,
        DELETION_UNDONE,
        /** The request that is being assessed has seeded the declared partitions. */
        SEEDED
    }

    /** With only these causes, the target knows the first record that the group will receive in each of its partitions. */
    private static final Set<Cause> KNOWN_SKIP_CAUSES = EnumSet.of(
            Cause.ACTIVE_AT_SOURCE,
            Cause.RECORDS_IN_TRANSIT,
            Cause.OUTPUT_IN_TRANSIT,
            Cause.CHECKPOINT_PENDING,
            Cause.POSITION_RAISED,
            Cause.SOURCE_UNREACHABLE,
            Cause.INEXACT,
            Cause.DELETION_UNDONE,
            Cause.OFFSETS_PROTECTED,
            Cause.REWOUND,
            Cause.SEEDED);

    /** Covers the age of a reported lag, and the time between the markers of one transaction. */
    private static final long OUTPUT_MARGIN_MS = 2_000;

    private final List<Verdict.Finding> findings = new ArrayList<>();
    private final MoveSites sites;
    private final String group;
    private final GroupSummary local;
    private final List<GroupSummary> others;

    /** The summaries of the move's sources. */
    private final List<GroupSummary> remotes;

    private final List<String> darkSources;
    private final CopyComparison copies;
    private final List<String> awaitedTopics;
    private final List<String> unfinishedTopics;
    private final List<String> fillingTopics;
    private final List<String> allActiveSites;
    private final Set<Change> changes;

    /** By source, the time until which the target holds its records, if a transactional checkpoint arrived after it. */
    private final Map<String, Long> incompleteSources = new TreeMap<>();

    /** {@code lagsMs} has the lag of the copies by origin, as of a time after the summaries. */
    MoveAssessor(
            MoveSites sites,
            String group,
            List<GroupSummary> summaries,
            Set<Change> changes,
            Map<String, Long> lagsMs) {
        this.sites = sites;
        this.group = group;
        this.changes = changes;
        local = summaries.stream()
                .filter(summary -> summary.getSite().equals(sites.target))
                .findFirst()
                .orElse(GroupSummary.getDefaultInstance());
        others = summaries.stream()
                .filter(summary -> !summary.getSite().equals(sites.target))
                .toList();
        remotes = others.stream()
                .filter(summary -> sites.isInvolved(summary.getSite()))
                .toList();
        darkSources =
                sites.sources.stream().filter(site -> sites.isDark(site, local)).toList();
        copies = new CopyComparison(sites, local, others);
        awaitedTopics = copies.listAwaitedTopics();
        unfinishedTopics = copies.listUnfinishedTopics();
        fillingTopics = copies.listFillingTopics();
        allActiveSites =
                sortNames(summaries.stream().filter(GroupSummary::getActive).map(GroupSummary::getSite));
        local.getTransactionArrivalsMsMap().forEach((site, arrivalMs) -> {
            long completeUntilMs = local.getTimeMs() - lagsMs.getOrDefault(site, local.getTimeMs()) - OUTPUT_MARGIN_MS;
            if (arrivalMs > completeUntilMs) {
                incompleteSources.put(site, completeUntilMs);
            }
        });
    }

    /**
     * Call it once. By accepting {@code SUBSCRIPTION_UNKNOWN}, the caller confirms that the group reads here what it has read so
     * far. By accepting {@code OUTPUT_STRANDED} or {@code WOULD_SKIP}, it also declines to wait for output or a peer's records.
     */
    FailoverReport.Group assessMove(MoveRequest request) {
        Set<State> acceptedStates = request.acceptedStates();
        if (isUndescribed()) {
            addFinding(true, Cause.NOT_DESCRIBED);
        } else if (local.getShareGroup() || hasRemote(GroupSummary::getShareGroup)) {
            addFinding(true, Cause.SHARE_GROUP);
        } else if (local.getConflictSitesCount() > 0) {
            // A conflict has no translation to wait for.
            if (mayResolutionSkip(acceptedStates)) {
                addFinding(local.getPassedConflictSitesList(), Cause.CONFLICT_WOULD_SKIP);
            } else {
                addFinding(local.getConflictSitesList(), Cause.CONFLICT);
            }
            if (request.mode().isMove() && acceptedStates.contains(State.CONFLICT) && isConflictInScope()) {
                // The accepted state must not make a success of a resolution that has not happened.
                addFinding(listActiveSources(), Cause.ACTIVE_AT_SOURCE);
                addFinding(listActiveSources().isEmpty(), Cause.CHECKPOINT_PENDING);
            }
            assessSkips(List.of());
        } else {
            addFinding(listActiveSources(), Cause.ACTIVE_AT_SOURCE);
            addFinding(countPositions(TranslationState.REJECTED) > 0, Cause.REJECTED);
            addFinding(
                    needsSeeds() ? local.getUnseededTopicsList() : List.of(),
                    changes.contains(Change.SEEDED) ? Cause.TOPIC_WITHOUT_OFFSET : Cause.SEEDS_DUE);
            if (hasNoPositionAnywhere()) {
                addFinding(true, local.getDeletionPending() ? Cause.OFFSETS_REMOVED : Cause.NEVER_COMMITTED);
            } else {
                List<String> awaitedFills = acceptedStates.contains(State.WOULD_SKIP) ? List.of() : fillingTopics;
                addFinding(hasNoPosition() && awaitedFills.isEmpty(), Cause.OFFSETS_REMOVED);
                addFinding(awaitedFills, Cause.COPY_FILLING);

                assessTransfer();
                assessSkips(awaitedFills);
                addFinding(
                        incompleteSources.keySet().stream()
                                .filter(site -> !isLost(site) && !acceptedStates.contains(State.OUTPUT_STRANDED))
                                .toList(),
                        Cause.OUTPUT_IN_TRANSIT);
                addFinding(
                        acceptedStates.contains(State.SUBSCRIPTION_UNKNOWN) ? List.of() : listUnverifiedTopics(),
                        Cause.SUBSCRIPTION_UNKNOWN);
                assessRepeats(awaitedFills);
            }
        }
        return createReport(new Verdict(findings));
    }

    /** Returns whether the group runs at {@code site}, or runs nowhere and has last run there. */
    boolean dependsOn(String site) {
        return allActiveSites.isEmpty()
                ? local.getSourcesList().contains(site)
                        || (countAllPositions() == 0
                                && hasRemote(
                                        remote -> remote.getSite().equals(site) && !remote.getWithoutLocalClients()))
                : allActiveSites.contains(site);
    }

    boolean isUndescribed() {
        return !sites.isReachable(sites.target)
                || local.getFailed()
                || others.stream().anyMatch(GroupSummary::getFailed);
    }

    /** Returns whether a site's summary lacks a result that could be a further finding. */
    boolean isUnverified() {
        return isUndescribed() || local.getLookupPending() || hasRemote(GroupSummary::getLookupPending);
    }

    /** Returns whether the group is in a conflict among the sites of this move, and runs at the target or is known to have stopped. */
    boolean canResolveConflict() {
        List<String> participants = local.getConflictSitesList();
        boolean stopped = listActiveSources().isEmpty()
                && participants.stream().allMatch(site -> sites.isReachable(site) || sites.isDark(site, local));
        return !participants.isEmpty() && isConflictInScope() && (local.getActive() || stopped);
    }

    private boolean isConflictInScope() {
        return Stream.concat(local.getConflictSitesList().stream(), listActiveSources().stream())
                .allMatch(sites::isInvolved);
    }

    /** Returns whether the target's position in a conflict may have passed unread records, and the caller has not accepted that. */
    boolean mayResolutionSkip(Set<State> acceptedStates) {
        return local.getPassedConflictSitesCount() > 0 && !acceptedStates.contains(State.CONFLICT);
    }

    /** Returns whether the target withholds offsets or doubts a run until a move, and the group has stopped at the other sites. */
    boolean canConfirmMove() {
        return (local.getDeletionPending() || local.getOffsetsProtected() || local.getLaterRunUnaccepted())
                && local.getConflictSitesCount() == 0
                && listActiveSources().isEmpty();
    }

    /** Returns the times to which a consistent move must rewind the group, by source, or none while it runs or is in conflict. */
    Map<String, Long> findRewindTimesMs() {
        Map<String, Long> timesMs = new TreeMap<>(incompleteSources);
        timesMs.keySet()
                .removeIf(site -> !isLost(site)
                        || local.getActive()
                        || local.getConflictSitesCount() > 0
                        || !listActiveSources().isEmpty());
        return timesMs;
    }

    /** Returns whether {@code site} is dark or removed, and therefore sends no more records. */
    private boolean isLost(String site) {
        return !sites.isConfigured(site) || sites.isDark(site, local);
    }

    boolean isDeletedAtLastSite() {
        return local.getDeletedAtLastSite();
    }

    /** A group that is new or deleted starts by its reset policy. */
    boolean needsSeeds() {
        return local.getUnseededTopicsCount() > 0 && !hasNoPositionAnywhere();
    }

    /** Returns whether only an unreachable site can have an offset of the group's declared topics. */
    boolean mayHaveUnknownPosition() {
        return local.getUnseededTopicsCount() > 0
                && hasNoPositionAnywhere()
                && !sites.listUnreachableSources().isEmpty();
    }

    /** Adds what is still on its way to the target, and what a dark origin can no longer send. */
    private void assessTransfer() {
        Predicate<String> arrives = topic -> {
            String origin = sites.findOrigin(topic);
            return darkSources.isEmpty() || (!origin.equals(sites.target) && !sites.isDark(origin, local));
        };
        addFinding(local.getClampedTopicsList().stream().filter(arrives).toList(), Cause.RECORDS_IN_TRANSIT);
        addFinding(awaitedTopics.stream().filter(arrives).toList(), Cause.TOPIC_IN_TRANSIT);
        addFinding(awaitedTopics.stream().filter(arrives.negate()).toList(), Cause.TOPIC_WITHOUT_OFFSET);
        addFinding(
                isLookupPending()
                        || hasRemote(remote -> remote.getLookupPending()
                                || !(sites.isTranslated(remote, local) || sites.isAssumedLost(remote.getSite())))
                        || others.stream()
                                .anyMatch(other ->
                                        !sites.isRelayed(other, local) && !sites.isAssumedLost(other.getSite()))
                        || !darkSources.containsAll(sites.listUnreachableSources()),
                Cause.CHECKPOINT_PENDING);
        addFinding(
                local.getWithheldPositionCount() > 0
                        || local.getActiveClampedTopicsList().stream().anyMatch(arrives),
                Cause.ACTIVE_AT_TARGET);
    }

    private void assessSkips(List<String> awaitedFills) {
        addFinding(
                (local.getStatefulStreams() || hasRemote(GroupSummary::getStatefulStreams)) && !restartsInPlace(),
                Cause.STATEFUL_STREAMS);
        addFinding(countPositions(TranslationState.RAISED) > 0, Cause.POSITION_RAISED);
        addFinding(local.getBelowLogStart(), Cause.OFFSET_BELOW_LOG_START);
        addFinding(mergeTopics(GroupSummary::getMissedTopicsList), Cause.TOPIC_MISSED);
        addFinding(
                unfinishedTopics.stream()
                        .filter(topic -> !awaitedFills.contains(topic))
                        .toList(),
                Cause.DELETED_TOPIC_UNFINISHED);
        addFinding(mergeTopics(GroupSummary::getUnreadForeignTopicsList), Cause.FOREIGN_RECORDS_UNREAD);
        addFinding(darkSources.isEmpty() ? listRaisedUnreadTopics() : List.of(), Cause.NEW_TOPIC_RAISED);
        Stream<String> sourceInputs = mergeTopics(GroupSummary::getTopologyTopicsList).stream()
                .filter(local.getOriginsOutsideTopologyList()::contains);
        addFinding(
                sortNames(Stream.concat(local.getTopicsOutsideTopologyList().stream(), sourceInputs)),
                Cause.TOPOLOGY_OUTDATED);
        boolean stayedAtOrigin = local.getOnlyOriginsExcluded() && sites.hasStayedAtTarget(group);
        addFinding(
                (local.getPartlyMirrored() && !stayedAtOrigin)
                        || hasRemote(GroupSummary::getPartlyMirrored)
                        || isOmittedBySource(),
                Cause.PARTLY_MIRRORED);
        addFinding(
                local.getDeclared() && local.getDeclaredPartitionCountsCount() == 0 && awaitedTopics.isEmpty(),
                Cause.DECLARATION_UNMATCHED);
        addFinding(incompleteSources.keySet().stream().filter(this::isLost).toList(), Cause.OUTPUT_STRANDED);
        addFinding(changes.contains(Change.CONFLICT_RESOLVED), Cause.CONFLICT_RESOLVED);
        addFinding(countPositions(TranslationState.DIVERGED) > 0 || local.getGapAhead(), Cause.DIVERGED);
        addFinding(local.getPassedRecordTopicsList(), Cause.RECORDS_PASSED);
    }

    /** Returns whether the group has last committed at the target and runs nowhere else, so that its state need not move. */
    private boolean restartsInPlace() {
        return countPositions(TranslationState.LOCAL) > 0
                && !local.getStreamsStateElsewhere()
                && local.getCommitSourcesList().equals(List.of(sites.target))
                && allActiveSites.stream().allMatch(sites.target::equals);
    }

    private void assessRepeats(List<String> awaitedFills) {
        addFinding(darkSources.stream().filter(this::mayHaveLaterCommits).toList(), Cause.SOURCE_UNREACHABLE);
        addFinding(local.getInexact() || !awaitedFills.containsAll(fillingTopics), Cause.INEXACT);
        addFinding(local.getDeletedAtLastSite() || changes.contains(Change.DELETION_UNDONE), Cause.DELETION_UNDONE);
        addFinding(local.getOffsetsProtected(), Cause.OFFSETS_PROTECTED);
        addFinding(countRewoundRecords() > 0, Cause.REWOUND);
        // Only a source knows that the group has subscribed to the topic of an inferred seed. Release a0effeb lists no
        // topics.
        boolean hasSeeds = countPositions(TranslationState.SEEDED) > 0 || local.getResetPolicyApplies();
        addFinding(
                (hasSeeds && !local.getSeedsExact())
                        || hasRemote(
                                remote -> !remote.getSeedsExact() && (hasSeeds || remote.getListsMirroredTopics())),
                Cause.SEEDED);
    }

    /** Only a site whose loss is assumed can confirm that the group has stopped there at the target's checkpoint. */
    private boolean mayHaveLaterCommits(String darkSite) {
        return !sites.isReachable(darkSite)
                || hasRemote(remote -> remote.getSite().equals(darkSite)
                        && (remote.getActive() || !sites.isTranslated(remote, local)));
    }

    /** Returns the topics of which only a declaration can tell what the group would read at the target. */
    private List<String> listUnverifiedTopics() {
        // A source knows the last subscription, and the target what the group has read at other sites.
        Stream<String> renamedTopics = mergeTopics(GroupSummary::getUnverifiedTopicsList).stream()
                .filter(topic -> !local.getVerifiedTopicsList().contains(topic));
        boolean sourceSilent =
                local.getSourcesList().stream().anyMatch(site -> !sites.isReachable(site) || sites.isAssumedLost(site));
        return sortNames(Stream.of(
                        renamedTopics,
                        local.getIncompleteTopicsList().stream(),
                        sourceSilent ? local.getUnverifiedTopicsList().stream() : Stream.<String>of(),
                        darkSources.isEmpty() ? Stream.<String>of() : listRaisedUnreadTopics().stream())
                .flatMap(Function.identity()));
    }

    private String suggestDeclaration(List<String> unverifiedTopics) {
        return String.join(
                "|",
                sortNames(Stream.concat(unverifiedTopics.stream(), local.getVerifiedTopicsList().stream())
                        .map(topic -> Strings.CS
                                .removeStart(topic, sites.findOrigin(topic) + ".")
                                .replace(".", "[.]"))));
    }

    /** Returns the raised unread topics that no member has discovered. A site of release a0effeb does not tell. */
    private List<String> listRaisedUnreadTopics() {
        return local.getRaisedUnreadTopicsList().stream()
                .filter(topic -> others.stream()
                        .allMatch(other -> other.getListsMirroredTopics()
                                && !other.getUnmatchedTopicsList().contains(topic)))
                .toList();
    }

    /** A source omits a group that it no longer exports, whose checkpoints at the target are then outdated. */
    private boolean isOmittedBySource() {
        return local.getCommitSourcesList().stream()
                .filter(site -> sites.sources.contains(site) && sites.isReachable(site))
                .anyMatch(site -> !hasRemote(remote -> remote.getSite().equals(site)));
    }

    private FailoverReport.Group createReport(Verdict verdict) {
        List<String> sources =
                local.getSourcesList().stream().filter(sites.sources::contains).toList();
        Long missingRecordCount = countMissingRecords();
        return new FailoverReport.Group(
                group,
                verdict.getState(),
                verdict.getAction(),
                verdict.findings(),
                sources,
                allActiveSites,
                !verdict.hasCause(Cause.REWOUND) && sources.stream().allMatch(local::containsAgeMs)
                        ? sources.stream().map(local::getAgeMsOrThrow).reduce(0L, Math::max)
                        : null,
                countAllPositions(),
                countPositions(TranslationState.CLAMPED),
                missingRecordCount,
                countSkippedRecords(verdict),
                hasKnownRepeats(verdict) ? missingRecordCount : null,
                countRewoundRecords(),
                awaitedTopics,
                verdict.listSubjects(Cause.TOPIC_MISSED),
                verdict.listSubjects(Cause.SUBSCRIPTION_UNKNOWN),
                verdict.listSubjects(Cause.DELETED_TOPIC_UNFINISHED),
                listRaisedUnreadTopics(),
                verdict.listSubjects(Cause.TOPOLOGY_OUTDATED),
                verdict.listSubjects(Cause.FOREIGN_RECORDS_UNREAD),
                List.copyOf(local.getConflictSitesList()));
    }

    private @Nullable Long countMissingRecords() {
        boolean unknown = !sites.listUnreachableSources().isEmpty()
                || !awaitedTopics.isEmpty()
                || !fillingTopics.isEmpty()
                || countPositions(TranslationState.PENDING) > 0
                || (countPositions(TranslationState.CLAMPED) > 0 && local.getMissingRecordCount() == 0);
        return unknown ? null : local.getMissingRecordCount();
    }

    private @Nullable Long countSkippedRecords(Verdict verdict) {
        boolean known = verdict.findings().stream().allMatch(finding -> KNOWN_SKIP_CAUSES.contains(finding.cause()))
                && !isLookupPending()
                && !local.getResetPolicyApplies()
                && listRaisedUnreadTopics().isEmpty()
                && (!verdict.hasCause(Cause.POSITION_RAISED) || local.getDeletedRecordCount() > 0);
        return known ? local.getDeletedRecordCount() : null;
    }

    /** Returns whether the records that the target lacks are the only repeats. */
    private boolean hasKnownRepeats(Verdict verdict) {
        return verdict.findings().stream()
                .map(finding -> finding.cause().getState())
                .allMatch(state ->
                        state == State.COPY_BEHIND || state == State.WOULD_SKIP || state == State.SUBSCRIPTION_UNKNOWN);
    }

    /** The origin counts markers and aborted records, which a copy can tell from others. */
    private long countRewoundRecords() {
        Set<GroupSummary.OffsetRange> emptyRanges = remotes.stream()
                .flatMap(remote -> remote.getEmptyRewoundRangesList().stream())
                .collect(Collectors.toSet());
        return local.getRewoundRecordCount()
                - local.getRewoundRangesList().stream()
                        .filter(emptyRanges::contains)
                        .mapToLong(range -> range.getEndOffset() - range.getStartOffset())
                        .sum();
    }

    private boolean isLookupPending() {
        return countPositions(TranslationState.PENDING) > 0
                || local.getLookupPending()
                || copies.isEndPending(unfinishedTopics);
    }

    private boolean hasNoPosition() {
        return countAllPositions() == 0 || local.getWithoutPosition();
    }

    private boolean hasNoPositionAnywhere() {
        return hasNoPosition() && remotes.stream().allMatch(GroupSummary::getWithoutPosition);
    }

    /** Of the positions in deleted topics, only those at the end of a remaining copy count. */
    private int countAllPositions() {
        int deletedCount = awaitedTopics.isEmpty()
                ? countPositions(TranslationState.NO_PARTITION) - local.getFinalClampCount()
                : 0;
        return local.getPositionCountsMap().values().stream().reduce(0, Integer::sum) - deletedCount;
    }

    private int countPositions(TranslationState state) {
        return local.getPositionCountsOrDefault(state.name(), 0);
    }

    // A report calls this and the next method many times per group, in a process that has no optimizing compiler.
    private boolean hasRemote(Predicate<GroupSummary> condition) {
        for (GroupSummary remote : remotes) {
            if (condition.test(remote)) {
                return true;
            }
        }
        return false;
    }

    private List<String> mergeTopics(Function<GroupSummary, List<String>> topics) {
        Set<String> merged = new TreeSet<>();
        remotes.forEach(remote -> merged.addAll(topics.apply(remote)));
        return List.copyOf(merged);
    }

    /** Returns the other sites at which the group runs and would continue to. */
    private List<String> listActiveSources() {
        return allActiveSites.stream()
                .filter(site -> !site.equals(sites.target) && !sites.isAssumedLost(site))
                .toList();
    }

    private static List<String> sortNames(Stream<String> names) {
        Set<String> sorted = new TreeSet<>();
        names.forEach(sorted::add);
        return List.copyOf(sorted);
    }

    private void addFinding(boolean applies, Cause cause) {
        if (applies) {
            findings.add(new Verdict.Finding(cause, List.of(), ""));
        }
    }

    private void addFinding(List<String> subjects, Cause cause) {
        if (!subjects.isEmpty()) {
            findings.add(new Verdict.Finding(
                    cause,
                    List.copyOf(subjects),
                    cause == Cause.SUBSCRIPTION_UNKNOWN ? suggestDeclaration(subjects) : ""));
        }
    }
}
