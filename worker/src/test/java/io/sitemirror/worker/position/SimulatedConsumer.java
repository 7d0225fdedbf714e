package io.sitemirror.worker.position;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.testing.SimulatedProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** One consumer process with {@code auto.offset.reset=latest}. It reads all partitions of its group at one site. */
final class SimulatedConsumer {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(6);
    private static final int POLLS_PER_METADATA_REFRESH = 30;
    private static final int MAX_POLL_RECORD_COUNT = 4;

    private static final class Assignment {
        final NumberedLog log;
        long offset;
        int leaderEpoch;

        /** The offset that this consumer last fetched or committed, or -1. */
        long knownCommit;

        boolean consumedSinceCommit;

        Assignment(NumberedLog log) {
            this.log = log;
        }
    }

    final CopyingSite site;
    private final Map<OriginPartition, Assignment> assignments = new LinkedHashMap<>();
    private final Set<OriginPartition> discoveredPartitions = new LinkedHashSet<>();

    /** By topic, the offset in {@code __consumer_offsets} at which this member subscribed to it. */
    private final Map<String, Long> subscriptionOffsets = new HashMap<>();

    private final SimulatedGroup group;
    private final CopyingMesh mesh;
    private final SimulatedGroupMembers.Member member;
    private final SimulatedProcess process;
    private int pollCount;

    SimulatedConsumer(SimulatedGroup group, CopyingMesh mesh, CopyingSite site) {
        this.group = group;
        this.mesh = mesh;
        this.site = site;
        member = new SimulatedGroupMembers.Member(
                group.name,
                "member-" + mesh.random.nextInt(),
                group.client.protocol() == SimulatedGroup.Protocol.KIP_848 ? SimulatedGroup.TOPIC_PATTERN : null);
        process = new SimulatedProcess(mesh.simulation, Duration.ZERO);
        process.schedule(Duration.ofMillis(mesh.random.nextInt(100)), () -> {
            pollRecords();
            process.scheduleRepeatedly(POLL_INTERVAL, this::pollRecords);
        });
    }

    /** Commits and leaves the group. Without a coordinator, that is the same as a crash. */
    void close() {
        if (isCoordinatorAvailable() && !process.isPaused()) {
            commitOffsets();
            site.coordinator.members.removeMember(member);
        }
        kill();
    }

    /** Ends without a commit. The coordinator lists the member until its session expires. */
    void kill() {
        process.kill();
        mesh.simulation.schedule(SESSION_TIMEOUT, () -> {
            if (isCoordinatorAvailable()) {
                site.coordinator.members.removeMember(member);
            } else {
                kill();
            }
        });
    }

    /** Freezes the process, which continues at its positions in memory after {@link #resume}. */
    void pause() {
        process.pause();
    }

    void resume() {
        process.resume();
    }

    /** Returns whether this member had subscribed to {@code topic} before the record at {@code logOffset}. */
    boolean isSubscribedBefore(String topic, long logOffset) {
        return subscriptionOffsets.getOrDefault(topic, Long.MAX_VALUE) < logOffset;
    }

    /** Seeks to an offset below the last commit in each partition, and commits it. */
    void rewindPositions() {
        assignments.forEach((partition, assignment) -> {
            NumberedLog log = assignment.log;
            int committed = log.toIndex(Math.min(assignment.knownCommit, group.fetchOffset(site, partition)));
            if (isCoordinatorAvailable() && committed > log.getStartIndex()) {
                assignment.offset = log.toOffset(mesh.random.nextInt(log.getStartIndex(), committed));
                assignment.leaderEpoch = -1;
                commitOffset(partition, assignment, true);
            }
        });
    }

    private boolean isCoordinatorAvailable() {
        return group.isCoordinatorAvailable(site);
    }

    private void pollRecords() {
        if (!isCoordinatorAvailable()) {
            assignments.forEach(this::processRecords);
            return;
        }
        if (assignments.size() < discoveredPartitions.size() && site.coordinator.isStable(group.name)) {
            discoveredPartitions.forEach(partition -> assignments.computeIfAbsent(partition, this::fetchPosition));
        }
        assignments.forEach(this::processRecords);
        if (pollCount % POLLS_PER_METADATA_REFRESH == 0) {
            refreshMetadata();
        }
        if (++pollCount % group.client.pollsPerCommit() == 0) {
            commitOffsets();
        }
    }

    private void refreshMetadata() {
        site.getLogs().keySet().stream().filter(group::readsPartition).forEach(discoveredPartitions::add);
        List<String> topics = discoveredPartitions.stream()
                .map(partition -> partition.toLocalPartition(site.name).topic())
                .distinct()
                .toList();
        if (group.client.protocol() != SimulatedGroup.Protocol.ASSIGN && topics.size() > subscriptionOffsets.size()) {
            long logOffset = site.coordinator.members.subscribe(member, topics);
            topics.forEach(topic -> subscriptionOffsets.putIfAbsent(topic, logOffset));
        }
    }

    private Assignment fetchPosition(OriginPartition partition) {
        Assignment assignment = new Assignment(site.findLog(partition));
        GroupRecord.OffsetCommit commit = site.coordinator.fetchOffset(group.name, assignment.log.partition);
        assignment.knownCommit = commit == null ? -1 : commit.offset();
        boolean inRange = assignment.knownCommit >= assignment.log.log.getStartOffset();
        assignment.offset = inRange ? assignment.knownCommit : assignment.log.log.getEndOffset();
        assignment.leaderEpoch = inRange ? commit.leaderEpoch() : -1;
        if (group.client.keepsFirstEpoch() && assignment.leaderEpoch < 0) {
            assignment.leaderEpoch = assignment.log.log.getLeaderEpoch();
        }
        group.checker.checkStart(site, partition, assignment.offset);
        return assignment;
    }

    private void processRecords(OriginPartition partition, Assignment assignment) {
        NumberedLog log = assignment.log;
        int start = log.toIndex(assignment.offset);
        int end = Math.min(log.getEndIndex(), start + mesh.random.nextInt(MAX_POLL_RECORD_COUNT + 1));
        if (end > start && !site.cluster.getBrokers().isReadStalled(log.partition)) {
            group.checker.getHistory(partition).completeRecords(start, end);
            assignment.offset = log.toOffset(end);
            assignment.consumedSinceCommit = true;
            if (!group.client.keepsFirstEpoch()) {
                assignment.leaderEpoch = log.getEntry(end - 1).leaderEpoch();
            }
        }
    }

    private void commitOffsets() {
        assignments.forEach((partition, assignment) -> {
            if (assignment.consumedSinceCommit || group.client.commitsIdlePartitions()) {
                commitOffset(partition, assignment, false);
            }
        });
    }

    private void commitOffset(OriginPartition origin, Assignment assignment, boolean isRewind) {
        TopicPartition partition = assignment.log.partition;
        OffsetAndMetadata offset = new OffsetAndMetadata(
                assignment.offset, Optional.of(assignment.leaderEpoch).filter(epoch -> epoch >= 0), "");
        group.checker.recordCommit(site, origin, offset, assignment.knownCommit, isRewind);
        assignment.knownCommit = assignment.offset;
        assignment.consumedSinceCommit = false;
        if (!group.client.transactional()) {
            site.coordinator.commitOffset(group.name, partition, offset);
            return;
        }
        site.coordinator.commitInTransaction(group.name, partition, offset).accept(true);
        if (mesh.random.nextInt(4) == 0) {
            site.coordinator
                    .commitInTransaction(
                            group.name, partition, new OffsetAndMetadata(assignment.log.log.getEndOffset()))
                    .accept(false);
        }
    }
}
