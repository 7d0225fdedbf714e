package io.sitemirror.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sitemirror.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The copy has offsets 0 to 99. The group's position was clamped to 20, and it has processed the records below 80. */
class ProcessedRecordFilterTest {
    private static final TopicPartition PARTITION = new TopicPartition("north.orders", 0);
    private static final Uuid TOPIC_ID = new Uuid(1, 2);
    private static final long ORIGIN_BASE_OFFSET = 1_000;
    private static final OriginPosition UNCLAMPED = new OriginPosition(TOPIC_ID, 5, ORIGIN_BASE_OFFSET + 80);

    private final TreeMap<Long, ConsumerRecord<String, String>> log = new TreeMap<>();
    private Map<TopicPartition, ClampedPosition> positions = Map.of(PARTITION, new ClampedPosition(UNCLAMPED, 20));
    private OffsetAndMetadata commit = new OffsetAndMetadata(20);
    private final NavigableSet<Long> replacedOffsets = new TreeSet<>();
    private Optional<ClampedPosition> deletedPosition = Optional.empty();
    private long replayEnd;
    private long nowNanos;
    private int lookupCount;
    private boolean unavailable;
    private int writeTimeoutCount;
    private boolean writeDenied;
    private ProcessedRecordFilter filter;

    @BeforeEach
    void createLogAndConsumer() {
        for (long offset = 0; offset < 100; offset++) {
            putRecord(offset, new OriginHeader(TOPIC_ID, 5, ORIGIN_BASE_OFFSET + offset));
        }
        restartConsumer();
    }

    @Test
    void dropsExactlyTheProcessedRecords() {
        assertThat(countDropped(20, 50)).isEqualTo(30);
        assertThat(countDropped(50, 90)).isEqualTo(30);
        assertThat(countDropped(90, 100)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"10, 70", "15, 65", "9, 0", "11, 0"})
    void dropsFromAnOffsetThatAWorkerAdvancedAfterTheConsumerFetchedIt(long startOffset, int expectedCount) {
        replacedOffsets.addAll(List.of(10L, 15L));

        assertThat(countDropped(startOffset, 100)).isEqualTo(expectedCount);
    }

    @Test
    void deliversAfterASeekToAnOffsetThatTheGroupHasLeft() {
        replacedOffsets.add(10L);
        commitFetchPosition(20);

        assertThat(countDropped(10, 100)).isZero();
    }

    /** The position is deleted after the exact translation, or after a rewind at another site to that offset. */
    @ParameterizedTest
    @CsvSource({"20, 80, 60", "10, 80, 70", "21, 80, 0", "20, 60, 40", "10, 15, 0"})
    void dropsUpToATranslationThatOvertookAnIdleConsumer(long startOffset, long translatedOffset, int expectedCount) {
        replacedOffsets.add(10L);
        deletePosition(translatedOffset);

        assertThat(countDropped(startOffset, 50) + countDropped(50, 100)).isEqualTo(expectedCount);
    }

    @Test
    void continuesUpToATranslationThatOvertookADroppingConsumer() {
        assertThat(countDropped(20, 50)).isEqualTo(30);
        deletePosition(80);

        assertThat(countDropped(50, 100)).isEqualTo(30);
        assertThat(countDropped(20, 100)).as("after a seek").isZero();
    }

    @Test
    void stopsDroppingAfterARewindThatIsNotTranslatedUnderTheConsumer() {
        countDropped(20, 50);
        deletePosition(20);
        commitFetchPosition(50);

        assertThat(countDropped(50, 100)).isZero();
    }

    /** A clamped translation is committed after its position is stored, and an exact one before that is deleted. */
    @ParameterizedTest
    @CsvSource({"40, 20, 60", "20, 80, 60", "20, 60, 40", "40, 30, 0"})
    void dropsWhileATranslationIsInProgress(long storedOffset, long committedOffset, int expectedCount) {
        replacedOffsets.add(20L);
        positions = Map.of(PARTITION, new ClampedPosition(UNCLAMPED, storedOffset));
        commit = new OffsetAndMetadata(committedOffset);

        assertThat(countDropped(20, 100)).isEqualTo(expectedCount);
    }

    @Test
    void returnsNoNextOffsetThatWouldRewindATranslation() {
        assumeTrue(ProcessedRecordInterceptor.HAS_NEXT_OFFSETS);
        deletePosition(80);
        var interceptor = new ProcessedRecordInterceptor<String, String>(filter);

        assertThat(interceptor.onConsume(fetchRecords(20, 50)).nextOffsets()).isEmpty();
        assertThat(interceptor.onConsume(fetchRecords(50, 80)).nextOffsets())
                .containsEntry(PARTITION, new OffsetAndMetadata(80));
    }

    private ConsumerRecords<String, String> fetchRecords(long startOffset, long endOffset) {
        return new ConsumerRecords<>(
                Map.of(PARTITION, List.copyOf(log.subMap(startOffset, endOffset).values())),
                Map.of(PARTITION, new OffsetAndMetadata(endOffset)));
    }

    private void deletePosition(long translatedOffset) {
        deletedPosition = Optional.of(positions.get(PARTITION));
        positions = Map.of();
        commit = new OffsetAndMetadata(translatedOffset);
        nowNanos += ProcessedRecordFilter.REFRESH_INTERVAL.toNanos();
    }

    @Test
    void continuesAcrossMarkers() {
        log.keySet().removeAll(List.of(20L, 50L));

        assertThat(countDropped(20, 50)).isEqualTo(29);
        assertThat(countDropped(50, 90)).isEqualTo(29);
    }

    @Test
    void nextConsumerContinuesFromACommitThatNoWorkerHasRead() {
        commitFetchPosition(50);

        assertThat(countDropped(50, 90)).isEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 19, 21, 60})
    void deliversAfterASeekBeforeTheFirstPoll(long offset) {
        assertThat(countDropped(offset, 70)).isZero();
        assertThat(countDropped(70, 100)).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 20, 49, 51})
    void deliversAfterASeekWhileDroppingAndAfterARestart(long offset) {
        countDropped(20, 50);

        assertThat(countDropped(offset, 60)).isZero();
        commitFetchPosition(60);
        restartConsumer();
        assertThat(countDropped(60, 100)).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {10, 60})
    void deliversAfterAnOffsetResetThatNoWorkerHasRead(long offset) {
        commit = new OffsetAndMetadata(offset);

        assertThat(countDropped(offset, 100)).isZero();
    }

    @Test
    void deliversFromTheFirstRecordOfTheLog() {
        log.headMap(20L).clear();

        assertThat(countDropped(20, 100)).isZero();
    }

    @Test
    void dropsAfterResumingAtTheFirstRecordOfTheLog() {
        log.headMap(20L).clear();

        expectRepeatedBacklog(countDropped(20, 100));
    }

    @Test
    void dropsAfterARebalanceReturnsToTheCommit() {
        assertThat(countDropped(20, 50)).isEqualTo(30);

        expectRepeatedBacklog(countDropped(20, 100));
    }

    private static void expectRepeatedBacklog(int droppedCount) {
        KnownBug.expectFailure(
                "interceptor-resume-as-seek",
                "but was: 0",
                () -> assertThat(droppedCount).isEqualTo(60));
    }

    @Test
    void stopsDroppingAfterARewindAtAnotherSite() {
        countDropped(20, 50);
        positions = Map.of();
        nowNanos += ProcessedRecordFilter.REFRESH_INTERVAL.toNanos();

        assertThat(countDropped(50, 100)).isZero();
    }

    @Test
    void deliversRecordsThatReplacedALostOriginTail() {
        putRecord(40, new OriginHeader(TOPIC_ID, 6, ORIGIN_BASE_OFFSET + 40));

        assertThat(countDropped(20, 100)).isEqualTo(20);
    }

    @ParameterizedTest
    @ValueSource(longs = {20, 21, 40})
    void deliversARepublishedRecordWithAForwardedHeader(long offset) {
        putRecord(offset, new OriginHeader(TOPIC_ID, 5, ORIGIN_BASE_OFFSET + offset - 1));

        assertThat(countDropped(20, 40) + countDropped(40, 100)).isEqualTo(offset - 20);
    }

    @Test
    void deliversARepublishedRecordThatFollowsAnother() {
        putRecord(19, new OriginHeader(TOPIC_ID, 5, ORIGIN_BASE_OFFSET + 3));
        putRecord(20, new OriginHeader(TOPIC_ID, 5, ORIGIN_BASE_OFFSET + 4));

        assertThat(countDropped(20, 100)).isZero();
    }

    @Test
    void dropsRecordsToWhichADeserializerAppendedAHeader() {
        log.get(30L).headers().add("exception", new byte[1]);

        assertThat(countDropped(20, 100)).isEqualTo(60);
    }

    @Test
    void dropsProcessedRecordsThatFollowALostTail() {
        for (long offset = 0; offset < 20; offset++) {
            putRecord(offset, new OriginHeader(TOPIC_ID, 4, ORIGIN_BASE_OFFSET + offset + 10));
        }

        assertThat(countDropped(20, 100)).isEqualTo(60);
    }

    @Test
    void deliversDuringAFailureAndStoresThePossibleRewindAfterIt() {
        unavailable = true;
        writeDenied = true;
        assertThat(countDropped(19, 30)).isZero();
        assertThat(countDropped(30, 40)).isZero();
        assertThat(lookupCount).isEqualTo(1);

        unavailable = false;
        writeDenied = false;
        nowNanos += ProcessedRecordFilter.FAILURE_BACKOFF.toNanos();
        assertThat(countDropped(40, 50)).isZero();
        assertThat(replayEnd).isEqualTo(UNCLAMPED.offset());
    }

    @Test
    void sendsNoRequestsOncePastTheCheckpoint() {
        countDropped(20, 90);
        lookupCount = 0;
        nowNanos += ProcessedRecordFilter.REFRESH_INTERVAL.toNanos();

        countDropped(90, 100);

        assertThat(lookupCount).isZero();
    }

    @Test
    void storesASeekBeforeDeliveringDespiteTimeouts() {
        countDropped(20, 50);
        writeTimeoutCount = 3;
        assertReplaySurvivesRestart();
    }

    @Test
    void storesASeekWhileClampedPositionsAreUnreadable() {
        unavailable = true;
        assertReplaySurvivesRestart();
    }

    @Test
    void dropsNothingWithoutPermissionToStoreSeeks() {
        writeDenied = true;
        assertReplaySurvivesRestart();
    }

    @Test
    void deliversAfterTheStoreTimeout() {
        writeTimeoutCount = Integer.MAX_VALUE;

        assertThat(countDropped(10, 60)).isZero();
        assertThat(Duration.ofNanos(nowNanos)).isBetween(Duration.ofMinutes(5), Duration.ofMinutes(6));
    }

    @Test
    void stopsDroppingIfAnIntermediateOwnerRewoundAndReachedTheSameOffset() {
        countDropped(20, 50);
        ProcessedRecordFilter firstOwner = filter;
        restartConsumer();
        countDropped(10, 50);
        commitFetchPosition(50);
        filter = firstOwner;
        nowNanos += ProcessedRecordFilter.REFRESH_INTERVAL.toNanos();

        assertThat(countDropped(50, 100)).isZero();
    }

    @Test
    @SuppressWarnings("removal") // This test also runs with kafka-clients 3.9.
    void interceptorReturnsOnlyUnprocessedRecords() {
        try (var interceptor = new ProcessedRecordInterceptor<String, String>(filter)) {
            assertThat(interceptor.onConsume(new ConsumerRecords<>(
                            Map.of(PARTITION, List.copyOf(log.subMap(20L, 82L).values())))))
                    .extracting(ConsumerRecord::offset)
                    .containsExactly(80L, 81L);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seekAfterAFailureLeavesNoReplayWithoutAClampedPosition(boolean unavailableDuringSeek) {
        positions = Map.of();
        unavailable = true;
        countDropped(20, 30);
        unavailable = unavailableDuringSeek;
        countDropped(25, 40);
        assertThat(replayEnd).isEqualTo(unavailableDuringSeek ? Long.MAX_VALUE : 0);

        unavailable = false;
        nowNanos += ProcessedRecordFilter.FAILURE_BACKOFF.toNanos();
        countDropped(40, 50);

        assertThat(replayEnd).isZero();
    }

    private void assertReplaySurvivesRestart() {
        assertThat(countDropped(10, 60)).isZero();
        commitFetchPosition(60);
        unavailable = false;
        writeTimeoutCount = 0;
        restartConsumer();

        assertThat(countDropped(60, 100)).isZero();
    }

    private int countDropped(long startOffset, long endOffset) {
        return filter.countProcessedRecords(
                PARTITION, List.copyOf(log.subMap(startOffset, endOffset).values()));
    }

    private void commitFetchPosition(long offset) {
        commit = new OffsetAndMetadata(offset, Optional.of(0), "");
    }

    private void putRecord(long offset, OriginHeader header) {
        ConsumerRecord<String, String> record = new ConsumerRecord<>(PARTITION.topic(), 0, offset, "key", "value");
        record.headers().add(OriginHeader.KEY, header.encode());
        log.put(offset, record);
    }

    private void restartConsumer() {
        filter = new ProcessedRecordFilter(new InMemoryGroupState(), () -> nowNanos, Duration.ofMinutes(5));
    }

    private final class InMemoryGroupState implements GroupState {
        @Override
        public Map<TopicPartition, ClampedPosition> readClampedPositions() {
            lookupCount++;
            if (unavailable) {
                throw new TimeoutException("The brokers are unavailable");
            }
            return positions;
        }

        @Override
        public NavigableSet<Long> getReplacedOffsets(TopicPartition partition) {
            return replacedOffsets;
        }

        @Override
        public Optional<ClampedPosition> findDeletedPosition(TopicPartition partition) {
            return deletedPosition;
        }

        @Override
        public Optional<OffsetAndMetadata> readCommit(TopicPartition partition) {
            return Optional.of(commit);
        }

        @Override
        public long findRecordOffset(TopicPartition partition, long offset) {
            return log.ceilingKey(offset);
        }

        @Override
        public List<OriginHeader> readHeaders(TopicPartition partition, long startOffset, long endOffset) {
            return log.subMap(startOffset, endOffset).values().stream()
                    .flatMap(record -> OriginHeader.find(record.headers().toArray()).stream())
                    .toList();
        }

        @Override
        public long readReplayEnd(TopicPartition partition) {
            return replayEnd;
        }

        @Override
        public void writeReplayEnd(TopicPartition partition, long originOffset) {
            if (writeDenied) {
                throw new GroupAuthorizationException("The principal has only Describe");
            }
            if (writeTimeoutCount > 0) {
                writeTimeoutCount--;
                nowNanos += Duration.ofSeconds(10).toNanos();
                throw new TimeoutException("The coordinator is unavailable");
            }
            replayEnd = originOffset;
        }

        @Override
        public void close() {}
    }
}
