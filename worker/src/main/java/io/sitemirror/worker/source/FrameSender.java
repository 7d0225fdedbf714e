package io.sitemirror.worker.source;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.feed.FeedProtocol;
import io.sitemirror.worker.feed.FrameEncoder;
import io.sitemirror.worker.feed.PayloadWriter;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.proto.FeedEvent;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends the buffered data of one connection's streams, one block per turn, while the link and the window allow. */
final class FrameSender {
    private static final int FULL_PAYLOAD_SIZE = 256 << 10;

    /** After this time or frame count the sender yields, so that a backlog does not delay other connections. */
    private static final Duration TIME_SLICE = Duration.ofMillis(1);

    private static final int MAX_FRAMES_PER_SLICE = 16;

    /** Each partly sent batch holds a decompressor, whose window can have several MiB outside the heap. */
    static final int MAX_OPEN_BATCH_COUNT = 8;

    private final Set<OutboundStream> streamsWithOpenBatch = new LinkedHashSet<>();
    private final FairQueue<OutboundStream> readyStreams = new FairQueue<>();
    private final PayloadWriter writer = new PayloadWriter();
    private final FrameEncoder encoder = new FrameEncoder();
    private final Scheduler scheduler;
    private final Connection connection;
    private final Supplier<FeedEvent> heartbeatFactory;
    private final CompressionPolicy compression = new CompressionPolicy();
    private final BacklogEstimator backlog = new BacklogEstimator();
    private @Nullable Cancellable sendTimer;
    private boolean heartbeatDue;
    private boolean linkBlocked;
    private long sliceEndNanos;

    private long windowBytes;
    private long sentCredit;
    private long releasedCredit;

    FrameSender(Scheduler scheduler, Connection connection, Supplier<FeedEvent> heartbeatFactory) {
        this.scheduler = scheduler;
        this.connection = connection;
        this.heartbeatFactory = heartbeatFactory;
    }

    /** Returns the unused part of the window, which is negative after a block larger than that part. */
    long getAvailableCredit() {
        return windowBytes - (sentCredit - releasedCredit);
    }

    void updateWindow(long newWindowBytes, long newReleasedCredit) throws ProtocolException {
        if (newWindowBytes < 0 || newWindowBytes > FeedProtocol.MAX_WINDOW_BYTES) {
            throw new ProtocolException(
                    "window_bytes is " + newWindowBytes + ", expected 0 to " + FeedProtocol.MAX_WINDOW_BYTES);
        }
        if (newReleasedCredit < releasedCredit || newReleasedCredit > sentCredit) {
            throw new ProtocolException(
                    "released_bytes is " + newReleasedCredit + ", expected " + releasedCredit + " to " + sentCredit);
        }
        windowBytes = newWindowBytes;
        releasedCredit = newReleasedCredit;
        scheduleSend();
    }

    BacklogEstimator.StreamBacklog createStreamBacklog() {
        return backlog.new StreamBacklog();
    }

    void addReadyStream(OutboundStream stream) {
        readyStreams.add(stream, stream.getPriority(), stream.getBacklogBytes());
        scheduleSend();
    }

    void removeStream(OutboundStream stream) {
        readyStreams.remove(stream);
        streamsWithOpenBatch.remove(stream);
    }

    void requestHeartbeat() {
        heartbeatDue = true;
        scheduleSend();
    }

    void scheduleSend() {
        if (sendTimer == null && hasOutput()) {
            // A timer, unlike a task, lets the event loop poll its broker connections between two slices.
            sendTimer = scheduler.schedule(Duration.ZERO, this::sendFrames);
        }
    }

    void close() {
        if (sendTimer != null) {
            sendTimer.cancel();
        }
        encoder.close();
    }

    private boolean hasOutput() {
        return writer.getPayload().isReadable() || heartbeatDue || canWriteBlock();
    }

    private boolean canWriteBlock() {
        return !readyStreams.isEmpty() && getAvailableCredit() > 0;
    }

    private void sendFrames() {
        long startNanos = scheduler.getNanoTime();
        long deadlineNanos = startNanos + TIME_SLICE.toNanos();
        if (linkBlocked) {
            compression.addBlockedTime(startNanos - sliceEndNanos);
        }
        long nowNanos = startNanos;
        for (int frameCount = 0;
                frameCount < MAX_FRAMES_PER_SLICE && nowNanos < deadlineNanos && hasOutput() && connection.isWritable();
                frameCount++) {
            if (!writer.getPayload().isReadable()) {
                writePayload();
            }
            ByteBuf frame = encoder.encodeFrame(writer.getPayload(), compression.getPayloadCompression());
            compression.addEncodedBytes(frame.readableBytes());
            backlog.addEncodedBytes(frame.readableBytes());
            connection.send(frame);
            nowNanos = scheduler.getNanoTime();
        }
        sendTimer = null;
        sliceEndNanos = nowNanos;
        compression.addEncodingTime(nowNanos - startNanos);
        connection.reportBacklog(backlog.getEncodedBytes(writer.getPayload().readableBytes()));
        boolean writable = connection.isWritable();
        linkBlocked = !writable && hasOutput();
        if (writable) {
            scheduleSend();
        }
    }

    private OutboundStream takeNextStream() {
        if (streamsWithOpenBatch.size() < MAX_OPEN_BATCH_COUNT) {
            return readyStreams.takeNext();
        }
        OutboundStream stream = streamsWithOpenBatch.iterator().next();
        readyStreams.remove(stream);
        return stream;
    }

    private void writePayload() {
        writer.beginPayload();
        compression.beginPayload();
        ByteBuf payload = writer.getPayload();
        while (canWriteBlock() && payload.readableBytes() < FULL_PAYLOAD_SIZE) {
            OutboundStream stream = takeNextStream();
            int previousSize = payload.readableBytes();
            sentCredit += stream.writeNext(writer);
            if (stream.hasOpenBatch()) {
                streamsWithOpenBatch.add(stream);
            } else {
                streamsWithOpenBatch.remove(stream);
            }
            int blockSize = payload.readableBytes() - previousSize;
            readyStreams.chargeTurn(blockSize);
            compression.addBlock(stream.getTopic(), blockSize);
        }
        if (heartbeatDue) {
            heartbeatDue = false;
            writer.writeEvent(heartbeatFactory.get());
        }
        compression.endPayload();
    }
}
