package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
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
