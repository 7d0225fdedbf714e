package io.sitemirror.gateway.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.UncheckedBooleanSupplier;
import io.sitemirror.gateway.monitoring.CloseReason;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Splits the input into {@link Frame}s. A frame that arrives in one read is not copied. Reading stops while the consumer
 * of the frames has paused it, or while the budget has no memory for the next one.
 */
final class FrameDecoder extends ChannelInboundHandlerAdapter {
    /** Smaller frames need no admission, and include each SASL token. */
    static final int LARGE_FRAME_BYTES = 64 << 10;

    private static final long BUDGET_RETRY_MS = 5;

    private static final int TLS_HANDSHAKE_TYPE = 0x16;

    private final ArrayDeque<ByteBuf> inputs = new ArrayDeque<>(2);
    private final MemoryBudget budget;
    private final int maxFrameBytes;
    private BooleanSupplier largeFrameAdmission = () -> true;
    private int minBudgetedBytes = MemoryBudget.MIN_BUDGETED_BYTES;
    private int lengthByteCount;
    private int frameLength;
    private @Nullable Frame partialFrame;
    private @Nullable ByteBuf readTarget;
    private long completedFrameCount;
    private boolean paused;
    private boolean awaitingBudget;
    private boolean inputEnded;

    FrameDecoder(MemoryBudget budget, int maxFrameBytes) {
        this.budget = budget;
        this.maxFrameBytes = maxFrameBytes;
    }

    /**
     * A frame of {@link #LARGE_FRAME_BYTES} or more waits until {@code admission} returns true. Smaller ones are outside the budget
     * until {@link #budgetSmallFrames}, so that unauthenticated clients cannot exhaust it.
     */
    void setLargeFrameAdmission(BooleanSupplier admission) {
        largeFrameAdmission = admission;
        minBudgetedBytes = LARGE_FRAME_BYTES;
    }

    void budgetSmallFrames() {
        minBudgetedBytes = MemoryBudget.MIN_BUDGETED_BYTES;
    }

    /** Returns {@code sizes}, changed to read the rest of a frame into that frame. No handler may precede this decoder then. */
    RecvByteBufAllocator readIntoFrames(RecvByteBufAllocator sizes) {
        return () -> new FrameReadHandle(sizes.newHandle());
    }

    /** Returns the index of the frame whose rest the peer has yet to send, or -1. */
    long getAwaitedFrameIndex() {
        return lengthByteCount > 0 && !paused && !awaitingBudget ? completedFrameCount : -1;
    }

    /** Returns whether the peer has closed the connection. Frames can still follow. */
    boolean hasInputEnded() {
        return inputEnded;
    }

    /** Frames that have already been read from the socket are still delivered. */
    void setPaused(Channel channel, boolean paused) {
        if (this.paused != paused) {
            this.paused = paused;
            updateAutoRead(channel);
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Buffers with equal bytes are equal.
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        Frame frame = partialFrame;
        if (input == readTarget && frame != null) {
            readTarget = null;
            frame.getContent().writerIndex(frame.getContent().writerIndex() + input.readableBytes());
            input.release();
            deliverIfComplete(context, frame);
        } else {
            inputs.add(input);
            decodeInputs(context);
        }
    }

    /** The end of the input is passed on after the last frame. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            decodeInputs(context);
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        inputs.forEach(ByteBuf::release);
        inputs.clear();
        if (partialFrame != null) {
            partialFrame.release();
            partialFrame = null;
        }
    }

    private void decodeInputs(ChannelHandlerContext context) {
        while (!awaitingBudget && !inputs.isEmpty() && context.channel().isOpen()) {
            ByteBuf input = inputs.element();
            if (!input.isReadable()) {
                inputs.remove().release();
            } else if (lengthByteCount < Integer.BYTES) {
                readLength(context, input);
            } else {
                readContent(context, input);
            }
        }
        if (inputEnded && inputs.isEmpty()) {
            context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        }
    }

    private void readLength(ChannelHandlerContext context, ByteBuf input) {
        while (lengthByteCount < Integer.BYTES && input.isReadable()) {
            frameLength = frameLength << Byte.SIZE | input.readUnsignedByte();
            lengthByteCount++;
        }
        if (lengthByteCount == Integer.BYTES && (frameLength <= 0 || frameLength > maxFrameBytes)) {
            context.fireExceptionCaught(new CloseException(
                    frameLength <= 0 || frameLength >>> 24 == TLS_HANDSHAKE_TYPE
                            ? CloseReason.MALFORMED
                            : CloseReason.OVERSIZED,
                    "The frame length %d is not between 1 and %d; the peer may use another security.protocol"
                            .formatted(frameLength, maxFrameBytes)));
            context.close();
        } else if (lengthByteCount == Integer.BYTES && !admitFrame()) {
            awaitBudget(context);
        }
    }

    private boolean admitFrame() {
        return frameLength < LARGE_FRAME_BYTES || largeFrameAdmission.getAsBoolean();
    }

    private void readContent(ChannelHandlerContext context, ByteBuf input) {
        Frame frame = partialFrame;
        if (frame == null) {
            int budgetedBytes = frameLength >= minBudgetedBytes ? frameLength : 0;
            if (budgetedBytes > 0 && !(admitFrame() && budget.tryReserve(budgetedBytes))) {
                awaitBudget(context);
                return;
            }
            if (input.readableBytes() >= frameLength) {
                deliverFrame(context, new Frame(input.readRetainedSlice(frameLength), budget, budgetedBytes));
                return;
            }
            try {
                frame = new Frame(context.alloc().ioBuffer(frameLength, frameLength), budget, budgetedBytes);
            } catch (OutOfMemoryError e) {
                // Exhausted direct memory ends only this connection, so its reservation must not outlast it.
                budget.release(budgetedBytes);
                throw e;
            }
            partialFrame = frame;
        }
        ByteBuf content = frame.getContent();
        content.writeBytes(input, Math.min(input.readableBytes(), content.writableBytes()));
        deliverIfComplete(context, frame);
    }

    private void deliverIfComplete(ChannelHandlerContext context, Frame frame) {
        if (!frame.getContent().isWritable()) {
            deliverFrame(context, frame);
        }
    }

    private void deliverFrame(ChannelHandlerContext context, Frame frame) {
        partialFrame = null;
        lengthByteCount = 0;
        completedFrameCount++;
        context.fireChannelRead(frame);
    }

    private void awaitBudget(ChannelHandlerContext context) {
        awaitingBudget = true;
        updateAutoRead(context.channel());
        context.executor()
                .schedule(
                        () -> {
                            awaitingBudget = false;
                            decodeInputs(context);
                            updateAutoRead(context.channel());
                        },
                        BUDGET_RETRY_MS,
                        TimeUnit.MILLISECONDS);
    }

    private void updateAutoRead(Channel channel) {
        // With epoll, Netty closes a channel that resumes reading after the end of its input.
        channel.config().setAutoRead(!paused && !awaitingBudget && !inputEnded);
    }

    @SuppressWarnings("deprecation") // Netty's allocators return only the deprecated type of handle.
    private final class FrameReadHandle extends RecvByteBufAllocator.DelegatingHandle
            implements RecvByteBufAllocator.ExtendedHandle {
        FrameReadHandle(RecvByteBufAllocator.Handle delegate) {
            super(delegate);
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            ByteBuf content = partialFrame == null || !inputs.isEmpty() ? null : partialFrame.getContent();
            ByteBuf target = content == null
                    ? null
                    : content.retainedSlice(content.writerIndex(), content.writableBytes())
                            .clear();
            readTarget = target;
            return target == null ? super.allocate(allocator) : target;
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier maybeMoreData) {
            return ((RecvByteBufAllocator.ExtendedHandle) delegate()).continueReading(maybeMoreData);
        }
    }
}
