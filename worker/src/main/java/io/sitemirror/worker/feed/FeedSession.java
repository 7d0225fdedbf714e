package io.sitemirror.worker.feed;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.feed.column.Rows;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.proto.FeedEvent;
import io.sitemirror.worker.proto.FeedRequest;
import io.sitemirror.worker.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The target's state for one connection: stream IDs, the decoder, the credit window and the next request.
 *
 * <p>Stream IDs are never reused, so a block that was in flight when its stream left is discarded.
 */
final class FeedSession implements PayloadReader.Handler {
    /** The first request of a connection fits TCP's initial window and needs no lease, so the origin starts fetching early. */
    private static final int MAX_SUBSCRIPTIONS_PER_REQUEST = 100;

    private final Long2ObjectMap<InboundStream> streamsById = new Long2ObjectOpenHashMap<>();
    private final FrameDecoder decoder = new FrameDecoder();
    private final PayloadReader reader = new PayloadReader();
    private final FeedRequest.Builder request = FeedRequest.newBuilder();
    private final Connection connection;
    private final Scheduler scheduler;
    private final Consumer<FeedEvent.Heartbeat> onHeartbeat;
    private final RecordHolds holds;
    private final CreditPool.Window window;
    private final long openedNanos;
    private long caughtUpNanos = Long.MIN_VALUE;
    private long lastStreamId;
    private long lastSubscribedStreamId;
    private boolean requestScheduled;
    private boolean lacksCopySupport;
    private boolean hasReceivedFrame;
    private boolean closed;

    FeedSession(
            Connection connection,
            Scheduler scheduler,
            CreditPool creditPool,
            RecordHolds holds,
            Consumer<FeedEvent.Heartbeat> onHeartbeat) {
        this.holds = holds;
        this.connection = connection;
        this.scheduler = scheduler;
        this.onHeartbeat = onHeartbeat;
        openedNanos = scheduler.getNanoTime();
        window = creditPool.openWindow(streamsById::size, this::scheduleRequest);
    }

    /** Returns the caught-up time of the current streams. */
    long getCaughtUpNanos() {
        return caughtUpNanos;
    }

    /** Returns whether a heartbeat has shown that the server ignores subscriptions to copies. */
    boolean lacksCopySupport() {
        return lacksCopySupport;
    }

    boolean hasReceivedFrame() {
        return hasReceivedFrame;
    }

    void addStream(InboundStream stream) {
        streamsById.put(++lastStreamId, stream);
        stream.joinSession(this, lastStreamId);
        scheduleRequest();
    }

    /** Cancels a stream and returns {@code heldCredit} to the window. */
    void removeStream(long streamId, long heldCredit) {
        streamsById.remove(streamId);
        window.releaseCredit(heldCredit);
        request.addCancelledStreamIds(streamId);
        scheduleRequest();
    }

    CreditPool.Window getWindow() {
        return window;
    }

    /** Adds the credit to the next request, which the window triggers by released size or by time. */
    void reportStreamCredit(long streamId, long releasedBytes) {
        request.addStreamCredits(
                FeedRequest.StreamCredit.newBuilder().setStreamId(streamId).setReleasedBytes(releasedBytes));
    }

    /** Adds the stream to the next request. */
    void reportBlockedStream(long streamId) {
        request.addBlockedStreamIds(streamId);
    }

    void handleFrame(ByteBuf frame) throws IOException {
        hasReceivedFrame = true;
        Rows payload = decoder.decodeFrame(frame);
        if (payload != null) {
            reader.readPayload(payload, this);
        }
    }

    @Override
    public void onBlock(PayloadReader.Block block) throws ProtocolException {
        window.consumeCredit(block.credit());
        InboundStream stream = streamsById.get(block.streamId());
        if (stream == null) {
            window.releaseCredit(block.credit());
        } else {
            stream.handleBlock(block);
        }
    }

    @Override
    public void onEvent(FeedEvent event) throws ProtocolException {
        InboundStream stream = streamsById.get(event.getStreamId());
        if (event.hasHeartbeat()) {
            handleHeartbeat(event.getHeartbeat());
        } else if (stream != null) {
            stream.handleEvent(event);
        }
    }

    void close() {
        closed = true;
        window.close();
        decoder.close();
    }

    private void handleHeartbeat(FeedEvent.Heartbeat heartbeat) {
        for (long streamId : heartbeat.getToggledStreamIdsList()) {
            InboundStream stream = streamsById.get(streamId);
            if (stream != null) {
                stream.toggleCurrent();
            }
        }
        heartbeat.getCaughtUpMicrosByStreamIdMap().forEach((streamId, micros) -> {
            InboundStream stream = streamsById.get(streamId.longValue());
            if (stream != null) {
                stream.advanceCaughtUpTime(toSchedulerNanos(micros));
            }
        });
        caughtUpNanos = toSchedulerNanos(heartbeat.getCaughtUpMicros());
        heartbeat
                .getHoldsMap()
                .forEach((origin, hold) -> holds.addHold(
                        origin,
                        new RecordHold(
                                toSchedulerNanos(hold.getSinceMicros()), toSchedulerNanos(hold.getUntilMicros()))));
        for (long streamId : heartbeat.getStalledStreamIdsList()) {
            InboundStream stream = streamsById.get(streamId);
            if (stream != null) {
                stream.reportStall();
            }
        }
        if (!heartbeat.getServesCopies() && !lacksCopySupport) {
            lacksCopySupport = true;
            for (InboundStream stream : streamsById.values()) {
                if (stream instanceof InboundCopyStream copyStream) {
                    copyStream.endStream(CopyListener.End.UNSUPPORTED);
                }
            }
        }
        onHeartbeat.accept(heartbeat);
    }

    private long toSchedulerNanos(long clockMicros) {
        return openedNanos + TimeUnit.MICROSECONDS.toNanos(Math.min(clockMicros, getClockMicros()));
    }

    private long getClockMicros() {
        return TimeUnit.NANOSECONDS.toMicros(scheduler.getNanoTime() - openedNanos);
    }

    private void scheduleRequest() {
        if (!requestScheduled) {
            requestScheduled = true;
            scheduler.execute(this::sendRequest);
        }
    }

    private void sendRequest() {
        requestScheduled = false;
        if (closed) {
            return;
        }
        while (lastSubscribedStreamId < lastStreamId
                && request.getSubscriptionsCount() < MAX_SUBSCRIPTIONS_PER_REQUEST) {
            InboundStream stream = streamsById.get(++lastSubscribedStreamId);
            if (stream != null) {
                request.addSubscriptions(stream.createSubscribe());
            }
        }
        request.setVersion(FeedProtocol.VERSION)
                .setAcceptsColumns(true)
                .setClockMicros(getClockMicros())
                .setWindowBytes(window.getSize())
                .setPositionsBehind(window.isBacklogThrottled())
                .setReleasedBytes(window.reportReleasedBytes());
        connection.send(request.build());
        request.clear();
        if (lastSubscribedStreamId < lastStreamId) {
            scheduleRequest();
        }
    }
}
