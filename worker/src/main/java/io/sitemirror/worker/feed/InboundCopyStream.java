package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.proto.FeedEvent;
import io.sitemirror.worker.proto.FeedRequest;
import io.sitemirror.worker.runtime.Scheduler;
import java.net.ProtocolException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A subscription to a peer's copy. Once the peer has accepted it, it ends with its connection. */
final class InboundCopyStream extends InboundStream implements CopySubscription {
    private final String peer;
    private final CopyRequest request;
    private final CopyListener listener;
    private final Scheduler scheduler;
    private long disconnectedSinceNanos;
    private @Nullable OriginPosition adoptedEnd;
    private int stallCount;
    private boolean found;
    private boolean ended;
    private boolean cancelled;

    InboundCopyStream(
            String peer,
            OriginPartition partition,
            CopyRequest request,
            CopyListener listener,
            Scheduler scheduler,
            CreditPool creditPool,
            Consumer<InboundStream> onCancel) {
        super(
                partition,
                request.position().topicId(),
                StartPosition.EARLIEST,
                new BlockListener(listener),
                scheduler.getNanoTime(),
                creditPool,
                onCancel);
        this.peer = peer;
        this.request = request;
        this.listener = listener;
        this.scheduler = scheduler;
        disconnectedSinceNanos = scheduler.getNanoTime();
        setPosition(request.position());
    }

    @Override
    public long getUnavailableNanos() {
        return Math.max(
                stallCount * FeedProtocol.STALL_INTERVAL_NANOS,
                isConnected() ? 0 : scheduler.getNanoTime() - disconnectedSinceNanos);
    }

    @Override
    public @Nullable OriginPosition getAdoptedEnd() {
        return adoptedEnd;
    }

    @Override
    void reportStall() {
        stallCount++;
        if (found && !request.follow() && getUnavailableNanos() >= UNAVAILABLE_TIMEOUT_NANOS) {
            endStream(CopyListener.End.INTERRUPTED);
        }
    }

    @Override
    public void cancel() {
        ended = true;
        cancelled = true;
        super.cancel();
    }

    @Override
    String getServerSite() {
        return peer;
    }

    /** Returns the peer's sink owners, because only the writer of a copy has its current offset map. */
    @Override
    List<WorkerInfo> getServers(SiteAssignment assignment) {
        return isServedByOrigin()
                ? super.getServers(assignment)
                : assignment.sinkOwners().getOrDefault(getPartition().site(), List.of());
    }

    @Override
    boolean isServedByOrigin() {
        return peer.equals(getPartition().site());
    }

    @Override
    void joinSession(FeedSession newSession, long newStreamId) {
        super.joinSession(newSession, newStreamId);
        if (newSession.lacksCopySupport()) {
            endStream(CopyListener.End.UNSUPPORTED);
        }
    }

    @Override
    void leaveSession() {
        if (isConnected()) {
            disconnectedSinceNanos = scheduler.getNanoTime();
        }
        super.leaveSession();
        if (found) {
            endStream(CopyListener.End.INTERRUPTED);
        }
    }

    /** Names the copy, which a server of an earlier release does not export and therefore never answers. */
    @Override
    FeedRequest.Subscribe createSubscribe() {
        FeedRequest.Subscribe.Builder subscribe = super.createSubscribe().toBuilder()
                .setTopic(OriginPartition.getRemoteTopicName(
                        getPartition().site(), getPartition().topic()));
        return subscribe.setCopy(CopyCodec.encodeOptions(request)).build();
    }

    @Override
    void handleBlock(PayloadReader.Block block) throws ProtocolException {
        if (!found) {
            throw new ProtocolException(
                    "A block of " + getPartition() + " from site " + peer + " is outside its stream");
        }
        stallCount = 0;
        super.handleBlock(block);
    }

    @Override
    void handleEvent(FeedEvent event) throws ProtocolException {
        if (event.hasCopyFound() && !found && !ended && request.inquiry() == null) {
            found = true;
            stallCount = 0;
            CopyStart start = CopyStart.fromProto(event.getCopyFound(), request.position());
            setPosition(start.getBlockStart(request.position()));
            listener.onFound(start);
        } else if (event.hasCopyHistory() && found) {
            listener.onHistory(
                    CopyCodec.decodeHistory(event.getCopyHistory().getHistory()),
                    event.getCopyHistory().getSegmentHistoryId());
        } else if (event.hasCopyEnd()) {
            if (event.getCopyEnd().hasAdoptedEnd()) {
                adoptedEnd = CopyCodec.decodePoint(event.getCopyEnd().getAdoptedEnd())
                        .toOriginPosition();
            }
            endStream(CopyCodec.decodeEnd(event.getCopyEnd()));
        } else {
            throw new ProtocolException("Event " + event.getKindCase() + " is invalid for the copy of " + getPartition()
                    + " at site " + peer);
        }
    }

    /** The listener runs in a later task, because the caller may be iterating over the streams that it cancels. */
    void endStream(CopyListener.End end) {
        if (!ended) {
            ended = true;
            scheduler.execute(() -> {
                if (!cancelled) {
                    listener.onEnd(end);
                }
            });
        }
    }

    /** {@link #handleEvent} rejects the events that only an origin may send. */
    private record BlockListener(CopyListener listener) implements FeedListener {

        @Override
        public void onBlock(RecordBlock block) {
            listener.onBlock(block);
        }

        @Override
        public void onStart(OriginPosition position) {
            throw new IllegalStateException("A peer reported a start at " + position);
        }

        @Override
        public void onRecordsLost(long firstLostOffset, OriginPosition nextPosition) {
            throw new IllegalStateException("A peer reported a loss up to " + nextPosition);
        }

        @Override
        public void onDivergence(long previousOffset, OriginPosition divergence) {
            throw new IllegalStateException("A peer reported a divergence at " + divergence);
        }
    }
}
