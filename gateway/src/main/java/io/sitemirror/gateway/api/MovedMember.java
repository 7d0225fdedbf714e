package io.sitemirror.gateway.api;

import io.sitemirror.worker.route.Route;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Remembers that the coordinator did not know a connection's member after a switch. Its group has then run at another site,
 * even if no checkpoint of it has arrived, and must not start at its reset policy.
 */
final class MovedMember {
    private final boolean routeHasSwitched;
    private @Nullable String groupId;

    MovedMember(Route route) {
        routeHasSwitched = route.generation() > 1;
    }

    /** Inspects any request and the response that the client gets. */
    void observeExchange(ApiMessage request, ApiMessage response) {
        if (request instanceof HeartbeatRequestData heartbeat && response instanceof HeartbeatResponseData result) {
            observeError(heartbeat.groupId(), result.errorCode());
        } else if (request instanceof JoinGroupRequestData join && response instanceof JoinGroupResponseData result) {
            observeError(join.groupId(), result.errorCode());
        } else if (request instanceof SyncGroupRequestData sync && response instanceof SyncGroupResponseData result) {
            observeError(sync.groupId(), result.errorCode());
        } else if (request instanceof ConsumerGroupHeartbeatRequestData heartbeat
                && response instanceof ConsumerGroupHeartbeatResponseData result) {
            observeError(heartbeat.groupId(), result.errorCode());
        } else if (request instanceof OffsetCommitRequestData commit
                && response instanceof OffsetCommitResponseData result) {
            result.topics()
                    .forEach(topic -> topic.partitions()
                            .forEach(partition -> observeError(commit.groupId(), partition.errorCode())));
        }
    }

    boolean isMemberOf(String candidateGroupId) {
        return candidateGroupId.equals(groupId);
    }

    private void observeError(String memberGroupId, short errorCode) {
        if (routeHasSwitched && errorCode == Errors.UNKNOWN_MEMBER_ID.code()) {
            groupId = memberGroupId;
        }
    }
}
