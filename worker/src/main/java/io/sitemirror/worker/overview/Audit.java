package io.sitemirror.worker.overview;

import static io.sitemirror.worker.status.Formats.formatAge;
import static io.sitemirror.worker.status.Formats.formatCount;
import static io.sitemirror.worker.status.Formats.formatNames;
import static io.sitemirror.worker.status.Formats.formatState;

import io.sitemirror.worker.position.query.Action;
import io.sitemirror.worker.position.query.AffectedGroups;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.GroupTotals;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.FlowStatus;
import io.sitemirror.worker.status.Readiness;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.status.TopicStatus;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the loss of {@code lostSite} would mean for the applications that move to {@code target}.
 *
 * @param requestTimeMs the wall-clock time at which the assessment began, and from which its ages count back
 * @param failures why the target is not prepared, each with its next action
 * @param lagMs of the lost site's records, including those behind an open transaction, or {@link SiteStatus.Flow#UNKNOWN_LAG_MS}
 * @param strandedRecordCount the lost site's offsets that the target lacks, or null if unknown
 * @param checkpointAgeMs a running group repeats what it has processed in this time and since its last commit; unknown while a group is rewound
 * @param laggingTopics the worst blocked or lagging copies of the lost site's topics
 * @param absentTopics the lost site's topics of which the target has only the copy, so that producers cannot move
 * @param groups the worst first, up to the request's limit
 */
public record Audit(
        String lostSite,
        String target,
        long requestTimeMs,
        List<String> failures,
        long lagMs,
        @Nullable Long strandedRecordCount,
        long checkpointAgeMs,
        List<TopicStatus> laggingTopics,
        List<String> absentTopics,
        GroupTotals totals,
        List<FailoverReport.Group> groups) {
    /** The other actions are steps of any move, and a lasting wait shows in a lag or a checkpoint age. */
    private static final Set<Action> FAILING_ACTIONS = EnumSet.range(Action.DECIDE, Action.DECLARE);

    /**
     * What an audit covers and tolerates.
     *
     * @param move a preview
     * @param producerTopics selects the topics whose producers move, by their names at the origin
     * @param maxGroupCount how many groups are listed; the totals cover all
     */
    public record Options(MoveRequest move, Predicate<String> producerTopics, int maxGroupCount) {
        public static Options selectAll(int maxGroupCount) {
            return new Options(MoveRequest.createPreview(".*"), topic -> true, maxGroupCount);
        }
    }

    static Audit combineReports(
            long requestTimeMs, SiteStatus status, TopicReport topics, AffectedGroups groups, Options options) {
        String lostSite = groups.lostSite();
        Optional<SiteStatus.Flow> flow = status.flows().stream()
                .filter(entry -> entry.origin().equals(lostSite))
                .findFirst();
        List<String> absentTopics = topics.origins().stream()
                .filter(origin -> origin.origin().equals(lostSite))
                .flatMap(origin -> origin.absentTopics().stream())
                .filter(options.producerTopics())
                .toList();
        List<String> failures = listGroupFailures(groups, options.move().acceptedStates());
        if (!absentTopics.isEmpty()) {
            failures.add("Producers would find no topic " + formatNames(absentTopics) + ". Create each at "
                    + status.site() + ", or select those that move with --producer-topics.");
        }
        failures.addAll(listSiteFailures(status, groups.unreachableSites()));
        boolean hasRewoundGroups = status.problemCounts().getOrDefault(Readiness.REWOUND_GROUP_PROBLEM, 0) > 0;
        return new Audit(
                lostSite,
                status.site(),
                requestTimeMs,
                failures,
                flow.map(SiteStatus.Flow::computeCompleteAgeMs).orElse(SiteStatus.Flow.UNKNOWN_LAG_MS),
                flow.filter(entry -> entry.heldMs() <= FlowStatus.MAX_BACKLOG_AGE_MS)
                        .map(SiteStatus.Flow::backlogRecords)
                        .orElse(null),
                status.checkpoints().stream()
                        .filter(checkpoint -> checkpoint.source().equals(lostSite) && !hasRewoundGroups)
                        .mapToLong(CheckpointStatus::ageMs)
                        .findFirst()
                        .orElse(SiteStatus.Flow.UNKNOWN_LAG_MS),
                topics.streamTopics()
                        .filter(topic -> topic.origin().equals(lostSite) && topic.needsAttention())
                        .toList(),
                absentTopics,
                groups.totals(),
                groups.groups());
    }

    private static List<String> listGroupFailures(AffectedGroups groups, Set<FailoverReport.State> acceptedStates) {
        List<String> failures = new ArrayList<>();
        List<String> states = groups.totals().stateCounts().entrySet().stream()
                .filter(entry -> FAILING_ACTIONS.contains(entry.getKey().getAction())
                        && !acceptedStates.contains(entry.getKey()))
                .map(entry -> formatCount(entry.getValue()) + " " + formatState(entry.getKey()))
                .toList();
        if (!states.isEmpty()) {
            failures.add("Groups could not start safely: " + String.join(", ", states) + ".");
        }
        if (groups.unverifiedGroupCount() > 0) {
            failures.add("The workers have not finished examining " + formatCount(groups.unverifiedGroupCount())
                    + " groups. Repeat the command.");
        }
        return failures;
    }

    /** The groups also read the other survivors' topics, and may have later commits there. */
    private static List<String> listSiteFailures(SiteStatus status, List<String> unreachableSites) {
        List<String> failures = new ArrayList<>();
        if (!status.hasAllReports()) {
            failures.add("A worker does not answer or has no assignment. See 'sitemirror status'.");
        }
        unreachableSites.forEach(
                site -> failures.add(
                        "Site " + site
                                + " does not answer, so its last records and commits are unknown. See 'sitemirror status --all-sites'."));
        status.flows().stream()
                .filter(flow -> flow.lagMs() > SiteStatus.MAX_LAG_MS && !unreachableSites.contains(flow.origin()))
                .forEach(flow -> failures.add("The lag of the records from " + flow.origin() + " is "
                        + formatAge(flow.lagMs()) + ". See 'sitemirror status --topics'."));
        status.checkpoints().stream()
                .filter(source -> !source.hasCurrentPositions() && !unreachableSites.contains(source.source()))
                .forEach(source -> failures.add(
                        "The positions from " + source.source() + " are not current. See 'sitemirror status'."));
        return failures;
    }
}
