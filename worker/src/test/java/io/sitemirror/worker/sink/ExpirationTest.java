package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.produce.BrokerTimeouts;
import io.sitemirror.worker.status.Problem;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The brokers forget transactional IDs and producers sooner than the workers know. */
class ExpirationTest extends SinkScenario {
    private static final long OLD_TIMESTAMP = 1_000;

    @ParameterizedTest
    @CsvSource({"0, 1", "2, 1", "2, 3"})
    void rejectsDelayedBatchOfAnExpiredTransactionalId(int copiedCount, int takeoverCount) {
        SinkFixture.Worker formerOwner = fixture.startOwner();
        copyRecords(copiedCount);
        Runnable deliverBatch = fixture.cluster.delayNextProduceRequest();
        origin.appendRecord(0, fixture.simulation.getCurrentTimeMillis(), 10);
        fixture.advanceMillis(200);
        formerOwner.process().pause();
        for (int takeover = 0; takeover < takeoverCount; takeover++) {
            fixture.cluster.getCoordinator().expireTransactionalIds(Duration.ZERO);
            fixture.startOwner();
            fixture.advanceMillis(60_000);
        }

        deliverBatch.run();
        formerOwner.process().resume();

        copyRecords(2);
        assertThat(fixture.problems.getProblems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pausedOwnerAppendsNothingAfterItsTransactionalIdsExpired(boolean backfill) {
        SinkFixture.Worker formerOwner = fixture.startOwner();
        long timestamp = backfill ? OLD_TIMESTAMP : fixture.simulation.getCurrentTimeMillis();
        origin.appendRecord(0, timestamp, 10);
        fixture.advanceMillis(1_000);
        formerOwner.process().pause();
        fixture.cluster.getCoordinator().expireTransactionalIds(Duration.ZERO);
        fixture.startOwner();
        origin.appendRecord(0, timestamp, 10);
        fixture.advanceMillis(2_000);

        formerOwner.process().resume();
        fixture.advanceMillis(10_000);

        copyRecords(1);
    }

    /** The batch arrives just before the broker would close its idle connection. */
    @ParameterizedTest
    @CsvSource({"true, PT5S", "true,", "false, PT5S"})
    void copiesOnceIfNothingRejectsTheDelayedBatchOfAnExpiredId(boolean backfilling, Duration reportedExpiration) {
        fixture.cluster.setReportedIdExpiration(reportedExpiration);
        SinkFixture.Worker formerOwner = fixture.startOwner();
        origin.appendRecord(0, backfilling ? OLD_TIMESTAMP : fixture.simulation.getCurrentTimeMillis(), 10);
        Runnable deliverBatch = pauseWithBatchInFlight(formerOwner, OLD_TIMESTAMP);
        fixture.cluster.getCoordinator().expireTransactionalIds(Duration.ZERO);
        fixture.startOwner();
        fixture.simulation.advanceTime(Duration.ofMinutes(9));
        List<Problem> problems = fixture.problems.getProblems();

        fixture.cluster.expireProducers();
        deliverBatch.run();
        fixture.simulation.advanceTime(Duration.ofMinutes(15));

        copyRecords(1);
        assertThat(problems)
                .singleElement()
                .extracting(Problem::fix)
                .asString()
                .contains("transactional.id.expiration.ms");
    }

    @ParameterizedTest
    @CsvSource({"3600000, PT5S", "-1, PT1H"})
    void waitsForTheWholeIdleTimeoutAfterAnExpiredId(long idleTimeoutMs, Duration reportedExpiration) {
        fixture.cluster.setReportedIdExpiration(reportedExpiration);
        setIdleTimeout(idleTimeoutMs);
        Runnable deliverBatch = pauseWithBatchInFlight(fixture.startOwner(), OLD_TIMESTAMP);
        fixture.cluster.getCoordinator().expireTransactionalIds(Duration.ZERO);
        fixture.startOwner();
        fixture.simulation.advanceTime(Duration.ofMinutes(59));
        fixture.cluster.expireProducers();

        deliverBatch.run();

        fixture.simulation.advanceTime(Duration.ofMinutes(15));

        copyRecords(1);
    }

    @ParameterizedTest
    @CsvSource({"PT1M, 600000, PT9M", "PT10M, -1, PT2H"})
    void rejectsDelayedBatchAfterTheOwnerThatFencedItWasReplaced(
            Duration producerExpiration, long idleTimeoutMs, Duration pause) {
        fixture.cluster.setProducerExpiration(producerExpiration);
        setIdleTimeout(idleTimeoutMs);
        Runnable deliverBatch = pauseWithBatchInFlight(fixture.startOwner(), OLD_TIMESTAMP);
        SinkFixture.Worker successor = fixture.startOwner();
        copyRecords(1);
        successor.process().kill();
        fixture.startOwner();
        fixture.simulation.advanceTime(pause);
        fixture.cluster.expireProducers();
        deliverBatch.run();

        copyRecords(1);
    }

    /** Kafka accepts any batch of a producer that it has no state of. */
    @Test
    void rejectsDelayedBatchWhoseFenceExpiredWhileNoWorkerRan() {
        fixture.cluster.setProducerExpiration(Duration.ofMinutes(1));
        Runnable deliverBatch = pauseWithBatchInFlight(fixture.startOwner(), OLD_TIMESTAMP);
        SinkFixture.Worker successor = fixture.startOwner();
        copyRecords(2);
        successor.process().kill();
        fixture.simulation.advanceTime(Duration.ofMinutes(2));
        fixture.cluster.expireProducers();

        deliverBatch.run();
        fixture.advanceMillis(1_000);

        expectDuplicates("delayed-batch-outlasts-fence");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotWaitForConnectionsAfterOutagesBeyondTheDefaultExpirations(boolean backfill) {
        fixture.cluster.setReportedIdExpiration(Duration.ofDays(7));
        for (int recordCount : List.of(0, 1, 0, 0, 2)) {
            SinkFixture.Worker owner = fixture.startOwner();
            for (int index = 0; index < recordCount; index++) {
                origin.appendRecord(0, backfill ? OLD_TIMESTAMP : fixture.simulation.getCurrentTimeMillis(), 10);
            }
            fixture.advanceMillis(13_000);

            fixture.assertCopiesComplete();
            assertThat(fixture.problems.getProblems()).isEmpty();
            owner.process().kill();
            fixture.cluster.getCoordinator().expireTransactionalIds(Duration.ZERO);
            fixture.cluster.expireProducers();
        }
    }

    @Test
    void rejectsADelayedBatchIfTheWorkersClocksAreTwoDaysBehind() {
        fixture.workerClockOffset = Duration.ofDays(-2);
        long timestamp = fixture.simulation.getCurrentTimeMillis() + fixture.workerClockOffset.toMillis();
        SinkFixture.Worker formerOwner = fixture.startOwner();
        fixture.advanceMillis(1_000);
        Runnable deliverBatch = fixture.cluster.delayNextProduceRequest();
        origin.appendRecord(0, timestamp, 10);
        fixture.advanceMillis(500);
        formerOwner.process().pause();
        fixture.startOwner();
        copyRecords(0);
        fixture.cluster.expireProducers();

        deliverBatch.run();
        fixture.advanceMillis(1_000);

        fixture.assertCopiesComplete();
    }

    @Test
    void continuesAfterAnExpiredIdIfConnectionsNeverTimeOut() {
        setIdleTimeout(-1);
        SinkFixture.Worker owner = fixture.startOwner();
        copyRecords(1);
        owner.process().kill();
        fixture.cluster.getCoordinator().expireTransactionalIds(Duration.ZERO);

        fixture.startOwner();
        fixture.advanceMillis(13_000);
        origin.appendRecord(0, OLD_TIMESTAMP, 10);
        fixture.advanceMillis(13_000);

        fixture.assertCopiesComplete();
    }

    @Test
    void rejectsABatchThatIsDelayedByHoursIfConnectionsNeverTimeOut() {
        fixture.cluster.setReportedIdExpiration(Duration.ofHours(1));
        setIdleTimeout(-1);
        Runnable deliverBatch = pauseWithBatchInFlight(fixture.startOwner(), OLD_TIMESTAMP);
        fixture.cluster.getCoordinator().expireTransactionalIds(Duration.ZERO);
        fixture.startOwner();
        fixture.simulation.advanceTime(Duration.ofHours(2));
        fixture.cluster.expireProducers();

        deliverBatch.run();
        fixture.advanceMillis(1_000);

        expectDuplicates("delayed-batch-outlasts-fence");
    }

    @ParameterizedTest
    @CsvSource({"7200000", "86400000"})
    void longIdleTimeoutDelaysNoRecentRecordAfterAnExpiredId(long idleTimeoutMs) {
        fixture.cluster.setReportedIdExpiration(Duration.ofDays(1));
        setIdleTimeout(idleTimeoutMs);
        SinkFixture.Worker owner = fixture.startOwner();
        copyRecords(1);
        owner.process().kill();
        fixture.cluster.getCoordinator().expireTransactionalIds(Duration.ZERO);

        fixture.startOwner();
        fixture.appendToAllPartitions(1);
        fixture.advanceMillis(13_000);

        assertThat(fixture.problems.getProblems()).isEmpty();
        fixture.assertCopiesComplete();
    }

    private void setIdleTimeout(long idleTimeoutMs) {
        fixture.cluster.setMaxBatchDelay(
                BrokerTimeouts.fromConfigs(Map.of(BrokerTimeouts.IDLE_TIMEOUT_KEY, idleTimeoutMs))
                        .maxBatchDelay());
    }

    private Runnable pauseWithBatchInFlight(SinkFixture.Worker owner, long timestamp) {
        fixture.advanceMillis(1_000);
        Runnable deliverBatch = fixture.cluster.delayNextProduceRequest();
        origin.appendRecord(0, timestamp, 10);
        fixture.advanceMillis(500);
        owner.process().pause();
        return deliverBatch;
    }

    @Test
    void takeoverIsFastAgainAfterTheNewProducerIdHasWritten() {
        fixture.startOwner();
        copyRecords(1);
        fixture.cluster.getCoordinator().expireTransactionalIds(Duration.ZERO);
        fixture.startOwner();
        fixture.advanceMillis(11_000);
        copyRecords(1);
        copyRecords(1);

        fixture.startOwner();

        copyRecords(1);
    }

    @Test
    void copiesWithoutDelayIfIdsExpireSoonerThanATakeoverWaits() {
        fixture.simulation.scheduleRepeatedly(
                Duration.ofMillis(100),
                () -> fixture.cluster.getCoordinator().expireTransactionalIds(Duration.ofSeconds(2)));
        fixture.startOwner();
        copyRecords(1);
        fixture.startOwner();
        for (int second = 0; second < 40; second++) {
            fixture.appendToAllPartitions(1);
            fixture.advanceMillis(1_000);
        }

        IntStream.range(0, 5).forEach(index -> copyRecords(1));
    }

    @Test
    void pausedOwnerAppendsNothingAfterAnUnknownProducerExpiration() {
        SinkFixture.Worker formerOwner = fixture.startOwner();
        copyRecords(1);
        formerOwner.process().pause();
        fixture.startOwner();
        copyRecords(1);
        fixture.cluster.setProducerExpiration(Duration.ofSeconds(1));
        fixture.cluster.expireProducers();
        fixture.cluster.setProducerExpiration(Duration.ofDays(1));

        formerOwner.process().resume();

        copyRecords(1);
    }

    /** A marker has the broker's time, so it restarts the retention of its whole segment. */
    @Test
    void writesNoMarkerToAnIdleCopy() {
        fixture.startOwner();
        copyRecords(1);
        long endOffset = fixture.getLog(0).getEndOffset();

        fixture.simulation.advanceTime(Duration.ofHours(25));
        fixture.cluster.expireProducers();

        assertThat(fixture.getLog(0).getEndOffset()).isEqualTo(endOffset);
        copyRecords(1);
    }
}
