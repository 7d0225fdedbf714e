package io.sitemirror.worker.status;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state of all workers of a site: the output of {@code status --json} and of {@code /status}.
 *
 * @param incidentCounts the part of {@code problemCounts} that stays until it is acknowledged
 */
public record SiteStatus(
        String site,
        List<Worker> workers,
        List<Flow> flows,
        List<CheckpointStatus> checkpoints,
        List<Peer> peers,
        List<Link> links,
        Map<String, Integer> problemCounts,
        List<Problem> problems,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Integer> incidentCounts) {
    /** The checkpoint age that P5 promises while a link is up. */
    public static final long MAX_CHECKPOINT_AGE_MS = 10_000;

    /** A higher lag is a problem. */
    public static final long MAX_LAG_MS = 10_000;

    /** Returns the other sites to which no worker has a connection. */
    public List<String> listUnreachableSites() {
        return peers.stream()
                .filter(peer -> peer.connectionCount() == 0)
                .map(Peer::site)
                .toList();
    }

    /** Returns whether the workers have an assignment and have all answered, so that no figure or problem is missing. */
    public boolean hasAllReports() {
        return workers.stream().allMatch(Worker::reachable) && workers.stream().anyMatch(Worker::leader);
    }

    /** A member of the site. The figures of one that is not {@code reachable} are missing from all sums. */
    public record Worker(String address, boolean leader, boolean reachable) {}

    /**
     * The sum of all workers' {@link FlowStatus} for one origin.
     *
     * @param partitionCount includes the shards that no worker with the current assignment reports
     * @param activePartitionCount those that such a worker reports as active
     * @param backlogRecords null if it is unknown
     * @param backlogAgeMs time since the backlog was last known
     * @param lagMs {@link #UNKNOWN_LAG_MS} if it is unknown
     * @param estimatedRecoveryS 0 if current; null if behind and not catching up
     * @param heldMs how much older than the lag the missing records can be, because an open transaction held them back
     */
    public record Flow(
            String origin,
            long partitionCount,
            long activePartitionCount,
            long blockedPartitionCount,
            double recordsPerS,
            double bytesPerS,
            @Nullable Long backlogRecords,
            long backlogAgeMs,
            long lagMs,
            @Nullable Double estimatedRecoveryS,
            CatchUpStatus catchUp,
            long heldMs) {
        /** The largest exact JSON integer, which exceeds every threshold that a script compares a lag with. */
        public static final long UNKNOWN_LAG_MS = (1L << 53) - 1;

        public boolean hasKnownLag() {
            return lagMs != UNKNOWN_LAG_MS;
        }

        /** Returns the age from which on every committed record has arrived, or {@link #UNKNOWN_LAG_MS}. */
        public long computeCompleteAgeMs() {
            return Math.min(UNKNOWN_LAG_MS, lagMs + heldMs);
        }
    }

    /**
     * The traffic with one other site, as rates and as cumulative counters per service.
     *
     * @param unsentRecords this site's offsets that a disconnected site lacks; null if it is connected, or if unknown
     */
    public record Peer(
            String site,
            long connectionCount,
            double sentBitsPerS,
            double receivedBitsPerS,
            @Nullable Long unsentRecords,
            List<PeerTraffic> services) {}

    /** This site's traffic over a link. Only the site that owns the link sees all of the link's traffic. */
    public record Link(
            String name, List<String> remoteSites, long budgetBitsPerS, double sentBitsPerS, double receivedBitsPerS) {}
}
