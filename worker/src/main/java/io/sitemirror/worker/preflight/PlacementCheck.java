package io.sitemirror.worker.preflight;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.CheckpointService;
import io.sitemirror.worker.topic.admin.ShardPlacement;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.TopicDescription;

/** Checks that the partitions with a position shard's state are on the brokers of its offsets partition. */
final class PlacementCheck {
    private static final String CHECK = "state placement";

    private PlacementCheck() {}

    static void run(List<TopicDescription> topics, Findings findings) {
        topics.stream()
                .filter(topic -> topic.name().equals(GroupRecord.TOPIC))
                .forEach(offsetsTopic -> checkTopics(offsetsTopic, topics, findings));
    }

    private static void checkTopics(TopicDescription offsetsTopic, List<TopicDescription> topics, Findings findings) {
        List<String> entries = new ArrayList<>();
        for (TopicDescription topic : topics) {
            ShardPlacement placement = CheckpointService.PLACEMENTS.get(topic.name());
            if (placement != null) {
                placement
                        .findReassignments(offsetsTopic, topic)
                        .forEach((index, brokerIds) -> entries.add("{\"topic\":\"" + topic.name() + "\",\"partition\":"
                                + index + ",\"replicas\":" + brokerIds + "}"));
            }
        }
        if (!entries.isEmpty()) {
            findings.addWarning(
                    CHECK,
                    entries.size()
                            + " partitions of the workers' state have a replica outside the brokers of their partition of "
                            + GroupRecord.TOPIC
                            + ". That broker's failure delays the first positions, rewinds and takeovers of their groups until its failover.",
                    "Run kafka-reassign-partitions.sh --execute with this file: {\"version\":1,\"partitions\":["
                            + String.join(",", entries) + "]}");
        }
    }
}
