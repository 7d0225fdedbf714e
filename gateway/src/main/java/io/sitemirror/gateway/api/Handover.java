package io.sitemirror.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.site.MemberRegistry;
import io.sitemirror.gateway.site.MovingGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Lets one connection's member commit before it rejoins at a new site. A member that is told that it is unknown would drop its
 * positions. It is therefore told to rebalance, and {@link OffsetCommitHandler} stores its commit without a member.
 *
 * <p>That works only until the first member has rejoined. Members read on from memory until a time after the switch by which
 * each has sent a heartbeat, and are then told together. Gateways learn of a switch at about the same time. A classic
 * group that has used only this gateway proceeds as soon as all its members are ready.
 */
final class Handover {
    /** These exceed the default heartbeat intervals. */
    static final long CLASSIC_REBALANCE_AGE_MS = 3_300;

    static final long CONSUMER_REBALANCE_AGE_MS = 5_300;

    /** Until then, the heartbeats of a {@link MovingGroup} succeed, because KafkaJS fetches nothing while one is pending. */
    static final long READING_AGE_MS = 2_500;

    /** How long after that time a join waits for the other members' commits. */
    static final long COMMIT_WAIT_MS = 600;

    /** A member without partitions acknowledges no revocation. */
    static final long REVOCATION_TIMEOUT_MS = 2_000;

    /**
     * A member acknowledges a revocation at once, and keeps this interval for its join. Both threads of a Java 4.4 member spin
     * while a heartbeat is pending for longer, which delays the answer further on a busy machine.
     */
    private static final int REVOCATION_HEARTBEAT_INTERVAL_MS = (int) REVOCATION_TIMEOUT_MS + 100;

    private static final long NOT_STARTED = -1;

    private final SessionContext context;
    private final MemberRegistry members;
    private long revocationAgeMs = NOT_STARTED;
    /** Whether the KIP-848 member has last reported an assignment that is not empty. It reports only changes. */
    private boolean ownsPartitions;

    /** The group whose member was unknown to the coordinator after a switch. */
    private @Nullable String movedGroupId;

    private @Nullable String classicGroupId;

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

    /** Returns whether the coordinator has accepted a classic member of the group on this connection. */
    boolean hasClassicMember(String groupId) {
        return groupId.equals(classicGroupId);
    }

    /** Like {@link #recordAnswer}, for the classic protocol. */
    void recordClassicAnswer(String groupId, String memberId, short errorCode, int sessionTimeoutMs) {
        if (errorCode == Errors.NONE.code()) {
            classicGroupId = groupId;
        }
        recordAnswer(groupId, memberId, errorCode, sessionTimeoutMs);
    }

    /** Records the coordinator's answer to a member's request. */
    private void recordAnswer(String groupId, String memberId, short errorCode, int sessionTimeoutMs) {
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

    /** Records that the coordinator has accepted {@code request}. */
    void recordGeneration(SyncGroupRequestData request) {
        members.recordGeneration(
                context.route(),
                request.groupId(),
                request.generationId(),
                request.assignments().stream()
                        .map(SyncGroupRequestData.SyncGroupRequestAssignment::memberId)
                        .toList());
    }

    /** Completes when a classic member may join, because the former members have committed or have had the time to. */
    CompletableFuture<Void> awaitCommits(String groupId) {
        if (!hasRunElsewhere(groupId)) {
            return completedFuture(null);
        }
        MovingGroup group = members.findMovingGroup(context.route(), groupId);
        return group == null
                ? awaitAge(CLASSIC_REBALANCE_AGE_MS + COMMIT_WAIT_MS)
                : awaitStep(group.addJoin(), READING_AGE_MS + CLASSIC_REBALANCE_AGE_MS + COMMIT_WAIT_MS);
    }

    /** Returns whether a KIP-848 member must not join yet, because the former members can still commit. */
    boolean isAwaitingCommits(String groupId) {
        return context.site().getAgeMs() < CONSUMER_REBALANCE_AGE_MS + COMMIT_WAIT_MS && hasRunElsewhere(groupId);
    }

    /** A classic member's next heartbeat cannot be requested, so the answer to this one is delayed. */
    CompletableFuture<HeartbeatResponseData> convertHeartbeat(
            HeartbeatRequestData request, HeartbeatResponseData response) {
        recordClassicAnswer(
                request.groupId(), request.memberId(), response.errorCode(), MemberRegistry.UNKNOWN_TIMEOUT);
        if (!isUnknownMember(response.errorCode()) || findFormerSite(request.groupId(), request.memberId()) == null) {
            return completedFuture(response);
        }
        MovingGroup group = members.findMovingGroup(context.route(), request.groupId());
        if (group != null && context.site().getAgeMs() < READING_AGE_MS) {
            return completedFuture(response.setErrorCode(Errors.NONE.code()));
        }
        return (group == null
                        ? awaitAge(CLASSIC_REBALANCE_AGE_MS)
                        : awaitStep(group.addHeartbeat(request.memberId()), READING_AGE_MS + CLASSIC_REBALANCE_AGE_MS))
                .thenApply(unused -> response.setErrorCode(Errors.REBALANCE_IN_PROGRESS.code()));
    }

    /** Revokes all partitions of a KIP-848 member, which commits before it acknowledges that. */
    ConsumerGroupHeartbeatResponseData convertHeartbeat(
            ConsumerGroupHeartbeatRequestData request, ConsumerGroupHeartbeatResponseData response) {
        String groupId = request.groupId();
        if (request.topicPartitions() != null) {
            ownsPartitions = !request.topicPartitions().isEmpty();
        }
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
        // The poll of a Java member can throw IllegalStateException if it is rejected while it owns partitions.
        if (!ownsPartitions && (request.topicPartitions() != null || ageMs - revocationAgeMs > REVOCATION_TIMEOUT_MS)) {
            removeMember(groupId, request.memberId());
            return response;
        }
        return result.setHeartbeatIntervalMs(REVOCATION_HEARTBEAT_INTERVAL_MS)
                .setAssignment(new ConsumerGroupHeartbeatResponseData.Assignment());
    }

    private CompletableFuture<Void> awaitStep(CompletableFuture<Void> step, long maxAgeMs) {
        return context.awaitAll(
                List.of(step), Math.max(0, maxAgeMs - context.site().getAgeMs()));
    }

    private CompletableFuture<Void> awaitAge(long ageMs) {
        long delayMs = ageMs - context.site().getAgeMs();
        return delayMs > 0 ? context.awaitDelay(delayMs) : completedFuture(null);
    }
}
