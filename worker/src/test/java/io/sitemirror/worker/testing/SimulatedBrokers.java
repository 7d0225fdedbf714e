package io.sitemirror.worker.testing;

import io.sitemirror.worker.kafka.group.CoordinatorReplicas;
import io.sitemirror.worker.kafka.group.GroupRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * The brokers and the replica placement of a {@link SimulatedCluster}. One broker at a time can fail. Until the
 * controller fences it, the partitions that it leads answer nothing, and those that it follows acknowledge no write.
 */
public final class SimulatedBrokers {
    public static final String TRANSACTION_TOPIC = "__transaction_state";
    public static final int TRANSACTION_PARTITION_COUNT = 50;

    private static final int REPLICATION_FACTOR = 3;
    private static final int NO_BROKER = -1;

    private final Map<TopicPartition, List<Integer>> replicas = new HashMap<>();
    private final Map<Integer, CoordinatorReplicas> coordinatorReplicas = new HashMap<>();
    private final Map<Integer, Duration> writeDelays = new HashMap<>();
    private final List<Runnable> stalledTasks = new ArrayList<>();
    private final SimulatedCluster cluster;
    private int brokerCount = 1;
    private long placementSeed;
    private int failedBrokerId = NO_BROKER;
    private boolean fenced;

    SimulatedBrokers(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Ignores the random suffix of a claim ID, which no seed determines. */
    public static TopicPartition getTransactionPartition(String transactionalId) {
        int suffixIndex = transactionalId.indexOf(".claim-");
        int hash = suffixIndex < 0
                ? transactionalId.hashCode()
                : (transactionalId.substring(0, suffixIndex) + ".claim").hashCode();
        return new TopicPartition(TRANSACTION_TOPIC, Math.abs(hash % TRANSACTION_PARTITION_COUNT));
    }

    /** Places all replicas at random on {@code count} brokers. The default is one broker. */
    public void setBrokerCount(int count) {
        brokerCount = count;
        placementSeed = cluster.getRandom().nextLong();
        replicas.clear();
        coordinatorReplicas.clear();
    }

    public CoordinatorReplicas getCoordinatorReplicas(int offsetsPartitionCount) {
        return coordinatorReplicas.computeIfAbsent(
                fenced ? failedBrokerId : NO_BROKER,
                fencedId -> new CoordinatorReplicas(
                        describeTopic(GroupRecord.TOPIC, offsetsPartitionCount, fencedId),
                        describeTopic(TRANSACTION_TOPIC, TRANSACTION_PARTITION_COUNT, fencedId)));
    }

    /** Returns the broker IDs of {@code partition}, with the preferred leader first. */
    public List<Integer> getReplicas(TopicPartition partition) {
        return replicas.computeIfAbsent(
                partition,
                unused -> new SplittableRandom(placementSeed + partition.hashCode())
                        .ints(0, brokerCount)
                        .distinct()
                        .limit(Math.min(REPLICATION_FACTOR, brokerCount))
                        .boxed()
                        .toList());
    }

    /** Returns the leader according to the metadata, which names a failed broker until it is fenced. */
    public int getLeaderId(TopicPartition partition) {
        List<Integer> brokerIds = getReplicas(partition);
        return brokerIds.get(fenced && brokerIds.get(0) == failedBrokerId ? 1 : 0);
    }

    /** Sets how long every write waits for a replica on {@code brokerId}, in addition to the cluster's delay. */
    public void setWriteDelay(int brokerId, Duration delay) {
        writeDelays.put(brokerId, delay);
    }

    Duration getWriteDelay(TopicPartition partition) {
        return writeDelays.isEmpty()
                ? Duration.ZERO
                : getReplicas(partition).stream()
                        .map(brokerId -> writeDelays.getOrDefault(brokerId, Duration.ZERO))
                        .max(Duration::compareTo)
                        .orElseThrow();
    }

    /** Stops a broker, which the controller fences after {@code failoverTime}. */
    public void failBroker(int brokerId, Duration failoverTime) {
        if (failedBrokerId != NO_BROKER || brokerCount < REPLICATION_FACTOR) {
            throw new IllegalStateException("Cannot fail broker %d: brokerCount is %d and failedBrokerId is %d"
                    .formatted(brokerId, brokerCount, failedBrokerId));
        }
        failedBrokerId = brokerId;
        findLogsOfFailedLeader().forEach(SimulatedLog::notifyWaiters);
        cluster.getSimulation().schedule(failoverTime, () -> {
            fenced = true;
            findLogsOfFailedLeader().forEach(SimulatedLog::electLeader);
            stalledTasks.forEach(cluster.getSimulation()::execute);
            stalledTasks.clear();
        });
    }

    /** Restarts a fenced broker, which leads its partitions again. Does nothing during a failover. */
    public void restoreBrokers() {
        if (fenced) {
            findLogsOfFailedLeader().forEach(SimulatedLog::electLeader);
            failedBrokerId = NO_BROKER;
            fenced = false;
        }
    }

    public boolean isFailoverInProgress() {
        return failedBrokerId != NO_BROKER && !fenced;
    }

    public boolean isReadStalled(TopicPartition partition) {
        return isFailoverInProgress() && getLeaderId(partition) == failedBrokerId;
    }

    public boolean isWriteStalled(TopicPartition partition) {
        return isFailoverInProgress() && getReplicas(partition).contains(failedBrokerId);
    }

    /** Runs {@code task} now, or after the failover of the leader of {@code partition}. */
    public void runWhenReadable(TopicPartition partition, Runnable task) {
        runOrStall(isReadStalled(partition), task);
    }

    /** Runs {@code task} now, or after the failover of a replica of {@code partition}. */
    public void runWhenWritable(TopicPartition partition, Runnable task) {
        runOrStall(isWriteStalled(partition), task);
    }

    private List<CoordinatorReplicas.Replicas> describeTopic(String topic, int partitionCount, int fencedId) {
        return IntStream.range(0, partitionCount)
                .mapToObj(index -> getReplicas(new TopicPartition(topic, index)))
                .map(assigned -> new CoordinatorReplicas.Replicas(
                        assigned.stream()
                                .filter(id -> id != fencedId)
                                .findFirst()
                                .orElse(-1),
                        assigned,
                        assigned.stream().filter(id -> id != fencedId).toList()))
                .toList();
    }

    private void runOrStall(boolean stalled, Runnable task) {
        if (stalled) {
            stalledTasks.add(task);
        } else {
            task.run();
        }
    }

    private List<SimulatedLog> findLogsOfFailedLeader() {
        return cluster.getPartitions().stream()
                .filter(partition -> getReplicas(partition).get(0) == failedBrokerId)
                .map(cluster::getLog)
                .toList();
    }
}
