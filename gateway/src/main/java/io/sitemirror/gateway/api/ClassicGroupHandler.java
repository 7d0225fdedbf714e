package io.sitemirror.gateway.api;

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

/** Serves the classic group protocol. The group's leader assigns virtual partitions, including placeholders. */
final class ClassicGroupHandler {
    private final SessionContext context;
    private final MemberMetadata metadata;
    private final Handover handover;

    ClassicGroupHandler(SessionContext context, Handover handover) {
        this.handover = handover;
        this.context = context;
        metadata = new MemberMetadata(context.getNamespace(), context.getPartitions());
    }

    CompletableFuture<JoinGroupResponseData> joinGroup(Request request, JoinGroupRequestData body) {
        body.protocols().forEach(protocol -> protocol.setMetadata(metadata.toLocalSubscription(protocol.metadata())));
        // A former member's ID is rejected at once, so that it stops fetching.
        return (body.memberId().isEmpty()
                        ? handover.awaitCommits(body.groupId(), Handover.CLASSIC_REBALANCE_AGE_MS)
                        : CompletableFuture.<Void>completedFuture(null))
                .thenCompose(unused -> context.<JoinGroupResponseData>forwardMemberRequest(request, body))
                .thenApply(response -> {
                    handover.removeMember(body.groupId(), body.memberId());
                    handover.recordAnswer(
                            body.groupId(), response.memberId(), response.errorCode(), body.sessionTimeoutMs());
                    response.members()
                            .forEach(member -> member.setMetadata(metadata.toVirtualSubscription(member.metadata())));
                    return response;
                });
    }

    CompletableFuture<SyncGroupResponseData> syncGroup(Request request, SyncGroupRequestData body) {
        body.assignments().forEach(member -> member.setAssignment(metadata.toLocalAssignment(member.assignment())));
        return context.<SyncGroupResponseData>forwardRequest(request, body).thenApply(response -> {
            handover.recordError(body.groupId(), response.errorCode());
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
