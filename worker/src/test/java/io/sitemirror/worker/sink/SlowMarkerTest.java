package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.sink.SinkFixture.Worker;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A saturated broker writes each transaction's markers late, and in any order. A worker's own late markers must not start
 * another producer epoch, which would queue a marker for every partition of the shard again.
 */
class SlowMarkerTest {
    private static final int PARTITION_COUNT = 8;
    private static final int MAX_MARKER_DELAY_MS = 12_000;

    private final Map<String, Duration> delayByTransactionalId = new HashMap<>();
    private SinkFixture fixture;
    private int primaryEpochCount;

    static IntStream createSeeds() {
        return IntStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void startsNewPartitionsInOneEpoch(int seed) {
        createFixture(seed);
        delayMarkers(seed);

        fixture.startOwner();
        copyRecordsFor(Duration.ofSeconds(60));

        assertThat(primaryEpochCount).isEqualTo(1);
    }

    /** Old timestamps, and a peer that reads an idle copy, need the session's own epoch. */
    @ParameterizedTest
    @MethodSource("createSeeds")
    void fencesAClaimedNewPartitionInTheSameEpoch(int seed) {
        createFixture(seed);
        delayMarkers(seed);
        fixture.startOwner();
        fixture.advanceMillis(30_000);
        fixture.cluster.getCoordinator().setMarkerDelay((id, partition) -> Duration.ZERO);

        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            fixture.origin.appendRecord(
                    partition,
                    fixture.simulation.getCurrentTimeMillis()
                            - Duration.ofHours(12).toMillis(),
                    10);
        }
        copyRecordsFor(Duration.ofSeconds(20));

        assertThat(primaryEpochCount).isEqualTo(1);
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void takesOverInOneEpoch(int seed) {
        createFixture(seed);
        Worker formerOwner = fixture.startOwner();
        copyRecordsFor(Duration.ofSeconds(2));
        formerOwner.process().kill();
        delayMarkers(seed);

        fixture.startOwner();
        copyRecordsFor(Duration.ofSeconds(60));

        assertThat(primaryEpochCount).isEqualTo(2);
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void toleratesTheClaimsOfItsFormerSession(int seed) {
        createFixture(seed);
        fixture.cluster.getCoordinator().setMarkerDropFilter((id, partition) -> true);
        Worker owner = fixture.startOwner();
        fixture.advanceMillis(4_000);
        fixture.owners.set(0, fixture.startWorker().membership().getSelf());
        owner.membership().refreshView();
        fixture.advanceMillis(10);
        fixture.cluster.getCoordinator().setMarkerDropFilter((id, partition) -> id.contains("claim"));
        fixture.cluster.getCoordinator().resendDroppedMarkers();
        fixture.advanceMillis(1_000);
        fixture.owners.set(0, owner.membership().getSelf());
        owner.membership().refreshView();
        copyRecordsFor(Duration.ofSeconds(2));

        fixture.cluster.getCoordinator().setMarkerDropFilter((id, partition) -> false);
        fixture.cluster.getCoordinator().resendDroppedMarkers();
        copyRecordsFor(Duration.ofSeconds(5));

        assertThat(primaryEpochCount).isEqualTo(2);
    }

    @SuppressWarnings("unchecked") // The third argument of initProducer receives the identity.
    private void createFixture(int seed) {
        fixture = new SinkFixture(new Random(seed), PARTITION_COUNT, 1);
        fixture.interceptTransactions((method, arguments) -> {
            if (method.equals("initProducer") && !arguments[0].toString().contains("claim")) {
                arguments[2] = ((Consumer<ProducerIdentity>) arguments[2])
                        .andThen(producer -> primaryEpochCount += producer.epoch() > 0
                                        && !producer.transactionalId().contains("backfill")
                                ? 1
                                : 0);
            }
            return true;
        });
    }

    /** The odd partitions are on the slow broker. */
    private void delayMarkers(int seed) {
        Random random = new Random(seed * 7_919L);
        fixture.cluster
                .getCoordinator()
                .setMarkerDelay((id, partition) -> partition.partition() % 2 == 0
                        ? Duration.ZERO
                        : delayByTransactionalId.computeIfAbsent(
                                id, unused -> Duration.ofMillis(random.nextInt(MAX_MARKER_DELAY_MS))));
    }

    /** Half of the partitions are idle in the first 15 s, so that their first batch follows the late markers. */
    private void copyRecordsFor(Duration duration) {
        for (int second = 0; second < duration.toSeconds(); second++) {
            for (int partition = second < 15 ? PARTITION_COUNT / 2 : 0; partition < PARTITION_COUNT; partition++) {
                fixture.origin.appendRecord(partition, fixture.simulation.getCurrentTimeMillis(), 10);
            }
            fixture.advanceMillis(1_000);
        }
        fixture.advanceMillis(3_000);
        fixture.assertCopiesComplete();
    }
}
