package io.sitemirror.gateway.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class FrameTest {
    @Test
    void convertedBytesDelayOtherFramesUntilTheRelease() {
        MemoryBudget budget = new MemoryBudget(1_000);
        assertThat(budget.tryReserve(100)).isTrue();
        Frame frame = new Frame(Unpooled.buffer(100), budget, 100);

        frame.chargeBytes(2_000);
        assertThat(budget.tryReserve(100)).isFalse();

        frame.release();
        assertThat(budget.getUsedBytes()).isZero();
    }
}
