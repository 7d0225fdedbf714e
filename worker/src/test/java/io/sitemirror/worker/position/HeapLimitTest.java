package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.FailoverRun;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.position.query.Verdict;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.proto.GroupStartQuery;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.testing.SimulatedBrokers;
import io.sitemirror.worker.testing.TestConfigs;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Workers whose heap admits about 30 groups of one position. Each site has two workers and two shards. */
class HeapLimitTest {
    private static final String ORIGIN = "north";
    private static final String LIMIT = "position_limit_exceeded";
    private static final String UNAVAILABLE = "position_shard_unavailable";
    private static final long SMALL_HEAP_BYTES = 124_000;
    private static final long LARGE_HEAP_BYTES = 100_000_000;

    private final SimulatedMesh mesh = new SimulatedMesh(1, UnaryOperator.identity());
    private final SimulatedSite north = mesh.sites.get(0);
    private final SimulatedSite east = mesh.sites.get(1);

    @BeforeEach
    void startWithSmallHeapsAtNorth() {
        mesh.config.set(TestConfigs.createThreeSites("groups: {copy-metadata: ['.*']}"));
        for (SimulatedSite site : mesh.sites) {
            SimulatedMesh.SITE_NAMES.forEach(origin -> site.setEndOffset(origin, 1_000));
            if (site.createAssignment().positionOwners().size() == 1) {
                site.stopSite();
                site.addShard();
                site.restoreWorkers();
            }
        }
        restartWorkers(north, SMALL_HEAP_BYTES);
    }

    @Test
    void refusedIdleGroupsStayReportedAndAreMirroredWithALargerHeap() {
        commitGroups(100, 100, "");
        assertThat(countGroupsAt(east, 100, 100)).isBetween(50L, 65L);

        restartWorkers(north, SMALL_HEAP_BYTES);
        assertThat(north.getProblemKinds()).contains(LIMIT);

        restartWorkers(north, LARGE_HEAP_BYTES);
        assertThat(countGroupsAt(east, 100, 100)).isEqualTo(100);
        assertThat(north.getProblemKinds()).isEmpty();
    }

    @Test
    void noSeedReplacesTheOffsetOfARefusedPosition() {
        mesh.sites.forEach(site -> site.setPartitionCount(200));
        mesh.advanceSeconds(2);
        north.joinGroup("wide", List.of(ORIGIN));
        IntStream.range(0, 200)
                .forEach(index -> north.coordinator.commitOffset(
                        "wide", new TopicPartition("orders", index), new OffsetAndMetadata(100, Optional.of(0), "")));
        north.leaveGroup("wide");
        mesh.advanceSeconds(15);
        assertThat(north.getProblemKinds()).contains(LIMIT);

        restartWorkers(north, LARGE_HEAP_BYTES);

        assertThat(north.coordinator
                        .fetchOffset("wide", new TopicPartition("orders", 199))
                        .offset())
                .isEqualTo(100);
        assertThat(east.coordinator
                        .fetchOffset("wide", new TopicPartition("north.orders", 199))
                        .offset())
                .isEqualTo(100 + east.getShift(ORIGIN));
    }

    @Test
    void groupsThatASurvivorRefusedAreMirroredWhenTheOtherWorkerReturns() {
        north.workers.get(1).process.kill();
        mesh.advanceSeconds(10);
        commitGroups(44, 100, "");
        assertThat(north.getProblemKinds()).contains(LIMIT);

        north.restoreWorkers();
        mesh.advanceSeconds(20);

        assertThat(countGroupsAt(east, 44, 100)).isEqualTo(44);
        assertThat(north.getProblemKinds()).isEmpty();
    }

    @Test
    void importsThatASurvivorRefusedAreTranslatedWhenTheOtherWorkerReturns() {
        restartWorkers(east, SMALL_HEAP_BYTES);
        east.workers.get(1).process.kill();
        commitGroups(28, 100, "");
        commitGroups(44, 100, "");
        assertThat(east.getProblemKinds()).contains(LIMIT);

        east.restoreWorkers();
        mesh.advanceSeconds(20);

        assertThat(countGroupsAt(east, 44, 100)).isEqualTo(44);
        assertThat(east.getProblemKinds()).isEmpty();
    }

    @Test
    void shardThatDoesNotFitIsNotReadAgainUntilThereIsRoom() {
        commitGroups(50, 100, "");
        north.workers.get(1).process.kill();
        mesh.advanceSeconds(20);
        assertThat(north.workers.get(0).problems.getProblems())
                .anyMatch(problem -> problem.kind().equals(UNAVAILABLE));
        long endOffset =
                north.cluster.getLog(new TopicPartition(ShardId.STATE_TOPIC, 1)).getEndOffset();

        mesh.advanceSeconds(120);
        assertThat(north.cluster
                        .getLog(new TopicPartition(ShardId.STATE_TOPIC, 1))
                        .getEndOffset())
                .isEqualTo(endOffset);

        north.restoreWorkers();
        commitGroups(50, 200, "");
        assertThat(countGroupsAt(east, 50, 200)).isEqualTo(50);
        assertThat(north.getProblemKinds()).isEmpty();
    }

    @Test
    void metadataOfNewGroupsCountsTowardsTheLimit() {
        commitGroups(30, 100, "m".repeat(4_000));

        assertThat(countGroupsAt(east, 30, 100)).isBetween(8L, 12L);
        assertThat(north.getProblemKinds()).containsOnly(LIMIT);
    }

    @Test
    void shardWhoseMetadataOutgrowsTheHeapWaitsAndLosesNothing() {
        commitGroups(30, 100, "");

        commitGroups(30, 200, "m".repeat(4_000));
        assertThat(north.getProblemKinds()).containsOnly(UNAVAILABLE);
        assertThat(north.workers)
                .allMatch(worker -> worker.mirror.getRunningShards().isEmpty());

        restartWorkers(north, LARGE_HEAP_BYTES);
        assertThat(countGroupsAt(east, 30, 200)).isEqualTo(30);
        assertThat(east.coordinator
                        .fetchOffset("job-29", east.getPartition(ORIGIN))
                        .metadata())
                .hasSize(4_000);
    }

    @Test
    void subscriptionsCountTowardsTheLimit() {
        List<String> topics =
                IntStream.range(0, 200).mapToObj(index -> "unmirrored-" + index).toList();
        for (int index = 0; index < 20; index++) {
            north.coordinator.setSubscribedTopics("job-" + index, topics);
        }
        mesh.advanceSeconds(15);

        assertThat(north.getProblemKinds()).containsOnly(LIMIT);
    }

    @Test
    void siteThatHasRefusedAGroupDoesNotConfirmThatItIsNew() {
        commitGroups(100, 100, "");
        assertThat(east.fetchPosition("job-99", ORIGIN)).isEqualTo(-1);

        PositionsRequest request = PositionsRequest.newBuilder()
                .setGroupPattern("job-99")
                .setIncludeUndescribed(true)
                .build();

        assertThat(north.queryShards("east", request))
                .map(GroupSummary::getGroup)
                .contains("job-99");
    }

    @Test
    void gatewayLeavesNoRefusedGroupToItsResetPolicy() {
        commitGroups(100, 100, "");
        GroupStartQuery query = GroupStartQuery.newBuilder()
                .setGroup("job-99")
                .setMaxAgeMs(60_000)
                .addTopics(GroupStartQuery.Topic.newBuilder()
                        .setName("east.orders")
                        .addPartitions(0))
                .build();

        assertThat(north.workers.stream().flatMap(worker -> worker.mirror.getRunningShards().stream()))
                .filteredOn(shard -> shard.id.containsGroup("job-99"))
                .singleElement()
                .matches(shard -> shard.engine
                        .describeStart(query)
                        .getGroup()
                        .getPartitions(0)
                        .getSeeded());
    }

    @Test
    void patternIsNotReadyWhileItsSourceRefusesGroups() {
        commitGroups(100, 100, "");
        PositionsRequest request =
                PositionsRequest.newBuilder().setGroupPattern("job-.*").build();
        PositionsResponse response = PositionsResponse.newBuilder()
                .addAllSites(SimulatedMesh.SITE_NAMES)
                .addAllCompleteSites(SimulatedMesh.SITE_NAMES)
                .addAllGroups(mesh.sites.stream()
                        .flatMap(site -> site.queryShards("east", request).stream())
                        .toList())
                .build();

        FailoverReport report =
                new FailoverRun("east", MoveRequest.createPreview("job-.*")).applyResponse(response, 0, Long.MAX_VALUE);

        assertThat(report.groups())
                .filteredOn(group -> group.group().equals("job-.*"))
                .singleElement()
                .matches(group -> group.findings().get(0).cause() == Verdict.Cause.NOT_DESCRIBED);
    }

    @Test
    void storedGroupsOfALateShardGetTheHeapBeforeRefusedOnes() {
        north.workers.get(1).process.kill();
        commitGroups(28, 100, "");
        commitGroups(100, 100, "");
        SimulatedBrokers brokers = north.cluster.getBrokers();
        brokers.setBrokerCount(40);
        brokers.failBroker(brokers.getLeaderId(new TopicPartition(ShardId.STATE_TOPIC, 1)), Duration.ofSeconds(8));

        north.killWorkers();
        north.restoreWorkers();
        north.workers.get(1).process.kill();
        mesh.advanceSeconds(25);

        assertThat(north.workers.get(0).mirror.getRunningShards()).hasSize(2);
    }

    private void commitGroups(int groupCount, long offset, String metadata) {
        for (int index = 0; index < groupCount; index++) {
            north.coordinator.commitOffset(
                    "job-" + index,
                    north.getPartition(ORIGIN),
                    new OffsetAndMetadata(offset, Optional.of(0), metadata));
        }
        mesh.advanceSeconds(25);
    }

    private static long countGroupsAt(SimulatedSite site, int groupCount, long position) {
        return IntStream.range(0, groupCount)
                .filter(index -> site.fetchPosition("job-" + index, ORIGIN) == position)
                .count();
    }

    private void restartWorkers(SimulatedSite site, long heapBytes) {
        site.heapBytes = heapBytes;
        site.killWorkers();
        site.restoreWorkers();
        mesh.advanceSeconds(25);
    }
}
