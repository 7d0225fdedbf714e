package io.sitemirror.gateway.transport;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** A received request or response without its length. Messages that were parsed from it can refer to its memory. */
public final class Frame {
    private final ByteBuf content;
    private final @Nullable MemoryBudget budget;

    /** {@code budget} has reserved the capacity of {@code content}, or is null. */
    Frame(ByteBuf content, @Nullable MemoryBudget budget) {
        this.content = content;
        this.budget = budget;
    }

    /** Creates a frame that no budget counts. */
    public Frame(ByteBuf content) {
        this(content, null);
    }

    ByteBuf getContent() {
        return content;
    }

    /** Must be called exactly once. */
    public void release() {
        if (budget != null) {
            budget.release(content.capacity());
        }
        content.release();
    }
}
