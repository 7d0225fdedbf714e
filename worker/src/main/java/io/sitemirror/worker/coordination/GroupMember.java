package io.sitemirror.worker.coordination;

import io.sitemirror.worker.coordination.ShardAssignor.Member;
import io.sitemirror.worker.kafka.membership.GroupProtocol;
import io.sitemirror.worker.kafka.membership.GroupProtocol.JoinResult;
import io.sitemirror.worker.proto.ShardAssignment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.errors.IllegalGenerationException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This worker's membership in its site's group.
 *
 * <pre>
 * JOINING -> SYNCING  the coordinator ended the join phase
 * SYNCING -> STABLE   the assignment names this incarnation and matches its configuration
 * SYNCING -> JOINING  it does not, or the request failed
 * STABLE  -> JOINING  the coordinator reports a rebalance or an eviction, the configured sites changed,
 *                     this worker's file changed while any worker is on standby,
 *                     or this worker has capacity for more shards, has another weight, or has to give them up
 * any     -> WITHDRAWN  its {@link ShardWeight} is 0, or it was removed from the group and is still late
 * WITHDRAWN -> JOINING  neither holds, or the group has no other member
 * any     -> LEFT     the worker shuts down
 * </pre>
 *
 * <p>The last assignment stays in force in every state, so that tasks keep running. Each transition invalidates the
 * responses to earlier requests. Heartbeats continue during a rebalance, because they also measure reachability.
 */
final class GroupMember {
    private static final Logger LOG = LoggerFactory.getLogger(GroupMember.class);
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(100);
    private static final Duration REACHABILITY_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration DUPLICATE_ADDRESS_BACKOFF = Duration.ofSeconds(5);
    private static final int NO_GENERATION = -1;

    private enum State {
        JOINING,
        SYNCING,
        STABLE,
        WITHDRAWN,
        LEFT
    }

    private final List<Consumer<SiteAssignment>> pendingConfirmations = new ArrayList<>();
    private final WorkerContext context;
    private final SiteIdentity identity;
    private final GroupProtocol protocol;
    private final ShardWeight weight;
    private final GroupProblems problems;
    private final Runnable onChange;
    private State state = State.JOINING;
    private long transitionCount;
    private String memberId = GroupProtocol.NO_MEMBER_ID;
    private int generation = NO_GENERATION;
    private @Nullable SiteAssignment assignment;
    private Set<String> joinedOrigins = Set.of();
    private Map<String, Long> joinedDigests = Map.of();
    private List<WorkerInfo> standbyWorkers = List.of();
    private int evaluatedCapacityPercent;
    private long reachableUntilNanos;
    private int connectivityPenalty;
    private int weightPercent = ShardWeight.FULL_PERCENT;
    private boolean heartbeatInFlight;
    private boolean heartbeatOutdated;
    private boolean syncInFlight;
    private boolean coordinatorLost;

    /** {@code onChange} runs after each change of state or assignment. */
    GroupMember(
            WorkerContext context,
            SiteIdentity identity,
            GroupProtocol protocol,
            ShardWeight weight,
            Runnable onChange) {
        this.context = context;
        this.identity = identity;
        this.protocol = protocol;
        this.weight = weight;
        this.onChange = onChange;
        problems = new GroupProblems(context);
        reachableUntilNanos = context.scheduler().getNanoTime();
    }

    @Nullable
    SiteAssignment getAssignment() {
        return assignment;
    }

    boolean isCoordinatorReachable() {
        return context.scheduler().getNanoTime() - reachableUntilNanos < 0;
    }

    boolean isStable() {
        return state == State.STABLE;
    }

    boolean isWithdrawn() {
        return state == State.WITHDRAWN;
    }

    /** Returns whether this worker gets no shards, because its configuration file differs from the active workers'. */
    boolean isStandby() {
        return standbyWorkers.contains(context.self());
    }

    void joinGroup() {
        if (mustStayOut()) {
            withdrawFromGroup();
            return;
        }
        enterState(State.JOINING);
        weightPercent = weight.getPercent();
        joinedOrigins = context.getOrigins();
        joinedDigests = ConfigDigests.computeDigests(context.config().get());
        evaluatedCapacityPercent = context.capacityPercent().getAsInt();
        byte[] metadata = AssignmentCodec.encodeMember(
                Member.of(context.self(), joinedOrigins, assignment)
                        .withCapacity(evaluatedCapacityPercent, connectivityPenalty)
                        .withWeight(weightPercent)
                        .withConfigDigests(joinedDigests),
                generation);
        Consumer<byte[]> sendJoinRequest = ignoreIfStale(bytes ->
                protocol.joinGroup(memberId, bytes, ignoreIfStale(this::onJoined), ignoreIfStale(this::onFailure)));
        if (memberId.equals(GroupProtocol.NO_MEMBER_ID)) {
            // Kafka 3.9 reverts a static member's replacement if storing it times out, even several generations later.
            // That
            // can abort the broker's next leader change and leave partitions without a leader.
            protocol.removeMember(
                    context.self().address().toString(),
                    "the worker is joining",
                    () -> sendJoinRequest.accept(metadata),
                    ignoreIfStale(this::onFailure));
        } else {
            sendJoinRequest.accept(metadata);
        }
    }

    /** Leaves the group, with retries, and then runs {@code onDone}. */
    void leaveGroup(Runnable onDone) {
        state = State.LEFT;
        transitionCount++;
        protocol.removeMember(
                context.self().address().toString(),
                "the worker is shutting down",
                () -> {
                    onChange.run();
                    onDone.run();
                },
                failure -> {
                    onChange.run();
                    context.scheduler().schedule(RETRY_BACKOFF, () -> leaveGroup(onDone));
                });
    }

    void sendHeartbeat() {
        if (heartbeatInFlight || state == State.LEFT) {
            return;
        }
        heartbeatInFlight = true;
        heartbeatOutdated = false;
        Consumer<Optional<KafkaException>> onResult = ignoreIfStale(this::onHeartbeatResult);
        Consumer<Optional<KafkaException>> onCompletion = failure -> {
            heartbeatInFlight = false;
            if (failure.isEmpty() || requiresJoin(failure.get())) {
                recordResponse();
            }
            onResult.accept(failure);
            if (heartbeatOutdated && state == State.STABLE) {
                sendHeartbeat();
            }
        };
        protocol.sendHeartbeat(
                memberId,
                generation,
                () -> onCompletion.accept(Optional.empty()),
                failure -> onCompletion.accept(Optional.of(failure)));
    }

    /** Asks the coordinator about a rebalance that has just begun. The answer to a heartbeat in flight may precede it. */
    void checkForRebalance() {
        heartbeatOutdated = true;
        sendHeartbeat();
    }

    /** Confirms with SyncGroup, because a coordinator that is still loading accepts every heartbeat. */
    void confirmAssignment(Consumer<SiteAssignment> callback) {
        pendingConfirmations.add(callback);
        sendConfirmationRequest();
    }

    /** Starts a rebalance if this worker's capacity has grown enough to move a shard to it. */
    void checkCapacity() {
        int capacityPercent = context.capacityPercent().getAsInt();
        if (state == State.STABLE && assignment != null && capacityPercent != evaluatedCapacityPercent) {
            evaluatedCapacityPercent = capacityPercent;
            if (!isStandby() && ShardAssignor.canGainShard(assignment, context.self(), capacityPercent)) {
                joinGroup();
            }
        }
    }

    /** Starts a rebalance if the value has changed. It is ignored during a rebalance, so the caller repeats it. */
    void setConnectivityPenalty(int penalty) {
        int newPenalty = assignment != null && assignment.workers().size() > 1 ? penalty : 0;
        if (state == State.STABLE && connectivityPenalty != newPenalty) {
            LOG.info(
                    newPenalty > 0
                            ? "Giving up all shards, provided that other workers have connections that this one lacks"
                            : "Accepting shards again");
            connectivityPenalty = newPenalty;
            joinGroup();
        }
    }

    /** Applies a change of the weight. Only a weight of 0 interrupts a rebalance. */
    void checkWeight() {
        boolean changed = switch (state) {
            case STABLE -> weight.getPercent() != weightPercent;
            case JOINING, SYNCING -> weight.getPercent() == 0;
            case WITHDRAWN -> !mustStayOut();
            case LEFT -> false;
        };
        if (changed) {
            joinGroup();
        }
    }

    /** Receives the instance IDs of the group's members while this worker has no current assignment. */
    void onMembersListed(List<String> instanceIds) {
        String ownId = context.self().address().toString();
        if (state == State.WITHDRAWN && instanceIds.stream().allMatch(ownId::equals)) {
            weight.onEmptyGroup();
            joinGroup();
        } else if (state == State.WITHDRAWN && instanceIds.contains(ownId)) {
            requestOwnRemoval();
        }
    }

    void onConfigChange() {
        if (state == State.STABLE && assignment != null && !isAcceptable(assignment)) {
            joinGroup();
        }
    }

    /** Adopts a peer's newer assignment that excludes this worker, which may be unable to reach the coordinator. */
    void onPeerAssignment(SiteAssignment peerAssignment) {
        if (state == State.LEFT
                || assignment == null
                || peerAssignment.generation() <= Math.max(generation, assignment.generation())
                || peerAssignment.workers().contains(context.self())) {
            return;
        }
        assignment = peerAssignment;
        if (state == State.JOINING || state == State.WITHDRAWN) {
            onChange.run();
        } else {
            joinGroup();
        }
    }

    private boolean mustStayOut() {
        return weight.getPercent() == 0 || (memberId.equals(GroupProtocol.NO_MEMBER_ID) && !weight.isResponsive());
    }

    /** A member without shards would still delay every rebalance, and the leases that need all members' acknowledgement. */
    private void withdrawFromGroup() {
        if (state != State.WITHDRAWN) {
            LOG.info("Staying out of the group until this worker keeps up");
            memberId = GroupProtocol.NO_MEMBER_ID;
            generation = NO_GENERATION;
            enterState(State.WITHDRAWN);
            requestOwnRemoval();
        }
    }

    private void requestOwnRemoval() {
        protocol.removeMember(
                context.self().address().toString(), "the worker does not keep up", () -> {}, problems::onFailure);
    }

    private void onHeartbeatResult(Optional<KafkaException> failure) {
        if (failure.isPresent() && !requiresJoin(failure.get())) {
            coordinatorLost = true;
            problems.onFailure(failure.get());
        } else if (state == State.STABLE) {
            failure.ifPresentOrElse(this::onFailure, problems::onStable);
        } else if (coordinatorLost) {
            // The pending request may be waiting at a broker that is no longer the coordinator.
            joinGroup();
        }
    }

    private void onJoined(JoinResult result) {
        memberId = result.memberId();
        generation = result.generation();
        enterState(State.SYNCING);
        sendSyncRequest(computeAssignments(result.memberMetadata()));
    }

    private Map<String, byte[]> computeAssignments(Map<String, ByteBuffer> memberMetadata) {
        Map<String, Member> members = new HashMap<>();
        memberMetadata.forEach((id, metadata) -> {
            try {
                members.put(id, AssignmentCodec.decodeMember(metadata));
            } catch (IOException e) {
                LOG.warn("Member {} gets no shards: {}", id, e.getMessage());
            }
        });
        if (members.isEmpty()) {
            return Map.of();
        }
        SiteAssignment computed = ShardAssignor.assignShards(context.site(), generation, identity, members.values());
        byte[] encoded = AssignmentCodec.encodeAssignment(computed).toBuilder()
                .addAllStandbyWorkers(LocalConfigCheck.findStandbyWorkers(members.values()).stream()
                        .map(computed.workers()::indexOf)
                        .sorted()
                        .toList())
                .build()
                .toByteArray();
        return members.keySet().stream().collect(Collectors.toMap(id -> id, id -> encoded));
    }

    private void sendConfirmationRequest() {
        if (state == State.STABLE && !syncInFlight && !pendingConfirmations.isEmpty()) {
            sendSyncRequest(Map.of());
        }
    }

    private void sendSyncRequest(Map<String, byte[]> assignments) {
        syncInFlight = true;
        int confirmationCount = pendingConfirmations.size();
        protocol.syncGroup(
                memberId,
                generation,
                assignments,
                ignoreIfStale(bytes -> onSynced(bytes, confirmationCount)),
                ignoreIfStale(this::onFailure));
    }

    private void onSynced(byte[] bytes, int confirmationCount) {
        syncInFlight = false;
        recordResponse();
        SiteAssignment received;
        try {
            ShardAssignment message = ShardAssignment.parseFrom(bytes);
            received = AssignmentCodec.decodeAssignment(context.site(), message);
            standbyWorkers = IntStream.range(0, received.workers().size())
                    .filter(message.getStandbyWorkersList()::contains)
                    .mapToObj(received.workers()::get)
                    .toList();
        } catch (IOException e) {
            onFailure(new KafkaException(e));
            return;
        }
        if (!isAcceptable(received)) {
            // The configuration changed, or the coordinator replaced a member and returned its assignment.
            joinGroup();
            return;
        }
        if (state != State.STABLE) {
            LOG.info(
                    "Generation {} has {} workers; the leader is {}",
                    generation,
                    received.workers().size(),
                    received.leader().address());
            assignment = received;
            enterState(State.STABLE);
        }
        List<Consumer<SiteAssignment>> callbacks = List.copyOf(pendingConfirmations.subList(0, confirmationCount));
        pendingConfirmations.subList(0, confirmationCount).clear();
        callbacks.forEach(callback -> callback.accept(received));
        sendConfirmationRequest();
    }

    private boolean isAcceptable(SiteAssignment candidate) {
        Set<String> origins = context.getOrigins();
        return origins.equals(joinedOrigins)
                && (standbyWorkers.isEmpty()
                        || joinedDigests.equals(
                                ConfigDigests.computeDigests(context.config().get())))
                && candidate.workers().contains(context.self())
                && candidate.sinkOwners().keySet().containsAll(origins)
                && candidate.sinkOwners().entrySet().stream()
                        .allMatch(pool -> origins.contains(pool.getKey())
                                || !pool.getValue().contains(context.self()));
    }

    private void onFailure(KafkaException failure) {
        problems.onFailure(failure);
        boolean replaced = failure instanceof FencedInstanceIdException;
        if (replaced || failure instanceof UnknownMemberIdException) {
            memberId = GroupProtocol.NO_MEMBER_ID;
            generation = NO_GENERATION;
        }
        if (requiresJoin(failure) && !replaced && state == State.STABLE) {
            joinGroup();
            return;
        }
        enterState(State.JOINING);
        Consumer<Runnable> runUnlessStale = ignoreIfStale(Runnable::run);
        context.scheduler()
                .schedule(
                        replaced ? DUPLICATE_ADDRESS_BACKOFF : RETRY_BACKOFF,
                        () -> runUnlessStale.accept(this::joinGroup));
    }

    private static boolean requiresJoin(KafkaException failure) {
        return failure instanceof RebalanceInProgressException
                || failure instanceof IllegalGenerationException
                || failure instanceof UnknownMemberIdException
                || failure instanceof FencedInstanceIdException;
    }

    private void recordResponse() {
        reachableUntilNanos = context.scheduler().getNanoTime() + REACHABILITY_TIMEOUT.toNanos();
    }

    private void enterState(State nextState) {
        state = nextState;
        transitionCount++;
        syncInFlight = false;
        coordinatorLost = false;
        onChange.run();
    }

    /** Returns a callback that does nothing after the next transition. */
    private <T> Consumer<T> ignoreIfStale(Consumer<T> callback) {
        long expectedTransitionCount = transitionCount;
        return value -> {
            if (transitionCount == expectedTransitionCount) {
                callback.accept(value);
            }
        };
    }
}
