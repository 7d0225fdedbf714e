package io.sitemirror.gateway.transport;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** A received request or response without its length. Messages that were parsed from it can refer to its memory. */
public final class Frame {
    private final ByteBuf content;
    private final @Nullable MemoryBudget budget;
    private long reservedBytes;

    Frame(ByteBuf content, @Nullable MemoryBudget budget, long reservedBytes) {
        this.content = content;
        this.budget = budget;
        this.reservedBytes = reservedBytes;
    }

    /** Creates a frame that no budget counts. */
    public Frame(ByteBuf content) {
        this(content, null, 0);
    }

    ByteBuf getContent() {
        return content;
    }

    /** Charges the budget, until {@link #release}, with {@code bytes} that were allocated to convert this frame. */
    public void chargeBytes(long bytes) {
        if (budget != null && bytes > 0) {
            budget.reserve(bytes);
            reservedBytes += bytes;
        }
    }

    /** Returns whether this frame holds a part of a budget for which other messages can be waiting. */
    boolean holdsScarceMemory() {
        return budget != null && reservedBytes > 0 && !budget.hasRoomForLargeMessage();
    }

    /** Must be called exactly once. */
    public void release() {
        if (budget != null && reservedBytes > 0) {
            budget.release(reservedBytes);
        }
        content.release();
    }
}
