package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.CopyListener;
import io.sitemirror.worker.feed.CopyRequest;
import io.sitemirror.worker.feed.CopyStart;
import io.sitemirror.worker.feed.CopySubscription;
import io.sitemirror.worker.feed.PeerState;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.history.OriginHistory;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** One attempt to append a lost tail or former topic that the copy has passed. The origin's stream rests until it is finished. */
final class LateCopy implements PeerSearch.Listener, CopyListener {
    private enum State {
        /** The queue still has entries of the previous stream. */
        WAITING,
        SEARCHING,
        STREAMING,
        /** The peer has sent what it can. */
        ANSWERED,
        INTERRUPTED
    }

    private final RecordQueue queue;
    private final Uuid topicId;
    private final String peer;
    private final RecordFingerprint record;
    private @Nullable PeerSearch search;
    private State state = State.WAITING;

    /** {@code topicId} is that of the origin's present topic. */
    LateCopy(RecordQueue queue, Uuid topicId, String peer, RecordFingerprint record) {
        this.topicId = topicId;
        this.queue = queue;
        this.peer = peer;
        this.record = record;
    }

    String getPeer() {
        return peer;
    }

    RecordFingerprint getRecord() {
        return record;
    }

    boolean isWaiting() {
        return state == State.WAITING;
    }

    boolean isAnswered() {
        return state == State.ANSWERED;
    }

    /** Requires an empty queue without a subscription. {@code request} is null if the copy cannot be described. */
    void start(SinkContext context, @Nullable CopyRequest request, Consumer<Runnable> guard) {
        if (request == null) {
            state = State.ANSWERED;
            return;
        }
        state = State.SEARCHING;
        List<PeerSearch.Query> queries = List.of(new PeerSearch.Query(peer, request.forPassedRecord(record)));
        search = new PeerSearch(context, queue.getOrigin(), queries, false, guard, this);
        search.advance();
    }

    /** Returns false once the attempt has ended and its records are appended. */
    boolean advance() {
        if (state == State.SEARCHING && search != null) {
            search.advance();
        } else if (state == State.STREAMING && !queue.isSubscribedToPeer()) {
            state = State.INTERRUPTED;
        }
        return (state != State.ANSWERED && state != State.INTERRUPTED) || queue.isCopyingLate();
    }

    /** A stream belongs to the queue. */
    void cancel() {
        if (search != null) {
            search.cancel();
        }
    }

    @Override
    public @Nullable CopyListener onFound(PeerSearch.Query query, CopySubscription subscription, CopyStart start) {
        // A peer of release 0.3.0 answers as to an audit.
        OriginPosition restart = start.restart();
        if (restart == null) {
            state = State.ANSWERED;
            return null;
        }
        state = State.STREAMING;
        queue.startLateCopy(subscription, topicId, restart);
        return this;
    }

    @Override
    public void onNoRecords(PeerSearch.Query query, End end) {
        state = end == End.UNREACHABLE ? State.INTERRUPTED : State.ANSWERED;
    }

    @Override
    public void onHolder(String holder) {
        state = State.INTERRUPTED;
    }

    @Override
    public void onPeerState(String holder, PeerState peerState) {
        // The audit has had the same answer.
    }

    @Override
    public void onFinished() {
        // The only query has set the state.
    }

    @Override
    public void onFound(CopyStart start) {
        throw new IllegalStateException("Site " + peer + " has accepted the subscription twice");
    }

    @Override
    public void onHistory(OriginHistory history, long segmentHistoryId) {
        queue.addPeerHistory(history, segmentHistoryId, null);
    }

    @Override
    public void onBlock(RecordBlock block) {
        queue.onBlock(block);
    }

    @Override
    public void onEnd(End end) {
        state = end == End.INTERRUPTED ? State.INTERRUPTED : State.ANSWERED;
        queue.unsubscribe();
    }
}
