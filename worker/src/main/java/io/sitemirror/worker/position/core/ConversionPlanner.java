package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetValidity;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.core.Position.Flag;
import io.sitemirror.worker.position.core.Position.State;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Finds the events that depend on lookups in the local log: topic checks, and commits in origin coordinates. */
public final class ConversionPlanner {
    /** The time of a commit that may precede every election. Its leader epoch is then stale only after a provably clean one. */
    private static final long EARLIEST_TIMESTAMP_MS = 1;

    private final Group group;
    private final Position position;
    private final LogView log;
    private final String site;

    private ConversionPlanner(Group group, int index, LogView log) {
        this.group = group;
        this.log = log;
        position = group.readPosition(index);
        site = group.settings.site();
    }

    /** Returns the next event for the position at {@code index}, or null if there is none or a lookup is pending. */
    public static @Nullable GroupEvent planConversion(Group group, int index, LogView log) {
        return group.settings.included() ? new ConversionPlanner(group, index, log).findConversion() : null;
    }

    /** Returns an event if the log has revealed more about this site's checkpoint since its conversion, otherwise null. */
    public static @Nullable GroupEvent planCorrection(Group group, int index, LogView log) {
        return group.settings.included() && log.findTopic() != null
                ? new ConversionPlanner(group, index, log).findCorrection()
                : null;
    }

    private @Nullable GroupEvent findConversion() {
        PendingCommit pending = position.pendingCommit;
        boolean unchecked = position.hasFlag(Flag.REMOVAL_UNCHECKED);
        if (pending == null && !unchecked) {
            return log.findTopic() == null ? null : observeLogStart();
        }
        Uuid topicId = log.findTopicId();
        if (topicId == null || (topicId.equals(Uuid.ZERO_UUID) && !unchecked)) {
            return null;
        }
        Uuid formerId = position.topicId;
        if (formerId == null
                && unchecked
                && pending != null
                && (topicId.equals(Uuid.ZERO_UUID) || pending.timestampMs() <= log.getCreationTimeMs())) {
            // The commit's topic was deleted before an owner had stored its ID.
            return convertRemovedCommit(pending, Uuid.ZERO_UUID, topicId);
        }
        if (pending != null && formerId != null && !formerId.equals(Uuid.ZERO_UUID) && !formerId.equals(topicId)) {
            if (position.state == State.DELETED || position.state == State.EXPIRED) {
                return convertRemovedCommit(pending, formerId, topicId);
            }
            if (!unchecked
                    && pending.kind() != PendingCommit.Kind.START
                    && position.hasOwnCommit()
                    && pending.timestampMs() <= log.getObservedCreationTimeMs()) {
                // The commit is one in the former topic, whose tombstone has not been read yet.
                return new GroupEvent.Converted(position.partition, pending, pending.version(), position.offset, null);
            }
        }
        if (pending == null || unchecked || !topicId.equals(formerId)) {
            return new GroupEvent.TopicChecked(position.partition, topicId);
        }
        GroupEvent converted = convertCommit(pending);
        return converted != null || position.earlierCommit == null ? converted : convertCommit(position.earlierCommit);
    }

    /** Converts the last commit in the deleted topic {@code formerId}, which is {@link Uuid#ZERO_UUID} if it is unknown. */
    private @Nullable GroupEvent convertRemovedCommit(PendingCommit commit, Uuid formerId, Uuid topicId) {
        List<OriginGap> gaps = listContinuedCheckpoints().stream()
                .map(Checkpoint::progress)
                .max(Comparator.comparingLong(progress -> progress.position().offset()))
                .map(Progress::gaps)
                .orElse(null);
        long offset = Math.max(0, commit.offset());
        List<Progress> results;
        if (log.isCopyName()) {
            results = topicId.equals(Uuid.ZERO_UUID) ? null : log.convertDeletedOffset(formerId, offset);
            if (results == null) {
                return null;
            }
            results = results.stream()
                    .map(result -> result.addPassedLosses(Objects.requireNonNullElse(gaps, List.of())))
                    .toList();
        } else {
            // Neither the leader epoch nor the offset can be checked against the log.
            OriginPosition origin = new OriginPosition(formerId, commit.leaderEpoch(), offset);
            results = formerId.equals(Uuid.ZERO_UUID)
                    ? List.of()
                    : List.of(
                            new Progress(origin, log.findHistoryId(origin), false, gaps, OriginPosition.UNKNOWN_EPOCH));
        }
        Progress progress = results.isEmpty() || commit.offset() == PendingCommit.LOG_END ? null : results.get(0);
        if (progress == null && (position.checkpoints.isEmpty() || position.hasUnknownRewind())) {
            // A start or a rewind must reach the other sites. No log has this topic ID, so each gets its log start.
            progress = new Progress(
                    new OriginPosition(Uuid.ZERO_UUID, OriginPosition.UNKNOWN_EPOCH, 0),
                    Progress.UNKNOWN_HISTORY,
                    false,
                    null,
                    OriginPosition.UNKNOWN_EPOCH);
        }
        return createEvent(
                commit,
                commit.version(),
                commit.offset(),
                commit.kind() == PendingCommit.Kind.POSSIBLY_FOREIGN ? null : progress);
    }

    private @Nullable GroupEvent convertCommit(PendingCommit commit) {
        TopicView topic = log.findTopic();
        if (topic == null || !log.isVerified(commit.offset())) {
            return null;
        }
        OffsetValidity validity = OffsetValidator.validatePendingCommit(position, commit, log, topic, site);
        if (validity == OffsetValidity.TRUNCATED) {
            return convertTruncatedCommit(commit, topic);
        }
        // The lookups of the conversion run beside those of the validation.
        GroupEvent converted = convertOffset(commit, topic, commit.offset());
        return validity == OffsetValidity.VALID ? converted : null;
    }

    /** A start or a rewind that has no checkpoint yet must reach the other sites, with the records that the log has kept. */
    private @Nullable GroupEvent convertTruncatedCommit(PendingCommit commit, TopicView topic) {
        Checkpoint own = position.findCheckpoint(site, commit.version().lineage());
        if ((own != null
                        && own.version()
                                .equals(commit.version()
                                        .withRevision(own.version().revision())))
                || (commit.kind() == PendingCommit.Kind.ADVANCE
                        && !position.checkpoints.isEmpty()
                        && !position.hasUnknownRewind())) {
            return new GroupEvent.CommitDiscarded(position.partition, commit);
        }
        long endOffset = log.findTruncationOffset(commit.offset(), commit.timestampMs());
        return endOffset >= 0 && convertOffset(commit, topic, endOffset) instanceof GroupEvent.Converted retained
                ? new GroupEvent.Converted(
                        position.partition, commit, retained.version(), commit.offset(), retained.progress())
                : null;
    }

    private @Nullable GroupEvent convertOffset(PendingCommit commit, TopicView topic, long readEndOffset) {
        long offset = readEndOffset;
        if (commit.kind() == PendingCommit.Kind.RESET_POLICY && offset == 0) {
            return createEvent(commit, commit.version(), offset, Progress.createStart(topic, site));
        }
        if (offset == PendingCommit.LOG_START) {
            // While the log start is unknown, offset 0 is converted, which passes no record either.
            offset = Math.max(0, log.findLogStart());
        } else if (offset == PendingCommit.LOG_END) {
            LocalPosition end = log.toLocal(new OriginPosition(topic.originId(), OriginPosition.UNKNOWN_EPOCH, offset));
            if (end == null) {
                return null;
            }
            offset = end.offset();
        }
        Progress progress = commit.kind() == PendingCommit.Kind.RESET_POLICY
                ? log.convertCommit(
                        offset, commit.leaderEpoch(), commit.timestampMs(), OriginPosition.UNKNOWN_EPOCH, List.of())
                : new GapFinder(group, position, log, commit, listContinuedCheckpoints()).convertOffset(offset);
        if (progress == null) {
            return null;
        }
        if (commit.kind() == PendingCommit.Kind.POSSIBLY_FOREIGN) {
            Progress before = log.convertCommit(
                    offset - 1, commit.leaderEpoch(), commit.timestampMs(), OriginPosition.UNKNOWN_EPOCH, List.of());
            if (before == null) {
                return null;
            }
            if (before.position().equals(progress.position())) {
                return new GroupEvent.Converted(position.partition, commit, createContinuingVersion(), offset, null);
            }
        }
        if (!progress.exact() && !commit.version().fallback() && log.isAmongAdoptedRecords(offset)) {
            log.locateAdoptedCommit(offset);
        }
        return createEvent(
                commit,
                followsRecreation(commit, topic) ? createContinuingVersion() : commit.version(),
                offset,
                progress);
    }

    /** A commit below this site's checkpoint of its lineage repeats records, as in a recreated copy or after a restore. */
    private GroupEvent createEvent(PendingCommit commit, Version version, long offset, @Nullable Progress progress) {
        Checkpoint own = position.findCheckpoint(site, version.lineage());
        boolean repeats = progress != null
                && own != null
                && own.version().equals(version.withRevision(own.version().revision()))
                && own.progress().position().offset() > progress.position().offset()
                && (own.progress().position().equals(position.unclamped)
                        || (progress.exact()
                                && Objects.equals(
                                        progress.gaps(), own.progress().gaps())
                                && !own.progress().isInLostTail()
                                && log.hasReached(own.progress(), progress)));
        return new GroupEvent.Converted(position.partition, commit, version, offset, repeats ? null : progress);
    }

    /**
     * Returns whether {@code commit} found no offset only because its topic was recreated. The site translates the former
     * checkpoints to the new log's start, so the commit continues them even if it precedes that translation.
     */
    private boolean followsRecreation(PendingCommit commit, TopicView topic) {
        List<Checkpoint> previous = listPreviousCheckpoints();
        return commit.kind() == PendingCommit.Kind.START
                && !previous.isEmpty()
                && (position.hasFlag(Flag.TOPIC_REPLACED)
                        || (topic.originSite().equals(site)
                                && previous.stream()
                                        .map(checkpoint ->
                                                checkpoint.progress().position().topicId())
                                        .noneMatch(topic.originId()::equals)));
    }

    private Version createContinuingVersion() {
        List<Version> previous =
                listPreviousCheckpoints().stream().map(Checkpoint::version).toList();
        return Version.of(site, Selection.joinLineages(previous).join(Lineage.createRoot(group.facts.generation())))
                .withConflict(previous.stream()
                        .flatMap(version -> version.conflictSites().stream())
                        .toList());
    }

    /** Returns the checkpoints that were current before the pending commit. */
    private List<Checkpoint> listPreviousCheckpoints() {
        List<Version> versions =
                position.checkpoints.stream().map(Checkpoint::version).toList();
        return position.listCheckpoints(Selection.of(versions, group.settings).listCandidates(site));
    }

    /** Returns those of them from which the consumer may have continued. It has not read what only a deleted trial run has. */
    private List<Checkpoint> listContinuedCheckpoints() {
        List<Checkpoint> previous = listPreviousCheckpoints();
        List<Checkpoint> retained =
                Selection.filter(previous, checkpoint -> !checkpoint.version().isDeleted());
        return retained.isEmpty() ? previous : retained;
    }

    private @Nullable GroupEvent observeLogStart() {
        if (!position.hasOwnCommit() || position.pendingCommit != null) {
            return null;
        }
        long logStartOffset = log.watchLogStart(position.offset);
        boolean unchanged = position.deletedEndOffset == 0
                ? position.offset >= logStartOffset
                : position.offset < position.deletedEndOffset;
        return unchanged ? null : new GroupEvent.LogStartObserved(position.partition, position.offset, logStartOffset);
    }

    private @Nullable GroupEvent findCorrection() {
        GroupEvent observed = observeLogStart();
        TopicView topic = Objects.requireNonNull(log.findTopic());
        if (observed != null || position.pendingCommit != null) {
            return observed;
        }
        Checkpoint converted = position.findConvertedCheckpoint(site);
        if (converted != null && converted.progress().historyId() == Progress.UNKNOWN_HISTORY) {
            // The ID of a leader epoch can arrive after its first records.
            Progress identified = log.identifyProgress(position.offset, converted.progress());
            if (!identified.equals(converted.progress())) {
                return new GroupEvent.ProgressCorrected(position.partition, converted, identified);
            }
        }
        if (topic.originSite().equals(site)) {
            return converted == null ? null : correctLeaderEpoch(converted);
        }
        for (Checkpoint own : position.listCheckpoints(site)) {
            List<OriginGap> copyGaps = Objects.requireNonNullElse(log.findGaps(), List.of());
            // Without its offset, the checkpoint may be of a deleted copy, which had other losses.
            Progress progress = own.equals(converted) ? own.progress().addPassedLosses(copyGaps) : own.progress();
            progress = progress.markLostTail(copyGaps);
            if (own.equals(converted) && !own.version().fallback() && log.isAmongAdoptedRecords(position.offset)) {
                progress = advanceAdoptedCommit(progress);
            }
            if (!progress.equals(own.progress())) {
                return new GroupEvent.ProgressCorrected(position.partition, own, progress);
            }
        }
        return null;
    }

    /** A commit can be converted before the worker learns of an election, after which its client keeps the former epoch. */
    private @Nullable GroupEvent correctLeaderEpoch(Checkpoint converted) {
        Progress progress = converted.progress();
        OriginPosition origin = progress.position();
        if (!origin.topicId().equals(position.topicId)
                || origin.offset() != position.offset
                || progress.staleEpoch() >= 0) {
            return null;
        }
        Progress current = log.convertCommit(
                position.offset,
                origin.leaderEpoch(),
                EARLIEST_TIMESTAMP_MS,
                OriginPosition.UNKNOWN_EPOCH,
                List.of(progress));
        return current != null && current.staleEpoch() >= 0
                ? new GroupEvent.ProgressCorrected(position.partition, converted, current)
                : null;
    }
    /** Converts a commit among adopted records again, because the origin may have located it. */
    private Progress advanceAdoptedCommit(Progress progress) {
        OriginPosition located = log.toOrigin(position.offset);
        if (located == null) {
            return progress;
        }
        log.locateAdoptedCommit(position.offset);
        return located.topicId().equals(progress.position().topicId())
                        && located.offset() > progress.position().offset()
                ? progress.withOffset(located.offset())
                : progress;
    }
}
