package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import io.sitemirror.worker.link.Requests;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.offsetsync.OriginHistories;
import io.sitemirror.worker.proto.GatewayAnswer;
import io.sitemirror.worker.proto.GatewayQuery;
import io.sitemirror.worker.proto.GroupStartQuery;
import io.sitemirror.worker.proto.PartitionStart;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What Harbor's workers tell a gateway about the start of a group that has run at North. */
class GatewayStartTest extends PositionScenario {
    private final GroupStartQuery.Builder query = GroupStartQuery.newBuilder()
            .setGroup(GROUP)
            .setFormerSite(ORIGIN)
            .setMaxAgeMs(60_000)
            .addTopics(
                    GroupStartQuery.Topic.newBuilder().setName("north.orders").addPartitions(0));

    @BeforeEach
    void serveGateways() {
        harbor.workers.forEach(worker -> worker.mirror.serveGateways(OriginHistories.NONE));
    }

    @Test
    void memberThatJoinedBeforeARewindStartsAtIt() {
        harbor.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(1);
        commitAndWait(north, 20);

        assertThat(harbor.fetchPosition(GROUP, ORIGIN)).isEqualTo(100);
        assertThat(fetchStart().getTranslatedOffset()).isEqualTo(20 + harbor.getShift(ORIGIN));
        assertThat(fetchStart().getRewound()).isFalse();
    }

    @Test
    void memberThatJoinedBeforeTheLastCheckpointStartsAtItsUnclampedValue() {
        harbor.setEndOffset(ORIGIN, 200);
        harbor.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(1);
        commitAndWait(north, 500);

        PartitionStart start = fetchStart();
        assertThat(start.getCommittedOffset()).isEqualTo(100 + harbor.getShift(ORIGIN));
        assertThat(start.getTranslatedOffset()).isEqualTo(200 + harbor.getShift(ORIGIN));
        assertThat(start.getUnclamped().getOffset()).isEqualTo(500);
    }

    @Test
    void ownCommitIsTheStart() {
        harbor.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(harbor, 300);

        PartitionStart start = fetchStart();
        assertThat(start.getLocal()).isTrue();
        assertThat(start.getRunning()).isTrue();
        assertThat(start.hasTranslatedOffset()).isFalse();
    }

    @Test
    void namesARewindThatTheFormerSiteHasNotSeen() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(east, 20);

        assertThat(fetchStart().getRewound()).isTrue();
    }

    @Test
    void namesRecordsThatOnlyThisSiteHolds() {
        harbor.lostTailOffset = 150;
        commitAndWait(north, 500);

        assertThat(fetchStart().getBeforeGap()).isTrue();
    }

    @Test
    void addedPartitionIsPendingUntilItHasItsSeed() {
        query.getTopicsBuilder(0).setPartitions(0, 1);
        assertThat(fetchStart().getPendingCause()).contains("new to the group");

        harbor.setPartitionCount(2);
        mesh.advanceSeconds(2);
        assertThat(fetchStart().getPendingCause()).isEmpty();
        assertThat(fetchStart().getCommittedOffset()).isEqualTo(harbor.getShift(ORIGIN));
    }

    @Test
    void addedTopicIsPendingUntilItHasItsSeed() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(north, 200);
        query.getTopicsBuilder(0).setName("north.orders2");

        TopicCatalog catalog = harbor.catalog.get();
        OriginTopic origin = new OriginTopic(ORIGIN, "orders2", new Uuid(3, 3), 1, Map.of());
        Map<String, RemoteTopic> copies = new HashMap<>(catalog.remoteTopics());
        copies.put("north.orders2", new RemoteTopic(origin, "north.orders2", origin.topicId(), 1, 1 << 20, true));
        harbor.catalog.set(new TopicCatalog(true, catalog.exportedTopics(), copies, Map.of()));
        assertThat(fetchStart().getPendingCause()).contains("new to the group");

        mesh.advanceSeconds(2);
        assertThat(fetchStart().getCommittedOffset()).isNotNegative();
    }

    @Test
    void originThatIsNewToAGroupIsSeededInAllItsPartitions() {
        TopicCatalog catalog = harbor.catalog.get();
        OriginTopic origin = new OriginTopic("east", "orders", new Uuid(3, 3), 2, Map.of());
        Map<String, RemoteTopic> copies = new HashMap<>(catalog.remoteTopics());
        copies.put("east.orders", new RemoteTopic(origin, "east.orders", origin.topicId(), 2, 1 << 20, true));
        harbor.catalog.set(new TopicCatalog(true, catalog.exportedTopics(), copies, Map.of()));
        mesh.advanceSeconds(30);
        harbor.joinGroup("shipping", List.of(ORIGIN));
        harbor.commitPosition("shipping", ORIGIN, 300);
        mesh.advanceSeconds(2);
        query.setGroup("shipping").setMaySeed(true).getTopicsBuilder(0).setName("east.orders");
        fetchStart();
        mesh.advanceSeconds(2);
        assertThat(fetchStart().getCommittedOffset()).isEqualTo(-1);

        query.setSeedsNewOrigins(true);
        assertThat(fetchStart().getPendingCause()).isNotEmpty();
        mesh.advanceSeconds(2);
        query.setSeedsNewOrigins(false).getTopicsBuilder(0).setPartitions(0, 1);
        assertThat(fetchStart().getCommittedOffset()).isNotNegative();
    }

    @Test
    void waitsForTheCheckpointsOfASiteUntilThatIsUnreachable() {
        mesh.cutLink(north, harbor);
        mesh.cutLink(north, east);
        query.setMaxAgeMs(2_500);
        mesh.advanceSeconds(3);
        assertThat(listAnswers(harbor)).anyMatch(answer -> answer.getFailure().contains("site north"));
        assertThat(listAnswers(harbor)).noneMatch(GatewayAnswer::hasGroup);

        mesh.advanceSeconds(4);
        assertThat(fetchStart().getCommittedOffset()).isEqualTo(100 + harbor.getShift(ORIGIN));
    }

    @Test
    void groupThatMayHaveStartedAtALostSiteIsSeededAndCausesNoConflict() {
        switchDuringCut();
        harbor.joinGroup("shipping", List.of(ORIGIN));
        mesh.advanceSeconds(1);
        assertThat(fetchStart().getPendingCause()).isNotEmpty();

        mesh.advanceSeconds(1);
        assertThat(fetchStart().getPendingCause()).isEmpty();
        assertThat(harbor.fetchPosition("shipping", ORIGIN)).isZero();

        harbor.commitPosition("shipping", ORIGIN, 700);
        mesh.network.healAll();
        mesh.advanceSeconds(15);
        assertThat(mesh.sites).allMatch(site -> site.fetchPosition("shipping", ORIGIN) == 700);
    }

    @Test
    void clientThatMayNotCommitCausesNoSeed() {
        switchDuringCut();
        query.setMaySeed(false);
        assertThat(listAnswers(harbor)).anyMatch(answer -> answer.getGroup().getRanElsewhere());

        mesh.advanceSeconds(2);
        assertThat(fetchStart().getCommittedOffset()).isEqualTo(-1);
    }

    @Test
    void declaredLatestGroupKeepsItsResetPolicyUnlessTheGatewayHasSeenIt() {
        configureGroups("latest: [shipping]");
        switchDuringCut();
        assertResetPolicyApplies();

        query.setRanElsewhere(true);
        assertThat(fetchStart().getPendingCause()).isNotEmpty();
    }

    @Test
    void newGroupKeepsItsResetPolicyIfTheCutBeganAfterTheSwitch() {

        switchDuringCut();
        query.setSwitchAgeMs(15_000);

        assertResetPolicyApplies();
    }

    @Test
    void partitionOfAnExcludedTopicIsNotPending() {
        TopicCatalog catalog = harbor.catalog.get();
        harbor.catalog.set(new TopicCatalog(
                true, catalog.exportedTopics(), catalog.remoteTopics(), Map.of("notices", "topics.exclude")));
        query.getTopicsBuilder(0).setName("notices");

        assertThat(fetchStart().getPendingCause()).isEmpty();
        assertThat(fetchStart().getExcluded()).isTrue();
    }

    @Test
    void describesTheFurthestCheckpointAndFollowsARewind() {
        query.setDescribesCheckpoints(true);
        commitAndWait(harbor, 300);
        commitAndWait(north, 500);
        assertThat(fetchStart().getCheckpoint().getOffset()).isEqualTo(500);

        commitAndWait(north, 20);
        assertThat(fetchStart().getCheckpoint().getOffset()).isEqualTo(20);
    }

    @Test
    void describesTheSitesOwnCheckpointInAConflict() {
        configureGroups("max-overlap: 6s");
        query.setDescribesCheckpoints(true);
        north.joinGroup(GROUP, List.of(ORIGIN));
        harbor.joinGroup(GROUP, List.of(ORIGIN));
        for (int round = 1; round <= 7; round++) {
            harbor.commitPosition(GROUP, ORIGIN, 200 + round);
            north.commitPosition(GROUP, ORIGIN, 500 + round);
            mesh.advanceSeconds(2);
        }

        assertThat(harbor.getProblemKinds()).contains("position_conflict");
        assertThat(fetchStart().getCheckpoint().getOffset()).isEqualTo(207);
    }

    @Test
    void tellsAnAdvancingTranslationFromARewind() {
        harbor.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(1);
        commitAndWait(north, 500);
        assertThat(fetchStart().getTranslationAdvances()).isTrue();

        commitAndWait(north, 400);
        assertThat(fetchStart().getTranslationAdvances()).isFalse();
    }

    @Test
    void namesTheLogEndAtWhichALatestGroupBegan() {
        configureGroups("latest: [shipping]");
        harbor.setPartitionCount(2);
        mesh.advanceSeconds(30);
        harbor.joinGroup("shipping", List.of(ORIGIN));
        harbor.commitPosition("shipping", ORIGIN, 300);
        mesh.advanceSeconds(5);
        query.setGroup("shipping").getTopicsBuilder(0).setPartitions(0, 1);

        assertThat(fetchStart().getCommittedOffset()).isEqualTo(1_000 + harbor.getShift(ORIGIN));
    }

    @Test
    void otherWorkerNamesTheOwners() {
        assertThat(listAnswers(harbor))
                .filteredOn(answer -> !answer.hasGroup())
                .singleElement()
                .satisfies(answer -> assertThat(answer.getPositionOwnersList()).contains("harbor:1"));
    }

    @Test
    void refusesTheCertificateOfAnotherSite() {
        assertThatThrownBy(() -> listAnswers(east)).hasCauseInstanceOf(IOException.class);
    }

    /** The group {@code shipping} starts at North during the cut. */
    private void switchDuringCut() {
        mesh.cutLink(north, harbor);
        mesh.cutLink(north, east);
        north.commitPosition("shipping", ORIGIN, 500);
        mesh.advanceSeconds(10);
        query.setGroup("shipping").setMaySeed(true).setSwitchAgeMs(2_000);
    }

    private void assertResetPolicyApplies() {
        assertThat(listAnswers(harbor)).noneMatch(answer -> answer.getGroup().getRanElsewhere());
        mesh.advanceSeconds(2);
        assertThat(fetchStart().getCommittedOffset()).isEqualTo(-1);
    }

    private PartitionStart fetchStart() {
        return listAnswers(harbor).stream()
                .filter(GatewayAnswer::hasGroup)
                .findFirst()
                .orElseThrow()
                .getGroup()
                .getPartitions(0);
    }

    /** Asks each of Harbor's workers, with the certificate of {@code caller}. */
    private List<GatewayAnswer> listAnswers(SimulatedSite caller) {
        AbstractSite.Worker client = caller.workers.get(0);
        List<CompletableFuture<byte[]>> responses = harbor.workers.stream()
                .map(worker -> Requests.send(
                        client.process,
                        client.transport,
                        harbor.name,
                        worker.membership.getSelf().address(),
                        Service.GATEWAY,
                        GatewayQuery.newBuilder().setGroup(query).build().toByteArray(),
                        Duration.ofSeconds(5)))
                .toList();
        while (!responses.stream().allMatch(CompletableFuture::isDone)) {
            mesh.simulation.advanceTime(Duration.ofMillis(10));
        }
        return responses.stream().map(response -> parseAnswer(response.join())).toList();
    }

    private static GatewayAnswer parseAnswer(byte[] bytes) {
        try {
            return GatewayAnswer.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}
