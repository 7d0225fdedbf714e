package io.sitemirror.worker.position.query;

import io.sitemirror.worker.position.query.FailoverReport.State;
import io.sitemirror.worker.position.query.MoveAssessor.Change;
import io.sitemirror.worker.position.query.MoveRequest.Mode;
import io.sitemirror.worker.proto.GroupCommand;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The state of one {@code failover} command or start gate between its queries. It does no I/O. */
public final class FailoverRun {
    /** A source compares each of them with every group. */
    private static final int MAX_SEEDED_TOPIC_COUNT = 1_000;

    /** The start gate has no authentication, so it creates no group, and seeds no more at once than its concurrent requests can name. */
    private static final int MAX_GATE_GROUP_COUNT = 256;

    private final String target;
    private final MoveRequest request;
    private final Set<String> answeredSites = new HashSet<>();
    private final Map<String, Set<Change>> changesByGroup = new HashMap<>();
    private final Set<String> seededTopics = new TreeSet<>();
    private final List<String> groupsToResolve = new ArrayList<>();
    private final List<GroupCommand> commands = new ArrayList<>();
    private Map<String, Long> lagsMs = Map.of();
    private boolean unknownGroupsSeeded;
    private boolean pending;

    public FailoverRun(String target, MoveRequest request) {
        this.target = target;
        this.request = request;
    }

    /** Returns the next query, with the commands that the last response has shown to be necessary. */
    public PositionsRequest createRequest() {
        return PositionsRequest.newBuilder()
                .setGroupPattern(request.groupPattern())
                .setTopicPattern(Objects.requireNonNullElse(request.topicPattern(), ""))
                .addAllResolveGroups(groupsToResolve)
                .addAllCommands(commands)
                .addAllSeededTopics(seededTopics)
                .build();
    }

    /** Lets later queries ask whether members have discovered the raised topics of {@code response}. Returns whether one is new. */
    boolean addSeededTopics(PositionsResponse response) {
        return seededTopics.addAll(response.getGroupsList().stream()
                .flatMap(summary -> summary.getRaisedUnreadTopicsList().stream())
                .distinct()
                .filter(topic -> !seededTopics.contains(topic))
                .limit(MAX_SEEDED_TOPIC_COUNT - seededTopics.size())
                .toList());
    }

    /**
     * Returns whether the request must be repeated once before its response is applied. A query starts the offset lookups
     * that it needs, and the first one gets log starts that were cached before the command began. A {@link PagedQuery} of several
     * pages has done that itself.
     */
    public boolean needsSecondQuery(PositionsResponse response) {
        return response.getRequiredPageCountsCount() == 0
                && response.getGroupsList().stream()
                        .anyMatch(summary -> answeredSites.isEmpty() || summary.getLookupPending());
    }

    /** Returns whether {@code response} has transactional checkpoints, whose assessment needs {@link #setLags}. */
    public static boolean needsLags(PositionsResponse response) {
        return response.getGroupsList().stream().anyMatch(summary -> summary.getTransactionArrivalsMsCount() > 0);
    }

    /** Sets the lag of the target's copies by origin, including records behind open transactions, as measured after the next response that is applied. */
    public void setLags(Map<String, Long> currentLagsMs) {
        lagsMs = currentLagsMs;
    }

    /** Assesses the response to the last request. The times are those of {@link MoveSites}. */
    public FailoverReport applyResponse(PositionsResponse response, long queryMs, long elapsedMs) {
        String source = request.source();
        if (source != null && (source.equals(target) || !response.getSitesList().contains(source))) {
            throw new IllegalArgumentException("The source must be one of " + response.getSitesList() + " other than "
                    + target + ", found '" + source + "'");
        }
        answeredSites.addAll(response.getCompleteSitesList());
        MoveSites sites = new MoveSites(response, target, source, answeredSites, queryMs, elapsedMs);
        recordSentCommands();
        Map<String, List<GroupSummary>> summaries = indexSummaries(response);
        if (!sites.isReachable(target)) {
            GroupMatcher.listNamedGroups(request.groupPattern()).stream()
                    .filter(group -> !sites.selectGroup(group).isReachable(target))
                    .forEach(group -> summaries.putIfAbsent(group, List.of()));
        }
        boolean hasNewTopics = addSeededTopics(response);
        List<FailoverReport.Group> groups = new ArrayList<>();
        summaries.forEach((group, ofGroup) -> {
            MoveAssessor assessor = new MoveAssessor(
                    sites.selectGroup(group), group, ofGroup, changesByGroup.getOrDefault(group, Set.of()), lagsMs);
            groups.add(assessor.assessMove(request));
            planCommands(group, assessor, request.mode().isMove() || summaries.size() <= MAX_GATE_GROUP_COUNT);
        });
        seedUnknownGroups(sites, summaries.keySet());
        pending = hasCommands()
                || groups.stream()
                        .anyMatch(group -> mayImprove(group, sites)
                                || (hasNewTopics && !group.raisedUnreadTopics().isEmpty()));
        return new FailoverReport(target, sites.listUnreachableSources(), groups);
    }

    /** Assesses the groups of {@code response} that depend on each lost site of {@code loss}, in their order. */
    List<AffectedGroups> assessLosses(PositionsResponse response, LossRequest loss, long queryMs) {
        MoveSites sites = new MoveSites(response, target, null, Set.of(), queryMs, Long.MAX_VALUE);
        Map<String, List<GroupSummary>> summaries = indexSummaries(response);
        List<AffectedGroups> results = new ArrayList<>();
        for (String lostSite : loss.lostSites()) {
            MoveSites survivors = sites.assumeLoss(lostSite);
            List<MoveAssessor> assessors = summaries.entrySet().stream()
                    .map(entry -> new MoveAssessor(
                            survivors.selectGroup(entry.getKey()), entry.getKey(), entry.getValue(), Set.of(), lagsMs))
                    .filter(assessor -> assessor.dependsOn(lostSite) || assessor.isUndescribed())
                    .toList();
            List<FailoverReport.Group> groups = assessors.stream()
                    .map(assessor -> assessor.assessMove(request))
                    .toList();
            results.add(new AffectedGroups(
                    lostSite,
                    sites.listUnreachableSources(),
                    GroupTotals.countGroups(groups),
                    (int) assessors.stream().filter(MoveAssessor::isUnverified).count(),
                    AffectedGroups.selectWorstGroups(groups.stream(), loss.maxGroupCount())));
        }
        return results;
    }

    private static Map<String, List<GroupSummary>> indexSummaries(PositionsResponse response) {
        return response.getGroupsList().stream()
                .collect(Collectors.groupingBy(GroupSummary::getGroup, TreeMap::new, Collectors.toList()));
    }

    /** Returns whether a further query could improve the state of any group in the last report. */
    public boolean hasPendingGroups() {
        return pending;
    }

    /** Returns whether the next query changes a group. */
    boolean hasCommands() {
        return !commands.isEmpty() || !groupsToResolve.isEmpty();
    }

    private void recordSentCommands() {
        changesByGroup.values().forEach(changes -> changes.remove(Change.SEEDED));
        groupsToResolve.forEach(group -> recordChange(group, Change.CONFLICT_RESOLVED));
        commands.stream()
                .filter(command -> command.getKind() == GroupCommand.Kind.SEED)
                .forEach(command -> recordChange(command.getGroup(), Change.SEEDED));
        groupsToResolve.clear();
        commands.clear();
    }

    private void planCommands(String group, MoveAssessor assessor, boolean maySeed) {
        if (request.mode().isMove()
                && assessor.canResolveConflict()
                && !assessor.mayResolutionSkip(request.acceptedStates())) {
            groupsToResolve.add(group);
        } else if (request.mode().isMove() && assessor.canConfirmMove()) {
            addCommand(group, GroupCommand.Kind.MOVE);
            if (assessor.isDeletedAtLastSite()) {
                recordChange(group, Change.DELETION_UNDONE);
            }
        } else if (request.mode() == Mode.CONSISTENT_MOVE
                && !assessor.findRewindTimesMs().isEmpty()) {
            commands.add(GroupCommand.newBuilder()
                    .setGroup(group)
                    .setKind(GroupCommand.Kind.REWIND)
                    .putAllCompleteUntilMs(assessor.findRewindTimesMs())
                    .build());
        } else if (request.mode() != Mode.PREVIEW
                && maySeed
                && (assessor.needsSeeds() || (request.mode().isMove() && assessor.mayHaveUnknownPosition()))
                && !changesByGroup.getOrDefault(group, Set.of()).contains(Change.SEEDED)) {
            addCommand(group, GroupCommand.Kind.SEED);
        }
    }

    /** A named group may have started at an unreachable site after that site's last update, or be new. Only an operator can tell. */
    private void seedUnknownGroups(MoveSites sites, Set<String> knownGroups) {
        if (request.mode().isMove()
                && !unknownGroupsSeeded
                && !sites.listUnreachableSources().isEmpty()) {
            unknownGroupsSeeded = true;
            GroupMatcher.listNamedGroups(request.groupPattern()).stream()
                    .filter(group -> !knownGroups.contains(group)
                            && !sites.selectGroup(group)
                                    .listUnreachableSources()
                                    .isEmpty())
                    .limit(MAX_GATE_GROUP_COUNT)
                    .forEach(group -> addCommand(group, GroupCommand.Kind.SEED));
        }
    }

    /** With a named source, the command does not wait for what a group does at a third site. */
    private static boolean mayImprove(FailoverReport.Group group, MoveSites sites) {
        return group.state().isPending()
                && group.findings().stream().noneMatch(finding -> finding.cause() == Verdict.Cause.CONFLICT_WOULD_SKIP)
                && group.conflictSites().stream().allMatch(sites::isInvolved)
                && (group.state() != State.ACTIVE_AT_SOURCE
                        || group.activeSites().stream().allMatch(sites::isInvolved));
    }

    private void addCommand(String group, GroupCommand.Kind kind) {
        commands.add(GroupCommand.newBuilder().setGroup(group).setKind(kind).build());
    }

    private void recordChange(String group, Change change) {
        changesByGroup
                .computeIfAbsent(group, unused -> EnumSet.noneOf(Change.class))
                .add(change);
    }
}
