package io.sitemirror.worker.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class BatchDecompressorTest {
    @Test
    void preservesRecordsAndOtherAttributes() {
        byte[] first = BatchDecompressor.decompressIfSmall(encodeBatch(1_000));
        byte[] second = BatchDecompressor.decompressIfSmall(encodeBatch(200_000));

        assertUncompressedBatch(first, 1_000);
        assertUncompressedBatch(second, 200_000);
    }

    @Test
    void returnsLargeAndMalformedBatchesUnchangedAndContinues() {
        byte[] large = encodeBatch(1_000_000);
        byte[] small = encodeBatch(1_000);
        byte[] truncated = Arrays.copyOf(small, small.length - 1);

        assertThat(BatchDecompressor.decompressIfSmall(large)).isSameAs(large);
        assertThat(BatchDecompressor.decompressIfSmall(truncated)).isSameAs(truncated);
        assertUncompressedBatch(BatchDecompressor.decompressIfSmall(small), 1_000);
    }

    private static byte[] encodeBatch(int valueSize) {
        return Utils.toArray(MemoryRecords.withTransactionalRecords(
                        40L,
                        Compression.zstd().build(),
                        5,
                        (short) 6,
                        7,
                        3,
                        new SimpleRecord(20, new byte[valueSize]),
                        new SimpleRecord(10, new byte[] {1}))
                .buffer());
    }

    private static void assertUncompressedBatch(byte[] bytes, int valueSize) {
        RecordBatch batch =
                MemoryRecords.readableRecords(ByteBuffer.wrap(bytes)).firstBatch();
        assertThat(batch.compressionType()).isEqualTo(CompressionType.NONE);
        assertThat(batch.isTransactional()).isTrue();
        assertThat(batch).extracting(record -> record.offset()).containsExactly(40L, 41L);
        assertThat(batch).extracting(record -> record.timestamp()).containsExactly(20L, 10L);
        assertThat(batch)
                .extracting(record -> record.value())
                .containsExactly(ByteBuffer.allocate(valueSize), ByteBuffer.wrap(new byte[] {1}));
    }
}
