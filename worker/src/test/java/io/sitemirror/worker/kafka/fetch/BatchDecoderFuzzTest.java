package io.sitemirror.worker.kafka.fetch;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static io.sitemirror.worker.testing.Allocations.assertAllocatesAtMost;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.RawHeader;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.testing.Allocations;
import io.sitemirror.worker.testing.DecoderFuzzer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** The decoder and the builder agree with kafka-clients, and decoding allocates no more than its limit. */
public class BatchDecoderFuzzTest {
    private static final RecordSizeLimit LIMIT = new RecordSizeLimit(4 << 20);

    public static void fuzzerTestOneInput(int recordCount, byte @NotNull [] records) {
        ByteBuffer batch = ByteBuffer.allocate(ProduceBatch.HEADER_SIZE + records.length)
                .put(
                        encodeWithKafka(2, CompressionType.NONE, new SimpleRecord(new byte[0])),
                        0,
                        ProduceBatch.HEADER_SIZE)
                .put(records);
        batch.putInt(Long.BYTES, batch.capacity() - MemoryRecords.LOG_OVERHEAD)
                .putInt(DefaultRecordBatch.LAST_OFFSET_DELTA_OFFSET, recordCount - 1)
                .putInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET, recordCount);
        assertAllocatesAtMost(Allocations.MAX_FUZZ_BYTES, () -> {
            try {
                assertThat(decodeBatch(batch.array(), Long.MIN_VALUE)).hasSize(Math.max(0, recordCount));
            } catch (KafkaException e) {
                assertThat(e).hasMessageContaining("offset");
            }
        });
    }

    @Property(tries = 200)
    void decodesWhatKafkaEncodes(@ForAll long seed, @ForAll CompressionType codec) {
        SimpleRecord[] records = createRecords(new Random(seed));

        assertThat(decodeBatch(encodeWithKafka(2, codec, records), 1))
                .containsExactly(Arrays.copyOfRange(records, 1, records.length));
    }

    @Property(tries = 200)
    void buildsWhatKafkaDecodes(@ForAll long seed, @ForAll CompressionType codec) {
        SimpleRecord[] records = createRecords(new Random(seed));
        int capacity = 1 << (seed & 15);
        ByteBuffer buffer =
                (seed & 16) == 0 ? ByteBuffer.allocate(capacity + 3) : ByteBuffer.allocateDirect(capacity + 3);
        ProduceBatch.Builder builder = new ProduceBatch.Builder(
                new ProducerIdentity("", 1, (short) 0), 0, codec.name, buffer.slice(3, capacity));
        for (SimpleRecord record : records) {
            builder.addRecord(record.timestamp(), record.key(), record.value(), record.headers());
        }

        RecordBatch batch = MemoryRecords.readableRecords(builder.buildBytes()).firstBatch();

        batch.ensureValid();
        assertThat(batch.maxTimestamp())
                .isEqualTo(Arrays.stream(records)
                        .mapToLong(SimpleRecord::timestamp)
                        .max()
                        .orElseThrow());
        assertThat(batch)
                .extracting(record -> new SimpleRecord(
                        record.timestamp(),
                        record.key(),
                        record.value(),
                        Arrays.stream(record.headers()).map(RawHeader::of).toArray(Header[]::new)))
                .containsExactly(records);
    }

    @Property(tries = 200)
    void preservesAnyTimestampAndHeaderKey(@ForAll long first, @ForAll long second, @ForAll byte[] headerKey) {
        ProduceBatch.Builder builder = createBuilder(CompressionType.NONE);
        builder.addRecord(first, null, null, new Header[0]);
        builder.addRecord(second, null, null, new Header[] {new RawHeader(headerKey, null)});

        try (RecordIterator records =
                BatchDecoder.openBatch(Utils.toArray(builder.buildBytes()), 0, BufferSupplier.NO_CACHING, LIMIT)) {
            assertThat(records.readNext().timestamp()).isEqualTo(first);
            LogRecord record = records.readNext();
            assertThat(record.timestamp()).isEqualTo(second);
            assertThat(record.headers()).containsExactly(new RawHeader(headerKey, null));
        }
    }

    @Example
    void refusesManyEmptyHeadersBeforeAllocatingThem() {
        Header[] headers = new Header[1_000_000];
        Arrays.fill(headers, new RawHeader("", null));
        byte[] batch = encodeWithKafka(2, CompressionType.ZSTD, new SimpleRecord(0, new byte[0], null, headers));
        assertThatThrownBy(() -> decodeBatch(batch, 0)).isInstanceOf(RecordTooLargeException.class);

        assertAllocatesAtMost(
                LIMIT.maxSize(),
                () -> assertThatThrownBy(() -> decodeBatch(batch, 0)).hasMessageContaining("offset 0"));
    }

    @Property
    void skipsAnOversizeRecordBeforeTheFirstOffset(@ForAll CompressionType codec) {
        SimpleRecord small = new SimpleRecord(new byte[1]);

        assertThat(decodeBatch(encodeWithKafka(2, codec, new SimpleRecord(new byte[5 << 20]), small), 1))
                .containsExactly(small);
    }

    @Example
    void decodesARecordAboveTheLimitThatItsBrokerAccepts() {
        byte[] batch = encodeWithKafka(2, CompressionType.ZSTD, new SimpleRecord(new byte[5 << 20]));

        expectFailure(
                "oversize-record-stops-partition",
                "RecordTooLargeException",
                () -> assertThatCode(() -> decodeBatch(batch, 0)).doesNotThrowAnyException());
    }

    @Example
    void limitsAWholeBatchOfAnOldFormat() {
        SimpleRecord record = new SimpleRecord(7, new byte[3 << 20]);

        assertThat(decodeBatch(encodeWithKafka(1, CompressionType.GZIP, record), 0))
                .containsExactly(record);
        assertThatThrownBy(() -> decodeBatch(encodeWithKafka(1, CompressionType.GZIP, record, record), 0))
                .isInstanceOf(RecordTooLargeException.class);
    }

    @Example
    void refusesMutatedRecordsOnlyWithKafkaException() {
        byte[] batch = encodeWithKafka(2, CompressionType.NONE, createRecords(new Random(1)));

        DecoderFuzzer.fuzzDecoder(Arrays.copyOfRange(batch, ProduceBatch.HEADER_SIZE, batch.length), records -> {
            byte[] mutated = batch.clone();
            int size = Math.min(records.length, batch.length - ProduceBatch.HEADER_SIZE);
            System.arraycopy(records, 0, mutated, ProduceBatch.HEADER_SIZE, size);
            try {
                decodeBatch(mutated, 0);
            } catch (KafkaException e) {
                throw new IOException(e);
            }
        });
    }

    private static ProduceBatch.Builder createBuilder(CompressionType codec) {
        return new ProduceBatch.Builder(new ProducerIdentity("", 1, (short) 2), 3, codec.name, 0);
    }

    private static SimpleRecord[] createRecords(Random random) {
        return IntStream.rangeClosed(0, random.nextInt(8))
                .mapToObj(index -> new SimpleRecord(
                        (random.nextLong() >>> (1 + random.nextInt(63))) - 1,
                        createField(random),
                        createField(random),
                        IntStream.range(0, random.nextInt(3))
                                .mapToObj(keySize -> new RawHeader("é".repeat(keySize), createField(random)))
                                .toArray(Header[]::new)))
                .toArray(SimpleRecord[]::new);
    }

    private static byte[] createField(Random random) {
        byte[] field = new byte[random.nextInt(1 << random.nextInt(9))];
        random.nextBytes(field);
        return random.nextInt(4) == 0 ? null : field;
    }

    private static byte[] encodeWithKafka(int magic, CompressionType codec, SimpleRecord... records) {
        return Utils.toArray(
                MemoryRecords.withRecords((byte) magic, Compression.of(codec).build(), records)
                        .buffer());
    }

    private static List<SimpleRecord> decodeBatch(byte[] batch, long firstOffset) {
        List<SimpleRecord> result = new ArrayList<>();
        try (RecordIterator records = BatchDecoder.openBatch(batch, firstOffset, BufferSupplier.NO_CACHING, LIMIT)) {
            for (LogRecord record = records.readNext(); record != null; record = records.readNext()) {
                result.add(new SimpleRecord(record.timestamp(), record.key(), record.value(), record.headers()));
            }
        }
        return result;
    }

    @Example
    void assignsIncreasingOffsetsWithinTheBatchWhateverItsDeltas() {
        assertThat(decodeOffsets(2, 0, 0, 0)).containsExactly(0L, 1L, 2L);
        assertThat(decodeOffsets(2, 1, 2, 3)).containsExactly(0L, 1L, 2L);
        assertThat(decodeOffsets(2, 2, -1, 1)).containsExactly(0L, 1L, 2L);
        assertThat(decodeOffsets(4, 2, 5)).containsExactly(2L, 4L);
        assertThat(decodeOffsets(9, 1, 4, 8)).containsExactly(1L, 4L, 8L);
    }

    private static List<Long> decodeOffsets(int lastOffsetDelta, int... offsetDeltas) {
        SimpleRecord[] input = new SimpleRecord[offsetDeltas.length];
        Arrays.fill(input, new SimpleRecord(0, new byte[0]));
        ByteBuffer batch = ByteBuffer.wrap(encodeWithKafka(2, CompressionType.NONE, input))
                .putInt(DefaultRecordBatch.LAST_OFFSET_DELTA_OFFSET, lastOffsetDelta);
        int recordSize = (batch.capacity() - ProduceBatch.HEADER_SIZE) / input.length;
        for (int index = 0; index < input.length; index++) {
            // A record's size, attributes and timestamp delta take one byte each.
            ByteUtils.writeVarint(
                    offsetDeltas[index], batch.position(ProduceBatch.HEADER_SIZE + index * recordSize + 3));
        }
        List<Long> offsets = new ArrayList<>();
        try (RecordIterator records = BatchDecoder.openBatch(batch.array(), 0, BufferSupplier.NO_CACHING, LIMIT)) {
            for (LogRecord record = records.readNext(); record != null; record = records.readNext()) {
                offsets.add(record.offset());
            }
        }
        return offsets;
    }
}
