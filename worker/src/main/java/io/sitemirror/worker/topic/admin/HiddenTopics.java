package io.sitemirror.worker.topic.admin;

import io.sitemirror.worker.kafka.metadata.TopicLister.ListedTopic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeLogDirsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Finds the topics that a listing omits for lack of Describe. DescribeLogDirs names them with Describe on the cluster alone. */
public final class HiddenTopics {
    private HiddenTopics() {}

    /**
     * Returns the topics with a log on a live broker that the client may not describe. Their IDs are zero.
     *
     * @throws KafkaException if no broker describes its logs
     */
    public static List<ListedTopic> findHiddenTopics(Admin admin, Set<String> listedNames) {
        List<Integer> brokerIds = TopicAdmin.getResult(admin.describeCluster().nodes()).stream()
                .map(Node::id)
                .toList();
        Map<String, Integer> partitionCounts = new HashMap<>();
        List<ApiException> failures = new ArrayList<>();
        admin.describeLogDirs(brokerIds, new DescribeLogDirsOptions().timeoutMs(TopicAdmin.DESCRIBE_TIMEOUT_MS))
                .descriptions()
                .values()
                .forEach(directories -> {
                    try {
                        TopicAdmin.getResult(directories).values().stream()
                                .flatMap(directory -> directory.replicaInfos().keySet().stream())
                                .filter(partition -> !listedNames.contains(partition.topic()))
                                .forEach(partition ->
                                        partitionCounts.merge(partition.topic(), partition.partition() + 1, Math::max));
                    } catch (ApiException e) {
                        failures.add(e);
                    }
                });
        if (!failures.isEmpty() && failures.size() == brokerIds.size()) {
            throw failures.get(0);
        }
        // The others were created after the listing, or are being deleted.
        return admin
                .describeTopics(
                        partitionCounts.keySet(), new DescribeTopicsOptions().timeoutMs(TopicAdmin.DESCRIBE_TIMEOUT_MS))
                .topicNameValues()
                .entrySet()
                .stream()
                .filter(entry -> isRefused(entry.getValue()))
                .map(entry -> new ListedTopic(
                        entry.getKey(), Uuid.ZERO_UUID, partitionCounts.getOrDefault(entry.getKey(), 1), false))
                .toList();
    }

    private static boolean isRefused(Future<TopicDescription> description) {
        try {
            TopicAdmin.getResult(description);
            return false;
        } catch (AuthorizationException e) {
            return true;
        } catch (UnknownTopicOrPartitionException | InvalidTopicException e) {
            return false;
        }
    }
}
