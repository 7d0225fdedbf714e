package io.sitemirror.worker.sink;

import static java.util.Objects.requireNonNull;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.CopyListener;
import io.sitemirror.worker.feed.CopyRequest;
import io.sitemirror.worker.feed.CopyStart;
import io.sitemirror.worker.feed.CopySubscription;
import io.sitemirror.worker.feed.PeerFeed;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.history.OriginHistory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends requests to a partition's peers, one at a time, until a peer has records for one or all have answered. */
final class PeerSearch {

    record Query(String peer, CopyRequest request) {}

    interface Listener {
        /** The search is over, and {@code query} is the stream's. Returns the receiver of its further events, or null to cancel it. */
        @Nullable
        CopyListener onFound(Query query, CopySubscription subscription, CopyStart start);

        void onNoRecords(Query query, CopyListener.End end);

        /** Precedes the last event of a peer that retains adopted records. */
        void onAdoptedRecords(String peer, OriginPosition adoptedEnd);

        /** The search is over. {@code peer} has records, and has sent none. */
        void onHolder(String peer);

        /** No peer has records. */
        void onFinished();
    }

    private final PeerFeed peers;
    private final OriginPartition origin;
    private final Consumer<Runnable> guard;
    private final Queue<Query> queries;
    private final Listener listener;
    private final boolean inquires;
    private @Nullable Attempt attempt;

    /** {@code guard} runs each event of a peer. With {@code inquires}, the origin asks a peer that is disconnected from this site. */
    PeerSearch(
            SinkContext context,
            OriginPartition origin,
            List<Query> queries,
            boolean inquires,
            Consumer<Runnable> guard,
            Listener listener) {
        peers = context.peers();
        this.origin = origin;
        this.queries = new ArrayDeque<>(queries);
        this.guard = guard;
        this.inquires = inquires;
        this.listener = listener;
    }

    /** Starts the search, or gives up on a peer that is unreachable or unable to answer. Returns false if no query remains. */
    boolean advance() {
        if (attempt != null) {
            Query query = attempt.query;
            // The origin limits the time of an inquiry.
            boolean late = !attempt.inquiry
                    && !query.request().follow()
                    && attempt.subscription.getUnavailableNanos() >= CopySubscription.UNAVAILABLE_TIMEOUT_NANOS;
            boolean unreachable =
                    attempt.inquiry ? peers.isUnreachable(origin.site(), query.peer()) : isUnreachable(query);
            if (!late && !unreachable) {
                return true;
            }
            boolean mayInquire = !attempt.inquiry && !peers.isConnected(query.peer());
            cancel();
            if (mayInquire && startInquiry(query)) {
                return true;
            }
            listener.onNoRecords(query, CopyListener.End.UNREACHABLE);
        }
        for (Query query = queries.poll(); query != null; query = queries.poll()) {
            if (!isUnreachable(query)) {
                attempt = new Attempt(query, false);
                return true;
            }
            if (startInquiry(query)) {
                return true;
            }
            listener.onNoRecords(query, CopyListener.End.UNREACHABLE);
        }
        return false;
    }

    private boolean startInquiry(Query query) {
        attempt = inquires && peers.isConnected(origin.site()) ? new Attempt(query, true) : null;
        return attempt != null;
    }

    /** Returns for how long the peer that is asked to be followed has been unable to serve, or 0 during another query. */
    long getFollowUnavailableNanos() {
        return attempt != null && attempt.query.request().follow() ? attempt.subscription.getUnavailableNanos() : 0;
    }

    void cancel() {
        if (attempt != null) {
            attempt.subscription.cancel();
            attempt = null;
        }
    }

    private boolean isUnreachable(Query query) {
        return peers.isUnreachable(query.peer(), origin.site());
    }

    private final class Attempt implements CopyListener {
        private final Query query;
        private final boolean inquiry;
        private final CopySubscription subscription;
        private @Nullable CopyListener receiver;

        Attempt(Query query, boolean inquiry) {
            this.query = query;
            this.inquiry = inquiry;
            subscription = inquiry
                    ? peers.inquire(query.peer(), origin, query.request(), this)
                    : peers.subscribe(query.peer(), origin, query.request(), this);
        }

        @Override
        public void onFound(CopyStart start) {
            guard.accept(() -> {
                attempt = null;
                receiver = listener.onFound(query, subscription, start);
            });
            if (receiver == null) {
                subscription.cancel();
            }
        }

        @Override
        public void onHistory(OriginHistory history, long segmentHistoryId) {
            guard.accept(() -> requireNonNull(receiver).onHistory(history, segmentHistoryId));
        }

        @Override
        public void onBlock(RecordBlock block) {
            guard.accept(() -> requireNonNull(receiver).onBlock(block));
        }

        @Override
        public void onEnd(End end) {
            guard.accept(() -> {
                OriginPosition adoptedEnd = subscription.getAdoptedEnd();
                if (adoptedEnd != null) {
                    listener.onAdoptedRecords(query.peer(), adoptedEnd);
                }
                if (receiver != null) {
                    receiver.onEnd(end);
                    return;
                }
                PeerSearch.this.cancel();
                if (end == End.NEXT_RECORDS) {
                    listener.onHolder(query.peer());
                    return;
                }
                listener.onNoRecords(query, end);
                if (!advance()) {
                    listener.onFinished();
                }
            });
        }
    }
}
