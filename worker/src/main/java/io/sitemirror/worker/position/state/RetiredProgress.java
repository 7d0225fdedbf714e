package io.sitemirror.worker.position.state;

import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.MergeResult;

/** Keeps a site's removal, or a cleanup there, from lowering a group that another site's commit keeps alive. */
public final class RetiredProgress {
    private RetiredProgress() {}

    /**
     * Exports another site's retired position as this site's commit, if an earlier commit of its lineage would replace it.
     * The group has processed those records, and a deletion that resets it has another lineage. Returns whether it did.
     */
    public static boolean keepProgress(ShardState state, PositionState position, MergeResult merge) {
        if (!position.isImported()
                || merge.getKind() != CheckpointVersion.Kind.COMMIT
                || position.getVersions().stream()
                        .noneMatch(version -> version.kind() == CheckpointVersion.Kind.RETIRED)) {
            return false;
        }
        String site = state.getScope().site();
        Checkpoint current = merge.findCurrentCommit(position.getCheckpoints());
        for (Checkpoint retired : position.getCheckpoints()) {
            CheckpointVersion version = retired.version();
            if (current != null
                    && version.kind() == CheckpointVersion.Kind.RETIRED
                    && !version.passive()
                    && !version.site().equals(site)
                    && !version.details().foreign()
                    && !version.details().topicDeleted()
                    && !version.declaresConflict()
                    && version.lineage().equals(current.version().lineage())
                    && version.lineage().includes(CheckpointVersion.joinLineages(position.getVersions()))
                    && retired.isAtOrAfter(current)
                    && retired.position().offset() > current.position().offset()
                    && position.getCheckpoints().stream()
                            .noneMatch(own -> own.getSite().equals(site) && own.isAtOrAfter(retired))) {
                CheckpointVersion run = CheckpointVersion.startRun(
                        position.getVersions(), site, version.lineage(), state.getCurrentTimeMillis());
                // A passive commit is retired with its source, whose checkpoint not every site gets after its removal.
                boolean passive = state.getScope().configuredSites().contains(version.site());
                state.withholdExport(position);
                state.setLocalCheckpoint(
                        position,
                        retired.withVersion(state.internVersion(run.withKind(CheckpointVersion.Kind.COMMIT, passive)
                                .withDetails(version.details().withLastCommitTime(0)))));
                return true;
            }
        }
        return false;
    }
}
