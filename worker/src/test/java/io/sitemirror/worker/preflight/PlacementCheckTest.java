package io.sitemirror.worker.preflight;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.CheckpointService;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.topic.admin.ShardPlacement;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;

class PlacementCheckTest {
    private static final TopicDescription OFFSETS =
            describeTopic(GroupRecord.TOPIC, List.of(List.of(1, 2, 3), List.of(4, 5, 1)));

    private final ShardPlacement placement = CheckpointService.PLACEMENTS.get(ShardId.STATE_TOPIC);
    private final Findings findings = new Findings();

    @Test
    void newTopicHasTheSameBrokersAndOtherLeaders() {
        Map<Integer, List<Integer>> replicas = placement.assignReplicas(OFFSETS, 2, 3);
        PlacementCheck.run(
                List.of(OFFSETS, describeTopic(ShardId.STATE_TOPIC, List.copyOf(replicas.values()))), findings);

        assertThat(replicas).isEqualTo(Map.of(0, List.of(2, 3, 1), 1, List.of(5, 1, 4)));
        assertThat(findings.getFindings()).isEmpty();
    }

    @Test
    void otherReplicationFactorGetsASubsetOrNoAssignment() {
        assertThat(placement.assignReplicas(OFFSETS, 2, 2)).isEqualTo(Map.of(0, List.of(2, 3), 1, List.of(5, 1)));
        assertThat(placement.assignReplicas(OFFSETS, 2, 5)).isEmpty();
    }

    @Test
    void partitionOnAnotherBrokerGetsAReassignment() {
        PlacementCheck.run(
                List.of(OFFSETS, describeTopic(ShardId.STATE_TOPIC, List.of(List.of(3, 2, 1), List.of(4, 5, 6)))),
                findings);

        assertThat(findings.getFindings())
                .singleElement()
                .asString()
                .contains(
                        "\"partitions\":[{\"topic\":\"__sitemirror.checkpoints\",\"partition\":1,\"replicas\":[5, 1, 4]}]}");
    }

    private static TopicDescription describeTopic(String name, List<List<Integer>> brokerIds) {
        return new TopicDescription(
                name,
                true,
                IntStream.range(0, brokerIds.size())
                        .mapToObj(index -> {
                            List<Node> replicas = brokerIds.get(index).stream()
                                    .map(id -> new Node(id, "broker", 9092))
                                    .toList();
                            return new TopicPartitionInfo(index, replicas.get(0), replicas, replicas);
                        })
                        .toList());
    }
}
