package io.sitemirror.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.transport.Request;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.jspecify.annotations.Nullable;

/** Serves the classic group protocol. The group's leader assigns virtual partitions, including placeholders. */
final class ClassicGroupHandler {
    private record PendingMember(String groupId, String memberId) {}

    private final SessionContext context;
    private final MemberMetadata metadata;
    private final Handover handover;

    /** The coordinator's last answer on this connection, if it has given a member ID that no join has used yet. */
    private @Nullable PendingMember pendingMember;

    ClassicGroupHandler(SessionContext context, Handover handover) {
        this.handover = handover;
        this.context = context;
        metadata = new MemberMetadata(context.getNamespace(), context.getPartitions());
    }

    CompletableFuture<JoinGroupResponseData> joinGroup(Request request, JoinGroupRequestData body) {
        boolean ownsPartitions =
                body.protocols().stream().anyMatch(protocol -> MemberMetadata.ownsPartitions(protocol.metadata()));
        body.protocols().forEach(protocol -> protocol.setMetadata(metadata.toLocalSubscription(protocol.metadata())));
        // A former member that still fetches must be rejected, so that it drops its positions. Any other joins as a new
        // one,
        // because librdkafka pauses for over a second after a rejection.
        boolean replacesId = !ownsPartitions && handover.findFormerSite(body.groupId(), body.memberId()) != null;
        return sendJoin(request, body)
                .thenCompose(response -> replacesId && response.errorCode() == Errors.UNKNOWN_MEMBER_ID.code()
                        ? sendJoin(request, body.setMemberId(JoinGroupRequest.UNKNOWN_MEMBER_ID))
                        : completedFuture(response));
    }

    private CompletableFuture<JoinGroupResponseData> sendJoin(Request request, JoinGroupRequestData body) {
        return (body.memberId().isEmpty()
                        ? handover.awaitCommits(body.groupId())
                        : CompletableFuture.<Void>completedFuture(null))
                .thenCompose(
                        unused -> context.<JoinGroupResponseData>forwardMemberRequest(request, restorePendingId(body)))
                .thenApply(response -> {
                    pendingMember = response.errorCode() == Errors.MEMBER_ID_REQUIRED.code()
                            ? new PendingMember(body.groupId(), response.memberId())
                            : null;
                    handover.removeMember(body.groupId(), body.memberId());
                    handover.recordClassicAnswer(
                            body.groupId(), response.memberId(), response.errorCode(), body.sessionTimeoutMs());
                    response.members()
                            .forEach(member -> member.setMetadata(metadata.toVirtualSubscription(member.metadata())));
                    return response;
                });
    }

    /**
     * A cooperative librdkafka member commits its lost partitions under the pending ID, and discards that when the commit fails. The
     * next rebalance would wait for the session timeout of that ID.
     */
    private JoinGroupRequestData restorePendingId(JoinGroupRequestData body) {
        return body.memberId().isEmpty()
                        && body.groupInstanceId() == null
                        && pendingMember != null
                        && pendingMember.groupId().equals(body.groupId())
                ? body.setMemberId(pendingMember.memberId())
                : body;
    }

    CompletableFuture<SyncGroupResponseData> syncGroup(Request request, SyncGroupRequestData body) {
        body.assignments().forEach(member -> member.setAssignment(metadata.toLocalAssignment(member.assignment())));
        return context.<SyncGroupResponseData>forwardRequest(request, body).thenApply(response -> {
            handover.recordError(body.groupId(), response.errorCode());
            if (response.errorCode() == Errors.NONE.code()) {
                handover.recordGeneration(body);
            }
            return response.setAssignment(metadata.toVirtualAssignment(response.assignment()));
        });
    }

    CompletableFuture<HeartbeatResponseData> sendHeartbeat(Request request, HeartbeatRequestData body) {
        return context.<HeartbeatResponseData>forwardRequest(request, body)
                .thenCompose(response -> handover.convertHeartbeat(body, response));
    }

    CompletableFuture<LeaveGroupResponseData> leaveGroup(Request request, LeaveGroupRequestData body) {
        return context.<LeaveGroupResponseData>forwardRequest(request, body).thenApply(response -> {
            handover.removeMember(body.groupId(), body.memberId());
            body.members().forEach(member -> handover.removeMember(body.groupId(), member.memberId()));
            return response;
        });
    }
}
