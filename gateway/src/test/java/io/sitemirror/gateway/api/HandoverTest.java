package io.sitemirror.gateway.api;

import static io.sitemirror.gateway.api.SimulatedSite.COPY_PARTITION;
import static io.sitemirror.gateway.api.SimulatedSite.ROUTE;
import static io.sitemirror.gateway.api.SimulatedSite.callSession;
import static io.sitemirror.gateway.testing.SimulatedLog.toPosition;
import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.gateway.numbering.Namespace;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.worker.route.Route;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member that has run at North reaches a coordinator that does not know it. */
class HandoverTest extends GroupScenario {
    private static final Route FORMER_ROUTE = new Route(ROUTE.name(), 2, "north", ROUTE.slots(), 0);

    @BeforeEach
    void moveMember() {
        site.members.recordMember(FORMER_ROUTE, "billing", "member", 10_000);
        site.memberError = Errors.UNKNOWN_MEMBER_ID;
        site.storeCopyOffset(4);
    }

    @Test
    void classicMemberCommitsBeforeItRejoins() throws Exception {
        assertThat(sendHeartbeat("member")).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        assertThat(commitAsMember(COPY_PARTITION, toPosition(108))).isEqualTo(Errors.NONE);
        assertThat(site.getCopyOffset()).isEqualTo(8);
    }

    @Test
    void memberCommitsThroughAnotherGatewayBeforeItRejoins() throws Exception {
        site.members.removeMember("billing", "member");
        Errors error = commitAsMember(COPY_PARTITION, toPosition(108));

        expectFailure(
                "gateway-rejoin-repeats-stranded-records",
                "UNKNOWN_MEMBER_ID",
                () -> assertThat(error).isEqualTo(Errors.NONE));
    }

    @Test
    void consumerProtocolMemberReadsOnThenRevokesThenRejoins() throws Exception {
        ConsumerGroupHeartbeatRequestData request = new ConsumerGroupHeartbeatRequestData()
                .setGroupId("billing")
                .setMemberId("member")
                .setMemberEpoch(4);
        site.ageMs = -60_000;
        reconnect();
        ConsumerGroupHeartbeatResponseData early = callSession(session, request, 1);
        assertThat(early.errorCode()).isZero();
        assertThat(early.assignment()).isNull();

        site.ageMs = Handover.CONSUMER_REBALANCE_AGE_MS;
        reconnect();
        ConsumerGroupHeartbeatResponseData revocation = callSession(session, request, 1);
        assertThat(revocation.assignment().topicPartitions()).isEmpty();
        assertThat(revocation.memberEpoch()).isEqualTo(4);

        ConsumerGroupHeartbeatResponseData last = callSession(session, request.setTopicPartitions(List.of()), 1);
        assertThat(last.errorCode()).isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
    }

    @Test
    void consumerProtocolMemberIsNotRejectedWhileItOwnsPartitions() throws Exception {
        ConsumerGroupHeartbeatRequestData request = new ConsumerGroupHeartbeatRequestData()
                .setGroupId("billing")
                .setMemberId("member")
                .setMemberEpoch(4);
        callSession(
                session,
                request.duplicate()
                        .setTopicPartitions(List.of(new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                                .setTopicId(Namespace.computeTopicId("orders"))
                                .setPartitions(List.of(COPY_PARTITION)))),
                1);
        Thread.sleep(Handover.REVOCATION_TIMEOUT_MS + 10);

        ConsumerGroupHeartbeatResponseData response = callSession(session, request, 1);
        assertThat(response.errorCode()).isZero();
    }

    @Test
    void consumerProtocolMemberRetriesItsJoinWhileOthersCanCommit() throws Exception {
        site.ageMs = -60_000;
        reconnect();

        ConsumerGroupHeartbeatResponseData response =
                callSession(session, new ConsumerGroupHeartbeatRequestData().setGroupId("billing"), 1);
        assertThat(response.errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    }

    @Test
    void knownGroupReadsOnAndJoinsAsSoonAsAllItsMembersDo() throws Exception {
        site.members.recordMember(FORMER_ROUTE, "billing", "second", 10_000);
        site.members.recordGeneration(FORMER_ROUTE, "billing", 4, List.of("member", "second"));
        site.ageMs = -600_000;
        reconnect();
        assertThat(sendHeartbeat("member")).isEqualTo(Errors.NONE);

        CompletableFuture<ApiMessage> first = startJoin("member", List.of());
        SimulatedSite.awaitIdleSessions();
        assertThat(first).isNotDone();
        assertThat(List.of(startJoin("second", List.of()), first))
                .map(join -> ((JoinGroupResponseData) join.get(40, TimeUnit.SECONDS)).memberId())
                .containsOnly("successor");
    }

    @Test
    void groupWithAMemberAtAnotherGatewayIsNotKnown() {
        site.members.recordGeneration(FORMER_ROUTE, "billing", 4, List.of("member", "stranger"));
        assertThat(site.members.findMovingGroup(ROUTE, "billing")).isNull();

        site.members.recordGeneration(FORMER_ROUTE, "billing", 5, List.of("member"));
        site.members.recordGeneration(FORMER_ROUTE, "billing", 6, List.of());
        assertThat(site.members.findMovingGroup(ROUTE, "billing")).isNull();
    }

    @Test
    void memberThatOwnsPartitionsIsToldThatItHasLostThem() throws Exception {
        ApiMessage response =
                startJoin("member", List.of(new TopicPartition("orders", 0))).get();

        assertThat(((JoinGroupResponseData) response).errorCode()).isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
    }

    /** librdkafka with cooperative-sticky discards the ID when its commit of the lost partitions fails. */
    @Test
    void memberThatAbandonsItsPendingIdJoinsWithIt() throws Exception {
        site.memberError = Errors.NONE;
        JoinGroupRequestData request =
                new JoinGroupRequestData().setGroupId("billing").setProtocolType("consumer");
        JoinGroupResponseData first = callSession(session, request, 5);
        assertThat(first.errorCode()).isEqualTo(Errors.MEMBER_ID_REQUIRED.code());

        JoinGroupResponseData second = callSession(session, request, 5);
        assertThat(second.errorCode()).isZero();
        assertThat(((JoinGroupRequestData) site.requests.get(site.requests.size() - 1)).memberId())
                .isEqualTo(first.memberId());

        JoinGroupResponseData third = callSession(session, request, 5);
        assertThat(third.errorCode()).isEqualTo(Errors.MEMBER_ID_REQUIRED.code());
    }

    @Test
    void needsAMemberOfAnEarlierGeneration() throws Exception {
        assertThat(sendHeartbeat("stranger")).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        site.members.recordMember(ROUTE, "billing", "member", 10_000);
        assertRefused(toPosition(108));
    }

    @Test
    void endsWithTheSessionTimeout() throws Exception {
        site.memberTimeNanos += TimeUnit.SECONDS.toNanos(11);
        assertThat(sendHeartbeat("member")).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertRefused(toPosition(108));
    }

    @Test
    void onlyAdvances() throws Exception {
        assertRefused(toPosition(102));
    }

    @Test
    void passesNoRewind() throws Exception {
        site.startEditor = start -> start.setRewound(true);
        assertRefused(toPosition(108));
    }

    @Test
    void storesNoPositionThatFollowsAReset() throws Exception {
        site.copy.deleteRecords(4);
        callSession(session, SampleRequests.createFetch(COPY_PARTITION, toPosition(102)), 12);
        assertRefused(toPosition(110));
    }

    @Test
    void groupWithoutACheckpointStartsAtTheBeginningOnAnyConnection() throws Exception {
        site.commits.clear();
        assertThat(fetchPosition()).isEqualTo(VirtualOffsets.BEGINNING);
    }

    private CompletableFuture<ApiMessage> startJoin(String memberId, List<TopicPartition> ownedPartitions) {
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId("billing")
                .setMemberId(memberId)
                .setProtocolType("consumer");
        request.protocols()
                .add(new JoinGroupRequestData.JoinGroupRequestProtocol()
                        .setName("range")
                        .setMetadata(Utils.toArray(
                                ConsumerProtocol.serializeSubscription(new ConsumerPartitionAssignor.Subscription(
                                        List.of("orders"), null, ownedPartitions)))));
        reconnect();
        return SimulatedSite.startCall(session, SimulatedSite.encodeRequest(request, 5));
    }

    private void assertRefused(long position) throws Exception {
        assertThat(commitAsMember(COPY_PARTITION, position)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(site.getCopyOffset()).isEqualTo(4);
    }

    private Errors sendHeartbeat(String memberId) throws Exception {
        HeartbeatResponseData response = callSession(
                session, new HeartbeatRequestData().setGroupId("billing").setMemberId(memberId), 4);
        return Errors.forCode(response.errorCode());
    }
}
