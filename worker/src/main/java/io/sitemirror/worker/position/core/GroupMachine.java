package io.sitemirror.worker.position.core;

import io.sitemirror.worker.position.core.Position.Flag;

/**
 * The only writer of a {@link Group}, in service and in recovery. The states of a position's offset are:
 *
 * <pre>
 *                  Committed                     Removed
 *   ABSENT ----------------------> COMMITTED ---------------> EXPIRED, DELETED
 *     |  ^                          ^     |                     |   |   |
 *     |  |                Committed |     | Translated          |   |   | the group commits after its deletion
 *     |  |         Translated       |     v       Removed       |   |   v
 *     +--|-----------------------> TRANSLATED <---------------->+   |  RESET_POLICY
 *        |                                       Translated         |
 *        +----------------------------------------------------------+
 *                     TopicChecked: the topic was deleted
 * </pre>
 */
public final class GroupMachine {
    private GroupMachine() {}

    /** Applies {@code event} to {@code group}, and reports the resulting work to {@code listener}. */
    public static void applyEvent(Group group, GroupEvent event, GroupListener listener) {
        if (event instanceof GroupEvent.GroupLoaded loaded) {
            group.facts = loaded.facts();
            group.hasPendingDeletion = group.facts.hasPendingDeletion();
            group.local = loaded.localFacts().copy();
            return;
        }
        GroupUpdate update = new GroupUpdate(group, listener);
        if (event instanceof GroupEvent.PositionEvent positionEvent) {
            applyPositionEvent(update, positionEvent);
        } else {
            applyGroupEvent(update, event);
        }
        update.finish();
    }

    private static void applyPositionEvent(GroupUpdate update, GroupEvent.PositionEvent event) {
        if (event instanceof GroupEvent.CheckpointReceived received) {
            ImportRules.receiveCheckpoint(update, received);
            return;
        }
        Position position = update.read(event.partition());
        boolean hadOffset = position.hasOffset();
        int omittedChanges = 0;
        if (event instanceof GroupEvent.Committed committed) {
            omittedChanges =
                    CommitRules.applyCommit(update, position, committed) ? 0 : GroupListener.STORE | GroupListener.PLAN;
        } else if (event instanceof GroupEvent.Translated translated) {
            TranslationRules.applyTranslation(update, position, translated);
            // Planning again would advance a clamped position in every transaction.
            omittedChanges = GroupListener.PLAN | GroupListener.CHECK_TOPIC;
        } else if (event instanceof GroupEvent.TranslationConfirmed confirmed) {
            TranslationRules.confirmTranslation(update, position, confirmed.translation());
            // A seed beside checkpoints can be a temporary substitute for their translation.
            boolean substitute = confirmed.translation().checkpoint() == null && !position.checkpoints.isEmpty();
            omittedChanges = substitute ? 0 : GroupListener.PLAN;
        } else if (event instanceof GroupEvent.Removed removed) {
            RemovalRules.applyRemoval(update, position, removed.recordOffset(), removed.timestampMs());
        } else if (event instanceof GroupEvent.Reread reread) {
            TranslationRules.applyReread(position, reread);
        } else if (event instanceof GroupEvent.TopicChecked checked) {
            RemovalRules.applyTopicCheck(update, position, checked.topicId());
        } else {
            applyDecision(update, position, event);
        }
        // Deleting a topic deletes its offsets, so either change can be the first sign of a recreation.
        update.write(position, hadOffset == position.hasOffset() ? 0 : GroupListener.CHECK_TOPIC, omittedChanges);
    }

    private static void applyDecision(GroupUpdate update, Position position, GroupEvent.PositionEvent event) {
        if (event instanceof GroupEvent.Converted converted) {
            CheckpointRules.applyConversion(update, position, converted);
        } else if (event instanceof GroupEvent.CommitDiscarded discarded) {
            CheckpointRules.discardCommit(position, discarded.commit());
        } else if (event instanceof GroupEvent.ProgressCorrected corrected) {
            CheckpointRules.correctProgress(update, position, corrected);
        } else if (event instanceof GroupEvent.LogStartObserved observed) {
            position.deletedEndOffset =
                    observed.commitOffset() < observed.logStartOffset() ? observed.logStartOffset() : 0;
        } else if (event instanceof GroupEvent.LineagePlanned planned) {
            position.plannedLineage = planned.lineage();
            position.setFlag(Flag.LOWERING_PLANNED, planned.lowers());
            update.requireStore(position);
        } else if (event instanceof GroupEvent.LookupStarted started) {
            position.awaitedCheckpoint = started.checkpoint();
        } else if (event instanceof GroupEvent.UnclampedLowered lowered) {
            position.unclamped = lowered.end();
            position.clampedEndOffset =
                    Math.min(position.clampedEndOffset, lowered.end().offset());
        } else if (event instanceof GroupEvent.CommitOutdated) {
            TranslationRules.markOutdated(position);
        } else if (event instanceof GroupEvent.TranslationAdopted) {
            CheckpointRules.adoptTranslation(update, position);
        } else if (event instanceof GroupEvent.ReplayChecked checked) {
            CommandRules.applyReplayCheck(update, position, checked);
        } else if (event instanceof GroupEvent.ResetCommand command) {
            CommandRules.applyReset(update, position, command);
        } else if (event instanceof GroupEvent.RewindCommand command) {
            CommandRules.supersedeAll(update, position, command.checkpoint(), command.timeMs());
        } else if (!(event instanceof GroupEvent.PositionOpened)) {
            throw new IllegalArgumentException("Unknown event: " + event);
        }
    }

    private static void applyGroupEvent(GroupUpdate update, GroupEvent event) {
        Group group = update.group;
        if (event instanceof GroupEvent.MembersChanged changed) {
            MemberRules.changeMembers(update, changed);
        } else if (event instanceof GroupEvent.SubscriptionCompacted compacted) {
            MemberRules.recordCompactedSubscription(update, compacted.patterns());
        } else if (event instanceof GroupEvent.MembersUnconfirmed unconfirmed) {
            update.local.membersUnconfirmedUntilMs = update.local.memberTopics.isEmpty() ? 0 : unconfirmed.untilMs();
            update.notifyPositions(GroupListener.PLAN);
        } else if (event instanceof GroupEvent.StatefulStreamsDetected) {
            group.facts = group.facts.addTrait(GroupFacts.Trait.STATEFUL_STREAMS);
        } else if (event instanceof GroupEvent.FactsReceived received) {
            ImportRules.mergeFacts(update, received.facts());
        } else if (event instanceof GroupEvent.ImportCompleted) {
            update.clearFlags(Flag.PROVISIONAL, Flag.UNEXPLAINED_REWIND);
        } else if (event instanceof GroupEvent.OffsetsDiscarded) {
            update.changePositions(null, position -> TranslationRules.discardLog(update, position));
        } else if (event instanceof GroupEvent.SeedsSelected selected) {
            MemberRules.addSeeds(update, selected);
        } else if (event instanceof GroupEvent.TimerExpired expired) {
            RemovalRules.applyTimer(update, expired);
        } else if (event instanceof GroupEvent.MoveCommand command) {
            RemovalRules.acknowledgeDeletions(update, null);
            CommandRules.applyMove(update, command);
        } else if (event instanceof GroupEvent.SeedCommand command) {
            CommandRules.applySeeds(update, command);
        } else if (event instanceof GroupEvent.DeleteCommand command) {
            CommandRules.applyDeletion(update, command.timeMs());
        } else {
            applyOwnerEvent(update, event);
        }
    }

    private static void applyOwnerEvent(GroupUpdate update, GroupEvent event) {
        Group group = update.group;
        if (event instanceof GroupEvent.Stored stored) {
            applyStore(update, stored.revision());
        } else if (event instanceof GroupEvent.PositionLoaded loaded) {
            Position position = loaded.position();
            boolean unchecked = !position.hasOffset() || position.pendingCommit != null;
            update.write(position, unchecked ? GroupListener.CHECK_TOPIC : 0, GroupListener.STORE);
        } else if (event instanceof GroupEvent.Evicted) {
            group.readPositions().forEach(update::remove);
            update.addGroupChanges(GroupListener.REMOVED);
        } else if (event instanceof GroupEvent.SettingsChanged changed) {
            // The group has missed the topics that appeared while it was excluded.
            update.local.seeded &= changed.settings().included();
            group.changeSettings(changed.settings());
            update.invalidatePositions(GroupListener.EXPORT);
            update.addGroupChanges(GroupListener.EXPORT | GroupListener.SEED);
        } else {
            throw new IllegalArgumentException("Unknown event: " + event);
        }
    }

    private static void applyStore(GroupUpdate update, int revision) {
        Group group = update.group;
        if (revision <= group.storedRevision) {
            return;
        }
        if (group.factsRevision > group.storedRevision) {
            update.addGroupChanges(GroupListener.EXPORT);
        }
        group.storedRevision = revision;
        for (int index = 0; index < group.getIndexLimit(); index++) {
            if (group.table.getDetails(index).requiredRevision() != 0 && group.isStored(index)) {
                Position position = group.readPosition(index);
                position.requiredRevision = 0;
                update.write(position);
            }
        }
    }
}
