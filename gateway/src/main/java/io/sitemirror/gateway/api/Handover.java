package io.sitemirror.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.site.MemberRegistry;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Lets one connection's member commit before it rejoins at a new site. A member that is told that it is unknown would drop its
 * positions. It is therefore told to rebalance, and {@link OffsetCommitHandler} stores its commit without a member.
 *
 * <p>That works only until the first member has rejoined. Members read on from memory until a time after the switch by which
 * each has sent a heartbeat, and are then told together. Gateways learn of a switch at about the same time.
 */
final class Handover {
    /** These exceed the default heartbeat intervals. */
    static final long CLASSIC_REBALANCE_AGE_MS = 3_300;

    static final long CONSUMER_REBALANCE_AGE_MS = 5_300;

    /** How long after that time a join waits for the other members' commits. */
    static final long COMMIT_WAIT_MS = 600;

    /** A member without partitions acknowledges no revocation. */
    private static final long REVOCATION_TIMEOUT_MS = 2_000;

    private static final int REVOCATION_HEARTBEAT_INTERVAL_MS = 200;
    private static final long NOT_STARTED = -1;

    private final SessionContext context;
    private final MemberRegistry members;
    private long revocationAgeMs = NOT_STARTED;

    /** The group whose member was unknown to the coordinator after a switch. */
    private @Nullable String movedGroupId;

    Handover(SessionContext context) {
        this.context = context;
        members = context.site().members();
    }

    static boolean isUnknownMember(short errorCode) {
        return errorCode == Errors.UNKNOWN_MEMBER_ID.code() || errorCode == Errors.ILLEGAL_GENERATION.code();
    }

    /** Returns the site of the member's last accepted request, if that preceded a switch and is within its session timeout. */
    @Nullable
    String findFormerSite(String groupId, String memberId) {
        return members.findFormerSite(context.route(), groupId, memberId);
    }

    /** Such a group must not start at its reset policy, even if no checkpoint of it has arrived. */
    boolean hasRunElsewhere(String groupId) {
        return groupId.equals(movedGroupId) || members.hasRunElsewhere(context.route(), groupId);
    }

    /** Records the coordinator's answer to a member's request. */
    void recordAnswer(String groupId, String memberId, short errorCode, int sessionTimeoutMs) {
        if (errorCode == Errors.NONE.code()) {
            members.recordMember(context.route(), groupId, memberId, sessionTimeoutMs);
        } else {
            recordError(groupId, errorCode);
        }
    }

    void recordError(String groupId, short errorCode) {
        if (errorCode == Errors.UNKNOWN_MEMBER_ID.code() && context.route().generation() > 1) {
            movedGroupId = groupId;
        }
    }

    /** Ends a member's handover. */
    void removeMember(String groupId, String memberId) {
        members.removeMember(groupId, memberId);
    }

    /** Completes when the former members of the group have had the time to commit. */
    CompletableFuture<Void> awaitCommits(String groupId, long rebalanceAgeMs) {
        return hasRunElsewhere(groupId) ? awaitAge(rebalanceAgeMs + COMMIT_WAIT_MS) : completedFuture(null);
    }

    /** A classic member's next heartbeat cannot be requested, so the answer to this one is delayed. */
    CompletableFuture<HeartbeatResponseData> convertHeartbeat(
            HeartbeatRequestData request, HeartbeatResponseData response) {
        recordAnswer(request.groupId(), request.memberId(), response.errorCode(), MemberRegistry.UNKNOWN_TIMEOUT);
        if (!isUnknownMember(response.errorCode()) || findFormerSite(request.groupId(), request.memberId()) == null) {
            return completedFuture(response);
        }
        return awaitAge(CLASSIC_REBALANCE_AGE_MS)
                .thenApply(unused -> response.setErrorCode(Errors.REBALANCE_IN_PROGRESS.code()));
    }

    /** Revokes all partitions of a KIP-848 member, which commits before it acknowledges that. */
    ConsumerGroupHeartbeatResponseData convertHeartbeat(
            ConsumerGroupHeartbeatRequestData request, ConsumerGroupHeartbeatResponseData response) {
        String groupId = request.groupId();
        if (request.memberEpoch() < 0) {
            removeMember(groupId, request.memberId());
            return response;
        }
        recordAnswer(groupId, request.memberId(), response.errorCode(), MemberRegistry.UNKNOWN_TIMEOUT);
        if (!isUnknownMember(response.errorCode()) || findFormerSite(groupId, request.memberId()) == null) {
            revocationAgeMs = NOT_STARTED;
            return response;
        }
        ConsumerGroupHeartbeatResponseData result = new ConsumerGroupHeartbeatResponseData()
                .setMemberId(request.memberId())
                .setMemberEpoch(request.memberEpoch());
        long ageMs = context.site().getAgeMs();
        if (ageMs < CONSUMER_REBALANCE_AGE_MS) {
            return result.setHeartbeatIntervalMs((int) (CONSUMER_REBALANCE_AGE_MS - ageMs + 1));
        }
        revocationAgeMs = revocationAgeMs == NOT_STARTED ? ageMs : revocationAgeMs;
        if ((request.topicPartitions() != null && request.topicPartitions().isEmpty())
                || ageMs - revocationAgeMs > REVOCATION_TIMEOUT_MS) {
            removeMember(groupId, request.memberId());
            return response;
        }
        return result.setHeartbeatIntervalMs(REVOCATION_HEARTBEAT_INTERVAL_MS)
                .setAssignment(new ConsumerGroupHeartbeatResponseData.Assignment());
    }

    private CompletableFuture<Void> awaitAge(long ageMs) {
        long delayMs = ageMs - context.site().getAgeMs();
        return delayMs > 0 ? context.awaitDelay(delayMs) : completedFuture(null);
    }
}
