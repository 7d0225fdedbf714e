package io.sitemirror.worker.position.ingest;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.state.CommitApplier;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Applies the records of {@code __consumer_offsets} to a {@link ShardState}. */
public final class LegacyOffsetsListener implements OffsetsListener<PositionState> {
    /** KafkaJS resets a group to the log start by committing this value of the ListOffsets API. */
    private static final long EARLIEST_OFFSET = -2;

    /** KafkaJS resets a group to the log end by joining it and committing this value. From others it means no offset. */
    private static final long LATEST_OFFSET = -1;

    /** If other members run for longer after a topic has left the subscription, the application has dropped that topic. */
    private static final long MAX_STOP_DURATION_MS = 3_600_000;

    private final ShardState state;
    private final CommitApplier commitApplier;
    private final Scheduler clock;
    private final long knownEndOffset;

    /** The commits that took effect before {@code knownEndOffset} are in the checkpoints already. */
    public LegacyOffsetsListener(ShardState state, Scheduler clock, long knownEndOffset) {
        this.state = state;
        commitApplier = new CommitApplier(state);
        this.clock = clock;
        this.knownEndOffset = knownEndOffset;
    }

    @Override
    public @Nullable PositionState findOrCreatePosition(String group, TopicPartition partition) {
        return state.findOrCreatePosition(group, partition);
    }

    @Override
    public boolean advanceRecordOffset(PositionState position, long recordOffset) {
        return position.advanceRecordOffset(recordOffset);
    }

    @Override
    public void onApplicationRecord(PositionState position, int leaderEpoch) {
        position.group.leaderEpoch = leaderEpoch;
    }

    @Override
    public void addOpenCommits(PositionState position, int count) {
        position.addOpenCommits(count);
    }

    @Override
    public void onReplayedEpochChange(String name) {
        GroupState group = state.findOrCreateGroup(name);
        if (group != null) {
            group.recordCompactedSubscription("");
        }
    }

    @Override
    public void applySubscription(
            GroupRecord.SubscriptionChange change, int leaderEpoch, long timestampMs, long recordOffset) {
        GroupState group = state.findOrCreateGroup(change.group());
        if (group == null) {
            return;
        }
        Set<String> previousTopics = group.getSubscribedTopics();
        group.leaderEpoch = leaderEpoch;
        group.subscriptionTimestampMs = timestampMs;
        boolean presumedDead = group.positions.values().stream().anyMatch(PositionState::isDisplaced);
        state.applySubscription(group, change.key(), change.subscription());
        if (group.getSubscribedTopics().isEmpty()) {
            commitApplier.applyDeparture(group, previousTopics, presumedDead);
        } else if (previousTopics.isEmpty() && !group.hasCommit()) {
            group.setStartTimeMs(Math.min(timestampMs, clock.getCurrentTimeMillis()));
            group.positions.values().forEach(state::requestStore);
        }
        recordTopicsOfRun(group, previousTopics, timestampMs);
        if (previousTopics.isEmpty() && !group.getSubscribedTopics().isEmpty() && recordOffset >= knownEndOffset) {
            commitApplier.applyJoin(group, state.isReplaying() ? timestampMs : clock.getCurrentTimeMillis());
        }
        if (state.isReplaying() && change.isDeparture()) {
            group.recordCompactedSubscription(change.getKeyPattern());
        }
    }

    /** Stores what the subscription of the run's last member may not show. */
    private void recordTopicsOfRun(GroupState group, Set<String> previousTopics, long timestampMs) {
        Set<String> topics = group.getSubscribedTopics();
        if (topics.isEmpty() && previousTopics.isEmpty()) {
            return;
        }
        boolean keepsFormerTopics =
                !previousTopics.isEmpty() && timestampMs - group.unsubscribeTimestampMs < MAX_STOP_DURATION_MS;
        boolean dropsTopics = !topics.isEmpty() && !topics.containsAll(previousTopics);
        String excludedTopic = Stream.concat(topics.stream(), previousTopics.stream())
                .filter(state.getScope().excludedTopics()::contains)
                .findFirst()
                .orElse(keepsFormerTopics ? group.excludedTopic : "");
        boolean groupChanged = dropsTopics || !excludedTopic.equals(group.excludedTopic);
        group.excludedTopic = excludedTopic;
        if (dropsTopics) {
            group.unsubscribeTimestampMs = timestampMs;
        }
        for (PositionState position : group.positions.values()) {
            boolean unsubscribed = !position.isSubscribed()
                    && ((keepsFormerTopics && position.isUnsubscribed())
                            || (dropsTopics && previousTopics.contains(position.partition.topic())));
            if (groupChanged || unsubscribed != position.isUnsubscribed()) {
                position.setUnsubscribed(unsubscribed);
                state.requestStore(position);
            }
        }
    }

    @Override
    public void applyCommit(PositionState position, LoggedCommit logged, boolean translation, long effectiveOffset) {
        if (translation) {
            position.setTranslationTimestampMs(logged.timestampMs());
        } else {
            position.group.commitTimestampMs = Math.max(position.group.commitTimestampMs, logged.timeMs());
        }
        GroupRecord.OffsetCommit commit = logged.commit();
        if (commit.offset() == EARLIEST_OFFSET) {
            commit = new GroupRecord.OffsetCommit(
                    commit.group(), commit.partition(), 0, CommitConverter.LOG_START_EPOCH, commit.metadata());
        } else if (commit.offset() == LATEST_OFFSET
                && position.isSubscribed()
                && position.getCommittedOffset() != PositionState.NO_OFFSET
                && effectiveOffset >= knownEndOffset) {
            commit = new GroupRecord.OffsetCommit(
                    commit.group(), commit.partition(), CommitApplier.LOG_END_OFFSET, -1, commit.metadata());
        }
        if (commit.offset() < 0) {
            // Clients read a negative offset as no offset.
            applyRemoval(position, effectiveOffset, logged.timestampMs());
        } else if (effectiveOffset < knownEndOffset) {
            // A truncation can expose a commit from before a rewind. It is replaced like an outdated translation.
            boolean replaceable =
                    translation || commit.offset() > position.getHistory().getOffset();
            state.setCommittedOffset(position, commit.offset(), commit.metadata(), replaceable);
        } else if (translation) {
            // A rewind is stored before its translation, unless the state topic lost its tail.
            state.applyTranslation(
                    position,
                    commit,
                    // The marker of a former owner's transaction can follow the replay.
                    logged.historical(),
                    state.isReplaying()
                            && logged.recordOffset() >= knownEndOffset
                            && commit.offset() < position.getCommittedOffset());
        } else {
            commitApplier.applyCommit(
                    position, commit, effectiveOffset != logged.recordOffset(), logged.timestampMs(), logged.timeMs());
        }
    }

    @Override
    public void applyRemoval(PositionState position, long effectiveOffset, long timestampMs) {
        if (effectiveOffset < knownEndOffset) {
            state.setCommittedOffset(position, PositionState.NO_OFFSET, "", false);
        } else {
            state.applyRemoval(position, timestampMs);
        }
    }
}
