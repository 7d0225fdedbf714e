package io.sitemirror.testbed.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;

/** A checker with one written partition and one group at North, whose history a test scripts event by event. */
final class ScriptedHistory {
    static final int NORTH = 0;
    static final int EAST = 1;
    static final int HARBOR = 2;

    /** The offset of the first record of each copy, so that untranslated offsets are wrong. */
    static final int COPY_START = 100;

    final HistoryChecker checker = new HistoryChecker(List.of("north", "east", "harbor"));
    final PartitionHistory partition;
    final PartitionHistory otherNorthPartition;
    final PartitionHistory eastPartition;
    final GroupHistory group;
    final MeasurementWindow window;
    int nowMs = 1_000;

    private final long[] endOffsets = {0, COPY_START, COPY_START};
    private int writtenCount;

    ScriptedHistory(boolean compacted) {
        partition = checker.addPartition(NORTH, new TopicPartition("orders", 0), compacted);
        otherNorthPartition = checker.addPartition(NORTH, new TopicPartition("orders", 1), compacted);
        eastPartition = checker.addPartition(EAST, new TopicPartition("orders", 0), compacted);
        group = checker.addGroup("billing", NORTH, List.of(partition));
        window = checker.startWindow();
    }

    static ConsumerRecord<byte[], byte[]> createRecord(
            long offset, long timestamp, byte[] key, byte[] value, Header... headers) {
        return new ConsumerRecord<>(
                "any",
                0,
                offset,
                timestamp,
                TimestampType.CREATE_TIME,
                0,
                0,
                key,
                value,
                new RecordHeaders(headers),
                Optional.empty());
    }

    static ConsumerRecord<byte[], byte[]> createRecord(long offset, EventId id) {
        byte[] key = "key".getBytes(UTF_8);
        byte[] value = new byte[EventId.SIZE];
        id.writeTo(1, key, value, new Header[0]);
        return createRecord(offset, 1, key, value);
    }

    void writeRecords(int recordCount) {
        for (int count = 0; count < recordCount; count++, writtenCount++) {
            partition.recordSend(writtenCount);
            partition.recordAcknowledgement(writtenCount, writtenCount, nowMs, nowMs);
            appendRecords(NORTH, writtenCount);
        }
    }

    void writeAndCopyRecords(int recordCount) {
        int[] sequences =
                IntStream.range(writtenCount, writtenCount + recordCount).toArray();
        writeRecords(recordCount);
        appendRecords(EAST, sequences);
        appendRecords(HARBOR, sequences);
    }

    void appendRecords(int site, int... sequences) {
        for (int sequence : sequences) {
            appendRecord(site, new EventId(partition.getId(), sequence));
        }
    }

    void appendRecord(int site, EventId id) {
        ConsumerRecord<byte[], byte[]> record = createRecord(endOffsets[site]++, id);
        checker.recordRead(partition, site, IsolationLevel.READ_COMMITTED, record, nowMs);
        if (site != NORTH) {
            checker.recordRead(partition, site, IsolationLevel.READ_UNCOMMITTED, record, nowMs);
        }
    }

    void commitPosition(int recordCount) {
        int[] recordCounts = {recordCount};
        group.recordCommit(recordCounts);
        group.recordAcknowledgement(group.getSite(), recordCounts, nowMs);
    }

    void observeOffset(int site, long offset) {
        group.recordObservation(site, new long[] {offset}, nowMs, nowMs);
    }

    void observeTranslations(int recordCount) {
        observeOffset(EAST, COPY_START + recordCount);
        observeOffset(HARBOR, COPY_START + recordCount);
    }

    MoveStatistics moveGroup(int site, long offset) {
        MoveStatistics move = new MoveStatistics();
        group.recordMove(site, new long[] {offset}, move, nowMs);
        return move;
    }

    Map<ViolationKind, Long> finishRun() {
        Map<ViolationKind, Long> violations = new EnumMap<>(ViolationKind.class);
        checker.finish(nowMs).forEach(verdict -> violations.putAll(verdict.violations()));
        return violations;
    }
}
