package io.sitemirror.worker.sink;

import static io.sitemirror.testing.KnownBug.expectFailure;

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
}
