package io.sitemirror.testbed.checker;

import static io.sitemirror.testbed.checker.OutageLog.NEVER;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The broker failovers of a run, in the order of their beginnings. A site has one at a time. Reads take no lock. */
final class FailoverLog {
    private record Failover(FailureScope scope, int beginMs, int endMs) {}

    private final List<Failover> failovers = new CopyOnWriteArrayList<>();

    void begin(FailureScope scope, int beginMs) {
        failovers.add(new Failover(scope, beginMs, NEVER));
    }

    void end(int site, int endMs) {
        failovers.replaceAll(failover -> failover.scope().site() == site && failover.endMs() == NEVER
                ? new Failover(failover.scope(), failover.beginMs(), endMs)
                : failover);
    }

    /** Returns how much of the time from {@code startMs} to {@code endMs} a failover affected one position. */
    int getOverlapMs(GroupHistory group, PartitionHistory partition, int target, int startMs, int endMs) {
        int overlapMs = 0;
        int countedUntilMs = startMs;
        for (Failover failover : failovers) {
            int fromMs = Math.max(countedUntilMs, failover.beginMs());
            int untilMs = Math.min(endMs, failover.endMs());
            if (fromMs < untilMs && failover.scope().affectsPosition(group, partition, target)) {
                overlapMs += untilMs - fromMs;
                countedUntilMs = untilMs;
            }
        }
        return overlapMs;
    }

    /** Returns since when an unfinished failover has affected one position, or {@code NEVER}. */
    int getCurrentBeginMs(GroupHistory group, PartitionHistory partition, int target) {
        return failovers.stream()
                .filter(failover ->
                        failover.endMs() == NEVER && failover.scope().affectsPosition(group, partition, target))
                .mapToInt(Failover::beginMs)
                .min()
                .orElse(NEVER);
    }

    /** Returns the last end of a failover at either site that is not after {@code timeMs}, or 0. */
    int getPreviousEndMs(int site, int otherSite, int timeMs) {
        int endMs = 0;
        for (Failover failover : failovers) {
            if (failover.endMs() <= timeMs
                    && (failover.scope().site() == site || failover.scope().site() == otherSite)) {
                endMs = Math.max(endMs, failover.endMs());
            }
        }
        return endMs;
    }
}
