package io.sitemirror.worker.position.state;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.CommitDetails;
import io.sitemirror.worker.position.model.Lineage;
import io.sitemirror.worker.position.model.VersionVector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Repairs the checkpoints of a site that has lost commits or stored state. The other sites keep what it had exported and
 * return that to it; see journal/bug-lost-site-state.md.
 */
public final class CheckpointRecovery {
    public final OriginReturns originReturns = new OriginReturns();

    /** P5's bound on the time from a rewind until its translation. */
    private static final long MAX_TRANSLATION_DELAY_MS = 10_000;

    /** A translation to {@code offset}. The last one that lowered the offset was made at {@code loweringTimeMs}, which is 0 for none. */
    private record Translation(long offset, long loweringTimeMs) {}

    /** The site whose last checkpoint lacked something that it had exported before. */
    private final Map<PositionState, String> outdatedSites = new HashMap<>();

    /** This site's returned checkpoints that wait for the conversion of a commit. */
    private final Map<PositionState, Checkpoint> returnedCheckpoints = new HashMap<>();

    /** The replayed translations whose checkpoints the stored state lacked, so that their lineage is unknown. */
    private final Map<PositionState, Translation> unconfirmedOffsets = new LinkedHashMap<>();

    /** The counter of the first local run that continued each unconfirmed translation. */
    private final Map<PositionState, Long> firstRuns = new HashMap<>();

    private final ShardState state;
    private boolean firstImportFinished;

    /** The commits up to this leader epoch of the offsets partition precede any loss that is still to be repaired. */
    private int leaderEpochBeforeRestart = Integer.MIN_VALUE;

    CheckpointRecovery(ShardState state) {
        this.state = state;
    }

    /** Returns the checkpoint of {@code site} if that site has lost it, otherwise null. */
    public @Nullable Checkpoint findLostCheckpoint(PositionState position, String site) {
        return !outdatedSites.isEmpty() && site.equals(outdatedSites.get(position))
                ? position.findCheckpoint(site)
                : null;
    }

    /** Returns whether {@code returned}, a checkpoint of this site, may have something that {@code position} lacks. */
    public static boolean mayLackCheckpoint(PositionState position, Checkpoint returned) {
        Checkpoint own = position.findCheckpoint(returned.getSite());
        return position.getUnconvertedCommit() != null
                || (own == null
                        ? !position.hasOwnCommit()
                        : !own.recoverFrom(returned).equals(own));
    }

    /** Merges a checkpoint of this site that another site has returned. */
    public void mergeReturnedCheckpoint(PositionState position, Checkpoint returned) {
        if (position.getUnconvertedCommit() == null) {
            recoverOwnCheckpoint(position, returned);
        } else {
            returnedCheckpoints.merge(
                    position,
                    returned,
                    (first, second) ->
                            first.version().getRun() > second.version().getRun() ? first : second.recoverFrom(first));
        }
    }

    /** Records the site's first restart since its checkpoints were returned. The shard was last read in {@code leaderEpoch}. */
    public void recordRestart(int leaderEpoch) {
        leaderEpochBeforeRestart = leaderEpoch;
    }

    /** Records that every other site has sent its checkpoints. A later rewind to an unconfirmed offset is a new one. */
    public void finishFirstImport() {
        if (!firstImportFinished) {
            firstImportFinished = true;
            unconfirmedOffsets.keySet().forEach(state::requestEvaluation);
        }
    }

    /** Returns whether the source of the position's last translation may still be found. */
    public boolean isUnconfirmed(PositionState position) {
        return !unconfirmedOffsets.isEmpty() && unconfirmedOffsets.containsKey(position);
    }

    /** Returns whether a replayed translation may be later than {@code checkpoint}, which would change it by {@code advance}, and the first import is about to tell. */
    public boolean awaitsImport(PositionState position, Checkpoint checkpoint, long advance) {
        if (advance == 0 || !position.isImported() || !isUnconfirmed(position) || !isFirstImportExpected()) {
            return false;
        }
        return advance > 0
                ? getTranslation(position).loweringTimeMs() != 0
                : position.isRewindCheckpointLost() || checkpoint.version().passive();
    }

    /** Returns whether {@code lineage} has a new rewind that is not too old to have caused the last lowering translation. */
    boolean mayHaveLowered(PositionState position, Lineage lineage) {
        return position.lacksRewind(lineage)
                && !ActiveSiteTracker.isAfter(
                        getTranslation(position).loweringTimeMs() - MAX_TRANSLATION_DELAY_MS,
                        findRewindTimeMs(position, lineage));
    }

    private Translation getTranslation(PositionState position) {
        return Objects.requireNonNull(unconfirmedOffsets.get(position));
    }

    /** Returns the local time of the last rewind in {@code lineage} that the position lacks, or 0 if that is unknown. */
    private long findRewindTimeMs(PositionState position, Lineage lineage) {
        VersionVector known =
                Objects.requireNonNullElse(position.getLineage(), Lineage.ROOT).rewinds();
        long lastTimeMs = 0;
        for (Map.Entry<String, Long> rewind : lineage.rewinds().counters().entrySet()) {
            String site = rewind.getKey();
            if (rewind.getValue() > known.getCounter(site)) {
                long timeMs = TimeUnit.SECONDS.toMillis(rewind.getValue());
                long localTimeMs =
                        site.equals(state.getScope().site()) ? timeMs : state.activeSites.toLocalTime(site, timeMs);
                if (localTimeMs == 0) {
                    return 0;
                }
                lastTimeMs = Math.max(lastTimeMs, localTimeMs);
            }
        }
        return lastTimeMs;
    }

    /**
     * Returns whether a consumer that starts on the last translation continues the replay of {@code lineage}, which has reached
     * or {@code passed} it. A rewind after the translation may follow that consumer's progress.
     */
    private boolean continuesReplay(PositionState position, Lineage lineage, boolean passed) {
        long rewindTimeMs = findRewindTimeMs(position, lineage);
        long translationTimeMs = position.getTranslationTimestampMs();
        if (rewindTimeMs == 0 || translationTimeMs == 0) {
            return !passed;
        }
        long loweringTimeMs = getTranslation(position).loweringTimeMs();
        return rewindTimeMs <= translationTimeMs
                || (!passed && loweringTimeMs != 0 && !ActiveSiteTracker.isAfter(rewindTimeMs, loweringTimeMs));
    }

    /** Returns whether the other sites' checkpoints may be outdated or lost, and are about to arrive. */
    public boolean isFirstImportExpected() {
        return !firstImportFinished && !state.hasSilentSite();
    }

    /** Gives an unconfirmed translation, and the commits that continue it, the lineage of the checkpoints that it continues. */
    public void confirmTranslation(PositionState position, OffsetTranslator offsets) {
        if (!isUnconfirmed(position) || position.getUnconvertedCommit() != null) {
            return;
        }
        // Markers that were appended since can have moved the translation of the same position.
        long offset = getTranslation(position).offset();
        OriginPosition origin = offsets.toOrigin(position.partition, offset, OriginPosition.UNKNOWN_EPOCH);
        LocalPosition current = origin == null ? null : offsets.toLocal(position.partition, origin);
        if (current == null) {
            state.suspendPosition(position);
            return;
        }
        String site = state.getScope().site();
        boolean finished = firstImportFinished;
        for (Checkpoint checkpoint : position.getCheckpoints()) {
            // A version that knows the run which continued the translation is not the translation's source.
            if (checkpoint.getSite().equals(site)
                    || checkpoint.version().runs().getCounter(site)
                            >= firstRuns.getOrDefault(position, Long.MAX_VALUE)) {
                continue;
            }
            LocalPosition local = offsets.toLocal(
                    position.partition,
                    checkpoint.position(),
                    checkpoint.version().details().gaps());
            if (local == null) {
                state.suspendPosition(position);
                finished = false;
            } else if (local.kind() == LocalPosition.Kind.EXACT || local.kind() == LocalPosition.Kind.CLAMPED) {
                boolean equal = local.kind() == LocalPosition.Kind.EXACT
                        && (local.offset() == offset || local.offset() == current.offset());
                if ((equal || local.offset() >= offset)
                        && continuesReplay(position, checkpoint.version().lineage(), !equal)) {
                    continueLineage(position, checkpoint.version().lineage());
                }
            }
        }
        if (finished) {
            position.clearRewindCheckpointLoss();
            discardTranslation(position);
        }
    }

    /** Adds {@code remote} to the lineage of the committed offset, which is known to continue it. */
    private void continueLineage(PositionState position, Lineage remote) {
        Lineage local = Objects.requireNonNullElse(position.getLineage(), Lineage.ROOT);
        Lineage lineage = local.join(remote);
        Checkpoint own = position.hasOwnCommit()
                ? position.findCheckpoint(state.getScope().site())
                : null;
        if (lineage.equals(local) || (own != null && own.version().declaresConflict())) {
            return;
        }
        state.setLineage(position, lineage);
        if (own != null) {
            CheckpointVersion version = CheckpointVersion.startRun(
                    position.getVersions(), own.getSite(), lineage, state.getCurrentTimeMillis());
            state.setLocalCheckpoint(
                    position,
                    own.withVersion(state.internVersion(
                            version.withDetails(own.version().details()))));
        }
    }

    /** Returns {@code version}, that of a local commit, related to all runs if it continues a translation of unknown source. */
    CheckpointVersion continueTranslation(PositionState position, CheckpointVersion version) {
        boolean unconfirmed = isUnconfirmed(position);
        if (unconfirmed) {
            firstRuns.putIfAbsent(position, version.getRun());
        }
        boolean sourceUnknown = unconfirmed
                || (position.hasOutdatedCheckpoints() && version.isRewind() && version.legacyOverrideCount() == null);
        return sourceUnknown && version.lineage().startId() == 0
                ? version.continueUnknownRun(state.getScope().configuredSites())
                : version;
    }

    /** Records that a translation was read or loaded. */
    void recordTranslation(PositionState position) {
        if (position.hasOutdatedCheckpoints()
                && (position.isRewindCheckpointLost()
                        || position.getVersions().stream()
                                .allMatch(version ->
                                        version.site().equals(state.getScope().site())
                                                && version.kind() == CheckpointVersion.Kind.RETIRED)
                        || position.lacksRewind(CheckpointVersion.joinLineages(position.getVersions())))) {
            Translation previous = unconfirmedOffsets.get(position);
            boolean lowered = (previous == null || previous.loweringTimeMs() == 0)
                    ? position.isRewindCheckpointLost()
                    : position.getCommittedOffset() < previous.offset();
            long previousTimeMs = previous == null ? 0 : previous.loweringTimeMs();
            unconfirmedOffsets.put(
                    position,
                    new Translation(
                            position.getCommittedOffset(),
                            lowered ? position.getTranslationTimestampMs() : previousTimeMs));
            firstRuns.remove(position);
        } else {
            discardTranslation(position);
        }
        resumeRecovery(position);
    }

    void discardTranslation(PositionState position) {
        if (!unconfirmedOffsets.isEmpty()) {
            firstRuns.remove(position);
            unconfirmedOffsets.remove(position);
        }
    }

    /** Returns {@code received} with what its site has lost, and queues that for the return. */
    Checkpoint recoverRemoteCheckpoint(PositionState position, Checkpoint received, @Nullable Checkpoint previous) {
        Checkpoint recovered = received.recoverFrom(previous);
        if (!firstImportFinished && previous != null && position.hasOutdatedCheckpoints()) {
            shortenGap(position, previous, recovered);
        }
        boolean lost = !recovered.position().equals(received.position());
        if (lost != position.isOriginCommitLost() && isOriginCheckpoint(position, received)) {
            position.setOriginCommitLost(lost);
            if (lost) {
                state.setUnclamped(position, null);
            }
            state.requireStore(position);
        }
        if (!recovered.equals(received)) {
            outdatedSites.put(position, received.getSite());
            state.positionsToExport.add(position);
        } else if (!outdatedSites.isEmpty()) {
            outdatedSites.remove(position, received.getSite());
        }
        return recovered;
    }

    /** Returns whether the origin of the position's topic made {@code checkpoint}, in the current incarnation. */
    public boolean isOriginCheckpoint(PositionState position, Checkpoint checkpoint) {
        MirrorScope.Topic topic = state.getScope().topics().get(position.partition.topic());
        return topic != null
                && topic.originSite().equals(checkpoint.getSite())
                && topic.originId().equals(checkpoint.position().topicId());
    }

    /** Treats the unconverted {@code commit} as an outdated translation, because it repeats progress that this site has lost. */
    public void discardRepeatedCommit(PositionState position, PositionState.LocalCommit commit) {
        position.finishConversion(commit);
        if (position.getUnconvertedCommit() == null) {
            position.discardUnconvertedCommits();
            position.markCommitOutdated();
            state.requestStore(position);
            state.requestEvaluation(position);
            state.positionsToExport.add(position);
            resumeRecovery(position);
        }
    }

    /** Merges the returned checkpoint that waited for a commit which has now been converted or replaced. */
    void resumeRecovery(PositionState position) {
        Checkpoint returned = returnedCheckpoints.isEmpty() ? null : returnedCheckpoints.remove(position);
        if (returned != null) {
            recoverOwnCheckpoint(position, returned);
        }
    }

    void removePosition(PositionState position) {
        discardTranslation(position);
        outdatedSites.remove(position);
        returnedCheckpoints.remove(position);
    }

    /**
     * Returns how far a restored origin follows {@code returned}. The restart has ended the leader epoch of {@code restored} at or
     * before the backup's last record, beyond which a position in that epoch is therefore not translated.
     */
    private Checkpoint limitToRestoredEpoch(PositionState position, Checkpoint restored, Checkpoint returned) {
        int leaderEpoch = restored.position().leaderEpoch();
        // Sites that know one run with different details keep returning it while this site's position is lower.
        boolean sameRun = restored.version().runs().equals(returned.version().runs())
                && restored.version().lineage().equals(returned.version().lineage());
        Checkpoint kept = sameRun ? restored : restored.withVersion(returned.version());
        if (position.group.leaderEpoch > leaderEpochBeforeRestart || leaderEpoch < 0) {
            return kept;
        }
        if (leaderEpoch == returned.position().leaderEpoch()) {
            return returned;
        }
        CommitDetails details = returned.version().details();
        // The last record that the group has read has a later epoch. The other sites keep their position while this one
        // is lower.
        return details.exact() && (details.gaps() == null || details.gaps().isEmpty())
                ? kept.withOffset(Math.max(
                        restored.position().offset(), returned.position().offset() - 1))
                : kept;
    }

    /** An override counts every known run as a rewind. Only the state has it, and the offsets are not lost without a restart. */
    private boolean isLostOverride(CheckpointVersion returned) {
        return leaderEpochBeforeRestart == Integer.MIN_VALUE
                && returned.runs().counters().size() > 1
                && returned.lineage().rewinds().equals(returned.runs());
    }

    /** Returns whether {@code returned} is a rewind below the position that the site was restored to. */
    private static boolean isLostRewind(PositionState position, Checkpoint returned) {
        Checkpoint restored = position.mergeVersions().findCurrentCommit(position.getCheckpoints());
        return restored != null
                && !returned.isAtOrAfter(restored)
                && returned.version().kind() == CheckpointVersion.Kind.COMMIT
                && !returned.version().passive()
                && !(position.isImported() && position.hasOutdatedCheckpoints())
                && position.lacksRewind(returned.version().lineage());
    }

    /** The other sites accept such a checkpoint even if it is lower, but may have returned its predecessor first. */
    private boolean isLastInDeletedTopic(PositionState position, Checkpoint own, Checkpoint returned) {
        return own.version().kind() == CheckpointVersion.Kind.RETIRED
                && own.version().getRun() > returned.version().getRun()
                && !state.getScope().isCopyName(position.partition.topic())
                && !own.position().topicId().equals(state.getScope().findLocalTopicId(position.partition));
    }

    /** Removes what {@code current} has read from a local gap that was derived from its predecessor {@code loaded}. */
    private void shortenGap(PositionState position, Checkpoint loaded, Checkpoint current) {
        Checkpoint own = position.findCheckpoint(state.getScope().site());
        List<OriginGap> gaps = own == null ? null : own.version().details().gaps();
        if (own == null
                || gaps == null
                || !position.hasOwnCommit()
                || !position.isExportable()
                || current.version().kind() != CheckpointVersion.Kind.COMMIT
                || !current.version().lineage().equals(loaded.version().lineage())
                || !current.isAtOrAfter(loaded)
                || position.mergeVersions().isIndependent()) {
            return;
        }
        List<OriginGap> unreadGaps = new ArrayList<>();
        for (OriginGap gap : gaps) {
            OriginGap unread = (gap.isRetentionLoss() && gap.start().equals(loaded.position()))
                    ? current.toConvertedCommit().findUnreadRange(gap.end())
                    : gap;
            if (unread != null) {
                unreadGaps.add(unread.start().offset() > gap.start().offset() ? unread : gap);
            }
        }
        if (!unreadGaps.equals(gaps)) {
            CommitDetails details = own.version().details();
            ConvertedCommit commit =
                    new ConvertedCommit(own.position(), details.exact(), List.copyOf(unreadGaps), details.staleEpoch());
            state.setLocalCheckpoint(
                    position, own.withVersion(own.version().withDetails(details.withConversion(commit))));
        }
    }

    private void recoverOwnCheckpoint(PositionState position, Checkpoint returned) {
        Checkpoint own = position.findCheckpoint(returned.getSite());
        Checkpoint recovered = own == null ? returned : own.recoverFrom(returned);
        boolean outdated = own != null && !recovered.position().equals(own.position());
        if (recovered.equals(own)
                || (own != null && isLastInDeletedTopic(position, own, returned))
                || (outdated && position.getUnconvertedCommit() != null)) {
            return;
        }
        boolean behind = own != null
                && outdated
                && own.version().kind() != CheckpointVersion.Kind.SEED
                && recovered.isAtOrAfter(own);
        // The topics of a rebuilt origin have new IDs, so they reuse no offset.
        boolean isOrigin = state.getScope().isOrigin(position.partition)
                && returned.position().topicId().equals(state.getScope().findLocalTopicId(position.partition));
        if (own != null && behind && isOrigin) {
            // A restored origin has other records at the offsets that it lost, possibly in the same leader epoch.
            recovered = limitToRestoredEpoch(position, own, recovered);
        }
        boolean lostRewind = isLostRewind(position, recovered) && !isLostOverride(recovered.version());
        if (position.hasOwnCommit()) {
            position.setLineage(recovered.version().lineage());
            if (outdated) {
                position.markCommitOutdated();
                state.setUnclamped(position, behind && !isOrigin ? recovered.position() : null);
            }
            state.requestStore(position);
        } else {
            state.replaceCheckpoint(position, recovered);
        }
        if (lostRewind && position.isImported()) {
            position.setRegainedRewindTimeMs(state.getCurrentTimeMillis());
        }
        if (!recovered.equals(own)) {
            state.setLocalCheckpoint(position, recovered);
        }
    }
}
