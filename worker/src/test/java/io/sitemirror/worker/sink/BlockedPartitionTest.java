package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.sink.SinkFixture.Worker;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.testing.SimulatedLog.Health;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A partition that cannot be written is reported, delays no other partition, and resumes once the cause ends. */
class BlockedPartitionTest extends SinkScenario {
    @Test
    void blocksOnlyPartitionWithOversizeRecord() {
        Worker worker = fixture.startOwner();
        copyRecords(2);
        origin.appendRecord(0, fixture.simulation.getCurrentTimeMillis(), 2_000);

        assertOnlyFirstPartitionBlocked("origin offset 2", "max.message.bytes of 1000");
        assertThat(worker.task().getStatus()).singleElement().satisfies(flow -> {
            assertThat(flow.blockedPartitionCount()).isEqualTo(1);
            assertThat(flow.copiedRecords()).isEqualTo(7);
            assertThat(flow.copiedBytes()).isEqualTo(70);
            assertThat(flow.backlogRecords()).isEqualTo(5);
            assertThat(flow.lagMs()).isEqualTo(8_000);
            assertThat(flow.retentionMarginMs()).isEqualTo(52_000);
        });

        fixture.publishCatalog(2, 3_000);
        assertResumes();
    }

    @Test
    void blocksOnlyPartitionWithoutPermission() {
        fixture.startOwner();
        fixture.getLog(0).setAppendError(new TopicAuthorizationException("Denied."));

        assertOnlyFirstPartitionBlocked("TopicAuthorizationException");

        fixture.getLog(0).setAppendError(null);
        assertResumes();
    }

    @Test
    void blocksOnlyBackfillingPartitionWhoseOutcomesAreUnknown() {
        fixture.startOwner();
        fixture.getLog(0).setAppendError(new KafkaStorageException("The disk is full."));
        origin.appendRecord(0, -1, 10);

        assertOnlyFirstPartitionBlocked("origin offset 0", "The disk is full.");

        fixture.getLog(0).setAppendError(null);
        assertResumes();
    }

    @Test
    void returnsCreditOfStalledPartition() {
        fixture.publishCatalog(2, 10_000_000);
        fixture.startOwner();
        fixture.getLog(0).setAppendError(new KafkaStorageException("The disk is full."));
        IntStream.range(0, 3)
                .forEach(index -> origin.appendRecord(0, fixture.simulation.getCurrentTimeMillis(), 6_000_000));
        fixture.advanceMillis(100);
        fixture.getLog(0).setHealth(Health.LEADERLESS);

        assertOnlyFirstPartitionBlocked("no leader");
        assertThat(origin.getOutstandingCredit()).isZero();

        fixture.getLog(0).setAppendError(null);
        fixture.getLog(0).setHealth(Health.WRITABLE);
        assertResumes();
    }

    @ParameterizedTest
    @CsvSource({"9000000, 1", "51000000, 2"})
    void fencesAgainAfterAStallOnlyIfThePendingBatchIsTooLargeToKeep(int valueSize, int expectedMarkerCount) {
        fixture.publishCatalog(2, 60_000_000);
        fixture.startOwner();
        fixture.getLog(0).setAppendError(new KafkaStorageException("The disk is full."));
        for (int size : List.of(valueSize, 9_000_000)) {
            origin.appendRecord(0, fixture.simulation.getCurrentTimeMillis(), size);
            fixture.advanceMillis(100);
        }
        fixture.getLog(0).setHealth(Health.LEADERLESS);
        fixture.advanceMillis(3_000);
        assertThat(origin.getOutstandingCredit()).isZero();

        fixture.getLog(0).setAppendError(null);
        fixture.getLog(0).setHealth(Health.WRITABLE);

        assertResumes();
        assertThat(fixture.getLog(1).getBatches(0, 100))
                .filteredOn(LogBatch::isMarker)
                .hasSize(expectedMarkerCount);
    }

    private void assertOnlyFirstPartitionBlocked(String... expectedCause) {
        fixture.appendToAllPartitions(3);
        fixture.advanceMillis(8_000);
        fixture.assertCopyComplete(1);
        assertThat(fixture.getCopiedHeaders(0))
                .hasSizeLessThan(origin.getRecords(0).size());
        assertOnlyProblem(PartitionProblems.BLOCKED, expectedCause);
    }

    private void assertResumes() {
        copyRecords(1);
        assertThat(fixture.problems.getProblems()).isEmpty();
    }
}
