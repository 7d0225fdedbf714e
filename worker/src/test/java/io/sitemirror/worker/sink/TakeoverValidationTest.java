package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.TransactionClient;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.sink.SinkFixture.Worker;
import io.sitemirror.worker.sink.fence.SinkShardId;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.ForwardingLogReader;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a new owner concludes from the log alone, after its predecessor has crashed. */
class TakeoverValidationTest {
    private final SinkFixture fixture = new SinkFixture(new Random(1), 1, 1);
    private final SimulatedLog log = fixture.getLog(0);

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "3, false", "3, true"})
    void repairsGapBeforeBatchThatTruncatedLogAccepted(int retainedCount, boolean backfill) {
        if (retainedCount > 0) {
            copyAndCrash(retainedCount, backfill);
        }
        long retainedEndOffset = log.getEndOffset();
        copyAndCrash(6 - retainedCount, backfill);
        LogBatch last = log.getBatches(log.getEndOffset() - 1, 1).get(0);
        log.truncate(retainedEndOffset);
        appendRecord(new ProducerIdentity("", last.producerId(), last.producerEpoch()), 0, 6);

        copyAndCrash(0, backfill);

        assertThat(getCopiedOffsets())
                .isEqualTo(
                        retainedCount == 0 ? List.of(6L, 0L, 1L, 2L, 3L, 4L, 6L) : List.of(0L, 1L, 2L, 6L, 3L, 4L, 6L));
        assertOnlyProblem(PartitionProblems.DUPLICATE_RECORDS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void ignoresForwardedOriginHeadersOfAnotherProducer(int batchCount) {
        copyAndCrash(3, false);
        for (int sequence = 0; sequence < batchCount; sequence++) {
            appendRecord(new ProducerIdentity("", 999_999, (short) 0), sequence, 500);
        }
        fixture.appendToAllPartitions(2);
        fixture.startOwner();
        fixture.advanceMillis(3_000);
        assertOnlyProblem("foreign_records");

        assertThat(getCopiedOffsets()).filteredOn(offset -> offset != 500).containsExactly(0L, 1L, 2L, 3L, 4L);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void acceptsLastBatchWhosePredecessorsAreGone(boolean compacted, boolean backfill) {
        copyAndCrash(3, backfill);
        long lastOffset = log.getEndOffset() - 1;
        if (compacted) {
            log.compact(record -> record.offset() < lastOffset);
        } else {
            log.deleteRecordsBefore(lastOffset);
        }
        fixture.syncs.discardProgress();

        copyAndCrash(1, backfill);

        assertThat(getCopiedOffsets()).endsWith(2L, 3L).doesNotHaveDuplicates();
        assertThat(fixture.problems.getProblems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsOnlyWhatFollowsTheStoredTail(boolean backfill) {
        copyAndCrash(3, backfill);
        long storedEndOffset = log.getEndOffset();
        fixture.syncs.storesTail = () -> false;
        copyAndCrash(2, backfill);
        List<Long> readOffsets = recordReadOffsets();

        copyAndCrash(1, backfill);

        assertThat(readOffsets).startsWith(storedEndOffset).isSorted();
        fixture.assertCopiesComplete();
        assertThat(fixture.problems.getProblems()).isEmpty();
    }

    @Test
    void searchesNoMarkerOfAForeignProducerThatFollowsAClaim() {
        copyAndCrash(30, false);
        long storedEndOffset = log.getEndOffset();
        log.appendMarker(new ProducerIdentity("", 888_888, (short) 0), false);
        appendRecord(new ProducerIdentity("", 999_999, (short) 0), 0, 500);
        List<Long> readOffsets = recordReadOffsets();

        copyAndCrash(1, false);

        assertThat(readOffsets).startsWith(storedEndOffset).isSorted();
        assertThat(getCopiedOffsets())
                .filteredOn(offset -> offset != 500)
                .isEqualTo(fixture.origin.getRecords(0).stream()
                        .map(OriginRecord::offset)
                        .toList());
    }

    @Test
    void ownerTakesTheBatchAfterAnotherProducersMarkerForASuccessors() {
        fixture.startOwner();
        fixture.appendToAllPartitions(1);
        fixture.advanceMillis(1_000);
        ProducerIdentity successor = new ProducerIdentity("", 888_888, (short) 1);
        log.appendMarker(successor, false);
        appendRecord(successor, 0, 1);

        fixture.advanceMillis(40_000);

        assertThat(fixture.problems.getProblems())
                .noneMatch(problem -> problem.kind().equals("foreign_records"));
    }

    @Test
    void reportsRecordsDeletedBeforeTheyWereInTheOffsetSyncs() {
        copyAndCrash(2, false);
        log.deleteRecordsBefore(Long.MAX_VALUE);
        fixture.syncs.discardProgress();

        copyAndCrash(0, false);

        assertOnlyProblem(PartitionProblems.POSSIBLE_DUPLICATES);
    }

    @Test
    void reportsNothingIfOnlyAnUnrecordedMarkerOfAnIdleCopyWasDeleted() {
        copyAndCrash(2, false);
        log.appendMarker(new ProducerIdentity("", 999_999, (short) 1), true);
        log.deleteRecordsBefore(Long.MAX_VALUE);

        copyAndCrash(2, false);

        fixture.assertCopiesComplete();
        assertThat(fixture.problems.getProblems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void skipsEpochsThatTheCoordinatorIssuesAgainAfterAPowerLoss(int lostEpochCount) {
        for (int takeover = 0; takeover < 4; takeover++) {
            copyAndCrash(1, false);
        }
        fixture.cluster.getCoordinator().loseEpochs(lostEpochCount);

        copyAndCrash(2, false);

        fixture.assertCopiesComplete();
    }

    @Test
    void reportsTransactionThatAPartitionBelowMinIsrBlocks() {
        TransactionClient client = fixture.cluster.createTransactionClient(fixture.simulation);
        log.setHealth(SimulatedLog.Health.BELOW_MIN_ISR);
        client.initProducer(
                new SinkShardId(InMemoryOrigin.SITE, 0).getTransactionalId(),
                Duration.ofSeconds(30),
                producer -> client.addPartitions(
                        producer, List.of(new TopicPartition(SinkFixture.COPY, 0)), rejections -> {}, error -> {}),
                error -> {});
        fixture.advanceMillis(100);
        fixture.appendToAllPartitions(2);
        fixture.startOwner();
        fixture.advanceMillis(10_000);
        assertThat(fixture.problems.getProblems())
                .singleElement()
                .extracting(Problem::fix)
                .asString()
                .contains("min.insync.replicas");

        log.setHealth(SimulatedLog.Health.WRITABLE);
        fixture.advanceMillis(3_000);

        fixture.assertCopiesComplete();
    }

    @Test
    void blocksACopyThatHasLostAdoptedRecords() {
        RemoteTopic topic = fixture.catalog
                .get()
                .remoteTopics()
                .get(SinkFixture.COPY)
                .withAdoptedPrefixes(
                        Map.of(0, new AdoptedPrefix(1, new OriginPosition(fixture.origin.getTopicId(), -1, 1))));
        fixture.catalog.set(new TopicCatalog(true, Map.of(), Map.of(SinkFixture.COPY, topic), Map.of()));

        copyAndCrash(2, false);

        assertThat(log.getEndOffset()).isZero();
        assertOnlyProblem(PartitionProblems.BLOCKED);
    }

    /** Returns the list that receives the start offset of each read of later workers. */
    private List<Long> recordReadOffsets() {
        List<Long> readOffsets = new ArrayList<>();
        fixture.readerDecorator = reader -> new ForwardingLogReader(reader) {
            @Override
            public LogCursor openCursor(
                    TopicIdPartition partition, LogPosition position, IsolationLevel isolation, LogListener listener) {
                readOffsets.add(position.offset());
                return super.openCursor(partition, position, isolation, listener);
            }
        };
        return readOffsets;
    }

    /** Lets a new owner copy {@code recordCount} one-record batches. */
    private void copyAndCrash(int recordCount, boolean backfill) {
        Worker worker = fixture.startOwner();
        fixture.advanceMillis(2_000);
        for (int index = 0; index < recordCount; index++) {
            fixture.origin.appendRecord(0, backfill ? 1 : fixture.simulation.getCurrentTimeMillis(), 10);
            fixture.advanceMillis(500);
        }
        worker.process().kill();
    }

    private void appendRecord(ProducerIdentity producer, int sequence, long originOffset) {
        ProduceBatch.Builder batch = new ProduceBatch.Builder(producer, sequence, "none", 200);
        byte[] header = new OriginHeader(fixture.origin.getTopicId(), 0, originOffset).encode();
        batch.addRecord(fixture.simulation.getCurrentTimeMillis(), null, null, new Header[] {
            ProduceBatch.createHeader(OriginHeader.KEY, header)
        });
        log.appendBatch(batch.build());
    }

    private List<Long> getCopiedOffsets() {
        return fixture.getCopiedHeaders(0).stream().map(OriginHeader::offset).toList();
    }

    private void assertOnlyProblem(String kind) {
        assertThat(fixture.problems.getProblems()).extracting(Problem::kind).containsExactly(kind);
    }
}
