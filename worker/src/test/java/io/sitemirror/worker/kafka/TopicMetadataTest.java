package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Test;

class TopicMetadataTest {
    private static final List<String> TOPICS = List.of("orders", "east.orders");
    private static final int PARTITION_COUNT = 3;
    private static final List<Errors> TOPIC_ERRORS =
            List.of(Errors.UNKNOWN_TOPIC_OR_PARTITION, Errors.TOPIC_AUTHORIZATION_FAILED);

    private final SplittableRandom random = new SplittableRandom(1);
    private final TopicMetadata actual = new TopicMetadata(new LogContext());
    private final Metadata expected = new Metadata(50, 500, 30_000, new LogContext(), new ClusterResourceListeners());

    @Test
    void agreesWithKafkasCacheOnStaleFailedAndRecreatedTopics() {
        for (int step = 0; step < 300; step++) {
            MetadataResponse response = createResponse(step);
            for (Metadata metadata : List.of(actual, expected)) {
                if (step % 37 == 0) {
                    metadata.bootstrap(List.of(InetSocketAddress.createUnresolved("localhost", 9092)));
                } else {
                    metadata.updateWithCurrentRequestVersion(response, false, step);
                }
            }
            assertCachesAgree();
        }
    }

    private void assertCachesAgree() {
        assertThat(actual.topicIds()).isEqualTo(expected.topicIds());
        assertThat(actual.updateRequested()).isEqualTo(expected.updateRequested());
        assertThat(actual.fetch().unauthorizedTopics())
                .isEqualTo(expected.fetch().unauthorizedTopics());
        for (int index = -1; index <= PARTITION_COUNT; index++) {
            TopicPartition internal = new TopicPartition(Topic.GROUP_METADATA_TOPIC_NAME, index);
            assertThat(actual.fetch().leaderFor(internal))
                    .isEqualTo(expected.fetch().leaderFor(internal));
            for (String topic : TOPICS) {
                TopicPartition partition = new TopicPartition(topic, index);
                assertThat(actual.currentLeader(partition).leader).isEqualTo(expected.currentLeader(partition).leader);
                assertThat(actual.partitionMetadataIfCurrent(partition))
                        .hasToString(
                                expected.partitionMetadataIfCurrent(partition).toString());
            }
        }
    }

    private MetadataResponse createResponse(int step) {
        MetadataResponseData data = new MetadataResponseData();
        for (int brokerId = random.nextInt(2); brokerId < 3; brokerId++) {
            data.brokers().add(new MetadataResponseBroker().setNodeId(brokerId).setHost("localhost"));
        }
        data.topics().add(createTopic(Topic.GROUP_METADATA_TOPIC_NAME, step));
        for (String name : TOPICS) {
            int variant = random.nextInt(30);
            if (variant < TOPIC_ERRORS.size()) {
                data.topics()
                        .add(new MetadataResponseTopic()
                                .setName(name)
                                .setErrorCode(TOPIC_ERRORS.get(variant).code()));
            } else if (variant > TOPIC_ERRORS.size()) {
                data.topics().add(createTopic(name, step));
            }
        }
        return new MetadataResponse(data, MetadataResponseData.HIGHEST_SUPPORTED_VERSION);
    }

    /** The topic is recreated every 50 steps, and its leader epochs rise with frequent decreases. */
    private MetadataResponseTopic createTopic(String name, int step) {
        MetadataResponseTopic topic = new MetadataResponseTopic()
                .setName(name)
                .setIsInternal(Topic.isInternal(name))
                .setTopicId(new Uuid(name.hashCode(), step / 50));
        for (int index = PARTITION_COUNT - 1; index >= 0; index--) {
            boolean leaderless = random.nextInt(20) == 0;
            topic.partitions()
                    .add(new MetadataResponsePartition()
                            .setPartitionIndex(index)
                            .setErrorCode((leaderless ? Errors.LEADER_NOT_AVAILABLE : Errors.NONE).code())
                            .setLeaderId(leaderless ? -1 : drawBrokerId())
                            .setLeaderEpoch(step % 50 / 10 + random.nextInt(2))
                            .setReplicaNodes(List.of(drawBrokerId(), 2))
                            .setIsrNodes(List.of(drawBrokerId()))
                            .setOfflineReplicas(List.of(drawBrokerId())));
        }
        return topic;
    }

    private int drawBrokerId() {
        return random.nextInt(5) == 0 ? 1 : 0;
    }
}
