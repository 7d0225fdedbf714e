package io.sitemirror.worker.kafka.membership;

import io.sitemirror.worker.kafka.ConnectionRange;
import io.sitemirror.worker.kafka.CoordinatorClient;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.DescribeGroupsResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.HeartbeatResponse;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupResponse;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.common.requests.SyncGroupResponse;

/** A {@link GroupProtocol} for real brokers. */
public final class BrokerGroupProtocol implements GroupProtocol {
    private static final String PROTOCOL_TYPE = "sitemirror";
    private static final String PROTOCOL_NAME = "v1";

    /** A pending JoinGroup or SyncGroup request blocks its connection, so heartbeats and evictions use another. */
    private static final int REBALANCE_CONNECTION_INDEX = 1;

    private static final int HEARTBEAT_CONNECTION_INDEX = ConnectionRange.LOOKUP_INDEX;
    private static final int REQUEST_TIMEOUT_MS = 2_000;
    private static final int MAX_SESSION_TIMEOUT_MS = 300_000;

    /** Exceeding the session timeout makes a rebalance remove a silent static member instead of assigning to it. */
    private static final int REBALANCE_TIMEOUT_MARGIN_MS = 2_000;

    private final CoordinatorClient coordinators;
    private final String groupId;
    private final String ownInstanceId;

    /** Starts at the default {@code group.min.session.timeout.ms}, and doubles while the broker rejects it. */
    private int sessionTimeoutMs = 6_000;

    public BrokerGroupProtocol(KafkaEventLoop eventLoop, String groupId, String ownInstanceId) {
        coordinators = new CoordinatorClient(eventLoop.getBrokerClient(), CoordinatorType.GROUP);
        this.groupId = groupId;
        this.ownInstanceId = ownInstanceId;
    }

    @Override
    public void joinGroup(
            String memberId, byte[] metadata, Consumer<JoinResult> onSuccess, Consumer<KafkaException> onFailure) {
        JoinGroupRequestData data = new JoinGroupRequestData()
                .setGroupId(groupId)
                .setGroupInstanceId(ownInstanceId)
                .setMemberId(memberId)
                .setSessionTimeoutMs(sessionTimeoutMs)
                .setRebalanceTimeoutMs(sessionTimeoutMs + REBALANCE_TIMEOUT_MARGIN_MS)
                .setProtocolType(PROTOCOL_TYPE);
        data.protocols()
                .add(new JoinGroupRequestProtocol().setName(PROTOCOL_NAME).setMetadata(metadata));
        coordinators.send(
                groupId,
                REBALANCE_CONNECTION_INDEX,
                new JoinGroupRequest.Builder(data),
                data.rebalanceTimeoutMs() + REQUEST_TIMEOUT_MS,
                (JoinGroupResponse response) -> {
                    if (response.error() == Errors.INVALID_SESSION_TIMEOUT) {
                        sessionTimeoutMs = Math.min(2 * sessionTimeoutMs, MAX_SESSION_TIMEOUT_MS);
                    }
                    completeRequest(response.error(), () -> onSuccess.accept(toJoinResult(response)), onFailure);
                },
                onFailure);
    }

    @Override
    public void syncGroup(
            String memberId,
            int generation,
            Map<String, byte[]> assignments,
            Consumer<byte[]> onSuccess,
            Consumer<KafkaException> onFailure) {
        SyncGroupRequestData data = new SyncGroupRequestData()
                .setGroupId(groupId)
                .setGroupInstanceId(ownInstanceId)
                .setMemberId(memberId)
                .setGenerationId(generation)
                .setProtocolType(PROTOCOL_TYPE)
                .setProtocolName(PROTOCOL_NAME);
        assignments.forEach((assigneeId, assignment) -> data.assignments()
                .add(new SyncGroupRequestAssignment().setMemberId(assigneeId).setAssignment(assignment)));
        coordinators.send(
                groupId,
                REBALANCE_CONNECTION_INDEX,
                new SyncGroupRequest.Builder(data),
                sessionTimeoutMs + REQUEST_TIMEOUT_MS,
                (SyncGroupResponse response) -> completeRequest(
                        response.error(), () -> onSuccess.accept(response.data().assignment()), onFailure),
                onFailure);
    }

    @Override
    public void sendHeartbeat(String memberId, int generation, Runnable onSuccess, Consumer<KafkaException> onFailure) {
        HeartbeatRequestData data = new HeartbeatRequestData()
                .setGroupId(groupId)
                .setGroupInstanceId(memberId.equals(NO_MEMBER_ID) ? null : ownInstanceId)
                .setMemberId(memberId)
                .setGenerationId(generation);
        coordinators.send(
                groupId,
                HEARTBEAT_CONNECTION_INDEX,
                new HeartbeatRequest.Builder(data),
                REQUEST_TIMEOUT_MS,
                (HeartbeatResponse response) -> completeRequest(response.error(), onSuccess, onFailure),
                onFailure);
    }

    @Override
    public void listMembers(Consumer<List<String>> onSuccess, Consumer<KafkaException> onFailure) {
        coordinators.send(
                groupId,
                HEARTBEAT_CONNECTION_INDEX,
                new DescribeGroupsRequest.Builder(new DescribeGroupsRequestData().setGroups(List.of(groupId))),
                REQUEST_TIMEOUT_MS,
                (DescribeGroupsResponse response) -> {
                    DescribedGroup group = response.data().groups().get(0);
                    List<String> instanceIds = group.members().stream()
                            .map(DescribedGroupMember::groupInstanceId)
                            .filter(Objects::nonNull)
                            .toList();
                    Errors error = Errors.forCode(group.errorCode());
                    completeRequest(
                            error == Errors.GROUP_ID_NOT_FOUND ? Errors.NONE : error,
                            () -> onSuccess.accept(instanceIds),
                            onFailure);
                },
                onFailure);
    }

    @Override
    public void removeMember(String instanceId, String reason, Runnable onSuccess, Consumer<KafkaException> onFailure) {
        MemberIdentity member = new MemberIdentity()
                .setMemberId(NO_MEMBER_ID)
                .setGroupInstanceId(instanceId)
                .setReason(reason);
        coordinators.send(
                groupId,
                HEARTBEAT_CONNECTION_INDEX,
                new LeaveGroupRequest.Builder(groupId, List.of(member)),
                REQUEST_TIMEOUT_MS,
                (LeaveGroupResponse response) -> completeRequest(
                        response.error() == Errors.UNKNOWN_MEMBER_ID ? Errors.NONE : response.error(),
                        onSuccess,
                        onFailure),
                onFailure);
    }

    private static JoinResult toJoinResult(JoinGroupResponse response) {
        Map<String, ByteBuffer> memberMetadata = new HashMap<>();
        response.data()
                .members()
                .forEach(member -> memberMetadata.put(member.memberId(), ByteBuffer.wrap(member.metadata())));
        return new JoinResult(response.data().memberId(), response.data().generationId(), memberMetadata);
    }

    private static void completeRequest(Errors error, Runnable onSuccess, Consumer<KafkaException> onFailure) {
        if (error == Errors.NONE) {
            onSuccess.run();
        } else {
            onFailure.accept(error.exception());
        }
    }
}
