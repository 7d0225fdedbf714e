package io.sitemirror.worker.topic.admin;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;

/**
 * Places each partition of a topic on the brokers of the {@code __consumer_offsets} partition with the same index. A broker's
 * failure then stalls it only when it stalls that partition too.
 *
 * @param leaderIndex the replica of the offsets partition that is the preferred leader. Different leaders let a worker tell a
 *     site's restart from one broker's
 */
public record ShardPlacement(int leaderIndex) {
    /** Returns the broker IDs by partition, or an empty map if {@code offsetsTopic} has fewer partitions or replicas. */
    public Map<Integer, List<Integer>> assignReplicas(
            TopicDescription offsetsTopic, int partitionCount, int replicaCount) {
        Map<Integer, List<Integer>> assignments = new TreeMap<>();
        for (TopicPartitionInfo partition : offsetsTopic.partitions()) {
            List<Integer> brokerIds = new ArrayList<>(listBrokerIds(partition));
            Collections.rotate(brokerIds, -leaderIndex);
            if (partition.partition() < partitionCount && brokerIds.size() >= replicaCount) {
                assignments.put(partition.partition(), List.copyOf(brokerIds.subList(0, replicaCount)));
            }
        }
        return assignments.size() == partitionCount ? assignments : Map.of();
    }

    /** Returns the partitions of {@code topic} that have a replica on another broker, with the broker IDs that they need. */
    public Map<Integer, List<Integer>> findReassignments(TopicDescription offsetsTopic, TopicDescription topic) {
        Map<Integer, List<Integer>> assignments = new TreeMap<>(assignReplicas(
                offsetsTopic,
                Math.min(offsetsTopic.partitions().size(), topic.partitions().size()),
                topic.partitions().get(0).replicas().size()));
        assignments
                .keySet()
                .removeIf(index -> listBrokerIds(offsetsTopic.partitions().get(index))
                        .containsAll(listBrokerIds(topic.partitions().get(index))));
        return assignments;
    }

    private static List<Integer> listBrokerIds(TopicPartitionInfo partition) {
        return partition.replicas().stream().map(Node::id).toList();
    }
}
