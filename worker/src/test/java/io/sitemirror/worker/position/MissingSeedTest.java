package io.sitemirror.worker.position;

import static io.sitemirror.worker.position.SeedingTest.addCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories in which a site misses the event that normally causes a seed. */
class MissingSeedTest extends CommitScenario {
    private static final TopicPartition AUDIT = new TopicPartition("harbor.audit", 0);
    private static final TopicPartition SIMILAR = new TopicPartition("harbor.orders-eu", 0);
    private static final TopicPartition ADDED = new TopicPartition("north.orders", 1);

    @Test
    void topicThatAppearsInATakeoverSoonAfterTheFirstStartIsNew() {
        SimulatedMesh newMesh = new SimulatedMesh(1, UnaryOperator.identity());
        SimulatedSite site = newMesh.sites.get(0);
        newMesh.advanceSeconds(4);
        site.killWorkers();
        site.commitPosition(GROUP, ORIGIN, 0);
        site.setPartitionCount(2);

        site.restoreWorkers();
        newMesh.advanceSeconds(10);

        assertThat(site.coordinator.fetchOffset(GROUP, new TopicPartition("orders", 1)))
                .isNotNull();
    }

    @Test
    void groupThatIsKnownOnlyFromAThirdSitesSeedIsSeededInThatTopic() {
        mesh.cutLink(north, harbor);
        north.commitPosition("other", ORIGIN, 5);
        mesh.advanceSeconds(2);
        mesh.sites.forEach(site -> site.setPartitionCount(2));
        mesh.advanceSeconds(8);

        assertThat(harbor.fetchPosition("other", ORIGIN)).isEqualTo(5L);
        assertThat(runFailover(harbor, "other")).isFalse();

        mesh.restoreAll();
        mesh.advanceSeconds(10);
        assertThat(mesh.sites).map(site -> site.fetchPosition("other", ORIGIN)).containsOnly(5L);
    }

    @Test
    void topicsThatACutKeepsFromTheGroupsSiteAreSeededAtTheThirdSite() {
        north.joinGroup("other", List.of(ORIGIN));
        mesh.cutLink(north, harbor);
        addCopies(east, "orders-eu", "audit");
        mesh.advanceSeconds(3);
        north.commitPosition("other", ORIGIN, 5);
        mesh.advanceSeconds(7);

        assertThat(east.coordinator.fetchOffset("other", SIMILAR)).isNotNull();
        assertThat(east.coordinator.fetchOffset("other", AUDIT)).isNotNull();

        addCopies(north, "audit");
        mesh.restoreAll();
        mesh.advanceSeconds(10);
        assertThat(north.coordinator.fetchOffset("other", AUDIT)).isNull();
    }

    @Test
    void topicThatPrecedesACutBetweenOtherSitesIsNotSeeded() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        List.of(north, east).forEach(site -> addCopies(site, "audit"));
        commitAndWait(north, 200);
        mesh.advanceSeconds(5);

        mesh.cutLink(north, harbor);
        mesh.advanceSeconds(15);

        assertThat(east.coordinator.fetchOffset(GROUP, AUDIT)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void topicThatAppearsWhileAGroupIsExcludedIsSeeded(boolean takeover) {
        north.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(north, 200);
        configureGroups("exclude: [" + GROUP + "]");
        mesh.advanceSeconds(2);
        List.of(north, east).forEach(site -> addCopies(site, "orders-eu"));
        mesh.advanceSeconds(12);
        if (takeover) {
            mesh.sites.forEach(SimulatedSite::killWorkers);
        }

        configureGroups("");
        mesh.restoreAll();
        mesh.advanceSeconds(10);

        assertThat(east.coordinator.fetchOffset(GROUP, SIMILAR)).isNotNull();
    }

    /** The consumer has assigned all three origins. Only North's has had records until the producers move too. */
    @Test
    void idleOriginsOfAnAssignGroupAreSeededWhileItsSiteIsDarkAndBlockNoLaterMove() {
        north.stopSite();
        mesh.advanceSeconds(10);
        assertThat(SimulatedMesh.SITE_NAMES)
                .map(origin -> east.fetchPosition(GROUP, origin))
                .containsExactly(100L, 0L, 0L);

        mesh.restoreAll();
        mesh.advanceSeconds(15);

        assertThat(SimulatedMesh.SITE_NAMES)
                .map(origin -> north.fetchPosition(GROUP, origin))
                .containsExactly(100L, -1L, -1L);
        assertThat(runFailover(east, GROUP)).isTrue();
    }

    @Test
    void exhaustedOutageSeedsAreReportedUntilTheSiteReturns() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(north, 200);
        north.stopSite();
        mesh.advanceSeconds(10);
        addCopies(
                east,
                IntStream.range(0, 4_500).mapToObj(index -> "audit-" + index).toArray(String[]::new));
        mesh.advanceSeconds(5);
        assertThat(east.getProblemKinds()).doesNotContain("position_limit_exceeded");

        addCopies(east, "audit");
        mesh.advanceSeconds(5);
        assertThat(east.getProblemKinds()).contains("position_limit_exceeded");

        mesh.restoreAll();
        mesh.advanceSeconds(15);
        assertThat(east.getProblemKinds()).doesNotContain("position_limit_exceeded");
    }

    /** As after a cut, East learns of the new partition and of the removal of the group's only offset at the same time. */
    @Test
    void partitionThatARecreationAddsKeepsItsSeedIfTheLastCommitIsRetiredBeforeTheTranslation() {
        east.lookupDelay = Duration.ofSeconds(4);
        setCopy(east, new Uuid(2, 2), 2);
        mesh.advanceSeconds(1);
        north.coordinator.commitOffset(GROUP, north.getPartition(ORIGIN), null);
        mesh.advanceSeconds(10);

        assertThat(east.coordinator.fetchOffset(GROUP, ADDED)).isNotNull();
        east.coordinator.commitOffset(GROUP, ADDED, null);
        deleteGroup(east);
        mesh.advanceSeconds(10);
        assertThat(east.coordinator.fetchOffset(GROUP, ADDED)).isNull();
    }

    @Test
    void partitionWhoseSeedWasRetiredBeforeItReachedACopyIsSeeded() {
        north.setPartitionCount(2);
        mesh.advanceSeconds(3);
        north.coordinator.commitOffset(GROUP, new TopicPartition("orders", 1), null);
        deleteGroup(north);
        setCopy(east, new Uuid(2, 2), 1);
        mesh.advanceSeconds(5);

        setCopy(east, new Uuid(2, 2), 2);
        mesh.advanceSeconds(5);

        assertThat(east.coordinator.fetchOffset(GROUP, ADDED)).isNotNull();
    }

    @Test
    void idleOriginWhoseFirstRecordsWereDeletedBlocksNoMoveAfterAnOutage() {
        east.startOffset = 50;
        mesh.isolateSite(north);
        mesh.advanceSeconds(10);
        mesh.restoreAll();
        mesh.advanceSeconds(15);

        assertThat(east.fetchPosition(GROUP, "harbor")).isEqualTo(50);
        assertThat(runFailover(east, GROUP)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void partitionThatAppearsWhileTheGroupsSiteLosesItsStateIsSeededThere(boolean subscribed) {
        if (subscribed) {
            east.joinGroup(GROUP, List.of(ORIGIN));
        }
        commitAndWait(east, 200);
        east.killWorkers();
        east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).truncate(0);
        mesh.sites.forEach(site -> site.setPartitionCount(2));
        mesh.advanceSeconds(2);

        east.restoreWorkers();
        mesh.advanceSeconds(10);

        assertThat(east.coordinator.fetchOffset(GROUP, ADDED)).isNotNull();
    }

    @Test
    void purgedTopicOfAnOutageBlocksAMoveOnlyUntilTheMembersHaveDiscoveredIt() throws Exception {
        runSubscriberAtNorth(200);
        mesh.isolateSite(north);
        mesh.advanceSeconds(10);
        addCopies(east, "audit");
        mesh.advanceSeconds(3);
        east.startOffset = 50;
        mesh.restoreAll();
        mesh.advanceSeconds(15);
        runSubscriberAtNorth(300);
        assertThat(runFailover(east, GROUP)).as("North lacks the topic").isFalse();

        addCopies(north, "audit");
        mesh.advanceSeconds(15);
        assertThat(runFailover(east, GROUP)).as("no member has seen it").isFalse();

        runSubscriberAtNorth(400);
        assertThat(runFailover(east, GROUP)).as("a member has seen it").isTrue();
        assertThat(new SimulatedCommands(mesh, report -> {})
                        .createClient(east)
                        .planFailover(SimulatedCommands.createRequest(MoveRequest.Mode.START_GATE, GROUP, null))
                        .isReady())
                .isTrue();
    }

    private void runSubscriberAtNorth(long position) {
        north.joinGroup(GROUP, SimulatedMesh.SITE_NAMES);
        SimulatedMesh.SITE_NAMES.forEach(origin -> north.commitPosition(GROUP, origin, position));
        mesh.advanceSeconds(2);
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(2);
    }

    private boolean runFailover(SimulatedSite target, String group) {
        return new SimulatedCommands(mesh, report -> {}).runFailover(target, group, Duration.ofSeconds(15));
    }

    private static void setCopy(SimulatedSite site, Uuid originId, int partitionCount) {
        OriginTopic origin = new OriginTopic(ORIGIN, "orders", originId, partitionCount, Map.of());
        Map<String, RemoteTopic> copies = new HashMap<>(site.catalog.get().remoteTopics());
        copies.compute(
                "north.orders",
                (name, copy) -> new RemoteTopic(origin, name, copy.topicId(), partitionCount, 1 << 20, true));
        site.catalog.set(new TopicCatalog(true, site.catalog.get().exportedTopics(), copies, Map.of()));
    }
}
