package io.sitemirror.worker.position.state;

import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.TranslationState;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Visits all groups of a shard, a few at a time, to refresh translations before they expire and to forget dead positions. */
public final class ExpirySweep {
    /** How long retired checkpoints are kept, so that a site that is dark meanwhile learns that its own is obsolete. */
    public static final Duration RETIRED_RETENTION = Duration.ofDays(7);

    private static final Duration OVERRIDE_REPORT_DURATION = Duration.ofHours(1);
    private static final int GROUPS_PER_STEP = 4;

    private final Queue<GroupState> remainingGroups = new ArrayDeque<>();
    private final ShardState state;
    private final Scheduler clock;
    private long startTimeMs;

    /** Creates a sweep whose last pass started at {@code startTimeMs}. */
    public ExpirySweep(ShardState state, Scheduler clock, long startTimeMs) {
        this.state = state;
        this.clock = clock;
        this.startTimeMs = startTimeMs;
    }

    public long getStartTimeMs() {
        return startTimeMs;
    }

    /** Continues the current pass, or starts one if the last is older than {@code interval}. */
    public void runStep(Duration interval) {
        long nowMs = clock.getCurrentTimeMillis();
        if (remainingGroups.isEmpty() && Math.abs(nowMs - startTimeMs) >= interval.toMillis()) {
            startTimeMs = nowMs;
            remainingGroups.addAll(state.groups.values());
        }
        for (int count = 0; count < GROUPS_PER_STEP && !remainingGroups.isEmpty(); count++) {
            GroupState group = remainingGroups.remove();
            GroupState.OverriddenRewind rewind = group.getOverriddenRewind();
            if (rewind != null && nowMs - rewind.timeMs() >= OVERRIDE_REPORT_DURATION.toMillis()) {
                group.setOverriddenRewind(null);
                state.groupsToSeed.add(group);
            }
            if (group.getExceededLimit() != null) {
                state.groupsToSeed.add(group);
            }
            boolean hasCommit = group.hasCommit();
            boolean hasLocalOffset = group.hasLocalOffset();
            for (PositionState position : List.copyOf(group.positions.values())) {
                visitPosition(position, hasCommit || (hasLocalOffset && position.isSeedPresumed()), nowMs);
            }
            if (group.positions.isEmpty() && group.subscriptions.isEmpty()) {
                state.groups.remove(group.name);
            }
        }
    }

    private void visitPosition(PositionState position, boolean keepsSeed, long nowMs) {
        if (!keepsSeed) {
            // A seed has no committed offset whose expiry would retire it.
            state.retireLocalCheckpoint(position);
        }
        state.presumedSeeds.retireSeed(position);
        boolean retired = position.getOpenCommitCount() == 0
                && (position.isRemovalPending()
                        || position.getVersions().stream()
                                .allMatch(version -> version.kind() == CheckpointVersion.Kind.RETIRED));
        if (retired != (position.getRetirementTimeMs() != 0)) {
            position.setRetirementTimeMs(retired ? nowMs : 0);
            state.requestStore(position);
        }
        if (retired
                && (!position.hasCheckpoints()
                        || nowMs - position.getRetirementTimeMs() >= RETIRED_RETENTION.toMillis())) {
            state.removePosition(position);
        } else if (position.isImported()
                && (position.getTranslationState() == TranslationState.SEEDED
                        || !position.getSource().equals(state.getScope().site()))) {
            // The expiry of this site's own, regained checkpoint is what retires it.
            state.requestRewrite(position);
        }
    }
}
