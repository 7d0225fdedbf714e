package io.sitemirror.worker.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.junit.jupiter.api.Test;

class FetchedPartitionTest {
    @Test
    void refusesOversizeRecordBeforeAllocatingIt() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(new byte[DefaultRecordBatch.RECORD_BATCH_OVERHEAD]);
        try (DataOutputStream records = new DataOutputStream(new GZIPOutputStream(output))) {
            ByteUtils.writeVarint(2_000_000_000, records);
            records.write(new byte[100]);
        }
        ByteBuffer bytes = ByteBuffer.wrap(output.toByteArray());
        DefaultRecordBatch.writeHeader(
                bytes.duplicate(),
                0,
                0,
                bytes.remaining(),
                (byte) 2,
                CompressionType.GZIP,
                TimestampType.CREATE_TIME,
                0,
                0,
                -1,
                (short) -1,
                -1,
                false,
                false,
                false,
                0,
                1);

        LogBatch batch = fetchBatch(MemoryRecords.readableRecords(bytes));

        try (RecordIterator records = batch.records().get()) {
            assertThatThrownBy(records::readNext)
                    .isInstanceOf(RecordTooLargeException.class)
                    .hasMessageContaining("decodes to at least 2000000000 bytes");
        }
        assertThat(batch.readRecords()).isEmpty();
    }

    @Test
    void boundsTheDecodedSizeOfAWholeBatch() {
        SimpleRecord[] records =
                Collections.nCopies(100, new SimpleRecord(new byte[1 << 20])).toArray(SimpleRecord[]::new);

        assertThat(fetchBatch(MemoryRecords.withRecords(Compression.zstd().build(), records))
                        .readRecords())
                .hasSize(64);
    }

    private static LogBatch fetchBatch(MemoryRecords records) {
        LogPosition start = LogPosition.ofOffset(0);
        return new FetchedPartition(new PartitionData().setRecords(records), start, BufferSupplier.NO_CACHING)
                .createChunk(start)
                .batches()
                .get(0);
    }
}
