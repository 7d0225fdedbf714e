package io.sitemirror.worker.position;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.kafka.group.GroupRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/** One application, whose consumers an operator starts, stops and resets at any site. */
final class SimulatedGroup {
    static final String TOPIC = "orders";

    /** A topic that is created later, and that only {@link #TOPIC_PATTERN} names. */
    static final String MATCHING_TOPIC = "orders-eu";

    static final String TOPIC_PATTERN = "((north|east|harbor)\\.)?orders.*";

    enum Protocol {
        CLASSIC,
        KIP_848,
        ASSIGN
    }

    /**
     * The behaviour of the application's client library.
     *
     * @param commitsIdlePartitions true as in Java, false as in librdkafka
     * @param keepsFirstEpoch whether each commit has the leader epoch that the consumer first saw, as in Sarama
     */
    record Client(
            Protocol protocol,
            int pollsPerCommit,
            boolean commitsIdlePartitions,
            boolean keepsFirstEpoch,
            boolean transactional) {}

    final String name;
    final Client client;
    final GroupChecker checker;

    /** The running consumers, at most one per site, oldest first. */
    final List<SimulatedConsumer> consumers = new ArrayList<>();

    private final CopyingMesh mesh;

    SimulatedGroup(String name, CopyingMesh mesh, FaultInjector faults, OracleResults results) {
        this.name = name;
        this.mesh = mesh;
        Random random = mesh.random;
        client = new Client(
                mesh.drawElement(List.of(Protocol.values())),
                mesh.drawElement(List.of(2, 4, 10)),
                random.nextInt(3) > 0,
                random.nextInt(6) == 0,
                random.nextInt(4) == 0);
        checker = new GroupChecker(this, mesh, faults, results);
        mesh.traceEvent("{}: {}", name, client);
    }

    boolean readsPartition(OriginPartition partition) {
        return client.protocol() != Protocol.ASSIGN || partition.topic().equals(TOPIC);
    }

    @Nullable
    SimulatedConsumer findConsumer(CopyingSite site) {
        for (SimulatedConsumer consumer : consumers) {
            if (consumer.site.equals(site)) {
                return consumer;
            }
        }
        return null;
    }

    /** Returns whether {@code site} has a consumer, or a member whose session has not expired. */
    boolean isActive(CopyingSite site) {
        return findConsumer(site) != null || site.coordinator.members.hasMembers(name);
    }

    boolean isCoordinatorAvailable(CopyingSite site) {
        return !site.dark
                && !site.cluster.getBrokers().isWriteStalled(site.coordinator.getPartition(GroupRecord.TOPIC, name));
    }

    /** Returns the committed offset at {@code site}, or -1. */
    long fetchOffset(CopyingSite site, OriginPartition partition) {
        GroupRecord.OffsetCommit commit = site.coordinator.fetchOffset(name, site.findLog(partition).partition);
        return commit == null ? -1 : commit.offset();
    }

    void startConsumer(CopyingSite site) {
        if (findConsumer(site) == null) {
            mesh.traceEvent("{}: start {}", site, name);
            checker.recordRunStart(site);
            consumers.add(new SimulatedConsumer(this, mesh, site));
            checker.recordActivity();
        }
    }

    void stopConsumer(CopyingSite site, boolean crash) {
        SimulatedConsumer consumer = findConsumer(site);
        if (consumer != null) {
            mesh.traceEvent("{}: {} {}", site, crash ? "kill" : "stop", name);
            checker.recordActivity();
            if (crash) {
                consumer.kill();
            } else {
                consumer.close();
            }
            consumers.remove(consumer);
        }
    }

    /** Removes the offsets at {@code site} that only workers have committed, as {@code offsets.retention.minutes} does. */
    void expireTranslations(CopyingSite site) {
        site.getLogs().forEach((partition, log) -> {
            if (!isActive(site)
                    && isCoordinatorAvailable(site)
                    && site.coordinator.isStable(name)
                    && !checker.getHistory(partition).hasCommitAt(site.name)) {
                mesh.traceEvent("{}: the offset of {} in {} expires", site, name, log.partition);
                checker.recordExpiry(log);
                site.coordinator.commitOffset(name, log.partition, null);
            }
        });
    }

    /** Resets each committed offset at {@code site} to a random other one, unless the group is active there. */
    void resetOffsets(CopyingSite site) {
        site.getLogs().forEach((partition, log) -> {
            long previous = fetchOffset(site, partition);
            int position = mesh.random.nextInt(log.getStartIndex(), log.getEndIndex() + 1);
            if (!isActive(site)
                    && isCoordinatorAvailable(site)
                    && site.coordinator.isStable(name)
                    && previous >= 0
                    && position != log.toIndex(previous)) {
                checker.getHistory(partition).completeRecords(log.toIndex(previous), position);
                checker.recordCommit(site, partition, new OffsetAndMetadata(log.toOffset(position)), previous, true);
                site.coordinator.resetOffset(name, log.partition, log.toOffset(position));
            }
        });
    }
}
