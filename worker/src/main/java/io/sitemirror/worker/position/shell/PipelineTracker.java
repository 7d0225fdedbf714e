package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.PipelineHistory;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.core.Selection;
import io.sitemirror.worker.position.core.TopicView;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link PipelineHistory} of each position whose current checkpoint is another site's commit of a job with output. */
final class PipelineTracker {
    private PipelineTracker() {}

    /** Records that {@code received} has changed {@code tracked}. It is known to be current after an {@code advance}. */
    static void recordArrival(TrackedPosition tracked, Checkpoint received, boolean advance) {
        tracked.group.hasTransactions |= received.transactionTimeMs() != 0;
        if (followsOutput(tracked, received) && (advance || received.equals(findCurrentTransaction(tracked)))) {
            PipelineHistory history = getHistory(tracked);
            history.addSample(received.progress(), tracked.group.owner.clock.getCurrentTimeMillis());
            tracked.pipelineHistory = history;
        }
    }

    /** Stores that the current checkpoint has arrived by now, if it has no sample, as before a declaration of {@code writes-output}. */
    static void sampleCurrentCheckpoint(TrackedPosition tracked) {
        Checkpoint current = findCurrentTransaction(tracked);
        if (current != null) {
            recordArrival(tracked, current, /* advance= */ true);
            tracked.group.owner.blocksToStore.add(tracked.group.assignBlock(tracked));
        }
    }

    /** Returns the furthest current checkpoint if another site has committed it after output, otherwise null. */
    static @Nullable Checkpoint findCurrentTransaction(TrackedPosition tracked) {
        return findCurrentTransaction(tracked, tracked.readPosition());
    }

    static @Nullable Checkpoint findCurrentTransaction(TrackedPosition tracked, Position position) {
        if (position.checkpoints.stream().noneMatch(checkpoint -> followsOutput(tracked, checkpoint))) {
            return null;
        }
        String site = tracked.group.getSettings().site();
        Selection selection = Selection.of(position.listVersions(), tracked.group.getSettings());
        return position.listCheckpoints(selection.listCandidates(site)).stream()
                .max(Comparator.<Checkpoint>comparingLong(
                                checkpoint -> checkpoint.progress().position().offset())
                        .thenComparing(checkpoint -> checkpoint.getSite().equals(site)))
                .filter(checkpoint -> followsOutput(tracked, checkpoint)
                        && !checkpoint.getSite().equals(site))
                .orElse(null);
    }

    /** A checkpoint that has become current without an import gets its sample at its first query. */
    static long findArrivalTimeMs(TrackedPosition tracked, Checkpoint current) {
        recordArrival(tracked, current, /* advance= */ true);
        return getHistory(tracked).getLastArrivalTimeMs();
    }

    /** Rewinds {@code tracked} if it arrived after its site's entry in {@code completeUntilMs}. Returns whether it did. */
    static boolean rewindPosition(TrackedPosition tracked, Map<String, Long> completeUntilMs) {
        GroupTable table = tracked.group.owner;
        Checkpoint current = findCurrentTransaction(tracked);
        TopicView topic = PartitionView.findTopic(table.getScope(), tracked.partition.topic());
        Long endMs = current == null ? null : completeUntilMs.get(current.getSite());
        if (current == null || topic == null || endMs == null || findArrivalTimeMs(tracked, current) <= endMs) {
            return false;
        }
        table.applyEvent(
                tracked.group,
                getHistory(tracked)
                        .planRewind(
                                tracked.readPosition(),
                                current,
                                topic,
                                table.getScope().site(),
                                endMs,
                                table.clock.getCurrentTimeMillis()));
        return true;
    }

    private static boolean followsOutput(TrackedPosition tracked, Checkpoint checkpoint) {
        return checkpoint.transactionTimeMs() != 0
                || (tracked.group.writesOutput && !checkpoint.version().seed());
    }

    private static PipelineHistory getHistory(TrackedPosition tracked) {
        return Objects.requireNonNullElseGet(tracked.pipelineHistory, () -> new PipelineHistory(List.of()));
    }
}
