package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.SimulatedBrokers;
import io.sitemirror.worker.testing.SimulatedLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A position depends on its partition of {@code __consumer_offsets}, and on little else. */
class CommitIsolationTest extends CommitScenario {
    @ParameterizedTest
    @ValueSource(strings = {ShardId.STATE_TOPIC, ClampedPosition.TOPIC})
    void advancesWhileAnotherPartitionOfTheShardHasNoLeader(String topic) {
        north.setEndOffset("harbor", 2_000);
        north.commitPosition(GROUP, "harbor", 1_500);
        mesh.advanceSeconds(2);
        east.coordinator.getLog(topic, GROUP).setHealth(SimulatedLog.Health.LEADERLESS);

        for (int position = 110; position < 200; position += 10) {
            north.commitPosition(GROUP, "harbor", 1_500 + position);
            commitAndWait(north, position);
            assertPositions(position, position, position);
        }
    }

    @Test
    void countsARewindAsTranslatedOnlyOnceItIsStored() {
        SimulatedLog stateLog = east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        stateLog.setHealth(SimulatedLog.Health.BELOW_MIN_ISR);
        commitAndWait(north, 20);
        mesh.advanceSeconds(4);
        assertPositions(20, 100, 20);
        assertThat(east.getStatus("north")).anyMatch(status -> status.ageMs() > 4_000);

        stateLog.setHealth(SimulatedLog.Health.WRITABLE);
        mesh.advanceSeconds(1);

        assertThat(east.getStatus("north")).allMatch(status -> status.ageMs() < 4_000);

        assertPositions(20, 20, 20);
    }

    @Test
    void unavailableClampedPartitionDelaysOnlyTheRewindOfAClampedPosition() {
        north.setEndOffset("harbor", 2_000);
        north.commitPosition(GROUP, "harbor", 1_500);
        mesh.advanceSeconds(2);
        SimulatedLog clampedLog = east.coordinator.getLog(ClampedPosition.TOPIC, GROUP);
        clampedLog.setHealth(SimulatedLog.Health.LEADERLESS);

        north.commitPosition(GROUP, "harbor", 30);
        commitAndWait(north, 20);
        assertPositions(20, 20, 20);
        assertThat(east.fetchPosition(GROUP, "harbor")).isEqualTo(1_000);

        clampedLog.setHealth(SimulatedLog.Health.WRITABLE);
        mesh.advanceSeconds(2);
        assertThat(east.fetchPosition(GROUP, "harbor")).isEqualTo(30);
    }

    @Test
    void storesAdvancesOnlyInPeriodicSnapshots() {
        SimulatedLog stateLog = east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        long startOffset = stateLog.getEndOffset();

        IntStream.range(101, 116).forEach(position -> commitAndWait(north, position));

        assertThat(stateLog.getBatches(startOffset, 100)).hasSizeBetween(2, 4);
    }

    @Test
    void exportsWhileNoTransactionCompletes() {
        east.dropMarkers((transactionalId, partition) -> true);
        for (int position = 110; position < 300; position += 10) {
            east.commitPosition(GROUP, "east", position);
            commitAndWait(north, position);
            assertThat(north.fetchPosition(GROUP, "east")).isEqualTo(position);
        }
    }

    @Test
    void replacesOneStalledIdAfterAnotherWithoutAReload() {
        List<PositionShard> shards = getRunningShards(east);
        Set<String> stalledIds = new HashSet<>();
        for (int position = 110; position < 160; position += 10) {
            int stalledCount = stalledIds.size();
            east.dropMarkers((transactionalId, partition) ->
                    stalledIds.size() == stalledCount && stalledIds.add(transactionalId));
            commitAndWait(north, position - 1);
            commitAndWait(north, position);
            assertPositions(position, position, position);
        }

        assertThat(stalledIds).hasSize(5);
        assertThat(shards).allMatch(PositionShard::isRunning);
    }

    @Test
    void stopsReplacingIdsOnceItHasMeasuredASlowCluster() {
        east.cluster.setReplicationDelay(Duration.ofSeconds(1));
        IntStream.range(101, 200).forEach(position -> commitAndWait(north, position));
        List<String> markerIds = recordMarkerIds(east);
        String claim = fetchClaim(east);

        IntStream.range(200, 231).forEach(position -> commitAndWait(north, position));

        // Three IDs take turns, and a replacement would write a claim.
        assertThat(markerIds).hasSizeGreaterThan(5).containsOnlyElementsOf(markerIds.subList(0, 3));
        assertThat(fetchClaim(east)).isEqualTo(claim);
        assertThat(east.fetchPosition(GROUP, ORIGIN)).isGreaterThan(224);
    }

    @Test
    void commitsWhileEveryWriteExceedsTheUsualTransactionTimeout() {
        east.cluster.setReplicationDelay(Duration.ofMillis(6_500));

        north.commitPosition(GROUP, ORIGIN, 110);
        mesh.advanceSeconds(180);

        assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(110);
    }

    /** The worker's recent steps, which may be those of other brokers, make each step look stalled. */
    @Test
    void keepsItsTransactionsWhenTheOffsetsPartitionBecomesSlow() {
        IntStream.range(101, 120).forEach(position -> commitAndWait(north, position));
        List<String> markerIds = recordMarkerIds(east);

        east.cluster.setReplicationDelay(Duration.ofMillis(300));
        for (int position = 120; position < 125; position++) {
            commitAndWait(north, position);
            mesh.advanceSeconds(1);
            assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(position);
        }

        assertThat(markerIds).hasSize(5);
    }

    @Test
    void waitsForTheMarkerWhileAClaimIsAsSlow() {
        SimulatedBrokers brokers = east.cluster.getBrokers();
        brokers.setBrokerCount(40);
        int leaderId = brokers.getLeaderId(east.coordinator.getPartition(GroupRecord.TOPIC, GROUP));
        brokers.setWriteDelay(leaderId, Duration.ofMillis(600));
        IntStream.range(101, 110).forEach(position -> commitAndWait(north, position));
        brokers.setWriteDelay(leaderId, Duration.ZERO);
        mesh.advanceSeconds(10);
        AtomicInteger translationCount = new AtomicInteger();

        // The commit is fast, and only the marker is slow.
        east.coordinator.beforeTranslation = () -> {
            translationCount.incrementAndGet();
            mesh.simulation.execute(() -> brokers.setWriteDelay(leaderId, Duration.ofSeconds(4)));
        };
        north.commitPosition(GROUP, ORIGIN, 120);
        mesh.advanceSeconds(60);

        assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(120);
        assertThat(translationCount).hasValue(1);
    }

    /** A coordinator's markers for one broker queue behind any that waits for a slow follower, so no ID avoids them. */
    @Test
    void slowMarkersOfEveryIdCauseNoRepeatedTranslations() {
        east.cluster.getBrokers().setBrokerCount(9);
        Random random = new Random(1);
        east.cluster
                .getCoordinator()
                .setMarkerDelay((transactionalId, partition) -> Duration.ofMillis(random.nextInt(1_800)));
        IntStream.range(101, 111).forEach(position -> commitAndWait(north, position));
        mesh.advanceSeconds(4);
        String claim = fetchClaim(east);
        AtomicInteger translationCount = new AtomicInteger();
        east.coordinator.beforeTranslation = translationCount::incrementAndGet;

        for (int position = 111; position < 141; position++) {
            commitAndWait(north, position);
            mesh.advanceSeconds(1);
            assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(position);
        }

        assertThat(translationCount).hasValue(30);
        assertThat(fetchClaim(east)).isEqualTo(claim);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void transactionOnStandbyBlocksNoGroupAndIsAbortedIfUnused(boolean workersRestart) {
        ShardId shard = getShard(east);
        east.cluster.setReplicationDelay(Duration.ofMillis(500));
        IntStream.range(101, 110).forEach(position -> commitAndWait(north, position));
        mesh.advanceSeconds(1);
        assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(109);
        assertThat(east.coordinator.isStable(shard.findStandbyGroup())).isFalse();
        assertThat(east.coordinator.isStable(GROUP)).isTrue();

        east.cluster.setReplicationDelay(Duration.ZERO);
        if (workersRestart) {
            restartWorkers(east);
        } else {
            mesh.advanceSeconds(7);
        }

        assertThat(east.coordinator.isStable(shard.findStandbyGroup())).isTrue();
        commitAndWait(north, 110);
        assertPositions(110, 110, 110);
    }

    @Test
    void transactionFromStandbyYieldsToAnEarlierLocalCommit() {
        east.cluster.setReplicationDelay(Duration.ofMillis(500));
        IntStream.range(101, 110).forEach(position -> commitAndWait(north, position));
        mesh.advanceSeconds(1);
        assertThat(east.coordinator.isStable(getShard(east).findStandbyGroup())).isFalse();
        List<Long> translatedOffsets = new ArrayList<>();
        east.coordinator.listener = (commit, recordOffset, replacesOffset) -> translatedOffsets.add(commit.offset());
        east.coordinator.beforeTranslation = () -> east.commitPosition(GROUP, ORIGIN, 500);

        north.commitPosition(GROUP, ORIGIN, 110);
        mesh.advanceSeconds(20);

        assertThat(translatedOffsets).isEmpty();
        assertPositions(500, 500, 500);
    }

    @Test
    void takesOverWithoutATransaction() {
        List<String> markerIds = recordMarkerIds(east);

        restartWorkers(east);

        assertThat(getRunningShards(east)).isNotEmpty();
        assertThat(markerIds).isEmpty();
    }

    @Test
    void advancesThroughTheFailureOfEachBrokerWithoutAReplicaOfItsOffsets() {
        SimulatedBrokers brokers = east.cluster.getBrokers();
        brokers.setBrokerCount(12);
        List<Integer> replicas = brokers.getReplicas(east.coordinator.getPartition(GroupRecord.TOPIC, GROUP));
        int position = 100;
        for (int brokerId = 0; brokerId < 12; brokerId++) {
            if (!replicas.contains(brokerId)) {
                brokers.failBroker(brokerId, Duration.ofSeconds(9));
                for (int count = 0; count < 5; count++) {
                    commitAndWait(north, ++position);
                    assertPositions(position, position, position);
                }
                brokers.restoreBrokers();
            }
        }
    }

    @Test
    void transactionOfDeadWorkersExpiresWithinSevenSeconds() {
        east.coordinator.beforeTranslation = east::killWorkers;
        north.commitPosition(GROUP, ORIGIN, 110);
        mesh.advanceSeconds(1);
        assertThat(east.coordinator.isStable(GROUP)).isFalse();

        mesh.simulation.advanceTime(Duration.ofSeconds(6));

        assertThat(east.coordinator.isStable(GROUP)).isTrue();
    }

    @Test
    void namesTheMissingReplicasAndTheGroupCountOfAnUnwritablePartition() {
        east.cluster.getBrokers().setBrokerCount(3);
        east.cluster.getBrokers().failBroker(2, Duration.ZERO);
        SimulatedLog log = east.coordinator.getLog(GroupRecord.TOPIC, GROUP);
        log.setHealth(SimulatedLog.Health.BELOW_MIN_ISR);
        commitAndWait(north, 110);
        mesh.advanceSeconds(30);

        assertThat(east.workers)
                .flatMap(worker -> worker.problems.getProblems())
                .singleElement()
                .satisfies(problem -> {
                    assertThat(problem.cause()).contains("of 1 groups", "2 of 3 replicas in sync");
                    assertThat(problem.fix()).contains("brokers [2]", "min.insync.replicas");
                });
        mesh.advanceSeconds(60);
        assertThat(east.getProblemKinds()).containsExactly("position_shard_unavailable");

        log.setHealth(SimulatedLog.Health.WRITABLE);
        mesh.advanceSeconds(2);
        assertPositions(110, 110, 110);
        assertThat(east.getProblemKinds()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupIsReadyWhileTheOffsetsPartitionOfAnotherIsUnwritable(boolean restarts) {
        east.stopSite();
        east.addShard();
        east.restoreWorkers();
        mesh.advanceSeconds(30);
        SimulatedLog log = east.coordinator.getLog(GroupRecord.TOPIC, GROUP);
        String otherGroup = IntStream.range(0, 100)
                .mapToObj(index -> "other" + index)
                .filter(name ->
                        !east.coordinator.getLog(GroupRecord.TOPIC, name).equals(log))
                .findFirst()
                .orElseThrow();
        log.setHealth(SimulatedLog.Health.BELOW_MIN_ISR);
        commitAndWait(north, 110);
        SimulatedMesh.SITE_NAMES.forEach(origin -> north.commitPosition(otherGroup, origin, 50));
        if (restarts) {
            restartWorkers(east);
        }
        mesh.advanceSeconds(20);

        for (int checkCount = 0; checkCount < 90; checkCount++) {
            mesh.advanceSeconds(1);
            assertThat(new SimulatedCommands(mesh, report -> {}).runFailover(east, otherGroup, Duration.ofSeconds(3)))
                    .as("ready in check %d", checkCount)
                    .isTrue();
        }
    }

    @Test
    void escapedGroupIdIsReadyWhileAnotherShardCannotStartButAPatternIsNot() throws Exception {
        east.stopSite();
        east.addShard();
        east.restoreWorkers();
        mesh.advanceSeconds(30);
        SimulatedLog log = east.coordinator.getLog(GroupRecord.TOPIC, GROUP);
        String otherGroup = IntStream.range(0, 100)
                .mapToObj(index -> "other.v" + index)
                .filter(name ->
                        !east.coordinator.getLog(GroupRecord.TOPIC, name).equals(log))
                .findFirst()
                .orElseThrow();
        log.setHealth(SimulatedLog.Health.BELOW_MIN_ISR);
        commitAndWait(north, 110);
        SimulatedMesh.SITE_NAMES.forEach(origin -> north.commitPosition(otherGroup, origin, 50));
        restartWorkers(east);
        mesh.advanceSeconds(20);

        List<String> escapedIds = List.of(Pattern.quote(otherGroup), otherGroup.replace(".", "\\."));
        assertThat(Stream.concat(escapedIds.stream(), Stream.of(".*")))
                .filteredOn(pattern ->
                        new SimulatedCommands(mesh, report -> {}).runFailover(east, pattern, Duration.ofSeconds(3)))
                .isEqualTo(escapedIds);
        MoveRequest gates =
                SimulatedCommands.createRequest(MoveRequest.Mode.START_GATE, GROUP + "|" + otherGroup, null);
        assertThat(new SimulatedCommands(mesh, report -> {})
                        .createClient(east)
                        .planFailover(gates)
                        .groups())
                .as("states of two start gates that share a query")
                .map(FailoverReport.Group::state)
                .containsExactly(FailoverReport.State.CHECKPOINT_PENDING, FailoverReport.State.READY);
    }

    private static ShardId getShard(SimulatedSite site) {
        return getRunningShards(site).stream()
                .map(PositionShard::getId)
                .filter(shard -> shard.containsGroup(GROUP))
                .findFirst()
                .orElseThrow();
    }

    private static String fetchClaim(SimulatedSite site) {
        ShardId shard = getShard(site);
        return site.coordinator
                .fetchOffset(shard.findControlGroup(), shard.getOffsetsPartition())
                .metadata();
    }

    private static List<String> recordMarkerIds(SimulatedSite site) {
        List<String> markerIds = new ArrayList<>();
        site.dropMarkers((transactionalId, partition) -> !markerIds.add(transactionalId));
        return markerIds;
    }
}
