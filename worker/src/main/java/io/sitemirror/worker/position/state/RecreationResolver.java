package io.sitemirror.worker.position.state;

import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.Lineage;
import io.sitemirror.worker.position.model.MergeResult;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives a group's first commit in a recreated origin topic the lineage of its commits in the former one. The origin translates
 * those to its log start, so the commit continues them even if it precedes that translation.
 */
final class RecreationResolver {
    private final ShardState state;

    RecreationResolver(ShardState state) {
        this.state = state;
    }

    /** Sets the lineage of a position without an offset. Returns false if it has no commits in a former incarnation. */
    boolean continueLineage(PositionState position) {
        Lineage lineage = findFormerLineage(position, position.mergeVersions());
        if (lineage != null) {
            position.setLineage(lineage);
        }
        return lineage != null;
    }

    /** Replaces the version that the unconverted commits got while the catalog still had the former topic ID. Returns whether it did. */
    boolean correctFirstCommit(PositionState position) {
        PositionState.LocalCommit commit = position.getUnconvertedCommit();
        if (commit == null || commit.version().kind() != CheckpointVersion.Kind.COMMIT) {
            return false;
        }
        CheckpointVersion version = commit.version();
        List<CheckpointVersion> known =
                position.getCheckpoints().stream().map(Checkpoint::version).toList();
        Lineage lineage = findFormerLineage(position, MergeResult.of(known, position.group.owner));
        if (lineage == null
                || (version.lineage().startId() == lineage.startId()
                        && version.lineage().includes(lineage)
                        && !version.declaresConflict())) {
            return false;
        }
        CheckpointVersion run =
                CheckpointVersion.startRun(known, version.site(), lineage, TimeUnit.SECONDS.toMillis(version.getRun()));
        state.withholdExport(position);
        position.addCommit(
                new PositionState.LocalCommit(
                        state.internVersion(run.withDetails(version.details())),
                        commit.offset(),
                        commit.leaderEpoch(),
                        commit.metadata(),
                        commit.timestampMs()),
                /* rewind= */ true);
        state.requestEvaluation(position);
        return true;
    }

    private @Nullable Lineage findFormerLineage(PositionState position, MergeResult merge) {
        MirrorScope scope = state.getScope();
        String topic = position.partition.topic();
        // The commit can precede the catalog that has the new incarnation.
        boolean isOrigin = scope.topics().containsKey(topic)
                ? scope.isOrigin(position.partition)
                : !scope.isCopyName(topic) && !scope.excludedTopics().contains(topic);
        boolean former = isOrigin
                && merge.getKind() == CheckpointVersion.Kind.COMMIT
                && !merge.isIndependent()
                && position.getCheckpoints().stream()
                        .filter(checkpoint -> merge.includesSite(checkpoint.getSite()))
                        .noneMatch(checkpoint ->
                                checkpoint.position().topicId().equals(scope.findLocalTopicId(position.partition)));
        return former ? CheckpointVersion.joinLineages(merge.winners()) : null;
    }
}
