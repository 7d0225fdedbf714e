package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.core.Position.Flag;
import io.sitemirror.worker.position.core.Position.State;
import java.util.List;
import org.apache.kafka.common.Uuid;

/** Turns converted commits into this site's checkpoints. */
final class CheckpointRules {
    private CheckpointRules() {}

    static void applyConversion(GroupUpdate update, Position position, GroupEvent.Converted converted) {
        PendingCommit commit = converted.commit();
        PendingCommit pending = position.pendingCommit;
        if (pending == null || !(commit.equals(pending) || commit.equals(position.earlierCommit))) {
            return;
        }
        Version version = converted.version();
        boolean latest = commit.equals(pending);
        position.earlierCommit = null;
        position.pendingCommit = latest ? null : pending.toAdvance(version);
        if (!version.equals(commit.version())) {
            position.lineage = version.lineage();
            update.requireStore(position);
        }
        if (position.topicId == null) {
            // The commit was one in a deleted topic, so the next check finds a replacement.
            position.topicId = Uuid.ZERO_UUID;
        }
        Progress progress = converted.progress();
        if (progress == null) {
            if (commit.kind() == PendingCommit.Kind.POSSIBLY_FOREIGN && latest) {
                TranslationRules.markOutdated(position);
            }
            return;
        }
        if (latest && position.state == State.COMMITTED) {
            position.offset = converted.offset();
            position.lastCommitOffset = converted.offset();
            position.setFlag(Flag.CONVERTED, true);
        }
        position.clearFlags(Flag.TOPIC_REPLACED, Flag.RAISED, Flag.REGAINED);
        // The former members' last commit can be converted after the join.
        position.setFlag(Flag.RESTARTED, position.hasFlag(Flag.RESTARTED) && position.lastCommitTimeMs == 0);
        long originOffset = progress.position().offset();
        position.clampedEndOffset = originOffset >= position.clampedEndOffset ? 0 : position.clampedEndOffset;
        if (position.unclamped != null && originOffset >= position.unclamped.offset()) {
            position.unclamped = null;
        }
        long transactionTimeMs = commit.transactional() ? commit.timestampMs() : 0;
        putCheckpoint(update, position, new Checkpoint(version, progress, commit.metadata(), transactionTimeMs));
    }

    static void discardCommit(Position position, PendingCommit commit) {
        position.earlierCommit = null;
        if (commit.equals(position.pendingCommit)) {
            position.pendingCommit = null;
            TranslationRules.markOutdated(position);
        }
    }

    static void correctProgress(GroupUpdate update, Position position, GroupEvent.ProgressCorrected corrected) {
        if (position.checkpoints.contains(corrected.checkpoint())) {
            putCheckpoint(update, position, corrected.checkpoint().withProgress(corrected.progress()));
        }
    }

    /** Merges {@code checkpoint}, one of this site, with a revision that lets it replace the previous one of its lineage. */
    static void putCheckpoint(GroupUpdate update, Position position, Checkpoint checkpoint) {
        Checkpoint previous = position.findCheckpoint(update.site, checkpoint.getLineage());
        Checkpoint next = checkpoint;
        if (previous != null) {
            long revision = previous.version().revision();
            next = checkpoint.withVersion(checkpoint.version().withRevision(revision));
            if (!next.equals(previous) && !isAdvance(previous, next)) {
                next = checkpoint.withVersion(checkpoint.version().withRevision(revision + 1));
                update.requireStore(position);
            }
        } else if (!position.joinLineages().includes(checkpoint.getLineage())) {
            update.requireStore(position);
        }
        position.checkpoints = Checkpoint.merge(position.checkpoints, next);
        if (!checkpoint.version().seed()) {
            position.clearFlags(Flag.SEEDED, Flag.SEED_SPECULATIVE);
        }
    }

    /** Marks this site's checkpoints as deleted, so that the progress of a trial run moves no site that has yet to get it. */
    static void markDeleted(GroupUpdate update, Position position) {
        long counter = update.group.facts.deletions().getCounter(update.site);
        PendingCommit pending = position.pendingCommit;
        position.pendingCommit =
                pending == null ? null : pending.withVersion(pending.version().withDeletion(counter));
        for (Checkpoint own : position.listCheckpoints(update.site)) {
            putCheckpoint(update, position, own.withVersion(own.version().withDeletion(counter)));
        }
    }

    /** Makes a deleted checkpoint this site's own if the offset is its translation, and the group has used that. */
    static void adoptDeletedCheckpoint(GroupUpdate update, Position position) {
        if (position.hasTranslation()
                && position.hasFlag(Flag.REACHED)
                && position.checkpoints.stream()
                        .anyMatch(checkpoint -> checkpoint.version().isDeleted())) {
            List<Version> winners = update.select(position).winners();
            if (winners.stream().anyMatch(Version::isDeleted)
                    && !position.lineage.lacksRewind(Selection.joinLineages(winners))) {
                CommitRules.exportOffset(
                        update, position, Version.of(update.site, position.lineage), position.recordTimestampMs);
            }
        }
    }

    /** Has the effect on the position of a consumer that commits the translation which it has fetched. */
    static void adoptTranslation(GroupUpdate update, Position position) {
        if (position.hasTranslation()) {
            // A fallback with a later lineage would replace the commit.
            Lineage lineage = position.lineage.join(Selection.joinLineages(Selection.filter(
                    position.listVersions(), own -> own.site().equals(update.site) && own.fallback())));
            CommitRules.setPendingCommit(
                    update,
                    position,
                    new PendingCommit(
                            Version.of(update.site, lineage),
                            PendingCommit.Kind.ADVANCE,
                            position.offset,
                            OriginPosition.UNKNOWN_EPOCH,
                            position.findMetadata(),
                            position.recordTimestampMs,
                            false));
            position.state = State.COMMITTED;
            position.clampedEndOffset = position.unclamped == null ? 0 : position.unclamped.offset();
            position.clearFlags(Flag.CONFIRMED, Flag.REACHED, Flag.REFRESH_DUE);
        }
    }

    /** Lets this site's commits count for nothing in a conflict that it has left. */
    static void withdrawFromConflict(GroupUpdate update, Position position) {
        if (update.select(position).participants().contains(update.site)) {
            position.pendingCommit = null;
            position.earlierCommit = null;
            for (Checkpoint own : position.listCheckpoints(update.site)) {
                putCheckpoint(update, position, own.withVersion(own.version().toFallback()));
            }
        }
    }

    private static boolean isAdvance(Checkpoint previous, Checkpoint next) {
        Progress from = previous.progress();
        Progress to = next.progress();
        return previous.version().equals(next.version())
                && from.position().topicId().equals(to.position().topicId())
                && from.position().offset() < to.position().offset();
    }
}
