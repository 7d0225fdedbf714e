package io.sitemirror.worker.position.query;

import io.sitemirror.worker.position.model.TranslationState;
import io.sitemirror.worker.proto.CopyReaders;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsResponse;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Combines the sites' summaries into a {@link FailoverReport}.
 *
 * @param source the only site to move groups from, or null for all
 * @param queryMs how long the response took, which bounds the time between any two summaries
 * @param elapsedMs the time from the start of the command to the start of the query
 * @param answeredSites the sites that answered an earlier query of the command
 * @param resolvedGroups the groups whose conflicts the command has resolved
 */
public record FailoverAssessment(
        PositionsResponse response,
        String target,
        @Nullable String source,
        long queryMs,
        long elapsedMs,
        Set<String> answeredSites,
        Set<String> resolvedGroups) {
    /** A source whose checkpoints are younger than this may only be replacing a worker. */
    private static final long MIN_DARK_SOURCE_AGE_MS = 10_000;

    public FailoverReport createReport() {
        List<String> unreachableSites = response.getSitesList().stream()
                .filter(site -> isSource(site) && !isReachable(site))
                .sorted()
                .toList();
        Map<String, List<GroupSummary>> summaries = response.getGroupsList().stream()
                .collect(Collectors.groupingBy(GroupSummary::getGroup, TreeMap::new, Collectors.toList()));
        Map<String, Set<String>> copyReaders = response.getCopyReadersList().stream()
                .collect(Collectors.groupingBy(
                        CopyReaders::getSite,
                        Collectors.flatMapping(readers -> readers.getGroupsList().stream(), Collectors.toSet())));
        return new FailoverReport(
                target,
                unreachableSites,
                summaries.entrySet().stream()
                        .map(entry -> assessGroup(entry.getKey(), entry.getValue(), copyReaders))
                        .toList());
    }

    private FailoverReport.Group assessGroup(
            String group, List<GroupSummary> summaries, Map<String, Set<String>> copyReaders) {
        GroupSummary reported = summaries.stream()
                .filter(summary -> summary.getSite().equals(target))
                .findFirst()
                .orElse(GroupSummary.getDefaultInstance());
        List<GroupSummary> remotes = summaries.stream()
                .filter(summary -> isSource(summary.getSite()))
                .toList();
        List<GroupSummary.CopyEnd> sourceEnds = remotes.stream()
                .flatMap(remote -> remote.getFinalCopyEndsList().stream())
                .toList();
        Map<TopicPartition, GroupSummary.CopyEnd> targetEnds = reported.getFinalCopyEndsList().stream()
                .collect(Collectors.toMap(FailoverAssessment::getPartition, Function.identity()));
        Stream<String> deletedTopics = mergeTopics(remotes, GroupSummary::getUnfinishedDeletedTopicsList).stream()
                .filter(topic -> reported.containsFirstMissingPartitions(topic)
                        || sourceEnds.stream()
                                .anyMatch(end -> end.getTopic().equals(topic)
                                        && mayEndBefore(targetEnds.get(getPartition(end)), end)));
        // A site that is no source of the move can hold records that the target lacks.
        List<GroupSummary> holders = summaries.stream()
                .filter(summary -> !summary.getSite().equals(target))
                .toList();
        List<String> unfinishedTopics = Stream.of(
                        deletedTopics, findShorterFormerTopics(reported, holders), findLostTails(reported, holders))
                .flatMap(Function.identity())
                .distinct()
                .sorted()
                .toList();
        // The target reports the end of its copy once the origin has told it of the deletion.
        boolean endPending = sourceEnds.stream()
                .anyMatch(end -> !targetEnds.containsKey(getPartition(end))
                        && !unfinishedTopics.contains(end.getTopic())
                        && isReachable(findOrigin(end.getTopic()))
                        && summaries.stream()
                                .noneMatch(summary ->
                                        summary.getMirroredTopicsOrDefault(end.getTopic(), 0) > end.getPartition()));
        GroupSummary local = removeDeletedTopics(reported, summaries)
                .setWithheldPositionCount(reported.getWithheldPositionCount() + countAdvancingClamps(reported))
                .addAllUnfinishedDeletedTopics(unfinishedTopics)
                .addAllTopicsOutsideTopology(mergeTopics(remotes, GroupSummary::getTopologyTopicsList).stream()
                        .filter(topic -> reported.getOriginsOutsideTopologyList()
                                        .contains(topic)
                                && !reported.getTopicsOutsideTopologyList().contains(topic))
                        .toList())
                .setLookupPending(reported.getLookupPending() || endPending)
                .clearRaisedUnreadTopics()
                .addAllRaisedUnreadTopics(removeUnmatchedTopics(reported, summaries))
                .setRewoundRecordCount(reported.getRewoundRecordCount() - countEmptyRewoundOffsets(reported, remotes))
                .setPartlyMirrored((reported.getPartlyMirrored() && !hasStayedAtOrigin(reported, copyReaders))
                        || isOmittedBySource(reported, remotes))
                .build();
        List<String> sources =
                local.getSourcesList().stream().filter(this::isSource).toList();
        Long ageMs = sources.stream().allMatch(local::containsAgeMs)
                ? sources.stream().map(local::getAgeMsOrThrow).reduce(0L, Math::max)
                : null;
        // The group may have moved to a site since that became unreachable, so every site counts as a source.
        List<String> possibleSources =
                response.getSitesList().stream().filter(this::isSource).toList();
        FailoverReport.State state = findState(local, remotes, possibleSources);
        Long missingRecordCount =
                possibleSources.stream().allMatch(this::isReachable) ? countMissingRecords(local) : null;
        return new FailoverReport.Group(
                group,
                state,
                sources,
                summaries.stream()
                        .filter(GroupSummary::getActive)
                        .map(GroupSummary::getSite)
                        .filter(this::isInvolved)
                        .sorted()
                        .toList(),
                ageMs,
                local.getPositionCountsMap().values().stream()
                        .mapToInt(Integer::intValue)
                        .sum(),
                countPositions(local, TranslationState.CLAMPED),
                missingRecordCount,
                countSkippedRecords(state, local, remotes),
                hasKnownRepeats(state, local, remotes) ? missingRecordCount : null,
                local.getRewoundRecordCount(),
                List.copyOf(local.getMissingTopicsList()),
                mergeTopics(remotes, GroupSummary::getMissedTopicsList),
                mergeTopics(remotes, GroupSummary::getUnverifiedTopicsList),
                unfinishedTopics,
                List.copyOf(local.getRaisedUnreadTopicsList()),
                List.copyOf(local.getTopicsOutsideTopologyList()),
                mergeTopics(remotes, GroupSummary::getUnreadForeignTopicsList),
                List.copyOf(local.getConflictSitesList()));
    }

    /** Returns the recreated topics of whose former incarnation a source holds more unread records than the target. */
    private static Stream<String> findShorterFormerTopics(GroupSummary local, List<GroupSummary> remotes) {
        if (local.getGapAhead()) {
            // The documented state of such a group is DIVERGED, which operators name in the gate's accept parameter.
            return Stream.of();
        }
        Map<TopicPartition, GroupSummary.CopyEnd> targetEnds = local.getFormerTopicEndsList().stream()
                .collect(Collectors.toMap(FailoverAssessment::getPartition, Function.identity()));
        return remotes.stream()
                .flatMap(remote -> remote.getFormerTopicEndsList().stream())
                .filter(end -> mayEndBefore(targetEnds.get(getPartition(end)), end))
                .map(GroupSummary.CopyEnd::getTopic);
    }

    /** A target that has the gap of a lost tail itself, or a position in that tail, reports {@code DIVERGED}. */
    private static Stream<String> findLostTails(GroupSummary local, List<GroupSummary> remotes) {
        return local.getGapAhead() || hasPositions(local, TranslationState.DIVERGED)
                ? Stream.of()
                : mergeTopics(remotes, GroupSummary::getUnreadLostTailTopicsList).stream();
    }

    /** Counts the active group's clamped topics for which a stopped group would be {@code COPY_BEHIND}. */
    private int countAdvancingClamps(GroupSummary local) {
        boolean reachable = response.getSitesList().stream().noneMatch(site -> isSource(site) && isDark(site, local));
        return (int) local.getActiveClampedTopicsList().stream()
                .filter(topic -> reachable || hasLiveOrigin(topic, local))
                .count();
    }

    private static TopicPartition getPartition(GroupSummary.CopyEnd end) {
        return new TopicPartition(end.getTopic(), end.getPartition());
    }

    /** Offsets of different incarnations of a topic are not comparable. */
    private static boolean mayEndBefore(GroupSummary.@Nullable CopyEnd end, GroupSummary.CopyEnd other) {
        return end != null && (!end.getTopicId().equals(other.getTopicId()) || end.getOffset() < other.getOffset());
    }

    /** Returns the raised unread topics that no member has discovered. A site of an earlier release does not tell. */
    private List<String> removeUnmatchedTopics(GroupSummary local, List<GroupSummary> summaries) {
        return local.getRaisedUnreadTopicsList().stream()
                .filter(topic -> summaries.stream()
                        .filter(summary -> !summary.getSite().equals(target))
                        .allMatch(remote -> remote.getListsMirroredTopics()
                                && !remote.getUnmatchedTopicsList().contains(topic)))
                .toList();
    }

    private static long countEmptyRewoundOffsets(GroupSummary local, List<GroupSummary> remotes) {
        Set<GroupSummary.OffsetRange> emptyRanges = remotes.stream()
                .flatMap(remote -> remote.getEmptyRewoundRangesList().stream())
                .collect(Collectors.toSet());
        return local.getRewoundRangesList().stream()
                .filter(emptyRanges::contains)
                .mapToLong(range -> range.getEndOffset() - range.getStartOffset())
                .sum();
    }

    /** Keeps only the missing topics that can still arrive. */
    private GroupSummary.Builder removeDeletedTopics(GroupSummary local, List<GroupSummary> summaries) {
        List<String> awaitedTopics = local.getMissingTopicsList().stream()
                .filter(topic -> !isReachable(findOrigin(topic))
                        || summaries.stream()
                                .filter(summary -> !summary.getSite().equals(target))
                                .anyMatch(remote -> !remote.getListsMirroredTopics()
                                        || remote.getMirroredTopicsOrDefault(topic, 0)
                                                > local.getFirstMissingPartitionsOrDefault(topic, 0)))
                .toList();
        GroupSummary.Builder result = local.toBuilder().clearMissingTopics().addAllMissingTopics(awaitedTopics);
        if (!awaitedTopics.isEmpty()) {
            return result;
        }
        if (local.getFinalClampCount() > 0) {
            result.putPositionCounts(
                    TranslationState.EXACT.name(),
                    countPositions(local, TranslationState.EXACT) + local.getFinalClampCount());
        }
        return result.removePositionCounts(TranslationState.NO_PARTITION.name());
    }

    /** Returns whether every source confirms that a group of excluded topics has not continued in their copies. */
    private boolean hasStayedAtOrigin(GroupSummary local, Map<String, Set<String>> copyReaders) {
        return local.getOnlyOriginsExcluded()
                && response.getSitesList().stream().filter(this::isSource).allMatch(site -> {
                    Set<String> groups = copyReaders.get(site);
                    return isReachable(site) && groups != null && !groups.contains(local.getGroup());
                });
    }

    /** A source omits a group that it no longer exports, whose checkpoints at the target are then outdated. */
    private boolean isOmittedBySource(GroupSummary local, List<GroupSummary> remotes) {
        return local.getCommitSourcesList().stream()
                .filter(site -> isSource(site) && isReachable(site))
                .anyMatch(site ->
                        remotes.stream().noneMatch(remote -> remote.getSite().equals(site)));
    }

    /** Returns whether the target lacks records or partitions of an origin that can still send them. */
    private boolean awaitsLiveOrigin(GroupSummary local) {
        return Stream.concat(local.getClampedTopicsList().stream(), local.getMissingTopicsList().stream())
                .anyMatch(topic -> hasLiveOrigin(topic, local));
    }

    private boolean hasLiveOrigin(String topic, GroupSummary local) {
        String origin = findOrigin(topic);
        return !origin.equals(target) && !isDark(origin, local);
    }

    private String findOrigin(String topic) {
        return response.getSitesList().stream()
                .filter(site -> topic.startsWith(site + "."))
                .findFirst()
                .orElse(target);
    }

    /** Returns whether the conflict of {@code group} is among the sites of this move. */
    boolean coversConflict(FailoverReport.Group group) {
        return group.conflictSites().stream().allMatch(this::isInvolved);
    }

    /** Returns the groups in a conflict among the sites of this move that run at the target or are known to have stopped. */
    List<String> findResolvableGroups(FailoverReport report) {
        Set<String> runningElsewhere = new HashSet<>();
        Set<String> possiblyRunning = new HashSet<>();
        for (GroupSummary summary : response.getGroupsList()) {
            if (summary.getActive() && !isInvolved(summary.getSite())) {
                runningElsewhere.add(summary.getGroup());
            }
            if (summary.getActive()
                    || summary.getConflictSitesList().stream()
                            .anyMatch(site -> !isReachable(site) && !isDark(site, summary))) {
                possiblyRunning.add(summary.getGroup());
            }
        }
        return report.groups().stream()
                .filter(group -> group.state() == FailoverReport.State.CONFLICT
                        && coversConflict(group)
                        && !runningElsewhere.contains(group.group())
                        && (group.activeSites().contains(target) || !possiblyRunning.contains(group.group())))
                .map(FailoverReport.Group::group)
                .toList();
    }

    private boolean isInvolved(String site) {
        return site.equals(target) || isSource(site);
    }

    private FailoverReport.State findState(GroupSummary local, List<GroupSummary> remotes, List<String> sources) {
        if (local.getShareGroup() || remotes.stream().anyMatch(GroupSummary::getShareGroup)) {
            return FailoverReport.State.SHARE_GROUP;
        }
        if (local.getConflictSitesCount() > 0) {
            return FailoverReport.State.CONFLICT;
        }
        if (remotes.stream().anyMatch(GroupSummary::getActive)) {
            return FailoverReport.State.ACTIVE_AT_SOURCE;
        }
        if (hasPositions(local, TranslationState.REJECTED)) {
            return FailoverReport.State.REJECTED;
        }
        boolean withoutPosition = local.getPositionCountsCount() == 0 || local.getWithoutPosition();
        if (withoutPosition && remotes.stream().allMatch(GroupSummary::getWithoutPosition)) {
            return FailoverReport.State.NO_POSITION;
        }
        boolean reachable = sources.stream().noneMatch(site -> isDark(site, local));
        if ((reachable && countPositions(local, TranslationState.CLAMPED) + local.getMissingTopicsCount() > 0)
                || awaitsLiveOrigin(local)) {
            return FailoverReport.State.COPY_BEHIND;
        }
        if (hasPositions(local, TranslationState.PENDING)
                || local.getLookupPending()
                || remotes.stream().anyMatch(GroupSummary::getLookupPending)
                || sources.stream().anyMatch(site -> !isReachable(site) && !isDark(site, local))
                || !remotes.stream().allMatch(remote -> isTranslated(remote, local))) {
            return FailoverReport.State.CHECKPOINT_PENDING;
        }
        if (local.getWithheldPositionCount() > 0) {
            return FailoverReport.State.ACTIVE_AT_TARGET;
        }
        if (local.getStatefulStreams() || remotes.stream().anyMatch(GroupSummary::getStatefulStreams)) {
            return FailoverReport.State.STATEFUL_STREAMS;
        }
        // A dark source cannot confirm that a topic is unmatched, and must not block all groups that have one.
        if (hasPositions(local, TranslationState.RAISED)
                || local.getBelowLogStart()
                || missesTopics(local, remotes)
                || (reachable && local.getRaisedUnreadTopicsCount() > 0)) {
            return FailoverReport.State.WOULD_SKIP;
        }
        if (local.getPartlyMirrored() || remotes.stream().anyMatch(GroupSummary::getPartlyMirrored)) {
            return FailoverReport.State.PARTLY_MIRRORED;
        }
        if (withoutPosition) {
            return FailoverReport.State.NO_POSITION;
        }
        if (resolvedGroups.contains(local.getGroup())) {
            return FailoverReport.State.CONFLICT_RESOLVED;
        }
        if (hasPositions(local, TranslationState.DIVERGED) || local.getGapAhead()) {
            return FailoverReport.State.DIVERGED;
        }
        if (!reachable) {
            return FailoverReport.State.SOURCE_UNREACHABLE;
        }
        if (local.getInexact()) {
            return FailoverReport.State.INEXACT;
        }
        if (local.getRewoundRecordCount() > 0) {
            return FailoverReport.State.REWOUND;
        }
        return hasInexactSeeds(local, remotes) ? FailoverReport.State.SEEDED : FailoverReport.State.READY;
    }

    private static @Nullable Long countMissingRecords(GroupSummary local) {
        boolean unknown = local.getMissingTopicsCount() > 0
                || hasPositions(local, TranslationState.PENDING)
                || (hasPositions(local, TranslationState.CLAMPED) && local.getMissingRecordCount() == 0);
        return unknown ? null : local.getMissingRecordCount();
    }

    /** No site describes the positions of a removed site, so a third one may hold a longer copy of a topic that has ended. */
    private boolean mayHaveLongerCopyElsewhere(GroupSummary local) {
        return local.getFinalCopyEndsCount() > 0 && !response.getSitesList().containsAll(local.getSourcesList());
    }

    private @Nullable Long countSkippedRecords(
            FailoverReport.State state, GroupSummary local, List<GroupSummary> remotes) {
        boolean unknown = state == FailoverReport.State.SHARE_GROUP
                || state == FailoverReport.State.NO_POSITION
                || state == FailoverReport.State.CONFLICT
                || state == FailoverReport.State.STATEFUL_STREAMS
                || state == FailoverReport.State.CONFLICT_RESOLVED
                || state == FailoverReport.State.PARTLY_MIRRORED
                || local.getResetPolicyApplies()
                || local.getGapAhead()
                || local.getRaisedUnreadTopicsCount() > 0
                || local.getBelowLogStart()
                || local.getLookupPending()
                || missesTopics(local, remotes)
                || mayHaveLongerCopyElsewhere(local)
                || remotes.stream().anyMatch(remote -> remote.getUnverifiedTopicsCount() > 0)
                || local.getPositionCountsCount() == 0
                || local.getWithheldPositionCount() > 0
                || hasPositions(
                        local,
                        TranslationState.DIVERGED,
                        TranslationState.PENDING,
                        TranslationState.REJECTED,
                        TranslationState.NO_PARTITION)
                || (hasPositions(local, TranslationState.RAISED) && local.getDeletedRecordCount() == 0);
        return unknown ? null : local.getDeletedRecordCount();
    }

    private boolean hasKnownRepeats(FailoverReport.State state, GroupSummary local, List<GroupSummary> remotes) {
        return (state == FailoverReport.State.READY
                        || state == FailoverReport.State.COPY_BEHIND
                        || state == FailoverReport.State.WOULD_SKIP)
                && local.getWithheldPositionCount() == 0
                && local.getRewoundRecordCount() == 0
                && !local.getInexact()
                && !hasInexactSeeds(local, remotes)
                && !hasPositions(local, TranslationState.DIVERGED, TranslationState.REJECTED)
                && remotes.stream().allMatch(remote -> isTranslated(remote, local));
    }

    private static boolean hasInexactSeeds(GroupSummary local, List<GroupSummary> remotes) {
        // Only a source knows that the group has subscribed to the topic of an inferred seed. Former releases list no
        // topics.
        if (remotes.stream().anyMatch(remote -> remote.getListsMirroredTopics() && !remote.getSeedsExact())) {
            return true;
        }
        return (hasPositions(local, TranslationState.SEEDED) || local.getResetPolicyApplies())
                && !(local.getSeedsExact() && remotes.stream().allMatch(GroupSummary::getSeedsExact));
    }

    private static boolean missesTopics(GroupSummary local, List<GroupSummary> remotes) {
        return local.getUnfinishedDeletedTopicsCount() > 0
                || local.getTopicsOutsideTopologyCount() > 0
                || remotes.stream()
                        .anyMatch(remote -> remote.getMissedTopicsCount() + remote.getUnreadForeignTopicsCount() > 0);
    }

    private static boolean hasPositions(GroupSummary summary, TranslationState... states) {
        return Arrays.stream(states).anyMatch(state -> countPositions(summary, state) > 0);
    }

    /** Returns whether the target is current as of a time after both the command's start and the last change. */
    private boolean isTranslated(GroupSummary remote, GroupSummary local) {
        return local.getAgeMsOrDefault(remote.getSite(), Long.MAX_VALUE)
                < Math.min(elapsedMs, remote.getUnchangedMs() - queryMs);
    }

    private boolean isSource(String site) {
        return source == null ? !site.equals(target) : site.equals(source);
    }

    private boolean isReachable(String site) {
        return response.getCompleteSitesList().contains(site);
    }

    /** A source that stops answering during a planned move does not turn it into an unplanned one. */
    private boolean isDark(String site, GroupSummary local) {
        return !isReachable(site)
                && !answeredSites.contains(site)
                && local.getAgeMsOrDefault(site, Long.MAX_VALUE) > MIN_DARK_SOURCE_AGE_MS;
    }

    private static int countPositions(GroupSummary summary, TranslationState state) {
        return summary.getPositionCountsOrDefault(state.name(), 0);
    }

    private static List<String> mergeTopics(List<GroupSummary> summaries, Function<GroupSummary, List<String>> topics) {
        return summaries.stream()
                .map(topics)
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .toList();
    }
}
