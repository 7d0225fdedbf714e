package io.sitemirror.worker.kafka.fetch;

import static io.sitemirror.worker.kafka.fetch.LogReaderFixture.TIMEOUT;
import static io.sitemirror.worker.kafka.fetch.LogReaderFixture.sendValues;
import static io.sitemirror.worker.testing.Waits.waitUntil;
import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.RawHeader;
import io.sitemirror.worker.kafka.fetch.LogReaderFixture.RecordingCursor;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.testing.EmbeddedKafka;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrokerLogReaderIT {
    private final LogReaderFixture fixture = new LogReaderFixture(EmbeddedKafka.getShared());

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void startsInsideABatchOfEachCodec(String codec) throws Exception {
        TopicIdPartition partition = fixture.createPartition(Map.of());
        try (Producer<String, String> producer = fixture.createProducer(Map.of("compression.type", codec))) {
            sendValues(producer, partition, "a", "b", "c");
            RecordingCursor cursor = fixture.openCursor(partition, 1);
            cursor.waitForEvents("1:b", "2:c");
            sendValues(producer, partition, "d");
            cursor.waitForEvents("1:b", "2:c", "3:d");
            assertThat(cursor.batches).extracting(LogBatch::codec).containsExactly(codec, codec);
        }
    }

    @Test
    void preservesNullsHeadersAndAppendTime() throws Exception {
        TopicIdPartition partition = fixture.createPartition(Map.of("message.timestamp.type", "LogAppendTime"));
        ProducerRecord<String, String> tombstone = new ProducerRecord<>(partition.topic(), 0, 5L, "", (String) null);
        tombstone.headers().add("flag", null).add("flag", new byte[0]);
        try (Producer<String, String> producer = fixture.createProducer(Map.of("linger.ms", 0))) {
            long appendTime = producer.send(tombstone).get().timestamp();
            RecordingCursor cursor = fixture.openCursor(partition, 0);
            cursor.waitForEvents("0:null");
            LogRecord record = cursor.records.element();
            assertThat(record.timestamp()).isEqualTo(appendTime).isNotEqualTo(5);
            assertThat(record.key().remaining()).isZero();
            assertThat(record.headers())
                    .containsExactly(new RawHeader("flag", null), new RawHeader("flag", new byte[0]));
        }
    }

    @Test
    void omitsAbortedAndOpenTransactionsOnlyWhenReadingCommitted() throws Exception {
        TopicIdPartition partition = fixture.createPartition(Map.of());
        RecordingCursor committed = fixture.openCursor(partition, 0);
        RecordingCursor uncommitted = fixture.openCursor(partition, LogPosition.ofOffset(0), READ_UNCOMMITTED);
        try (Producer<String, String> producer =
                fixture.createProducer(Map.of("transactional.id", partition.topic()))) {
            producer.initTransactions();
            producer.beginTransaction();
            sendValues(producer, partition, "aborted");
            fixture.sendValues(partition, "plain");
            producer.abortTransaction();
            producer.beginTransaction();
            sendValues(producer, partition, "open");

            uncommitted.waitForEvents("0:aborted", "1:plain", "2:ABORT_MARKER", "3:open");
            committed.waitForEvents("1:plain", "2:ABORT_MARKER");
            waitUntil(() -> assertThat(committed.lastChunk.highWatermark()).isEqualTo(4));
            assertThat(committed.lastChunk.lastStableOffset()).isEqualTo(3);
            assertThat(fixture.listOffset(partition.topicPartition(), LogReader.LATEST_TIMESTAMP, READ_COMMITTED))
                    .succeedsWithin(TIMEOUT)
                    .isEqualTo(3L);
            producer.commitTransaction();
        }
        String[] expected = {"1:plain", "2:ABORT_MARKER", "3:open", "4:COMMIT_MARKER"};
        committed.waitForEvents(expected);
        fixture.openCursor(partition, 0).waitForEvents(expected);
    }

    @Test
    void deliversEachRecordOnceToCursorsThatJoinAndPause() throws Exception {
        TopicIdPartition partition = fixture.createPartition(Map.of());
        List<RecordingCursor> cursors = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            if (index % 30 == 0) {
                cursors.add(fixture.openCursor(partition, 0));
            }
            LogCursor cursor = cursors.get(index % cursors.size()).cursor;
            fixture.runOnLoop(index % 7 == 0 ? cursor::pause : cursor::resume);
            fixture.sendValues(partition, "v" + index);
        }
        for (RecordingCursor cursor : cursors) {
            fixture.runOnLoop(cursor.cursor::resume);
            cursor.waitForEvents(IntStream.range(0, 300)
                    .mapToObj(index -> index + ":v" + index)
                    .toArray(String[]::new));
        }
    }

    @Test
    void advancesCaughtUpTimeOnlyForCursorsThatReceivedEverything() throws Exception {
        TopicIdPartition partition = fixture.createPartition(Map.of());
        fixture.sendValues(partition, "a");
        RecordingCursor active = fixture.openCursor(partition, 0);
        RecordingCursor paused = fixture.openCursor(partition, 0);
        RecordingCursor cancelled = fixture.openCursor(partition, 0);
        paused.waitForEvents("0:a");
        cancelled.waitForEvents("0:a");
        fixture.runOnLoop(paused.cursor::pause);
        fixture.runOnLoop(cancelled.cursor::cancel);

        fixture.sendValues(partition, "b");
        long appendedNanos = System.nanoTime();

        waitUntil(() ->
                assertThat(fixture.callOnLoop(active.cursor::getCaughtUpNanos)).isGreaterThan(appendedNanos));
        assertThat(active.events).containsExactly("0:a", "1:b");
        assertThat(fixture.callOnLoop(paused.cursor::getCaughtUpNanos)).isLessThan(appendedNanos);
        assertThat(paused.events).containsExactly("0:a");
        assertThat(cancelled.events).containsExactly("0:a");
    }

    @Test
    void readsBatchesLargerThanAResponseFromSeveralPartitions() throws Exception {
        String value = "x".repeat(3 << 20);
        List<RecordingCursor> cursors = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            TopicIdPartition partition = fixture.createPartition(Map.of("max.message.bytes", "8000000"));
            cursors.add(fixture.openCursor(partition, 0));
            fixture.sendValues(partition, "a", value, "b");
            cursors.add(fixture.openCursor(partition, 0));
        }
        cursors.forEach(cursor -> cursor.waitForEvents("0:a", "1:" + value, "2:b"));
    }

    @Test
    void reportsDeletedRecordsAndContinuesAtTheLogStart() throws Exception {
        TopicIdPartition partition = fixture.createPartition(Map.of());
        fixture.sendValues(partition, "a", "b", "c", "d");
        fixture.admin
                .deleteRecords(Map.of(partition.topicPartition(), RecordsToDelete.beforeOffset(3)))
                .all()
                .get();

        fixture.openCursor(partition, new LogPosition(0, 1), READ_COMMITTED).waitForEvents("deleted 1 to 3", "3:d");
        fixture.openCursor(partition, new LogPosition(0, 3), READ_COMMITTED).waitForEvents("3:d");
    }

    @ParameterizedTest
    @ValueSource(ints = {LogReader.UNKNOWN_EPOCH, 0})
    void rewindsAPositionBeyondTheLogEnd(int leaderEpoch) throws Exception {
        TopicIdPartition partition = fixture.createPartition(Map.of());
        fixture.sendValues(partition, "a", "b");
        RecordingCursor cursor = fixture.openCursor(partition, new LogPosition(leaderEpoch, 5), READ_COMMITTED);
        cursor.waitForEvents("truncated 5 to 2");
        fixture.sendValues(partition, "c");
        cursor.waitForEvents("truncated 5 to 2", "2:c");
    }

    @Test
    void neverCreatesOrReadsAnotherIncarnationOfItsTopic() throws Exception {
        TopicIdPartition original = fixture.createPartition(Map.of());
        fixture.sendValues(original, "old");
        RecordingCursor cursor = fixture.openCursor(new TopicIdPartition(Uuid.ZERO_UUID, original.topicPartition()), 0);
        cursor.waitForEvents("0:old");

        fixture.admin.deleteTopics(List.of(original.topic())).all().get();
        waitUntil(() -> assertThat(cursor.errors).hasSizeGreaterThan(2));
        assertThat(fixture.admin.listTopics().names().get()).doesNotContain(original.topic());
        TopicIdPartition recreated = fixture.createTopic(new NewTopic(original.topic(), 1, (short) 1));
        try (Producer<String, String> producer = fixture.createProducer(Map.of())) {
            waitUntil(() -> assertThat(cursor.errors)
                    .anySatisfy(error -> assertThat(error)
                            .isInstanceOf(UnknownTopicIdException.class)
                            .hasMessageContaining(recreated.topicId().toString())));
            sendValues(producer, recreated, "a", "b");
        }

        fixture.openCursor(recreated, 0).waitForEvents("0:a", "1:b");
        assertThat(cursor.events).containsExactly("0:old");
    }

    @Test
    void answersConcurrentLookupsForOnePartition() throws Exception {
        TopicIdPartition partition = fixture.createPartition(Map.of("retention.ms", "-1"));
        try (Producer<String, String> producer = fixture.createProducer(Map.of("linger.ms", 0))) {
            for (long timestamp : List.of(100L, 200L, 300L)) {
                producer.send(new ProducerRecord<>(partition.topic(), 0, timestamp, "key", "value"))
                        .get();
            }
        }
        List<CompletableFuture<Long>> offsets = Stream.of(
                        LogReader.EARLIEST_TIMESTAMP, LogReader.LATEST_TIMESTAMP, 150L, 301L)
                .map(timestamp -> fixture.listOffset(partition.topicPartition(), timestamp, READ_UNCOMMITTED))
                .toList();
        CompletableFuture<LogPosition> epochEnd = new CompletableFuture<>();
        fixture.runOnLoop(
                () -> fixture.reader.findEpochEnd(partition.topicPartition(), 0, epochEnd::complete, error -> {}));

        waitUntil(() ->
                assertThat(offsets).extracting(offset -> offset.getNow(null)).containsExactly(0L, 3L, 1L, -1L));
        assertThat(epochEnd).succeedsWithin(TIMEOUT).isEqualTo(new LogPosition(0, 3));
    }

    @Test
    void returnsNoOffsetOfAnotherTopicWithTheSameName() throws Exception {
        TopicIdPartition deleted = fixture.createPartition(Map.of());
        assertThat(findEndOffset(deleted)).succeedsWithin(TIMEOUT).isEqualTo(0L);
        fixture.admin.deleteTopics(List.of(deleted.topic())).all().get();
        TopicIdPartition recreated = fixture.createTopic(new NewTopic(deleted.topic(), 1, (short) 1));
        fixture.sendValues(recreated, "a", "b");

        // The reader's metadata still has the deleted topic's ID.
        assertThat(findEndOffset(deleted))
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withCauseInstanceOf(UnknownTopicIdException.class);
        assertThat(findEndOffset(recreated)).succeedsWithin(TIMEOUT).isEqualTo(2L);
    }

    private CompletableFuture<Long> findEndOffset(TopicIdPartition partition) {
        CompletableFuture<Long> result = new CompletableFuture<>();
        return fixture.callOnLoop(() -> {
            Cancellable lookup = fixture.reader.listOffsetByTopicId(
                    partition,
                    LogReader.LATEST_TIMESTAMP,
                    READ_COMMITTED,
                    result::complete,
                    result::completeExceptionally);
            return result.whenComplete((offset, error) -> lookup.cancel());
        });
    }
}
