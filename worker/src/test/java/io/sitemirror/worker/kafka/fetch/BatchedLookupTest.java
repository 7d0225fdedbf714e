package io.sitemirror.worker.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.StubCluster;
import java.time.Duration;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;

class BatchedLookupTest {
    @Test
    void sendsALookupAndBothProbesOfItsTopicIdBeforeAnyResponse() throws Exception {
        try (StubCluster cluster = new StubCluster(false);
                KafkaEventLoop eventLoop = cluster.startEventLoop()) {
            eventLoop.execute(() -> new BrokerLogReader(eventLoop, Duration.ZERO)
                    .listOffsetByTopicId(
                            new TopicIdPartition(StubCluster.TOPIC_ID, 0, StubCluster.TOPIC),
                            ListOffsetsRequest.LATEST_TIMESTAMP,
                            IsolationLevel.READ_UNCOMMITTED,
                            offset -> {},
                            error -> {}));

            assertThat(cluster.takeRequest().apiKey()).isEqualTo(ApiKeys.FETCH);
            assertThat(cluster.takeRequest().apiKey()).isEqualTo(ApiKeys.LIST_OFFSETS);
            assertThat(cluster.takeRequest().apiKey()).isEqualTo(ApiKeys.FETCH);
        }
    }
}
