package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.SimulatedLog;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions of a position shard whose markers Kafka delays, drops or skips. */
class MissingMarkerTest extends CommitScenario {
    private static final String ALTERNATE_SUFFIX = ".alternate";

    @Test
    void translatesAndTakesOverWhileAMarkerIsMissing() {
        dropPrimaryMarkers(east, GroupRecord.TOPIC);
        commitAndWait(north, 110);
        commitAndWait(north, 120);
        mesh.advanceSeconds(3);
        assertPositions(120, 120, 120);

        restartWorkers(east);
        commitAndWait(north, 30);
        mesh.advanceSeconds(3);
        assertPositions(30, 30, 30);
        mesh.advanceSeconds(45);
        assertThat(east.getProblemKinds()).containsOnly("position_transaction_incomplete");

        east.restoreMarkers();
        mesh.advanceSeconds(1);
        assertPositions(30, 30, 30);
        commitAndWait(north, 40);
        assertPositions(40, 40, 40);
        assertThat(east.getProblemKinds()).isEmpty();
        assertThat(east.coordinator.isStable(GROUP)).isTrue();
    }

    /** The new owner has only the stored checkpoint 100. */
    @Test
    void lateMarkerOfAFormerOwnersTranslationLowersNoOffset() {
        mesh.advanceSeconds(3);
        commitAndWait(north, 110);
        dropPrimaryMarkers(east, GroupRecord.TOPIC);
        north.commitPosition(GROUP, ORIGIN, 120);
        for (int elapsedMs = 0; east.coordinator.isStable(GROUP); elapsedMs += 10) {
            assertThat(elapsedMs).isLessThan(2_000);
            mesh.simulation.advanceTime(Duration.ofMillis(10));
        }
        mesh.simulation.advanceTime(Duration.ofMillis(200));
        mesh.isolateSite(east);
        restartWorkers(east);

        east.restoreMarkers();
        mesh.advanceSeconds(5);

        assertPositions(120, 120, 120);
    }

    @Test
    void loadsCommittedStateWhoseMarkerIsMissing() {
        dropPrimaryMarkers(harbor, ShardId.STATE_TOPIC);
        north.setEndOffset(ORIGIN, 2_000);
        commitAndWait(north, 1_500);
        mesh.isolateSite(harbor);

        restartWorkers(harbor);
        harbor.setEndOffset(ORIGIN, 2_000);
        mesh.advanceSeconds(4);

        assertPositions(1_500, 1_000, 1_500);
    }

    @ParameterizedTest
    @ValueSource(strings = {GroupRecord.TOPIC, ShardId.STATE_TOPIC})
    void endsATransactionOfTheAlternateIdWhoseMarkersWereSkipped(String topic) {
        dropPrimaryMarkers(east, topic);
        restartWorkers(east);
        east.restoreMarkers();
        commitAndWait(north, 110);
        east.cluster.getCoordinator().setMarkerLossProbability(1);
        commitAndWait(north, 120);
        east.cluster.getCoordinator().setMarkerLossProbability(0);
        assertThat(east.coordinator.isStable(GROUP)).isFalse();

        restartWorkers(east);

        assertThat(east.coordinator.isStable(GROUP)).isTrue();
        assertPositions(120, 120, 120);
    }

    @ParameterizedTest
    @ValueSource(longs = {50, 230})
    void recognizesATranslationOfTheAlternateIdWhoseStoredStateWasLost(long nextPosition) {
        SimulatedLog stateLog = east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        long durableEndOffset = stateLog.getEndOffset();
        dropPrimaryMarkers(east, ShardId.STATE_TOPIC);
        restartWorkers(east);
        east.restoreMarkers();
        commitAndWait(north, 200);
        mesh.isolateSite(east);
        east.killWorkers();
        stateLog.truncate(durableEndOffset);
        restartWorkers(east);

        commitAndWait(north, nextPosition);
        mesh.restoreAll();
        mesh.advanceSeconds(20);

        assertPositions(nextPosition, nextPosition, nextPosition);
    }

    @Test
    void reloadsInsteadOfCommittingAfterTheFenceOfAnotherProducer() {
        List<PositionShard> shards = getRunningShards(east);
        east.coordinator
                .getLog(ShardId.STATE_TOPIC, GROUP)
                .appendMarker(new ProducerIdentity("other", 7, (short) 0), true);

        commitAndWait(north, 110);

        assertThat(shards).anyMatch(shard -> !shard.isRunning());
        assertPositions(110, 110, 110);
    }

    private static void dropPrimaryMarkers(SimulatedSite site, String topic) {
        site.dropMarkers((transactionalId, partition) ->
                !transactionalId.endsWith(ALTERNATE_SUFFIX) && partition.topic().equals(topic));
    }
}
