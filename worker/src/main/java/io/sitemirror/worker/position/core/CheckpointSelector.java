package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.position.core.Position.Flag;
import io.sitemirror.worker.position.core.Position.State;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The part of the merge rule that compares offsets: the furthest checkpoint of each lineage, then the lowest of those. It
 * compares local offsets, because origin offsets of different incarnations or leader epochs have no order.
 */
final class CheckpointSelector {
    private static final Comparator<Translation> OFFSET_ORDER = Comparator.<Translation>comparingLong(
                    translation -> translation.local().offset())
            .thenComparing(translation -> translation.local().kind() != LocalPosition.Kind.DIVERGED
                    || translation.checkpoint() == null
                    || !translation.checkpoint().version().isDeleted())
            .thenComparingLong(translation -> translation.checkpoint() == null
                    ? 0
                    : translation.checkpoint().progress().position().offset());

    private final Group group;
    private final Position position;
    private final LogView log;
    private final String site;
    private final boolean ignoresVersions;
    private final Selection selection;
    private final List<Version> versions;
    private final List<Checkpoint> candidates;
    private final @Nullable Checkpoint ownCommit;
    private @Nullable Checkpoint awaitedCheckpoint;

    CheckpointSelector(Group group, Position position, LogView log) {
        this.group = group;
        this.position = position;
        this.log = log;
        site = group.settings.site();
        List<Version> accepted = listAcceptedVersions(group, position, log);
        ignoresVersions = accepted.size() < position.listVersions().size();
        selection = Selection.of(accepted, group.settings, group.conflictSites);
        versions = selection.listCandidates(site);
        candidates = position.listCheckpoints(versions);
        Checkpoint converted = position.findConvertedCheckpoint(site);
        // The commit of a group that has moved away is raised to the log start like a translation.
        boolean raised = position.deletedEndOffset > 0
                && group.local.movedAway
                && converted != null
                && candidates.stream().anyMatch(other -> !other.equals(converted) && hasPassed(other, converted));
        ownCommit = raised ? null : converted;
        removePassedCandidates();
    }

    /** Returns whether this site's commit, or its reset policy, is current. That needs no lookup. */
    boolean keepsLocalOffset() {
        PendingCommit pending = position.pendingCommit;
        return (pending != null && versions.contains(pending.version()))
                || (candidates.size() == 1 && isOwnCommit(candidates.get(0)))
                || (candidates.isEmpty() && position.hasOwnCommit())
                || (position.state == State.RESET_POLICY
                        && !position.hasFlag(Flag.SEEDED)
                        && versions.stream()
                                .allMatch(version ->
                                        version.seed() && version.site().equals(site)));
    }

    boolean hasCandidates() {
        return !candidates.isEmpty();
    }

    /** Returns whether the group has a position in the partition that {@link #listAcceptedVersions} omits. */
    boolean ignoresVersions() {
        return ignoresVersions;
    }

    /** Returns the sites that have a current commit, and whose last run began after this site's. */
    List<String> listLaterRunSites() {
        return candidates.stream()
                .filter(candidate -> !candidate.version().seed() && group.facts.hasLaterRun(candidate.getSite(), site))
                .map(Checkpoint::getSite)
                .toList();
    }

    /**
     * Returns whether the committed translation must become this site's own commit, because {@code accepted}, the result of
     * {@link #selectTranslation}, would undo it. In a conflict, the other sites also need it to find the lowest position.
     */
    boolean needsAdoption(Translation accepted) {
        if (selection.isIndependent()
                || position.lineage.generation() < accepted.lineage().generation()
                || position.lineage.lacksRewind(accepted.lineage())) {
            return false;
        }
        LocalPosition.Kind kind = accepted.local().kind();
        boolean reached = position.hasFlag(Flag.REACHED);
        // A site's first commit replaces the log end that it has exported for groups.latest.
        boolean lowers = accepted.local().offset() < position.offset
                && (accepted.checkpoint() == null
                        ? reached || group.settings.startsAtLatest()
                        : reached && (kind == LocalPosition.Kind.EXACT || kind == LocalPosition.Kind.RAISED));
        return lowers
                || accepted.lineage().lacksRewind(position.lineage)
                || (group.conflictSites.contains(site) && versions.stream().allMatch(Version::fallback));
    }

    boolean isIndependent() {
        return selection.isIndependent();
    }

    boolean isOwnCommit(@Nullable Checkpoint checkpoint) {
        return ownCommit != null && ownCommit.equals(checkpoint);
    }

    /**
     * Returns whether {@code checkpoint} must raise no offset. A deleted commit may be that of a trial run. A restored origin
     * can have other records at the offsets of a checkpoint that it has regained, which only a history ID reveals.
     */
    boolean isUnproven(@Nullable Checkpoint checkpoint) {
        return checkpoint != null
                && (checkpoint.version().isDeleted()
                        || (position.hasFlag(Flag.REGAINED)
                                && checkpoint.getSite().equals(site)
                                && !isOwnCommit(checkpoint)
                                && checkpoint.progress().historyId() == Progress.UNKNOWN_HISTORY
                                && isOrigin()));
    }
    /** Returns the site of a checkpoint that may be the current one. */
    String getSource() {
        return candidates.isEmpty() ? "" : candidates.get(candidates.size() - 1).getSite();
    }

    /** Returns the value for {@link Position#awaitedCheckpoint} after {@link #selectTranslation}. */
    @Nullable
    Checkpoint getAwaitedCheckpoint() {
        return awaitedCheckpoint;
    }

    /** Returns the translation of the current checkpoint or the seed, or null while a lookup is pending. */
    @Nullable
    Translation selectTranslation() {
        if (candidates.isEmpty() || Selection.hasUnknownPosition(versions, position)) {
            return translateSeed();
        }
        Lineage lineage = selection.isIndependent() || versions.get(0).fallback()
                ? Selection.joinLineages(versions)
                : joinRelatedLineages();
        if (candidates.size() == 1) {
            return translateCandidate(candidates.get(0), lineage);
        }
        Map<VersionVector, Translation> translationsByRewinds = new LinkedHashMap<>();
        boolean pending = false;
        for (Checkpoint checkpoint : candidates) {
            Translation translation = translateCandidate(checkpoint, lineage);
            pending |= translation == null;
            if (translation != null) {
                translationsByRewinds.merge(
                        checkpoint.getLineage().rewinds(),
                        translation,
                        selection.takesFurthest()
                                ? BinaryOperator.maxBy(OFFSET_ORDER)
                                : BinaryOperator.minBy(OFFSET_ORDER));
            }
        }
        return pending ? null : Collections.min(translationsByRewinds.values(), OFFSET_ORDER);
    }

    private @Nullable Translation translateCandidate(Checkpoint checkpoint, Lineage lineage) {
        return isOwnCommit(checkpoint)
                ? new Translation(
                        new LocalPosition(position.offset, LocalPosition.Kind.EXACT), checkpoint, lineage, null, true)
                : limitUnproven(translateLatest(checkpoint, lineage));
    }

    /**
     * A site in a conflict takes no other site's position. Neither does an owner, nor the origin of a one-way flow from its
     * target once the group has run there, unless an operator has moved the group there. A log end for {@code groups.latest}
     * is no site's position.
     */
    static List<Version> listAcceptedVersions(Group group, Position position, LogView log) {
        GroupSettings settings = group.settings;
        String site = settings.site();
        List<Version> all = position.listVersions();
        boolean protects = settings.protectsOffsets() && !group.local.moveAccepted;
        if (protects && site.equals(settings.owner())) {
            return Selection.filter(all, version -> version.site().equals(site) || isLatestSeed(version));
        }
        if (group.conflictSites.contains(site) && !Selection.of(all, settings).isIndependent()) {
            return Selection.filter(
                    all, version -> (version.site().equals(site) && !version.fallback()) || isLatestSeed(version));
        }
        TopicView topic = protects && group.hasRunHere() ? log.findTopic() : null;
        return topic != null && topic.originSite().equals(site)
                ? Selection.filter(
                        all, version -> !settings.oneWayTargets().contains(version.site()) || isLatestSeed(version))
                : all;
    }

    private static boolean isLatestSeed(Version version) {
        return version.seed() && version.fallback();
    }

    /** The starts of superseded checkpoints are included, so that this site's next checkpoint replaces its former one. */
    private Lineage joinRelatedLineages() {
        Lineage joined = Selection.joinLineages(versions);
        Lineage related = joined;
        for (Checkpoint checkpoint : position.checkpoints) {
            if (!checkpoint.version().fallback() && joined.supersedes(checkpoint.getLineage())) {
                related = related.join(checkpoint.getLineage());
            }
        }
        return related;
    }

    /** Of equal checkpoints, the local commit remains if it is exact. */
    private void removePassedCandidates() {
        if (candidates.size() < 2) {
            return;
        }
        candidates.sort((first, second) -> rankCandidate(first) - rankCandidate(second));
        for (int index = candidates.size() - 1; index >= 0 && selection.takesFurthest(); index--) {
            Checkpoint candidate = candidates.get(index);
            // Until the origin has located a commit among adopted records, only its local offset shows how far it is.
            if (!(isOwnCommit(candidate) && log.isAmongAdoptedRecords(position.offset))
                    && Selection.anyMatch(
                            candidates, other -> !other.equals(candidate) && hasPassed(other, candidate))) {
                candidates.remove(index);
            }
        }
    }

    private int rankCandidate(Checkpoint checkpoint) {
        return !checkpoint.progress().exact() ? 2 : isOwnCommit(checkpoint) ? 0 : 1;
    }

    private boolean hasPassed(Checkpoint checkpoint, Checkpoint other) {
        return checkpoint.getLineage().rewinds().equals(other.getLineage().rewinds())
                && !isUnproven(checkpoint)
                && checkpoint.progress().listGaps().isEmpty()
                && log.hasReached(checkpoint.progress(), other.progress())
                && !other.progress().followsLostTail();
    }

    /**
     * Keeps an unproven checkpoint from raising the offset. Once the group has continued after a deletion, or without an
     * offset, the limit is the furthest other checkpoint. The site that continued has adopted the progress that it started from.
     */
    private @Nullable Translation limitUnproven(@Nullable Translation translation) {
        Checkpoint checkpoint = translation == null ? null : translation.checkpoint();
        if (translation == null || checkpoint == null || !isUnproven(checkpoint)) {
            return translation;
        }
        Version version = checkpoint.version();
        boolean keepsOffset = position.hasOffset()
                && (!version.isDeleted()
                        || group.facts.acknowledgedDeletions().getCounter(version.site()) < version.deletion());
        List<Checkpoint> proven = Selection.filter(candidates, other -> !isUnproven(other));
        List<@Nullable Translation> limits = new ArrayList<>();
        limits.add(translateSeed());
        for (Checkpoint other : proven.isEmpty() ? position.checkpoints : proven) {
            if (!keepsOffset && !isUnproven(other)) {
                limits.add(translateCheckpoint(other, translation.lineage()));
            }
        }
        long maxOffset = keepsOffset ? position.offset : 0;
        for (Translation limit : limits) {
            if (limit == null) {
                return null;
            }
            maxOffset = Math.max(maxOffset, limit.local().offset());
        }
        LocalPosition local = translation.local();
        boolean lowers = keepsOffset
                && local.kind() == LocalPosition.Kind.EXACT
                && local.offset() < position.offset
                && !position.lineage.lacksRewind(translation.lineage());
        if (local.offset() <= maxOffset && !lowers) {
            return translation;
        }
        String metadata = maxOffset == position.getCommittedOffset() ? position.findMetadata() : "";
        return new Translation(
                new LocalPosition(maxOffset, LocalPosition.Kind.DIVERGED),
                new Checkpoint(version, checkpoint.progress(), metadata, 0),
                translation.lineage(),
                null,
                position.getReachedOffset() != Position.NO_OFFSET);
    }

    /** Returns the log start, or null while a lookup is pending. */
    @Nullable
    Translation translateSeed() {
        Progress start = Progress.createStart(Objects.requireNonNull(log.findTopic()), site);
        LocalPosition local = log.toLocal(start, Position.NO_OFFSET, 0);
        return local == null
                ? null
                : new Translation(local, null, Lineage.createRoot(group.facts.generation()), null, false);
    }

    /** Translates {@code latest} or, while that is pending, an earlier checkpoint of its version. */
    private @Nullable Translation translateLatest(Checkpoint latest, Lineage lineage) {
        Translation translation = translateCheckpoint(latest, lineage);
        if (translation != null || awaitedCheckpoint != null) {
            return translation;
        }
        Checkpoint earlier = position.awaitedCheckpoint;
        if (earlier == null || !earlier.version().equals(latest.version())) {
            awaitedCheckpoint = latest;
            return null;
        }
        translation = translateCheckpoint(earlier, lineage);
        boolean outdated = translation != null
                && position.hasOffset()
                && !position.lineage.lacksRewind(lineage)
                && translation.local().offset() <= position.offset;
        awaitedCheckpoint = outdated ? latest : earlier;
        return outdated ? null : translation;
    }

    private @Nullable Translation translateCheckpoint(Checkpoint checkpoint, Lineage lineage) {
        Progress progress = checkpoint.progress();
        LocalPosition local = findLocalPosition(checkpoint);
        if (local == null) {
            return null;
        }
        OriginPosition unclamped = null;
        if (local.kind() == LocalPosition.Kind.UNVALIDATED) {
            // With this checkpoint, a record filter would drop a lost tail as processed.
            unclamped = position.unclamped;
        } else if (local.kind() == LocalPosition.Kind.CLAMPED
                && !checkpoint.version().seed()
                && !selection.isIndependent()) {
            unclamped = log.findRetainedEnd(progress.withOffset(findProcessedEndOffset(progress)));
        }
        // A copy that does not know its recreated origin yet gives a new group its log start, which shows nothing.
        boolean firstFallback = local.kind() == LocalPosition.Kind.DIVERGED
                && progress.gaps() == null
                && position.getReachedOffset() == Position.NO_OFFSET;
        return new Translation(
                local, checkpoint, lineage, unclamped, !checkpoint.version().seed() && !firstFallback);
    }

    /** The committing site may never have had records that the group has read at another, so the commits take turns to pass them. */
    private @Nullable LocalPosition findLocalPosition(Checkpoint checkpoint) {
        Long groupOffset = findGroupOffset(checkpoint);
        LocalPosition local = groupOffset == null ? null : translateAfter(checkpoint, groupOffset, 0);
        long readEndOffset = 0;
        while (groupOffset != null
                && local != null
                && local.kind() == LocalPosition.Kind.BEFORE_GAP
                && selection.takesFurthest()) {
            long startOffset = Math.max(readEndOffset, local.offset());
            readEndOffset = startOffset;
            for (Checkpoint other : listOtherCommits(checkpoint)) {
                LocalPosition readEnd = translateAfter(other, groupOffset, readEndOffset);
                if (readEnd == null) {
                    return null;
                }
                readEndOffset = Math.max(readEndOffset, readEnd.offset());
            }
            if (readEndOffset == startOffset) {
                break;
            }
            local = translateAfter(checkpoint, groupOffset, readEndOffset);
        }
        return local;
    }

    /** The gaps of this site's checkpoint cover no record that the log had when the group passed it. */
    private @Nullable LocalPosition translateAfter(Checkpoint checkpoint, long groupOffset, long readEndOffset) {
        long lastCommitOffset = checkpoint.getSite().equals(site) ? position.lastCommitOffset : 0;
        return log.toLocal(checkpoint.progress(), groupOffset, Math.max(readEndOffset, lastCommitOffset));
    }

    /**
     * Returns the offset up to which the group has read the lost tails of this copy, or null while a lookup is pending. A first
     * commit does not show the reset policy, so only {@code groups.latest} lets it pass them.
     */
    private @Nullable Long findGroupOffset(Checkpoint checkpoint) {
        long reachedOffset = position.getReachedOffset();
        if (checkpoint.version().seed() || reachedOffset == Position.NO_OFFSET) {
            return checkpoint.version().seed() || group.settings.startsAtLatest()
                    ? Position.NO_OFFSET
                    : LogView.NOTHING_REACHED;
        }
        if (position.hasOwnCommit() || checkpoint.progress().gaps() != null || !log.hasLostTail()) {
            return reachedOffset;
        }
        Progress reached = log.convertCommit(
                reachedOffset, OriginPosition.UNKNOWN_EPOCH, 0, OriginPosition.UNKNOWN_EPOCH, List.of());
        if (reached == null) {
            return null;
        }
        OriginPosition divergence = reached.markLostTail(Objects.requireNonNullElse(log.findGaps(), List.of()))
                .findDivergence();
        if (divergence == null || log.sharesHistoryIds(reached, checkpoint.progress())) {
            return reachedOffset;
        }
        // A commit of a restored origin can have moved the offset into the tail before this copy found the divergence.
        LocalPosition tailStart = log.toLocal(divergence);
        return tailStart == null
                ? null
                : Long.valueOf(Math.min(reachedOffset, Math.max(tailStart.offset(), position.lastCommitOffset)));
    }

    /** Returns the commits of the other sites that have the same rewinds as {@code checkpoint}. */
    private List<Checkpoint> listOtherCommits(Checkpoint checkpoint) {
        return position.listCheckpoints(versions).stream()
                .filter(other -> !other.getSite().equals(checkpoint.getSite())
                        && !other.version().seed()
                        && !other.version().isDeleted()
                        && other.getLineage()
                                .rewinds()
                                .equals(checkpoint.getLineage().rewinds()))
                .toList();
    }

    /** Returns the origin offset below which record filters may drop the records that the copy has yet to get. */
    private long findProcessedEndOffset(Progress progress) {
        return progress.findFirstUnreadOffset(gap -> {
            LocalPosition end = log.toLocal(gap.end());
            return end != null && (end.kind() == LocalPosition.Kind.EXACT || end.kind() == LocalPosition.Kind.RAISED);
        });
    }

    private boolean isOrigin() {
        TopicView topic = log.findTopic();
        return topic != null && topic.originSite().equals(site);
    }
}
