package io.sitemirror.worker.coordination;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.kafka.membership.GroupProtocol;
import io.sitemirror.worker.kafka.membership.GroupProtocol.JoinResult;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.testing.ManualScheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.errors.IllegalGenerationException;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.jspecify.annotations.Nullable;

/** A model of Kafka's classic group protocol for static members. */
final class SimulatedGroupCoordinator {
    private static final long SESSION_TIMEOUT_NANOS = Duration.ofSeconds(6).toNanos();
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration REBALANCE_REQUEST_TIMEOUT = Duration.ofSeconds(10);

    private enum State {
        PREPARING_REBALANCE,
        COMPLETING_REBALANCE,
        STABLE
    }

    private record Reply<T>(Consumer<T> onSuccess, Consumer<KafkaException> onFailure) {}

    private static final class Member {
        private String memberId = "";
        private byte[] metadata = {};
        private byte[] assignment = {};
        private long lastRequestNanos;
        private @Nullable Reply<JoinResult> pendingJoin;
        private @Nullable Reply<byte[]> pendingSync;
    }

    private final Map<String, Member> members = new LinkedHashMap<>();
    private final Set<String> isolatedInstances = new HashSet<>();
    private final List<String> evictingInstances = new ArrayList<>();
    private final ManualScheduler simulation;
    private final Random random;
    private State state = State.STABLE;
    private int generation;
    private int memberIdCount;
    private int stableReplacementCount;
    private boolean removalRejected;
    private boolean available = true;

    SimulatedGroupCoordinator(ManualScheduler simulation, Random random) {
        this.simulation = simulation;
        this.random = random;
        simulation.scheduleRepeatedly(Duration.ofMillis(100), this::expireSessions);
    }

    int getGeneration() {
        return generation;
    }

    /** Returns how often a member has asked for the removal of another. */
    int getEvictionCount() {
        return evictingInstances.size();
    }

    /** Returns the instance ID that asked for each of those removals. */
    List<String> getEvictingInstances() {
        return evictingInstances;
    }

    /** Returns how often a static member was replaced without a rebalance. */
    int getStableReplacementCount() {
        return stableReplacementCount;
    }

    /** Starts or ends a failover, after which every session starts anew. */
    void setAvailable(boolean newAvailable) {
        available = newAvailable;
        members.values().forEach(member -> {
            member.lastRequestNanos = simulation.getNanoTime();
            failPendingRequests(member, new NotCoordinatorException("failover"));
        });
    }

    void setIsolated(HostPort address, boolean isolated) {
        if (isolated) {
            isolatedInstances.add(address.toString());
        } else {
            isolatedInstances.remove(address.toString());
        }
    }

    void rejectNextRemoval() {
        removalRejected = true;
    }

    void deleteGroup() {
        List.copyOf(members.keySet()).forEach(this::removeInstance);
        generation = 0;
    }

    GroupProtocol createClient(HostPort address, Scheduler process) {
        return new Client(address.toString(), process);
    }

    private void handleJoin(String instanceId, String memberId, byte[] metadata, Reply<JoinResult> reply) {
        boolean replacement = memberId.isEmpty() && members.containsKey(instanceId);
        Member member = memberId.isEmpty()
                ? members.computeIfAbsent(instanceId, id -> new Member())
                : validateMember(instanceId, memberId, generation);
        boolean rebalance = replacement
                ? state != State.STABLE
                : state == State.PREPARING_REBALANCE || !Arrays.equals(metadata, member.metadata);
        stableReplacementCount += replacement && !rebalance ? 1 : 0;
        if (memberId.isEmpty()) {
            failPendingRequests(member, new FencedInstanceIdException("replaced"));
            member.memberId = "member-" + memberIdCount++;
        }
        member.metadata = metadata;
        member.lastRequestNanos = simulation.getNanoTime();
        if (rebalance) {
            member.pendingJoin = reply;
            startRebalance();
        } else {
            reply.onSuccess().accept(createJoinResult(member));
        }
    }

    private void handleSync(Member member, Map<String, byte[]> assignments, Reply<byte[]> reply) {
        member.pendingSync = reply;
        if (state == State.COMPLETING_REBALANCE && isLeader(member)) {
            members.values()
                    .forEach(
                            assignee -> assignee.assignment = assignments.getOrDefault(assignee.memberId, new byte[0]));
            state = State.STABLE;
        }
        for (Member assignee : members.values()) {
            if (state == State.STABLE && assignee.pendingSync != null) {
                assignee.pendingSync.onSuccess().accept(assignee.assignment);
                assignee.pendingSync = null;
            }
        }
    }

    private void startRebalance() {
        state = State.PREPARING_REBALANCE;
        for (Member member : members.values()) {
            if (member.pendingSync != null) {
                member.pendingSync.onFailure().accept(new RebalanceInProgressException());
                member.pendingSync = null;
            }
        }
        if (members.values().stream().allMatch(member -> member.pendingJoin != null)) {
            state = State.COMPLETING_REBALANCE;
            generation++;
            for (Member member : members.values()) {
                Objects.requireNonNull(member.pendingJoin).onSuccess().accept(createJoinResult(member));
                member.pendingJoin = null;
                member.lastRequestNanos = simulation.getNanoTime();
            }
        }
    }

    private JoinResult createJoinResult(Member member) {
        return new JoinResult(
                member.memberId,
                generation,
                isLeader(member)
                        ? members.values().stream()
                                .collect(Collectors.toMap(
                                        other -> other.memberId, other -> ByteBuffer.wrap(other.metadata)))
                        : Map.of());
    }

    private boolean isLeader(Member member) {
        return members.values().iterator().next().equals(member);
    }

    private Member validateMember(String instanceId, String memberId, int memberGeneration) {
        Member member = members.get(instanceId);
        if (member == null || memberId.isEmpty()) {
            throw new UnknownMemberIdException();
        }
        if (!member.memberId.equals(memberId)) {
            throw new FencedInstanceIdException("replaced");
        }
        if (memberGeneration != generation) {
            throw new IllegalGenerationException();
        }
        member.lastRequestNanos = simulation.getNanoTime();
        return member;
    }

    private Member validateAssignedMember(String instanceId, String memberId, int memberGeneration) {
        Member member = validateMember(instanceId, memberId, memberGeneration);
        if (state == State.PREPARING_REBALANCE) {
            throw new RebalanceInProgressException();
        }
        return member;
    }

    private void removeInstance(String instanceId) {
        Member member = members.remove(instanceId);
        if (member != null) {
            failPendingRequests(member, new UnknownMemberIdException());
            startRebalance();
        }
    }

    private void expireSessions() {
        members.forEach((instanceId, member) -> {
            if (available
                    && member.pendingJoin == null
                    && member.pendingSync == null
                    && simulation.getNanoTime() - member.lastRequestNanos > SESSION_TIMEOUT_NANOS) {
                simulation.execute(() -> removeInstance(instanceId));
            }
        });
    }

    private static void failPendingRequests(Member member, KafkaException failure) {
        Optional.ofNullable(member.pendingJoin)
                .ifPresent(reply -> reply.onFailure().accept(failure));
        Optional.ofNullable(member.pendingSync)
                .ifPresent(reply -> reply.onFailure().accept(failure));
        member.pendingJoin = null;
        member.pendingSync = null;
    }

    private final class Client implements GroupProtocol {
        private final String ownInstanceId;
        private final Scheduler process;

        Client(String ownInstanceId, Scheduler process) {
            this.ownInstanceId = ownInstanceId;
            this.process = process;
        }

        @Override
        public void joinGroup(
                String memberId, byte[] metadata, Consumer<JoinResult> onSuccess, Consumer<KafkaException> onFailure) {
            sendRequest(
                    REBALANCE_REQUEST_TIMEOUT,
                    onSuccess,
                    onFailure,
                    reply -> handleJoin(ownInstanceId, memberId, metadata, reply));
        }

        @Override
        public void syncGroup(
                String memberId,
                int memberGeneration,
                Map<String, byte[]> assignments,
                Consumer<byte[]> onSuccess,
                Consumer<KafkaException> onFailure) {
            sendRequest(
                    REBALANCE_REQUEST_TIMEOUT,
                    onSuccess,
                    onFailure,
                    reply -> handleSync(
                            validateAssignedMember(ownInstanceId, memberId, memberGeneration), assignments, reply));
        }

        @Override
        public void sendHeartbeat(
                String memberId, int memberGeneration, Runnable onSuccess, Consumer<KafkaException> onFailure) {
            sendRequest(
                    REQUEST_TIMEOUT,
                    unused -> onSuccess.run(),
                    onFailure,
                    reply -> reply.onSuccess()
                            .accept(validateAssignedMember(ownInstanceId, memberId, memberGeneration)));
        }

        @Override
        public void listMembers(Consumer<List<String>> onSuccess, Consumer<KafkaException> onFailure) {
            sendRequest(
                    REQUEST_TIMEOUT,
                    onSuccess,
                    onFailure,
                    reply -> reply.onSuccess().accept(List.copyOf(members.keySet())));
        }

        @Override
        public void removeMember(
                String instanceId, String reason, Runnable onSuccess, Consumer<KafkaException> onFailure) {
            sendRequest(REQUEST_TIMEOUT, unused -> onSuccess.run(), onFailure, reply -> {
                if (removalRejected) {
                    removalRejected = false;
                    throw new NotCoordinatorException("moved");
                }
                if (!instanceId.equals(ownInstanceId)) {
                    evictingInstances.add(ownInstanceId);
                }
                removeInstance(instanceId);
                reply.onSuccess().accept(instanceId);
            });
        }

        private <T> void sendRequest(
                Duration timeout,
                Consumer<T> onSuccess,
                Consumer<KafkaException> onFailure,
                Consumer<Reply<T>> handler) {
            AtomicBoolean completed = new AtomicBoolean();
            Consumer<Runnable> completeOnce = callback -> {
                if (!completed.getAndSet(true)) {
                    callback.run();
                }
            };
            Cancellable timer = process.schedule(
                    timeout, () -> completeOnce.accept(() -> onFailure.accept(DisconnectException.INSTANCE)));
            Consumer<Runnable> sendResponse = callback -> {
                if (!isolatedInstances.contains(ownInstanceId)) {
                    timer.cancel();
                    process.schedule(drawLatency(), () -> completeOnce.accept(callback));
                }
            };
            Reply<T> reply = new Reply<>(
                    value -> sendResponse.accept(() -> onSuccess.accept(value)),
                    failure -> sendResponse.accept(() -> onFailure.accept(failure)));
            simulation.schedule(drawLatency(), () -> {
                try {
                    if (available && !isolatedInstances.contains(ownInstanceId)) {
                        handler.accept(reply);
                    }
                } catch (KafkaException e) {
                    reply.onFailure().accept(e);
                }
            });
        }

        private Duration drawLatency() {
            return Duration.ofMillis(random.nextInt(1, 5));
        }
    }
}
