package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.core.Position.Flag;
import io.sitemirror.worker.position.core.Position.State;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Interprets tombstones. A deletion is local: no site restores or seeds the group until a commit or a move acknowledges it,
 * and the next commit at a site rewinds the partitions that were removed there.
 */
final class RemovalRules {
    /** How long the checkpoints of an expired group are kept, so that its restart supersedes the offsets of all sites. */
    static final long CHECKPOINT_RETENTION_MS = Duration.ofDays(7).toMillis();

    private static final long OVERRIDE_REPORT_DURATION_MS = Duration.ofHours(1).toMillis();

    private RemovalRules() {}

    static void applyRemoval(GroupUpdate update, Position position, long recordOffset, long timestampMs) {
        if (recordOffset <= position.recordOffset) {
            return;
        }
        position.recordOffset = recordOffset;
        if (position.state != State.COMMITTED && position.state != State.TRANSLATED) {
            return;
        }
        boolean current = position.lineage.generation() == update.group.facts.generation();
        // A commit that has followed the topic's check is one in the new topic.
        if (!current || (position.hasFlag(Flag.TOPIC_REPLACED) && position.pendingCommit == null)) {
            position.state = State.ABSENT;
            position.lineage = position.lineage.join(update.createRootLineage());
        } else {
            position.state = mayHaveExpired(update, position, timestampMs) ? State.EXPIRED : State.DELETED;
            position.setFlag(Flag.REMOVAL_UNCHECKED, true);
            update.local.hasRemovals = true;
        }
        position.recordTimestampMs = timestampMs;
        // Where the group last ran, it has used the translations of its idle partitions too.
        boolean used = position.hasFlag(Flag.USED)
                || position.listCheckpoints(update.site).stream()
                        .anyMatch(own -> !own.version().isDeleted())
                || (!update.local.movedAway && !position.checkpoints.isEmpty());
        position.setFlag(Flag.USED, used && position.state == State.DELETED);
        position.clearFlags(
                Flag.CONVERTED,
                Flag.CONFIRMED,
                Flag.REACHED,
                Flag.REFRESH_DUE,
                Flag.UNVERIFIED,
                Flag.UNEXPLAINED_REWIND,
                Flag.OVERWRITTEN,
                Flag.UNFETCHED,
                Flag.RESTORED_UNDER_MEMBERS);
        position.lastCommitTimeMs = 0;
        position.resetCount = 0;
        position.earlierCommit = null;
        position.overlap = null;
        position.deletedEndOffset = 0;
        position.unclamped = null;
        position.clampedEndOffset = 0;
        update.addGroupChanges(GroupListener.SEED);
    }

    static void applyTopicCheck(GroupUpdate update, Position position, Uuid topicId) {
        boolean replaced =
                topicId.equals(Uuid.ZERO_UUID) || (position.topicId != null && !topicId.equals(position.topicId));
        boolean removed = position.state == State.DELETED || position.state == State.EXPIRED;
        position.topicId = topicId;
        if (replaced) {
            position.setFlag(Flag.TOPIC_REPLACED, true);
            if (!position.hasOffset()) {
                position.state = State.ABSENT;
                position.pendingCommit = null;
                position.lastCommitOffset = Position.NO_OFFSET;
                position.clearFlags(Flag.USED, Flag.UNVERIFIED);
            }
        } else if (position.state == State.DELETED
                && position.hasFlag(Flag.SEEDED)
                && position.listVersions().isEmpty()
                && update.group.offsetCount > 0) {
            // An operator has deleted the seed, and not the group.
            position.state = State.RESET_POLICY;
            position.clearFlags(Flag.USED, Flag.SEEDED, Flag.SEED_SPECULATIVE);
            update.addGroupChanges(GroupListener.SEED);
        } else if (removed && position.hasFlag(Flag.REMOVAL_UNCHECKED)) {
            if (position.hasFlag(Flag.USED)) {
                CheckpointRules.withdrawFromConflict(update, position);
            }
            if (position.hasFlag(Flag.RESET_DUE)) {
                resetPosition(update, position);
            } else if (position.hasFlag(Flag.USED)) {
                update.group.facts = update.group.facts.addDeletion(update.site, position.recordTimestampMs);
                update.requireFactsStore();
                CheckpointRules.markDeleted(update, position);
                MemberRules.forgetRun(update);
            }
        }
        position.clearFlags(Flag.REMOVAL_UNCHECKED, Flag.RESET_DUE);
    }

    /** Rewinds the positions that were removed before the group's first commit after its deletion or expiry. */
    static void resetRemovedPositions(GroupUpdate update, TopicPartition committed) {
        // Other sites must be able to tell the restart from a reset.
        update.group.readPositions().stream()
                .filter(position -> position.hasFlag(Flag.REMOVAL_UNCHECKED) && position.hasFlag(Flag.USED))
                .forEach(position ->
                        update.group.facts = update.group.facts.addDeletion(update.site, position.recordTimestampMs));
        update.changePositions(committed, position -> {
            if (position.hasFlag(Flag.REMOVAL_UNCHECKED) && !position.hasOffset()) {
                position.setFlag(Flag.RESET_DUE, true);
            } else if (position.state == State.DELETED
                    || position.state == State.EXPIRED
                    || position.state == State.RESET_POLICY) {
                resetPosition(update, position);
            }
        });
    }

    /** The group continues at this site, from the offsets that it has here. The caller is changing {@code skipped}. */
    static void acknowledgeDeletions(GroupUpdate update, @Nullable TopicPartition skipped) {
        if (update.group.facts.hasPendingDeletion()) {
            update.group.facts = update.group.facts.acknowledgeDeletions();
            update.requireFactsStore();
            update.changePositions(skipped, position -> CheckpointRules.adoptDeletedCheckpoint(update, position));
        }
    }
    /** Returns false if the position has nothing to supersede, or if the other sites' checkpoints are another consumer's. */
    static boolean canReset(GroupUpdate update, Position position) {
        List<Version> versions = position.listVersions();
        Selection selection = Selection.of(versions, update.settings);
        return versions.stream().anyMatch(version -> !version.fallback())
                && !selection.isIndependent()
                && versions.stream()
                        .noneMatch(
                                version -> version.site().equals(update.site) && version.fallback() && !version.seed());
    }

    /** The rewind has the time of the tombstone, so that a replay derives the same one whichever commit it sees first. */
    static Version createRestartVersion(GroupUpdate update, Position position) {
        return CommitRules.createSupersedingVersion(update, position, position.recordTimestampMs);
    }

    static void applyTimer(GroupUpdate update, GroupEvent.TimerExpired timer) {
        Group group = update.group;
        LocalFacts local = update.local;
        long timeMs = timer.timeMs();
        if (!local.memberTopics.isEmpty()) {
            MemberRules.recordMembers(update, timeMs);
        }
        if (local.overriddenRewind != null && timeMs - local.overriddenRewind.timeMs() >= OVERRIDE_REPORT_DURATION_MS) {
            local.overriddenRewind = null;
        }
        long lastUseMs = Math.max(group.facts.activeUntilMs(), group.facts.generation());
        boolean obsolete = timeMs - lastUseMs > update.settings.offsetRetentionMs() + CHECKPOINT_RETENTION_MS;
        boolean suspended = group.isSuspended(timeMs);
        for (Position position : group.readPositions()) {
            if (!group.acceptsNewOffsets(timeMs)
                    || (position.hasFlag(Flag.SEED_SPECULATIVE) && position.hasOffset() && !timer.hasOutage())) {
                position.clearFlags(Flag.SEEDED, Flag.SEED_SPECULATIVE);
            }
            boolean known = !position.checkpoints.isEmpty() || position.hasFlag(Flag.SEEDED);
            position.setFlag(Flag.REFRESH_DUE, position.hasTranslation() && known && !suspended);
            if (!position.hasOffset()
                    && (obsolete
                            || (!known && position.pendingCommit == null && position.state != State.RESET_POLICY))) {
                update.remove(position);
            } else {
                update.write(position);
            }
        }
        if (obsolete && group.getPositionCount() == 0 && local.memberTopics.isEmpty()) {
            update.addGroupChanges(GroupListener.REMOVED);
        }
    }

    /** Kafka expires an offset by its commit time, or all of a classic group's by the time at which it became empty. */
    private static boolean mayHaveExpired(GroupUpdate update, Position position, long timestampMs) {
        long departureTimeMs = update.local.departureTimeMs;
        long sinceMs = departureTimeMs == 0
                ? position.recordTimestampMs
                : Math.min(position.recordTimestampMs, departureTimeMs);
        return timestampMs - sinceMs >= update.settings.offsetRetentionMs();
    }

    private static void resetPosition(GroupUpdate update, Position position) {
        long timestampMs = position.recordTimestampMs;
        if (!canReset(update, position)) {
            return;
        }
        Version version = createRestartVersion(update, position).toSeed();
        boolean toLogEnd = update.settings.startsAtLatest() && update.isSubscribed(position);
        addSeedCommit(update, position, version, toLogEnd ? PendingCommit.LOG_END : 0, timestampMs);
    }

    /** Gives other sites {@code offset} for a position whose start at this site is left to the reset policy. */
    static void addSeedCommit(GroupUpdate update, Position position, Version version, long offset, long timestampMs) {
        CommitRules.setPendingCommit(
                update,
                position,
                new PendingCommit(
                        version,
                        PendingCommit.Kind.RESET_POLICY,
                        offset,
                        OriginPosition.UNKNOWN_EPOCH,
                        "",
                        timestampMs,
                        false));
        position.state = State.RESET_POLICY;
        position.clearFlags(Flag.USED, Flag.SEEDED);
        update.addGroupChanges(GroupListener.SEED);
    }
}
