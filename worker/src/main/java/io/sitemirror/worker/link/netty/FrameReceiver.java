package io.sitemirror.worker.link.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.pacing.DeliveryWindow;
import io.sitemirror.worker.runtime.FaultHandler;
import java.net.ProtocolException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The receiving half of an open connection. It reassembles messages and confirms them with receipts. */
final class FrameReceiver {
    private final Channel channel;
    private final FrameSender sender;
    private final NettyConnection connection;
    private @Nullable ByteBuf partialMessage;
    private long receivedOffset;
    private long confirmedOffset;
    private long lastFrameNanos = System.nanoTime();
    private long lastReceiptNanos = lastFrameNanos;
    private long reportedPauseNanos;
    private boolean receiptScheduled;

    FrameReceiver(Channel channel, FrameSender sender, NettyConnection connection) {
        this.channel = channel;
        this.sender = sender;
        this.connection = connection;
    }

    void onFrame(int type, ByteBuf payload) throws ProtocolException {
        if (type == Frames.MESSAGE || type == Frames.FRAGMENT) {
            receivedOffset += Frames.HEADER_SIZE + payload.readableBytes();
            lastFrameNanos = System.nanoTime();
            scheduleReceiptIfDue();
            appendPayload(payload, type == Frames.MESSAGE);
        } else if (type == Frames.RECEIPT && payload.readableBytes() == Frames.RECEIPT_SIZE) {
            sender.onReceipt(payload.readLong(), readNanos(payload), readNanos(payload));
        } else {
            throw new ProtocolException("unexpected frame of type " + type + " and size " + payload.readableBytes());
        }
    }

    /** Sends a receipt, which is also the keep-alive. */
    void sendReceipt() {
        sender.sendReceipt(this::createReceipt);
    }

    void close() {
        if (partialMessage != null) {
            partialMessage.release();
            partialMessage = null;
        }
    }

    private void appendPayload(ByteBuf payload, boolean complete) throws ProtocolException {
        if (partialMessage == null && complete) {
            connection.onMessage(payload.retainedSlice());
            return;
        }
        if (partialMessage == null) {
            partialMessage = channel.alloc().ioBuffer(2 * payload.readableBytes());
        }
        ByteBuf message = partialMessage;
        if (message.readableBytes() + payload.readableBytes() > Connection.MAX_MESSAGE_SIZE) {
            throw new ProtocolException("a fragmented message exceeds " + Connection.MAX_MESSAGE_SIZE + " bytes");
        }
        message.writeBytes(payload);
        if (complete) {
            partialMessage = null;
            connection.onMessage(message);
        }
    }

    boolean isSlowReceiptDue() {
        return !receiptScheduled && receivedOffset - confirmedOffset >= DeliveryWindow.SLOW_RECEIPT_BYTES;
    }

    private void scheduleReceiptIfDue() {
        if (!receiptScheduled && receivedOffset - confirmedOffset >= DeliveryWindow.RECEIPT_BYTES) {
            receiptScheduled = true;
            sender.onBulkTraffic();
            long delayNanos = lastReceiptNanos + DeliveryWindow.RECEIPT_INTERVAL_NANOS - System.nanoTime();
            channel.eventLoop()
                    .schedule(FaultHandler.guardTask(this::sendReceipt), Math.max(0, delayNanos), TimeUnit.NANOSECONDS);
        }
    }

    private ByteBuf createReceipt() {
        receiptScheduled = false;
        long intervalNanos = System.nanoTime() - lastReceiptNanos;
        lastReceiptNanos += intervalNanos;
        // A worker whose lease does not cover its TCP acknowledgements confirms nothing new, which stops the peer.
        if (!sender.isDebtOverLimit()) {
            confirmedOffset = receivedOffset;
        }
        long totalPauseNanos = sender.getTotalPauseNanos();
        long pauseNanos = Math.min(intervalNanos, totalPauseNanos - reportedPauseNanos);
        reportedPauseNanos = totalPauseNanos;
        ByteBuf frame = channel.alloc().ioBuffer(Frames.HEADER_SIZE + Frames.RECEIPT_SIZE);
        return Frames.writeHeader(frame, Frames.RECEIPT, Frames.RECEIPT_SIZE)
                .writeLong(confirmedOffset)
                .writeInt(convertToMicros(lastReceiptNanos - lastFrameNanos))
                .writeInt(convertToMicros(pauseNanos));
    }

    private static int convertToMicros(long nanos) {
        return (int) Math.max(0, Math.min(TimeUnit.NANOSECONDS.toMicros(nanos), Integer.MAX_VALUE));
    }

    private static long readNanos(ByteBuf payload) {
        return TimeUnit.MICROSECONDS.toNanos(payload.readUnsignedInt());
    }
}
