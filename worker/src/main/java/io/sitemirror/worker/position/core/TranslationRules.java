package io.sitemirror.worker.position.core;

import io.sitemirror.worker.position.core.Position.Flag;
import io.sitemirror.worker.position.core.Position.State;

/** Applies the records of workers' transactions, and those that are read a second time. */
final class TranslationRules {
    private TranslationRules() {}

    static void applyTranslation(GroupUpdate update, Position position, GroupEvent.Translated translated) {
        if (translated.recordOffset() <= position.recordOffset) {
            return;
        }
        boolean subscribed = update.isSubscribed(position);
        boolean changed = translated.offset() != position.getCommittedOffset();
        if (position.plannedLineage != null) {
            // A transaction whose result was unknown can complete after the plan of a rewind.
            if (!position.hasFlag(Flag.LOWERING_PLANNED) || translated.offset() < position.getCommittedOffset()) {
                position.lineage = position.plannedLineage;
                position.clearPlannedLineage();
            }
        } else if ((translated.offset() < position.getCommittedOffset() && !translated.importCompleted())
                || (position.pendingCommit != null && position.hasUnknownRewind())) {
            position.setFlag(Flag.UNEXPLAINED_REWIND, true);
        }
        if (position.hasOwnCommit()) {
            // Members that have joined during the transaction fetch its offset.
            position.setFlag(
                    Flag.OVERWRITTEN,
                    subscribed && (position.lastCommitTimeMs != 0 || update.local.membersUnconfirmedUntilMs != 0));
            position.setFlag(Flag.REACHED, true);
        }
        position.setFlag(
                Flag.UNFETCHED, subscribed && (position.state == State.ABSENT || position.hasFlag(Flag.UNFETCHED)));
        position.setFlag(
                Flag.RESTORED_UNDER_MEMBERS,
                subscribed && (position.state == State.EXPIRED || position.state == State.DELETED));
        position.setFlag(Flag.USED, position.hasFlag(Flag.USED) && !changed);
        position.setFlag(Flag.PROVISIONAL, position.hasFlag(Flag.PROVISIONAL) || translated.stateMissing());
        position.clearFlags(
                Flag.CONVERTED,
                Flag.CONFIRMED,
                Flag.REFRESH_DUE,
                Flag.REMOVAL_UNCHECKED,
                Flag.RESET_DUE,
                Flag.UNVERIFIED,
                Flag.DELETED_ELSEWHERE,
                Flag.REPLAY_CHECKED,
                Flag.RESTARTED);
        // After a seed, the first commit must still show that the group has not read the former topic.
        position.setFlag(Flag.TOPIC_REPLACED, position.hasFlag(Flag.TOPIC_REPLACED) && position.checkpoints.isEmpty());
        position.state = State.TRANSLATED;
        position.offset = translated.offset();
        position.metadataHash = translated.metadata().hashCode();
        position.recordOffset = translated.recordOffset();
        position.recordTimestampMs = translated.timestampMs();
        position.resetCount = 0;
        position.pendingCommit = null;
        position.earlierCommit = null;
        position.overlap = null;
        position.deletedEndOffset = 0;
        position.clampedEndOffset = 0;
        if (position.hasFlag(Flag.UNEXPLAINED_REWIND)) {
            position.unclamped = null;
        }
    }

    static void confirmTranslation(GroupUpdate update, Position position, Translation translation) {
        if (position.getCommittedOffset() != translation.local().offset()) {
            return;
        }
        if (!position.lineage.rewinds().equals(translation.lineage().rewinds())) {
            // A successor would give the commits that continue this offset its former lineage.
            update.requireStore(position);
        }
        position.lineage = translation.lineage();
        position.clearPlannedLineage();
        if (position.hasOwnCommit()) {
            return;
        }
        // An import can have brought a rewind while the translation was in flight.
        position.unclamped = position.lineage.lacksRewind(
                        Selection.joinLineages(update.select(position).listCandidates(update.site)))
                ? null
                : translation.unclamped();
        position.setFlag(Flag.CONFIRMED, true);
        position.setFlag(Flag.RAISED, translation.mayBeRaised());
        position.setFlag(Flag.REACHED, translation.reached());
        position.clearFlags(Flag.UNEXPLAINED_REWIND, Flag.PROVISIONAL);
        position.overlap = null;
        Checkpoint awaited = position.awaitedCheckpoint;
        if (awaited != null && awaited.equals(translation.checkpoint())) {
            position.awaitedCheckpoint = null;
        }
        if (!update.select(position).includesSite(update.site)) {
            // The owner's offset has replaced this site's, so the conflict cannot return.
            CheckpointRules.withdrawFromConflict(update, position);
        }
    }

    /** Lets a translation replace the application's commit. */
    static void markOutdated(Position position) {
        if (position.hasOwnCommit() && position.pendingCommit == null) {
            position.state = State.TRANSLATED;
            position.setFlag(Flag.CONFIRMED, true);
            position.clearFlags(Flag.CONVERTED, Flag.REACHED);
        }
    }

    /** Compaction may also have removed an unstored first translation, which the next commit then continues. */
    static void discardLog(GroupUpdate update, Position position) {
        discardOffset(position);
        boolean translatable = (!position.checkpoints.isEmpty() || position.hasFlag(Flag.SEEDED))
                && position.state != State.RESET_POLICY
                && !position.hasFlag(Flag.USED)
                && !update.group.hasPendingDeletion;
        position.setFlag(Flag.UNVERIFIED, position.hasFlag(Flag.UNVERIFIED) || translatable);
    }

    private static void discardOffset(Position position) {
        position.setFlag(Flag.UNVERIFIED, position.state == State.COMMITTED || position.state == State.TRANSLATED);
        position.recordOffset = Position.NO_OFFSET;
        position.unclamped = null;
    }

    /**
     * Records that the broker holds an offset that is not new. If the last such record is not the known one, the log has lost
     * its tail.
     */
    static void applyReread(Position position, GroupEvent.Reread reread) {
        if (reread.recordOffset() <= position.recordOffset) {
            return;
        }
        position.recordOffset = reread.recordOffset();
        if (reread.offset() < 0) {
            discardOffset(position);
            position.recordOffset = reread.recordOffset();
            return;
        }
        boolean known = !reread.translation() && reread.offset() == position.lastCommitOffset;
        boolean convertible = position.hasFlag(Flag.CONVERTED) || position.pendingCommit != null;
        position.state = known && convertible ? State.COMMITTED : State.TRANSLATED;
        position.offset = reread.offset();
        position.metadataHash = reread.metadata().hashCode();
        position.setFlag(Flag.CONFIRMED, position.state == State.TRANSLATED);
        position.clearFlags(Flag.UNVERIFIED);
    }
}
