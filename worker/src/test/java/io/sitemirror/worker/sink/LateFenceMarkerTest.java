package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.sink.SinkFixture.Worker;
import io.sitemirror.worker.testing.SimulatedTransactionCoordinator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A paused owner's fence marker arrives after its successor's claim of a partition without producer state. No claim follows
 * that marker, so the former owner reads none of its batches back, and the successor must not share its sequence.
 */
class LateFenceMarkerTest {
    private SinkFixture fixture;
    private Worker formerOwner;
    private Worker successor;

    static IntStream createSeeds() {
        return IntStream.range(0, 10);
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void repeatsNoRecord(int seed) {
        deliverMarkerAfterClaim(seed);
        successor.process().pause();
        fixture.appendToAllPartitions(2);
        Runnable deliverFormerBatch = fixture.cluster.delayNextProduceRequest();
        fixture.advanceMillis(100);
        fixture.origin.compactRecord(fixture.origin.getRecords(0).get(0));
        fixture.appendToAllPartitions(1);

        successor.process().resume();
        fixture.advanceMillis(100);
        deliverFormerBatch.run();
        fixture.advanceMillis(100);
        formerOwner.membership().refreshView();
        fixture.advanceMillis(30_000);

        assertThat(fixture.getCopiedHeaders(0))
                .map(OriginHeader::offset)
                .filteredOn(offset -> offset > 0)
                .containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void skipsNoRecord(int seed) {
        deliverMarkerAfterClaim(seed);
        formerOwner.process().pause();
        fixture.appendToAllPartitions(2);
        Runnable deliverSuccessorBatch = fixture.cluster.delayNextProduceRequest();
        fixture.advanceMillis(100);
        successor.process().pause();
        deliverSuccessorBatch.run();
        fixture.origin.compactRecord(fixture.origin.getRecords(0).get(0));
        fixture.appendToAllPartitions(1);

        formerOwner.process().resume();
        fixture.advanceMillis(100);
        fixture.appendToAllPartitions(1);
        fixture.advanceMillis(100);
        formerOwner.membership().refreshView();
        successor.process().resume();
        fixture.advanceMillis(30_000);

        assertThat(fixture.getCopiedHeaders(0))
                .map(OriginHeader::offset)
                .filteredOn(offset -> offset > 0)
                .containsExactly(1L, 2L, 3L);
    }

    private void deliverMarkerAfterClaim(int seed) {
        fixture = new SinkFixture(new Random(seed), 1, 1);
        SimulatedTransactionCoordinator coordinator = fixture.cluster.getCoordinator();
        coordinator.setMarkerDropFilter((id, partition) -> !id.contains("claim"));
        formerOwner = fixture.startOwner();
        fixture.advanceMillis(300);
        formerOwner.process().pause();
        successor = fixture.startOwner();
        fixture.advanceMillis(5_000);

        coordinator.setMarkerDropFilter((id, partition) -> false);
        coordinator.resendDroppedMarkers();
        // The successor's periodic lookup of the log end finds the marker.
        fixture.advanceMillis(25_000);
        formerOwner.process().resume();
        fixture.advanceMillis(200);
    }
}
