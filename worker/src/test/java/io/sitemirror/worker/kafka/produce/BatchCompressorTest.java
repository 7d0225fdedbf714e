package io.sitemirror.worker.kafka.produce;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.github.luben.zstd.ZstdCompressCtx;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.CompressionType;
import org.junit.jupiter.api.Test;

class BatchCompressorTest {
    @Test
    void failureClosesTheNativeZstdContext() throws ReflectiveOperationException {
        ThreadLocal<?> instance = (ThreadLocal<?>) readField("INSTANCE", null);
        ZstdCompressCtx context = (ZstdCompressCtx) readField("zstd", instance.get());
        ByteBuffer recordsWithoutArray = ByteBuffer.allocateDirect(10);

        assertThatIllegalStateException()
                .isThrownBy(() -> BatchCompressor.compressBatch(
                        recordsWithoutArray, CompressionType.ZSTD, ByteBuffer.allocate(100)));

        assertThatIllegalStateException()
                .isThrownBy(() -> context.compress(new byte[1]))
                .withMessageContaining("closed");
    }

    private static Object readField(String name, Object target) throws ReflectiveOperationException {
        Field field = BatchCompressor.class.getDeclaredField(name);
        field.setAccessible(true);
        return field.get(target);
    }
}
