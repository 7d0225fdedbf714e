package io.sitemirror.worker.position.state;

import io.sitemirror.worker.position.model.CheckpointVersion;

/** An inexact commit is only a lower bound, so its run may have passed the checkpoint that a site has translated. */
public final class InexactRuns {
    private InexactRuns() {}

    /** Returns whether another site has a current inexact commit whose run began or ended after that of {@code selected}. */
    public static boolean hasLaterRun(ShardState state, PositionState position, CheckpointVersion selected) {
        return position.mergeVersions().winners().stream()
                .anyMatch(other -> other.kind() == CheckpointVersion.Kind.COMMIT
                        && !other.details().exact()
                        && !other.site().equals(selected.site())
                        && (other.runs().getCounter(selected.site()) >= selected.getRun()
                                || hasEndedLater(state, other, selected)));
    }

    /** Returns false unless both runs have ended. */
    private static boolean hasEndedLater(ShardState state, CheckpointVersion version, CheckpointVersion other) {
        long otherEndMs = findEndTimeMs(state, other);
        return otherEndMs != 0 && findEndTimeMs(state, version) > otherEndMs;
    }

    /** Returns the local time of the run's last commit, or 0 if that is unknown. */
    private static long findEndTimeMs(ShardState state, CheckpointVersion version) {
        long timeMs = version.details().lastCommitTimeMs();
        return version.site().equals(state.getScope().site())
                ? timeMs
                : state.activeSites.toLocalTime(version.site(), timeMs);
    }
}
