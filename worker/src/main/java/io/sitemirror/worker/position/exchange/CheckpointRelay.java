package io.sitemirror.worker.position.exchange;

import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.state.CheckpointRecovery;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The rules for a checkpoint that comes from another site than the one that made it: a site returns it to a source
 * that may have lost its state, and forwards it for a dark source or around a broken path. See journal/checkpoint-relay.md.
 */
public final class CheckpointRelay {
    /** A target that lost a dark site at most this much earlier than the local site did has checkpoints within P5. */
    private static final long MAX_SILENCE_DIFFERENCE_MS = 3_000;

    private CheckpointRelay() {}

    /** Returns the dark site of which {@code shard} may have later checkpoints than a target, or null. */
    public static @Nullable String findForwardedSite(ExchangeShard shard, String targetSite, long targetSilenceMs) {
        String darkSite = findSharedDarkSite(shard, targetSite, targetSilenceMs);
        long silenceMs = shard.getMaxSilenceMs();
        return silenceMs == Long.MAX_VALUE || targetSilenceMs - silenceMs > MAX_SILENCE_DIFFERENCE_MS ? darkSite : null;
    }

    /** Returns the site to which only the target's path is broken, so that {@code shard} relays each change, or null. */
    public static @Nullable String findBypassedSite(ExchangeShard shard, MirrorScope scope, ExportTarget target) {
        String site = target.getDarkSite();
        return scope.configuredSites().contains(site)
                        && !site.equals(scope.site())
                        && !site.equals(target.getSite())
                        && shard.getMaxSilenceMs() <= MAX_SILENCE_DIFFERENCE_MS
                ? site
                : null;
    }

    /**
     * Returns the groups of which a target may lack a version although it lost the dark site at about the same time. P5
     * permits an older offset, but without a first checkpoint or a rewind the group would skip records.
     */
    public static List<GroupState> findGroupsWithRecentVersions(ExchangeShard shard, ShardState state, long nowNanos) {
        long silenceMs = shard.getMaxSilenceMs();
        return state.groups.values().stream()
                .filter(group ->
                        TimeUnit.NANOSECONDS.toMillis(nowNanos - group.versionImportNanos) - MAX_SILENCE_DIFFERENCE_MS
                                <= silenceMs)
                .toList();
    }

    /** Returns the dark site of {@code shard} if the target has a silent site too, otherwise null. */
    public static @Nullable String findSharedDarkSite(ExchangeShard shard, String targetSite, long targetSilenceMs) {
        String darkSite = shard.getDarkSite();
        return targetSite.equals(darkSite) || targetSilenceMs <= MAX_SILENCE_DIFFERENCE_MS ? null : darkSite;
    }

    /** Returns the checkpoint of {@code source} if it is current and not retired, otherwise null. */
    public static @Nullable Checkpoint findRelayedCheckpoint(PositionState position, @Nullable String source) {
        Checkpoint checkpoint = source == null ? null : position.findCheckpoint(source);
        return checkpoint != null
                        && checkpoint.version().kind() != CheckpointVersion.Kind.RETIRED
                        && position.mergeVersions().includesSite(checkpoint.getSite())
                ? checkpoint
                : null;
    }

    /** Returns whether {@code relayed} is later than what {@code position} has of its source. */
    public static boolean isNewer(MirrorScope scope, PositionState position, Checkpoint relayed) {
        String source = relayed.getSite();
        if (!scope.configuredSites().contains(source)) {
            return false;
        }
        if (source.equals(scope.site())) {
            return CheckpointRecovery.mayLackCheckpoint(position, relayed);
        }
        Checkpoint known = position.findCheckpoint(source);
        return known == null
                || relayed.version().getRun() > known.version().getRun()
                || (relayed.version().getRun() == known.version().getRun()
                        && relayed.version().kind() == known.version().kind()
                        && relayed.isAtOrAfter(known)
                        && !known.isAtOrAfter(relayed));
    }

    /** Merges {@code relayed} unless it is outdated. A regained checkpoint of this site is exported again. */
    public static void mergeRelayedCheckpoint(ShardState state, PositionState position, Checkpoint relayed) {
        if (!isNewer(state.getScope(), position, relayed)) {
            return;
        }
        if (relayed.getSite().equals(state.getScope().site())) {
            state.recovery.mergeReturnedCheckpoint(position, relayed);
        } else {
            state.mergeCheckpoint(position, relayed);
        }
    }
}
