package io.sitemirror.worker.sink;

import io.sitemirror.worker.feed.CopyListener;
import io.sitemirror.worker.feed.CopyRequest;
import io.sitemirror.worker.feed.CopyStart;
import io.sitemirror.worker.feed.CopySubscription;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.status.Incident;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Settles the incident of a partition that has passed a gap without a peer's answer. Once the peers are back, it asks
 * whether they hold a lost tail that the copy lacks. The incident is the only state, so the next owner continues.
 */
final class PassedGapAudit implements PeerSearch.Listener {
    private static final long INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    private final SinkContext context;
    private final RecordQueue queue;
    private final PartitionProblems problems;
    private final Supplier<@Nullable CopyRequest> requests;
    private final Consumer<Runnable> guard;
    private @Nullable PeerSearch search;

    /** The incident that {@link #search} settles, or null once a peer has left that undecided. */
    private @Nullable Incident incident;

    private long nextCheckNanos;

    PassedGapAudit(
            SinkContext context,
            RecordQueue queue,
            PartitionProblems problems,
            Supplier<@Nullable CopyRequest> requests,
            Consumer<Runnable> guard) {
        this.context = context;
        this.queue = queue;
        this.problems = problems;
        this.requests = requests;
        this.guard = guard;
        nextCheckNanos = context.scheduler().getNanoTime();
    }

    void runMaintenance(long nowNanos) {
        if (search == null && nowNanos - nextCheckNanos >= 0) {
            nextCheckNanos = nowNanos + INTERVAL_NANOS;
            incident = problems.findUnansweredGap();
            search = incident == null ? null : createSearch(incident);
        }
        if (search != null && !search.advance()) {
            onFinished();
        }
    }

    void cancel() {
        if (search != null) {
            search.cancel();
            search = null;
        }
    }

    private @Nullable PeerSearch createSearch(Incident open) {
        List<String> peers = context.peers().getPeers(queue.getOrigin());
        CopyRequest request = peers.stream().allMatch(context.peers()::isConnected) ? requests.get() : null;
        if (request == null && !peers.isEmpty()) {
            return null;
        }
        List<PeerSearch.Query> queries = request == null
                ? List.of()
                : peers.stream()
                        .map(peer -> new PeerSearch.Query(peer, request.asAudit(open.lastOffset())))
                        .toList();
        return new PeerSearch(context, queue.getOrigin(), queries, false, guard, this);
    }

    @Override
    public @Nullable CopyListener onFound(PeerSearch.Query query, CopySubscription subscription, CopyStart start) {
        throw new IllegalStateException("Site " + query.peer() + " has answered an audit with a stream");
    }

    @Override
    public void onNoRecords(PeerSearch.Query query, CopyListener.End end) {
        if (end != CopyListener.End.COMPLETE && end != CopyListener.End.UNSUPPORTED) {
            incident = null;
        }
    }

    @Override
    public void onHolder(String peer) {
        if (incident != null) {
            problems.reportPassedRecords(peer, incident.lastOffset());
        }
        onFinished();
    }

    @Override
    public void onFinished() {
        search = null;
        if (incident != null) {
            problems.withdrawIncident(incident);
        }
    }
}
