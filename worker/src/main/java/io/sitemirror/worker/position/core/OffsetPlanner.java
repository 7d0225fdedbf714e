package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetValidity;
import io.sitemirror.worker.position.core.Position.Flag;
import java.util.Comparator;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Decides which offset a position should have at this site, and whether it may be committed now. */
public final class OffsetPlanner {
    private static final OffsetPlan NOTHING = new OffsetPlan.Keep(TranslationState.NONE, "", null);

    private OffsetPlanner() {}

    /** Returns what the position at {@code index} needs. It changes nothing, so commands and the committer get one answer. */
    public static OffsetPlan planOffset(Group group, int index, LogView log) {
        Position position = group.readPosition(index);
        GroupSettings settings = group.settings;
        if (!settings.included()) {
            return NOTHING;
        }
        if (position.hasOffset()
                && position.lineage.generation() < group.facts.generation()
                && CheckpointSelector.listAcceptedVersions(group, position, log).isEmpty()) {
            return isActive(group, index, log) ? createActivityWait(group, index, log, "") : new OffsetPlan.Delete();
        }
        if (!position.hasOffset()) {
            if (position.hasFlag(Flag.REMOVAL_UNCHECKED) || group.uncheckedRemovalCount > 0) {
                return new OffsetPlan.Wait(OffsetPlan.Reason.LOOKUP, "");
            }
            if (!group.acceptsNewOffsets(log.getCurrentTimeMs())) {
                return NOTHING;
            }
        }
        OriginPosition retainedEnd = findLowerUnclamped(position, log);
        if (retainedEnd != null) {
            return new OffsetPlan.Prepare(new GroupEvent.UnclampedLowered(position.partition, retainedEnd), "");
        }
        CheckpointSelector selector = new CheckpointSelector(group, position, log);
        String site = settings.site();
        OffsetValidity validity = OffsetValidator.validateCommit(position, selector, log, site);
        if (validity != OffsetValidity.VALID && !isActive(group, index, log)) {
            return validity == OffsetValidity.PENDING
                    ? new OffsetPlan.Wait(OffsetPlan.Reason.LOOKUP, selector.getSource())
                    : new OffsetPlan.Prepare(new GroupEvent.CommitOutdated(position.partition), selector.getSource());
        }
        if (selector.keepsLocalOffset() && validity != OffsetValidity.TRUNCATED) {
            // Members that have not committed recently can have died with the log's tail.
            return validity == OffsetValidity.VALID
                            || CommitRules.hasRecentCommit(position.lastCommitTimeMs, settings, log.getCurrentTimeMs())
                    ? new OffsetPlan.Keep(TranslationState.LOCAL, site, null)
                    : new OffsetPlan.Wait(OffsetPlan.Reason.LOOKUP, site);
        }
        if (!selector.hasCandidates() && !position.hasFlag(Flag.SEEDED) && !selector.ignoresVersions()) {
            return NOTHING;
        }
        String source = selector.getSource();
        if (log.findTopic() == null) {
            return new OffsetPlan.Keep(TranslationState.NO_PARTITION, source, null);
        }
        if (selector.ignoresVersions() && position.hasTranslation()) {
            // Running consumers do not delay this, because their start is judged by the site's own checkpoint.
            Translation accepted = selector.selectTranslation();
            if (accepted != null && selector.needsAdoption(accepted)) {
                OffsetPlan adoption = requireValidOffset(
                        position,
                        log,
                        new OffsetPlan.Prepare(new GroupEvent.TranslationAdopted(position.partition), source));
                if (adoption != null) {
                    return adoption;
                }
            }
        }
        boolean awaitsDiscovery = mayBeUndiscovered(group, position, log)
                && selector.listLaterRunSites().stream()
                        .anyMatch(other -> sharesSubscription(group, position, other, log));
        if (!mayWrite(group, index, log) || (awaitsDiscovery && position.hasOffset())) {
            return createActivityWait(group, index, log, source);
        }
        if (position.needsReplayCheck()) {
            return new OffsetPlan.Wait(OffsetPlan.Reason.REPLAY_CHECK, source);
        }
        Uuid topicId = log.findTopicId();
        // The lookup runs beside the topic check.
        Translation translation = awaitsDiscovery ? selector.translateSeed() : selector.selectTranslation();
        if (topicId != null && !topicId.equals(position.topicId)) {
            return new OffsetPlan.Prepare(new GroupEvent.TopicChecked(position.partition, topicId), source);
        }
        if (!Objects.equals(selector.getAwaitedCheckpoint(), position.awaitedCheckpoint)) {
            return new OffsetPlan.Prepare(
                    new GroupEvent.LookupStarted(position.partition, selector.getAwaitedCheckpoint()), source);
        }
        if (topicId == null || translation == null) {
            return new OffsetPlan.Wait(OffsetPlan.Reason.LOOKUP, source);
        }
        OffsetPlan kept = findReasonToKeep(group, position, selector, translation, log);
        return kept != null ? kept : planWrite(group, index, position, translation);
    }

    /** An active group still gets an offset that it lacks, because a restart without one would skip records. */
    public static boolean mayWrite(Group group, int index, LogView log) {
        return group.table.hasOffset(index) ? !isActive(group, index, log) : !log.hasOpenCommit();
    }

    /** Returns whether the group reads the partition at this site. */
    public static boolean isActive(Group group, int index, LogView log) {
        return log.hasOpenCommit() || hasRunningClient(group, index, log.getCurrentTimeMs());
    }

    /** Returns whether the group has members or recent commits in the partition, apart from an open transaction. */
    public static boolean hasRunningClient(Group group, int index, long timeMs) {
        long lastCommitTimeMs = group.table.getValue(index, PositionTable.LAST_COMMIT_TIME);
        return hasMembers(group, index, timeMs)
                || CommitRules.hasRecentCommit(lastCommitTimeMs, group.settings, timeMs);
    }

    /** The members from before a site's restart are taken for dead if the group has run elsewhere since. */
    public static boolean hasMembers(Group group, int index, long timeMs) {
        LocalFacts local = group.local;
        return local.memberTopics.contains(group.getPartition(index).topic())
                && !(local.movedAway && timeMs < local.membersUnconfirmedUntilMs);
    }

    /** Members can subscribe to a new topic at their next metadata refresh, and would then pass what a trial has read of it. */
    private static boolean mayBeUndiscovered(Group group, Position position, LogView log) {
        Set<String> memberTopics = group.local.memberTopics;
        return !memberTopics.isEmpty()
                && !memberTopics.contains(position.partition.topic())
                && log.getCurrentTimeMs() >= group.local.membersUnconfirmedUntilMs
                && position.getReachedOffset() == Position.NO_OFFSET
                && log.getCreationTimeMs() > log.getCurrentTimeMs() - SeedSelector.MAX_DISCOVERY_TIME_MS;
    }

    /**
     * Returns whether the run at {@code otherSite} may read one of the members' topics, or a topic whose name differs from one
     * only by its origin and trailing digits. Otherwise it is no trial of their application.
     */
    private static boolean sharesSubscription(Group group, Position position, String otherSite, LogView log) {
        Set<String> memberTopics = group.local.memberTopics;
        TopicView topic = log.findTopic();
        String stem =
                SeedSelector.removeTrailingDigits(topic == null ? position.partition.topic() : topic.originName());
        // A trial commits nothing in a topic in which the members are caught up.
        return group.facts.traits().contains(GroupFacts.Trait.SHARES_TOPICS)
                || memberTopics.stream()
                        .map(SeedSelector::removeTrailingDigits)
                        .anyMatch(name -> name.equals(stem) || name.endsWith("." + stem))
                || IntStream.range(0, group.getIndexLimit())
                        .filter(index -> group.hasPosition(index)
                                && memberTopics.contains(
                                        group.getPartition(index).topic()))
                        .mapToObj(group::readPosition)
                        .anyMatch(other -> other.listVersions().stream()
                                .anyMatch(version -> version.site().equals(otherSite)));
    }

    /**
     * Returns the end of the processed records that the origin still has, if that is below the unclamped position. The record
     * filters of a running group, which gets no translation, would drop the records that have replaced the others.
     */
    private static @Nullable OriginPosition findLowerUnclamped(Position position, LogView log) {
        OriginPosition unclamped = position.unclamped;
        if (unclamped == null || log.findTopic() == null) {
            return null;
        }
        return position.checkpoints.stream()
                .map(checkpoint -> log.findRetainedEnd(checkpoint.progress()))
                .filter(end -> end.topicId().equals(unclamped.topicId()))
                .max(Comparator.comparingLong(OriginPosition::offset))
                .filter(end -> end.offset() < unclamped.offset())
                .orElse(null);
    }

    private static OffsetPlan createActivityWait(Group group, int index, LogView log, String source) {
        boolean members = hasMembers(group, index, log.getCurrentTimeMs());
        return new OffsetPlan.Wait(members ? OffsetPlan.Reason.MEMBERS : OffsetPlan.Reason.ACTIVITY, source);
    }

    private static @Nullable OffsetPlan findReasonToKeep(
            Group group, Position position, CheckpointSelector selector, Translation translation, LogView log) {
        if (!position.hasOffset()) {
            return null;
        }
        String source = translation.getSource();
        long advance = translation.local().offset() - position.offset;
        boolean newRewind = position.lineage.lacksRewind(translation.lineage())
                || position.lineage.generation() < translation.lineage().generation();
        LocalPosition.Kind kind = translation.local().kind();
        OffsetPlan confirmation =
                new OffsetPlan.Prepare(new GroupEvent.TranslationConfirmed(position.partition, translation), source);

        if (position.hasOwnCommit()) {
            if (advance == 0 && kind == LocalPosition.Kind.DIVERGED && selector.isUnproven(translation.checkpoint())) {
                return newRewind ? confirmation : new OffsetPlan.Keep(TranslationState.DIVERGED, source, null);
            }
            if (selector.isOwnCommit(translation.checkpoint())) {
                return newRewind ? confirmation : new OffsetPlan.Keep(TranslationState.LOCAL, source, null);
            }
            // A site that has lost commits has rereading consumers, which its returned checkpoint must not lower.
            boolean passed = advance < 0 && !newRewind && source.equals(group.settings.site());
            return passed
                    ? requireValidOffset(position, log, new OffsetPlan.Keep(TranslationState.LOCAL, source, null))
                    : null;
        }
        if (advance > 0 && position.hasFlag(Flag.UNEXPLAINED_REWIND)) {
            return log.isFirstImportExpected() ? new OffsetPlan.Wait(OffsetPlan.Reason.IMPORT, source) : NOTHING;
        }
        if (advance < 0 && !position.hasFlag(Flag.CONFIRMED) && log.isFirstImportExpected()) {
            return requireValidOffset(position, log, new OffsetPlan.Wait(OffsetPlan.Reason.IMPORT, source));
        }
        // A former owner's translation can be that of a later checkpoint than the stored ones.
        if (advance < 0
                && !position.hasFlag(Flag.CONFIRMED)
                && !newRewind
                && !selector.isIndependent()
                && (kind == LocalPosition.Kind.EXACT || kind == LocalPosition.Kind.RAISED)) {
            return requireValidOffset(position, log, new OffsetPlan.Keep(TranslationState.EXACT, source, null));
        }
        // Following the log start would keep the offset of a deleted or expired group from expiring.
        if (advance >= 0 && kind == LocalPosition.Kind.RAISED && group.isSuspended(log.getCurrentTimeMs())) {
            return NOTHING;
        }
        if (advance != 0
                || position.hasFlag(Flag.REFRESH_DUE)
                || position.lineage.generation() < translation.lineage().generation()
                || position.metadataHash != translation.getMetadata().hashCode()) {
            return null;
        }
        boolean confirmed = position.hasFlag(Flag.CONFIRMED)
                && position.hasFlag(Flag.RAISED) == translation.mayBeRaised()
                && position.plannedLineage == null
                && position.lineage.equals(translation.lineage())
                && position.hasFlag(Flag.REACHED) == translation.reached()
                && Objects.equals(position.unclamped, translation.unclamped());
        return confirmed ? new OffsetPlan.Keep(translation.getState(), source, translation) : confirmation;
    }

    /** Returns {@code plan}, which relies on the committed offset, or null if the log has been truncated below that. */
    private static @Nullable OffsetPlan requireValidOffset(Position position, LogView log, OffsetPlan plan) {
        return switch (log.validateOffset(position.offset, position.recordTimestampMs)) {
            case PENDING -> new OffsetPlan.Wait(OffsetPlan.Reason.LOOKUP, plan.getSource());
            case VALID, UNPROVEN -> plan;
            case TRUNCATED -> null;
        };
    }

    /** A successor finds only the offset in the log, so the lineage of a rewind or a lower offset is stored before it. */
    private static OffsetPlan planWrite(Group group, int index, Position position, Translation translation) {
        Lineage lineage = translation.lineage();
        boolean lowers = translation.local().offset() < position.getCommittedOffset();
        boolean planned = position.plannedLineage != null
                ? position.plannedLineage.equals(lineage) && position.hasFlag(Flag.LOWERING_PLANNED) == lowers
                : !lowers
                        && position.lineage.generation() == lineage.generation()
                        && position.lineage.rewinds().equals(lineage.rewinds());
        if (!planned) {
            return new OffsetPlan.Prepare(
                    new GroupEvent.LineagePlanned(position.partition, lineage, lowers), translation.getSource());
        }
        return group.isStored(index)
                ? new OffsetPlan.Commit(translation)
                : new OffsetPlan.Wait(OffsetPlan.Reason.STORE, translation.getSource());
    }
}
