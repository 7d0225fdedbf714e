package io.sitemirror.worker.position.query;

import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The state of one {@code failover} command between its queries. It does no I/O. */
public final class FailoverRun {
    /** A source compares each of them with every group. */
    private static final int MAX_SEEDED_TOPIC_COUNT = 1_000;

    private final String groupPattern;
    private final String target;
    private final @Nullable String source;
    private final Set<String> answeredSites = new HashSet<>();
    private final Set<String> resolvedGroups = new HashSet<>();
    private final Set<String> seededTopics = new TreeSet<>();
    private List<String> groupsToResolve = List.of();
    private boolean pending;

    /** Starts a move from {@code source}, or from all other sites if that is null. */
    public FailoverRun(String groupPattern, String target, @Nullable String source) {
        this.groupPattern = groupPattern;
        this.target = target;
        this.source = source;
    }

    /** Returns the next query, which resolves the conflicts of groups that have stopped or run at the target. */
    public PositionsRequest createRequest() {
        return PositionsRequest.newBuilder()
                .setGroupPattern(groupPattern)
                .addAllResolveGroups(groupsToResolve)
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
     * that it needs, and the first one gets log starts that were cached before the command began.
     */
    public boolean needsSecondQuery(PositionsResponse response) {
        return response.getGroupsList().stream()
                .anyMatch(summary -> answeredSites.isEmpty() || summary.getLookupPending());
    }

    /** Assesses the response to the last request. The times are those of {@link FailoverAssessment}. */
    public FailoverReport applyResponse(PositionsResponse response, long queryMs, long elapsedMs) {
        if (source != null && (source.equals(target) || !response.getSitesList().contains(source))) {
            throw new IllegalArgumentException("The source must be one of " + response.getSitesList() + " other than "
                    + target + ", found '" + source + "'");
        }
        answeredSites.addAll(response.getCompleteSitesList());
        resolvedGroups.addAll(groupsToResolve);
        FailoverAssessment assessment =
                new FailoverAssessment(response, target, source, queryMs, elapsedMs, answeredSites, resolvedGroups);
        FailoverReport report = assessment.createReport();
        groupsToResolve = assessment.findResolvableGroups(report);
        boolean hasNewTopics = addSeededTopics(response);
        pending = report.groups().stream()
                .anyMatch(group -> (group.state().isPending() && assessment.coversConflict(group))
                        || (hasNewTopics && !group.raisedUnreadTopics().isEmpty()));
        return report;
    }

    /** Returns whether waiting could improve the state of any group in the last report. */
    public boolean hasPendingGroups() {
        return pending;
    }
}
