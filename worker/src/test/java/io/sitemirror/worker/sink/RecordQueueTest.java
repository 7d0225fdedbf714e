package io.sitemirror.worker.sink;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.MigrationConfig.AdoptionChoice;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.TestRecords;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.sink.status.FlowCounters;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.sink.tombstone.RepairBudget;
import io.sitemirror.worker.status.Problem;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordQueueTest {
    private static final Uuid TOPIC_ID = new Uuid(1, 1);

    private final SinkFixture fixture = new SinkFixture(new Random(1), 1, 1);
    private final PartitionProblems problems = new PartitionProblems(
            fixture.simulation, fixture.problems, new TopicIdPartition(Uuid.ONE_UUID, 0, SinkFixture.COPY));
    private final RecordQueue queue = new RecordQueue(
            new OriginPartition("north", "orders", 0),
            problems,
            new MissedTombstoneDetector(
                    fixture.simulation,
                    problems,
                    () -> CopySettings.create(
                            fixture.catalog.get().remoteTopics().get(SinkFixture.COPY),
                            true,
                            false,
                            StartPosition.EARLIEST,
                            AdoptionChoice.WAIT),
                    RepairBudget.createDefault()),
            new CopyHistories(fixture.syncs.createRecorder(null), new TopicPartition(SinkFixture.COPY, 0)),
            () -> new int[0],
            0,
            () -> {});
    private final List<String> events = new ArrayList<>();
    private final PartitionRecorder recorder = (PartitionRecorder) Proxy.newProxyInstance(
            PartitionRecorder.class.getClassLoader(),
            new Class<?>[] {PartitionRecorder.class},
            (proxy, method, arguments) -> arguments == null
                    ? OffsetMap.EMPTY
                    : events.add(method.getName() + " "
                            + (arguments[0] instanceof OriginPosition position
                                    ? position.offset()
                                    : arguments[2] + " at " + arguments[0])));

    @Test
    void recordsLossAndDivergenceBetweenTheirNeighboringRecords() {
        queue.onStart(createPosition(0));
        queue.onBlock(createBlock(0, 2));
        queue.onBlock(createBlock(2, 4));
        queue.onRecordsLost(4, createPosition(10));
        queue.onBlock(createBlock(10, 12));
        queue.onDivergence(12, createPosition(10));
        queue.resolveDivergence(queue.getUnresolvedDivergence().reported(), null, 10, 12);
        queue.onBlock(createBlock(10, 11));

        for (long copyOffset = 100; queue.advanceToRecords(recorder, false, gap -> true); ) {
            int recordCount = queue.selectRecords(1_000, false, null).getRecordCount();
            queue.acknowledgeRecords(recordCount, copyOffset, recorder, new FlowCounters());
            copyOffset += recordCount;
        }

        assertThat(events)
                .containsExactly(
                        "recordStart 0",
                        "recordAppend 0 at 100",
                        "recordAppend 2 at 101",
                        "recordProgress 4",
                        "recordLoss 10",
                        "recordAppend 10 at 102",
                        "recordProgress 12",
                        "recordStart 10",
                        "recordAppend 10 at 103",
                        "recordProgress 11");
        assertThat(fixture.problems.getProblems())
                .extracting(Problem::cause)
                .satisfiesExactlyInAnyOrder(
                        cause -> assertThat(cause).contains("deleted offsets 4 to 9"),
                        cause -> assertThat(cause).contains("lost offsets 10 to 11"));
    }

    @Test
    void keepsEntriesOnlyIfTheyStartAtResumePosition() {
        queue.seekTo(createPosition(5), null);
        queue.onBlock(createBlock(5, 6));

        queue.seekTo(createPosition(5), null);
        assertThat(queue.getSize()).isEqualTo(10);

        queue.seekTo(createPosition(6), null);
        assertThat(queue.isEmpty()).isTrue();
    }

    private static OriginPosition createPosition(long offset) {
        return new OriginPosition(TOPIC_ID, 0, offset);
    }

    private static RecordBlock createBlock(long recordOffset, long nextOffset) {
        return new RecordBlock(
                TestRecords.packRecords(List.of(new OriginRecord(recordOffset, 0, 1, null, null, new Header[0]))),
                "none",
                createPosition(nextOffset),
                nextOffset,
                10);
    }

    @ParameterizedTest
    @CsvSource({
        "100, gzip, 0, false, 1", "1000, gzip, 0, false, 1000", "1000, gzip, 0, true, 1000",
        "100, none, -5, false, 1", "1000, none, -5, false, 1000", "1000, none, -5, true, 1"
    })
    void mergesBatchesOnlyIfTheirBoundariesFormABacklog(
            int blockCount, String otherCodec, long timestamp, boolean compacted, int expectedCount) {
        for (int offset = 0; offset < blockCount; offset++) {
            queue.onBlock(new RecordBlock(
                    TestRecords.packRecords(List.of(new OriginRecord(offset, 0, timestamp, null, null, new Header[0]))),
                    offset % 2 == 0 ? "none" : otherCodec,
                    new OriginPosition(TOPIC_ID, 0, offset + 1),
                    blockCount,
                    0));
        }

        assertThat(queue.selectRecords(1_000_000, compacted, null).getRecordCount())
                .isEqualTo(expectedCount);
    }

    @Test
    void backlogKeepsTheCodecOfItsFirstRecord() {
        for (int offset = 0; offset < 1_000; offset++) {
            queue.onBlock(new RecordBlock(
                    TestRecords.packRecords(List.of(new OriginRecord(offset, 0, 0, null, null, new Header[0]))),
                    offset % 2 == 0 ? "none" : "gzip",
                    new OriginPosition(TOPIC_ID, 0, offset + 1),
                    1_000,
                    0));
        }

        ByteBuffer batch = queue.selectRecords(1_000_000, false, null)
                .createBatch(new ProducerIdentity("", 1, (short) 0), 0)
                .encodeBytes();

        String codec = MemoryRecords.readableRecords(batch).firstBatch().compressionType().name;
        expectFailure("codec-not-preserved", "gzip", () -> assertThat(codec).isEqualTo("none"));
    }
}
