package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.testing.Seeds;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SinkSimulationTest {
    @Test
    void copiesEveryRecordOnceAndInOrderUnderFaults() {
        Seeds.runAll(seed -> new SinkSimulation(seed, fixture -> {}).runFaultsAndRecovery());
    }

    @Test
    void copiesEveryRecordOnceAndInOrderDespiteIncompleteTransactions() {
        Seeds.runAll(seed -> new SinkSimulation(seed, fixture -> {}).runWithDroppedMarkers());
    }

    @Test
    void copiesEveryRecordOnceAndInOrderDespiteSlowMarkers() {
        Seeds.runAll(seed -> new SinkSimulation(seed, fixture -> {}).runWithSlowMarkers());
    }

    @Test
    void copiesEveryRecordOnceAndInOrderDespiteExpiredIdsAndForeignRecords() {
        Seeds.runAll(seed -> new SinkSimulation(seed, fixture -> {}).runWithExpiringIds());
    }

    @Test
    void skipsNoRecordIfCopiesAreEmptiedAfterCrashes() {
        Seeds.runAll(seed -> new SinkSimulation(seed, fixture -> {}).runWithDeletedTails());
    }

    /** A claiming owner copies deleted records again under the same producer, and its own are deleted too. */
    @ParameterizedTest
    @ValueSource(longs = {2150, 5522})
    void countsNoSequenceOfARecordThatWasCopiedTwice(long seed) {
        new SinkSimulation(seed, fixture -> {}).runWithDeletedTails();
    }

    @Test
    void formerOwnerDoesNotReportSuccessorWithNewProducerIdAsForeign() {
        new SinkSimulation(8957, fixture -> {}).runFaultsAndRecovery();
    }

    @Test
    void detectsDuplicatesIfMarkersFenceNoProducer() {
        assertSimulationFails(producer -> !producer.transactionalId().contains("backfill"));
    }

    @Test
    void detectsDuplicatesIfBackfillIdsAreNotFenced() {
        assertSimulationFails(producer -> producer.transactionalId().contains("backfill"));
    }

    private static void assertSimulationFails(Predicate<ProducerIdentity> isNeverFenced) {
        Consumer<SinkFixture> customizer = fixture -> fixture.getLog(0).acceptFencedBatchesOf(isNeverFenced);

        assertThatThrownBy(() ->
                        LongStream.range(0, 1_000).forEach(seed -> new SinkSimulation(seed, customizer).runFaults()))
                .hasMessageContaining("is not a prefix of its origin");
    }
}
