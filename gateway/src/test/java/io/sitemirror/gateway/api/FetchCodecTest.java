package io.sitemirror.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.gateway.log.FetchedPartition;
import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.testing.SimulatedLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.FetchSessionTopicIdException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** Compares the gateway's own encodings of Fetch with those of Kafka's generated classes. */
class FetchCodecTest {
    private record Partition(PartitionLog getLog, long getLocalOffset, int getMaxBytes)
            implements LocalFetchRequest.Partition {}

    @Property(tries = 200)
    void localRequestHasTheBytesOfKafkasClass(@ForAll long seed) {
        Random random = new Random(seed);
        FetchRequestData expected = new FetchRequestData()
                .setMaxWaitMs(random.nextInt())
                .setMinBytes(random.nextInt())
                .setMaxBytes(random.nextInt())
                .setIsolationLevel((byte) random.nextInt(2));
        List<Partition> partitions = new ArrayList<>();
        for (int topicIndex = random.nextInt(5); topicIndex > 0; topicIndex--) {
            FetchTopic topic = new FetchTopic().setTopicId(new Uuid(7, topicIndex % 2));
            expected.topics().add(topic);
            for (int count = 1 + selectCount(random); count > 0; count--) {
                FetchPartition partition = new FetchPartition()
                        .setPartition(random.nextInt())
                        .setCurrentLeaderEpoch(random.nextInt())
                        .setFetchOffset(random.nextLong())
                        .setPartitionMaxBytes(random.nextInt());
                topic.partitions().add(partition);
                PartitionLog log = new PartitionLog(
                        new TopicIdPartition(topic.topicId(), partition.partition(), "orders"),
                        false,
                        1,
                        partition.currentLeaderEpoch(),
                        new AtomicInteger(),
                        () -> new SimulatedLog(false));
                partitions.add(new Partition(log, partition.fetchOffset(), partition.partitionMaxBytes()));
            }
        }
        LocalFetchRequest request = new LocalFetchRequest(
                expected.maxWaitMs(), expected.minBytes(), expected.maxBytes(), expected.isolationLevel(), partitions);
        assertThat(encodeMessage(request, LocalFetchRequest.VERSION))
                .isEqualTo(encodeMessage(expected, LocalFetchRequest.VERSION));
    }

    @Property(tries = 200)
    void localResponseHasTheFieldsOfKafkasClass(@ForAll long seed) {
        Random random = new Random(seed);
        FetchResponseData expected = new FetchResponseData().setThrottleTimeMs(random.nextInt());
        for (int topicIndex = random.nextInt(5); topicIndex > 0; topicIndex--) {
            FetchableTopicResponse topic = new FetchableTopicResponse().setTopicId(new Uuid(7, topicIndex));
            expected.responses().add(topic);
            for (int count = selectCount(random); count > 0; count--) {
                topic.partitions()
                        .add(SimulatedSite.toMessage(createPartition(random)).setPartitionIndex(random.nextInt()));
            }
        }
        FetchResponseData sent = expected.duplicate();
        for (FetchableTopicResponse topic : sent.responses()) {
            topic.unknownTaggedFields().add(new RawTaggedField(300, new byte[selectCount(random)]));
            for (PartitionData partition : topic.partitions()) {
                partition.currentLeader().setLeaderId(random.nextInt(-1, 1));
                if (partition.records().sizeInBytes() == 0 && random.nextBoolean()) {
                    partition.setRecords(null);
                }
            }
        }
        LocalFetchResponse response = new LocalFetchResponse(encodeMessage(sent, LocalFetchRequest.VERSION));
        assertThat(response.getThrottleTimeMs()).isEqualTo(expected.throttleTimeMs());
        for (FetchableTopicResponse topic : expected.responses()) {
            for (PartitionData partition : topic.partitions()) {
                assertThat(response.advance()).isTrue();
                assertThat(response.getTopicId()).isEqualTo(topic.topicId());
                assertThat(SimulatedSite.toMessage(response.getPartition())
                                .setPartitionIndex(response.getPartitionIndex()))
                        .isEqualTo(partition);
            }
        }
        assertThat(response.advance()).isFalse();
    }

    @Example
    void localResponseThrowsItsError() {
        FetchResponseData sent = new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_TOPIC_ID_ERROR.code());
        assertThatThrownBy(() -> new LocalFetchResponse(encodeMessage(sent, LocalFetchRequest.VERSION)))
                .isInstanceOf(FetchSessionTopicIdException.class);
    }

    @Property(tries = 300)
    void virtualResponseHasTheBytesOfKafkasClass(@ForAll long seed, @ForAll @IntRange(min = 4, max = 12) int version) {
        Random random = new Random(seed);
        FetchResponseData expected = new FetchResponseData().setThrottleTimeMs(random.nextInt());
        List<FetchTopic> topics = new ArrayList<>();
        List<FetchedPartition> results = new ArrayList<>();
        for (int topicCount = random.nextInt(5); topicCount > 0; topicCount--) {
            FetchTopic topic = new FetchTopic().setTopic("é".repeat(selectCount(random)));
            topics.add(topic);
            FetchableTopicResponse topicResult = new FetchableTopicResponse().setTopic(topic.topic());
            expected.responses().add(topicResult);
            for (int index = selectCount(random); index > 0; index--) {
                FetchedPartition result = createPartition(random);
                results.add(result);
                topic.partitions().add(new FetchPartition().setPartition(index));
                topicResult.partitions().add(SimulatedSite.toMessage(result).setPartitionIndex(index));
            }
        }
        assertThat(encodeMessage(new VirtualFetchResponse(topics, results, expected.throttleTimeMs()), version))
                .isEqualTo(encodeMessage(expected, version));
    }

    /** Some counts need a varint of two bytes. */
    private static int selectCount(Random random) {
        return random.nextInt(8) == 0 ? random.nextInt(120, 135) : random.nextInt(4);
    }

    private static FetchedPartition createPartition(Random random) {
        FetchedPartition partition = new FetchedPartition();
        partition.errorCode = (short) random.nextInt();
        partition.highWatermark = random.nextLong();
        partition.lastStableOffset = random.nextLong();
        partition.logStartOffset = random.nextLong();
        partition.abortedTransactions = random.nextBoolean()
                ? null
                : Stream.generate(() -> new AbortedTransaction()
                                .setProducerId(random.nextLong())
                                .setFirstOffset(random.nextLong()))
                        .limit(random.nextInt(3))
                        .toList();
        byte[] records = new byte[selectCount(random) * 40];
        random.nextBytes(records);
        partition.records = ByteBuffer.wrap(records);
        return partition;
    }

    private static ByteBuffer encodeMessage(ApiMessage message, int version) {
        return MessageUtil.toByteBufferAccessor(message, (short) version).buffer();
    }
}
