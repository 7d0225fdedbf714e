package io.sitemirror.worker.coordination;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.kafka.membership.GroupProtocol;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Gives the failure detector the group's members while this worker waits for an assignment. A rebalance would otherwise wait for
 * the session timeout of a failed member that is in no running worker's assignment. A withdrawn worker learns from the same list
 * that it has to join an empty group, although it may be too slow to count the coordinator as reachable.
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
        if (!isWaiting()) {
            waitingTicks = 0;
        } else if ((member.isCoordinatorReachable() || member.isWithdrawn()) && ++waitingTicks % INTERVAL_TICKS == 0) {
            protocol.listMembers(this::applyInstanceIds, failure -> {});
        }
    }

    void stop() {
        stopped = true;
    }

    private boolean isWaiting() {
        return !stopped && !member.isStable();
    }

    private void applyInstanceIds(List<String> instanceIds) {
        if (isWaiting()) {
            Map<HostPort, WorkerInfo> workers = new LinkedHashMap<>();
            SiteAssignment assignment = member.getAssignment();
            Stream.concat(
                            assignment == null ? Stream.of() : assignment.workers().stream(),
                            instanceIds.stream().flatMap(MemberLookup::parseWorker))
                    .forEach(worker -> workers.putIfAbsent(worker.address(), worker));
            onMembers.accept(List.copyOf(workers.values()));
            member.onMembersListed(instanceIds);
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
