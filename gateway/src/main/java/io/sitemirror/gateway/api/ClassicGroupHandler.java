package io.sitemirror.gateway.api;

import io.sitemirror.gateway.transport.Request;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;

/** Serves JoinGroup and SyncGroup. The group's leader assigns virtual partitions, including placeholders. */
final class ClassicGroupHandler {
    private final SessionContext context;
    private final MemberMetadata metadata;

    ClassicGroupHandler(SessionContext context) {
        this.context = context;
        metadata = new MemberMetadata(context.getNamespace(), context.getPartitions());
    }

    CompletableFuture<JoinGroupResponseData> joinGroup(Request request, JoinGroupRequestData body) {
        body.protocols().forEach(protocol -> protocol.setMetadata(metadata.toLocalSubscription(protocol.metadata())));
        return context.<JoinGroupResponseData>forwardMemberRequest(request, body)
                .thenApply(response -> {
                    response.members()
                            .forEach(member -> member.setMetadata(metadata.toVirtualSubscription(member.metadata())));
                    return response;
                });
    }

    CompletableFuture<SyncGroupResponseData> syncGroup(Request request, SyncGroupRequestData body) {
        body.assignments().forEach(member -> member.setAssignment(metadata.toLocalAssignment(member.assignment())));
        return context.<SyncGroupResponseData>forwardRequest(request, body)
                .thenApply(response -> response.setAssignment(metadata.toVirtualAssignment(response.assignment())));
    }
}
