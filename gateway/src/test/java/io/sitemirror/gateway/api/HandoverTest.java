package io.sitemirror.gateway.api;

import static io.sitemirror.gateway.api.SimulatedSite.COPY_PARTITION;
import static io.sitemirror.gateway.api.SimulatedSite.ROUTE;
import static io.sitemirror.gateway.api.SimulatedSite.callSession;
import static io.sitemirror.gateway.testing.SimulatedLog.toPosition;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.worker.route.Route;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member that has run at North reaches a coordinator that does not know it. */
class HandoverTest extends GroupScenario {
    @BeforeEach
    void moveMember() {
        site.members.recordMember(new Route(ROUTE.name(), 2, "north", ROUTE.slots(), 0), "billing", "member", 10_000);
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
