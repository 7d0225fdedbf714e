package io.sitemirror.gateway.log;

import static io.sitemirror.gateway.testing.SimulatedLog.toPosition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import io.sitemirror.client.OriginHeader;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.gateway.testing.SimulatedLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FetchCursorTest {
    @Property(tries = 300)
    void consumerReceivesEachRecordFromItsPositionOnce(@ForAll long seed) {
        Random random = new Random(seed);
        SimulatedLog simulated = RandomLogs.createLog(random);
        long startPosition = RandomLogs.selectPosition(random, simulated);
        FetchCursor cursor = openCursor(simulated, startPosition);
        List<Long> offsets = new ArrayList<>();
        for (int count = 0; count < 200 && cursor.getLocalOffset() < simulated.getEndOffset(); count++) {
            offsets.addAll(fetchOffsets(simulated, cursor, random.nextInt(1 << random.nextInt(16))));
            // As after a reconnection to another gateway.
            cursor = random.nextInt(5) == 0 ? openCursor(simulated, cursor.getPosition()) : cursor;
        }
        List<Long> expectedOffsets = simulated.listEntries().stream()
                .map(SimulatedLog.Entry::virtualOffset)
                .filter(offset -> offset >= startPosition)
                .toList();
        assertThat(offsets).isEqualTo(expectedOffsets);
    }

    @Test
    void positionBeyondTheCopyWaitsForItsRecord() {
        SimulatedLog simulated = new SimulatedLog(true);
        FetchCursor cursor = openCursor(simulated, toPosition(13));
        simulated.appendCopies(0, 0, 10);
        assertThat(fetchOffsets(simulated, cursor)).isEmpty();
        simulated.appendCopies(0, 10, 5);
        assertThat(fetchOffsets(simulated, cursor)).containsExactly(toPosition(13), toPosition(14));
    }

    @Test
    void patchesConsecutiveBatchesInPlace() {
        SimulatedLog simulated = new SimulatedLog(true);
        simulated.setReadBytes(10_000);
        FetchCursor cursor = openCursor(simulated, 0);
        simulated.appendMarker(SimulatedLog.SINK_PRODUCER_ID);
        simulated.appendCopies(0, 100, 5);
        simulated.appendCopies(0, 107, 5);
        FetchedPartition local = simulated.fetchPartition(0);
        FetchedPartition result = new FetchedPartition();
        cursor.rewritePartition(local, result, new ResponseLimit(Integer.MAX_VALUE));
        assertThat(result.records.array()).isSameAs(local.records.array());
        assertThat(result.highWatermark).isEqualTo(toPosition(112));
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void rebuiltBatchKeepsItsCodecAndAboutItsSize(CompressionType codec) {
        SimulatedLog simulated = new SimulatedLog(true);
        FetchCursor cursor = openCursor(simulated, 0);
        simulated.appendCopies(
                codec,
                SimulatedLog.SINK_PRODUCER_ID,
                LongStream.range(0, 1_000)
                        .mapToObj(index -> new OriginHeader(SimulatedLog.getTopicId(0), 0, index + index / 50))
                        .toList());
        FetchedPartition local = simulated.fetchPartition(0);
        FetchedPartition result = new FetchedPartition();
        cursor.rewritePartition(local, result, new ResponseLimit(Integer.MAX_VALUE));
        MemoryRecords records = MemoryRecords.readableRecords(result.records);
        assertThat(records.records()).hasSize(1_000);
        assertThat(records.sizeInBytes()).isLessThan(local.records.limit() * 11 / 10);
        assertThat(records.batches()).extracting(RecordBatch::compressionType).containsExactly(codec);
        if (codec == CompressionType.ZSTD) {
            byte[] frame = Utils.toArray(
                    result.records, RecordBatches.HEADER_BYTES, records.sizeInBytes() - RecordBatches.HEADER_BYTES);
            assertThat(Zstd.getFrameContentSize(frame)).isPositive();
        }
    }

    @Test
    void batchesBeyondTheLimitAreLeftForTheNextFetch() {
        SimulatedLog simulated = new SimulatedLog(true);
        simulated.setReadBytes(10_000);
        FetchCursor cursor = openCursor(simulated, 0);
        simulated.appendCopies(0, 0, 1);
        simulated.appendCopies(
                CompressionType.ZSTD,
                SimulatedLog.SINK_PRODUCER_ID,
                List.of(
                        new OriginHeader(SimulatedLog.getTopicId(0), 0, 1),
                        new OriginHeader(SimulatedLog.getTopicId(0), 0, 3)));
        simulated.appendCopies(0, 4, 1);
        assertThat(fetchOffsets(simulated, cursor, 1)).containsExactly(toPosition(0));
        assertThat(fetchOffsets(simulated, cursor, 1)).containsExactly(toPosition(1), toPosition(3));
        assertThat(fetchOffsets(simulated, cursor, 1)).containsExactly(toPosition(4));
    }

    @Test
    void stopsAtOffsetsThatAnOriginHasReused() {
        SimulatedLog simulated = new SimulatedLog(true);
        simulated.setReadBytes(10_000);
        FetchCursor cursor = openCursor(simulated, 0);
        simulated.appendCopies(0, 0, 3);
        simulated.appendCopies(0, 1, 5);
        assertThat(fetchOffsets(simulated, cursor)).containsExactly(toPosition(0), toPosition(1), toPosition(2));
        assertThatThrownBy(() -> fetchOffsets(simulated, cursor))
                .hasMessageContaining("Offset 3 of north.orders-0")
                .hasMessageContaining("below");
    }

    @Test
    void stopsAtAHeaderWhoseWriterIsUnknown() {
        SimulatedLog simulated = new SimulatedLog(true);
        FetchCursor cursor = openCursor(simulated, 0);
        simulated.appendCopies(
                CompressionType.NONE, 99, List.of(new OriginHeader(SimulatedLog.getTopicId(0), 0, 5_000)));
        assertThatThrownBy(() -> fetchOffsets(simulated, cursor)).hasMessageContaining("producer ID 99");
    }

    @Test
    void omitsRecordsThatNoWorkerCanHaveWritten() {
        SimulatedLog simulated = new SimulatedLog(true);
        simulated.setReadBytes(10_000);
        FetchCursor cursor = openCursor(simulated, 0);
        simulated.appendCopies(0, 0, 1);
        simulated.appendCopies(
                CompressionType.NONE, -1, List.of(new OriginHeader(SimulatedLog.getTopicId(0), 0, 5_000)));
        simulated.appendRecords(2, 99);
        simulated.appendCopies(0, 1, 1);
        assertThat(fetchOffsets(simulated, cursor)).containsExactly(toPosition(0), toPosition(1));
    }

    @Test
    void markerFollowsABatchWhoseRetainedPartIsCompacted() {
        SimulatedLog simulated = new SimulatedLog(true);
        simulated.setReadBytes(10_000);
        simulated.appendCopies(
                CompressionType.NONE,
                SimulatedLog.SINK_PRODUCER_ID,
                Arrays.asList(new OriginHeader(SimulatedLog.getTopicId(0), 0, 0), null));
        simulated.appendMarker(SimulatedLog.SINK_PRODUCER_ID);
        simulated.appendCopies(0, 2, 1);
        simulated.deleteRecords(1);
        assertThat(fetchOffsets(simulated, openCursor(simulated, 0))).containsExactly(toPosition(2));
    }

    @Test
    void trustsAProducerAfterItsMarker() {
        SimulatedLog simulated = new SimulatedLog(true);
        FetchCursor cursor = openCursor(simulated, 0);
        simulated.appendMarker(99);
        simulated.appendCopies(CompressionType.NONE, 99, List.of(new OriginHeader(SimulatedLog.getTopicId(0), 0, 5)));
        assertThat(fetchOffsets(simulated, cursor)).containsExactly(toPosition(5));
    }

    @Test
    void stopsAtAnUnknownIncarnation() {
        SimulatedLog simulated = new SimulatedLog(true);
        FetchCursor cursor = openCursor(simulated, 0);
        simulated.appendCopies(
                CompressionType.NONE, SimulatedLog.SINK_PRODUCER_ID, List.of(new OriginHeader(new Uuid(2, 0), 0, 0)));
        assertThatThrownBy(() -> fetchOffsets(simulated, cursor)).hasMessageContaining("no history");
    }

    @Property(tries = 300)
    void corruptCopyIsNeverGivenAValidChecksum(@ForAll long seed) {
        Random random = new Random(seed);
        SimulatedLog simulated = new SimulatedLog(true);
        FetchCursor cursor = openCursor(simulated, 0);
        simulated.appendCopies(
                CompressionType.NONE,
                SimulatedLog.SINK_PRODUCER_ID,
                List.of(
                        new OriginHeader(SimulatedLog.getTopicId(0), 0, 0),
                        new OriginHeader(SimulatedLog.getTopicId(0), 0, 5)));
        FetchedPartition local = simulated.fetchPartition(0);
        ByteBuffer bytes = local.records;
        int index = random.nextInt(RecordBatches.HEADER_BYTES, bytes.limit());
        bytes.put(index, (byte) (bytes.get(index) + random.nextInt(1, 256)));
        assertThatThrownBy(() ->
                        cursor.rewritePartition(local, new FetchedPartition(), new ResponseLimit(Integer.MAX_VALUE)))
                .hasMessageContaining("checksum");
    }

    @Test
    void abortedTransactionsStartAtTheirVirtualOffsets() {
        SimulatedLog simulated = new SimulatedLog(false);
        simulated.setReadBytes(10_000);
        simulated.appendRecords(4);
        simulated.appendRecords(4);
        simulated.electLeader();
        simulated.appendRecords(4);
        FetchedPartition local = simulated.fetchPartition(4);
        local.abortedTransactions = List.of(createTransaction(2, 8), createTransaction(3, 12), createTransaction(1, 0));
        FetchedPartition result = new FetchedPartition();
        openCursor(simulated, toPosition(4)).rewritePartition(local, result, new ResponseLimit(Integer.MAX_VALUE));
        assertThat(result.abortedTransactions)
                .containsExactly(
                        createTransaction(1, toPosition(4)),
                        createTransaction(2, VirtualOffsets.encodeOffset(0, 1, 8)));
    }

    private static AbortedTransaction createTransaction(long producerId, long firstOffset) {
        return new AbortedTransaction().setProducerId(producerId).setFirstOffset(firstOffset);
    }

    private static FetchCursor openCursor(SimulatedLog simulated, long position) {
        PartitionLog log = simulated.openLog();
        return new FetchCursor(
                log,
                position,
                new SearchingLookup(simulated).findLocalPosition(log, position).join());
    }

    private static List<Long> fetchOffsets(SimulatedLog simulated, FetchCursor cursor) {
        return fetchOffsets(simulated, cursor, Integer.MAX_VALUE);
    }

    /** Reads one response with Kafka's decoder, as a consumer does. */
    private static List<Long> fetchOffsets(SimulatedLog simulated, FetchCursor cursor, int maxBytes) {
        long position = cursor.getPosition();
        FetchedPartition result = new FetchedPartition();
        cursor.rewritePartition(simulated.fetchPartition(cursor.getLocalOffset()), result, new ResponseLimit(maxBytes));
        List<Long> offsets = new ArrayList<>();
        for (RecordBatch batch : MemoryRecords.readableRecords(result.records).batches()) {
            batch.ensureValid();
            assertThat(batch.isControlBatch()).isFalse();
            assertThat(batch.partitionLeaderEpoch()).isEqualTo(-1);
            for (var record : batch) {
                assertThat(Utils.utf8(record.value())).isEqualTo(Long.toString(record.offset()));
                assertThat(record.timestamp()).isEqualTo(record.offset() % 1_000);
                if (record.offset() >= position) {
                    offsets.add(record.offset());
                }
            }
            position = batch.nextOffset();
        }
        assertThat(cursor.getPosition()).isEqualTo(position);
        return offsets;
    }
}
