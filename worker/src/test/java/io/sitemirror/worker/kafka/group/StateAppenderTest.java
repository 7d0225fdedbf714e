package io.sitemirror.worker.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.ConnectionPool;
import io.sitemirror.worker.kafka.ConnectionRange;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.StubCluster;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.requests.ProduceRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateAppenderTest {
    @ParameterizedTest
    @CsvSource({"2, 100, 3", "1, 100, 2", "2, 300000, 2"})
    void waitingBatchesShareARequestUntilAPartitionRepeatsOrItIsFull(
            int lastPartitionIndex, int valueSize, int expectedBatchCount) throws Exception {
        List<Integer> partitionIndexes = List.of(0, 1, lastPartitionIndex);
        try (StubCluster cluster = new StubCluster(false);
                KafkaEventLoop eventLoop = cluster.startEventLoop()) {
            eventLoop.execute(() -> {
                ConnectionPool pool = new ConnectionPool(ConnectionRange.PRODUCE, eventLoop);
                List<ConnectionPool.Lease> leases = new ArrayList<>();
                while (pool.hasSpareConnection(0)) {
                    pool.acquireConnection(0, leases.size(), leases::add);
                }
                StateAppender appender = new StateAppender(eventLoop, pool);
                for (int index : partitionIndexes) {
                    appender.appendBatch(
                            new TopicPartition(StubCluster.TOPIC, index),
                            createBatch(valueSize),
                            () -> {},
                            error -> {});
                }
                leases.get(0).release().run();
            });

            assertThat(((ProduceRequest) cluster.takeRequest())
                            .data()
                            .topicData()
                            .iterator()
                            .next()
                            .partitionData())
                    .map(PartitionProduceData::index)
                    .isEqualTo(partitionIndexes.subList(0, expectedBatchCount));
        }
    }

    private static ProduceBatch createBatch(int valueSize) {
        ProduceBatch.Builder batch =
                new ProduceBatch.Builder(new ProducerIdentity("", 1, (short) 0), 0, "none", valueSize);
        batch.addRecord(0, ByteBuffer.allocate(1), ByteBuffer.allocate(valueSize), new Header[0]);
        return batch.build();
    }
}
