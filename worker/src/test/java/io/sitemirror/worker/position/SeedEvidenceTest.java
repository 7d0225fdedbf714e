package io.sitemirror.worker.position;

import static io.sitemirror.worker.position.SeedingTest.addCopies;
import static io.sitemirror.worker.position.SeedingTest.fetchPosition;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.group.CoordinatorRecords;
import io.sitemirror.worker.kafka.group.GroupRecord;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeds that a shard's owner must make without having seen the group's subscription or the topic's creation. */
class SeedEvidenceTest extends CommitScenario {
    private static final TopicPartition AUDIT = new TopicPartition("harbor.audit", 0);
    private static final TopicPartition SIMILAR = new TopicPartition("harbor.orders-eu", 0);

    @ParameterizedTest
    @CsvSource({"15, true", "330, false"})
    void topicKeepsItsAgeInATakeoverBeforeAnOutage(int topicAgeSeconds, boolean seeded) {
        east.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(east, 200);
        addCopies(north, "audit");
        mesh.advanceSeconds(topicAgeSeconds);
        restartWorkers(north);

        east.stopSite();
        mesh.advanceSeconds(10);

        assertThat(north.coordinator.fetchOffset(GROUP, AUDIT) != null).isEqualTo(seeded);
    }

    @Test
    void takeoverSeedsNoTopicThatIsOlderThanTheGroup() {
        addCopies(east, "orders-eu");
        addCopies(north, "orders-eu");
        mesh.advanceSeconds(2);
        east.joinGroup("other", List.of(ORIGIN));
        mesh.advanceSeconds(15);
        restartWorkers(east);
        east.commitPosition("other", ORIGIN, 5);
        mesh.advanceSeconds(5);
        assertThat(east.coordinator.fetchOffset("other", SIMILAR)).isNull();

        restartWorkers(north);
        east.stopSite();
        mesh.advanceSeconds(10);
        assertThat(north.coordinator.fetchOffset("other", SIMILAR)).isNull();
    }

    @Test
    void groupThatStartsWithoutAWorkerIsSeededInALaterTopic() {
        east.killWorkers();
        east.joinGroup("other", List.of(ORIGIN));
        mesh.advanceSeconds(2);
        addCopies(east, "orders-eu");
        addCopies(north, "orders-eu");
        east.restoreWorkers();
        mesh.advanceSeconds(10);

        east.commitPosition("other", ORIGIN, 5);
        mesh.advanceSeconds(5);

        assertThat(north.coordinator.fetchOffset("other", SIMILAR)).isNotNull();
    }

    @Test
    void reusedGroupIdIsSeededInATopicThatPrecedesItsFirstCommit() {
        deleteGroup(north);
        List.of(east, harbor).forEach(this::deleteGroup);
        north.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(2);
        addCopies(east, "orders-eu");
        addCopies(north, "orders-eu");
        mesh.advanceSeconds(2);

        commitAndWait(north, 5);
        mesh.advanceSeconds(3);

        assertThat(east.coordinator.fetchOffset(GROUP, SIMILAR)).isNotNull();
    }

    @Test
    void subscribedTopicWithoutACommitIsSeededWhenItGrowsInAnOutage() {
        east.joinGroup("other", SimulatedMesh.SITE_NAMES);
        addCopies(east, "audit");
        addCopies(north, "audit");
        mesh.advanceSeconds(2);
        east.coordinator.resetOffset("other", AUDIT, east.getShift("harbor"));
        mesh.advanceSeconds(5);
        east.stopSite();

        north.setPartitionCount(2);
        addCopies(north, "audit");
        mesh.advanceSeconds(10);

        assertThat(fetchPosition(north, "other", 1)).isZero();
    }

    @Test
    void newTopicIsSeededForAnAssignGroupWhoseSiteIsDarkAndBlocksNoMove() {
        commitAndWait(east, 200);
        east.stopSite();
        mesh.advanceSeconds(1);
        addCopies(north, "audit");
        mesh.advanceSeconds(15);
        assertThat(north.coordinator.fetchOffset(GROUP, AUDIT)).isNotNull();

        addCopies(east, "audit");
        mesh.restoreAll();
        mesh.advanceSeconds(15);

        assertThat(east.coordinator.fetchOffset(GROUP, AUDIT)).isNull();
        assertThat(new SimulatedCommands(mesh, report -> {}).runFailover(north, GROUP, Duration.ofSeconds(15)))
                .isTrue();
    }

    /** What compaction leaves of a group's members, and whether that has their pattern. */
    static Stream<Arguments> listRemainingRecords() {
        return Stream.of(
                Arguments.of(CoordinatorRecords.createClassicGroup("other", List.of(), 3), false),
                Arguments.of(CoordinatorRecords.createGroupEpoch("other"), false),
                Arguments.of(CoordinatorRecords.createPatternMatches("other", ".*(orders|audit)", null), true));
    }

    @ParameterizedTest
    @MethodSource("listRemainingRecords")
    void subscriptionThatWasCompactedBeforeAnyWorkerReadItIsSeededAtOtherSites(LogRecord record, boolean hasPattern) {
        mesh.sites.forEach(site -> site.setPartitionCount(20));
        addCopies(east, "audit");
        addCopies(north, "audit");
        mesh.advanceSeconds(15);
        north.killWorkers();
        north.commitPosition("other", ORIGIN, 5);
        north.coordinator.getLog(GroupRecord.TOPIC, "other").appendRecords(List.of(record));

        north.restoreWorkers();
        mesh.advanceSeconds(15);

        assertThat(mesh.sites).map(site -> fetchPosition(site, "other", 19)).containsExactly(-1L, 0L, 0L);
        assertThat(mesh.sites).map(site -> site.fetchPosition("other", "east")).containsExactly(-1L, 0L, 0L);
        assertThat(east.coordinator.fetchOffset("other", AUDIT) != null).isEqualTo(hasPattern);
        assertThat(north.coordinator.fetchOffset("other", AUDIT)).isNull();
    }

    @Test
    void groupWithThirtyThousandIdlePartitionsIsSeededAndDelaysNoOther() {
        mesh.sites.forEach(site -> site.setPartitionCount(30_000));
        mesh.advanceSeconds(1);
        north.joinGroup("billing-1", List.of(ORIGIN));
        north.commitPosition("billing-1", ORIGIN, 5);

        commitAndWait(north, 200);
        assertPositions(200, 200, 200);

        mesh.advanceSeconds(8);
        assertThat(fetchPosition(east, "billing-1", 29_999)).isZero();
    }
}
