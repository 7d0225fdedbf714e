package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetValidity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks whether the local log was truncated below an offset after its commit. Such an offset can pass the replacing
 * records, so it is neither kept nor converted, and the position's checkpoints are translated instead.
 */
final class OffsetValidator {
    private OffsetValidator() {}

    /** Validates the application's commit against its checkpoint, which names the records that the group has read. */
    static OffsetValidity validateCommit(Position position, CheckpointSelector selector, LogView log, String site) {
        TopicView topic = position.hasOwnCommit() ? log.findTopic() : null;
        if (topic == null || !topic.localId().equals(position.topicId)) {
            return OffsetValidity.VALID;
        }
        if (position.pendingCommit != null) {
            // The conversion acts on a truncation.
            return validatePendingCommit(position, position.pendingCommit, log, topic, site) == OffsetValidity.VALID
                    ? OffsetValidity.VALID
                    : OffsetValidity.PENDING;
        }
        Checkpoint converted = position.findConvertedCheckpoint(site);
        if (converted == null || log.isAmongAdoptedRecords(position.offset)) {
            return OffsetValidity.VALID;
        }
        Progress progress = converted.progress();
        // An inexact checkpoint is a lower bound. At the origin, it still decides against another site's checkpoint.
        if (!progress.exact()
                && (selector.keepsLocalOffset() || !topic.originSite().equals(site))) {
            return OffsetValidity.VALID;
        }
        LocalPosition local = log.toLocal(progress, position.offset, position.offset);
        if (local == null || local.offset() >= position.offset) {
            return local == null ? OffsetValidity.PENDING : OffsetValidity.VALID;
        }
        // Only markers or compacted records may lie between the two offsets. One beyond the log end converts inexactly.
        Progress current = log.convertCommit(
                position.offset, OriginPosition.UNKNOWN_EPOCH, 0, OriginPosition.UNKNOWN_EPOCH, List.of());
        if (current == null) {
            return OffsetValidity.PENDING;
        }
        return current.exact() && log.hasReached(progress, current) ? OffsetValidity.VALID : OffsetValidity.TRUNCATED;
    }

    /** Validates {@code commit} before its conversion, if it has no leader epoch. The result is never {@code UNPROVEN}. */
    static OffsetValidity validatePendingCommit(
            Position position, PendingCommit commit, LogView log, TopicView topic, String site) {
        if (commit.leaderEpoch() >= 0 || commit.offset() <= 0 || commit.offset() == PendingCommit.LOG_END) {
            return OffsetValidity.VALID;
        }
        OffsetValidity validity = log.validateOffset(commit.offset(), commit.timestampMs());
        if (validity == OffsetValidity.VALID || validity == OffsetValidity.PENDING) {
            return validity;
        }
        if (topic.originSite().equals(site)) {
            // Producers choose an origin's timestamps, so the site's checkpoint is the better evidence.
            OffsetValidity continued = validateByCheckpoint(
                    position.findCheckpoint(site, commit.version().lineage()), commit, log);
            if (continued != OffsetValidity.UNPROVEN) {
                return continued;
            }
            if (validity == OffsetValidity.UNPROVEN && log.isFirstImportExpected()) {
                // Other sites return the checkpoint that a former owner has exported and not stored.
                return OffsetValidity.PENDING;
            }
        }
        return validity == OffsetValidity.UNPROVEN ? OffsetValidity.VALID : validity;
    }

    /** A commit at the origin that continues {@code own} is lost if that is, and valid if no election lies between them. */
    private static OffsetValidity validateByCheckpoint(@Nullable Checkpoint own, PendingCommit commit, LogView log) {
        if (own == null || !own.progress().exact()) {
            return OffsetValidity.UNPROVEN;
        }
        OriginPosition previous = own.progress().position();
        LocalPosition local = log.toLocal(own.progress(), previous.offset(), previous.offset());
        OriginPosition current = log.toOrigin(commit.offset());
        if (local == null || current == null) {
            return OffsetValidity.PENDING;
        }
        if (!previous.topicId().equals(current.topicId()) || previous.offset() > commit.offset()) {
            return OffsetValidity.UNPROVEN;
        }
        if (local.offset() < previous.offset()) {
            return OffsetValidity.TRUNCATED;
        }
        return current.leaderEpoch() == previous.leaderEpoch() && current.offset() == commit.offset()
                ? OffsetValidity.VALID
                : OffsetValidity.UNPROVEN;
    }
}
