package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;

class SimulatedGroupCoordinatorTest extends GroupCoordinatorContract {
    private final ManualScheduler simulation = new ManualScheduler();
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, new Random(1));
    private final SimulatedGroupCoordinator coordinator = new SimulatedGroupCoordinator(cluster, simulation, 2);

    @Override
    Clients createTopic() {
        cluster.createTopic(partition.topic(), 1);
        return new Clients(
                simulation,
                cluster.createTransactionClient(simulation),
                coordinator.createWriter(simulation),
                cluster.createLogReader(simulation));
    }

    @Override
    void deleteTopic() {
        coordinator.deleteTopic(partition.topic());
    }

    @Override
    AutoCloseable joinGroup(String protocol) {
        SimulatedGroupMembers.Member member = new SimulatedGroupMembers.Member(
                group, "member", protocol.equals("classic") ? null : partition.topic());
        coordinator.members.subscribe(member, List.of(partition.topic()));
        return () -> coordinator.members.removeMember(member);
    }

    @Override
    boolean resetOffset(long offset) {
        return coordinator.resetOffset(group, partition, offset);
    }

    @Override
    long fetchOffset() {
        GroupRecord.OffsetCommit commit = coordinator.fetchOffset(group, partition);
        return commit == null ? -1 : commit.offset();
    }

    @Override
    boolean isStable() {
        return coordinator.isStable(group);
    }

    @Override
    TopicPartition getOffsetsPartition() {
        return coordinator.getPartition(GroupRecord.TOPIC, group);
    }

    @Override
    void waitUntil(BooleanSupplier condition) {
        assertThat(simulation.advanceUntil(condition, Duration.ofMinutes(1))).isTrue();
    }
}
