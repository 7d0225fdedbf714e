package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.sink.SinkFixture.Worker;
import io.sitemirror.worker.sink.fence.SinkShardId;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.testing.ForwardingLogReader;
import io.sitemirror.worker.testing.SimulatedLog.Health;
import io.sitemirror.worker.testing.SimulatedTransactionCoordinator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicIdPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka never completes a transaction of the shard's primary ID. */
class IncompleteTransactionTest extends SinkScenario {
    private static final String TRANSACTIONAL_ID = new SinkShardId(InMemoryOrigin.SITE, 0).getTransactionalId();

    private final SimulatedTransactionCoordinator coordinator = fixture.cluster.getCoordinator();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesThroughTakeoversWhileFormerOwnersKeepWriting(boolean hasProducerState) {
        if (hasProducerState) {
            fixture.startOwner();
            copyRecords(2);
        }
        dropPrimaryMarkers();

        for (int takeover = 0; takeover < 3; takeover++) {
            takeOver();
            copyRecords(2);
        }

        assertThat(fixture.problems.getProblems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void detectsDeduplicationAgainstBatchWithOtherRecords(boolean formerOwnerWins) {
        Worker formerOwner = fixture.startOwner();
        copyRecords(1);
        Runnable deliverFormerBatch = delayNextBatch(2);
        formerOwner.process().pause();
        origin.compactRecord(origin.getRecords(0).get(1));
        dropPrimaryMarkers();
        Runnable deliverNewBatch = delayNextBatch(1);
        takeOver();

        (formerOwnerWins ? List.of(deliverFormerBatch, deliverNewBatch) : List.of(deliverNewBatch, deliverFormerBatch))
                .forEach(Runnable::run);
        formerOwner.process().resume();
        fixture.advanceMillis(5_000);

        assertThat(fixture.getCopiedHeaders(0))
                .extracting(OriginHeader::offset)
                .isEqualTo(formerOwnerWins ? List.of(0L, 1L, 2L, 3L) : List.of(0L, 2L, 3L));
    }

    @Test
    void formerOwnerStopsIfRetentionDeletedTheClaimMarker() {
        Worker formerOwner = fixture.startOwner();
        copyRecords(1);
        Runnable deliverFormerBatch = delayNextBatch(2);
        formerOwner.process().pause();
        origin.compactRecord(origin.getRecords(0).get(1));
        origin.appendRecord(0, fixture.simulation.getCurrentTimeMillis(), 10);
        dropPrimaryMarkers();
        takeOver();
        fixture.getLog(0).deleteRecordsBefore(Long.MAX_VALUE);

        deliverFormerBatch.run();
        formerOwner.process().resume();
        fixture.advanceMillis(5_000);

        assertThat(fixture.getCopiedHeaders(0)).extracting(OriginHeader::offset).containsExactly(0L, 2L, 3L);
    }

    @Test
    void claimsAgainIfABatchArrivesAfterTheProducerStateWasRead() {
        Worker formerOwner = fixture.startOwner();
        copyRecords(1);
        Queue<Runnable> deliveries = new ArrayDeque<>(List.of(fixture.cluster.delayNextProduceRequest()));
        origin.appendRecord(0, fixture.simulation.getCurrentTimeMillis(), 10);
        fixture.advanceMillis(200);
        formerOwner.process().kill();
        coordinator.setMarkerDropFilter((id, partition) -> {
            if (id.contains("claim") && !deliveries.isEmpty()) {
                deliveries.remove().run();
                fixture.simulation.schedule(Duration.ofMillis(100), coordinator::resendDroppedMarkers);
                return true;
            }
            return id.equals(TRANSACTIONAL_ID) && partition.partition() == 0;
        });

        takeOver();

        copyRecords(1);
    }

    @Test
    void formerOwnerDoesNotMistakeAClaimedBatchForItsTruncatedOne() {
        Worker formerOwner = fixture.startOwner();
        copyRecords(2);
        formerOwner.process().pause();
        fixture.getLog(0).truncate(1);
        origin.compactRecord(origin.getRecords(0).get(0));
        dropPrimaryMarkers();
        takeOver();
        formerOwner.process().resume();
        fixture.advanceMillis(1_000);
        formerOwner.process().pause();
        origin.appendRecord(0, fixture.simulation.getCurrentTimeMillis(), 10);
        fixture.advanceMillis(1_000);

        formerOwner.process().resume();
        fixture.advanceMillis(1_000);

        assertThat(fixture.getCopiedHeaders(0)).extracting(OriginHeader::offset).containsExactly(1L, 2L);
    }

    @Test
    void ownerThatPausedBeforeReadingItsMarkerYieldsToAClaim() {
        List<LogCursor> cursors = new ArrayList<>();
        fixture.readerDecorator = reader -> new ForwardingLogReader(reader) {
            @Override
            public LogCursor openCursor(
                    TopicIdPartition partition, LogPosition position, IsolationLevel isolation, LogListener listener) {
                LogCursor cursor = super.openCursor(partition, position, isolation, listener);
                cursor.pause();
                cursors.add(cursor);
                return cursor;
            }
        };
        coordinator.setMarkerDropFilter((id, partition) -> id.equals(TRANSACTIONAL_ID) && partition.partition() == 1);
        fixture.getLog(1).setHealth(Health.BELOW_MIN_ISR);
        Worker formerOwner = fixture.startOwner();
        fixture.readerDecorator = UnaryOperator.identity();
        fixture.advanceMillis(100);
        fixture.getLog(1).setHealth(Health.WRITABLE);
        fixture.advanceMillis(300);
        formerOwner.process().pause();
        takeOver();
        int subscribeCount = origin.getSubscribeCount();

        formerOwner.process().resume();
        cursors.forEach(LogCursor::resume);
        fixture.advanceMillis(1_000);

        assertThat(origin.getSubscribeCount()).isEqualTo(subscribeCount);
        copyRecords(1);
    }

    @Test
    void copiesOtherPartitionsWhileOneBelowMinIsrBlocksTheTransaction() {
        dropPrimaryMarkers();
        takeOver().process().kill();
        fixture.getLog(0).setHealth(Health.BELOW_MIN_ISR);
        restartCoordinator();
        fixture.appendToAllPartitions(2);

        takeOver();

        fixture.assertCopyComplete(1);
        fixture.getLog(0).setHealth(Health.WRITABLE);
        copyRecords(1);
    }

    @Test
    void reportsOldTimestampsAsBlockedUntilTheCoordinatorRestarts() {
        dropPrimaryMarkers();
        takeOver();
        copyRecords(1);

        origin.appendRecord(0, 1_000, 10);
        fixture.advanceMillis(8_000);

        assertOnlyProblem(PartitionProblems.BLOCKED, "old timestamps", TRANSACTIONAL_ID);
        restartCoordinator();
        copyRecords(1);
        assertThat(fixture.problems.getProblems()).isEmpty();
    }

    @Test
    void finishesFenceIfEveryTransactionIsSlow() {
        fixture.cluster.setReplicationDelay(Duration.ofSeconds(3));
        origin.appendRecord(0, 1_000, 10);

        fixture.startOwner();
        fixture.advanceMillis(120_000);

        fixture.assertCopiesComplete();
    }

    @Test
    void skipsNothingIfTruncatedLogAcceptsLaterBatchAfterAClaim() {
        Worker formerOwner = fixture.startOwner();
        copyRecords(3);
        formerOwner.process().pause();
        fixture.getLog(0).truncate(0);
        dropPrimaryMarkers();
        Runnable deliverNewBatch = delayNextBatch(1);
        takeOver();
        fixture.cluster.freezeLeaderEpochs();

        formerOwner.process().resume();
        fixture.advanceMillis(200);
        deliverNewBatch.run();
        fixture.advanceMillis(20_000);

        assertThat(fixture.getCopiedHeaders(0))
                .as("problems %s", fixture.problems.getProblems())
                .extracting(OriginHeader::offset)
                .containsExactly(3L, 0L, 1L, 2L, 3L);
    }

    private void dropPrimaryMarkers() {
        coordinator.setMarkerDropFilter((id, partition) -> id.equals(TRANSACTIONAL_ID) && partition.partition() == 0);
    }

    private void restartCoordinator() {
        coordinator.setMarkerDropFilter((id, partition) -> false);
        coordinator.resendDroppedMarkers();
    }

    private Worker takeOver() {
        Worker owner = fixture.startOwner();
        fixture.advanceMillis(4_000);
        return owner;
    }

    /** Appends records to origin partition 0, and returns the task that delivers the next batch to the broker. */
    private Runnable delayNextBatch(int recordCount) {
        Runnable deliverBatch = fixture.cluster.delayNextProduceRequest();
        for (int index = 0; index < recordCount; index++) {
            origin.appendRecord(0, fixture.simulation.getCurrentTimeMillis(), 10);
        }
        fixture.advanceMillis(200);
        return () -> {
            deliverBatch.run();
            fixture.advanceMillis(100);
        };
    }
}
