package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.sink.SinkFixture.Worker;
import io.sitemirror.worker.sink.fence.MarkerWriter;
import io.sitemirror.worker.sink.fence.SinkShardId;
import io.sitemirror.worker.testing.SimulatedLog.Health;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker that does not know of its successor receives the same records. */
class FormerOwnerTest extends SinkScenario {
    private static final long OLD_TIMESTAMP = 1_000;
    private static final String TRANSACTIONAL_ID = new SinkShardId(InMemoryOrigin.SITE, 0).getTransactionalId();

    @Test
    void doesNotFenceItsSuccessor() {
        fixture.startOwner();
        copyRecords(1);
        fixture.startOwner();
        fixture.advanceMillis(200);

        copyRecords(1);

        assertThat(fixture.getLog(0).getBatches(0, 100))
                .filteredOn(LogBatch::isMarker)
                .hasSize(2);
    }

    @Test
    void appendsNothingAfterAPauseThatOutlastsTheFence() {
        fixture.cluster.setProducerExpiration(Duration.ofMinutes(1));
        Worker formerOwner = fixture.startOwner();
        copyRecords(1);
        formerOwner.process().pause();
        Worker successor = fixture.startOwner();
        copyRecords(1);
        successor.process().pause();
        fixture.advanceMillis(120_000);
        fixture.cluster.expireProducers();
        fixture.appendToAllPartitions(1);

        formerOwner.process().resume();
        fixture.advanceMillis(1_000);
        successor.process().resume();

        copyRecords(1);
    }

    /** The successor finds a backfill ID without log entries only within a few epochs. Beyond those, the idle time protects the copy. */
    @ParameterizedTest
    @CsvSource({"1, 1000", "20, 11000"})
    void backfillsNothingAfterRetentionDeletedItsMarkers(int successorEpoch, long pauseMs) {
        Worker formerOwner = fixture.startOwner();
        copyRecords(1);
        fixture.getLog(0).setAppendError(new TopicAuthorizationException("Denied."));
        origin.appendRecord(0, OLD_TIMESTAMP, 10);
        fixture.advanceMillis(200);
        formerOwner.process().pause();
        fixture.advanceMillis(10);
        fixture.getLog(0).setAppendError(null);
        fixture.getLog(0).deleteRecordsBefore(Long.MAX_VALUE);
        for (int epoch = 1; epoch < successorEpoch; epoch++) {
            fixture.cluster
                    .createTransactionClient(fixture.simulation)
                    .initProducer(TRANSACTIONAL_ID, Duration.ofSeconds(30), producer -> {}, error -> {});
            fixture.advanceMillis(10);
        }
        fixture.startOwner();
        origin.appendRecord(0, OLD_TIMESTAMP, 10);
        fixture.advanceMillis(pauseMs);

        formerOwner.process().resume();

        copyRecords(0);
    }

    @Test
    void isFencedIfItsEpochLiesBetweenAClaimAndTheClaimingOwnersEpoch() {
        Worker firstOwner = fixture.startOwner();
        copyRecords(1);
        firstOwner.process().kill();
        List<Object[]> delayedRequests = new ArrayList<>();
        fixture.interceptTransactions(
                (method, arguments) -> !delayedRequests.isEmpty() || !delayedRequests.add(arguments));
        Worker owner = fixture.startOwner();
        fixture.advanceMillis(2_000);
        owner.process().pause();
        Worker formerOwner = fixture.startOwner();
        Runnable deliverBatch = fixture.cluster.delayNextProduceRequest();
        origin.appendRecord(0, OLD_TIMESTAMP, 10);
        fixture.advanceMillis(1_000);
        formerOwner.process().kill();

        fixture.owners.set(0, owner.membership().getSelf());
        owner.process().resume();
        @SuppressWarnings("unchecked")
        Consumer<KafkaException> onInitFailure =
                (Consumer<KafkaException>) delayedRequests.get(0)[3];
        onInitFailure.accept(new DisconnectException("The request timed out."));
        fixture.advanceMillis(3_000);
        deliverBatch.run();

        copyRecords(0);
    }

    @Test
    void isFencedOnEveryPartitionBeforeTheProducerIdChanges() {
        fixture.cluster.getCoordinator().setNextEpoch(TRANSACTIONAL_ID, MarkerWriter.FIRST_RESERVED_EPOCH - 1);
        Worker formerOwner = fixture.startOwner();
        copyRecords(1);
        formerOwner.process().pause();
        fixture.getLog(0).setHealth(Health.BELOW_MIN_ISR);
        fixture.startOwner();
        fixture.advanceMillis(5_000);
        fixture.getLog(0).setHealth(Health.WRITABLE);
        fixture.advanceMillis(5_000);
        copyRecords(1);

        formerOwner.process().resume();

        copyRecords(0);
    }
}
