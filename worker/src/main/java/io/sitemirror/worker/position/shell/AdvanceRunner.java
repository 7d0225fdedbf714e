package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetValidity;
import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.FastPath;
import io.sitemirror.worker.position.core.PendingCommit;
import io.sitemirror.worker.position.core.Progress;
import io.sitemirror.worker.position.core.Translation;
import io.sitemirror.worker.position.core.TranslationState;
import io.sitemirror.worker.position.ingest.OffsetsListener;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies ordinary and clamped advances through the {@link FastPath}. After false or null, the caller uses events. */
final class AdvanceRunner {
    private final FastPath.Commit commit = new FastPath.Commit();
    private final GroupTable table;
    private final PartitionView view;

    AdvanceRunner(GroupTable table, PartitionView view) {
        this.table = table;
        this.view = view;
    }

    /** Lets later advances of {@code position} take the fast path. Its plan must need no further event. */
    void preparePosition(TrackedPosition position) {
        if (!position.prepared || !FastPath.isPrepared(position.group, position.index)) {
            FastPath.prepare(position.group, position.index, view.select(position));
            position.prepared = true;
        }
    }

    boolean tryCommit(TrackedPosition position, OffsetsListener.LoggedCommit logged, boolean transactional) {
        GroupRecord.OffsetCommit record = logged.commit();
        MirrorScope scope = table.getScope();
        if (position.state != TranslationState.LOCAL
                || position.rewriteDue
                || !isPrepared(position)
                || !FastPath.isPrepared(position.group, position.index)
                || record.offset() < position.getCommittedOffset()
                || position.group.needsConversion(position.index)
                || (record.topicId() != null && !record.topicId().equals(scope.findLocalTopicId(position.partition)))
                || scope.unadoptedCopies().contains(position.partition.topic())
                || scope.isInAdoptedPrefix(position.partition, record.offset())
                // A new value can be the first sign of a Kafka Streams application.
                || (!record.metadata().isEmpty()
                        && FastPath.getMetadata(position.group, position.index).isEmpty())) {
            return false;
        }

        commit.offset = record.offset();
        commit.leaderEpoch = record.leaderEpoch();
        commit.metadata = record.metadata();
        commit.recordOffset = logged.recordOffset();
        commit.timestampMs = logged.timestampMs();
        commit.timeMs = logged.timeMs();
        commit.transactional = transactional;
        // No lookup of the log start has followed the commit yet, so its conversion would be discarded.
        return FastPath.tryCommit(position.group, position.index, commit, FastPath.LOOKUP_PENDING, table);
    }

    /** Converts the commit that {@link #tryCommit} has left pending. After false, the view tells whether it still waits. */
    boolean tryConvert(TrackedPosition position) {
        view.select(position);
        PendingCommit pending = FastPath.findPendingCommit(position.group, position.index);
        Checkpoint leading = pending == null ? null : findLeadingCheckpoint(position);
        return pending != null
                && leading != null
                && FastPath.tryConvert(
                        position.group,
                        position.index,
                        convertAdvance(
                                position, pending.offset(), pending.leaderEpoch(), pending.timestampMs(), leading),
                        table);
    }

    /** Starts the lookup of an advance. After true, the view tells whether that is pending. */
    boolean tryPrefetch(TrackedPosition position) {
        Checkpoint leading = findAdvancingCheckpoint(position);
        if (leading != null) {
            view.select(position).toLocal(leading.progress(), position.getCommittedOffset(), 0);
        }
        return leading != null;
    }

    boolean tryReceive(TrackedPosition position, Checkpoint checkpoint) {
        return isPrepared(position)
                && FastPath.tryReceive(
                        position.group,
                        position.index,
                        checkpoint,
                        checkpoint.progress().position().offset(),
                        checkpoint.metadata(),
                        checkpoint.transactionTimeMs(),
                        table);
    }

    /**
     * Returns the translation of the leading checkpoint if it is an advance, or null. If that must be written, it sets {@link
     * TrackedPosition#advance}; otherwise it has been applied.
     */
    @Nullable
    Translation planAdvance(TrackedPosition position) {
        position.advance = null;
        Checkpoint leading = findAdvancingCheckpoint(position);
        if (leading == null) {
            return null;
        }
        Progress progress = leading.progress();
        LocalPosition local = view.select(position).toLocal(progress, position.getCommittedOffset(), 0);
        boolean clamped = local != null && local.kind() == LocalPosition.Kind.CLAMPED;
        if (local == null
                || !(clamped || local.kind() == LocalPosition.Kind.EXACT)
                || local.offset() < position.getCommittedOffset()) {
            return null;
        }
        FastPath.Advance advance = new FastPath.Advance();
        advance.offset = local.offset();
        advance.clamped = clamped;
        advance.originOffset = progress.position().offset();
        advance.originEpoch = progress.position().leaderEpoch();
        advance.metadata = leading.metadata();
        advance.version = leading.version();
        if (local.offset() > position.getCommittedOffset()) {
            position.advance = advance;
        } else if (position.rewriteDue || !FastPath.tryKeep(position.group, position.index, advance, table)) {
            return null;
        }
        return new Translation(local, leading, leading.getLineage(), clamped ? progress.position() : null, true);
    }

    /** Applies the record of the position's planned advance. Its {@link TrackedPosition#advance} is null after a failure. */
    boolean tryConfirm(TrackedPosition position, OffsetsListener.LoggedCommit logged) {
        FastPath.Advance advance = position.advance;
        boolean confirmed = advance != null
                && !position.removed
                && advance.offset == logged.commit().offset()
                && advance.metadata.equals(logged.commit().metadata())
                && FastPath.tryConfirm(
                        position.group, position.index, advance, logged.recordOffset(), logged.timestampMs(), table);
        position.advance = confirmed ? advance : null;
        position.rewriteDue &= !confirmed;
        return confirmed;
    }

    private static boolean isPrepared(TrackedPosition position) {
        return !position.removed
                && position.prepared
                && position.topicCheckNanos == TrackedPosition.NO_TIME
                && position.rewoundEndOffset == 0;
    }

    private @Nullable Checkpoint findLeadingCheckpoint(TrackedPosition position) {
        return isPrepared(position) ? FastPath.findLeadingCheckpoint(position.group, position.index) : null;
    }

    /** Returns the leading checkpoint if the position's plan depends only on its translation. */
    private @Nullable Checkpoint findAdvancingCheckpoint(TrackedPosition position) {
        return isPrepared(position)
                        && position.openCommitCount == 0
                        && FastPath.canAdvance(position.group, position.index, table.clock.getCurrentTimeMillis())
                ? findLeadingCheckpoint(position)
                : null;
    }

    /** Returns the origin offset of a commit that differs from {@code leading} in nothing else, or a constant of {@link FastPath}. */
    private long convertAdvance(
            TrackedPosition position, long offset, int leaderEpoch, long timestampMs, Checkpoint leading) {
        if (leaderEpoch >= 0 && !view.select(position).isVerified(offset)) {
            // Only a commit without a leader epoch usually needs further lookups, which then run beside that of the log
            // start.
            return FastPath.LOOKUP_PENDING;
        }
        Progress previous = leading.progress();
        Progress progress = view.select(position)
                .convertCommit(offset, leaderEpoch, timestampMs, OriginPosition.UNKNOWN_EPOCH, List.of(previous));
        OffsetValidity validity = leaderEpoch < 0 ? view.validateOffset(offset, timestampMs) : OffsetValidity.VALID;
        if (progress == null || validity == OffsetValidity.PENDING || !view.isVerified(offset)) {
            return FastPath.LOOKUP_PENDING;
        }
        boolean advance = validity != OffsetValidity.TRUNCATED
                && progress.exact()
                && progress.staleEpoch() == previous.staleEpoch()
                && progress.historyId() == previous.historyId()
                && Objects.equals(progress.gaps(), previous.gaps())
                && progress.position().leaderEpoch() == previous.position().leaderEpoch()
                && progress.position().topicId().equals(previous.position().topicId())
                && view.watchLogStart(offset) <= position.getCommittedOffset();
        return advance ? progress.position().offset() : FastPath.NO_ADVANCE;
    }
}
