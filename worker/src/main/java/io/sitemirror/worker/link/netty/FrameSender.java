package io.sitemirror.worker.link.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.sitemirror.worker.link.Lane;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.pacing.DeliveryWindow;
import io.sitemirror.worker.link.pacing.PacedFlow;
import io.sitemirror.worker.link.pacing.Pacer;
import io.sitemirror.worker.link.pacing.Priority;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of a connection. Messages stay unencrypted until the pacer admits them, and are then cut into
 * fragments of the admitted size, so that a receipt never waits behind a message.
 */
final class FrameSender implements PacedFlow {
    private static final int TLS_RECORD_SIZE = 16 << 10;
    private static final int TLS_RECORD_OVERHEAD = 22;
    private static final int UNPACED_WRITE_SIZE = 256 << 10;
    private static final int MIN_QUEUE_LIMIT = 32 << 10;
    private static final int MAX_QUEUE_LIMIT = 1 << 20;
    private static final double RECENT_NANOS = 100e6;

    /** A queue of this much of the leased rate outlasts the encoding of a backlog's next payload on a busy machine. */
    private static final int PACED_QUEUE_MS = 80;

    /** A sender that fills its queue and reports no backlog is assumed to continue for 1.6 s, so its share grows. */
    private static final int ASSUMED_BACKLOG_FACTOR = 16;

    /** A data connection with at most this many queued bytes has control priority, which suits flow-control credits. */
    private static final int SMALL_QUEUE_SIZE = 256;

    private final Queue<ByteBuf> messages = new ArrayDeque<>();
    private final Channel channel;
    private final Service service;
    private final NettyConnection connection;
    private final SocketGate gate;
    private final DeliveryWindow window;
    private @Nullable Pacer pacer;
    private @Nullable Supplier<ByteBuf> pendingReceipt;
    private @Nullable String pendingCloseReason;
    private long queuedBytes;

    /** The written bytes, each decayed by its age with the time constant {@link #RECENT_NANOS}. */
    private double recentBytes;

    private long lastWriteNanos = System.nanoTime();
    private long discountedPauseNanos;
    private boolean transmitting;

    /** False during the handshake, which has the priority of its lane. */
    private boolean messageQueued;

    FrameSender(Channel channel, Service service, NettyConnection connection, TrafficCounters.Counter counter) {
        this.channel = channel;
        this.service = service;
        this.connection = connection;
        window = new DeliveryWindow(service.getLane() == Lane.DATA);
        gate = new SocketGate(counter, this::requestTransmission, this::chargeBytes);
    }

    SocketGate getGate() {
        return gate;
    }

    /** Moves the connection to {@code newPacer}, or ends its pacing if that is null. */
    void setPacer(@Nullable Pacer newPacer) {
        leavePacer();
        pacer = newPacer;
        discountedPauseNanos = getTotalPauseNanos();
        if (newPacer != null) {
            newPacer.addFlow(this);
        }
        Sockets.limitUnsentBytes(channel, newPacer != null);
        requestTransmission();
    }

    void sendMessage(ByteBuf message) {
        messageQueued = true;
        messages.add(message);
        queuedBytes += Frames.HEADER_SIZE + message.readableBytes();
        requestTransmission();
    }

    /** Sends a receipt ahead of queued messages. {@code receipt} creates it when it is written. */
    void sendReceipt(Supplier<ByteBuf> receipt) {
        pendingReceipt = receipt;
        requestTransmission();
    }

    /** Sends a {@link Frames#CLOSE} frame after the queued messages. */
    void sendClose(String reason) {
        pendingCloseReason = reason;
        requestTransmission();
    }

    void onReceipt(long offset, long holdNanos, long peerPauseNanos) throws ProtocolException {
        discountPauses(peerPauseNanos);
        window.onReceipt(offset, holdNanos, System.nanoTime());
        requestTransmission();
    }

    void onBulkTraffic() {
        if (pacer != null) {
            pacer.getPauseDetector().onBulkTraffic();
        }
    }

    long getTotalPauseNanos() {
        return pacer == null ? 0 : pacer.getPauseDetector().getTotalPauseNanos();
    }

    boolean isDebtOverLimit() {
        return pacer != null && pacer.isDebtOverLimit();
    }

    void chargeBytes(long wireBytes) {
        if (pacer != null) {
            pacer.chargeBytes(wireBytes);
        }
    }

    void requestTransmission() {
        if (transmitting) {
            return;
        }
        while (pacer == null && getSendableBytes() > 0) {
            transmit(Integer.MAX_VALUE);
        }
        if (pacer != null && getSendableBytes() > 0) {
            pacer.requestTransmission(this);
        }
    }

    void close() {
        leavePacer();
        messages.forEach(ByteBuf::release);
        messages.clear();
    }

    @Override
    public Priority getPriority() {
        if (service.carriesLeases()) {
            return Priority.LEASE;
        }
        // A new leader grants leases only once it knows the assignments of the other sites.
        if (pendingReceipt != null || service == Service.DIRECTORY) {
            return Priority.RECEIPT;
        }
        return service.getLane() == Lane.CONTROL || (messageQueued && queuedBytes <= SMALL_QUEUE_SIZE)
                ? Priority.CONTROL
                : Priority.DATA;
    }

    @Override
    public boolean isInFirstFlight() {
        return gate.isInFirstFlight();
    }

    @Override
    public long getSendableBytes() {
        if (!channel.isActive() || !channel.isWritable()) {
            return 0;
        }
        if (gate.getHeldBytes() > 0) {
            return gate.getHeldBytes();
        }
        if (pendingReceipt != null) {
            return addTlsOverhead(Frames.HEADER_SIZE + Frames.RECEIPT_SIZE);
        }
        if (!messages.isEmpty()) {
            return addTlsOverhead(
                    pacer == null ? queuedBytes : Math.min(queuedBytes, window.getAvailableBytes(System.nanoTime())));
        }
        return pendingCloseReason == null ? 0 : addTlsOverhead(Frames.HEADER_SIZE + pendingCloseReason.length());
    }

    @Override
    public long getBacklogBytes() {
        long reportedBytes = connection.getReportedBacklogBytes();
        if (reportedBytes < 0 && queuedBytes >= MIN_QUEUE_LIMIT) {
            return ASSUMED_BACKLOG_FACTOR * Math.max(MIN_QUEUE_LIMIT, (long) recentBytes) + queuedBytes;
        }
        return Math.max(0, reportedBytes) + queuedBytes + gate.getHeldBytes();
    }

    @Override
    public int transmit(int maxBytes) {
        transmitting = true;
        try {
            if (gate.getHeldBytes() == 0) {
                writeFrames(maxBytes);
                channel.flush();
            }
            return gate.releaseBytes(maxBytes);
        } finally {
            transmitting = false;
        }
    }

    @Override
    public long sampleDelayedBytes() {
        discountPauses(0);
        // A sample is a system call, and a leader has a nearly idle connection from every worker of the link.
        if (window.getInFlightBytes() < DeliveryWindow.SLOW_RECEIPT_BYTES && gate.isSampleCurrent()) {
            return 0;
        }
        int previousCount = gate.getStatistics().retransmittedSegments();
        int unsentBytes = gate.sampleSocket();
        if (gate.getStatistics().retransmittedSegments() != previousCount) {
            window.onRetransmission(gate.getStatistics().minRoundTripNanos(), System.nanoTime());
            if (previousCount == 0) {
                Sockets.selectBbr(channel);
            }
        }
        return Math.max(unsentBytes, window.getDelayedBytes(System.nanoTime()));
    }

    private void discountPauses(long peerPauseNanos) {
        long localPauseNanos = getTotalPauseNanos() - discountedPauseNanos;
        discountedPauseNanos += localPauseNanos;
        if (pacer != null && localPauseNanos + peerPauseNanos > 0) {
            pacer.discountDelayedBytes(window.onPause(localPauseNanos + peerPauseNanos, System.nanoTime()));
        }
    }

    private void leavePacer() {
        if (pacer != null) {
            pacer.removeFlow(this);
        }
    }

    private void writeFrames(int maxBytes) {
        if (pendingReceipt != null) {
            writeBuffer(pendingReceipt.get());
            pendingReceipt = null;
        } else if (!messages.isEmpty()) {
            writeMessages(removeTlsOverhead(maxBytes));
        } else if (pendingCloseReason != null) {
            writeBuffer(Frames.createFrame(Frames.CLOSE, pendingCloseReason.getBytes(StandardCharsets.US_ASCII)));
            pendingCloseReason = null;
        }
    }

    private void writeMessages(int maxBytes) {
        long previousQueuedBytes = queuedBytes;
        int writtenBytes = 0;
        while (!messages.isEmpty()
                && writtenBytes < UNPACED_WRITE_SIZE
                && writtenBytes + Frames.HEADER_SIZE <= maxBytes) {
            int maxPayloadSize = maxBytes - writtenBytes - Frames.HEADER_SIZE;
            boolean complete = messages.element().readableBytes() <= maxPayloadSize;
            ByteBuf payload = complete ? messages.remove() : messages.element().readRetainedSlice(maxPayloadSize);
            int size = payload.readableBytes();
            writtenBytes += Frames.HEADER_SIZE + size;
            queuedBytes -= complete ? Frames.HEADER_SIZE + size : size;
            ByteBuf header = channel.alloc().ioBuffer(Frames.HEADER_SIZE);
            writeBuffer(Frames.writeHeader(header, complete ? Frames.MESSAGE : Frames.FRAGMENT, size));
            writeBuffer(payload);
        }
        long nowNanos = System.nanoTime();
        recentBytes = recentBytes * Math.exp((lastWriteNanos - nowNanos) / RECENT_NANOS) + writtenBytes;
        lastWriteNanos = nowNanos;
        if (recentBytes > MIN_QUEUE_LIMIT) {
            onBulkTraffic();
        }
        // A slow socket queues little, so that a message does not wait there while other sockets are free.
        long queueLimit = Math.min((long) recentBytes, MAX_QUEUE_LIMIT);
        if (pacer == null) {
            window.skipBytes(writtenBytes);
        } else {
            window.recordTransmission(writtenBytes, nowNanos);
            queueLimit = Math.min(pacer.getRate() * PACED_QUEUE_MS / 1000, queueLimit);
        }
        connection.onBytesWritten(
                previousQueuedBytes - queuedBytes, Math.max(MIN_QUEUE_LIMIT, queueLimit), window.getInFlightBytes());
    }

    private void writeBuffer(ByteBuf buffer) {
        channel.write(buffer, channel.voidPromise());
    }

    private static long addTlsOverhead(long size) {
        return size + (size + TLS_RECORD_SIZE - 1) / TLS_RECORD_SIZE * TLS_RECORD_OVERHEAD;
    }

    private static int removeTlsOverhead(int size) {
        return size - ((size - 1) / (TLS_RECORD_SIZE + TLS_RECORD_OVERHEAD) + 1) * TLS_RECORD_OVERHEAD;
    }
}
