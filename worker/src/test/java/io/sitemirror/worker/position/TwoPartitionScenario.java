package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.query.Action;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.testing.TestConfigs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;

/** A simulated mesh without groups, whose topics have two partitions. Positions are origin offsets of North's {@code orders}. */
abstract class TwoPartitionScenario {
    static final String GROUP = "billing";
    static final String ORIGIN = "north";
    static final int BUSY = 0;
    static final int IDLE = 1;

    final SimulatedMesh mesh = new SimulatedMesh(1, translator -> translator);
    final SimulatedSite north = mesh.sites.get(0);
    final SimulatedSite east = mesh.sites.get(1);
    final SimulatedSite harbor = mesh.sites.get(2);

    @BeforeEach
    void createPartitions() {
        setEndOffset(1_000);
        setPartitionCount(2);
        mesh.advanceSeconds(30);
    }

    void configure(String yaml) {
        mesh.config.set(TestConfigs.createThreeSites(yaml));
        mesh.advanceSeconds(1);
    }

    void setEndOffset(long endOffset) {
        mesh.sites.forEach(site -> SimulatedMesh.SITE_NAMES.forEach(origin -> site.setEndOffset(origin, endOffset)));
    }

    void setPartitionCount(int partitionCount) {
        mesh.sites.forEach(site -> site.setPartitionCount(partitionCount));
    }

    void joinGroup(SimulatedSite site) {
        site.joinGroup(GROUP, SimulatedMesh.SITE_NAMES);
    }

    void leaveGroup(SimulatedSite site) {
        site.leaveGroup(GROUP);
        mesh.advanceSeconds(10);
    }

    /** Runs members that commit {@code positions}, starting at partition 0. */
    void runMembers(SimulatedSite site, long... positions) {
        joinGroup(site);
        for (int partition = 0; partition < positions.length; partition++) {
            commitPosition(site, partition, positions[partition]);
        }
        mesh.advanceSeconds(3);
        leaveGroup(site);
    }

    void commitPosition(SimulatedSite site, int partition, long position) {
        commitPosition(site, partition, position, Optional.of(0));
    }

    void commitPosition(SimulatedSite site, int partition, long position, Optional<Integer> leaderEpoch) {
        site.coordinator.commitOffset(
                GROUP,
                getPartition(site, partition),
                new OffsetAndMetadata(position + site.getShift(ORIGIN), leaderEpoch, ""));
    }

    void passStartGate(SimulatedSite target) {
        assertMove(target, new MoveRequest(MoveRequest.Mode.START_GATE, GROUP, null, "orders", Set.of()));
    }

    void runFailover(SimulatedSite target) {
        assertMove(target, SimulatedCommands.createRequest(MoveRequest.Mode.MOVE, GROUP, null));
    }

    private void assertMove(SimulatedSite target, MoveRequest request) {
        List<FailoverReport> reports = new ArrayList<>();
        new SimulatedCommands(mesh, reports::add).runFailover(target, request, Duration.ofSeconds(30));
        assertThat(reports.get(reports.size() - 1).groups())
                .singleElement()
                .matches(group -> group.action() == Action.START, "may start");
    }

    long fetchPosition(SimulatedSite site, int partition) {
        GroupRecord.OffsetCommit commit = site.coordinator.fetchOffset(GROUP, getPartition(site, partition));
        return commit == null || commit.offset() < 0 ? -1 : commit.offset() - site.getShift(ORIGIN);
    }

    void assertPositions(int partition, long atNorth, long atEast, long atHarbor) {
        assertThat(mesh.sites).map(site -> fetchPosition(site, partition)).containsExactly(atNorth, atEast, atHarbor);
    }

    static TopicPartition getPartition(SimulatedSite site, int partition) {
        return new TopicPartition(site.getPartition(ORIGIN).topic(), partition);
    }
}
