package io.sitemirror.worker.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.feed.TestRecords;
import io.sitemirror.worker.kafka.ProducerIdentity;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProduceBatchTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 63, 64, 10_000})
    void boundsTheEncodedSizeByTheDataSize(int size) {
        ByteBuffer field = ByteBuffer.allocate(size);
        Header[] headers = new Header[size];
        Arrays.fill(headers, ProduceBatch.createHeader("k".repeat(size), field.array()));

        assertThat(ProduceBatch.getMaxRecordSize(2 * size * (1 + headers.length), headers.length))
                .isGreaterThanOrEqualTo(TestRecords.getEncodedSize(field, field, headers));
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void encodesConsecutiveBatchesThatKafkaDecodesIndependently(String codec) {
        Random random = new Random(1);
        for (int valueSize : new int[] {0, 1_000, 1_000, 65_536, 300_000, 10}) {
            byte[] value = new byte[valueSize];
            random.nextBytes(value);
            Arrays.fill(value, 0, valueSize / 2, (byte) 7);
            ProduceBatch.Builder builder =
                    new ProduceBatch.Builder(new ProducerIdentity("id", 5, (short) 6), 7, codec, 100);
            builder.addRecord(20, null, ByteBuffer.wrap(value), new Header[0]);
            builder.addRecord(10, null, null, new Header[0]);

            RecordBatch batch =
                    MemoryRecords.readableRecords(builder.build().encodeBytes()).firstBatch();

            assertThat(batch.isValid()).isTrue();
            assertThat(batch.compressionType().name).isEqualTo(codec);
            assertThat(List.<Number>of(batch.producerId(), batch.producerEpoch(), batch.lastSequence()))
                    .containsExactly(5L, (short) 6, 8);
            assertThat(batch).extracting(record -> record.timestamp()).containsExactly(20L, 10L);
            assertThat(batch).extracting(record -> record.value()).containsExactly(ByteBuffer.wrap(value), null);
        }
    }
}
