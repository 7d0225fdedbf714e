package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BufferRecyclerTest {
    private static final int SIZE = 1 << 20;
    private static final byte MARK = 7;

    private final BufferRecycler buffers = new BufferRecycler();

    @Test
    void reusesAReleasedArrayOnceAndWithTheRequestedCapacity() {
        buffers.release(buffers.tryAllocate(SIZE).put(0, MARK).slice(100, 10));

        assertThat(buffers.tryAllocate(2 * SIZE).get(0)).isZero();
        ByteBuffer reused = buffers.tryAllocate(SIZE / 2);
        assertThat(reused.get(0)).isEqualTo(MARK);
        assertThat(reused.capacity()).isEqualTo(SIZE / 2);
        assertThat(buffers.tryAllocate(SIZE / 2).get(0)).isZero();
    }

    @Test
    void boundsTheFreeArrays() {
        allocateBuffers().forEach(buffer -> buffers.release(buffer.put(0, MARK)));

        assertThat(allocateBuffers())
                .filteredOn(buffer -> buffer.get(0) == MARK)
                .hasSizeBetween(1, 10);
    }

    private List<ByteBuffer> allocateBuffers() {
        return Stream.generate(() -> buffers.tryAllocate(SIZE)).limit(20).toList();
    }
}
