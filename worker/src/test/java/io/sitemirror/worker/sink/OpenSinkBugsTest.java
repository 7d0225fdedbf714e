package io.sitemirror.worker.sink;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;

class OpenSinkBugsTest extends SinkScenario {
    @Test
    void copiesOnceIfACrashedOwnersLastRecordsAreDeleted() {
        SinkFixture.Worker owner = fixture.startOwner();
        copyRecords(2);
        owner.process().kill();
        fixture.getLog(0).deleteRecordsBefore(Long.MAX_VALUE);
        fixture.syncs.discardProgress();

        fixture.startOwner();
        fixture.advanceMillis(15_000);

        expectDuplicates("deleted-tail-copied-again");
    }

    @Test
    void copiesOnceIfTheCopyIsReplacedBetweenTwoBatches() {
        fixture.startOwner();
        copyRecords(3);
        fixture.cluster.freezeLeaderEpochs();
        fixture.getLog(0).truncate(0);

        fixture.appendToAllPartitions(1);
        fixture.advanceMillis(2_000);

        expectDuplicates("batch-in-replaced-log");
    }

    @Test
    void copiesOldTimestampsWhileKafkaDoesNotCompleteAFence() {
        fixture.cluster.getCoordinator().setMarkerDropFilter((id, partition) -> id.equals("__sitemirror.sink.north.0"));
        fixture.startOwner();
        fixture.advanceMillis(4_000);
        copyRecords(1);

        origin.appendRecord(0, 1_000, 10);
        fixture.advanceMillis(60_000);

        expectFailure("incomplete-fence-blocks-backfill", "copy of partition 0", fixture::assertCopiesComplete);
    }

    /** The fixture ignores requests for a higher limit, like a policy that caps it. */
    @Test
    void copiesARecordThatFitsItsOriginUnderTheSameCap() {
        fixture.startOwner();
        copyRecords(1);
        ProduceBatch.Builder originBatch =
                new ProduceBatch.Builder(new ProducerIdentity("", 1, (short) 0), 0, "none", 1_000);
        originBatch.addRecord(0, null, ByteBuffer.allocate(900), new Header[0]);
        assertThat(originBatch.buildBytes().remaining()).isBetween(1_000 - 48, 1_000);

        origin.appendRecord(0, fixture.simulation.getCurrentTimeMillis(), 900);
        fixture.advanceMillis(10_000);

        expectFailure("capped-message-size", "copy of partition 0", fixture::assertCopiesComplete);
        assertOnlyProblem("partition_blocked", "max.message.bytes of 1000");
    }

    @Test
    void copyHoldsOnlyItsOriginsRecordsAfterAnApplicationWritesToIt() {
        fixture.startOwner();
        copyRecords(1);

        fixture.getLog(0).appendRecords(List.of(new LogRecord(0, 0, null, null, new Header[0])));
        copyRecords(1);

        expectFailure(
                "application-writes-to-copy",
                "records of the copy",
                () -> assertThat(fixture.getLog(0).getRecordHistory())
                        .as("records of the copy")
                        .hasSameSizeAs(origin.getRecords(0)));
    }
}
