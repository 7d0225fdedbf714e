package io.sitemirror.worker.position;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Histories in which a missing seed or an undone deletion lets a group skip records. Each test is expected to fail. */
class OpenSeedBugsTest extends CommitScenario {
    @Test
    void unrelatedIdleTopicOfACompactedSubscriptionIsSeeded() {
        List.of(north, east).forEach(site -> SeedingTest.addCopies(site, "audit"));
        mesh.advanceSeconds(330);
        north.killWorkers();
        north.coordinator.setSubscribedTopics(GROUP, List.of("orders", "harbor.audit"));
        north.commitPosition(GROUP, ORIGIN, 200);
        north.leaveGroup(GROUP);

        compactAndRestoreWorkers(north);

        assertPositions(200, 200, 200);
        expectSeedAtEast("unrelated-new-topic", "harbor.audit");
    }

    @Test
    void everyTopicThatAppearsInAnOutageIsSeeded() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(north, 200);
        north.stopSite();
        mesh.advanceSeconds(10);

        SeedingTest.addCopies(
                east,
                IntStream.rangeClosed(1_000, 5_500)
                        .mapToObj(index -> "audit-" + index)
                        .toArray(String[]::new));
        mesh.advanceSeconds(10);

        assertThat(east.coordinator.fetchOffset(GROUP, new TopicPartition("harbor.audit-5499", 0)))
                .isNotNull();
        expectSeedAtEast("seed-limit", "harbor.audit-5500");
    }

    @Test
    void assignGroupThatIsDeletedAndRestartedDuringACutGetsNoOffsetOfAnUnknownRun() {
        runConsumer(harbor, ORIGIN, 150);
        mesh.isolateSite(harbor);
        commitAndWait(east, 200);
        mesh.advanceSeconds(13);
        runConsumer(harbor, ORIGIN, 300);
        deleteGroup(harbor);
        runConsumer(harbor, "east", 7);

        mesh.restoreAll();
        mesh.advanceSeconds(15);

        assertThat(harbor.fetchPosition(GROUP, ORIGIN)).isEqualTo(-1);
    }

    @Test
    void deletionAtTheTargetOfAMoveResetsTheGroup() {
        deleteGroup(east);
        mesh.advanceSeconds(10);

        expectFailure(
                "deletion-after-idle-run",
                "but was: 100L",
                () -> assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(-1));
    }

    /** The consumer has assigned all three origins, and has committed only North's. */
    @Test
    void idleOriginOfAnAssignGroupIsSeeded() {
        commitAndWait(north, 200);
        mesh.advanceSeconds(10);

        expectSeedAtEast("unrelated-new-topic", "harbor.orders");
    }

    @Test
    void deletionAtTheFormerSiteAfterAnIdleMoveKeepsThePosition() {
        runConsumer(north, ORIGIN, 500);
        east.joinGroup(GROUP, ORIGINS);
        mesh.advanceSeconds(12);
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(15);

        deleteGroup(north);
        mesh.advanceSeconds(20);

        assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(500);
        expectFailure(
                "cleanup-after-idle-move-loses-position",
                "but was: -1L",
                () -> assertThat(north.fetchPosition(GROUP, ORIGIN)).isEqualTo(500));
    }

    private void expectSeedAtEast(String slug, String topic) {
        expectFailure(
                slug,
                "not to be null",
                () -> assertThat(east.coordinator.fetchOffset(GROUP, new TopicPartition(topic, 0)))
                        .isNotNull());
    }
}
