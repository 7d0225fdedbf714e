package io.sitemirror.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.testbed.checker.EventId;
import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.PartitionHistory;
import io.sitemirror.testbed.checker.ViolationKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeds defects into the batches of a copy whose origin has the sequences 0 to 2. */
class FetchCursorTest {
    private static final int ORIGIN = 0;
    private static final int COPY = 1;
    private static final long PRODUCER_ID = 7;

    private final HistoryChecker checker = new HistoryChecker(List.of("north", "east"));
    private final PartitionHistory partition = checker.addPartition(ORIGIN, new TopicPartition("orders", 0), false);
    private final FetchCursor cursor = new FetchCursor(checker, partition, COPY, 0);
    private final Log copy = new Log();

    @BeforeEach
    void readOriginWithAnAbortedTransaction() {
        for (int sequence = 0; sequence < 3; sequence++) {
            partition.recordSend(sequence);
            partition.recordAcknowledgement(sequence, sequence, 0, 0);
        }
        Log origin = new Log();
        origin.appendTransaction(ControlRecordType.COMMIT, 0);
        origin.appendTransaction(ControlRecordType.ABORT, EventId.ABORTED);
        origin.appendTransaction(ControlRecordType.COMMIT, 1, 2);
        new FetchCursor(checker, partition, ORIGIN, 0).applyFetch(origin.fetchAll(), 0, BufferSupplier.NO_CACHING);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "lz4", "zstd"})
    void exactCopyHasNoViolation(String codec) {
        copy.appendBatch(codec, createRecords(0, 1, 2));
        assertThat(readCopyAndFinish()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "0 2, RECORD_MISSING",
        "0 1, RECORD_MISSING",
        "0 1 1 2, RECORD_DUPLICATED",
        "0 2 1, RECORD_REORDERED",
        "0 -1 1 2, ABORTED_RECORD_COPIED"
    })
    void wrongSequenceIsAViolation(String sequences, ViolationKind expectedKind) {
        copy.appendBatch(
                "none",
                createRecords(Arrays.stream(sequences.split(" "))
                        .mapToInt(Integer::parseInt)
                        .toArray()));
        assertThat(readCopyAndFinish()).containsKey(expectedKind);
    }

    @Test
    void changedValueIsAViolation() {
        SimpleRecord[] records = createRecords(0, 1, 2);
        records[1].value().put(EventId.SIZE + 1, (byte) 1);
        copy.appendBatch("none", records);
        assertThat(readCopyAndFinish()).containsKey(ViolationKind.RECORD_CORRUPTED);
    }

    @Test
    void abortedDuplicateIsAViolationOnlyForUncommittedReaders() {
        copy.appendTransaction(ControlRecordType.ABORT, 0);
        copy.appendTransaction(ControlRecordType.COMMIT, 0, 1, 2);
        assertThat(readCopyAndFinish()).containsOnlyKeys(ViolationKind.RECORD_DUPLICATED);
        assertThat(checker.getDuplicateCount(IsolationLevel.READ_UNCOMMITTED)).isOne();
        assertThat(checker.getDuplicateCount(IsolationLevel.READ_COMMITTED)).isZero();
    }

    @Test
    void recordThatIsOnlyInAnAbortedTransactionIsMissing() {
        copy.appendTransaction(ControlRecordType.COMMIT, 0, 1);
        copy.appendTransaction(ControlRecordType.ABORT, 2);
        assertThat(readCopyAndFinish()).containsOnlyKeys(ViolationKind.RECORD_MISSING);
    }

    @Test
    void openTransactionAtTheEndOfACopyIsAViolation() {
        copy.appendBatch("none", createRecords(0, 1, 2));
        copy.unstableOffsetCount = 1;
        assertThat(readCopyAndFinish()).containsOnlyKeys(ViolationKind.TRANSACTION_LEFT_OPEN);
    }

    @Test
    void batchWithAWrongChecksumEndsTheRun() {
        copy.appendBatch("none", createRecords(0, 1, 2));
        copy.bytes.put(copy.bytes.position() - 2, (byte) 1);
        assertThatThrownBy(this::readCopyAndFinish).isInstanceOf(CorruptRecordException.class);
    }

    @Test
    void unreadRecordsCountAsLagOnceTheReadIsOverdue() {
        assertThat(cursor.applyFetch(copy.fetchAll(), 100, BufferSupplier.NO_CACHING))
                .isTrue();
        copy.appendBatch("none", createRecords(0));
        assertThat(cursor.applyFetch(copy.fetchAll().setLastStableOffset(3), 1_100, BufferSupplier.NO_CACHING))
                .isFalse();
        assertThat(partition.getLagMs(COPY, 3_000)).isEqualTo(100);
        cursor.recordOverdueRead(2_000);
        assertThat(partition.getLagMs(COPY, 3_000)).isEqualTo(2_000);
    }

    private Map<ViolationKind, Long> readCopyAndFinish() {
        assertThat(cursor.applyFetch(copy.fetchAll(), 0, BufferSupplier.NO_CACHING))
                .isTrue();
        Map<ViolationKind, Long> violations = new EnumMap<>(ViolationKind.class);
        checker.finish(0).forEach(verdict -> violations.putAll(verdict.violations()));
        return violations;
    }

    private static SimpleRecord[] createRecords(int... sequences) {
        return Arrays.stream(sequences)
                .mapToObj(sequence -> {
                    byte[] value = new byte[2 * EventId.SIZE];
                    new EventId(0, sequence).writeTo(1, null, value, new Header[0]);
                    return new SimpleRecord(1, null, value);
                })
                .toArray(SimpleRecord[]::new);
    }

    private static final class Log {
        final ByteBuffer bytes = ByteBuffer.allocate(1 << 12);
        final List<AbortedTransaction> abortedTransactions = new ArrayList<>();
        long endOffset;
        int unstableOffsetCount;

        void appendBatch(String codec, SimpleRecord[] records) {
            bytes.put(MemoryRecords.withRecords(endOffset, Compression.of(codec).build(), records)
                    .buffer());
            endOffset += records.length;
        }

        void appendTransaction(ControlRecordType outcome, int... sequences) {
            if (outcome == ControlRecordType.ABORT) {
                abortedTransactions.add(
                        new AbortedTransaction().setProducerId(PRODUCER_ID).setFirstOffset(endOffset));
            }
            bytes.put(MemoryRecords.withTransactionalRecords(
                            endOffset,
                            Compression.NONE,
                            PRODUCER_ID,
                            (short) 0,
                            0,
                            RecordBatch.NO_PARTITION_LEADER_EPOCH,
                            createRecords(sequences))
                    .buffer());
            endOffset += sequences.length;
            MemoryRecords.writeEndTransactionalMarker(
                    bytes, endOffset++, 1, 0, PRODUCER_ID, (short) 0, new EndTransactionMarker(outcome, 0));
        }

        PartitionData fetchAll() {
            return new PartitionData()
                    .setRecords(MemoryRecords.readableRecords(bytes.duplicate().flip()))
                    .setAbortedTransactions(abortedTransactions)
                    .setLastStableOffset(endOffset)
                    .setHighWatermark(endOffset + unstableOffsetCount);
        }
    }
}
