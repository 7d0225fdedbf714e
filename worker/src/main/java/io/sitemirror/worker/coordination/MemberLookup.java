package io.sitemirror.worker.coordination;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.kafka.membership.GroupProtocol;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Gives the failure detector the group's members while this worker waits for its first assignment. If all assigned workers
 * have failed, nobody else evicts them, and the rebalance would wait for their session timeout.
 */
final class MemberLookup {
    private static final int INTERVAL_TICKS = 2;

    private final GroupMember member;
    private final GroupProtocol protocol;
    private final Consumer<List<WorkerInfo>> onMembers;
    private int waitingTicks;
    private boolean stopped;

    MemberLookup(GroupMember member, GroupProtocol protocol, Consumer<List<WorkerInfo>> onMembers) {
        this.member = member;
        this.protocol = protocol;
        this.onMembers = onMembers;
    }

    void onTick() {
        if (isWaiting() && member.isCoordinatorReachable() && ++waitingTicks % INTERVAL_TICKS == 0) {
            protocol.listMembers(this::applyInstanceIds, failure -> {});
        }
    }

    void stop() {
        stopped = true;
    }

    private boolean isWaiting() {
        return !stopped && member.getAssignment() == null;
    }

    private void applyInstanceIds(List<String> instanceIds) {
        if (isWaiting()) {
            onMembers.accept(
                    instanceIds.stream().flatMap(MemberLookup::parseWorker).toList());
        }
    }

    /** The coordinator does not reveal incarnations during a rebalance, so a hash of the address orders the ring. */
    private static Stream<WorkerInfo> parseWorker(String instanceId) {
        try {
            return Stream.of(
                    new WorkerInfo(HostPort.parse(instanceId), new SplittableRandom(instanceId.hashCode()).nextLong()));
        } catch (IllegalArgumentException notAWorker) {
            return Stream.of();
        }
    }
}
