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
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends the buffered data of one connection's streams, one block per turn, while the link and the window allow. */
final class FrameSender {
    private static final int MIN_FULL_PAYLOAD_SIZE = 256 << 10;
    private static final int MAX_FULL_PAYLOAD_SIZE = 1200 << 10;

    /** Payloads shrink if one blocks the connection for longer, because live records wait behind it. */
    private static final Duration MAX_BLOCKED_TIME = Duration.ofMillis(25);

    /** Each partly sent batch holds a decompressor, whose window can have several MiB outside the heap. */
    static final int MAX_OPEN_BATCH_COUNT = 8;

    private final Set<OutboundStream> streamsWithOpenBatch = new LinkedHashSet<>();
    private final FairQueue<OutboundStream> readyStreams = new FairQueue<>();
    private final PayloadWriter writer = new PayloadWriter();
    private final FrameEncoder encoder = new FrameEncoder();
    private final Scheduler scheduler;
    private final Executor compressionExecutor;
    private final Connection connection;
    private final Supplier<FeedEvent> heartbeatFactory;
    private final CompressionPolicy compression = new CompressionPolicy();
    private final BacklogEstimator backlog = new BacklogEstimator();
    private @Nullable Cancellable sendTimer;
    private boolean heartbeatDue;
    private boolean linkBlocked;
    /** An {@link EncodingJob} has the encoder and the payload. */
    private boolean encoding;

    private boolean closed;
    private long accountedNanos;

    private int fullPayloadSize = MIN_FULL_PAYLOAD_SIZE;
    private long windowBytes;
    private long sentCredit;
    private long releasedCredit;

    FrameSender(SourceContext context, Connection connection, Supplier<FeedEvent> heartbeatFactory) {
        scheduler = context.scheduler();
        compressionExecutor = context.compressionExecutor();
        accountedNanos = scheduler.getNanoTime();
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
        if (sendTimer == null && !encoding && hasOutput()) {
            // A timer, unlike a task, lets the event loop poll its broker connections between two jobs.
            sendTimer = scheduler.schedule(Duration.ZERO, this::startJob);
        }
    }

    void close() {
        if (sendTimer != null) {
            sendTimer.cancel();
        }
        closed = true;
        if (!encoding) {
            encoder.close();
        }
    }

    private boolean hasOutput() {
        return writer.getPayload().isReadable() || heartbeatDue || canWriteBlock();
    }

    private boolean canWriteBlock() {
        return !readyStreams.isEmpty() && getAvailableCredit() > 0;
    }

    private void startJob() {
        sendTimer = null;
        setLinkBlocked(false);
        if (!hasOutput() || !connection.isWritable()) {
            continueSending();
            return;
        }
        encoding = true;
        if (!writer.getPayload().isReadable()) {
            writePayload();
        }
        EncodingJob job = new EncodingJob(
                encoder, writer.getPayload(), compression.getPayloadCompression(), compression.isSampleDue());
        if (job.isExpensive()) {
            compressionExecutor.execute(() -> {
                EncodingJob.Result result = job.encodeFrames();
                scheduler.execute(() -> completeJob(result));
            });
        } else {
            completeJob(job.encodeFrames());
        }
    }

    private void completeJob(EncodingJob.Result result) {
        if (closed) {
            result.frames().forEach(ByteBuf::release);
            encoder.close();
            return;
        }
        encoding = false;
        if (!result.sampleSizes().isEmpty()) {
            compression.addSample(result.sampleSizes());
        }
        for (ByteBuf frame : result.frames()) {
            compression.addEncodedBytes(frame.readableBytes());
            backlog.addEncodedBytes(frame.readableBytes());
            connection.send(frame);
        }
        continueSending();
    }

    private void continueSending() {
        connection.reportBacklog(backlog.getEncodedBytes(writer.getPayload().readableBytes()));
        boolean writable = connection.isWritable();
        setLinkBlocked(!writable && hasOutput());
        if (writable) {
            scheduleSend();
        }
    }

    private void setLinkBlocked(boolean blocked) {
        long elapsedNanos = scheduler.getNanoTime() - accountedNanos;
        if (linkBlocked) {
            compression.addBlockedTime(elapsedNanos);
            if (elapsedNanos > MAX_BLOCKED_TIME.toNanos()) {
                fullPayloadSize = Math.max(MIN_FULL_PAYLOAD_SIZE, fullPayloadSize / 2);
            }
        } else {
            compression.addUnblockedTime(elapsedNanos);
        }
        accountedNanos += elapsedNanos;
        linkBlocked = blocked;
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
        while (canWriteBlock() && payload.readableBytes() < fullPayloadSize) {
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
        // Each job waits for two threads, so only large ones fill a fast link from a busy machine.
        int size = payload.readableBytes();
        fullPayloadSize = Math.max(
                MIN_FULL_PAYLOAD_SIZE, Math.min(MAX_FULL_PAYLOAD_SIZE, Math.min(size, fullPayloadSize) * 3 / 2));
        if (heartbeatDue) {
            heartbeatDue = false;
            writer.writeEvent(heartbeatFactory.get());
        }
        compression.endPayload();
    }
}
